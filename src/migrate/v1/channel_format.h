#pragma once

#include <cstdint>

#include "core/bytes.h"
#include "core/flag.h"
#include "core/node_id.h"
#include "core/time.h"

namespace kestrel::v1 {

enum class SegmentType : std::uint8_t {
  kData,     // Messages, or only a confirmation.
  kProbe,    // Empty data that asks for an immediate answer. It exposes tail loss.
  kOpen,     // From a client: replace `session` with a new one for `nonce`.
  kSession,  // To a client: the current session and its nonce, which is 0 if it is closed.
  kClose,    // Only in a group's log: the leader closes `session`.
};

/// The part of a channel datagram that a group commits. Offsets count bytes within a session.
struct SegmentHeader {
  SegmentType type{};
  std::uint8_t round = 0;      // Rises, modulo 256, each time the sender rewinds.
  Flag has_gap = false;        // Asks for a rewind to `confirmed_offset`.
  std::uint8_t gap_round = 0;  // The round in which the gap was seen.
  std::uint32_t session = 0;
  std::uint64_t offset = 0;            // Of the first message; the nonce in kOpen and kSession.
  std::uint64_t confirmed_offset = 0;  // The sender has processed everything below it.
};

/// Precedes the messages of one command in a replicated log.
struct CommandHeader {
  SegmentHeader segment;
  NodeId peer;                         // Replica 0 identifies a group.
  std::uint8_t responder_index = 0;    // The replica that sends on all channels from here on.
  std::uint8_t peer_leader_index = 0;  // Logged because the responder gets no datagrams itself.
  std::uint16_t padding = 0;
};

}  // namespace kestrel::v1
