#pragma once

#include <algorithm>
#include <utility>

#include "core/time.h"

namespace kestrel {

/// Measures time without this process's own pauses, in which it could have received nothing.
class RunningTimer {
 public:
  /// A longer interval between two polls than `max_interval` counts as a pause.
  explicit RunningTimer(Duration max_interval = 10ms) : max_interval_{max_interval} {}

  /// Call it in each poll.
  void advance(MonotonicTime now) {
    elapsed_ += std::min(now - std::exchange(poll_time_, now), max_interval_);
  }
  void reset() { elapsed_ = {}; }

  [[nodiscard]] Duration get_elapsed() const { return elapsed_; }

 private:
  Duration max_interval_;
  MonotonicTime poll_time_;
  Duration elapsed_{};
};

}  // namespace kestrel
