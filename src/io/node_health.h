#pragma once

#include "core/metrics.h"
#include "core/time.h"

namespace kestrel {

/// The gauge in which an EventLoop publishes the monotonic time of its last poll.
inline constexpr const char* kPollTimeMetricName = "loop_poll_time_seconds";
/// The gauge that counts the peers from which only small packets arrive.
inline constexpr const char* kMtuFaultMetricName = "udp_mtu_blocked_peers";
/// The gauge that is 1 while every peer that has reached this node has other shared settings.
inline constexpr const char* kIncompatibilityMetricName = "peers_all_incompatible";
inline constexpr const char* kIncompatibleState = "incompatible";
inline constexpr Duration kLoopHangTimeout = 5s;

struct NodeHealth {
  const char* state = nullptr;
  bool is_healthy = false;
};

/// Returns the node's own verdict, unless its event loop or its transport has a fault that the
/// role cannot see.
[[nodiscard]] inline NodeHealth assess_health(const Metrics& metrics, MonotonicTime now) {
  // The FIX adapter has none of these metrics.
  const auto is_set = [&](const char* name) {
    const Metric* const metric = metrics.find_metric(name);
    return metric != nullptr && metric->get_value() > 0;
  };
  const Metric* const poll_time = metrics.find_metric(kPollTimeMetricName);
  if (poll_time != nullptr && metrics.is_healthy() &&
      now.time_since_epoch() - std::chrono::seconds{poll_time->get_value()} > kLoopHangTimeout) {
    return {"hung", false};
  }
  if (is_set(kIncompatibilityMetricName)) {
    return {kIncompatibleState, false};
  }
  if (is_set(kMtuFaultMetricName)) {
    return {"mtu_blocked", false};
  }
  return {metrics.get_state(), metrics.is_healthy()};
}

}  // namespace kestrel
