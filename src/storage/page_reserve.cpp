#include "storage/page_reserve.h"

#include <sys/mman.h>

#include "storage/disk.h"

namespace kestrel {

PageReserve::PageReserve(std::size_t size) {
  void* address = ::mmap(nullptr, size, PROT_READ | PROT_WRITE, MAP_PRIVATE | MAP_ANONYMOUS, -1, 0);
  if (address == MAP_FAILED) {
    return;
  }
  pages_ = static_cast<std::byte*>(address);
  size_ = size;
  // A failure of either call only costs speed.
  ::madvise(address, size, MADV_HUGEPAGE);
  ::madvise(address, size, MADV_POPULATE_WRITE);
}

PageReserve::~PageReserve() {
  if (size_ > 0) {
    ::munmap(pages_, size_);
  }
}

void PageReserve::release_page() {
  if (size_ >= kHugePageSize) {
    size_ -= kHugePageSize;
    ::munmap(pages_ + size_, kHugePageSize);
  }
}

}  // namespace kestrel
