#include "cluster/layout_changes.h"

#include <fmt/format.h>

#include <algorithm>
#include <random>
#include <ranges>

#include "cluster/host_addresses.h"

namespace kestrel {
namespace {

/// Returns the name of the host, which it adds if it is new.
Result<std::string> find_or_add_host(Deployment& deployment, const std::string& host_entry) {
  if (deployment.find_host(host_entry) != nullptr) {
    return host_entry;
  }
  KESTREL_RETURN_IF_ERROR(add_host(deployment.hosts, host_entry));
  return deployment.hosts.back().name;
}

/// A node that returned to a former host would otherwise find its old journal and marker there, and
/// vote as if it had lost nothing.
void assign_unused_paths(NodeConfig& node) {
  const std::string name =
      fmt::format("{}.{:08x}", format_node_name(node.id), std::random_device{}());
  node.data_directory = (node.data_directory / "").parent_path().replace_filename(name);
  if (!node.marker_path.empty()) {
    node.marker_path.replace_extension(node.data_directory.extension());
  }
}

Result<> append_node(Deployment& deployment, NodeId node_id, const std::string& host_entry) {
  constexpr std::uint16_t kPortCount = 3;
  const auto host = find_or_add_host(deployment, host_entry);
  KESTREL_RETURN_IF_ERROR(host);
  std::uint16_t port = deployment.multicast_port;
  for (const NodeConfig& node : deployment.nodes) {
    port = std::max({port, node.udp_port, node.client_port, node.http_port, node.tls_port});
  }
  if (port > UINT16_MAX - kPortCount) {
    return make_error("the node needs {} ports above {}", kPortCount, port);
  }
  NodeConfig node{node_id, *host};
  node.client_port = node_id.role == Role::kGateway ? ++port : 0;
  node.udp_port = ++port;
  node.http_port = ++port;
  node.tls_port = node_id.role == Role::kAdmin && !deployment.tls_key_path.empty() ? ++port : 0;
  deployment.nodes.push_back(node);
  return {};
}

}  // namespace

Result<> add_node(Deployment& deployment, Role role, const std::string& host_entry) {
  return append_node(
      deployment, {role, 0, static_cast<std::uint16_t>(deployment.count_nodes(role))}, host_entry);
}

Result<> add_engine(Deployment& deployment, std::span<const std::string> host_entries) {
  const std::size_t index = deployment.count_nodes(Role::kEngine) / kReplicaCount;
  if (index == kMaxEngineCount) {
    return make_error("the limit is {} engines", kMaxEngineCount);
  }
  for (std::uint8_t replica_index = 0; replica_index < kReplicaCount; ++replica_index) {
    const std::string host =
        replica_index < host_entries.size()
            ? host_entries[replica_index]
            : deployment.nodes[deployment.nodes.size() - host_entries.size()].host;
    KESTREL_RETURN_IF_ERROR(append_node(
        deployment, make_engine_node(static_cast<EngineId>(index), replica_index), host));
  }
  return {};
}

Result<> replace_hosts(Deployment& deployment, std::span<const std::string> host_entries) {
  std::vector<HostConfig> hosts;
  for (const std::string& entry : host_entries) {
    KESTREL_RETURN_IF_ERROR(add_host(hosts, entry));
  }
  if (hosts.size() != deployment.hosts.size()) {
    return make_error("--hosts has {} entries; expected {}, which replace {} in this order",
                      hosts.size(), deployment.hosts.size(),
                      fmt::join(deployment.hosts | std::views::transform(&HostConfig::name), ", "));
  }
  for (NodeConfig& node : deployment.nodes) {
    node.host = hosts.at(deployment.find_host(node.host) - deployment.hosts.data()).name;
  }
  deployment.hosts = std::move(hosts);
  return {};
}

Result<> move_nodes(Deployment& deployment, const std::string& name,
                    const std::string& host_entry) {
  const auto host = find_or_add_host(deployment, host_entry);
  KESTREL_RETURN_IF_ERROR(host);
  std::size_t moved_count = 0;
  for (NodeConfig& node : deployment.nodes) {
    if ((node.host == name || format_node_name(node.id) == name) && node.host != *host) {
      node.host = *host;
      assign_unused_paths(node);
      ++moved_count;
    }
  }
  if (moved_count == 0) {
    return make_error(R"("{}" selects no node that could move to host "{}")", name, *host);
  }
  return {};
}

}  // namespace kestrel
