#pragma once

#include <bitset>
#include <optional>

#include "core/node_id.h"
#include "core/time.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Decides when the refusals of one request show that no replica can supply its events. Each
/// replica has its own retention limit, so one that has not answered may still have them.
class RefusalTracker {
 public:
  /// A replica that has not answered this long after a final refusal counts as down.
  static constexpr Duration kSilenceTimeout = 1s;

  void on_refusal(NodeId replica, RangeStatus status, MonotonicTime now) {
    if (replica.replica_index < kReplicaCount) {
      refusing_replicas_.set(replica.replica_index);
    }
    if (is_final_refusal(status)) {
      final_refusal_time_ = final_refusal_time_.value_or(now);
      has_timed_out_ = now - *final_refusal_time_ >= kSilenceTimeout;
    }
  }

  [[nodiscard]] bool is_final() const {
    return final_refusal_time_ && (refusing_replicas_.all() || has_timed_out_);
  }

 private:
  std::bitset<kReplicaCount> refusing_replicas_;
  std::optional<MonotonicTime> final_refusal_time_;  // Of the first.
  bool has_timed_out_ = false;
};

}  // namespace kestrel
