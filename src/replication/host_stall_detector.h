#pragma once

#include <algorithm>
#include <array>
#include <cstddef>
#include <utility>

#include "core/cluster_config.h"
#include "core/time.h"

namespace kestrel::replication {

/// Detects that this replica's host stalls it frequently. Stalls of a quarter of `leader_timeout`
/// are far more common there than those that exceed it, so they show before the first election.
class HostStallDetector {
 public:
  /// A replica that sleeps polls at least every `max_poll_interval`.
  HostStallDetector(const ReplicationConfig& config, Duration max_poll_interval)
      : min_stall_{std::max(config.leader_timeout / 4, max_poll_interval * 5 / 4)} {}

  [[nodiscard]] bool is_stalling() const { return poll_time_ < end_time_; }

  void poll(MonotonicTime now) {
    if (now - std::exchange(poll_time_, now) < min_stall_) [[likely]] {
      return;
    }
    const MonotonicTime oldest_expiry_time =
        std::exchange(expiry_times_[stall_count_++ % expiry_times_.size()], now + kWindow);
    if (now < oldest_expiry_time || is_stalling()) {
      end_time_ = now + kStablePeriod;
    }
  }

 private:
  /// This many stalls within kWindow are no single pause, checkpoint or long command.
  static constexpr std::size_t kMinStallCount = 5;
  static constexpr Duration kWindow = 5s;
  /// The host is healthy again after this long without a stall.
  static constexpr Duration kStablePeriod = 15s;

  Duration min_stall_;
  MonotonicTime poll_time_;
  MonotonicTime end_time_;
  std::array<MonotonicTime, kMinStallCount - 1> expiry_times_{};  // Of the latest stalls.
  std::size_t stall_count_ = 0;
};

}  // namespace kestrel::replication
