#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "replication/log_entry.h"

namespace kestrel::replication {

/// Decides whether too much of a log follows a synced index. It samples the log's end, so it can
/// judge the group's synced index as well as this replica's.
class LogBacklog {
 public:
  /// `capacity` is the most that the ring can hold.
  LogBacklog(std::uint64_t extent_size, std::uint64_t capacity)
      : min_bytes_{kMinExtentCount * extent_size},
        max_bytes_{capacity - std::min(min_bytes_, capacity / 8)},
        sample_bytes_{std::min(extent_size, capacity / 32) / 4} {}

  /// No later call of is_excessive has a lower index than `synced_index`.
  void observe_tail(const LogCursor& tail, std::uint64_t synced_index, Duration now) {
    while (!samples_.empty() &&
           (samples_.back().index > tail.index || samples_.back().offset > tail.offset)) {
      samples_.pop_back();
    }
    const bool is_due = samples_.empty() || tail.offset - samples_.back().offset >= sample_bytes_ ||
                        (tail.index > samples_.back().index && now >= next_sample_time_);
    if (is_due) {
      samples_.push_back({tail.index, tail.offset, tail.get_time().log});
      next_sample_time_ = now + kSampleInterval;
    }
    while (samples_.size() > 1 && samples_[1].index <= synced_index) {
      samples_.pop_front();
    }
  }

  [[nodiscard]] bool is_excessive(std::uint64_t synced_index, LogTime now) const {
    const auto first_unsynced =
        std::ranges::upper_bound(samples_, synced_index, {}, &Sample::index);
    if (first_unsynced == samples_.end()) {
      return false;
    }
    const auto start = first_unsynced - (first_unsynced == samples_.begin() ? 0 : 1);
    const std::uint64_t bytes = samples_.back().offset - start->offset;
    return bytes >= max_bytes_ || (bytes >= min_bytes_ && now - first_unsynced->time >= kMaxAge);
  }

 private:
  /// These stay below the promised bound, 15 s or six extents, by more than a sample's error.
  static constexpr Duration kMaxAge = 14s;
  static constexpr std::uint64_t kMinExtentCount = 4;
  static constexpr Duration kSampleInterval = 100ms;

  struct Sample {
    std::uint64_t index = 0;
    std::uint64_t offset = 0;
    LogTime time;
  };

  std::uint64_t min_bytes_;
  std::uint64_t max_bytes_;
  std::uint64_t sample_bytes_;
  std::deque<Sample> samples_;
  Duration next_sample_time_{};
};

}  // namespace kestrel::replication
