#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "core/cluster_config.h"

namespace kestrel::gateway {

/// Detects that neither the sequencer nor any engine reaches this gateway. It can then not even
/// cancel, so its clients lose nothing by leaving. The outage of one group is not isolation.
class IsolationDetector {
 public:
  explicit IsolationDetector(const ClusterConfig& config)
      : heartbeat_interval_{config.channel.heartbeat_interval},
        timeout_{std::max(2 * config.stream.silence_timeout, 5 * heartbeat_interval_)} {}

  void on_group_datagram() { silence_ = Duration{}; }

  /// A stall of this process counts as at most one heartbeat interval.
  void advance_time(MonotonicTime now) {
    const Duration elapsed = now - std::exchange(last_time_, now);
    if (silence_) {
      *silence_ += std::min(elapsed, heartbeat_interval_);
    }
  }

  [[nodiscard]] bool is_isolated() const { return silence_ >= timeout_; }

 private:
  Duration heartbeat_interval_;
  Duration timeout_;
  std::optional<Duration> silence_;  // Absent until the first datagram.
  MonotonicTime last_time_;
};

}  // namespace kestrel::gateway
