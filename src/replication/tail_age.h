#pragma once

#include "replication/log_entry.h"

namespace kestrel::replication {

/// A lower bound on the age of a log's last entry, by this process's monotonic clock alone.
class TailAge {
 public:
  void observe_tail(const LogPosition& position, MonotonicTime now) {
    if (position != position_) {
      position_ = position;
      time_ = now;
      is_time_after_entry_ = false;
    } else if (!is_time_after_entry_ && now > time_) {
      time_ = now;
      is_time_after_entry_ = true;
    }
  }

  [[nodiscard]] Duration get_min_age(const LogPosition& position, MonotonicTime now) const {
    return position == position_ && is_time_after_entry_ ? now - time_ : Duration{};
  }

 private:
  LogPosition position_;
  MonotonicTime time_;
  /// The first reading that comes with an entry can predate it, by a pause of this process.
  bool is_time_after_entry_ = false;
};

}  // namespace kestrel::replication
