#include "channel/channel_table.h"

#include <algorithm>

#include "core/serialization.h"

namespace kestrel {
namespace {

/// A lookup creates a channel on one replica only, so a checkpoint omits those without any state.
bool has_state(const ChannelState& state) {
  return state.session != 0 || state.is_peer_checked || state.received_count != 0 ||
         state.outbound.get_end_count() != 0 || state.seen_position.index != 0 ||
         state.v1_received_offset != 0 || state.v1_confirmed_offset != 0;
}

}  // namespace

void ChannelTable::save_state(CheckpointWriter& checkpoint) const {
  const auto& channels = channels_.get_values();
  const std::uint64_t channel_count = std::ranges::count_if(
      channels, [](const auto& entry) { return has_state(entry.second.state); });
  save_field(checkpoint, channel_count);
  for (const auto& [peer, channel] : channels) {
    if (const ChannelState& state = channel.state; has_state(state)) {
      save_fields(checkpoint, peer, state.session, state.nonce, state.received_count,
                  state.seen_position, state.is_peer_checked, state.v1_received_offset,
                  state.v1_confirmed_offset);
      state.outbound.save_state(checkpoint);
    }
  }
}

void ChannelTable::load_state(Bytes& checkpoint) {
  clear_channels();
  std::uint64_t channel_count = 0;
  load_field(checkpoint, channel_count);
  for (; channel_count > 0; --channel_count) {
    NodeId peer;
    load_field(checkpoint, peer);
    KESTREL_ASSERT(is_valid_peer(peer), "peer has role {} and index {}", to_underlying(peer.role),
                   peer.index);
    Channel& channel = get_channel(peer);
    ChannelState& state = channel.state;
    load_fields(checkpoint, state.session, state.nonce, state.received_count, state.seen_position,
                state.is_peer_checked, state.v1_received_offset, state.v1_confirmed_offset);
    state.outbound.load_state(checkpoint);
    mark_dirty(channel);
  }
}

void ChannelTable::clear_channels() {
  for (auto& [peer, channel] : get_channels()) {
    channel.state = Channel{peer}.state;
  }
}

}  // namespace kestrel
