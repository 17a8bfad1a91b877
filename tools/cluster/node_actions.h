#pragma once

#include <span>
#include <string>
#include <string_view>

#include "cluster/local_cluster.h"

namespace kestrel {

[[nodiscard]] Result<NodeId> resolve_node_name(const Deployment& deployment, std::string_view name);

/// Fails if a running node does not accept the `cluster_key` of `deployment`.
[[nodiscard]] Result<> check_cluster_key(const Deployment& deployment);
/// Fails unless each node has started with the secrets of `cluster`, or is known to be stopped.
[[nodiscard]] Result<> check_secrets_are_applied(const LocalCluster& cluster);

/// Returns the nodes called `names`, or this host's if there is no name.
[[nodiscard]] Result<std::vector<NodeId>> select_nodes(const LocalCluster& cluster,
                                                       std::span<const std::string> names);

/// Stops local nodes, and leaves their shared-memory files. `is_forced` makes it a crash.
[[nodiscard]] Result<> stop_named_nodes(const LocalCluster& cluster,
                                        std::span<const NodeId> node_ids, bool is_forced);

/// A moved node starts with an empty disk. Waits until the nodes that stay can refill it, but only
/// while enough of them run with their configured data directories.
[[nodiscard]] Result<> wait_until_data_outlives_move(const Deployment& before,
                                                     const Deployment& after, NodeId node_id,
                                                     Duration timeout);

/// Makes a gateway on any host refuse logins and end its sessions, and waits until none is left.
/// Fails unless another gateway is in service.
[[nodiscard]] Result<> drain_gateway(const Deployment& deployment, NodeId node_id,
                                     Duration timeout);
[[nodiscard]] Result<> undrain_gateway(const Deployment& deployment, NodeId node_id);

/// Waits until the cluster can serve without `node_id`: both other replicas of its group are
/// healthy, or else another node of its role is in service. A hung node needs no replacement.
[[nodiscard]] Result<> wait_for_redundancy(const Deployment& deployment, NodeId node_id,
                                           Duration timeout);

/// Restarts and returns those of `node_ids` that are stopped, paused or hung, and waits for their
/// health. They serve nothing, so they need no redundancy.
[[nodiscard]] Result<std::vector<NodeId>> restart_inoperative_nodes(
    const LocalCluster& cluster, std::span<const NodeId> node_ids, Duration timeout);

/// Waits for redundancy, drains a gateway, restarts the local node and waits for its health.
/// `timeout` applies to each wait.
[[nodiscard]] Result<> restart_node(const LocalCluster& cluster, NodeId node_id, Duration timeout);

/// Applies a changed config on this host: stops the nodes that have moved away or have another data
/// directory now, and makes the running ones load their peers' addresses.
[[nodiscard]] Result<> reload_nodes(const LocalCluster& cluster);

}  // namespace kestrel
