#pragma once

#include <x86intrin.h>

#include <algorithm>

#include "core/time.h"

namespace kestrel {

/// Both clocks, extrapolated with the time-stamp counter. A round needs three readings, and the
/// system's would take a quarter of an order's time at a node. They are read again at least every
/// millisecond, so a counter that jumps or drifts causes an error of at most that.
class LoopClock {
 public:
  /// Never returns an earlier monotonic time than the previous call.
  [[nodiscard]] ClockReading read() {
    const std::uint64_t tick_count = __rdtsc() - base_ticks_;
    if (tick_count >= max_tick_count_) [[unlikely]] {
      synchronize();
    } else {
      time_ = std::max(time_, base_time_ + Duration{tick_count * tick_duration_ >> kScaleBits});
    }
    return {time_, WallTime{time_.time_since_epoch() + wall_offset_}};
  }

 private:
  static constexpr int kScaleBits = 32;

  void synchronize();

  std::uint64_t base_ticks_ = 0;
  std::uint64_t max_tick_count_ = 0;  // 0 until the rate is known.
  std::uint64_t tick_duration_ = 0;   // In nanoseconds, times 2^kScaleBits.
  MonotonicTime base_time_;
  MonotonicTime time_;
  Duration wall_offset_{};
  std::uint64_t calibration_ticks_ = 0;
  MonotonicTime calibration_time_;
};

}  // namespace kestrel
