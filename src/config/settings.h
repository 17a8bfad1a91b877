#pragma once

#include <string>
#include <string_view>
#include <vector>

#include "config/deployment.h"
#include "config/setting.h"

namespace kestrel {

// These tables drive parsing, writing and command-line overrides.
[[nodiscard]] Settings bind_cluster_settings(Deployment& deployment);
[[nodiscard]] Settings bind_secret_settings(Deployment& deployment);
[[nodiscard]] Settings bind_host_settings(HostConfig& host);
[[nodiscard]] Settings bind_node_settings(NodeConfig& node);

struct SharedSetting {
  std::string name;
  std::string value;  // As cluster.toml spells it. Never a secret.

  bool operator==(const SharedSetting&) const = default;
};

/// Returns the settings on which all running nodes must agree. A setting that the others make
/// irrelevant is omitted, so compare two lists by name.
[[nodiscard]] std::vector<SharedSetting> list_shared_settings(Deployment deployment);

/// Applies "section.key=value", where a string needs no quotes. "nodes.PREFIX.key=value" applies to
/// the node named PREFIX and to those whose names start with "PREFIX-".
[[nodiscard]] Result<> apply_assignment(Deployment& deployment, std::string_view assignment);

}  // namespace kestrel
