#include "wire/stream_messages.h"

namespace kestrel {

std::optional<RangeHeader> decode_range_packet(Bytes payload, std::vector<StreamEvent>& events) {
  const auto header = consume_value<RangeHeader>(payload);
  if (!header || header->status > RangeStatus::kLost || !decode_array(payload, events)) {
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
