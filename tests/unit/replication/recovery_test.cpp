#include <gtest/gtest-spi.h>

#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::Each;

class RecoveryTest : public RunningGroupTest {
 protected:
  static constexpr std::array<std::uint8_t, kReplicaCount> kAllReplicas{0, 1, 2};

  void expect_restart() {
    start_missing_replicas();
    EXPECT_TRUE(run_until_healthy(1s));
  }

  void expect_blocked_group() {
    start_missing_replicas();
    EXPECT_FALSE(run_until_commit(3s));
    EXPECT_THAT(get_states(), Each("blocked"));
  }

  void stop_all_replicas() {
    for (const std::uint8_t index : kAllReplicas) {
      stop_replica(index);
    }
  }

  void cut_all_power() {
    for (const std::uint8_t index : kAllReplicas) {
      cut_power(index, PowerLossMode::kTear);
    }
  }

  /// Commits entries that replica 2 lacks. Returns replica 1's cleanly stopped disk from before.
  MemoryDisk::Image commit_without_replica_2() {
    stop_replica(1);
    MemoryDisk::Image image = hosts[1].disk.copy_image();
    expect_restart();
    kill_replica(2);
    run_for(100ms);
    return image;
  }

  void expect_wait_for_replica_0() {
    kill_replica(0);
    start_replica(1);
    start_replica(2);
    EXPECT_FALSE(run_until_commit(2s));
    expect_restart();
  }
};

TEST_F(RecoveryTest, EmptyBackupInstallsACheckpointAndThenVotes) {
  replace_host(2);
  expect_restart();
  EXPECT_EQ(get_total("installed_checkpoints"), 1);
  kill_replica(0);
  EXPECT_TRUE(run_until_commit(100ms));
}

TEST_F(RecoveryTest, OldDiskWithACleanStopRecordDoesNotVote) {
  replace_host(1, commit_without_replica_2());
  expect_wait_for_replica_0();
}

TEST_F(RecoveryTest, BackupThatLostItsDiskConfirmsNoReplacedLeader) {
  isolate_replica(0);
  ASSERT_TRUE(run_until([&] { return get_total("elections_won") == 2; }, 100ms));
  run_for(20ms);
  kill_replica(2);
  replace_host(1);
  heal_network();
  start_replica(1);
  run_for(100ms);
  ASSERT_TRUE(get_replica(0).is_leader());
  EXPECT_FALSE(get_replica(0).is_leadership_confirmed(read_clocks(0)));
  EXPECT_EQ(stale_read_count, 0);
}

TEST_F(RecoveryTest, RebootedReplicaIsBlockedUntilItsSecondPeerAnswers) {
  isolate_replica(2);
  stop_replica(1);
  start_replica(1);
  EXPECT_FALSE(run_until_commit(6s));
  EXPECT_EQ(get_state(1), "blocked");
  heal_network();
  EXPECT_TRUE(run_until_healthy(2s));
}

/// Expected to fail: journal/bugs/survivor_reboot_blocks_group.md.
TEST_F(RecoveryTest, KnownBugSurvivorRejoinsAfterAPowerLossWhileTheThirdReplicaIsDown) {
  kill_replica(2);
  run_for(10s);
  cut_power(1);
  start_replica(1);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_until_commit(10s)), "run_until_commit");
}

TEST_F(RecoveryTest, OldDiskUnderASurvivingMarkerDoesNotVote) {
  const MemoryDisk::Image image = commit_without_replica_2();
  kill_replica(1);
  hosts[1].disk.restore_image(image);
  expect_wait_for_replica_0();
}

TEST_F(RecoveryTest, RecoveringBackupDoesNotCountUntilBothPeersAnswer) {
  kill_replica(2);
  cut_power(1);
  start_replica(1);
  EXPECT_FALSE(run_until_commit(1s));
  expect_restart();
}

TEST_F(RecoveryTest, TwoKilledReplicasRestartWithoutTheThird) {
  for (const std::uint8_t index : kAllReplicas) {
    kill_replica(index);
  }
  start_replica(1);
  start_replica(2);
  EXPECT_TRUE(run_until_commit(100ms));
}

TEST_F(RecoveryTest, CleanlyStoppedGroupRestartsWithOneEmptyDisk) {
  stop_all_replicas();
  replace_host(0);
  expect_restart();
}

TEST_F(RecoveryTest, CleanlyStoppedGroupRestartsIfOneReplicaHadLostPowerBefore) {
  for (const int offset_from_leader : {0, 1}) {
    cut_power((get_replica(0).get_leader_index() + offset_from_leader) % kReplicaCount);
    run_for(1s);
    stop_all_replicas();
    expect_restart();
  }
}

TEST_F(RecoveryTest, IntactLeaderRestoresTwoBackupsThatLostPower) {
  kill_replica(0);
  cut_power(1);
  cut_power(2);
  expect_restart();
}

TEST_F(RecoveryTest, GroupStaysDownAfterLeaderAndBackupLosePower) {
  cut_power(0);
  cut_power(1);
  expect_blocked_group();
}

TEST_F(RecoveryTest, CleanStopPositionOutlastsAStartWithoutPeers) {
  config.replication.checkpoint_interval_bytes = UINT64_MAX;
  run_for(100ms);
  cut_power(1);
  cut_power(2);
  stop_replica(0);
  start_replica(0);
  run_for(10ms);
  stop_replica(0);
  MemoryDisk::Image image = hosts[0].disk.copy_image();
  ByteBuffer& last_segment = std::prev(image.find("replica.state"))->second;
  last_segment.pop_back();
  replace_host(0, image);
  expect_blocked_group();
}

TEST_F(RecoveryTest, GroupStaysDownWithTwoEmptyDisks) {
  replace_host(0);
  replace_host(1);
  expect_blocked_group();
}

TEST_F(RecoveryTest, GroupStaysDownAfterTotalPowerLoss) {
  cut_all_power();
  expect_blocked_group();
  stop_all_replicas();
  expect_blocked_group();
}

TEST_F(RecoveryTest, FsyncGroupRestartsAfterTotalPowerLoss) {
  stop_all_replicas();
  config.replication.durability = Durability::kFsync;
  expect_restart();
  run_for(100ms);
  cut_all_power();
  expect_restart();
}

TEST_F(RecoveryTest, GroupRestartsAfterAllDisksWereFull) {
  for (Host& host : hosts) {
    host.disk.set_full(true);
  }
  run_for(2s);
  EXPECT_FALSE(run_until_commit(100ms));
  for (const std::uint8_t index : kAllReplicas) {
    kill_replica(index);
    hosts[index].disk.set_full(false);
  }
  expect_restart();
}

TEST_F(RecoveryTest, CorruptNewestCheckpointFallsBackToThePreviousOne) {
  for (const std::uint8_t index : kAllReplicas) {
    kill_replica(index);
    auto names = *hosts[index].disk.list_files();
    std::erase_if(names, [](const std::string& name) { return !name.ends_with(".checkpoint"); });
    hosts[index].disk.corrupt_file(names.back(), 100);
  }
  expect_restart();
  EXPECT_EQ(get_total("corruptions"), kReplicaCount);
}

TEST_F(RecoveryTest, CorruptLogIsRepairedWhicheverByteOfAnEntryIsWrong) {
  config.replication.checkpoint_interval_bytes = UINT64_MAX;
  run_for(1s);
  for (std::size_t offset = 1'000; offset < 1'300; ++offset) {
    std::vector<std::string> names;
    const auto has_written_offset = [&] {
      names = *hosts[2].disk.list_files();
      std::erase_if(names, [&](const std::string& name) {
        return !name.ends_with(".entries") || hosts[2].disk.read_file(name)->size() <= offset;
      });
      return !names.empty();
    };
    ASSERT_TRUE(run_until(has_written_offset, 1s));
    kill_replica(2);
    hosts[2].disk.corrupt_file(names[std::max<std::size_t>(names.size(), 3) - 3], offset);
    expect_restart();
  }
  EXPECT_GT(get_total("corruptions"), 0);
}

TEST_F(RecoveryTest, EntriesThatExceedAReducedMtuAreReplacedByACheckpoint) {
  config.replication.checkpoint_interval_bytes = UINT64_MAX;
  run_for(1s);
  proposal_probability = 0;
  run_for(100ms);
  stop_all_replicas();
  config.mtu = 1'280;
  proposal_probability = 0.5;
  replace_host(2);
  expect_restart();
}

TEST_F(RecoveryTest, BackfillingReplicaVotesButIsNotHealthy) {
  hosts[1].process->state_machine.has_pending_backfill = true;
  kill_replica(2);
  ASSERT_TRUE(run_until_commit(1s));
  EXPECT_EQ(get_state(1), "recovering");
  EXPECT_FALSE(hosts[1].process->metrics.is_healthy());
}

TEST_F(RecoveryTest, DiskOfAnotherReplicaIsRefused) {
  replace_host(2, hosts[1].disk.copy_image());
  start_replica(2);
  run_step();
  EXPECT_EQ(get_state(2), "failed");
}

TEST(NewGroupTest, StartsAfterItsFirstLeaderLostPowerWithTheOnlyEntry) {
  SimulatedGroup group;
  group.start_missing_replicas();
  const auto get_last_index = [&](std::uint8_t index) {
    return group.get_replica(index).get_log().get_last_index();
  };
  ASSERT_TRUE(group.run_until([&] { return get_last_index(0) > 0; }, 1s));
  group.isolate_replica(0);
  group.hosts[1].inbox.clear();
  group.hosts[2].inbox.clear();
  group.run_for(500ms);
  ASSERT_EQ(get_last_index(1) + get_last_index(2), 0);
  group.cut_power(0);
  group.heal_network();
  group.start_missing_replicas();
  ASSERT_TRUE(group.run_until([&] { return get_last_index(0) > 0; }, 10ms));
  EXPECT_TRUE(group.run_until_commit(5s));
}

TEST(NewGroupTest, TwoErasedDisksNeverLookLikeANewGroup) {
  SimulatedGroup group;
  group.start_missing_replicas();
  ASSERT_TRUE(group.run_until([&] { return group.get_replica(0).get_view() == 1; }, 1s));
  group.isolate_replica(2);
  group.hosts[2].inbox.clear();
  const bool has_committed = group.run_until_commit(2s);
  group.replace_host(0);
  group.replace_host(1);
  group.heal_network();
  group.start_missing_replicas();
  EXPECT_NE(group.run_until_commit(2s), has_committed);
}

}  // namespace
}  // namespace kestrel
