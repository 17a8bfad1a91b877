#include "channel/channel_table.h"

#include "core/serialization.h"

namespace kestrel {

void ChannelTable::save_state(CheckpointWriter& checkpoint) const {
  save_field(checkpoint, std::uint64_t{channels_.size()});
  for (const auto& [peer, channel] : channels_) {
    const ChannelState& state = channel.state;
    save_fields(checkpoint, peer, state.session, state.nonce, state.received_offset);
    state.outbound.save_state(checkpoint);
  }
}

void ChannelTable::load_state(Bytes& checkpoint) {
  channels_.clear();
  dirty_channels_.clear();
  index_ = {};
  std::uint64_t channel_count = 0;
  load_field(checkpoint, channel_count);
  while (channels_.size() < channel_count) {
    NodeId peer;
    load_field(checkpoint, peer);
    KESTREL_ASSERT(is_valid_peer(peer), "peer has role {} and index {}", to_underlying(peer.role),
                   peer.index);
    ChannelState& state = create_channel(peer).state;
    load_fields(checkpoint, state.session, state.nonce, state.received_offset);
    state.outbound.load_state(checkpoint);
  }
}

Channel& ChannelTable::create_channel(NodeId peer) {
  Channel& channel =
      channels_.try_emplace(peer, Channel{peer, ChannelSender{context_, peer}}).first->second;
  channel.state = make_initial_channel_state(peer);
  index_[to_underlying(peer.role)][peer.index] = &channel;
  return channel;
}

}  // namespace kestrel
