#pragma once

#include "io/node_runtime.h"

namespace kestrel::admin {

/// Makes a sequencer replica store the audit records that no admin disk takes.
void add_audit_fallback(NodeRuntime& runtime);

/// Runs an admin node, its HTTP API and the console until the runtime stops.
[[nodiscard]] Result<> run_admin_node(NodeRuntime& runtime);

}  // namespace kestrel::admin
