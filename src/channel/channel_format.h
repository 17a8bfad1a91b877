#pragma once

#include <array>
#include <cstdint>

#include "core/flag.h"
#include "core/history_id.h"
#include "core/node_id.h"
#include "core/time.h"

// The datagrams of a channel, which are called segments. Each direction numbers the messages of a
// session from 1. README.md describes the protocol.

namespace kestrel {

enum class SegmentType : std::uint8_t { kData, kProbe, kAck, kRelayed };

/// From a sender. Followed by `mark_count` TimeMarks and then whole messages.
struct DataHeader {
  SegmentType type = SegmentType::kData;
  std::uint8_t mark_count = 0;
  std::uint16_t session = 0;         // The low bits.
  std::uint32_t previous_count = 0;  // The low bits of the number of earlier messages.
  WallTime time;  // Of the first message. From a group: when it had been committed and applied.
};
static_assert(sizeof(DataHeader) == 16, "a header and an order fit a ring's cache line");

/// The messages from byte `offset` on have the header's time plus `delay_ns`.
struct TimeMark {
  std::uint32_t offset = 0;
  std::uint32_t delay_ns = 0;
};

/// What one end has committed. A group logs it, so this is also a stored format.
struct Confirmation {
  std::uint32_t session = 0;
  std::uint32_t padding = 0;
  std::uint64_t received_count = 0;
  std::uint64_t discarded_count = 0;  // Of its own messages, because the other end confirmed them.
  std::uint64_t v1_received_offset = 0;  // The bytes that it received under log format 1.
  HistoryPosition seen_position;         // The newest that it knows of the other end's history.
  HistoryPosition own_position;          // Zero from a client, or until `seen_position` is checked.
};

/// From a sender. It exposes tail loss, tests a path, opens a session and serves as the heartbeat.
struct Probe {
  SegmentType type = SegmentType::kProbe;
  std::array<std::uint8_t, 7> padding{};
  std::uint64_t number = 0;         // Rises with each probe; 0 asks for no answer.
  std::uint64_t opening_nonce = 0;  // If non-zero, asks to replace the confirmation's session.
  std::uint64_t sent_count = 0;
  Confirmation confirmation;
};

/// From a receiver, and never logged. Followed by the replication::Gaps to resend.
struct Ack {
  SegmentType type = SegmentType::kAck;
  /// For a second, the leader has applied none of its pending entries, or no backup has answered
  /// a heartbeat of that second.
  Flag is_stalled = false;
  std::array<std::uint8_t, 2> padding{};
  std::uint32_t session = 0;
  std::uint64_t nonce = 0;           // Of the session; 0 if it is closed.
  std::uint64_t probe_number = 0;    // Of the probe that this answers, or 0.
  std::uint64_t received_count = 0;  // At a group, only committed messages count.
  std::uint64_t view = 0;            // This and the other fields are zero from a client.
  LogTime log_time;
  HistoryPosition own_position;
};

/// The nodes that a segment visits: the sender, a member of its group, a member of the receiver's
/// group and the receiver. Neighbors may be the same node. Precedes a segment that is relayed.
struct Path {
  SegmentType type = SegmentType::kRelayed;
  Flag is_reversed = false;  // For an Ack.
  std::uint8_t exit_index = 0;
  std::uint8_t receiver_index = 0;
  NodeId sender;
  NodeId entry;

  [[nodiscard]] NodeId get_exit() const { return get_replica(sender, exit_index); }
  [[nodiscard]] NodeId get_receiver() const { return get_replica(entry, receiver_index); }
  [[nodiscard]] int get_relay_count() const {
    return int{exit_index != sender.replica_index} + int{receiver_index != entry.replica_index};
  }
};

[[nodiscard]] constexpr std::uint8_t get_member_count(NodeId node_id) {
  return is_replicated(node_id.role) ? kReplicaCount : 1;
}

[[nodiscard]] constexpr Path make_direct_path(NodeId sender, NodeId receiver) {
  return {.exit_index = sender.replica_index,
          .receiver_index = receiver.replica_index,
          .sender = sender,
          .entry = receiver};
}

}  // namespace kestrel
