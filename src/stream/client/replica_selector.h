#pragma once

#include <cstdint>

#include "core/node_id.h"

namespace kestrel {

/// A request that some replica refuses fails after this many attempts: two for each replica.
inline constexpr std::uint32_t kMaxRefusedAttemptCount = 2 * kReplicaCount;

/// Orders the sequencer's replicas for a request: the backup that answered last, the other backup,
/// then the leader, whose loop publishes the stream.
class ReplicaSelector {
 public:
  /// Requesters start at different backups. A sequencer replica never selects itself.
  explicit ReplicaSelector(NodeId requester)
      : candidate_count_(kReplicaCount - (requester.role == Role::kSequencer ? 1 : 0)),
        leader_index_{requester.replica_index},
        stride_(1 + requester.index % 2) {}

  void set_leader(NodeId leader) { leader_index_ = leader.replica_index; }

  void on_reply(NodeId source) {
    if (source.replica_index != leader_index_) {
      stride_ = (source.replica_index + kReplicaCount - leader_index_) % kReplicaCount;
    }
  }

  [[nodiscard]] NodeId get_leader() const { return make_sequencer_node(leader_index_); }

  /// `attempt_count` is the number of earlier attempts of the same request.
  [[nodiscard]] NodeId select_replica(std::uint32_t attempt_count) const {
    const std::uint32_t offset = stride_ * (1 + attempt_count % candidate_count_);
    return make_sequencer_node((leader_index_ + offset) % kReplicaCount);
  }

 private:
  std::uint8_t candidate_count_;
  std::uint8_t leader_index_;
  std::uint8_t stride_;  // From the leader to the preferred backup: 1 or 2.
};

}  // namespace kestrel
