#pragma once

#include <cstdint>
#include <memory>

#include "core/cluster_config.h"
#include "core/metrics.h"
#include "core/node.h"
#include "core/reference_data.h"

namespace kestrel {

class VersionState;

/// Returns the state of a process that has received no datagram.
[[nodiscard]] std::shared_ptr<VersionState> make_version_state(const Genesis& genesis);

/// What the runtime gives each node. The referenced objects outlive the node.
struct NodeContext {
  NodeId node_id;
  std::uint64_t nonce = 0;  // Random and non-zero; differs for each start of the process.
  const ClusterConfig& config;
  const Genesis& genesis;
  Transport& transport;
  Metrics& metrics;
  std::shared_ptr<VersionState> versions = make_version_state(genesis);  // Shared with `transport`.
  bool is_pinned = false;  // The config assigns this node a CPU.
};

}  // namespace kestrel
