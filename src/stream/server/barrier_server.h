#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "core/node_context.h"
#include "stream/server/stream_state.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// How much of its log a replica has applied.
struct LogProgress {
  std::uint64_t applied_index = 0;  // Excludes an unfinished command.
  std::uint64_t last_index = 0;
};

/// Answers BarrierRequests. A backup can apply and confirm an entry before the leader knows that it
/// is committed, so the leader answers only once it has applied the log that it had at the request.
class BarrierServer {
 public:
  explicit BarrierServer(const NodeContext& context);

  /// These return false if the datagram is malformed.
  [[nodiscard]] bool on_request(const Datagram& datagram);
  [[nodiscard]] bool on_reply(const Datagram& datagram);
  /// `is_leader` must have been determined after the arrival of every request so far.
  void on_poll(bool is_leader, LogProgress progress, const StreamState& state);

 private:
  struct PendingRequest {
    NodeId source;
    BarrierRequest request;
    std::optional<std::uint64_t> required_index;  // Set by the first poll after the arrival.
  };

  void forward_request(const BarrierRequest& request);

  Transport& transport_;
  NodeId node_id_;
  std::deque<PendingRequest> requests_;
};

}  // namespace kestrel
