#pragma once

#include <algorithm>

#include "replication/state_machine.h"

namespace kestrel {

/// Measures the trading day's age in log time, less every part of a gap between two views that is
/// not known to have passed. No wall clock affects it, and it never exceeds the true age.
///
/// Stored in checkpoints.
class DayClock {
 public:
  void on_day_started(LogTime time) { start_time_ = time; }

  void on_view_started(const ViewGap& gap) {
    if (gap.max_elapsed == Duration::max()) {
      start_time_ = {};  // The whole group was down, so no monotonic clock spans the gap.
    } else if (!is_empty()) {
      start_time_ += gap.get_duration() - gap.min_elapsed;
    }
  }

  /// Returns 0 if is_empty().
  [[nodiscard]] Duration compute_age(LogTime time) const {
    return is_empty() ? Duration{} : std::max(time - start_time_, Duration{1});
  }
  /// True if an earlier generation or release started the day, or the whole group has been down.
  [[nodiscard]] bool is_empty() const { return start_time_ == LogTime{}; }

 private:
  LogTime start_time_;
};

}  // namespace kestrel
