#pragma once

#include <optional>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel::gateway {

/// Records since when the gateway has lacked events. Gaps that overlap count as one.
class GapTracker {
 public:
  struct StreamStatus {
    Sequence applied_sequence{};
    Sequence known_sequence{};
    bool is_live = false;  // Otherwise events may exist beyond `known_sequence`.
  };

  /// Calls `on_repair` if the last gap has closed. The next datagram may reveal another.
  void update_status(StreamStatus status, MonotonicTime now, auto&& on_repair) {
    applied_sequence_ = status.applied_sequence;
    if (!status.is_live || status.known_sequence > applied_sequence_) [[unlikely]] {
      gap_start_time_ = gap_start_time_.value_or(now);
    } else if (gap_start_time_) [[unlikely]] {
      gap_start_time_.reset();
      on_repair();
    }
  }

  /// P5: no spend is decided while any gap is open.
  [[nodiscard]] bool must_wait_for_stream() const { return gap_start_time_.has_value(); }

  /// Returns the time since which some event has been, or may have been, missing.
  [[nodiscard]] std::optional<MonotonicTime> get_gap_start_time() const { return gap_start_time_; }
  /// Every loaded ledger is exact at it.
  [[nodiscard]] Sequence get_applied_sequence() const { return applied_sequence_; }

 private:
  std::optional<MonotonicTime> gap_start_time_;
  Sequence applied_sequence_{};
};

}  // namespace kestrel::gateway
