#pragma once

#include <algorithm>
#include <cstdint>
#include <utility>

#include "core/time.h"

namespace kestrel {

/// Limits a task's work in one poll, for whose end orders wait. The limit follows the time since
/// the last poll, so a polling node takes short steps and a sleeping one makes the same progress.
class PollBudget {
 public:
  /// Each item costs a small fraction of `time_per_item`.
  explicit PollBudget(Duration time_per_item) : time_per_item_{time_per_item} {}

  /// Returns how many items this poll may process.
  [[nodiscard]] std::size_t start_poll(MonotonicTime now) {
    const Duration elapsed = now - std::exchange(poll_time_, now);
    return std::clamp<Duration>(elapsed, std::max<Duration>(time_per_item_, 8us), 1ms) /
           time_per_item_;
  }

 private:
  Duration time_per_item_;
  MonotonicTime poll_time_;
};

}  // namespace kestrel
