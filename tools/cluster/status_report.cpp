#include "cluster/status_report.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "cluster/link_faults.h"

namespace kestrel {
namespace {

using Json = nlohmann::ordered_json;

std::string format_port(const Deployment& deployment, const NodeConfig& node, std::uint16_t port) {
  return port == 0 ? "-" : fmt::format("{}:{}", deployment.get_address(node), port);
}

/// Returns null for a node that does not answer.
Json describe_rule_versions(const NodeStatus& status) {
  Json versions;
  for (const std::string name : {"active", "oldest", "newest", "permitted"}) {
    const auto metric = status.metrics.find("rule_version_" + name);
    if (metric == status.metrics.end()) {
      return {};
    }
    versions[name] = metric->second;
  }
  return versions;
}

/// Returns the active version and the release's range, such as "3/3-4".
std::string format_rule_versions(const NodeStatus& status) {
  const Json versions = describe_rule_versions(status);
  return versions.is_null() ? "-"
                            : fmt::format("{}/{}-{}", versions["active"].dump(),
                                          versions["oldest"].dump(), versions["newest"].dump());
}

/// Returns the line that names the nodes which prevent an activation, if one is pending.
std::string describe_pending_upgrade(std::span<const NodeStatus> statuses) {
  const auto get_version = [](const NodeStatus& status, const char* name) {
    const Json versions = describe_rule_versions(status);
    return versions.is_null() ? 0 : versions[name].get<int>();
  };
  int active_version = 0;
  int newest_version = 0;
  for (const NodeStatus& status : statuses) {
    active_version = std::max(active_version, get_version(status, "active"));
    newest_version = std::max(newest_version, get_version(status, "newest"));
  }
  std::vector<std::string> names;
  for (const NodeStatus& status : statuses) {
    if (get_version(status, "permitted") < newest_version) {
      const bool is_limited = get_version(status, "newest") == newest_version;
      names.push_back(format_node_name(status.node_id) + (is_limited ? " (max_rule_version)" : ""));
    }
  }
  return newest_version == active_version || names.empty()
             ? ""
             : fmt::format("upgrade: rule version {} is active; {} waits for {}\n", active_version,
                           newest_version, fmt::join(names, ", "));
}

Json describe_node(const Deployment& deployment, const NodeStatus& status) {
  const NodeConfig& node = *deployment.find_node(status.node_id);
  const bool is_gateway = node.id.role == Role::kGateway;
  return {
      {"name", format_node_name(node.id)},
      {"role", get_role_name(node.id.role)},
      {"id", node.id.index},
      {"replica", is_replicated(node.id.role) ? Json(node.id.replica_index) : Json()},
      {"host", node.host},
      {"pid", status.pid ? Json(*status.pid) : Json()},
      {"address", format_port(deployment, node, is_gateway ? node.client_port : node.udp_port)},
      {"udp_address", format_port(deployment, node, node.udp_port)},
      {"http_address", format_port(deployment, node, node.http_port)},
      {"data_directory", node.data_directory.string()},
      {"state", status.state},
      {"healthy", status.is_healthy},
      {"rule_versions", describe_rule_versions(status)},
      {"metrics", status.metrics},
  };
}

}  // namespace

std::string format_status_table(const Deployment& deployment,
                                std::span<const NodeStatus> statuses) {
  constexpr const char* kRowFormat = "{:<19} {:<8} {:<13} {:<8} {:<8} {:<22} {:<22} {}\n";
  std::string table = fmt::format(kRowFormat, "NODE", "PID", "STATE", "HEALTHY", "RULES", "HTTP",
                                  "CLIENTS", "HOST");
  for (const NodeStatus& status : statuses) {
    const NodeConfig& node = *deployment.find_node(status.node_id);
    table += fmt::format(kRowFormat, format_node_name(node.id),
                         status.pid ? std::to_string(*status.pid) : "-", status.state,
                         status.is_healthy ? "yes" : "no", format_rule_versions(status),
                         format_port(deployment, node, node.http_port),
                         format_port(deployment, node, node.client_port), node.host);
  }
  for (const std::string& description : diagnose_links(deployment, statuses).descriptions) {
    table += fmt::format("fault: {}\n", description);
  }
  return table + describe_pending_upgrade(statuses);
}

std::string format_status_json(const Deployment& deployment, std::span<const NodeStatus> statuses,
                               const std::optional<Error>& config_error) {
  const LinkReport link_report = diagnose_links(deployment, statuses);
  Json report{{"healthy", std::ranges::all_of(statuses, &NodeStatus::is_healthy)},
              {"config_error", config_error ? Json(config_error->message) : Json()},
              {"faults", link_report.descriptions},
              {"broken_links", Json::array()}};
  for (const auto& [node, peer] : link_report.links) {
    report["broken_links"].push_back(Json::array({format_node_name(node), format_node_name(peer)}));
  }
  for (const NodeStatus& status : statuses) {
    report["nodes"].push_back(describe_node(deployment, status));
  }
  return report.dump(2, ' ', false, Json::error_handler_t::replace) + '\n';
}

}  // namespace kestrel
