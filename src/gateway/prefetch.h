#pragma once

#include <cstddef>

namespace kestrel::gateway {

/// Requests and responses are handled in batches of this size, so that their cache misses overlap.
inline constexpr std::size_t kPrefetchBatchSize = 16;

inline void prefetch_line(const void* address) {
  __builtin_prefetch(address);
  asm volatile("");  // Otherwise GCC may delete a call of a function that only prefetches.
}

}  // namespace kestrel::gateway
