#pragma once

#include <optional>

#include "bench/run_time.h"

namespace kestrel::bench {

/// P5: a gateway accepts no order that was sent while it knew of a gap, until it repairs that gap.
/// The gateway's counters show what it knows, so no delay can cause a false violation.
class GapCheck {
 public:
  struct Sample {
    /// The latest scheduled time of an order that the gateway had acked. Read before the metrics.
    RunTime accepted_time{};
    std::uint64_t applied_sequence = 0;
    std::uint64_t lag_event_count = 0;
    std::uint64_t repair_retry_count = 0;
    RunTime time{};  // Read after the metrics.
  };

  void add_sample(const Sample& sample) {
    if (!first_ || first_->lag_event_count == 0 || sample.lag_event_count == 0 ||
        sample.applied_sequence != first_->applied_sequence) {
      first_ = sample;
      gap_time_.reset();
    } else if (gap_time_) {
      // The previous sample's ack counts, because a gauge may follow its event by one poll.
      has_violation_ |= last_.accepted_time > *gap_time_;
      checked_duration_ += sample.time - last_.time;
    } else if (sample.repair_retry_count > first_->repair_retry_count) {
      gap_time_ = sample.time;
    }
    last_ = sample;
  }

  [[nodiscard]] bool has_violation() const { return has_violation_; }
  /// Returns the time for which the gateway is known to have had a gap.
  [[nodiscard]] Duration get_checked_duration() const { return checked_duration_; }

 private:
  std::optional<Sample> first_;  // Of the samples with the current applied_sequence.
  Sample last_;
  std::optional<RunTime> gap_time_;  // The gateway has known of its gap since before it.
  Duration checked_duration_{};
  bool has_violation_ = false;
};

}  // namespace kestrel::bench
