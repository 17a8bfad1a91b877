#include "cluster/node_actions.h"

#include <algorithm>
#include <csignal>
#include <fstream>
#include <future>
#include <nlohmann/json.hpp>
#include <set>
#include <thread>

#include "admin/audit/audit_mirror.h"
#include "cluster/storage_routes.h"
#include "config/genesis_file.h"
#include "config/secrets.h"
#include "io/http_client.h"
#include "stream/account_shards.h"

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

/// Returns the last error of `check_condition` if it does not succeed within `timeout`, or once
/// `can_succeed` returns false.
Result<> wait_until(
    const std::function<Result<>()>& check_condition, Duration timeout,
    const std::function<bool()>& can_succeed = [] { return true; }) {
  const MonotonicTime deadline = read_clocks().monotonic + timeout;
  Result<> result = check_condition();
  while (!result && read_clocks().monotonic < deadline && can_succeed()) {
    std::this_thread::sleep_for(kPollInterval);
    result = check_condition();
  }
  return result;
}

NodeStatus fetch_status(const Deployment& deployment, NodeId node_id) {
  return fetch_node_status(deployment, *deployment.find_node(node_id), kSlowStatusTimeout)
      .value_or(NodeStatus{.node_id = node_id, .state = "unreachable"});
}

/// Returns the other replicas of the node's group, the other services of its shard, or else the
/// other nodes of its role.
std::vector<NodeConfig> list_peers(const Deployment& deployment, NodeId node_id) {
  std::vector<NodeConfig> peers = deployment.nodes;
  const AccountShards shards{deployment.cluster};
  std::erase_if(peers, [&](const NodeConfig& peer) {
    return peer.id == node_id || peer.id.role != node_id.role ||
           (is_replicated(node_id.role) && peer.id.index != node_id.index) ||
           (node_id.role == Role::kAccountService &&
            shards.get_service_shard(peer.id) != shards.get_service_shard(node_id));
  });
  return peers;
}

/// The error is the state of `peer`.
using PeerCheck = std::function<Result<>(const NodeConfig& peer)>;

/// Succeeds if enough of `peers` pass to replace `node_id`. The error describes the others.
Result<> check_peers(NodeId node_id, std::span<const NodeConfig> peers,
                     const PeerCheck& check_peer) {
  std::size_t required_count = is_replicated(node_id.role) ? kReplicaCount - 1 : 1;
  std::string peer_states;
  for (const NodeConfig& peer : peers) {
    if (const auto result = check_peer(peer); !result) {
      peer_states += fmt::format("{} {} ({})", peer_states.empty() ? "" : ",",
                                 format_node_name(peer.id), result.error().message);
    } else if (--required_count == 0) {
      return {};
    }
  }
  return peers.empty() ? make_error("it has no peer") : make_error("it depends on{}", peer_states);
}

Result<> check_is_in_service(const Deployment& deployment, const NodeConfig& node) {
  const NodeStatus status = fetch_status(deployment, node.id);
  return status.is_healthy && !status.state.starts_with("drain") ? Result<>{}
                                                                 : make_error("{}", status.state);
}

Result<> check_redundancy(const Deployment& deployment, NodeId node_id) {
  const auto result =
      check_peers(node_id, list_peers(deployment, node_id),
                  [&](const NodeConfig& peer) { return check_is_in_service(deployment, peer); });
  return result ? result
                : make_error("cannot take {} out of service: {}", format_node_name(node_id),
                             result.error().message);
}

/// A process that predates a move and its reversal answers at the configured address, but its next
/// start is with an empty data directory.
Result<> check_runs_as_configured(const Deployment& deployment, const NodeConfig& node) {
  const auto has_directory = fetch_has_configured_directory(deployment, node);
  if (!has_directory) {
    return make_error("unreachable");
  }
  return *has_directory ? Result<>{} : make_error("an earlier move is not applied");
}

/// An engine replica of 0.4.0 neither reveals nor serves its earlier generations' archives.
Result<> check_archives_are_copyable(const Deployment& deployment, NodeId node_id) {
  if (node_id.role != Role::kEngine) {
    return {};
  }
  NodeStatus status = fetch_status(deployment, node_id);
  if (!status.pid ||
      status.metrics["rule_version_newest"] >= to_underlying(RuleVersion::kRelease041)) {
    return {};
  }
  const auto genesis = load_genesis(deployment);
  KESTREL_RETURN_IF_ERROR(genesis);
  return genesis->generation == 0 ? Result<>{}
                                  : make_error(
                                        "cannot move {}: its release cannot pass on the archives "
                                        "of earlier generations; upgrade it first",
                                        format_node_name(node_id));
}

/// Succeeds if `peer` could refill the empty disk of `node_id`.
Result<> check_has_copy(const Deployment& deployment, const NodeConfig& peer, NodeId node_id) {
  KESTREL_RETURN_IF_ERROR(check_runs_as_configured(deployment, peer));
  KESTREL_RETURN_IF_ERROR(check_is_in_service(deployment, peer));
  if (node_id.role == Role::kEngine &&
      fetch_status(deployment, peer.id).metrics["record_filling"] != 0) {
    return make_error("{} is still copying the order record", format_node_name(peer.id));
  }
  if (node_id.role != Role::kAdmin) {
    return {};
  }
  constexpr Duration kRepairTimeout = 15s;
  KESTREL_RETURN_IF_ERROR(
      wait_until([&] { return admin::verify_audit_files(deployment, peer); }, kRepairTimeout));
  if (!fetch_status(deployment, node_id).pid) {
    return {};
  }
  // This query first copies the other nodes' audit files.
  const auto body = send_node_request(deployment, peer, {"GET", "/api/v1/audit/list?limit=0"},
                                      kRequestTimeout, deployment.admin_token);
  KESTREL_RETURN_IF_ERROR(body);
  const auto names =
      nlohmann::json::parse(*body).at("unreachable_nodes").get<std::set<std::string>>();
  return names.contains(format_node_name(node_id)) ? make_error("cannot copy the audit record")
                                                   : Result<>{};
}

/// Starts the drain, and waits until the gateway has no session. Its state shows the drain only
/// while it is healthy.
Result<> end_sessions(const Deployment& deployment, NodeId node_id, Duration timeout) {
  KESTREL_RETURN_IF_ERROR(post_action(deployment, node_id, "/drain"));
  const auto check_is_drained = [&]() -> Result<> {
    NodeStatus status = fetch_status(deployment, node_id);
    const bool is_drained = status.is_healthy
                                ? status.state == "drained"
                                : status.pid && status.metrics["gateway_sessions"] == 0;
    return is_drained
               ? Result<>{}
               : make_error("{} is {}, not drained", format_node_name(node_id), status.state);
  };
  return wait_until(check_is_drained, timeout);
}

Result<> check_is_controlled(const LocalCluster& cluster, const NodeStatus& status) {
  if (!cluster.is_local_node(status.node_id) || (status.pid && !cluster.find_pid(status.node_id))) {
    return make_error("{} belongs to another host or to a service manager",
                      format_node_name(status.node_id));
  }
  return {};
}

bool is_process_paused(pid_t pid) {
  std::ifstream file{fmt::format("/proc/{}/status", pid)};
  std::string line;
  while (std::getline(file, line) && !line.starts_with("State:")) {
  }
  return line.starts_with("State:\tT");
}

/// A missing answer does not suffice: a node whose HTTP server is overloaded may still trade.
bool is_inoperative(const LocalCluster& cluster, NodeId node_id) {
  const auto pid = cluster.find_pid(node_id);
  return !pid || is_process_paused(*pid) ||
         fetch_status(cluster.get_deployment(), node_id).state == kHungState;
}

Result<> replace_process(const LocalCluster& cluster, NodeId node_id) {
  const NodeStatus status = fetch_status(cluster.get_deployment(), node_id);
  KESTREL_RETURN_IF_ERROR(check_is_controlled(cluster, status));
  // A blocked event loop never acts on SIGTERM. A crash loses nothing, because the marker stays.
  if (status.state == kHungState || !cluster.stop_node(node_id)) {
    KESTREL_RETURN_IF_ERROR(stop_named_nodes(cluster, {&node_id, 1}, true));
  }
  return cluster.start_node(node_id);
}

Result<> reload_node(const LocalCluster& cluster, const NodeConfig& node) {
  const Deployment& deployment = cluster.get_deployment();
  // A node that moved between two addresses of this machine is local before and after the move.
  if (cluster.has_moved_away(node.id)) {
    return cluster.stop_node(node.id);
  }
  // A service manager would answer a signal with a restart.
  if (const auto pids = cluster.fetch_misplaced_pids(node.id); !pids.empty()) {
    return make_error(
        "{} has moved to host {}, but still runs here (pid {}) and was not started from this "
        "cluster "
        "directory; stop and disable its service",
        format_node_name(node.id), node.host, pids.front());
  }
  if (!cluster.is_local_node(node.id) ||
      (!cluster.find_pid(node.id) && !fetch_status(deployment, node.id).pid)) {
    return {};
  }
  const auto has_directory = fetch_has_configured_directory(deployment, node);
  KESTREL_RETURN_IF_ERROR(has_directory);
  return *has_directory ? post_action(deployment, node.id, "/reload")
                        : stop_named_nodes(cluster, {&node.id, 1}, false);
}

/// Returns the answer of each running node to GET kSecretsFingerprintPath.
std::map<std::string, HttpResponse> fetch_secrets_fingerprints(const Deployment& deployment) {
  const std::string token = list_node_tokens(deployment).front();
  const auto fetch_response = [&](const NodeConfig& node) -> std::optional<HttpResponse> {
    if (!fetch_status(deployment, node.id).pid) {
      return std::nullopt;
    }
    const std::string url = format_node_url(deployment, node);
    const auto result = send_with_failover({&url, 1}, 0, {"GET", kSecretsFingerprintPath}, token,
                                           {.timeout = kRequestTimeout});
    return result ? std::optional{result->response} : std::nullopt;
  };
  std::map<std::string, std::future<std::optional<HttpResponse>>> futures;
  for (const NodeConfig& node : deployment.nodes) {
    futures[format_node_name(node.id)] = std::async(std::launch::async, fetch_response, node);
  }
  std::map<std::string, HttpResponse> responses;
  for (auto& [name, future] : futures) {
    if (auto response = future.get()) {
      responses[name] = std::move(*response);
    }
  }
  return responses;
}

}  // namespace

Result<> check_cluster_key(const Deployment& deployment) {
  for (const auto& [name, response] : fetch_secrets_fingerprints(deployment)) {
    if (response.status == 401 || response.status == 429) {
      return make_error(
          "{} does not accept the cluster_key in {}; restore that file, and use `cluster "
          "rotate-secret`",
          name, deployment.secrets_path.native());
    }
  }
  return {};
}

Result<> check_secrets_are_applied(const LocalCluster& cluster) {
  const Deployment& deployment = cluster.get_deployment();
  const std::string fingerprint = compute_secrets_fingerprint(deployment);
  const auto responses = fetch_secrets_fingerprints(deployment);
  for (const NodeConfig& node : deployment.nodes) {
    const std::string name = format_node_name(node.id);
    const auto response = responses.find(name);
    if (response == responses.end()) {
      if (!cluster.is_local_node(node.id) || cluster.find_pid(node.id)) {
        return make_error("{} does not answer, so it may lack the secrets in {}; restart it", name,
                          deployment.secrets_path.native());
      }
    } else if (response->second.body != fingerprint) {
      return make_error(
          "{} runs with other secrets than {}; copy that file to its host, and run `cluster "
          "restart` there",
          name, deployment.secrets_path.native());
    }
  }
  return {};
}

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

Result<> wait_until_data_outlives_move(const Deployment& before, const Deployment& after,
                                       NodeId node_id, Duration timeout) {
  if (node_id.role == Role::kGateway) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(check_archives_are_copyable(before, node_id));
  std::vector<NodeConfig> peers = list_peers(before, node_id);
  std::erase_if(
      peers, [&](const NodeConfig& peer) { return after.find_node(peer.id)->host != peer.host; });
  const auto check_copies = [&] {
    return check_peers(node_id, peers, [&](const NodeConfig& peer) {
      return check_has_copy(before, peer, node_id);
    });
  };
  // An election or a catch-up ends by itself, but nothing starts a peer that is down.
  const auto are_peers_running = [&] {
    return check_peers(
               node_id, peers,
               [&](const NodeConfig& peer) { return check_runs_as_configured(before, peer); })
        .has_value();
  };
  const auto result = wait_until(check_copies, timeout, are_peers_running);
  return result ? result
                : make_error(
                      "cannot move {}: too few nodes that stay have a copy of its data; {}. If a "
                      "stopped cluster has lost a host, change that host's address in the config "
                      "instead",
                      format_node_name(node_id), result.error().message);
}

Result<> drain_gateway(const Deployment& deployment, NodeId node_id, Duration timeout) {
  KESTREL_RETURN_IF_ERROR(check_is_gateway(node_id));
  const auto check_other_gateways = [&] { return check_redundancy(deployment, node_id); };
  const bool has_peer = deployment.count_nodes(Role::kGateway) > 1;
  KESTREL_RETURN_IF_ERROR(wait_until(check_other_gateways, has_peer ? timeout : Duration{}));
  KESTREL_RETURN_IF_ERROR(post_action(deployment, node_id, "/drain"));
  const auto check_drain_is_visible = [&] {
    return check_is_in_service(deployment, *deployment.find_node(node_id))
               ? make_error("{} is still in service", format_node_name(node_id))
               : Result<>{};
  };
  KESTREL_RETURN_IF_ERROR(wait_until(check_drain_is_visible, kRequestTimeout));
  // Of two concurrent commands, the later one to get here sees the other's drain.
  if (auto result = check_other_gateways(); !result) {
    KESTREL_RETURN_IF_ERROR(undrain_gateway(deployment, node_id));
    return result;
  }
  return end_sessions(deployment, node_id, timeout);
}

Result<> undrain_gateway(const Deployment& deployment, NodeId node_id) {
  KESTREL_RETURN_IF_ERROR(check_is_gateway(node_id));
  return post_action(deployment, node_id, "/undrain");
}

Result<> wait_for_redundancy(const Deployment& deployment, NodeId node_id, Duration timeout) {
  if (list_peers(deployment, node_id).empty()) {
    return {};  // The only node of its role has no redundancy to wait for.
  }
  const auto check_can_stop = [&] {
    const auto result = check_redundancy(deployment, node_id);
    return !result && fetch_status(deployment, node_id).state == kHungState ? Result<>{} : result;
  };
  return wait_until(check_can_stop, timeout);
}

Result<std::vector<NodeId>> restart_inoperative_nodes(const LocalCluster& cluster,
                                                      std::span<const NodeId> node_ids,
                                                      Duration timeout) {
  std::vector<NodeId> restarted_ids;
  for (const NodeId node_id : node_ids) {
    if (is_inoperative(cluster, node_id)) {
      KESTREL_RETURN_IF_ERROR(replace_process(cluster, node_id));
      restarted_ids.push_back(node_id);
    }
  }
  // Only now, because the health of one may depend on another.
  KESTREL_RETURN_IF_ERROR(cluster.wait_until_healthy(restarted_ids, timeout));
  return restarted_ids;
}

Result<> restart_node(const LocalCluster& cluster, NodeId node_id, Duration timeout) {
  const Deployment& deployment = cluster.get_deployment();
  const NodeStatus status = fetch_status(deployment, node_id);
  KESTREL_RETURN_IF_ERROR(check_is_controlled(cluster, status));
  const bool can_drain = node_id.role == Role::kGateway && status.is_healthy;
  KESTREL_RETURN_IF_ERROR(wait_for_redundancy(deployment, node_id, timeout));
  if (can_drain) {
    KESTREL_RETURN_IF_ERROR(deployment.count_nodes(Role::kGateway) > 1
                                ? drain_gateway(deployment, node_id, timeout)
                                : end_sessions(deployment, node_id, timeout));
  }
  KESTREL_RETURN_IF_ERROR(replace_process(cluster, node_id));
  return cluster.wait_until_healthy({node_id}, timeout);
}

Result<> reload_nodes(const LocalCluster& cluster) {
  Result<> result;
  for (const NodeConfig& node : cluster.get_deployment().nodes) {
    const Result<> node_result = reload_node(cluster, node);
    // One unresponsive node must not leave the others with old addresses.
    result = result ? node_result : result;
  }
  return result;
}

}  // namespace kestrel
