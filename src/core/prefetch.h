#pragma once

#include <cstddef>

namespace kestrel {

/// Messages are handled in batches of this size, so that their cache misses overlap.
inline constexpr std::size_t kPrefetchBatchSize = 32;

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Otherwise GCC may delete a call of a function that only prefetches.
}

/// Prefetches each cache line that overlaps the `size` bytes at `address`.
inline void prefetch_bytes(const void* address, std::size_t size) {
  constexpr std::size_t kLineSize = 64;
  const auto* const bytes = static_cast<const std::byte*>(address);
#pragma GCC unroll 16
  for (std::size_t offset = 0; offset < size; offset += kLineSize) {
    prefetch_line(bytes + offset);
  }
  if (size > 0) {
    prefetch_line(bytes + size - 1);
  }
}

void prefetch_object(const auto& object) { prefetch_bytes(&object, sizeof(object)); }

}  // namespace kestrel
