#pragma once

#include <cstddef>

namespace kestrel {

/// Messages are handled in batches of this size, so that their cache misses overlap.
inline constexpr std::size_t kPrefetchBatchSize = 32;

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Otherwise GCC may delete a call of a function that only prefetches.
}

}  // namespace kestrel
