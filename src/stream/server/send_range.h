#pragma once

#include "core/node.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

struct RangeOutput {
  Transport& transport;
  std::size_t max_payload_size = 0;
  ByteBuffer& buffer;  // Scratch space.
};

/// Sends at least one datagram. Each states the part of `header.range` that it covers, so each is
/// usable alone.
void send_range(RangeOutput output, NodeId destination, MessageKind kind, RangeHeader header,
                EventSpan events);

}  // namespace kestrel
