#include "config/validation.h"

#include <arpa/inet.h>

#include <cctype>
#include <map>

#include "config/setting.h"

namespace kestrel {
namespace {

/// Returns the address in host byte order.
std::optional<std::uint32_t> parse_dotted_address(const std::string& text) {
  in_addr address{};
  if (inet_pton(AF_INET, text.c_str(), &address) != 1) {
    return std::nullopt;
  }
  return ntohl(address.s_addr);
}

bool is_unicast_address(const std::string& text) {
  const auto address = parse_dotted_address(text);
  return address && *address != INADDR_ANY && !IN_MULTICAST(*address);
}

Result<> validate_hosts(const Deployment& deployment) {
  std::map<std::string, std::string> names_by_address;
  for (const HostConfig& host : deployment.hosts) {
    if (deployment.find_host(host.name) != &host) {
      return make_error("host \"{}\" is defined twice", host.name);
    }
    if (!is_unicast_address(host.address)) {
      return make_error("address \"{}\" of host \"{}\" is not a unicast IPv4 address", host.address,
                        host.name);
    }
    if (const auto [owner, is_new] = names_by_address.emplace(host.address, host.name); !is_new) {
      return make_error(R"(hosts "{}" and "{}" both have address {})", owner->second, host.name,
                        host.address);
    }
  }
  return {};
}

Result<> validate_standby(const StandbyConfig& standby) {
  if (standby.is_configured() && !is_unicast_address(standby.address)) {
    return make_error("standby.address \"{}\" is not a unicast IPv4 address", standby.address);
  }
  return {};
}

Result<> require_node(const Deployment& deployment, NodeId node_id) {
  if (deployment.find_node(node_id) == nullptr) {
    return make_error("node {} is missing", format_node_name(node_id));
  }
  return {};
}

/// Indexes are dense, and replica groups are complete.
Result<> validate_numbering(const Deployment& deployment, NodeId node_id) {
  const std::size_t max_count = node_id.role == Role::kEngine ? kMaxEngineCount : kMaxGatewayCount;
  if (node_id.index >= max_count) {
    return make_error("the index of {} must be below {}", format_node_name(node_id), max_count);
  }
  if (node_id.index > 0) {
    const auto previous_index = static_cast<std::uint16_t>(node_id.index - 1);
    KESTREL_RETURN_IF_ERROR(require_node(deployment, {node_id.role, 0, previous_index}));
  }
  for (std::uint8_t index = 0; is_replicated(node_id.role) && index < kReplicaCount; ++index) {
    KESTREL_RETURN_IF_ERROR(require_node(deployment, get_replica(node_id, index)));
  }
  return {};
}

Result<> validate_node(const Deployment& deployment, const NodeConfig& node) {
  const std::string name = format_node_name(node.id);
  if (deployment.find_node(node.id) != &node) {
    return make_error("node {} is defined twice", name);
  }
  if (deployment.find_host(node.host) == nullptr) {
    return make_error("node {} names the undefined host \"{}\"", name, node.host);
  }
  if (node.tls_port != 0 && node.id.role != Role::kAdmin) {
    return make_error("node {}: only an admin node can have a tls_port", name);
  }
  if (node.tls_port != 0 &&
      (deployment.tls_certificate_path.empty() || deployment.tls_key_path.empty())) {
    return make_error("node {}: tls_port requires tls_certificate_path and tls_key_path", name);
  }
  if ((node.id.role == Role::kGateway) != (node.client_port != 0)) {
    return make_error("node {}: every gateway, and no other role, must have a client_port", name);
  }
  KESTREL_RETURN_IF_ERROR(validate_numbering(deployment, node.id));
  for (std::uint8_t index = 0; index < node.id.replica_index; ++index) {
    const NodeConfig& peer = *deployment.find_node(get_replica(node.id, index));
    // For a host with a site, validate_sites gives the more useful error.
    if (deployment.hosts.size() > 1 && peer.host == node.host &&
        deployment.find_host(node.host)->site.empty()) {
      return make_error(
          "replicas {} and {} are both on host \"{}\"; in a multi-host layout each replica of a "
          "group needs its own host",
          format_node_name(peer.id), name, node.host);
    }
  }
  return {};
}

/// With sites, the loss of any one must leave each group a quorum.
Result<> validate_sites(const Deployment& deployment) {
  const auto get_site = [&](const NodeConfig& node) -> const std::string& {
    return deployment.find_host(node.host)->site;
  };
  if (std::ranges::all_of(deployment.nodes, &std::string::empty, get_site)) {
    return {};
  }
  for (const NodeConfig& node : deployment.nodes) {
    if (get_site(node).empty()) {
      return make_error(
          "host \"{}\" has no site, but other hosts have one; name it as SITE/NAME=ADDRESS, or set "
          "its site key",
          node.host);
    }
    for (std::uint8_t index = 0; index < node.id.replica_index; ++index) {
      const NodeConfig& peer = *deployment.find_node(get_replica(node.id, index));
      if (get_site(peer) == get_site(node)) {
        return make_error(
            "site \"{}\" holds {} and {}, a majority of their group, so its loss would stop the "
            "group; each replica needs its own site, which takes at least {} sites",
            get_site(node), format_node_name(peer.id), format_node_name(node.id), kReplicaCount);
      }
    }
  }
  return {};
}

/// Describes each resource that `node` cannot share with another node of its host.
std::vector<std::string> list_exclusive_resources(const NodeConfig& node) {
  std::vector<std::string> resources{fmt::format("UDP port {}", node.udp_port),
                                     fmt::format("TCP port {}", node.http_port)};
  if (node.client_port != 0) {
    resources.push_back(fmt::format("TCP port {}", node.client_port));
  }
  if (node.tls_port != 0) {
    resources.push_back(fmt::format("TCP port {}", node.tls_port));
  }
  if (node.feed_port != 0) {
    resources.push_back(fmt::format("UDP port {}", node.feed_port));
    resources.push_back(fmt::format("TCP port {}", node.feed_port));
  }
  for (const auto& path : {node.data_directory, node.marker_path}) {
    if (!path.empty()) {
      resources.push_back("path " + (path / "").lexically_normal().parent_path().string());
    }
  }
  return resources;
}

Result<> validate_resources(const Deployment& deployment) {
  std::map<std::pair<std::string, std::string>, NodeId> owners;
  for (const NodeConfig& node : deployment.nodes) {
    for (const std::string& resource : list_exclusive_resources(node)) {
      const auto [owner, is_new] = owners.try_emplace({node.host, resource}, node.id);
      if (!is_new) {
        return make_error("{} and {} both use {} on host \"{}\"", format_node_name(owner->second),
                          format_node_name(node.id), resource, node.host);
      }
    }
  }
  return {};
}

Result<> validate_multicast(const Deployment& deployment) {
  if (deployment.cluster.stream.fanout != StreamFanout::kMulticast) {
    return {};
  }
  const auto group = parse_dotted_address(deployment.multicast_group);
  if (!group || !IN_MULTICAST(*group)) {
    return make_error("multicast_group \"{}\" is not in 224.0.0.0/4", deployment.multicast_group);
  }
  if (deployment.multicast_port == 0 ||
      std::ranges::count(deployment.nodes, deployment.multicast_port, &NodeConfig::udp_port) > 0) {
    return make_error("multicast_port {} must differ from 0 and from every udp_port",
                      deployment.multicast_port);
  }
  return {};
}

/// A prefix has no '-', so "<prefix>-*" never matches a file of another cluster.
Result<> validate_prefix(const std::string& prefix) {
  const auto is_allowed = [](unsigned char letter) {
    return std::isalnum(letter) || letter == '_';
  };
  if (prefix.empty() || !std::ranges::all_of(prefix, is_allowed)) {
    return make_error("shared_memory_prefix \"{}\" must consist of letters, digits and underscores",
                      prefix);
  }
  return {};
}

/// One lost heartbeat must not cause a timeout.
Result<> validate_timeout(const char* key, Duration timeout, Duration heartbeat_interval) {
  if (timeout < 2 * heartbeat_interval) {
    return make_error("{} ({}) must be at least twice the section's heartbeat_interval ({})", key,
                      format_config_duration(timeout), format_config_duration(heartbeat_interval));
  }
  return {};
}

Result<> validate_timeouts(const ClusterConfig& config) {
  // A busy gateway delays a heartbeat by up to half an interval.
  if (config.gateway.heartbeat_interval > 500ms) {
    return make_error(
        "gateway.heartbeat_interval ({}) must be at most 500ms, because SoupBinTCP requires a "
        "heartbeat every second",
        format_config_duration(config.gateway.heartbeat_interval));
  }
  // On an idle channel, a gateway stamps an order with the log time of the last heartbeat's ack.
  if (config.channel.heartbeat_interval > 500ms) {
    return make_error(
        "channel.heartbeat_interval ({}) must be at most 500ms, because an order's deadline of 1s "
        "counts from the last heartbeat",
        format_config_duration(config.channel.heartbeat_interval));
  }
  KESTREL_RETURN_IF_ERROR(validate_timeout("replication.leader_timeout",
                                           config.replication.leader_timeout,
                                           config.replication.heartbeat_interval));
  KESTREL_RETURN_IF_ERROR(validate_timeout("channel.timeout", config.channel.timeout,
                                           config.channel.heartbeat_interval));
  return validate_timeout("stream.silence_timeout", config.stream.silence_timeout,
                          config.stream.heartbeat_interval);
}

}  // namespace

Result<> validate_deployment(const Deployment& deployment) {
  KESTREL_RETURN_IF_ERROR(validate_hosts(deployment));
  for (const Role role : {Role::kGateway, Role::kEngine, Role::kSequencer, Role::kAccountService}) {
    KESTREL_RETURN_IF_ERROR(require_node(deployment, {role}));
  }
  for (const NodeConfig& node : deployment.nodes) {
    KESTREL_RETURN_IF_ERROR(validate_node(deployment, node));
  }
  KESTREL_RETURN_IF_ERROR(validate_sites(deployment));
  KESTREL_RETURN_IF_ERROR(validate_resources(deployment));
  KESTREL_RETURN_IF_ERROR(validate_multicast(deployment));
  KESTREL_RETURN_IF_ERROR(validate_feed(deployment));
  KESTREL_RETURN_IF_ERROR(validate_standby(deployment.standby));
  KESTREL_RETURN_IF_ERROR(validate_prefix(deployment.shared_memory_prefix));
  return validate_timeouts(deployment.cluster);
}

}  // namespace kestrel
