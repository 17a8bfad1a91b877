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
    const MonotonicTime full_time = std::max(full_time_, now) + Duration{1s} / messages_per_second;
    if (full_time > now + 1s) {
      return false;
    }
    full_time_ = full_time;
    return true;
  }

  /// Ensures that the bucket lacks at least the tokens of `message_count` messages.
  void deduct_messages(std::uint64_t message_count, std::uint32_t messages_per_second,
                       MonotonicTime now) {
    if (messages_per_second != 0) {
      const std::int64_t count = std::min<std::uint64_t>(message_count, messages_per_second);
      full_time_ = std::max(full_time_, now + count * (Duration{1s} / messages_per_second));
    }
  }

 private:
  MonotonicTime full_time_;
};

}  // namespace kestrel
