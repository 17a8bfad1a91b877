#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "core/time.h"

namespace kestrel::replication {

/// Decides which host's wall clock a leader uses for timestamps, so that one wrong clock does not
/// reach the log.
class WallClockVote {
 public:
  /// Smaller differences are not corrected, because a sample includes a network delay.
  static constexpr Duration kTolerance = 1s;

  /// The clock of backup `backup_number` was ahead of the leader's, which reads `now`, by
  /// `min_difference` plus up to `round_trip`. A slow sample keeps what it does not contradict.
  void add_sample(std::size_t backup_number, Duration min_difference, Duration round_trip,
                  WallTime now, WallTime last_logged_time) {
    const Duration difference =
        std::clamp(differences_[backup_number].value_or(Duration{}), min_difference,
                   min_difference + std::max(round_trip, Duration{}));
    differences_[backup_number] = difference;
    Duration correction{};
    if (const auto& other = differences_[1 - backup_number]) {
      const auto [lower, higher] = std::minmax({difference, *other});
      correction = std::clamp(Duration{}, lower, higher);  // The median of the three clocks.
    } else if (abs(now + difference - last_logged_time) < abs(now - last_logged_time)) {
      correction = difference;
    }
    if (abs(correction) <= kTolerance) {
      correction_ = {};
    } else if (abs(correction - correction_) > kTolerance) {
      correction_ = correction;
    }
  }

  /// Ignores a step of the leader's clock until new samples confirm it.
  void on_leader_clock_step(Duration step) {
    for (auto& difference : differences_) {
      difference = difference ? std::optional{*difference - step} : std::nullopt;
    }
    correction_ -= step;
  }

  [[nodiscard]] bool has_sample() const { return differences_[0] || differences_[1]; }
  /// To be added to the leader's clock.
  [[nodiscard]] Duration get_correction() const { return correction_; }
  [[nodiscard]] Duration get_max_difference() const {
    return std::max(abs(differences_[0].value_or(Duration{})),
                    abs(differences_[1].value_or(Duration{})));
  }

 private:
  std::array<std::optional<Duration>, 2> differences_;
  Duration correction_{};
};

}  // namespace kestrel::replication
