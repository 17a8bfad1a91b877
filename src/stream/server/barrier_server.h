#pragma once

#include <cstdint>
#include <deque>

#include "core/node_context.h"
#include "stream/server/stream_state.h"
#include "wire/read_index.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// How much of its log a replica has applied.
struct LogProgress {
  std::uint64_t applied_index = 0;  // Excludes an unfinished command.
  LeaderProgress leader;
  /// It has yet to finish a long command, or the entries that were committed meanwhile.
  bool has_long_command = false;
};

/// Answers BarrierRequests. A backup can apply and confirm an entry before the leader knows that it
/// is committed, so the leader answers only once it has reached the request's ReadIndex.
class BarrierServer {
 public:
  explicit BarrierServer(const NodeContext& context);

  /// These return false if the datagram is malformed.
  [[nodiscard]] bool on_request(const Datagram& datagram);
  [[nodiscard]] bool on_reply(const Datagram& datagram);
  /// `progress` must have been sampled after the arrival of every request so far.
  void on_poll(bool is_leader, const LogProgress& progress, const StreamState& state);
  /// Returns whether a request has arrived since the last poll. It waits for a later heartbeat.
  [[nodiscard]] bool has_new_requests() const { return new_request_count_ > 0; }

 private:
  struct PendingRequest {
    NodeId source;
    BarrierRequest request;
    ReadIndex read_index;
  };

  void forward_request(const BarrierRequest& request);

  Transport& transport_;
  NodeId node_id_;
  std::deque<PendingRequest> requests_;
  std::size_t new_request_count_ = 0;
};

}  // namespace kestrel
