#pragma once

#include <span>
#include <string>

#include "cluster/node_status.h"

namespace kestrel {

/// Returns a table with one line for each node, and then one for each network fault or
/// pending upgrade.
[[nodiscard]] std::string format_status_table(const Deployment& deployment,
                                              std::span<const NodeStatus> statuses);

/// Returns one object, whose members README.md lists.
[[nodiscard]] std::string format_status_json(const Deployment& deployment,
                                             std::span<const NodeStatus> statuses,
                                             const std::optional<Error>& config_error);

}  // namespace kestrel
