#pragma once

#include <cstdint>

#include "core/node_id.h"
#include "core/time.h"

namespace kestrel {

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
  std::uint8_t round = 0;  // Rises, modulo 256, each time the sender rewinds.
  std::uint16_t padding = 0;
  std::uint32_t session = 0;
  std::uint64_t offset = 0;            // Of the first message; the nonce in kOpen and kSession.
  std::uint64_t confirmed_offset = 0;  // The sender has processed everything below it.
};

struct ChannelDatagramHeader {
  SegmentHeader segment;
  WallTime send_time;      // From a group: a time at which all messages were committed and applied.
  std::uint32_t view = 0;  // From a group: orders `leader_index` values.
  std::uint8_t leader_index = 0;
  bool has_gap = false;        // Asks for a rewind to `segment.confirmed_offset`.
  std::uint8_t gap_round = 0;  // The round in which the gap was seen.
  std::uint8_t padding = 0;
};

/// Stands for whichever replica leads.
inline constexpr std::uint8_t kLeaderResponds = 0xFF;

/// Precedes the messages of one command in a replicated log.
struct CommandHeader {
  SegmentHeader segment;
  NodeId peer;                                     // Replica 0 stands for a group.
  std::uint8_t responder_index = kLeaderResponds;  // The replica that now sends to `peer`.
  std::uint8_t padding = 0;
  std::uint16_t tail_padding = 0;
};

}  // namespace kestrel
