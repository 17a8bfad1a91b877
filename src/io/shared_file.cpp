#include "io/shared_file.h"

#include <fcntl.h>
#include <sys/mman.h>
#include <sys/stat.h>

namespace kestrel {

Result<FileDescriptor> open_shared_file(const std::string& name, bool should_create,
                                        uid_t trusted_owner) {
  FileDescriptor file{
      ::shm_open(name.c_str(), should_create ? O_RDWR | O_CREAT : O_RDWR, S_IRUSR | S_IWUSR)};
  struct stat status{};
  if (!file.is_open() || ::fstat(file.get(), &status) != 0) {
    return make_errno_error("cannot open /dev/shm{}", name);
  }
  if ((status.st_uid != ::geteuid() && status.st_uid != trusted_owner) ||
      (status.st_mode & (S_IRWXG | S_IRWXO)) != 0) {
    return make_error("/dev/shm{} has owner {} and mode {:04o}; expected owner {} and mode 0600",
                      name, status.st_uid, status.st_mode & ALLPERMS, trusted_owner);
  }
  return file;
}

Result<std::shared_ptr<void>> map_shared_file(const std::string& name, std::size_t size,
                                              bool should_create) {
  const auto file = open_shared_file(name, should_create);
  KESTREL_RETURN_IF_ERROR(file);
  // Allocation turns a full tmpfs into an error here instead of a SIGBUS later.
  if (TEMP_FAILURE_RETRY(::fallocate(file->get(), 0, 0, size)) != 0) {
    return make_errno_error("cannot allocate {} bytes for /dev/shm{}", size, name);
  }
  void* address =
      ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_SHARED | MAP_POPULATE, file->get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map /dev/shm{}", name);
  }
  return std::shared_ptr<void>{address, [size](void* start) { ::munmap(start, size); }};
}

}  // namespace kestrel
