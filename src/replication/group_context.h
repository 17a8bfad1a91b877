#pragma once

#include <array>
#include <optional>
#include <string>

#include "core/node_context.h"
#include "core/result.h"
#include "replication/replica_metrics.h"

namespace kestrel::replication {

/// What all parts of one replica share.
struct GroupContext {
  explicit GroupContext(const NodeContext& context) : node{context} {}

  template <WireValue Header>
  void send_message(std::uint8_t peer_index, const Header& header, Bytes body = {}) const {
    node.transport.send(get_replica(node.node_id, peer_index), MessageKind::kReplication,
                        to_bytes(header), body);
  }

  template <WireValue Message>
  void broadcast_message(const Message& message) const {
    for (const std::uint8_t peer_index : peer_indexes) {
      send_message(peer_index, message);
    }
  }

  /// Returns whether `result` is a success. Otherwise records the first error in `failure`.
  template <typename Value>
  bool check_result(const Result<Value>& result) {
    if (!result && !failure) {
      failure = result.error();
    }
    return result.has_value();
  }

  const NodeContext node;
  const ReplicationConfig& config = node.config.replication;
  const std::string name = format_node_name(node.node_id);
  const std::uint8_t replica_index = node.node_id.replica_index;
  const std::array<std::uint8_t, 2> peer_indexes{
      static_cast<std::uint8_t>((replica_index + 1) % kReplicaCount),
      static_cast<std::uint8_t>((replica_index + 2) % kReplicaCount)};
  ReplicaMetrics metrics{node.metrics};

  /// The clock of every timer. It omits this process's stalls, which must not time out its peers.
  Duration active_time = 1ns;
  /// Once set, the replica leaves its group until the process restarts.
  std::optional<Error> failure;
};

}  // namespace kestrel::replication
