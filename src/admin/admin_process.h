#pragma once

#include "io/node_runtime.h"

namespace kestrel::admin {

[[nodiscard]] NodeOptions make_node_options();

/// Runs an admin node, its HTTP API and the console until the runtime stops.
[[nodiscard]] Result<> run_admin_node(NodeRuntime& runtime);

}  // namespace kestrel::admin
