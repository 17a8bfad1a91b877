#pragma once

#include <cstdint>

#include "channel/channel_format.h"
#include "channel/message_queue.h"

namespace kestrel {

/// The deterministic part of one end of a channel. At a group it is replicated, which makes
/// delivery exactly-once across leader changes.
struct ChannelState {
  std::uint32_t session = 0;  // Rises with each open and close.
  std::uint64_t nonce = 0;    // Of the client that opened the session; 0 while closed.
  std::uint64_t received_count = 0;
  MessageQueue outbound;

  /// The newest position of a peer group's history on which this end's state may depend.
  HistoryPosition seen_position;
  /// The peer's evidence of this group has been checked in the current view. Until then it gets no
  /// messages and no position, which could replace that evidence.
  Flag is_peer_checked = false;

  /// Log format 1 addressed messages by byte offset. These are the offsets of the first message of
  /// each direction, when the upgrade restarted the numbering.
  std::uint64_t v1_received_offset = 0;
  std::uint64_t v1_confirmed_offset = 0;

  [[nodiscard]] bool is_open() const { return nonce != 0; }

  /// Drops the messages of both directions. A `new_nonce` of 0 leaves the session closed.
  void start_session(std::uint32_t new_session, std::uint64_t new_nonce) {
    session = new_session;
    nonce = new_nonce;
    received_count = 0;
    outbound = {};
  }

  void update_seen_position(HistoryPosition position) {
    seen_position = position.index > seen_position.index ? position : seen_position;
  }
};

}  // namespace kestrel
