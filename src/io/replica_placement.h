#pragma once

#include <array>
#include <optional>
#include <vector>

#include "config/deployment.h"

namespace kestrel {

/// Moves a replica's event loop with its role. A deployment gives each replica the CPU that its
/// role needs in the first view: replica 0 leads, and replica 1 responds. After a failover, the new
/// leader would otherwise do its work on a backup's shared CPU. See journal/replica-placement.md.
class ReplicaPlacement {
 public:
  struct Placement {
    std::vector<int> cpus;
    IdleMode idle_mode{};
  };

  struct ReplicaStatus {
    std::uint8_t leader_index = 0;
    bool is_serving = false;  // False also for a leader that no backup has confirmed lately.
    bool is_healthy = false;
  };

  /// Returns std::nullopt unless the node is a replica, and its whole group polls on one host.
  [[nodiscard]] static std::optional<ReplicaPlacement> create(const Deployment& deployment,
                                                              NodeId node_id);

  /// A replica starts on the background CPUs, because another may lead on its own.
  [[nodiscard]] const Placement& get_placement() const { return placements_[position_]; }
  /// Returns whether the placement has changed.
  [[nodiscard]] bool update_placement(const ReplicaStatus& status, MonotonicTime now);

 private:
  static constexpr std::size_t kBackgroundPosition = kReplicaCount;

  std::uint8_t replica_index_ = 0;
  /// For the leader, its successor, the third replica, and one that catches up.
  std::array<Placement, kReplicaCount + 1> placements_;
  std::size_t position_ = kBackgroundPosition;
  MonotonicTime role_time_;  // When the replica last had a role.
};

}  // namespace kestrel
