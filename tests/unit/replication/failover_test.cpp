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

TEST_F(FailoverTest, LeaderThatReceivesNothingIsReplacedSoonAfterOneTimeout) {
  hosts[0].input_loss_probability = 1;
  run_for(config.replication.leader_timeout + 8 * config.replication.heartbeat_interval);
  EXPECT_TRUE(get_replica(1).is_leader());
}

/// With the settings of `cluster init`, four leader timeouts exceed an order's deadline.
class LongTimeoutFailoverTest : public RunningGroupTest {
 protected:
  LongTimeoutFailoverTest() {
    config.replication.heartbeat_interval = 20ms;
    config.replication.leader_timeout = 400ms;
    config.replication.segment_bytes = 4 << 20;
    config.replication.checkpoint_interval_bytes = 128 << 20;
  }

  void expect_one_election() {
    run_for(750ms);
    EXPECT_TRUE(get_replica(1).is_leader() || get_replica(2).is_leader());
    run_for(5s);
    EXPECT_EQ(get_total("elections_won"), 2);
    EXPECT_EQ(stale_read_count, 0);
  }
};

TEST_F(LongTimeoutFailoverTest, LeaderThatReceivesNothingIsReplacedBeforeOrdersExpire) {
  jitter = 3ms;
  hosts[0].input_loss_probability = 1;
  expect_one_election();
}

TEST_F(LongTimeoutFailoverTest, LeaderWithDelayedInputIsReplacedBeforeOrdersExpire) {
  hosts[0].input_delay = 1'100ms;
  expect_one_election();
}

TEST_F(LongTimeoutFailoverTest, LeaderThatLosesMostDatagramsInBothDirectionsIsReplaced) {
  proposal_probability = 0.05;
  for (int round = 0; round < 10; ++round) {
    const std::uint64_t election_count = get_total("elections_won");
    Host& leader = hosts[get_replica(0).get_leader_index()];
    leader.input_loss_probability = leader.output_loss_probability = 0.85;
    EXPECT_TRUE(run_until([&] { return get_total("elections_won") > election_count; }, 2s))
        << "in round " << round;
    leader.input_loss_probability = leader.output_loss_probability = 0;
    run_for(10s);  // Prevents a doubled timeout.
  }
}

TEST_F(LongTimeoutFailoverTest, ModerateLossOnEveryLinkCausesNoElection) {
  proposal_probability = 0;
  loss_probability = 0.3;
  duplicate_probability = 0.1;
  jitter = 30ms;
  run_for(60s);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(LongTimeoutFailoverTest, StallOfBothBackupsCausesNoTimeout) {
  for (int round = 0; round < 3; ++round) {
    hosts[1].is_paused = hosts[2].is_paused = true;
    run_for(900ms);
    hosts[1].is_paused = hosts[2].is_paused = false;
    run_for(1s);
  }
  EXPECT_EQ(get_total("leader_timeouts"), 0);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(LongTimeoutFailoverTest, BackupWhoseAcksAloneAreLostKeepsServing) {
  hosts[1].is_link_cut[0] = true;
  run_for(2s);
  EXPECT_EQ(get_total("leader_timeouts"), 0);
}

TEST_F(LongTimeoutFailoverTest, ViewContinuesWhenTheOnlyBackupsAcksArriveAgain) {
  kill_replica(2);
  hosts[0].input_loss_probability = 1;
  run_for(1s);
  hosts[0].input_loss_probability = 0;
  run_for(100ms);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "down"));
  EXPECT_TRUE(run_until_commit(200ms));
  EXPECT_EQ(get_total("elections_won"), 1);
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
  hosts[0].disk_completion_probability = 0;  // The ring cannot grow either.
  proposal_probability = 0.95;
  run_for(900ms);  // A handover for a slow disk takes longer.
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
