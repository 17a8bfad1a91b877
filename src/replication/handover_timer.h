#pragma once

#include <cstdint>
#include <utility>

#include "core/time.h"

namespace kestrel::replication {

/// Decides when a leader returns the leadership to replica 0: after that replica has kept up for
/// kStablePeriodCount periods. An attempt lasts one period, and a failed one restarts the count.
class HandoverTimer {
 public:
  explicit HandoverTimer(Duration period) : period_{period} {}

  /// Replica 0 could lead, and has the log through `index`.
  void on_ready_ack(std::uint64_t index) { acknowledged_index_ = index; }

  void poll(Duration now, std::uint64_t last_index) {
    if (now < period_end_time_) {
      return;
    }
    period_end_time_ = now + period_;
    const bool has_kept_up =
        std::exchange(acknowledged_index_, 0) >= std::exchange(required_index_, last_index);
    stable_period_count_ = has_kept_up && !is_active() ? stable_period_count_ + 1 : 0;
  }

  /// The leader must append nothing meanwhile, or replica 0 loses the election.
  [[nodiscard]] bool is_active() const { return stable_period_count_ == kStablePeriodCount; }

 private:
  static constexpr int kStablePeriodCount = 40;  // Twice LeaderTimeout's stable period.

  Duration period_;
  Duration period_end_time_{};
  std::uint64_t acknowledged_index_ = 0;  // In this period.
  std::uint64_t required_index_ = 1;      // The last index when this period began.
  int stable_period_count_ = 0;
};

}  // namespace kestrel::replication
