#pragma once

#include <map>

#include "core/serialization.h"
#include "migrate/v1/channel_state.h"
#include "migrate/v1/reference_data.h"

namespace kestrel::v1 {

/// Everything but the log on which the replicated state depends.
struct Context {
  NodeId node_id;
  std::uint64_t nonce = 0;  // Seeds hash tables.
  std::size_t engine_count = 0;
  Genesis genesis;
};

struct Channel {
  ChannelState state;
};

/// The replicated part of a replica's channels.
class ChannelTable {
 public:
  /// Queues `message`, or drops it if `peer` is a client with no open session.
  template <WireValue Message>
  void send_message(NodeId peer, const Message& message) {
    if (MessageQueue* const queue = prepare_queue(peer)) {
      queue->push_message(message);
    }
  }

  /// Returns the queue for a message that is constructed in place, or null if it would be dropped.
  [[nodiscard]] MessageQueue* prepare_queue(NodeId peer) {
    ChannelState& state = get_channel(peer).state;
    return state.is_open() ? &state.outbound : nullptr;
  }

  [[nodiscard]] bool is_congested(NodeId peer) {
    constexpr std::size_t kMaxGroupBacklogBytes = 32 << 20;
    return get_channel(peer).state.outbound.get_size() > kMaxGroupBacklogBytes;
  }

  /// Creates the channel on first use.
  [[nodiscard]] Channel& get_channel(NodeId peer) {
    return channels_.try_emplace(peer, Channel{v1::make_initial_channel_state(peer)}).first->second;
  }

  [[nodiscard]] const std::map<NodeId, Channel>& get_channels() const { return channels_; }

  void save_state(CheckpointWriter& checkpoint) const {
    save_field(checkpoint, std::uint64_t{channels_.size()});
    for (const auto& [peer, channel] : channels_) {
      const ChannelState& state = channel.state;
      save_fields(checkpoint, peer, state.session, state.nonce, state.received_offset);
      state.outbound.save_state(checkpoint);
    }
  }

  void load_state(Bytes& checkpoint) {
    channels_.clear();
    std::uint64_t channel_count = 0;
    load_field(checkpoint, channel_count);
    while (channels_.size() < channel_count) {
      NodeId peer;
      load_field(checkpoint, peer);
      ChannelState& state = get_channel(peer).state;
      load_fields(checkpoint, state.session, state.nonce, state.received_offset);
      state.outbound.load_state(checkpoint);
    }
  }

 private:
  std::map<NodeId, Channel> channels_;
};

}  // namespace kestrel::v1
