#pragma once

#include <sys/types.h>

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <vector>

#include "config/deployment.h"

namespace kestrel {

inline constexpr const char* kHungState = "hung";

struct NodeStatus {
  NodeId node_id;
  std::optional<pid_t> pid;
  /// The node's own state, such as "leader", "backup" or "ready". If it does not answer:
  /// "unresponsive" (its process exists), "stopped", or "unreachable" (on another host).
  std::string state;
  bool is_healthy = false;
  std::map<std::string, std::uint64_t> metrics;
  std::map<std::string, std::vector<std::uint64_t>> histograms;  // Bucket counts.
};

/// For a status on which a decision depends, so that a busy node does not count as unreachable.
inline constexpr Duration kSlowStatusTimeout = 5s;

/// Requests GET /status from the HTTP port of `node`.
[[nodiscard]] Result<NodeStatus> fetch_node_status(const Deployment& deployment,
                                                   const NodeConfig& node, Duration timeout = 1s);

/// Fails if any node answers at its configured address. Silence does not show that it has stopped.
[[nodiscard]] Result<> check_no_node_answers(const Deployment& deployment);

}  // namespace kestrel
