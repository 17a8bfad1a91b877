#pragma once

#include <optional>

#include "wire/feed_records.h"
#include "wire/itch.h"
#include "wire/soup.h"

// The market data feed's MoldUDP64 packets, and the end of its GLIMPSE snapshot.

namespace kestrel {

/// The generation, the day and the engine in 3, 5 and 2 decimal digits. Of one engine's sessions,
/// the later has the greater name.
using FeedSession = soup::SessionName;

[[nodiscard]] FeedSession make_feed_session(std::uint8_t generation, std::uint64_t day_number,
                                            EngineId engine_id);

/// Starts a downstream packet, and is the whole of a request.
struct MoldHeader {
  static constexpr std::uint16_t kEndOfSession = 0xFFFF;  // As a downstream `count`.

  FeedSession session{};
  itch::Uint64 message_number{};  // Of the first message. Without one, of the next to come.
  itch::Uint16 count{};
};
static_assert(sizeof(MoldHeader) == 20);

/// Fits an MTU of 1,500 bytes, also inside a tunnel.
inline constexpr std::size_t kMaxFeedPacketSize = 1400;
/// So many messages always fit one packet.
inline constexpr std::uint16_t kMinPacketCapacity =
    (kMaxFeedPacketSize - sizeof(MoldHeader)) / (kBlockLengthSize + sizeof(itch::Imbalance));

struct EndOfSnapshot {
  static constexpr char kType = 'G';
  char type = kType;
  PaddedText<20> message_number{};  // The first to apply, in decimal with leading spaces.
};

[[nodiscard]] EndOfSnapshot make_end_of_snapshot(std::uint64_t message_number);
/// Returns std::nullopt unless `message` is a valid EndOfSnapshot.
[[nodiscard]] std::optional<std::uint64_t> parse_end_of_snapshot(Bytes message);

}  // namespace kestrel
