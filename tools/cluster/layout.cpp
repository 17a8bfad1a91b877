#include "cluster/layout.h"

#include <algorithm>
#include <functional>
#include <map>
#include <random>

#include "cluster/cpu_placement.h"
#include "cluster/default_settings.h"
#include "cluster/host_addresses.h"
#include "config/settings.h"
#include "config/validation.h"
#include "stream/account_shards.h"

namespace kestrel {
namespace {

constexpr std::uint16_t kRemoteBasePort = 17'000;  // Ports of other machines cannot be probed.

unsigned draw_octet() { return 1 + std::random_device{}() % 254; }

Result<> add_hosts(Deployment& deployment, const ClusterOptions& options) {
  auto& hosts = deployment.hosts;
  for (const std::string& entry : options.hosts) {
    KESTREL_RETURN_IF_ERROR(add_host(hosts, entry));
  }
  if (hosts.empty() && options.use_random_loopback) {
    hosts.push_back(
        {"local", fmt::format("127.{}.{}.{}", draw_octet(), draw_octet(), draw_octet())});
  } else if (hosts.empty()) {
    hosts.push_back({"local", "127.0.0.1"});
  }
  return {};
}

void add_nodes(Deployment& deployment, const Profile& profile) {
  const auto add_groups = [&](Role role, std::size_t group_count) {
    const std::uint8_t replica_count = is_replicated(role) ? kReplicaCount : 1;
    for (std::size_t index = 0; index < group_count; ++index) {
      for (std::uint8_t replica_index = 0; replica_index < replica_count; ++replica_index) {
        deployment.nodes.push_back(
            {.id = {role, replica_index, static_cast<std::uint16_t>(index)}});
      }
    }
  };
  add_groups(Role::kGateway, profile.gateway_count);
  add_groups(Role::kEngine, profile.engine_count);
  add_groups(Role::kSequencer, 1);
  // A shard's services are adjacent, so that they get different hosts.
  const AccountShards shards{{.account_service_count = profile.account_service_count}};
  for (std::uint32_t shard = 0; shard < shards.get_count(); ++shard) {
    for (std::size_t index = 0; index < shards.count_copies(shard); ++index) {
      deployment.nodes.push_back({.id = shards.get_service(shard, index)});
    }
  }
  add_groups(Role::kAdmin, profile.admin_count);
}

/// Returns the names of each site's hosts. A host without a site counts as a site of its own.
std::vector<std::vector<std::string>> group_hosts_by_site(const std::vector<HostConfig>& hosts) {
  std::vector<std::vector<std::string>> sites;
  std::map<std::string, std::size_t> site_indexes;
  for (const HostConfig& host : hosts) {
    const auto [position, is_new] = site_indexes.emplace(host.site, sites.size());
    (is_new || host.site.empty() ? sites.emplace_back() : sites[position->second])
        .push_back(host.name);
  }
  return sites;
}

/// Assigns sites round-robin, and each site's hosts likewise, so the replicas of a group and the
/// nodes of a role get consecutive sites. Replica 0, the initial leader, gets the one of those
/// sites, and then of those hosts, that has the fewest leaders.
void assign_hosts(Deployment& deployment) {
  auto& nodes = deployment.nodes;
  const auto sites = group_hosts_by_site(deployment.hosts);
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const auto& host_names = sites[index % sites.size()];
    nodes[index].host = host_names[index / sites.size() % host_names.size()];
  }
  std::map<std::string, std::size_t> site_leader_counts;
  std::map<std::string, std::size_t> host_leader_counts;
  const auto get_leader_counts = [&](const NodeConfig& node) {
    return std::tie(site_leader_counts[deployment.find_host(node.host)->site],
                    host_leader_counts[node.host]);
  };
  for (NodeConfig& node : nodes) {
    if (is_replicated(node.id.role) && node.id.replica_index == 0) {
      const std::span group{&node, kReplicaCount};
      std::swap(node.host, std::ranges::min_element(group, {}, get_leader_counts)->host);
      auto [site_leader_count, host_leader_count] = get_leader_counts(node);
      ++site_leader_count;
      ++host_leader_count;
    }
  }
}

/// Gateway N listens for clients on the base port + N.
Result<> assign_ports(Deployment& deployment, std::optional<std::uint16_t> requested_base_port) {
  const std::size_t gateway_count = deployment.count_nodes(Role::kGateway);
  const std::size_t port_count = gateway_count + 2 * deployment.nodes.size() + 1;
  const HostConfig& host = deployment.hosts.front();
  Result<std::uint16_t> base_port = requested_base_port.value_or(kRemoteBasePort);
  if (!requested_base_port && host.is_loopback()) {
    base_port = find_free_ports(host.address, port_count);
  }
  KESTREL_RETURN_IF_ERROR(base_port);
  const std::size_t max_base_port = UINT16_MAX + 1 - port_count;
  if (*base_port == 0 || *base_port > max_base_port) {
    return make_error("--base-port must be from 1 to {}: the cluster needs {} ports", max_base_port,
                      port_count);
  }
  std::uint16_t next_port = *base_port + gateway_count;
  for (NodeConfig& node : deployment.nodes) {
    node.client_port = node.id.role == Role::kGateway ? *base_port + node.id.index : 0;
    node.udp_port = next_port++;
    node.http_port = next_port++;
  }
  deployment.multicast_port = next_port;
  return {};
}

/// Returns whether `assignment` sets an input of choose_default_settings.
bool affects_defaults(const std::string& assignment) {
  return assignment.starts_with("transport=") || assignment.starts_with("nodes.");
}

Result<> apply_assignments(Deployment& deployment, const ClusterOptions& options,
                           auto is_selected) {
  for (const std::string& assignment : options.settings) {
    if (is_selected(assignment)) {
      KESTREL_RETURN_IF_ERROR(apply_assignment(deployment, assignment));
    }
  }
  return {};
}

}  // namespace

Result<Deployment> plan_layout(const Profile& profile, const ClusterOptions& options,
                               std::span<const int> cpus) {
  Deployment deployment;
  deployment.genesis_path = "genesis.bin";
  deployment.secrets_path = "secrets.toml";
  deployment.has_test_accounts = options.has_test_accounts();
  std::random_device random_source;
  deployment.shared_memory_prefix =
      fmt::format("kestrel_{:08x}{:08x}", random_source(), random_source());
  deployment.multicast_group = fmt::format("239.192.{}.{}", draw_octet(), draw_octet());
  KESTREL_RETURN_IF_ERROR(add_hosts(deployment, options));
  add_nodes(deployment, profile);
  assign_hosts(deployment);
  KESTREL_RETURN_IF_ERROR(assign_ports(deployment, options.base_port));

  const bool is_polling =
      deployment.hosts.size() == 1 && profile.is_polling && assign_cpus(deployment, cpus, options);

  KESTREL_RETURN_IF_ERROR(apply_assignments(deployment, options, affects_defaults));
  choose_default_settings(deployment, is_polling);
  KESTREL_RETURN_IF_ERROR(apply_assignments(deployment, options, std::not_fn(affects_defaults)));
  KESTREL_RETURN_IF_ERROR(validate_deployment(deployment));
  return deployment;
}

}  // namespace kestrel
