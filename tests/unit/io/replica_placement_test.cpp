#include "io/replica_placement.h"

#include <gmock/gmock.h>

namespace kestrel {
namespace {

using testing::ElementsAre;

/// The sequencer's replicas have the CPUs 10, 11 and 12, of which the last is shared.
class ReplicaPlacementTest : public testing::Test {
 protected:
  ReplicaPlacementTest() {
    deployment_.background_cpus = {20, 21};
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      NodeConfig& node = deployment_.nodes.emplace_back();
      node.id = get_replica(make_sequencer_node(), index);
      node.cpu = 10 + index;
      node.idle_mode = index < 2 ? IdleMode::kSpin : IdleMode::kYield;
    }
  }

  std::optional<ReplicaPlacement> create_placement(std::uint8_t index) {
    return ReplicaPlacement::create(deployment_, get_replica(make_sequencer_node(), index));
  }

  std::vector<int> update_cpus(ReplicaPlacement& placement,
                               ReplicaPlacement::ReplicaStatus status) const {
    std::ignore = placement.update_placement(status, now_);
    return placement.get_placement().cpus;
  }

  Deployment deployment_;
  MonotonicTime now_{1s};
};

TEST_F(ReplicaPlacementTest, NewLeaderAndResponderTakeTheCpusOfTheirRoles) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    ReplicaPlacement placement = create_placement(index).value();
    EXPECT_THAT(placement.get_placement().cpus, ElementsAre(20, 21));
    EXPECT_THAT(update_cpus(placement, {0, true, true}), ElementsAre(10 + index));
    EXPECT_THAT(update_cpus(placement, {1, true, true}), ElementsAre(10 + (index + 2) % 3));
    EXPECT_EQ(placement.get_placement().idle_mode, index == 0 ? IdleMode::kYield : IdleMode::kSpin);
  }
}

TEST_F(ReplicaPlacementTest, UnconfirmedLeaderLeavesItsCpuAtOnce) {
  ReplicaPlacement placement = create_placement(0).value();
  update_cpus(placement, {0, true, true});
  EXPECT_THAT(update_cpus(placement, {0, false, true}), ElementsAre(20, 21));
}

TEST_F(ReplicaPlacementTest, BackupStaysThroughAnElectionButCatchesUpInTheBackground) {
  ReplicaPlacement placement = create_placement(2).value();
  update_cpus(placement, {0, true, true});
  now_ += 20ms;
  EXPECT_THAT(update_cpus(placement, {0, false, false}), ElementsAre(12));
  now_ += 1s;
  EXPECT_THAT(update_cpus(placement, {0, true, false}), ElementsAre(20, 21));
  EXPECT_THAT(update_cpus(placement, {1, true, false}), ElementsAre(11));
}

TEST_F(ReplicaPlacementTest, ReplicasOnSeparateHostsDoNotMove) {
  deployment_.nodes[2].host = "other";
  EXPECT_FALSE(create_placement(0));
}

}  // namespace
}  // namespace kestrel
