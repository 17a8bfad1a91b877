#pragma once

#include <vector>

#include "channel/channel_table.h"
#include "channel/log_adapter.h"
#include "channel/segment_router.h"

namespace kestrel {

/// What the leader's and the responder's parts of a ServiceHost share.
struct HostContext {
  NodeContext node;
  ChannelTable& channels;
  LogReplica& replica;
  SegmentRouter router{node};
  /// Of the newest applied entry that a peer can depend on. Confirmations do not count, or two
  /// idle groups would log each other's positions without end.
  HistoryPosition position;

  /// Returns the position to present on the channel with `state`.
  [[nodiscard]] HistoryPosition get_position(const ChannelState& state) const {
    return state.is_peer_checked ? position : HistoryPosition{};
  }

  /// Returns the groups with which this one has channels.
  [[nodiscard]] std::vector<NodeId> list_peer_groups() const {
    if (node.node_id.role == Role::kEngine) {
      return {make_sequencer_node()};
    }
    std::vector<NodeId> groups;
    for (std::size_t index = 0; index < node.config.engine_count; ++index) {
      groups.push_back(make_engine_node(static_cast<EngineId>(index)));
    }
    return groups;
  }
};

}  // namespace kestrel
