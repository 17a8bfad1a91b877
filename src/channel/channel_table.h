#pragma once

#include <array>
#include <map>
#include <vector>

#include "channel/channel_sender.h"
#include "channel/channel_state.h"
#include "core/node_context.h"

namespace kestrel {

/// A replica's end of one channel. Only `state` is replicated.
struct Channel {
  NodeId peer;
  ChannelSender sender;
  ChannelState state;
  Duration silent_duration{};  // Measured while this replica leads.
  std::uint64_t proposed_offset =
      0;  // The end of the in-order messages that this replica proposed.
  bool is_session_reply_due = false;
  bool is_dirty = false;
};

/// A replica's channels to its peers, and the only output of a replicated service.
class ChannelTable {
 public:
  explicit ChannelTable(const NodeContext& context) : context_{context} {}

  [[nodiscard]] static bool is_valid_peer(NodeId peer) {
    return peer.role <= Role::kAdmin && peer.index < kMaxGatewayCount;
  }

  /// Queues `message`, or drops it if `peer` is a client with no open session.
  template <WireValue Message>
  void send_message(NodeId peer, const Message& message) {
    if (MessageQueue* const queue = prepare_queue(peer)) {
      queue->push_message(message);
    }
  }

  /// Returns the queue for a message that is constructed in place, or null if it would be dropped.
  [[nodiscard]] MessageQueue* prepare_queue(NodeId peer) {
    Channel& channel = get_channel(peer);
    if (!channel.state.is_open()) [[unlikely]] {
      return nullptr;
    }
    mark_dirty(channel);
    return &channel.state.outbound;
  }

  /// Returns whether the group `peer` is so far behind that new work for it must be refused. The
  /// limit decides replicated outcomes, so it is a constant and not a setting.
  [[nodiscard]] bool is_congested(NodeId peer) {
    constexpr std::size_t kMaxGroupBacklogBytes = 32 << 20;
    return get_channel(peer).state.outbound.get_size() > kMaxGroupBacklogBytes;
  }

  /// Creates the channel on first use, so call it only while applying a command.
  [[nodiscard]] Channel& get_channel(NodeId peer) {
    Channel* channel = find_channel(peer);
    return channel != nullptr ? *channel : create_channel(peer);
  }

  [[nodiscard]] Channel* find_channel(NodeId peer) {
    return index_[to_underlying(peer.role)][peer.index];
  }

  [[nodiscard]] std::map<NodeId, Channel>& get_channels() { return channels_; }

  void mark_dirty(Channel& channel) {
    if (!channel.is_dirty) {
      channel.is_dirty = true;
      dirty_channels_.push_back(&channel);
    }
  }

  /// Calls `flush` on each marked channel. It stays marked if `flush` returns false.
  void drain_dirty_channels(auto flush) {
    std::erase_if(dirty_channels_, [&](Channel* channel) {
      channel->is_dirty = !flush(*channel);
      return !channel->is_dirty;
    });
  }

  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  Channel& create_channel(NodeId peer);

  NodeContext context_;
  std::map<NodeId, Channel> channels_;
  std::array<std::array<Channel*, kMaxGatewayCount>, to_underlying(Role::kAdmin) + 1> index_{};
  std::vector<Channel*> dirty_channels_;
};

}  // namespace kestrel
