#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// A token bucket that holds one second of messages, stored as the time at which it is full again.
class RateLimiter {
 public:
  /// Takes one token, or returns false if there is none. A `messages_per_second` of 0 is unlimited.
  [[nodiscard]] bool try_acquire(std::uint32_t messages_per_second, MonotonicTime now) {
    if (messages_per_second == 0) {
      return true;
    }
    now = std::max(now, takeover_time_);
    const MonotonicTime full_time = std::max(full_time_, now) + Duration{1s} / messages_per_second;
    if (full_time > now + 1s) {
      return false;
    }
    full_time_ = full_time;
    return true;
  }

  /// A higher rate keeps the number of used tokens. A lower one keeps the used fraction of the
  /// bucket.
  void change_rate(std::uint32_t old_rate, std::uint32_t new_rate, MonotonicTime now) {
    if (old_rate != 0 && (new_rate == 0 || new_rate > old_rate) && full_time_ > now) {
      full_time_ = now + (new_rate == 0 ? Duration{} : (full_time_ - now) * old_rate / new_rate);
    }
  }

  /// Returns the time from `now` until the bucket is full.
  [[nodiscard]] Duration get_refill_duration(MonotonicTime now) const {
    return std::max(full_time_, now) - now;
  }

  /// Continues the bucket of an earlier session, which is full `refill_duration` after `now`. A
  /// request that arrived before `now` follows that session's, so it counts as arriving then.
  void take_over_bucket(Duration refill_duration, MonotonicTime now) {
    if (refill_duration > Duration{}) {
      full_time_ = std::max(full_time_, now + refill_duration);
      takeover_time_ = now;
    }
  }

 private:
  MonotonicTime full_time_;
  MonotonicTime takeover_time_;
};

}  // namespace kestrel
