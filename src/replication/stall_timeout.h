#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"

namespace kestrel::replication {

/// The leader timeout that recurring stalls require. A stall is a silence after which the leader's
/// process proved to be alive, so neither a crash nor a single pause lengthens this timeout.
class StallTimeout {
 public:
  /// Leaves an order time for a failover before its deadline. A longer stall is worth an election.
  static constexpr Duration kMaxDuration = 400ms;

  explicit StallTimeout(Duration base) : base_{base}, duration_{base} {}

  [[nodiscard]] Duration get_duration() const { return duration_; }

  /// A stall that exceeds the timeout doubles it. One that would exceed half of it preserves it.
  void on_stall(Duration now, Duration silence) {
    if (silence >= kMaxDuration || silence < duration_ / 2) {
      return;
    }
    if (stall_time_ && now - *stall_time_ < kMaxStallInterval) {
      duration_ = silence < duration_ ? duration_ : std::min(2 * duration_, kMaxDuration);
      stable_period_ = kStablePeriodFactor * (now - *stall_time_);
      stable_time_ = std::max(stable_time_, now + stable_period_);
    }
    stall_time_ = now;
  }

  void poll(Duration now) {
    if (now >= stable_time_) {
      duration_ = std::max(base_, duration_ / 2);
      stable_time_ = now + stable_period_;
    }
  }

 private:
  /// Stalls that are further apart do not count as recurring.
  static constexpr Duration kMaxStallInterval = 30s;
  /// The timeout halves after this many times the interval between two stalls.
  static constexpr int kStablePeriodFactor = 8;

  Duration base_;
  Duration duration_;
  std::optional<Duration> stall_time_;  // Of the last one that counted.
  Duration stable_period_{};
  Duration stable_time_{};  // When the timeout halves, if no stall precedes that.
};

}  // namespace kestrel::replication
