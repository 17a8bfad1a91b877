#include "replication/log_replay.h"
#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::Each;

class DiskFaultTest : public RunningGroupTest {
 protected:
  void kill_all_replicas() {
    for (const std::uint8_t index : {0, 1, 2}) {
      kill_replica(index);
    }
  }

  void expect_restart_without_recovery() {
    kill_all_replicas();
    start_missing_replicas();
    EXPECT_TRUE(run_until_healthy(1s));
    EXPECT_EQ(get_total("recoveries") + get_total("group_restarts"), 0);
  }

  std::string find_last_file(std::uint8_t index, const std::string& suffix) {
    auto names = *hosts[index].disk.list_files();
    std::erase_if(names, [&](const std::string& name) { return !name.ends_with(suffix); });
    return names.back();
  }
};

TEST_F(DiskFaultTest, GroupResumesByItselfAfterEveryDiskWasFullOrFailedItsSyncs) {
  for (const auto set_fault : {&MemoryDisk::set_full, &MemoryDisk::set_sync_failure}) {
    for (Host& host : hosts) {
      (host.disk.*set_fault)(true);
    }
    run_for(1s);
    EXPECT_THAT(get_states(), Each("failed"));
    kill_replica(2);
    start_replica(2);
    run_for(1s);
    for (Host& host : hosts) {
      (host.disk.*set_fault)(false);
    }
    EXPECT_TRUE(run_until_healthy(1s));
  }
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, StateMachineWriteErrorSuspendsTheReplicaUntilItIsCleared) {
  get_replica(0).set_write_error(Error{"test"});
  run_for(100ms);
  EXPECT_THAT(get_states(), testing::ElementsAre("failed", "leader", "backup"));
  get_replica(0).set_write_error(std::nullopt);
  EXPECT_TRUE(run_until_healthy(1s));
}

TEST_F(DiskFaultTest, BackloggedLeaderResignsOnlyIfNoBackupIsBehind) {
  get_replica(2).set_application_backlog(true, false);
  run_for(100ms);
  get_replica(0).set_application_backlog(true, true);
  run_for(10ms);
  EXPECT_FALSE(run_until_commit(2s));
  EXPECT_EQ(get_state(0), "leader");
  get_replica(2).set_application_backlog(false, false);
  EXPECT_TRUE(run_until_commit(1s));
  EXPECT_NE(get_state(0), "leader");
}

TEST_F(DiskFaultTest, StopWithUnsyncedEntriesFailsTheProcess) {
  hosts[1].disk.set_sync_failure(true);
  get_replica(1).on_stop();
  EXPECT_TRUE(hosts[1].disk.get_exit_error());
}

TEST_F(DiskFaultTest, FailedCheckpointIsRepeatedWhileTheGroupServes) {
  for (Host& host : hosts) {
    host.disk.set_sync_failure_for(".checkpoint");
  }
  run_for(2s);
  EXPECT_GE(get_total("checkpoint_failures"), kReplicaCount);
  EXPECT_EQ(get_total("failures"), 0);
  const std::uint64_t checkpoint_count = get_total("checkpoints");
  for (Host& host : hosts) {
    host.disk.set_sync_failure(false);
  }
  run_for(2s);
  EXPECT_GT(get_total("checkpoints"), checkpoint_count);
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, RemovedMarkersAreRecreated) {
  for (Host& host : hosts) {
    host.disk.erase_marker();
  }
  run_for(600ms);
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, RemovedMarkersAreRecreatedWhileTheDiskFailsOrHangsOrTheReplicaHasFailed) {
  hosts[0].disk.set_sync_failure(true);
  hosts[1].is_disk_stalled = true;
  get_replica(2).stop_on_failure({"injected"});
  run_for(200ms);
  for (Host& host : hosts) {
    host.disk.erase_marker();
  }
  run_for(600ms);
  kill_all_replicas();
  hosts[0].disk.set_sync_failure(false);
  hosts[1].is_disk_stalled = false;
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, RemovedMarkerIsRecreatedDuringAStartOnAFailingDisk) {
  kill_replica(2);
  hosts[2].disk.set_sync_failure(true);
  start_replica(2);
  run_for(200ms);
  hosts[2].disk.erase_marker();
  run_for(900ms);
  kill_replica(2);
  hosts[2].disk.set_sync_failure(false);
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, EventLoopDoesNotAllocateARemovedMarker) {
  hosts[0].disk_completion_probability = 0;
  hosts[0].disk.erase_marker();
  run_for(300ms);
  EXPECT_EQ(hosts[0].disk.map_marker(1).value()->get_bytes().size(), 1);
}

TEST_F(DiskFaultTest, EntriesThatOnlyTheMarkersHoldSurviveACrash) {
  for (Host& host : hosts) {
    host.is_disk_stalled = true;
  }
  run_for(40ms);
  ASSERT_TRUE(run_until_commit(10ms));
  kill_all_replicas();
  for (Host& host : hosts) {
    host.is_disk_stalled = false;
  }
  config.replication.segment_bytes = 4 << 20;  // Changes the ring's capacity.
  expect_restart_without_recovery();
}

TEST_F(DiskFaultTest, BadSectorInAnyFileCostsOnlyARecovery) {
  for (const char* suffix : {".checkpoint", ".entries", ".state"}) {
    kill_replica(2);
    hosts[2].disk.add_bad_sector(find_last_file(2, suffix), 0);
    const std::uint64_t corruption_count = get_total("corruptions");
    start_replica(2);
    EXPECT_TRUE(run_until_healthy(1s)) << suffix;
    EXPECT_GT(get_total("corruptions"), corruption_count) << suffix;
  }
}

TEST_F(DiskFaultTest, RequestedSyncCompletesOnlyOnTwoDisksAndDelaysNoCommit) {
  hosts[0].is_disk_stalled = true;
  hosts[2].is_disk_stalled = true;
  proposal_probability = 0.2;
  run_for(10ms);
  const std::uint64_t index = get_replica(1).request_sync();
  const auto is_synced = [&] { return get_replica(1).get_synced_index() >= index; };
  EXPECT_FALSE(run_until(is_synced, 200ms));
  EXPECT_TRUE(run_until_commit(20ms));
  hosts[2].is_disk_stalled = false;
  ASSERT_TRUE(run_until(is_synced, 10ms));
  for (const std::uint8_t replica_index : {1, 2}) {
    cut_power(replica_index);
    EXPECT_GE(find_last_stored_position(hosts[replica_index].disk).value().index, index);
  }
}

TEST_F(DiskFaultTest, RebuildNeedsOneCheckpointHoweverLongItsInstallationTakes) {
  replace_host(2);
  start_replica(2);
  get_chain(2).is_installable = false;
  run_for(3s);  // About 15 checkpoints.
  get_chain(2).is_installable = true;
  EXPECT_TRUE(run_until_healthy(1s));
  EXPECT_EQ(get_total("installed_checkpoints"), 1);
  run_for(1s);
  EXPECT_LT(hosts[0].disk.get_used_bytes(), 10 * config.replication.checkpoint_interval_bytes);
}

TEST_F(DiskFaultTest, CheckpointIsSentAgainToABackupThatLeftTheGroupBeforeInstallingIt) {
  replace_host(2);
  start_replica(2);
  get_chain(2).is_installable = false;
  run_for(500ms);
  ASSERT_EQ(get_total("checkpoint_transfers"), 1);
  get_replica(2).set_write_error(Error{"test"});
  run_for(100ms);
  get_replica(2).set_write_error(std::nullopt);
  get_chain(2).is_installable = true;
  EXPECT_TRUE(run_until_healthy(1s));
}

TEST(RestartRuleTest, LeaderThatLostPowerInFsyncModeProvesNothingAboutItsView) {
  using replication::Integrity;
  const replication::Status empty{.integrity = Integrity::kEmpty, .view = 1};
  replication::GroupStatus statuses{empty, empty, empty};
  statuses[0] = {.view = 1, .voter_view = 1, .last_position = {1, 10}};
  statuses[1] = {.integrity = Integrity::kDamaged, .view = 1, .voter_view = 1};
  statuses[0].integrity = Integrity::kClosed;
  EXPECT_TRUE(replication::check_group_restart(statuses));
  statuses[0].integrity = Integrity::kSynced;
  EXPECT_FALSE(replication::check_group_restart(statuses));
}

}  // namespace
}  // namespace kestrel
