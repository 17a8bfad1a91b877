#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel {

/// Limits the events that wait in memory for the trade journal's disk. They may accumulate for
/// kMaxGrowthTime, so that a stall delays no trade. Their count then stays, so that a disk that is
/// slower than the load sets the rate.
class JournalBacklog {
 public:
  static constexpr Duration kMaxGrowthTime = 15s;

  /// Call it at intervals. The limit is always in [`min_count`, `max_count`].
  void observe_sequences(Sequence synced, Sequence last, std::uint64_t min_count,
                         std::uint64_t max_count, MonotonicTime now) {
    const std::uint64_t count = last - std::min(last, synced);
    if (!is_limited_ && (samples_.empty() || samples_.back().last < last)) {
      samples_.push_back({now, last});
    }
    while (!samples_.empty() && samples_.front().last <= synced) {
      samples_.pop_front();
    }
    if (count < min_count / 2) {
      is_limited_ = false;
    }
    if (!is_limited_) {
      const bool is_overdue = !samples_.empty() && now - samples_.front().time >= kMaxGrowthTime;
      is_limited_ = count >= max_count || (count >= min_count && is_overdue);
      limit_ = is_limited_ ? std::min(count, max_count) : max_count;
    }
  }

  [[nodiscard]] std::uint64_t get_limit() const { return limit_; }

 private:
  struct Sample {
    MonotonicTime time;
    Sequence last{};
  };

  std::deque<Sample> samples_;  // Those that are not synced yet.
  std::uint64_t limit_ = UINT64_MAX;
  bool is_limited_ = false;  // From the end of the growth until the disk has nearly caught up.
};

}  // namespace kestrel
