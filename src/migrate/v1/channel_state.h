#pragma once

#include <cstdint>

#include "migrate/v1/channel_format.h"
#include "migrate/v1/message_queue.h"

namespace kestrel::v1 {

/// The deterministic part of one end of a channel. At a group it is replicated, which makes
/// delivery exactly-once across leader changes.
struct ChannelState {
  std::uint32_t session = 0;  // Rises with each open and close.
  std::uint64_t nonce = 0;    // Of the client that opened the session; 0 while closed.
  std::uint64_t received_offset = 0;
  MessageQueue outbound;

  [[nodiscard]] bool is_open() const { return nonce != 0; }

  /// Applies a segment from the peer. Returns the part of `messages` that is new and in order.
  [[nodiscard]] Bytes apply_segment(const SegmentHeader& segment, Bytes messages);
};

/// Returns a group's end of a new channel to `peer`. Both ends of a channel between groups are
/// durable, so its one session is always open.
inline ChannelState make_initial_channel_state(NodeId peer) {
  return {.nonce = is_replicated(peer.role) ? 1U : 0U};
}

}  // namespace kestrel::v1
