#pragma once

#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// Estimates the number of requests in the last second of log time, from two fixed windows. No
/// gateway ever read it, but it is in the state and output of the rules before
/// RuleVersion::kRelease040.
struct RequestCounter {
  void add_request(LogTime time) {
    if (get_window(time) != window) [[unlikely]] {
      *this = advance_to(time);
    }
    ++count;
  }

  [[nodiscard]] std::uint32_t estimate_recent_count(LogTime time) const {
    const RequestCounter counter = advance_to(time);
    const Duration overlap = 1s - time.time_since_epoch() % 1s;
    return counter.count + static_cast<std::uint32_t>(counter.previous_count * overlap / 1s);
  }

  [[nodiscard]] RequestCounter advance_to(LogTime time) const {
    const std::uint32_t next = get_window(time);
    return next == window ? *this : RequestCounter{next, 0, next == window + 1 ? count : 0};
  }

  [[nodiscard]] static std::uint32_t get_window(LogTime time) {
    return static_cast<std::uint32_t>(time.time_since_epoch() / 1s);
  }

  std::uint32_t window = 0;
  std::uint32_t count = 0;
  std::uint32_t previous_count = 0;
};

}  // namespace kestrel
