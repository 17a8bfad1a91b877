#pragma once

#include <cstddef>
#include <vector>

#include "core/result.h"
#include "stream/event_ring.h"

// Frame-of-reference encoding of events; see src/stream/README.md. All events of a payload have the
// same encoded size, so any one can be decoded without the others.

namespace kestrel {

/// Appends the payload of `events`, which is not empty, to `output`.
void encode_events(EventSpan events, ByteBuffer& output);

/// Replaces `events` with at most `max_count` events from `first_index` of a payload that has
/// `event_count`.
[[nodiscard]] Result<> decode_events(Bytes payload, std::size_t event_count,
                                     std::size_t first_index, std::size_t max_count,
                                     std::vector<StreamEvent>& events);

}  // namespace kestrel
