#pragma once

#include <map>
#include <optional>
#include <string>
#include <vector>

#include "bench/order_sample.h"
#include "config/deployment.h"
#include "io/stall_log.h"

namespace kestrel::bench {

/// The stalls of each node on the path of orders.
class StallFloor {
 public:
  /// A stall in which a node had work counts only if another node was stalled while idle at the
  /// same time, as at a timer tick, because it could otherwise be the node's own slow step.
  explicit StallFloor(std::map<NodeId, std::vector<Stall>> stalls);

  /// Returns std::nullopt unless every gateway, leader and responder spins, and answers.
  [[nodiscard]] static std::optional<StallFloor> fetch(const Deployment& deployment);

  /// Returns whether `order` would have been slow on nodes that take 0.5 us each and have no queue.
  [[nodiscard]] bool is_explained(const OrderSample& order) const;

  struct Delay {
    std::string cause;
    bool is_backlog = false;  // The stall itself accounts for less than half of the latency.
  };
  /// Returns the stall of the order's nodes, the host's or not, that accounts for most of its
  /// latency, if that is a quarter or more. A backlog is assumed to last twice as long as its
  /// stall.
  [[nodiscard]] std::optional<Delay> find_longest_delay(const OrderSample& order) const;

 private:
  /// Returns whether `stall` was short, and most nodes were stalled during it.
  [[nodiscard]] bool is_tick(const Stall& stall) const;

  std::map<NodeId, std::vector<Stall>> stalls_;  // In time order.
  std::map<NodeId, std::vector<Stall>> host_stalls_;
};

}  // namespace kestrel::bench
