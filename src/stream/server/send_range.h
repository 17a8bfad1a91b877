#pragma once

#include "stream/event_ring.h"
#include "stream/send_array.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Sends at least one datagram. Each states the part of `header.range` that it covers, so each is
/// usable alone.
inline void send_range(const NodeContext& context, NodeId destination, MessageKind kind,
                       RangeHeader header, EventSpan events) {
  const Sequence last = header.range.last;
  do {
    const EventSpan part =
        consume_prefix(events, get_array_capacity<RangeHeader, StreamEvent>(context.config));
    header.range.last = events.empty() ? last : part.back().sequence;
    context.transport.send(destination, kind, to_bytes(header), std::as_bytes(part));
    header.range.after = header.range.last;
  } while (!events.empty());
}

}  // namespace kestrel
