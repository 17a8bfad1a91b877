#include "recovery/file_copy.h"

#include <fcntl.h>
#include <sys/sendfile.h>
#include <sys/stat.h>

#include <cerrno>

#include "core/file_descriptor.h"

namespace kestrel {

void copy_regular_file(const std::filesystem::path& source,
                       const std::filesystem::path& destination) {
  const auto check_result = [&](auto result) {
    if (result < 0) {
      const std::error_code error{errno, std::generic_category()};
      throw std::filesystem::filesystem_error{"cannot copy file", source, destination, error};
    }
    return result;
  };
  const FileDescriptor input{check_result(::open(source.c_str(), O_RDONLY | O_CLOEXEC))};
  struct stat attributes{};
  check_result(::fstat(input.get(), &attributes));
  std::filesystem::remove(destination);  // Truncation would also change its hard links.
  const FileDescriptor output{
      check_result(::open(destination.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, S_IWUSR))};
  check_result(::fchmod(output.get(), attributes.st_mode & ACCESSPERMS));
  off_t offset = 0;
  while (offset < attributes.st_size && check_result(::sendfile(output.get(), input.get(), &offset,
                                                                attributes.st_size - offset)) > 0) {
  }
  // NFS reports a failed write at each close, also of a duplicate.
  check_result(::close(check_result(::dup(output.get()))));
}

}  // namespace kestrel
