#pragma once

#include <span>
#include <string>
#include <utility>
#include <vector>

#include "cluster/node_status.h"

namespace kestrel {

/// Two nodes that cannot exchange traffic directly, in one direction or both.
using LinkFault = std::pair<NodeId, NodeId>;

struct LinkReport {
  std::vector<LinkFault> links;
  /// One sentence for each fault. Links that one host, node or pair of hosts explains share one.
  std::vector<std::string> descriptions;
};

/// Collects each node's gauges whose names end in `link_down`. A stopped peer is no fault of its
/// links.
[[nodiscard]] LinkReport diagnose_links(const Deployment& deployment,
                                        std::span<const NodeStatus> statuses);

}  // namespace kestrel
