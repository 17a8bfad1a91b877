#include "config/settings.h"

#include "core/rule_version.h"

#include <cstdio>

#include "config/toml_settings.h"

namespace kestrel {
namespace {

constexpr std::int64_t kMaxBytes = std::int64_t{1} << 50;
constexpr std::int64_t kMaxBufferBytes = std::int64_t{1} << 31;
constexpr std::int64_t kMaxEventCount = 1'000'000'000;

Setting bind_node_name(NodeId& node_id) {
  return {"name", [&node_id] { return SettingValue{format_node_name(node_id)}; },
          [&node_id](const SettingValue& value) -> Result<> {
            const auto* name = std::get_if<std::string>(&value);
            const auto parsed_id = name == nullptr ? std::nullopt : parse_configured_name(*name);
            if (!parsed_id) {
              return make_error(
                  "must be gateway-N, engine-N-R, sequencer-R, account-service-N or admin-N, "
                  "with replica R from 0 to 2");
            }
            node_id = *parsed_id;
            return {};
          }};
}

Result<> assign_to_nodes(Deployment& deployment, std::string_view prefix, std::string_view key,
                         const SettingValue& value) {
  Result<> result = make_error("no node name starts with \"{}\"", prefix);
  for (NodeConfig& node : deployment.nodes) {
    if ((format_node_name(node.id) + '-').starts_with(std::string{prefix} + '-')) {
      result = assign_setting(bind_node_settings(node), key, value);
      KESTREL_RETURN_IF_ERROR(result);
    }
  }
  return result;
}

}  // namespace

std::optional<NodeId> parse_configured_name(const std::string& name) {
  unsigned first = 0;
  unsigned second = 0;
  std::sscanf(name.c_str(), "%*[a-z-]%4u-%1u", &first, &second);
  const auto index = static_cast<std::uint16_t>(first);
  for (const NodeId node_id :
       {NodeId{Role::kGateway, 0, index},
        NodeId{Role::kEngine, static_cast<std::uint8_t>(second), index}, make_sequencer_node(index),
        NodeId{Role::kAccountService, 0, index}, NodeId{Role::kAdmin, 0, index}}) {
    if (node_id.replica_index < kReplicaCount && format_node_name(node_id) == name) {
      return node_id;
    }
  }
  return std::nullopt;
}

Settings bind_cluster_settings(Deployment& deployment) {
  auto& replication = deployment.cluster.replication;
  auto& channel = deployment.cluster.channel;
  auto& stream = deployment.cluster.stream;
  auto& gateway = deployment.cluster.gateway;
  auto& feed = deployment.feed;
  return {
      bind_setting("genesis_path", deployment.genesis_path),
      bind_setting("secrets_path", deployment.secrets_path),
      bind_setting("tls_certificate_path", deployment.tls_certificate_path),
      bind_setting("tls_key_path", deployment.tls_key_path),
      bind_enum("transport", deployment.transport, {"udp", "shm"}),
      bind_setting("mtu", deployment.cluster.mtu, 1'280, 65'535),
      bind_setting("multicast_group", deployment.multicast_group),
      bind_setting("multicast_port", deployment.multicast_port, 0, UINT16_MAX),
      bind_setting("shared_memory_prefix", deployment.shared_memory_prefix),
      bind_cpus("background_cpus", deployment.background_cpus),
      bind_cpus("load_generator_cpus", deployment.load_generator_cpus),
      bind_setting("fault_injection", deployment.fault_injection),
      bind_setting("test_accounts", deployment.has_test_accounts),
      bind_setting("max_rule_version", deployment.max_rule_version,
                   to_underlying(kOldestRuleVersion), UINT8_MAX),

      bind_enum("replication.durability", replication.durability, {"replicated", "fsync"}),
      bind_setting("replication.heartbeat_interval", replication.heartbeat_interval),
      bind_setting("replication.leader_timeout", replication.leader_timeout),
      bind_setting("replication.prefer_first_replica", replication.prefer_first_replica),
      bind_setting("replication.segment_bytes", replication.segment_bytes, 1 << 17, 1 << 30),
      bind_setting("replication.checkpoint_interval_bytes", replication.checkpoint_interval_bytes,
                   1 << 12, kMaxBytes),

      bind_setting("channel.heartbeat_interval", channel.heartbeat_interval),
      bind_setting("channel.timeout", channel.timeout),
      bind_setting("channel.window_bytes", channel.window_bytes, 64 << 10, 16 << 20),
      bind_setting("channel.max_unconfirmed_bytes", channel.max_unconfirmed_bytes, 1 << 16,
                   kMaxBufferBytes),

      bind_removed_setting("pacing.respond_from_backup"),
      bind_removed_setting("pacing.order_interval"),
      bind_removed_setting("pacing.replication_interval"),
      bind_removed_setting("pacing.response_interval"),
      bind_removed_setting("pacing.report_delay"),

      bind_enum("stream.fanout", stream.fanout, {"multicast", "unicast", "partitioned"}),
      bind_removed_setting("stream.publish_interval"),
      bind_setting("stream.heartbeat_interval", stream.heartbeat_interval),
      bind_setting("stream.silence_timeout", stream.silence_timeout),
      bind_setting("stream.retention_event_count", stream.retention_event_count, 1, 100'000'000),
      bind_setting("stream.journal_retention_bytes", stream.journal_retention_bytes, 0, kMaxBytes),
      bind_setting("stream.ledger_checkpoint_event_count", stream.ledger_checkpoint_event_count, 1,
                   kMaxEventCount),

      bind_setting("feed.enabled", feed.is_enabled),
      bind_enum("feed.publisher", feed.publisher, {"standby", "all"}),
      bind_setting("feed.destinations", feed.destinations),
      bind_setting("feed.multicast_ttl", feed.multicast_ttl, 0, UINT8_MAX),
      bind_setting("feed.subscriber_networks", feed.subscriber_networks),
      bind_setting("feed.requests_per_second", feed.requests_per_second, 10, 1'000'000),
      bind_setting("feed.retention_bytes", feed.retention_bytes, 1 << 20, kMaxBytes),
      bind_setting("feed.batch_interval", feed.batch_interval),

      bind_setting("record.enabled", deployment.record.is_enabled),
      bind_setting("record.quota_bytes", deployment.record.quota_bytes, 1 << 16, kMaxBytes),
      bind_setting("record.archive_directory", deployment.record.archive_directory),

      bind_setting("standby.address", deployment.standby.address),
      bind_setting("standby.port", deployment.standby.port, 1, UINT16_MAX),
      bind_setting("standby.timeout", deployment.standby.timeout),

      bind_setting("gateway.gap_timeout", gateway.gap_timeout),
      bind_setting("gateway.hold_timeout", gateway.hold_timeout),
      bind_setting("gateway.overload_timeout", gateway.overload_timeout),
      bind_setting("gateway.login_timeout", gateway.login_timeout),
      bind_setting("gateway.heartbeat_interval", gateway.heartbeat_interval),
      bind_setting("gateway.client_timeout", gateway.client_timeout),
      bind_setting("gateway.resume_timeout", gateway.resume_timeout),
      bind_setting("gateway.reconcile_interval", gateway.reconcile_interval),
      bind_setting("gateway.resume_window_bytes", gateway.resume_window_bytes, 1 << 12,
                   kMaxBufferBytes),
  };
}

Settings bind_secret_settings(Deployment& deployment) {
  return {
      bind_setting("cluster_key", deployment.cluster_key),
      bind_setting("password_key", deployment.cluster.password_key),
      bind_setting("admin_token", deployment.admin_token),
      bind_setting("identity_key", deployment.identity_key),
      bind_setting("next.cluster_key", deployment.next_secrets.cluster_key),
      bind_setting("next.password_key", deployment.next_secrets.password_key),
      bind_setting("next.admin_token", deployment.next_secrets.admin_token),
      bind_setting("previous.cluster_key", deployment.previous_secrets.cluster_key),
      bind_setting("previous.password_key", deployment.previous_secrets.password_key),
      bind_setting("previous.admin_token", deployment.previous_secrets.admin_token),
  };
}

Settings bind_host_settings(HostConfig& host) {
  return {bind_setting("name", host.name), bind_setting("address", host.address),
          bind_setting("site", host.site)};
}

Settings bind_node_settings(NodeConfig& node) {
  return {
      bind_node_name(node.id),
      bind_setting("host", node.host),
      bind_setting("udp_port", node.udp_port, 1, UINT16_MAX),
      bind_setting("client_port", node.client_port, 0, UINT16_MAX),
      bind_setting("http_port", node.http_port, 1, UINT16_MAX),
      bind_setting("tls_port", node.tls_port, 0, UINT16_MAX),
      bind_setting("feed_port", node.feed_port, 0, UINT16_MAX),
      bind_cpu("cpu", node.cpu),
      bind_cpu("egress_cpu", node.egress_cpu),
      bind_enum("idle_mode", node.idle_mode, {"sleep", "yield", "spin"}),
      bind_setting("data_directory", node.data_directory),
      bind_setting("marker_path", node.marker_path),
  };
}

Result<> apply_assignment(Deployment& deployment, std::string_view assignment) {
  const auto separator_index = assignment.find('=');
  if (separator_index == std::string_view::npos || separator_index + 1 == assignment.size()) {
    return make_error("setting \"{}\" must have the form section.key=value", assignment);
  }
  auto key = assignment.substr(0, separator_index);
  const SettingValue value = parse_setting_value(assignment.substr(separator_index + 1));
  constexpr std::string_view kNodesPrefix = "nodes.";
  if (!key.starts_with(kNodesPrefix)) {
    return assign_setting(bind_cluster_settings(deployment), key, value);
  }
  key.remove_prefix(kNodesPrefix.size());
  const auto dot_index = key.find('.');
  return assign_to_nodes(deployment, key.substr(0, dot_index), key.substr(dot_index + 1), value);
}

}  // namespace kestrel
