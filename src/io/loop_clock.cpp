#include "io/loop_clock.h"

#include <cmath>

namespace kestrel {
namespace {

constexpr Duration kMaxExtrapolation = 1ms;
constexpr Duration kCalibrationInterval = 100ms;
constexpr Duration kMaxSampleDuration = 500ns;  // A longer one was interrupted.
constexpr int kMaxSampleCount = 4;

struct Sample {
  MonotonicTime time;
  std::uint64_t ticks = 0;
  Duration wall_offset{};
  Duration duration{};
};

Sample take_sample() {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  const WallTime wall_time = std::chrono::system_clock::now();
  const std::uint64_t ticks = __rdtsc();
  const Duration duration = std::chrono::steady_clock::now() - start_time;
  const MonotonicTime time = start_time + duration / 2;
  return {time, ticks, wall_time.time_since_epoch() - time.time_since_epoch(), duration};
}

}  // namespace

void LoopClock::synchronize() {
  Sample sample = take_sample();
  for (int count = 1; count < kMaxSampleCount && sample.duration > kMaxSampleDuration; ++count) {
    sample = take_sample();
  }
  base_time_ = sample.time;
  base_ticks_ = sample.ticks;
  time_ = std::max(time_, sample.time);
  // Both clocks are slewed alike, so the offset changes only when the wall clock is set.
  if (std::chrono::abs(sample.wall_offset - wall_offset_) > sample.duration) {
    wall_offset_ = sample.wall_offset;
  }
  const Duration interval = sample.time - calibration_time_;
  if (interval < kCalibrationInterval) {
    return;
  }
  const bool is_valid = calibration_ticks_ != 0 && sample.ticks > calibration_ticks_;
  const double tick_ns = static_cast<double>(interval.count()) /
                         static_cast<double>(is_valid ? sample.ticks - calibration_ticks_ : 1);
  tick_duration_ =
      is_valid ? static_cast<std::uint64_t>(std::ldexp(std::min(tick_ns, 1e3), kScaleBits)) : 0;
  max_tick_count_ = is_valid ? static_cast<std::uint64_t>(kMaxExtrapolation.count() / tick_ns) : 0;
  calibration_time_ = sample.time;
  calibration_ticks_ = sample.ticks;
}

}  // namespace kestrel
