#include "config/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <cerrno>
#include <system_error>

namespace kestrel {
namespace {

bool write_and_sync(std::FILE* stream, std::string_view contents, std::filesystem::perms mode) {
  return stream != nullptr && fchmod(fileno(stream), static_cast<mode_t>(mode)) == 0 &&
         std::fwrite(contents.data(), 1, contents.size(), stream) == contents.size() &&
         std::fflush(stream) == 0 && fsync(fileno(stream)) == 0;
}

Result<> sync_parent_directory(const std::filesystem::path& path) {
  const auto parent = std::filesystem::absolute(path).parent_path();
  const auto directory = open_stream(parent, "re");
  KESTREL_RETURN_IF_ERROR(directory);
  if (fsync(fileno(directory->get())) != 0) {
    return make_file_error("sync", parent);
  }
  return {};
}

}  // namespace

tl::unexpected<Error> make_file_error(const char* action, const std::filesystem::path& path) {
  const std::string cause = std::generic_category().message(errno);
  return make_error("cannot {} {}: {}", action, path.string(), cause);
}

Result<FileStream> open_stream(const std::filesystem::path& path, const char* mode) {
  FileStream stream{std::fopen(path.c_str(), mode), &std::fclose};
  if (!stream) {
    return make_file_error("open", path);
  }
  return stream;
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const auto stream = open_stream(path, "re");
  KESTREL_RETURN_IF_ERROR(stream);
  struct stat status{};
  if (fstat(fileno(stream->get()), &status) != 0) {
    return make_file_error("inspect", path);
  }
  std::string contents(status.st_size, '\0');
  contents.resize(std::fread(contents.data(), 1, contents.size(), stream->get()));
  if (std::ferror(stream->get()) != 0) {
    return make_file_error("read", path);
  }
  return contents;
}

Result<> replace_whole_file(const std::filesystem::path& path, std::string_view contents,
                            std::filesystem::perms mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_file_error("create", path);
  }
  const FileStream stream{fdopen(descriptor, "w"), &std::fclose};
  if (!write_and_sync(stream.get(), contents, mode) ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_file_error("write", path);
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_parent_directory(path);
}

}  // namespace kestrel
