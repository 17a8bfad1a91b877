#pragma once

#include <cstddef>
#include <vector>

#include "core/result.h"
#include "stream/event_ring.h"

// Encodes a block in which the two reports of each trade are one row of bit planes; see
// src/stream/README.md. As in event_codec.h, which stores the other events, an event's sequence is
// 0 here, and its previous sequence is a distance. Release 0.4.0 cannot read it.

namespace kestrel {

/// Appends the payload of at most kBlockEventCount `events` to `output`. Returns false, and appends
/// nothing, if too few are pairs of reports, or the `journal_version` of the first forbids it.
[[nodiscard]] bool try_encode_trades(EventSpan events, ByteBuffer& output);

/// Tells the payloads of try_encode_trades from those of encode_events.
[[nodiscard]] bool is_trade_payload(Bytes payload);

/// Replaces `events` with the `event_count` events of `payload`.
[[nodiscard]] Result<> decode_trades(Bytes payload, std::size_t event_count,
                                     std::vector<StreamEvent>& events);

}  // namespace kestrel
