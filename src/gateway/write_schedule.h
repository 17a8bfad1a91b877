#pragma once

#include <algorithm>
#include <cstddef>
#include <cstdint>
#include <utility>

#include "core/time.h"
#include "gateway/account.h"

namespace kestrel::gateway {

/// Decides when reports are written to clients. A write costs as much as checking a hundred orders.
/// Engines pace their responses to a gateway in the same phase, so waiting briefly for all of them
/// lets a single write per session carry the reports of a whole period.
class WriteSchedule {
 public:
  /// A `max_delay` of zero writes everything at every poll.
  WriteSchedule(Duration max_delay, std::int64_t engine_count)
      : max_delay_{max_delay},
        time_per_extra_write_{std::min<Duration>(40us, 120'000ns / engine_count)} {}

  void on_responses(EngineId engine_id, MonotonicTime now) {
    if (answered_engines_.none()) {
      deadline_ = now + max_delay_;
    }
    answered_engines_.set(to_underlying(engine_id));
  }

  /// Returns whether the reports so far are due. `busy_engines` have requests to answer.
  [[nodiscard]] bool try_release(const EngineSet& busy_engines, MonotonicTime now) {
    if (answered_engines_.any() && (busy_engines & ~answered_engines_).any() && now < deadline_) {
      return false;
    }
    answered_engines_.reset();
    return true;
  }

  /// Returns how many sessions this poll may write. New orders are read between polls, so one
  /// write is best, but writes must keep a share of the time when polls are far apart.
  [[nodiscard]] std::size_t take_write_count(MonotonicTime now) {
    const Duration elapsed = now - std::exchange(poll_time_, now);
    return max_delay_ == Duration{} ? SIZE_MAX : 1 + elapsed / time_per_extra_write_;
  }

 private:
  Duration max_delay_;
  Duration time_per_extra_write_;  // Shorter with more engines, because a poll sends to each.
  EngineSet answered_engines_;     // Since the last release.
  MonotonicTime deadline_;
  MonotonicTime poll_time_;
};

}  // namespace kestrel::gateway
