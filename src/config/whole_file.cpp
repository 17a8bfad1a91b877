#include "config/whole_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include "core/directory.h"
#include "core/file_descriptor.h"

namespace kestrel {
namespace {

bool write_and_sync(std::FILE* stream, std::string_view contents) {
  return std::fwrite(contents.data(), 1, contents.size(), stream) == contents.size() &&
         std::fflush(stream) == 0 && fsync(fileno(stream)) == 0;
}

}  // namespace

Result<FileStream> open_stream(const std::filesystem::path& path, const char* mode) {
  FileStream stream{std::fopen(path.c_str(), mode), &std::fclose};
  if (!stream) {
    return make_errno_error("cannot open {}", path.native());
  }
  return stream;
}

Result<FileStream> open_memory_stream(std::string_view contents) {
  FileStream stream{fmemopen(const_cast<char*>(contents.data()), contents.size(), "r"),
                    &std::fclose};
  if (!stream) {
    return make_errno_error("cannot open a stream on {} bytes of memory", contents.size());
  }
  return stream;
}

Result<std::string> read_whole_file(const std::filesystem::path& path) {
  const auto stream = open_stream(path, "re");
  KESTREL_RETURN_IF_ERROR(stream);
  struct stat status{};
  if (fstat(fileno(stream->get()), &status) != 0) {
    return make_errno_error("cannot inspect {}", path.native());
  }
  if (!S_ISREG(status.st_mode)) {  // The size of a pipe is 0, whatever it holds.
    return make_error("cannot read {}: it is not a regular file", path.native());
  }
  std::string contents(status.st_size, '\0');
  contents.resize(std::fread(contents.data(), 1, contents.size(), stream->get()));
  if (std::ferror(stream->get()) != 0) {
    return make_errno_error("cannot read {}", path.native());
  }
  return contents;
}

Result<std::string> read_file_range(const std::filesystem::path& path, std::uint64_t begin,
                                    std::uint64_t end) {
  const auto stream = open_stream(path, "re");
  KESTREL_RETURN_IF_ERROR(stream);
  std::string contents(end - begin, '\0');
  if (fseeko(stream->get(), begin, SEEK_SET) != 0 ||
      std::fread(contents.data(), 1, contents.size(), stream->get()) != contents.size()) {
    return make_error("cannot read bytes {} to {} of {}", begin, end, path.native());
  }
  return contents;
}

Result<> replace_file_suffix(const std::filesystem::path& path, std::uint64_t offset,
                             std::string_view contents) {
  const auto stream = open_stream(path, "r+e");
  KESTREL_RETURN_IF_ERROR(stream);
  if (ftruncate(fileno(stream->get()), offset) != 0 ||
      fseeko(stream->get(), offset, SEEK_SET) != 0 || !write_and_sync(stream->get(), contents)) {
    return make_errno_error("cannot write {}", path.native());
  }
  return {};
}

Result<> sync_file_system(const std::filesystem::path& directory) {
  const FileDescriptor descriptor{::open(directory.c_str(), O_RDONLY | O_CLOEXEC)};
  return descriptor.is_open() && ::syncfs(descriptor.get()) == 0
             ? Result<>{}
             : make_errno_error("cannot sync {}", directory.string());
}

Result<> replace_whole_file(const std::filesystem::path& path, std::string_view contents,
                            std::filesystem::perms mode) {
  std::string temporary_path = path.string() + ".XXXXXX";
  const int descriptor = mkostemp(temporary_path.data(), O_CLOEXEC);
  if (descriptor < 0) {
    return make_errno_error("cannot create {}", path.native());
  }
  const FileStream stream{fdopen(descriptor, "w"), &std::fclose};
  if (!stream || fchmod(descriptor, static_cast<mode_t>(mode)) != 0 ||
      !write_and_sync(stream.get(), contents) ||
      std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    auto error = make_errno_error("cannot write {}", path.native());
    unlink(temporary_path.c_str());
    return error;
  }
  return sync_parent_directory(path);
}

}  // namespace kestrel
