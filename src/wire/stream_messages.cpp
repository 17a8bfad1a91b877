#include "wire/stream_messages.h"

#include "wire/packed_rows.h"

namespace kestrel {
namespace {

bool unpack_events(Bytes bytes, std::vector<StreamEvent>& events) {
  const auto rows = PackedRows::parse(bytes, sizeof(StreamEvent));
  if (rows) {
    events.resize(rows->get_row_count());
    rows->unpack_rows(std::as_writable_bytes(std::span{events}));
  }
  return rows.has_value();
}

}  // namespace

std::optional<RangeHeader> decode_range_packet(Bytes payload, std::vector<StreamEvent>& events) {
  const auto header = consume_value<RangeHeader>(payload);
  if (!header || header->status > RangeStatus::kLost ||
      !(header->is_packed ? unpack_events(payload, events) : decode_array(payload, events))) {
    return std::nullopt;
  }
  Sequence previous = header->range.after;
  for (const StreamEvent& event : events) {
    if (event.sequence <= previous) {
      return std::nullopt;
    }
    previous = event.sequence;
  }
  return previous <= header->range.last ? header : std::nullopt;
}

}  // namespace kestrel
