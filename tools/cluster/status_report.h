#pragma once

#include <span>
#include <string>

#include "cluster/node_status.h"

namespace kestrel {

/// Returns a table with one line for each node.
[[nodiscard]] std::string format_status_table(const Deployment& deployment,
                                              std::span<const NodeStatus> statuses);

/// Returns {"healthy": bool, "nodes": [...]}. docs/configuration.md lists the members.
[[nodiscard]] std::string format_status_json(const Deployment& deployment,
                                             std::span<const NodeStatus> statuses);

}  // namespace kestrel
