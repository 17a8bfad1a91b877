#pragma once

#include <vector>

#include "admin/api/call.h"

namespace kestrel::admin {

struct NodeRow {
  Json row;                    // Of `node list`.
  bool is_unanswered = false;  // See StatusProbe.
};

/// Returns a row for each configured node.
[[nodiscard]] std::vector<NodeRow> fetch_node_rows(const Call& call, bool has_metrics,
                                                   Duration timeout);

}  // namespace kestrel::admin
