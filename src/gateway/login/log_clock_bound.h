#pragma once

#include "core/time.h"

namespace kestrel::gateway {

/// A lower bound of a group's log clock, from the reading that was delayed least.
class LogClockBound {
 public:
  /// `reading` is the newest; LogTime{} if there is none. It falls only if the group has restarted.
  void add_reading(LogTime reading, MonotonicTime now) {
    if (reading_ == LogTime{} || reading < reading_ || reading > get_min_time(now)) {
      reading_ = reading;
      receive_time_ = now;
    }
  }

  /// Returns LogTime::max() before the first reading.
  [[nodiscard]] LogTime get_min_time(MonotonicTime now) const {
    const Duration elapsed = now - receive_time_;
    return reading_ == LogTime{} ? LogTime::max() : reading_ + elapsed - elapsed / kDriftDivisor;
  }

 private:
  static constexpr int kDriftDivisor = 1000;  // NTP slews each clock by at most 500 ppm.

  LogTime reading_;
  MonotonicTime receive_time_;
};

}  // namespace kestrel::gateway
