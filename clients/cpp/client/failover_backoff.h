#pragma once

#include <algorithm>
#include <cstdint>
#include <random>

#include "core/time.h"

namespace kestrel {

/// The timeouts and delays of a ClientSession. They grow while its connections keep failing,
/// because each further login adds load to gateways that may only be slow. See
/// journal/failover-storms.md.
class FailoverBackoff {
 public:
  /// `seed` differs among clients.
  FailoverBackoff(Duration silence_timeout, Duration retry_interval, std::uint64_t seed)
      : silence_timeout_{silence_timeout},
        retry_interval_{retry_interval},
        random_{static_cast<std::uint32_t>(seed ^ seed >> 32)} {}

  [[nodiscard]] Duration get_silence_timeout(MonotonicTime now) const {
    return std::max(silence_timeout_ * (1 << get_exponent(now)),
                    kMissedHeartbeatCount * heartbeat_interval_);
  }

  /// A session has ended because its gateway was silent.
  void on_silence(MonotonicTime now) {
    exponent_ = std::min(get_exponent(now) + 1, kMaxExponent);
    silence_time_ = now;
  }

  /// Of the current connection, as its gateway has announced it; 0 for none.
  void set_heartbeat_interval(Duration interval) { heartbeat_interval_ = interval; }

  /// Returns the delay before the round of connects with `round_index`, from 0.
  [[nodiscard]] Duration draw_retry_delay(std::size_t round_index) {
    const Duration max_delay =
        retry_interval_ * (1 << std::min<std::size_t>(round_index, kMaxExponent));
    return max_delay - max_delay / 2048 * static_cast<int>(random_() % 1024);
  }

 private:
  static constexpr int kMaxExponent = 3;
  static constexpr int kMissedHeartbeatCount = 3;
  static constexpr Duration kHalvingInterval = 5s;  // Of the silence timeout.

  [[nodiscard]] int get_exponent(MonotonicTime now) const {
    return exponent_ - static_cast<int>(std::clamp<std::int64_t>(
                           (now - silence_time_) / kHalvingInterval, 0, exponent_));
  }

  Duration silence_timeout_;
  Duration retry_interval_;
  Duration heartbeat_interval_{};
  int exponent_ = 0;  // At silence_time_.
  MonotonicTime silence_time_;
  std::minstd_rand random_;
};

}  // namespace kestrel
