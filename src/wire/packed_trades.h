#pragma once

#include <optional>

#include "wire/message_type.h"
#include "wire/packed_rows.h"

// A channel segment or a log entry holds either whole messages, or kPackedTradesMarker and then
// consecutive Trade messages as PackedRows. The sequencer's leader logs them as they arrive.

namespace kestrel {

inline constexpr std::byte kPackedTradesMarker{0xFE};  // No MessageType has this value.

/// Returns std::nullopt unless `messages` is a valid run of packed trades.
[[nodiscard]] std::optional<PackedRows> parse_packed_trades(Bytes messages);

/// Replaces `output` with at most `max_size` bytes that pack the trades at the start of `messages`.
/// Returns their count, or 0 if there are too few to be worth it.
[[nodiscard]] std::size_t pack_trades(Bytes messages, std::size_t max_size, ByteBuffer& output);

/// Returns the messages of `trades`, which are stored in `buffer`.
[[nodiscard]] Bytes unpack_trades(const PackedRows& trades, ByteBuffer& buffer);

}  // namespace kestrel
