#include "migrate/v1/channel_state.h"

namespace kestrel::v1 {

Bytes ChannelState::apply_segment(const SegmentHeader& segment, Bytes messages) {
  // This also makes an open a compare-and-swap: a delayed duplicate cannot end a later session.
  if (segment.session != session) {
    return {};
  }
  if (segment.type == SegmentType::kOpen || segment.type == SegmentType::kClose) {
    *this = {.session = session + 1,
             .nonce = segment.type == SegmentType::kOpen ? segment.offset : 0};
    return {};
  }
  if (!is_open()) {
    return {};
  }
  outbound.confirm_offset(segment.confirmed_offset);
  const std::uint64_t end_offset = segment.offset + messages.size();
  if (segment.offset > received_offset || end_offset <= received_offset) {
    return {};
  }
  const Bytes new_messages = messages.subspan(received_offset - segment.offset);
  received_offset = end_offset;
  return new_messages;
}

}  // namespace kestrel::v1
