#pragma once

#include <cstddef>

#include "core/prefetch.h"

namespace kestrel::history {

/// Prefetches the cache line of `address`, and the following ones.
template <std::size_t LineCount>
[[gnu::always_inline]] inline void prefetch_lines(const void* address) {
  prefetch_line(address);
  if constexpr (LineCount > 1) {
    prefetch_lines<LineCount - 1>(static_cast<const std::byte*>(address) + 64);
  }
}

/// Calls each of `stages` with every index below `count`, in order. A stage runs several indexes
/// ahead of the next, so that what it prefetches arrives while the last stage computes.
[[gnu::always_inline]] inline void run_pipeline(std::size_t count, auto&&... stages) {
  constexpr std::size_t kStageDistance = 4;
  const std::size_t step_count = count == 0 ? 0 : count + (sizeof...(stages) - 1) * kStageDistance;
  for (std::size_t step = 0; step < step_count; ++step) {
    std::size_t index = step;  // Wraps around for a stage that has yet to start.
    ((index < count ? stages(index) : void(), index -= kStageDistance), ...);
  }
}

}  // namespace kestrel::history
