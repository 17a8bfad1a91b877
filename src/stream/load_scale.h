#pragma once

#include <algorithm>
#include <cmath>
#include <utility>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel {

/// The stream's limits are event counts that suit any rate up to kBaseRate. Above it they are
/// multiplied by this factor, so that each still covers the same time.
class LoadScale {
 public:
  static constexpr double kBaseRate = 3e6;  // Events a second.
  static constexpr Duration kSampleInterval = 100ms;
  static constexpr Duration kHalfLife = 5s;
  static constexpr std::uint64_t kMaxFactor = 8;

  /// Call it in each poll, with the stream's end.
  void observe_sequence(Sequence last, MonotonicTime now) {
    if (now - sample_time_ < kSampleInterval) [[likely]] {
      return;
    }
    const Duration elapsed = now - std::exchange(sample_time_, now);
    const std::uint64_t count = last - std::min(last, std::exchange(sample_sequence_, last));
    const double rate = static_cast<double>(count) / to_seconds(elapsed);
    // It takes two samples, because one can be a jump after silence or a checkpoint install.
    peak_rate_ = std::max(std::min(rate, std::exchange(sample_rate_, rate)),
                          peak_rate_ * std::exp2(-to_seconds(elapsed) / to_seconds(kHalfLife)));
    peak_rate_ = std::min(peak_rate_, kMaxFactor * kBaseRate);
    factor_ =
        std::max<std::uint64_t>(static_cast<std::uint64_t>(std::ceil(peak_rate_ / kBaseRate)), 1);
  }

  [[nodiscard]] std::uint64_t scale_count(std::uint64_t count) const { return count * factor_; }

 private:
  MonotonicTime sample_time_;
  Sequence sample_sequence_{UINT64_MAX};
  double sample_rate_ = 0;
  double peak_rate_ = 0;
  std::uint64_t factor_ = 1;
};

}  // namespace kestrel
