#include "channel/group_output.h"

#include <algorithm>

namespace kestrel {
namespace {

constexpr Duration kSyncPollInterval = 500us;

}  // namespace

GroupOutput::GroupOutput(HostContext& host) : host_{host} {
  for (const NodeId group : host.list_peer_groups()) {
    host.channels.mark_dirty(host.channels.get_channel(group));
  }
  for (auto& [peer, channel] : host.channels.get_channels()) {
    host.channels.mark_dirty(channel);
  }
}

void GroupOutput::on_ack(const Segment& segment, MonotonicTime now) {
  Channel& channel = host_.channels.get_channel(segment.get_origin());
  if (channel.state.is_open()) {
    peers_.get_value(channel.peer, host_, channel).sender.on_ack(segment, now);
    host_.channels.mark_dirty(channel);
  }
}

bool GroupOutput::flush_channel(const Channel& channel, MonotonicTime now) {
  const ChannelState& state = channel.state;
  if (!state.is_open()) [[unlikely]] {
    peers_.erase_value(channel.peer);
    return true;
  }
  Peer& peer = peers_.get_value(channel.peer, host_, channel);
  const std::uint64_t count = channel.peer.role == Role::kAdmin ? update_synced_count(peer, state)
                                                                : state.outbound.get_end_count();
  const bool is_flushed = peer.sender.send_messages(state.is_peer_checked ? count : 0, now);
  peer.sender.run_timers(0, host_.get_position(channel), now);
  peer.deadline = peer.sender.get_deadline();
  if (!peer.awaited_syncs.empty()) [[unlikely]] {
    peer.deadline = std::min(peer.deadline, now + kSyncPollInterval);
  }
  deadline_ = std::min(deadline_, peer.deadline);
  return is_flushed;
}

void GroupOutput::mark_due_channels(MonotonicTime now) {
  deadline_ = MonotonicTime::max();
  for (auto& [node_id, peer] : peers_.get_values()) {
    if (now >= peer.deadline) {
      host_.channels.mark_dirty(host_.channels.get_channel(node_id));
    } else {
      deadline_ = std::min(deadline_, peer.deadline);
    }
  }
}

/// A risk-desk action is confirmed only once it survives a power loss, in either durability mode.
/// Holding the reply, and not the commit, keeps the sync off the path of orders and trades.
std::uint64_t GroupOutput::update_synced_count(Peer& peer, const ChannelState& state) {
  if (peer.session != state.session) {
    peer.session = state.session;
    peer.synced_count = 0;
    peer.awaited_syncs.clear();
  }
  auto& syncs = peer.awaited_syncs;
  if (state.outbound.get_end_count() > (syncs.empty() ? peer.synced_count : syncs.back().count)) {
    syncs.push_back({state.outbound.get_end_count(), host_.replica.request_sync()});
  }
  for (; !syncs.empty() && syncs.front().index <= host_.replica.get_synced_index();
       syncs.pop_front()) {
    peer.synced_count = syncs.front().count;
  }
  return peer.synced_count;
}

}  // namespace kestrel
