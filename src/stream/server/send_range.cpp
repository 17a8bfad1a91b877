#include "stream/server/send_range.h"

#include "stream/send_array.h"
#include "wire/packed_rows.h"

namespace kestrel {

void send_range(RangeOutput output, NodeId destination, MessageKind kind, RangeHeader header,
                EventSpan events) {
  const Sequence last = header.range.last;
  const std::size_t max_size = output.max_payload_size - sizeof(header);
  const bool is_packed = events.size() >= RowLayout::kMinRowCount;
  const RowLayout layout =
      is_packed ? RowLayout::from_rows(std::as_bytes(events), sizeof(StreamEvent)) : RowLayout{};
  const std::size_t capacity = is_packed ? layout.get_capacity(max_size) : events.size();
  header.is_packed = is_packed;
  do {
    const EventSpan part = consume_prefix(events, capacity);
    Bytes body = std::as_bytes(part);
    if (is_packed) {
      output.buffer.clear();
      pack_rows(layout, body, output.buffer);
      body = output.buffer;
    }
    header.range.last = events.empty() ? last : part.back().sequence;
    output.transport.send(destination, kind, to_bytes(header), body);
    header.range.after = header.range.last;
  } while (!events.empty());
}

}  // namespace kestrel
