#pragma once

#include <map>
#include <vector>

#include "channel/channel_state.h"
#include "channel/peer_map.h"
#include "core/node_context.h"
#include "wire/order_messages.h"

namespace kestrel {

/// A replica's end of one channel.
struct Channel {
  /// Both ends of a channel between groups are durable, so its one session is always open.
  explicit Channel(NodeId node_id)
      : peer{get_replica(node_id, 0)}, state{.nonce = is_replicated(node_id.role) ? 1U : 0U} {}

  NodeId peer;
  bool is_dirty = false;           // Not replicated.
  std::uint64_t stamp_number = 0;  // Of its newest EntryStamp. Not replicated.
  ChannelState state;
};

/// A replica's channels to its peers, and the only output of a replicated service.
class ChannelTable {
 public:
  /// Starts a command whose output for each gateway begins with an EntryStamp of `time`.
  void start_stamped_command(WallTime time) {
    ++stamp_number_;
    entry_time_ = time;
  }
  [[nodiscard]] WallTime get_entry_time() const { return entry_time_; }

  /// From `time` on, the leader logs entries that call Service::on_timer, one at a time. The
  /// service must set it again when it loads a checkpoint.
  void set_timer(WallTime time) { timer_time_ = time; }
  /// While `is_continuous`, the timer is due whatever its time.
  void set_continuous_timer(bool is_continuous) { is_timer_continuous_ = is_continuous; }
  [[nodiscard]] WallTime get_timer_time() const {
    return is_timer_continuous_ ? WallTime{} : timer_time_;
  }
  void on_timer_applied() { ++timer_count_; }
  /// Returns the number of timer entries that this process has applied.
  [[nodiscard]] std::uint64_t get_timer_count() const { return timer_count_; }

  /// Queues `message`, or drops it if `peer` is a client with no open session.
  template <WireValue Message>
  void send_message(NodeId peer, const Message& message) {
    if (MessageQueue* const queue = prepare_queue(peer)) {
      queue->push_message(message);
    }
  }

  /// Returns the queue for a message that is constructed in place, or null if it would be dropped.
  /// Call it again in each step of a command, because it also schedules the transmission.
  [[nodiscard]] MessageQueue* prepare_queue(NodeId peer) {
    Channel& channel = get_channel(peer);
    if (!channel.state.is_open()) [[unlikely]] {
      return nullptr;
    }
    mark_dirty(channel);
    if (peer.role == Role::kGateway && channel.stamp_number != stamp_number_) {
      channel.stamp_number = stamp_number_;
      new (channel.state.outbound.allocate_message<EntryStamp>()) EntryStamp{.time = entry_time_};
    }
    return &channel.state.outbound;
  }

  /// Returns whether the group `peer` is so far behind that new work for it must be refused. The
  /// limit decides replicated outcomes, so it is a constant and not a setting.
  [[nodiscard]] bool is_congested(NodeId peer) {
    constexpr std::uint64_t kMaxGroupBacklogCount = 600'000;
    return get_channel(peer).state.outbound.get_count() > kMaxGroupBacklogCount;
  }

  [[nodiscard]] Channel& get_channel(NodeId peer) { return channels_.get_value(peer, peer); }

  /// Replicas differ in which channels that were never opened they list.
  [[nodiscard]] std::map<NodeId, Channel>& get_channels() { return channels_.get_values(); }

  void mark_dirty(Channel& channel) {
    if (!channel.is_dirty) {
      channel.is_dirty = true;
      dirty_channels_.push_back(&channel);
    }
  }

  [[nodiscard]] bool has_dirty_channels() const { return !dirty_channels_.empty(); }

  /// Calls `flush` on each marked channel. It stays marked if `flush` returns false.
  void drain_dirty_channels(auto flush) {
    std::erase_if(dirty_channels_, [&](Channel* channel) {
      channel->is_dirty = !flush(*channel);
      return !channel->is_dirty;
    });
  }

  void save_state(CheckpointWriter& checkpoint) const;
  /// References to channels stay valid.
  void load_state(Bytes& checkpoint);

 private:
  void clear_channels();

  PeerMap<Channel> channels_;
  std::vector<Channel*> dirty_channels_;
  std::uint64_t stamp_number_ = 0;
  WallTime entry_time_;
  WallTime timer_time_ = WallTime::max();
  bool is_timer_continuous_ = false;
  std::uint64_t timer_count_ = 0;
};

}  // namespace kestrel
