#include "replay/allocation_counter.h"

#include <cstdlib>
#include <new>

namespace {

thread_local std::size_t allocation_count = 0;

void* allocate_bytes(std::size_t size, std::size_t alignment = alignof(std::max_align_t)) {
  ++allocation_count;
  void* const address = std::aligned_alloc(alignment, (size / alignment + 1) * alignment);
  if (address == nullptr) {
    std::abort();
  }
  return address;
}

}  // namespace

std::size_t kestrel::get_allocation_count() { return allocation_count; }

// The standard library's array forms call these.
void* operator new(std::size_t size) { return allocate_bytes(size); }
void* operator new(std::size_t size, const std::nothrow_t& /*tag*/) noexcept {
  return allocate_bytes(size);
}
void* operator new(std::size_t size, std::align_val_t alignment) {
  return allocate_bytes(size, static_cast<std::size_t>(alignment));
}
void operator delete(void* address) noexcept { std::free(address); }
void operator delete(void* address, std::size_t /*size*/) noexcept { std::free(address); }
void operator delete(void* address, std::align_val_t /*alignment*/) noexcept { std::free(address); }
void operator delete(void* address, std::size_t /*size*/, std::align_val_t /*alignment*/) noexcept {
  std::free(address);
}
