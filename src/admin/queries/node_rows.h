#pragma once

#include "admin/api/call.h"

namespace kestrel::admin {

/// Returns the row of `node list` for each configured node.
[[nodiscard]] Json fetch_node_rows(const Call& call, bool has_metrics);

}  // namespace kestrel::admin
