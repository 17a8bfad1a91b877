#include "legacy/v1_command_reader.h"

namespace kestrel {

V1CommandReader::Delivery V1CommandReader::read_command(Bytes command) {
  const auto header = consume_value<v1::CommandHeader>(command);
  if (!header) {
    return {};
  }
  const v1::SegmentHeader& segment = header->segment;
  const auto [entry, is_new] = states_.try_emplace(header->peer);
  v1::ChannelState& state = entry->second;
  if (is_new && !has_skipped_entries_) {
    state = v1::make_initial_channel_state(header->peer);
  } else if (is_new && segment.type != v1::SegmentType::kOpen) {
    state = {.session = segment.session, .nonce = 1, .received_offset = segment.offset};
  } else if (segment.session > state.session) {
    // Only a reader that started late can be behind a session that a client has learned.
    state = {.session = segment.session};
  }
  const bool was_open = state.is_open();
  const std::uint32_t session = state.session;
  const Bytes messages = state.apply_segment(segment, command);
  return {header->peer, messages, was_open && state.session != session};
}

}  // namespace kestrel
