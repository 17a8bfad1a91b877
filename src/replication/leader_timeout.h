#pragma once

#include <algorithm>
#include <optional>

#include "core/time.h"
#include "replication/stall_timeout.h"

namespace kestrel::replication {

/// A timeout that doubles while view changes follow each other closely, so that an overloaded host
/// does not loop through elections, and halves after each stable period. It is at least the
/// StallTimeout, or the maximum of that while this replica's own host stalls.
class LeaderTimeout {
 public:
  explicit LeaderTimeout(Duration base) : base_{base}, duration_{base}, stall_timeout_{base} {}

  [[nodiscard]] Duration get_duration() const {
    return std::max(duration_,
                    is_host_stalling_ ? StallTimeout::kMaxDuration : stall_timeout_.get_duration());
  }

  void on_stall(Duration now, Duration silence) { stall_timeout_.on_stall(now, silence); }

  void on_view_change(Duration now) {
    if (stable_time_) {
      duration_ = std::min(2 * duration_, kMaxFactor * base_);
    }
    stable_time_ = now + kStablePeriodFactor * duration_;
  }

  void poll(Duration now, bool is_host_stalling) {
    is_host_stalling_ = is_host_stalling;
    stall_timeout_.poll(now);
    if (!stable_time_ || now < *stable_time_) {
      return;
    }
    if (duration_ == base_) {
      stable_time_.reset();
      return;
    }
    duration_ /= 2;
    stable_time_ = now + kStablePeriodFactor * duration_;
  }

 private:
  static constexpr int kMaxFactor = 32;
  static constexpr int kStablePeriodFactor = 20;

  Duration base_;
  Duration duration_;
  StallTimeout stall_timeout_;
  bool is_host_stalling_ = false;
  std::optional<Duration> stable_time_;  // When the current period ends, if no view changes.
};

}  // namespace kestrel::replication
