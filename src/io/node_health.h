#pragma once

#include "core/metrics.h"
#include "core/time.h"

namespace kestrel {

/// The gauge in which an EventLoop publishes the monotonic time of its last poll.
inline constexpr const char* kPollTimeMetricName = "loop_poll_time_seconds";
inline constexpr Duration kLoopHangTimeout = 5s;

struct NodeHealth {
  const char* state = nullptr;
  bool is_healthy = false;
};

/// Returns the node's own verdict, unless its event loop has stopped polling and cannot update it.
[[nodiscard]] inline NodeHealth assess_health(const Metrics& metrics, MonotonicTime now) {
  const auto all_metrics = metrics.get_metrics();
  const auto entry = all_metrics.find(kPollTimeMetricName);
  // The FIX adapter has no EventLoop.
  const bool is_hung =
      entry != all_metrics.end() && metrics.is_healthy() &&
      now.time_since_epoch() - std::chrono::seconds{entry->second.get_value()} > kLoopHangTimeout;
  return is_hung ? NodeHealth{"hung", false}
                 : NodeHealth{metrics.get_state(), metrics.is_healthy()};
}

}  // namespace kestrel
