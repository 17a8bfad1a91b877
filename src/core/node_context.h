#pragma once

#include <cstdint>

#include "core/cluster_config.h"
#include "core/metrics.h"
#include "core/node.h"
#include "core/reference_data.h"

namespace kestrel {

/// What the runtime gives each node. The referenced objects outlive the node.
struct NodeContext {
  NodeId node_id;
  std::uint64_t nonce = 0;  // Random and non-zero; differs for each start of the process.
  const ClusterConfig& config;
  const Genesis& genesis;
  Transport& transport;
  Metrics& metrics;
};

}  // namespace kestrel
