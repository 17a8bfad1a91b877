#pragma once

#include <map>
#include <optional>
#include <vector>

#include "config/deployment.h"
#include "io/stall_log.h"

namespace kestrel::bench {

inline constexpr Duration kLatencyGoal = 20us;

/// An order whose accept latency exceeded kLatencyGoal.
struct SlowOrder {
  WallTime send_time;
  GatewayId gateway_id{};
  EngineId engine_id{};
};

/// The host's stalls of each node on the path of orders.
class StallFloor {
 public:
  /// A stall in which a node had work counts only if another node was stalled while idle at the
  /// same time, as at a timer tick, because it could otherwise be the node's own slow step.
  explicit StallFloor(std::map<NodeId, std::vector<Stall>> stalls);

  /// Returns std::nullopt unless every gateway, leader and responder spins, and answers.
  [[nodiscard]] static std::optional<StallFloor> fetch(const Deployment& deployment);

  /// Returns whether `order` would have been slow on nodes that take 0.5 us each and have no queue.
  [[nodiscard]] bool is_explained(const SlowOrder& order) const;

 private:
  std::map<NodeId, std::vector<Stall>> stalls_;  // In time order.
};

}  // namespace kestrel::bench
