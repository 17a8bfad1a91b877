#pragma once

#include <algorithm>

#include "core/time.h"

namespace kestrel::replication {

/// A replica's reading of its group's LogTime: the monotonic clock, pauses included, plus an offset
/// that only rises.
class GroupClock {
 public:
  /// A leader appends an entry at least this often, so no reading is far ahead of the log.
  static constexpr Duration kMaxUnloggedTime = 1min;
  /// Stands for the unknown time for which a whole group was down. It exceeds every deadline that
  /// was derived from an earlier reading.
  static constexpr Duration kUnknownDowntime = 1h;

  [[nodiscard]] LogTime get_time(MonotonicTime now) const {
    return LogTime{now.time_since_epoch() + offset_};
  }

  void on_leader_time(LogTime time, MonotonicTime now) {
    offset_ = std::max(offset_, time.time_since_epoch() - now.time_since_epoch());
  }

  /// A peer read `time` at some instant after `earliest_time`. The result is never behind its
  /// clock.
  void on_peer_time(LogTime time, MonotonicTime earliest_time) {
    if (peer_offset_ == kUnknownOffset) {
      peer_offset_ = time.time_since_epoch() - earliest_time.time_since_epoch();
    }
  }

  void start_leading(LogTime last_entry_time, MonotonicTime now) {
    if (!is_known()) {
      // A peer that is behind the log has missed a jump.
      const LogTime peer_time{now.time_since_epoch() + peer_offset_};
      last_entry_time =
          peer_time >= last_entry_time ? peer_time : last_entry_time + kUnknownDowntime;
    }
    on_leader_time(last_entry_time, now);
  }

  [[nodiscard]] bool is_known() const { return offset_ != kUnknownOffset; }

 private:
  static constexpr Duration kUnknownOffset = Duration::min() / 2;

  Duration offset_ = kUnknownOffset;
  Duration peer_offset_ = kUnknownOffset;
};

}  // namespace kestrel::replication
