#pragma once

#include <vector>

#include "channel/channel_command.h"
#include "channel/channel_receiver.h"
#include "channel/channel_sender.h"
#include "channel/channel_table.h"
#include "channel/segment_router.h"
#include "channel/service.h"
#include "core/order_stages.h"
#include "replication/replica.h"

namespace kestrel {

/// What the leader's and the responder's parts of a ServiceHost share.
struct HostContext {
  NodeContext node;
  ChannelTable& channels;
  Replica& replica;
  const Service& service;
  const AcceptedMessages& accepted_messages;
  SegmentRouter router{node};
  /// Of the newest applied entry that a peer can depend on. Confirmations do not count, or two
  /// idle groups would log each other's positions without end.
  HistoryPosition position;
  bool is_verified = false;  // See GroupInput.

  // Every replica exports these, whether or not it has had the role.
  StageTimer transit_timer{node.metrics, OrderStage::kTransit};
  Metric& closed_count = node.metrics.add_counter(
      "channel_sessions_closed_total", "Channel sessions ended by a restart or a timeout");
  Metric& resent_count = ChannelSender::add_resent_counter(node.metrics);
  Metric& unknown_count = ChannelReceiver::add_unknown_counter(node.metrics);

  /// Returns the position to present on `channel`. A client gets none of a log that the peer groups
  /// have not checked, because it would hold that against the real log.
  [[nodiscard]] HistoryPosition get_position(const Channel& channel) const {
    const bool is_checked =
        channel.state.is_peer_checked && (is_verified || is_replicated(channel.peer.role));
    return is_checked ? position : HistoryPosition{};
  }

  /// Returns the groups with which this one has channels.
  [[nodiscard]] std::vector<NodeId> list_peer_groups() const {
    if (node.node_id.role == Role::kEngine) {
      return {make_sequencer_node()};
    }
    std::vector<NodeId> groups;
    groups.reserve(node.config.engine_count);
    for (std::size_t index = 0; index < node.config.engine_count; ++index) {
      groups.push_back(make_engine_node(static_cast<EngineId>(index)));
    }
    return groups;
  }
};

}  // namespace kestrel
