#pragma once

#include <deque>
#include <optional>

#include "core/node_id.h"
#include "core/time.h"
#include "standby/messages.h"

namespace kestrel::standby {

/// Selects the sequencer replica that a standby asks, and measures the standby's lag on its own
/// clock.
class SourceTracker {
 public:
  /// A replica's files normally have a commit within 50 ms.
  static constexpr Duration kStallTimeout = 300ms;

  [[nodiscard]] std::uint8_t get_replica_index() const { return replica_index_; }
  /// Returns the newest time such that the standby has synced everything that a healthy replica had
  /// applied by then.
  [[nodiscard]] std::optional<MonotonicTime> get_current_time() const { return current_time_; }

  void on_failure() {
    replica_index_ = (replica_index_ + kReplicaCount - 1) % kReplicaCount;
    stall_time_.reset();
  }

  /// Call it once the reply is applied. `send_time` is that of its request.
  void on_reply(MonotonicTime send_time, const ReplyHeader& header, std::size_t payload_size,
                Sequence synced_sequence) {
    const SourceStatus& status = header.status;
    if (status.is_healthy && samples_.size() < kMaxSampleCount) {
      samples_.push_back({send_time, status.last_sequence});
    }
    for (; !samples_.empty() && samples_.front().sequence <= synced_sequence;
         samples_.pop_front()) {
      current_time_ = samples_.front().time;
    }
    if (payload_size > 0 || header.kind == ReplyKind::kEvents ||
        (status.is_healthy && samples_.empty())) {
      stall_time_.reset();
    } else if (!status.is_healthy || (stall_time_ && send_time - *stall_time_ >= kStallTimeout)) {
      on_failure();
    } else {
      stall_time_ = stall_time_.value_or(send_time);
    }
  }

 private:
  static constexpr std::size_t kMaxSampleCount = 4096;  // A skipped sample only overstates the lag.

  struct Sample {
    MonotonicTime time;
    Sequence sequence{};
  };

  std::uint8_t replica_index_ = kReplicaCount - 1;  // The least likely leader.
  std::deque<Sample> samples_;                      // Those that the standby has yet to reach.
  std::optional<MonotonicTime> current_time_;
  std::optional<MonotonicTime> stall_time_;  // Since then, the replica's files have lagged it.
};

}  // namespace kestrel::standby
