#pragma once

#include "core/node_context.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Sends at least one datagram. Each states the part of `header.range` that it covers, so each is
/// usable alone. `buffer` is scratch space.
void send_range(const NodeContext& context, NodeId destination, MessageKind kind,
                RangeHeader header, EventSpan events, ByteBuffer& buffer);

}  // namespace kestrel
