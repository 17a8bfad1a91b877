#include "channel/command_reader.h"

namespace kestrel {

CommandReader::Delivery CommandReader::read_command(Bytes command) {
  const auto header = consume_value<CommandHeader>(command);
  if (!header) {
    return {};
  }
  const SegmentHeader& segment = header->segment;
  const auto [entry, is_new] = states_.try_emplace(header->peer);
  ChannelState& state = entry->second;
  if (is_new && !has_skipped_entries_) {
    state = make_initial_channel_state(header->peer);
  } else if (is_new && segment.type != SegmentType::kOpen) {
    state = {.session = segment.session, .nonce = 1, .received_offset = segment.offset};
  } else if (segment.session > state.session) {
    // Only a reader that started late can be behind a session that a client has learned.
    state = {.session = segment.session};
  }
  return apply_command(state, *header, command);
}

CommandReader::Delivery CommandReader::apply_command(ChannelState& state,
                                                     const CommandHeader& header, Bytes body) {
  const bool was_open = state.is_open();
  const std::uint32_t session = state.session;
  const Bytes messages = state.apply_segment(header.segment, body);
  return {header.peer, messages, was_open && state.session != session};
}

}  // namespace kestrel
