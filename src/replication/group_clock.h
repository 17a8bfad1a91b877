#pragma once

#include <algorithm>
#include <cstdint>

#include "core/assert.h"
#include "core/time.h"

namespace kestrel::replication {

/// A replica's reading of its group's LogTime: the monotonic clock, pauses included, plus an offset
/// that only rises, except when the replica starts to lead.
class GroupClock {
 public:
  /// A leader appends an entry at least this often, so no reading is far ahead of the log.
  static constexpr Duration kMaxUnloggedTime = 1min;
  /// Stands for an unknown time, such as that for which a whole group was down. It exceeds every
  /// deadline that was derived from an earlier reading.
  static constexpr Duration kUnknownDowntime = 1h;

  [[nodiscard]] LogTime get_time(MonotonicTime now) const {
    return LogTime{now.time_since_epoch() + offset_};
  }

  void on_leader_time(LogTime time, MonotonicTime now) {
    leader_offset_ = std::max(leader_offset_, compute_offset(time, now));
    offset_ = std::max(offset_, leader_offset_);
  }

  /// Like add_upper_bound, for a reading from that leader itself. It also shows what this clock has
  /// gained on the leader's, which a peer's report cannot, because the peer may be behind.
  void on_leader_round_trip(std::uint64_t view, LogTime time, MonotonicTime earliest_time) {
    add_upper_bound(view, time, earliest_time);
    const Duration offset = compute_offset(time, earliest_time);
    if (offset < leader_offset_ - kLagTolerance) {
      leader_offset_ = std::max(offset, kUnknownOffset);
    }
  }

  /// The clock of the leader of `view` read at most `time` at `earliest_time`. That takes a round
  /// trip to show, because a leader's timestamp can be delayed for any time.
  void add_upper_bound(std::uint64_t view, LogTime time, MonotonicTime earliest_time) {
    const Duration offset = compute_offset(time, earliest_time);
    if (view > bounded_view_ || (view == bounded_view_ && offset < max_offset_)) {
      bounded_view_ = view;
      max_offset_ = offset;
    }
  }

  /// Returns the newest view with an upper bound, or 0.
  [[nodiscard]] std::uint64_t get_bounded_view() const { return bounded_view_; }
  /// Returns a reading that is not behind that view's leader. Requires such a view.
  [[nodiscard]] LogTime get_bounded_time(MonotonicTime now) const {
    return LogTime{now.time_since_epoch() +
                   (max_offset_ > leader_offset_ + kLagTolerance ? max_offset_ : leader_offset_)};
  }
  /// Returns the earliest instant at which this clock can have read `time` since it last led.
  [[nodiscard]] MonotonicTime find_earliest_instant(LogTime time) const {
    return MonotonicTime{subtract_duration(time, offset_)};
  }

  /// Moves past the clock of every leader that has served: those of `last_entry_view` and before.
  void start_leading(std::uint64_t view, std::uint64_t last_entry_view, LogTime last_entry_time,
                     MonotonicTime now) {
    if (bounded_view_ > 0 && bounded_view_ >= last_entry_view) {
      on_leader_time(std::max(last_entry_time, get_bounded_time(now)), now);
    } else {
      on_leader_time(std::max(last_entry_time, get_time(now)) + kUnknownDowntime, now);
    }
    offset_ = leader_offset_;
    add_upper_bound(view, get_time(now), now);
  }

 private:
  static constexpr Duration kUnknownOffset = Duration::min() / 2;
  /// A bound is ahead by up to a heartbeat interval, which an ordinary election must not add.
  static constexpr Duration kLagTolerance = 50ms;

  /// `time` comes from a peer, and only a faulty one sends a value that overflows.
  static Duration subtract_duration(LogTime time, Duration duration) {
    Duration::rep difference = 0;
    const bool has_overflow =
        __builtin_sub_overflow(time.time_since_epoch().count(), duration.count(), &difference);
    KESTREL_ASSERT(!has_overflow, "log time {} ns minus {} ns overflows",
                   time.time_since_epoch().count(), duration.count());
    return Duration{difference};
  }

  /// Leaves room to add any later monotonic time.
  static Duration compute_offset(LogTime time, MonotonicTime instant) {
    const Duration offset = subtract_duration(time, instant.time_since_epoch());
    KESTREL_ASSERT(offset < Duration::max() / 2, "log time {} ns is too high",
                   time.time_since_epoch().count());
    return offset;
  }

  Duration offset_ = kUnknownOffset;
  Duration leader_offset_ = kUnknownOffset;  // Without what this clock is known to have gained.
  std::uint64_t bounded_view_ = 0;
  Duration max_offset_ = kUnknownOffset;
};

}  // namespace kestrel::replication
