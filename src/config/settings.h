#pragma once

#include <string_view>

#include "config/deployment.h"
#include "config/setting.h"

namespace kestrel {

/// The inverse of format_node_name, for the roles that a config may contain.
[[nodiscard]] std::optional<NodeId> parse_configured_name(const std::string& name);

// These tables drive parsing, writing and command-line overrides.
[[nodiscard]] Settings bind_cluster_settings(Deployment& deployment);
[[nodiscard]] Settings bind_secret_settings(Deployment& deployment);
[[nodiscard]] Settings bind_host_settings(HostConfig& host);
[[nodiscard]] Settings bind_node_settings(NodeConfig& node);

/// Applies "section.key=value", where a string needs no quotes. "nodes.PREFIX.key=value" applies to
/// the node named PREFIX and to those whose names start with "PREFIX-".
[[nodiscard]] Result<> apply_assignment(Deployment& deployment, std::string_view assignment);

}  // namespace kestrel
