#pragma once

#include <algorithm>

#include "replication/state_machine.h"

namespace kestrel {

/// The clock of issue times: the log time, less every part of a gap between two views that is not
/// known to have passed. It never runs faster than real time, and no wall clock affects it. A
/// reading less an action's age is therefore never after the action's true issue time.
///
/// Stored in checkpoints.
class ActionClock {
 public:
  /// Each reading is later than all earlier ones.
  [[nodiscard]] LogTime read_time(LogTime entry_time) {
    last_reading_ = predict_time(entry_time);
    return last_reading_;
  }
  /// Returns at most what read_time will return for an unapplied entry of the current view.
  [[nodiscard]] LogTime predict_time(LogTime entry_time) const {
    return std::max(last_reading_ + Duration{1}, entry_time + offset_);
  }

  void on_view_started(const ViewGap& gap) {
    offset_ -= gap.get_duration() - gap.min_elapsed;
    previous_view_start_ = view_start_;
    view_start_ = read_time(gap.end_time);
    max_omitted_duration_ = gap.max_elapsed - gap.min_elapsed;
  }

  /// `time` is a reading less an age. Returns the latest reading that this clock can have had at
  /// that instant: an age also counts the time that the clock has omitted.
  [[nodiscard]] LogTime find_latest_time(LogTime time) const {
    if (time >= view_start_) {
      return time;
    }
    return time < previous_view_start_ ? view_start_
                                       : time + std::min(max_omitted_duration_, view_start_ - time);
  }

  [[nodiscard]] bool is_unused() const { return last_reading_ == LogTime{}; }

 private:
  /// Exceeds every age, so that issue times are positive.
  static constexpr Duration kInitialOffset = std::chrono::days{100};

  Duration offset_ = kInitialOffset;
  LogTime last_reading_;
  LogTime view_start_;
  LogTime previous_view_start_;
  Duration max_omitted_duration_{};  // Just before `view_start_`.
};

}  // namespace kestrel
