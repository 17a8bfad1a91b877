#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// A token bucket that holds one second of messages, stored as the time at which it is full again
/// and the rate at which its used tokens refill until then.
///
/// An interval of T seconds gets at most T + 1 times its highest rate, however the rate changes.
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
    refill_rate_ = now < mixed_rate_end_time_
                       ? (count_used_tokens(now) + 1) / Seconds{full_time - now}.count()
                       : messages_per_second;
    full_time_ = full_time;
    return true;
  }

  /// Must precede try_acquire with another rate, or after a takeover. No change alters the number
  /// of used tokens or delays their refill, so a lower rate keeps the used fraction of the bucket.
  void change_rate(std::uint32_t new_rate, MonotonicTime now) {
    // A waiting request gets the tokens that have refilled at the old rate since its arrival.
    now = std::min(now, full_time_);
    takeover_time_ = std::max(takeover_time_, now);
    if (new_rate == 0 || new_rate > refill_rate_) {
      const double scale = new_rate == 0 ? 0 : refill_rate_ / new_rate;
      full_time_ = now + std::chrono::duration_cast<Duration>((full_time_ - now) * scale);
      refill_rate_ = new_rate;
    }
    mixed_rate_end_time_ = full_time_;
  }

  /// Returns the time from `now` until the bucket is full.
  [[nodiscard]] Duration get_refill_duration(MonotonicTime now) const {
    return std::max(full_time_, now) - now;
  }

  /// In tokens per second. It exceeds the limit while tokens of a higher limit refill.
  [[nodiscard]] double get_refill_rate() const { return refill_rate_; }

  /// Continues the bucket of an earlier session, which is full `refill_duration` after `now`. A
  /// request that arrived before `now` follows that session's, so it counts as arriving then. Of
  /// several buckets, the latest time and the highest number of used tokens apply.
  void take_over_bucket(Duration refill_duration, double refill_rate, MonotonicTime now) {
    if (refill_duration > Duration{}) {
      const double used_count =
          std::max(count_used_tokens(now), Seconds{refill_duration}.count() * refill_rate);
      full_time_ = std::max(full_time_, now + refill_duration);
      refill_rate_ = used_count / Seconds{full_time_ - now}.count();
      takeover_time_ = now;
    }
  }

 private:
  using Seconds = std::chrono::duration<double>;

  [[nodiscard]] double count_used_tokens(MonotonicTime now) const {
    return Seconds{get_refill_duration(now)}.count() * refill_rate_;
  }

  MonotonicTime full_time_;
  MonotonicTime takeover_time_;        // An earlier request counts as arriving then.
  MonotonicTime mixed_rate_end_time_;  // The tokens of earlier rates have refilled by then.
  double refill_rate_ = 0;
};

}  // namespace kestrel
