#pragma once

#include <algorithm>
#include <cstdint>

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
    if (synced >= sample_sequence_) {
      sample_sequence_ = last;
      sample_time_ = now;
    }
    if (count < min_count / 2) {
      is_limited_ = false;
    }
    if (!is_limited_) {
      is_limited_ =
          count >= max_count || (count >= min_count && now - sample_time_ >= kMaxGrowthTime);
      limit_ = is_limited_ ? std::min(count, max_count) : max_count;
    }
  }

  [[nodiscard]] std::uint64_t get_limit() const { return limit_; }

 private:
  Sequence sample_sequence_{};  // The last sequence at `sample_time_`. It is not synced yet.
  MonotonicTime sample_time_;
  std::uint64_t limit_ = UINT64_MAX;
  bool is_limited_ = false;  // From the end of the growth until the disk has nearly caught up.
};

}  // namespace kestrel
