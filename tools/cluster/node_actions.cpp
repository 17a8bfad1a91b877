#include "cluster/node_actions.h"

#include <algorithm>
#include <csignal>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "cluster/host_addresses.h"
#include "io/http_client.h"

namespace kestrel {
namespace {

constexpr Duration kPollInterval = 20ms;
constexpr Duration kRequestTimeout = 10s;

Result<> post_action(const Deployment& deployment, NodeId node_id, const char* path) {
  const NodeConfig& node = *deployment.find_node(node_id);
  KESTREL_RETURN_IF_ERROR(send_node_request(deployment, node, {"POST", path}, kRequestTimeout));
  return {};
}

Result<> check_is_gateway(NodeId node_id) {
  if (node_id.role != Role::kGateway) {
    return make_error("{} is not a gateway", format_node_name(node_id));
  }
  return {};
}

/// Returns the last error of `check_condition` if it does not succeed within `timeout`.
Result<> wait_until(const std::function<Result<>()>& check_condition, Duration timeout) {
  const MonotonicTime deadline = read_clocks().monotonic + timeout;
  Result<> result = check_condition();
  while (!result && read_clocks().monotonic < deadline) {
    std::this_thread::sleep_for(kPollInterval);
    result = check_condition();
  }
  return result;
}

NodeStatus fetch_status(const Deployment& deployment, NodeId node_id) {
  return fetch_node_status(deployment, *deployment.find_node(node_id))
      .value_or(NodeStatus{.node_id = node_id, .state = "unreachable"});
}

Result<> check_redundancy(const Deployment& deployment, NodeId node_id) {
  const bool is_replica = is_replicated(node_id.role);
  std::size_t required_count = is_replica ? kReplicaCount - 1 : 1;
  std::string peer_states;
  for (const NodeConfig& peer : deployment.nodes) {
    if (peer.id == node_id || peer.id.role != node_id.role ||
        (is_replica && peer.id.index != node_id.index)) {
      continue;
    }
    const NodeStatus status = fetch_status(deployment, peer.id);
    if (status.is_healthy && !status.state.starts_with("drain") && --required_count == 0) {
      return {};
    }
    peer_states += fmt::format(" {} ({})", format_node_name(peer.id), status.state);
  }
  if (peer_states.empty()) {
    return {};  // The only node of its role has no redundancy to wait for.
  }
  return make_error("cannot stop {} safely; its peers are{}", format_node_name(node_id),
                    peer_states);
}

/// Succeeds if `peer` could refill the empty disk of `node_id`, an account service or admin node.
Result<> check_has_copy(const Deployment& deployment, const NodeConfig& peer, NodeId node_id) {
  if (const NodeStatus status = fetch_status(deployment, peer.id); !status.is_healthy) {
    return make_error("{}", status.state);
  }
  if (node_id.role != Role::kAdmin || !fetch_status(deployment, node_id).pid) {
    return {};
  }
  // This query first copies the other nodes' audit files.
  const auto body =
      send_node_request(deployment, peer, {"GET", "/api/v1/audit/list?limit=0"}, kRequestTimeout);
  KESTREL_RETURN_IF_ERROR(body);
  const auto names =
      nlohmann::json::parse(*body).at("unreachable_nodes").get<std::set<std::string>>();
  return names.contains(format_node_name(node_id)) ? make_error("cannot copy the audit record")
                                                   : Result<>{};
}

Result<> check_is_controlled(const LocalCluster& cluster, const NodeStatus& status) {
  if (!cluster.is_local_node(status.node_id) || (status.pid && !cluster.find_pid(status.node_id))) {
    return make_error("{} belongs to another host or to a service manager",
                      format_node_name(status.node_id));
  }
  return {};
}

/// Returns whether process `pid` serves `node` at the address of a host that it has left.
bool runs_on_former_host(const Deployment& deployment, NodeConfig node, pid_t pid) {
  const std::string current_host = node.host;
  return std::ranges::any_of(deployment.hosts, [&](const HostConfig& host) {
    if (host.name == current_host || !is_local_address(host.address)) {
      return false;
    }
    node.host = host.name;
    const auto status = fetch_node_status(deployment, node);
    return status && status->pid == pid;
  });
}

}  // namespace

Result<NodeId> resolve_node_name(const Deployment& deployment, std::string_view name) {
  if (const NodeConfig* node = deployment.find_node(name)) {
    return node->id;
  }
  return make_error("{} has no node \"{}\"", deployment.config_path.string(), name);
}

Result<std::vector<NodeId>> select_nodes(const LocalCluster& cluster,
                                         std::span<const std::string> names) {
  std::vector<NodeId> node_ids;
  for (const std::string& name : names) {
    const auto node_id = resolve_node_name(cluster.get_deployment(), name);
    KESTREL_RETURN_IF_ERROR(node_id);
    node_ids.push_back(*node_id);
  }
  return node_ids.empty() ? cluster.get_local_nodes() : node_ids;
}

Result<> stop_named_nodes(const LocalCluster& cluster, std::span<const NodeId> node_ids,
                          bool is_forced) {
  for (const NodeId node_id : node_ids) {
    KESTREL_RETURN_IF_ERROR(
        check_is_controlled(cluster, fetch_status(cluster.get_deployment(), node_id)));
  }
  for (const NodeId node_id : node_ids) {
    if (cluster.find_pid(node_id)) {
      KESTREL_RETURN_IF_ERROR(is_forced ? cluster.signal_node(node_id, SIGKILL)
                                        : cluster.stop_node(node_id));
    }
  }
  return {};
}

Result<> check_data_outlives_move(const Deployment& before, const Deployment& after,
                                  NodeId node_id) {
  if (is_replicated(node_id.role)) {
    return wait_for_redundancy(before, node_id, 0s);  // Three empty disks would form a new group.
  }
  if (node_id.role == Role::kGateway) {
    return {};
  }
  std::string peer_states;
  for (const NodeConfig& peer : before.nodes) {
    if (peer.id.role == node_id.role && after.find_node(peer.id)->host == peer.host) {
      const auto result = check_has_copy(before, peer, node_id);
      if (result) {
        return {};
      }
      peer_states += fmt::format(" {} ({})", format_node_name(peer.id), result.error().message);
    }
  }
  return make_error("cannot move {}: no node that stays has a copy of its data{}{}",
                    format_node_name(node_id), peer_states.empty() ? "" : "; its peers are",
                    peer_states);
}

Result<> drain_gateway(const Deployment& deployment, NodeId node_id, Duration timeout) {
  KESTREL_RETURN_IF_ERROR(check_is_gateway(node_id));
  KESTREL_RETURN_IF_ERROR(wait_for_redundancy(deployment, node_id, timeout));
  KESTREL_RETURN_IF_ERROR(post_action(deployment, node_id, "/drain"));
  const auto check_is_drained = [&]() -> Result<> {
    if (const std::string state = fetch_status(deployment, node_id).state; state != "drained") {
      return make_error("{} is {}, not drained", format_node_name(node_id), state);
    }
    return {};
  };
  return wait_until(check_is_drained, timeout);
}

Result<> undrain_gateway(const Deployment& deployment, NodeId node_id) {
  KESTREL_RETURN_IF_ERROR(check_is_gateway(node_id));
  return post_action(deployment, node_id, "/undrain");
}

Result<> wait_for_redundancy(const Deployment& deployment, NodeId node_id, Duration timeout) {
  return wait_until([&] { return check_redundancy(deployment, node_id); }, timeout);
}

Result<> restart_node(const LocalCluster& cluster, NodeId node_id, Duration timeout) {
  const Deployment& deployment = cluster.get_deployment();
  const NodeStatus status = fetch_status(deployment, node_id);
  KESTREL_RETURN_IF_ERROR(check_is_controlled(cluster, status));
  KESTREL_RETURN_IF_ERROR(wait_for_redundancy(deployment, node_id, timeout));
  if (node_id.role == Role::kGateway && status.is_healthy) {
    KESTREL_RETURN_IF_ERROR(drain_gateway(deployment, node_id, timeout));
  }
  KESTREL_RETURN_IF_ERROR(cluster.stop_node(node_id));
  KESTREL_RETURN_IF_ERROR(cluster.start_node(node_id));
  return cluster.wait_until_healthy({node_id}, timeout);
}

Result<> reload_nodes(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  Result<> result;
  for (const NodeConfig& node : deployment.nodes) {
    const auto pid = cluster.find_pid(node.id);
    // A node that moved between two addresses of this machine is local before and after the move.
    const bool has_moved = pid && runs_on_former_host(deployment, node, *pid);
    Result<> node_result;
    if (!has_moved && cluster.is_local_node(node.id) &&
        (pid || fetch_status(deployment, node.id).pid)) {
      node_result = post_action(deployment, node.id, "/reload");
    } else if (pid && pid != fetch_status(deployment, node.id).pid) {
      node_result = cluster.stop_node(node.id);
    }
    // One unresponsive node must not leave the others with old addresses.
    result = result ? node_result : result;
  }
  return result;
}

}  // namespace kestrel
