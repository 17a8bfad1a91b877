#include <gtest/gtest-spi.h>

#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

/// Replica 0 is preferred, but has crashed, and replica 1 leads.
class HandoverTest : public RunningGroupTest {
 protected:
  void SetUp() override {
    RunningGroupTest::SetUp();
    config.replication.prefer_first_replica = true;
    kill_replica(0);
    run_for(1s);
    ASSERT_THAT(get_states(), ElementsAre("down", "leader", "backup"));
  }

  void expect_no_pause_for(Duration duration) {
    for (auto count = duration / 20ms; count > 0; --count) {
      const std::size_t commit_count = history.size();
      run_for(20ms);
      ASSERT_GT(history.size(), commit_count);
    }
  }
};

TEST_F(HandoverTest, LeadershipReturnsUnderLoadWithOneElectionAndNoTimeout) {
  const std::uint64_t timeout_count = get_total("leader_timeouts");
  const std::uint64_t election_count = get_total("elections_won");
  start_replica(0);
  expect_no_pause_for(6s);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "backup"));
  EXPECT_EQ(get_total("leader_timeouts"), timeout_count);
  EXPECT_EQ(get_total("elections_won"), election_count + 1);
}

TEST_F(HandoverTest, LeadershipReturnsWhileIdle) {
  proposal_probability = 0;
  start_replica(0);
  run_for(3s);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "backup"));
}

TEST_F(HandoverTest, LeadershipStaysWithoutTheSetting) {
  config.replication.prefer_first_replica = false;
  start_replica(0);
  run_for(5s);
  EXPECT_THAT(get_states(), ElementsAre("backup", "leader", "backup"));
}

TEST_F(HandoverTest, ReplicaThatIsDownOrStallsRepeatedlyCausesNoPause) {
  expect_no_pause_for(3s);
  start_replica(0);
  for (int round = 0; round < 4; ++round) {
    expect_no_pause_for(1s);
    hosts[0].is_paused = true;
    expect_no_pause_for(200ms);
    hosts[0].is_paused = false;
  }
  EXPECT_EQ(get_state(1), "leader");
}

TEST_F(HandoverTest, IdleReplicaWhoseSyncsOutlastAnElectionIsNotOfferedTheRole) {
  proposal_probability = 0;
  const std::uint64_t view = get_replica(1).get_view();
  start_replica(0);
  hosts[0].is_disk_stalled = true;
  for (int round = 0; round < 40; ++round) {
    run_for(10 * config.replication.leader_timeout);
    for (const DiskQueue queue : {DiskQueue::kUrgent, DiskQueue::kSync, DiskQueue::kBulk}) {
      hosts[0].disk.complete_next_operation(queue);
    }
  }
  EXPECT_EQ(get_state(0), "backup");
  EXPECT_EQ(get_replica(1).get_view(), view);
}

TEST_F(HandoverTest, IdleReplicaWithDelayedInputIsNotOfferedTheRole) {
  proposal_probability = 0;
  const std::uint64_t view = get_replica(1).get_view();
  hosts[0].input_delay = 1'100ms;
  start_replica(0);
  run_for(15s);
  EXPECT_EQ(get_state(0), "backup");
  EXPECT_EQ(get_replica(1).get_view(), view);
}

TEST_F(HandoverTest, CrashAtAnyStepOfAHandoverLosesNoCommit) {
  loss_probability = 0.05;
  duplicate_probability = 0.05;
  for (int round = 0; round < 18; ++round) {
    start_missing_replicas();
    const std::uint64_t view = get_replica(1).get_view();
    ASSERT_TRUE(run_until([&] { return get_replica(0).get_view() > view; }, 20s));
    run_for(round / kReplicaCount * kStep);
    kill_replica(round % kReplicaCount);
    ASSERT_TRUE(run_until_commit(2s));
    start_missing_replicas();
    ASSERT_TRUE(run_until_healthy());
    kill_replica(0);
    ASSERT_TRUE(run_until_commit(2s));
  }
}

TEST_F(HandoverTest, HandoversDoNotLengthenTheTimeout) {
  config.replication.prefer_first_replica = false;
  start_replica(0);
  run_for(3s);
  for (int round = 0; round < 6; ++round) {
    const std::uint8_t leader_index = get_replica(0).get_leader_index();
    stop_replica(leader_index);
    start_replica(leader_index);
    ASSERT_TRUE(run_until_healthy());
  }
  for (const Host& host : hosts) {
    EXPECT_EQ(host.process->metrics.get_value("replication_leader_timeout_microseconds"), 50'000);
  }
}

class SlowLeaderTest : public RunningGroupTest {
 protected:
  SlowLeaderTest() {
    config.replication.prefer_first_replica = true;
    config.replication.segment_bytes = 4 << 20;
    config.replication.checkpoint_interval_bytes = 128 << 20;
  }

  /// The preferred replica must not take the role back while it is still slow.
  void expect_one_handover() {
    EXPECT_TRUE(run_until([&] { return get_state(0) == "backup" || get_state(0) == "recovering"; },
                          2'500ms));
    run_for(5s);
    EXPECT_EQ(get_total("elections_won"), 2);
    EXPECT_TRUE(run_until_commit(10ms));
  }
};

TEST_F(SlowLeaderTest, LeaderWithASlowLinkHandsOver) {
  hosts[0].link_time_per_byte = 5us;  // The load needs 4 us or less.
  expect_one_handover();
}

TEST_F(SlowLeaderTest, SlowLeaderHandsOverOnlyAfterItsLongCommand) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    get_chain(index).long_command_step_count = SIZE_MAX;
  }
  ASSERT_TRUE(get_replica(0).propose(HashChain::kLongCommandTag, ByteBuffer(8), read_clocks(0)));
  hosts[0].disk_completion_probability = 0.0003;
  EXPECT_FALSE(run_until([&] { return get_state(0) != "leader"; }, 2'500ms));
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    get_chain(index).long_command_step_count = get_chain(index).remaining_step_count = 1;
  }
  expect_one_handover();
}

TEST_F(SlowLeaderTest, LeaderWhoseInputDelayExceedsTheYieldTimeHandsOver) {
  proposal_probability = 0;
  while (hosts[0].input_delay < 1'500ms) {  // No step causes a timeout.
    hosts[0].input_delay += 50ms;
    run_for(100ms);
  }
  ASSERT_EQ(get_total("elections_won"), 1);
  proposal_probability = 0.1;
  EXPECT_TRUE(run_until([&] { return get_total("elections_won") == 2; }, 3s));
  run_for(5s);
  EXPECT_EQ(get_total("elections_won"), 2);
  EXPECT_TRUE(run_until_commit(50ms));
}

TEST_F(SlowLeaderTest, LeaderWithASlowDiskHandsOver) {
  hosts[0].disk_completion_probability = 0.0003;
  expect_one_handover();
}

TEST_F(SlowLeaderTest, LeaderThatLosesMostOfItsInputHandsOver) {
  hosts[0].input_loss_probability = 0.9;
  ASSERT_TRUE(run_until([&] { return get_state(0) != "leader"; }, 4s));
  run_for(8s);
  EXPECT_NE(get_state(0), "leader");
  EXPECT_EQ(get_total("elections_won"), 2);
}

TEST_F(SlowLeaderTest, LossyLeaderAlsoHandsOverToBackupsWithSlowSyncs) {
  hosts[0].input_loss_probability = 0.9;
  for (int round = 0; round < 100 && get_state(0) == "leader"; ++round) {
    for (const std::uint8_t index : {1, 2}) {
      hosts[index].is_disk_stalled = true;
      hosts[index].disk.complete_all_operations();
    }
    run_for(config.replication.leader_timeout + 10ms);
  }
  EXPECT_NE(get_state(0), "leader");
}

TEST_F(SlowLeaderTest, LeaderWithAHungDiskHandsOverToSlowBackupsThatCanElect) {
  hosts[0].is_disk_stalled = true;
  for (int round = 0; round < 40 && get_total("handovers") == 0; ++round) {
    for (const std::uint8_t index : {1, 2}) {
      hosts[index].is_disk_stalled = true;
      hosts[index].disk.complete_all_operations();
    }
    run_for(config.replication.leader_timeout + 10ms);
  }
  EXPECT_EQ(get_total("handovers"), 1);
}

TEST_F(SlowLeaderTest, QueueDelayDoesNotCountAsABackupsSyncTime) {
  constexpr Duration kQueueDelay = 40ms;  // Of a task whose queue is not woken.
  hosts[0].is_disk_stalled = true;
  for (int round = 0; round < 40 && get_total("handovers") == 0; ++round) {
    const std::size_t wake_count = hosts[1].disk.get_wake_count();
    for (const std::uint8_t index : {1, 2}) {
      hosts[index].is_disk_stalled = true;
      hosts[index].disk.complete_all_operations();
    }
    run_for(2 * config.replication.leader_timeout - 10ms);
    run_for(hosts[1].disk.get_wake_count() == wake_count ? kQueueDelay : 0ms);
  }
  EXPECT_EQ(get_total("handovers"), 1);
}

/// As on a saturated shared disk, on which an election would stop commits for several syncs.
TEST_F(SlowLeaderTest, LeaderWithASlowDiskStaysWhileTheBackupsAreTooSlowToElect) {
  for (int round = 0; round < 16; ++round) {
    for (const std::uint8_t index : {0, 1, 2}) {
      hosts[index].is_disk_stalled = true;
      if (index > 0 || round % 6 == 0) {
        hosts[index].disk.complete_all_operations();
      }
    }
    run_for(300ms);
    EXPECT_TRUE(run_until_commit(10ms)) << "in round " << round;
  }
  EXPECT_EQ(get_total("elections_won"), 1);
}

class LongTimeoutSlowLeaderTest : public SlowLeaderTest {
 protected:
  LongTimeoutSlowLeaderTest() { config.replication.leader_timeout = 150ms; }
};

// The loss is too short for a timeout, and its repetition is no lossy link.
TEST_F(LongTimeoutSlowLeaderTest, LeaderStaysAfterABriefLossOfAllItsInput) {
  for (int round = 0; round < 10; ++round) {
    hosts[0].input_loss_probability = 1;
    run_for(config.replication.leader_timeout);
    hosts[0].input_loss_probability = 0;
    run_for(500ms);
  }
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(SlowLeaderTest, LeaderStaysWhenEveryLinkIsSlow) {
  delay = 20ms;
  run_for(5s);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(SlowLeaderTest, SlowDiskDoesNotDelayCommitsInFsyncMode) {
  SimulatedGroup group{Durability::kFsync};
  group.start_missing_replicas();
  group.run_for(1s);
  group.hosts[0].is_disk_stalled = true;
  for (int round = 0; round < 10; ++round) {
    const WallTime start_time = group.get_wall_time();
    ASSERT_TRUE(group.run_until(
        [&] { return group.get_chain(1).get_last_time().wall > start_time; }, 15ms));
  }
}

/// Expected to fail: K36 in journal/bugs.
TEST_F(SlowLeaderTest, KnownBugElectionDoesNotWaitForAStalledDisk) {
  hosts[2].is_disk_stalled = true;
  kill_replica(0);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_until_commit(2s)), "run_until_commit");
  hosts[2].is_disk_stalled = false;
  EXPECT_TRUE(run_until_commit(2s));
}

}  // namespace
}  // namespace kestrel
