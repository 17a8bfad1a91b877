#pragma once

#include <cstdint>
#include <optional>

#include "stream/client/stream_receiver.h"

namespace kestrel {

/// Passes once the subscriber has applied every reference event that was committed before it was
/// requested.
struct ReadBarrier {
  MonotonicTime min_request_time;  // Of a BarrierRequest whose reply covers it.

  auto operator<=>(const ReadBarrier&) const = default;
};

/// Asks the sequencer's leader for the stream's end. All open barriers share one request.
class BarrierClient {
 public:
  BarrierClient(const NodeContext& context, StreamReceiver& receiver);

  [[nodiscard]] ReadBarrier request_barrier() {
    newest_barrier_ = {request_time_ + 1ns};
    return newest_barrier_;
  }
  [[nodiscard]] bool has_passed(ReadBarrier barrier) const {
    return barrier.min_request_time <= passed_time_;
  }
  /// Returns whether no change of `username` that `barrier` covers is above `applied_sequence`.
  [[nodiscard]] bool has_credential(ReadBarrier barrier, const Username& username,
                                    Sequence applied_sequence) const {
    return barrier.min_request_time <= answered_time_ &&
           credentials_.get_bound(username) <= applied_sequence;
  }
  [[nodiscard]] bool is_idle() const { return has_passed(newest_barrier_); }

  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

 private:
  Transport& transport_;
  NodeId node_id_;
  StreamReceiver& receiver_;
  RetryTimer timer_{2ms};
  ReadBarrier newest_barrier_;
  MonotonicTime request_time_;       // Of the newest request.
  MonotonicTime passed_time_;        // Of the newest request whose reply has been applied.
  MonotonicTime answered_time_;      // Of the newest request that has a reply.
  CredentialSequences credentials_;  // Of that reply.
  MonotonicTime retry_time_;
  std::uint32_t attempt_count_ = 0;
  std::optional<StreamEnd> pending_end_;
  Metric& malformed_count_;
};

}  // namespace kestrel
