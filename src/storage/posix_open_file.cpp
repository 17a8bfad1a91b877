#include "storage/posix_open_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include <atomic>

#include "core/directory.h"
#include "core/file_descriptor.h"
#include "storage/disk_stall.h"

namespace kestrel {
namespace {

class PosixOpenFile final : public File {
 public:
  PosixOpenFile(std::filesystem::path path, FileDescriptor descriptor)
      : path_{std::move(path)}, descriptor_{std::move(descriptor)} {}

  Result<std::size_t> read(std::uint64_t offset, MutableBytes bytes) override {
    std::size_t total_size = 0;
    while (total_size < bytes.size()) {
      const ssize_t size = TEMP_FAILURE_RETRY(::pread(
          descriptor_.get(), &bytes[total_size], bytes.size() - total_size, offset + total_size));
      if (Result<> result = check_status(size, "read"); !result) {
        // The cached pages of a failed write can stay unreadable, although the disk works again.
        const std::uint64_t page_size = ::getpagesize();
        ::posix_fadvise(descriptor_.get(), (offset + total_size) / page_size * page_size, page_size,
                        POSIX_FADV_DONTNEED);
        return tl::unexpected{result.error()};
      }
      if (size == 0) {
        break;
      }
      total_size += size;
    }
    return total_size;
  }

  Result<> write(std::uint64_t offset, Bytes bytes) override {
    wait_for_injected_stall();
    while (!bytes.empty()) {
      const ssize_t size =
          TEMP_FAILURE_RETRY(::pwrite(descriptor_.get(), bytes.data(), bytes.size(), offset));
      KESTREL_RETURN_IF_ERROR(check_status(size, "write"));
      bytes = bytes.subspan(size);
      offset += size;
    }
    return {};
  }

  Result<> resize(std::uint64_t size) override {
    return check_status(TEMP_FAILURE_RETRY(::ftruncate(descriptor_.get(), size)), "resize");
  }

  Result<> sync() override {
    wait_for_injected_stall();
    wait_for_injected_sync_delay();
    if (is_name_durable_) {
      return check_status(::fdatasync(descriptor_.get()), "sync");
    }
    // The file may be new, so its owner and mode must be durable too.
    KESTREL_RETURN_IF_ERROR(check_status(::fsync(descriptor_.get()), "sync"));
    KESTREL_RETURN_IF_ERROR(sync_parent_directory(path_));
    is_name_durable_ = true;
    return {};
  }

  Result<std::uint64_t> get_size() override {
    struct stat attributes{};
    KESTREL_RETURN_IF_ERROR(check_status(::fstat(descriptor_.get(), &attributes), "stat"));
    return attributes.st_size;
  }

  void evict_cache(std::uint64_t end) override {
    if (end > 0) {  // A length of 0 selects the whole file.
      ::posix_fadvise(descriptor_.get(), 0, end, POSIX_FADV_DONTNEED);
    }
  }

 private:
  Result<> check_status(std::int64_t status, const char* action) const {
    return status < 0 ? make_errno_error("cannot {} {}", action, path_.native()) : Result<>{};
  }

  std::filesystem::path path_;
  FileDescriptor descriptor_;
  std::atomic<bool> is_name_durable_{false};
};

}  // namespace

Result<FilePointer> open_posix_file(const std::filesystem::path& path, int flags) {
  FileDescriptor descriptor{::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)};
  if (!descriptor.is_open()) {
    return make_errno_error("cannot open {}", path.native());
  }
  return std::make_shared<PosixOpenFile>(path, std::move(descriptor));
}

Result<FileDescriptor> lock_path(const std::filesystem::path& path, int flags) {
  FileDescriptor descriptor{::open(path.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)};
  if (descriptor.is_open() && ::flock(descriptor.get(), LOCK_EX | LOCK_NB) == 0) {
    return descriptor;
  }
  return errno == EWOULDBLOCK ? make_error("{} is locked by another process", path.native())
                              : make_errno_error("cannot lock {}", path.native());
}

}  // namespace kestrel
