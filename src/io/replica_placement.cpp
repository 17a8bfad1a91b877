#include "io/replica_placement.h"

namespace kestrel {
namespace {

/// A backup keeps its CPU through an election.
constexpr Duration kMaxRolelessDuration = 100ms;

}  // namespace

std::optional<ReplicaPlacement> ReplicaPlacement::create(const Deployment& deployment,
                                                         NodeId node_id) {
  if (!is_replicated(node_id.role) || deployment.background_cpus.empty()) {
    return std::nullopt;
  }
  ReplicaPlacement placement;
  placement.replica_index_ = node_id.replica_index;
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    const NodeConfig& node = *deployment.find_node(get_replica(node_id, index));
    if (!node.cpu || node.idle_mode == IdleMode::kSleep ||
        node.host != deployment.find_node(node_id)->host) {
      return std::nullopt;
    }
    placement.placements_[index] = {{*node.cpu}, node.idle_mode};
  }
  placement.placements_[kBackgroundPosition] = {deployment.background_cpus, IdleMode::kYield};
  return placement;
}

// The third replica's CPU is shared, and has no reserve for catching up.
bool ReplicaPlacement::update_placement(const ReplicaStatus& status, MonotonicTime now) {
  std::size_t position = (replica_index_ + kReplicaCount - status.leader_index) % kReplicaCount;
  if (status.is_serving && (status.is_healthy || position < 2)) {
    role_time_ = now;
  } else {
    const bool must_leave = position_ == 0 || now - role_time_ >= kMaxRolelessDuration;
    position = must_leave ? kBackgroundPosition : position_;
  }
  return std::exchange(position_, position) != position;
}

}  // namespace kestrel
