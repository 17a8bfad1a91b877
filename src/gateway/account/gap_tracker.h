#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <utility>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel::gateway {

/// Records when the gateway learned of each event that it has yet to apply. Under steady loss gaps
/// overlap, so a request waits only for those that were known when it arrived.
class GapTracker {
 public:
  struct StreamStatus {
    Sequence applied_sequence{};
    Sequence known_sequence{};
    bool is_live = false;  // Otherwise events may exist beyond `known_sequence`.
  };

  /// Calls `on_repair` if the oldest gap has closed.
  void update_status(StreamStatus status, MonotonicTime now, auto&& on_repair) {
    applied_sequence_ = status.applied_sequence;
    if (!gap_start_time_ && status.is_live && status.known_sequence <= applied_sequence_)
        [[likely]] {
      return;
    }
    const auto old_start_time = std::exchange(gap_start_time_, update_gaps(status, now));
    if (old_start_time && old_start_time != gap_start_time_) {
      has_just_repaired_gap_ = true;
      on_repair();
      has_just_repaired_gap_ = false;
    }
  }

  /// P5: while a gap is open, a spend is decided only in the step that repairs an earlier gap, and
  /// only if it arrived before every open gap was known.
  [[nodiscard]] bool must_wait_for_stream(MonotonicTime arrival_time) const {
    return gap_start_time_ && (!has_just_repaired_gap_ || arrival_time >= *gap_start_time_);
  }

  /// Returns the time since which some event has been, or may have been, missing.
  [[nodiscard]] std::optional<MonotonicTime> get_gap_start_time() const { return gap_start_time_; }
  /// Every loaded ledger is exact at it.
  [[nodiscard]] Sequence get_applied_sequence() const { return applied_sequence_; }

 private:
  static constexpr std::size_t kCapacity = 4096;

  struct Gap {
    Sequence last_sequence{};
    MonotonicTime start_time;
  };

  /// Returns the start time of the oldest open gap.
  std::optional<MonotonicTime> update_gaps(StreamStatus status, MonotonicTime now) {
    if (!std::exchange(is_live_, status.is_live)) {
      gaps_.erase_end(gaps_.size() - 1);  // After silence, every request waits for every event.
      gaps_.back().last_sequence = status.known_sequence;
    } else if (!is_live_ || status.known_sequence > status.applied_sequence) {
      record_gap({status.known_sequence, now});
    }
    while (is_live_ && !gaps_.empty() && gaps_.front().last_sequence <= status.applied_sequence) {
      gaps_.pop_front();
    }
    return gaps_.empty() ? std::nullopt : std::optional{gaps_.front().start_time};
  }

  void record_gap(Gap gap) {
    if (gaps_.full()) {
      gaps_.back().last_sequence = gap.last_sequence;  // The earlier time only prolongs holds.
    } else if (gaps_.empty() || gap.last_sequence > gaps_.back().last_sequence) {
      gaps_.push_back(gap);
    }
  }

  std::optional<MonotonicTime> gap_start_time_;
  Sequence applied_sequence_{};
  bool has_just_repaired_gap_ = false;
  bool is_live_ = true;
  boost::circular_buffer<Gap> gaps_{kCapacity};  // Not empty unless `is_live_`.
};

}  // namespace kestrel::gateway
