#pragma once

#include "io/node_runtime.h"

namespace kestrel::admin {

/// Runs an admin node, its HTTP API and the console until the runtime stops.
[[nodiscard]] Result<> run_admin_node(NodeRuntime& runtime);

}  // namespace kestrel::admin
