#pragma once

#include <cstddef>

namespace kestrel {

/// Huge pages that are touched at startup and freed one at a time, each directly before a journal
/// allocates one. In a virtual machine whose host reclaims free memory, the first touch of any
/// other page takes milliseconds.
class PageReserve {
 public:
  /// `size` is a multiple of kHugePageSize. A failed allocation leaves the reserve empty.
  explicit PageReserve(std::size_t size);
  PageReserve(const PageReserve&) = delete;
  PageReserve& operator=(const PageReserve&) = delete;
  ~PageReserve();

  /// Does nothing if the reserve is empty.
  void release_page();

 private:
  std::byte* pages_ = nullptr;
  std::size_t size_ = 0;
};

}  // namespace kestrel
