#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;
using FailoverTest = RunningGroupTest;

TEST(NewGroupTest, ReplicaZeroLeadsWhateverTheStartOrder) {
  std::array<std::uint8_t, kReplicaCount> start_order{0, 1, 2};
  do {
    SimulatedGroup group;
    for (const std::uint8_t index : start_order) {
      group.run_for(1s);
      group.start_replica(index);
    }
    ASSERT_TRUE(group.run_until_healthy(100ms));
    EXPECT_TRUE(group.get_replica(0).is_leader());
    EXPECT_EQ(group.get_replica(2).get_view(), 1);
  } while (std::ranges::next_permutation(start_order).found);
}

TEST_F(FailoverTest, CommitsWithin100MsOfALeaderKillAtA2MsRoundTrip) {
  delay = 1ms;
  kill_replica(0);
  EXPECT_TRUE(run_until_commit(100ms));
  EXPECT_EQ(get_total("elections_won"), 2);
}

TEST_F(FailoverTest, PausedLeaderIsReplacedAndResumesAsBackup) {
  hosts[0].is_paused = true;
  EXPECT_TRUE(run_until_commit(100ms));
  run_for(2s);
  hosts[0].is_paused = false;
  ASSERT_TRUE(run_until_healthy());
  EXPECT_THAT(get_states(), ElementsAre("backup", "leader", "backup"));
}

TEST_F(FailoverTest, LeaderThatRestartedVotersReplaceConfirmsNoRead) {
  isolate_replica(0);
  kill_replica(1);
  kill_replica(2);
  start_missing_replicas();
  ASSERT_TRUE(run_until_commit(100ms));
  EXPECT_TRUE(get_replica(0).is_leadership_confirmed(read_clocks(0)));
  run_for(1s);
  EXPECT_EQ(stale_read_count, 0);
}

TEST_F(FailoverTest, CleanStopHandsOverWithoutATimeout) {
  stop_replica(0);
  EXPECT_TRUE(run_until_commit(20ms));
}

TEST_F(FailoverTest, IsolatedBackupDoesNotChangeTheView) {
  isolate_replica(1);
  run_for(1s);
  heal_network();
  ASSERT_TRUE(run_until_healthy());
  EXPECT_EQ(get_replica(1).get_view(), 1);
}

TEST_F(FailoverTest, BackupThatCannotHearTheLeaderDoesNotChangeTheView) {
  hosts[0].is_link_cut[1] = true;
  run_for(1s);
  EXPECT_TRUE(run_until_commit(10ms));
  EXPECT_EQ(get_replica(1).get_view(), 1);
}

TEST_F(FailoverTest, MetricsNameTheBrokenLink) {
  hosts[0].is_link_cut[1] = true;
  run_for(1'500ms);
  const auto is_link_down = [&](std::uint8_t index, int peer_index) {
    return hosts[index].process->metrics.get_value(
        fmt::format("replication_link_down{{peer=\"sequencer-{}\"}}", peer_index));
  };
  EXPECT_TRUE(is_link_down(1, 0));
  EXPECT_FALSE(is_link_down(1, 2) || is_link_down(2, 0) || is_link_down(2, 1) ||
               is_link_down(0, 2));
}

TEST_F(FailoverTest, LeaderThatReceivesNothingResigns) {
  hosts[1].is_link_cut[0] = true;
  hosts[2].is_link_cut[0] = true;
  run_for(250ms);
  EXPECT_THAT(get_states(), ElementsAre("electing", "leader", "backup"));
}

TEST_F(FailoverTest, OwnStallDoesNotCountAgainstTheLeader) {
  for (Host& host : hosts) {
    host.is_paused = true;
    host.inbox.clear();
  }
  run_for(2s);
  hosts[1].is_paused = false;
  hosts[2].is_paused = false;
  run_for(20ms);
  hosts[0].is_paused = false;
  ASSERT_TRUE(run_until_healthy());
  EXPECT_EQ(get_total("leader_timeouts"), 0);
}

TEST_F(FailoverTest, TimeoutBacksOffWhenEveryLeaderKeepsStalling) {
  for (int stall_count = 0; stall_count < 100; ++stall_count) {
    Host& leader = hosts[get_replica(0).get_leader_index()];
    leader.is_paused = true;
    run_for(80ms);
    leader.is_paused = false;
    run_for(20ms);
  }
  EXPECT_LE(get_total("elections_won"), 10);
  run_for(5s);
  kill_replica(get_replica(0).get_leader_index());
  EXPECT_TRUE(run_until_commit(100ms));
}

TEST_F(FailoverTest, LeaderWithAStalledDiskResigns) {
  hosts[0].is_disk_stalled = true;
  run_for(2s);
  EXPECT_GT(get_total("refused_proposals"), 0);
  EXPECT_TRUE(run_until_commit(10ms));
}

TEST_F(FailoverTest, LeaderWithASyncErrorLeavesTheGroup) {
  hosts[0].disk.set_sync_failure(true);
  run_for(1s);
  EXPECT_THAT(get_states(), ElementsAre("failed", "leader", "backup"));
}

}  // namespace
}  // namespace kestrel
