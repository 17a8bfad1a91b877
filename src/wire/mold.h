#pragma once

#include <cstddef>
#include <optional>
#include <span>
#include <vector>

#include "wire/stream_messages.h"

// MoldUDP64 downstream packets in which each message is one StreamEvent and the message number is
// its sequence. The session is "KESTREL" and the generation as three decimal digits.
//
// MoldUDP64 allows nothing after the last message, so that message's length includes the trailer
// that the transport appends. The payloads here exclude the trailer. Before a generation's first
// event, an empty placeholder message with the generation's base sequence carries it.

namespace kestrel {

inline constexpr std::size_t kMoldHeaderSize = 20;
inline constexpr std::size_t kMoldBlockSize = 2 + sizeof(StreamEvent);

/// Returns the number of events that fit a packet of `payload_size` bytes.
[[nodiscard]] constexpr std::size_t get_mold_capacity(std::size_t payload_size) {
  return (payload_size - kMoldHeaderSize) / kMoldBlockSize;
}

/// Distinguishes a MoldUDP64 packet from one that starts with a RangeHeader.
[[nodiscard]] bool is_mold_packet(Bytes payload);

/// Replaces `packet` with the consecutive `events`, if any, that follow `after`.
void encode_mold_packet(Sequence after, std::span<const StreamEvent> events,
                        std::size_t max_payload_size, ByteBuffer& packet);

/// Replaces `events` and returns their range, or std::nullopt if the packet is malformed.
[[nodiscard]] std::optional<SequenceRange> decode_mold_packet(Bytes packet,
                                                              std::vector<StreamEvent>& events);

}  // namespace kestrel
