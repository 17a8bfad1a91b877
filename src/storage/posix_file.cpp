#include "storage/posix_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/mman.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <tuple>
#include <utility>

namespace kestrel {
namespace {

std::size_t align_down_to_page(std::size_t offset) { return offset - offset % ::getpagesize(); }

}  // namespace

PosixFile::~PosixFile() {
  if (!bytes_.empty()) {
    ::munmap(bytes_.data(), bytes_.size());
  }
}

Result<> PosixFile::check_status(std::int64_t status, const char* action) const {
  if (status < 0) {
    return make_errno_error("cannot {} {}", action, path_.native());
  }
  return {};
}

Result<> PosixFile::open(int flags) {
  descriptor_ = FileDescriptor{::open(path_.c_str(), flags | O_CLOEXEC, S_IRUSR | S_IWUSR)};
  return check_status(descriptor_.get(), "open");
}

Result<> PosixFile::lock() {
  const int status = ::flock(descriptor_.get(), LOCK_EX | LOCK_NB);
  if (status < 0 && errno == EWOULDBLOCK) {
    return make_error("{} is locked by another process", path_.string());
  }
  return check_status(status, "lock");
}

Result<> PosixFile::allocate(std::size_t size) {
  return check_status(TEMP_FAILURE_RETRY(::fallocate(descriptor_.get(), 0, 0, size)), "allocate");
}

Result<std::size_t> PosixFile::get_size() const {
  struct stat attributes{};
  KESTREL_RETURN_IF_ERROR(check_status(::fstat(descriptor_.get(), &attributes), "stat"));
  return attributes.st_size;
}

Result<> PosixFile::map(int protection) {
  const auto size = get_size();
  KESTREL_RETURN_IF_ERROR(size);
  void* address = ::mmap(nullptr, *size, protection, MAP_SHARED, descriptor_.get(), 0);
  if (address == MAP_FAILED) {
    return make_errno_error("cannot map {}", path_.native());
  }
  bytes_ = {static_cast<std::byte*>(address), *size};
  page_sizes_ = std::vector<std::atomic<PageSize>>(*size / kHugePageSize + 1);
  return {};
}

Result<ByteBuffer> PosixFile::read_prefix(std::size_t max_size) {
  const auto size = get_size();
  KESTREL_RETURN_IF_ERROR(size);
  ByteBuffer content(std::min(*size, max_size));
  for (std::size_t offset = 0; offset < content.size();) {
    const ssize_t read_size = TEMP_FAILURE_RETRY(
        ::pread(descriptor_.get(), &content[offset], content.size() - offset, offset));
    KESTREL_RETURN_IF_ERROR(check_status(read_size, "read"));
    offset += read_size;
    if (read_size == 0) {
      content.resize(offset);
    }
  }
  return content;
}

Result<> PosixFile::write_all(Bytes bytes) {
  while (!bytes.empty()) {
    const ssize_t size = TEMP_FAILURE_RETRY(::write(descriptor_.get(), bytes.data(), bytes.size()));
    KESTREL_RETURN_IF_ERROR(check_status(size, "write"));
    bytes = bytes.subspan(size);
  }
  return {};
}

Result<> PosixFile::sync() { return check_status(::fsync(descriptor_.get()), "sync"); }

Result<> PosixFile::advise_range(std::size_t begin, std::size_t end, int advice) {
  begin = align_down_to_page(begin);
  return check_status(TEMP_FAILURE_RETRY(::madvise(&bytes_[begin], end - begin, advice)),
                      "madvise");
}

Result<> PosixFile::sync_range(std::size_t begin, std::size_t end) {
  begin = align_down_to_page(begin);
  // Writeback write-protects mapped pages one by one, and each time interrupts the appending CPU
  // to flush its TLB. Unmapping the range first takes one flush, and keeps the dirty data.
  KESTREL_RETURN_IF_ERROR(advise_range(begin, end, MADV_DONTNEED));
  // Unlike fdatasync, msync leaves the pre-faulted pages after `end` dirty and writable.
  Result<> result = check_status(::msync(&bytes_[begin], end - begin, MS_SYNC), "sync");
  has_synced_range_ = result.has_value();
  if (!result) {
    // Linux marks the pages of a failed write clean. Evict them, so that recovery reads the disk.
    std::ignore = evict_range(0, bytes_.size());
  }
  return result;
}

Result<> PosixFile::zero_suffix(std::size_t offset) {
  constexpr int kMode = FALLOC_FL_PUNCH_HOLE | FALLOC_FL_KEEP_SIZE;
  const auto status =
      TEMP_FAILURE_RETRY(::fallocate(descriptor_.get(), kMode, offset, bytes_.size() - offset));
  KESTREL_RETURN_IF_ERROR(check_status(status, "punch a hole in"));
  return allocate(bytes_.size());
}

Result<> PosixFile::select_page_size(std::size_t begin, bool prefers_huge_page) {
  std::atomic<PageSize>& page_size = page_sizes_[begin / kHugePageSize];
  if (page_size == PageSize::kUnselected) {
    page_size = prefers_huge_page && begin % kHugePageSize == 0 ? PageSize::kHuge : PageSize::kBase;
  }
  if (std::exchange(advised_page_size_, page_size) != page_size) {
    // Readahead would select page sizes by itself. A background sync must know them, to end before
    // the page that is being appended to.
    KESTREL_RETURN_IF_ERROR(advise_range(0, bytes_.size(), MADV_RANDOM));
    // A kernel without transparent huge pages rejects this hint and uses base pages.
    std::ignore = advise_range(0, bytes_.size(),
                               page_size == PageSize::kHuge ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
  }
  return {};
}

Result<> PosixFile::prefault_range(std::size_t begin, std::size_t end) {
  return advise_range(begin, end, MADV_POPULATE_WRITE);
}

Result<> PosixFile::evict_range(std::size_t begin, std::size_t end) {
  KESTREL_RETURN_IF_ERROR(advise_range(begin, end, MADV_DONTNEED));
  return evict_unmapped_pages(begin, end - begin);
}

Result<> PosixFile::evict_unmapped_pages(std::size_t offset, std::size_t size) {
  errno = ::posix_fadvise(descriptor_.get(), offset, size, POSIX_FADV_DONTNEED);
  return check_status(-errno, "evict");
}

Result<bool> PosixFile::evict_next_block() {
  const std::size_t end = next_eviction_offset_ + kHugePageSize;
  if (end > eviction_size_) {
    return false;
  }
  KESTREL_RETURN_IF_ERROR(evict_range(std::exchange(next_eviction_offset_, end), end));
  return true;
}

Result<> PosixFile::prefetch_pages() {
  eviction_size_ = 0;
  // A second mapping reads huge pages and leaves the advice for appends unchanged.
  PosixFile reader{path_};
  reader.descriptor_ = FileDescriptor{::fcntl(descriptor_.get(), F_DUPFD_CLOEXEC, 0)};
  KESTREL_RETURN_IF_ERROR(check_status(reader.descriptor_.get(), "duplicate the descriptor of"));
  KESTREL_RETURN_IF_ERROR(reader.map(PROT_READ));
  KESTREL_RETURN_IF_ERROR(reader.advise_range(0, bytes_.size(), MADV_SEQUENTIAL));
  std::ignore = reader.advise_range(0, bytes_.size(), MADV_HUGEPAGE);
  const std::size_t written_size = std::min(get_append_offset(), bytes_.size());
  for (std::size_t begin = 0; begin < written_size; begin += kHugePageSize) {
    const std::size_t end = std::min(begin + kHugePageSize, written_size);
    KESTREL_RETURN_IF_ERROR(reader.advise_range(begin, end, MADV_POPULATE_READ));
  }
  return {};
}

}  // namespace kestrel
