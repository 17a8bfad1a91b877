#pragma once

#include <algorithm>
#include <cstdint>

#include "core/node_id.h"
#include "core/time.h"

namespace kestrel {

/// A request timeout that follows the measured round trip and its variation, as TCP's does.
class RetryTimer {
 public:
  static constexpr Duration kMaxTimeout = 50ms;

  explicit RetryTimer(Duration min_margin) : min_margin_{min_margin} {}

  void on_reply(MonotonicTime request_time, MonotonicTime now) {
    const Duration sample = now - std::clamp(request_time, now - kMaxTimeout, now);
    variation_ += (std::chrono::abs(round_trip_ - sample) - variation_) / 4;
    round_trip_ += (sample - round_trip_) / 8;
  }

  /// The timeout doubles each time that `attempt_count` has covered every replica.
  [[nodiscard]] Duration get_timeout(std::uint32_t attempt_count = 0) const {
    const Duration timeout = round_trip_ + std::max(min_margin_, 4 * variation_);
    return std::min(timeout * (1 << std::min(attempt_count / kReplicaCount, 10U)), kMaxTimeout);
  }

 private:
  Duration min_margin_;
  Duration round_trip_ = 1ms;
  Duration variation_ = 500us;
};

}  // namespace kestrel
