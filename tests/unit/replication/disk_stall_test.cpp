#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

/// The load, about 2 MB/s, fills the ring's first size in a quarter of a second.
class DiskStallTest : public RunningGroupTest {
 protected:
  DiskStallTest() {
    config.replication.segment_bytes = 1'500 << 10;
    config.replication.checkpoint_interval_bytes = 4 << 20;
    proposal_probability = 0.88;
  }

  void set_disks_stalled(bool is_stalled) {
    for (Host& host : hosts) {
      host.is_disk_stalled = is_stalled;
    }
  }
  [[nodiscard]] std::size_t get_marker_size(std::uint8_t index) {
    return hosts[index].disk.map_marker(1).value()->get_bytes().size();
  }
  [[nodiscard]] std::uint64_t get_unsynced_bytes(std::uint8_t index) const {
    return hosts[index].process->metrics.get_value("replication_unsynced_bytes");
  }
};

TEST_F(DiskStallTest, SharedStallOfTenSecondsRefusesNothingAndItsMemoryIsReleased) {
  const std::size_t initial_size = get_marker_size(0);
  set_disks_stalled(true);
  run_for(10s);
  EXPECT_GT(get_unsynced_bytes(0), 20 * initial_size);
  EXPECT_LT(get_marker_size(0), 2 * get_unsynced_bytes(0));
  set_disks_stalled(false);
  run_for(500ms);
  EXPECT_GT(get_unsynced_bytes(0), 10 * initial_size) << "the backlog is written at a limited rate";
  run_for(4s);
  EXPECT_EQ(get_total("append_stalls"), 0);
  EXPECT_EQ(get_total("elections_won"), 1);
  EXPECT_EQ(get_marker_size(0), initial_size);
}

TEST_F(DiskStallTest, LongerSharedStallRefusesProposalsWithoutAnElection) {
  set_disks_stalled(true);
  ASSERT_TRUE(run_until([&] { return get_total("refused_proposals") > 0; }, 17s));
  const std::size_t size = get_marker_size(0);
  run_for(5s);
  EXPECT_EQ(get_marker_size(0), size);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "backup"));
  set_disks_stalled(false);
  EXPECT_TRUE(run_until_healthy(1s));
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(DiskStallTest, LeaderThatDrainsItsBacklogLastKeepsItsRole) {
  set_disks_stalled(true);
  run_for(4s);
  set_disks_stalled(false);
  hosts[0].disk_completion_probability = 0.015;
  run_for(2'200ms);
  ASSERT_GT(get_unsynced_bytes(0), 10 * get_unsynced_bytes(1));
  hosts[0].disk_completion_probability = 0.6;
  run_for(2s);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(DiskStallTest, GrownMarkersSurviveTheirRemovalAndACrashOfEveryProcess) {
  set_disks_stalled(true);
  run_for(1s);
  hosts[1].disk.erase_marker();
  run_for(1s);
  const LogPosition position = get_replica(1).get_log().get_last_position();
  const std::size_t grown_size = get_marker_size(1);
  for (const std::uint8_t index : {0, 1, 2}) {
    kill_replica(index);
  }
  EXPECT_EQ(
      replication::Marker::read_last_position(hosts[1].disk.map_marker(1).value()->get_bytes()),
      position);
  set_disks_stalled(false);
  start_missing_replicas();
  ASSERT_TRUE(run_until_healthy(1s));
  EXPECT_EQ(get_total("corruptions"), 0);
  EXPECT_LT(get_marker_size(1), grown_size / 4);
}

TEST_F(DiskStallTest, RingThatCannotGrowRefusesProposalsAndLosesNothing) {
  hosts[0].disk.limit_marker_size(get_marker_size(0));
  set_disks_stalled(true);
  run_for(2s);
  EXPECT_GT(get_total("refused_proposals"), 0);
  set_disks_stalled(false);
  EXPECT_TRUE(run_until_healthy(1s));
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(DiskStallTest, PausedApplicationCausesAnElectionOnlyIfTheBackupsContinue) {
  for (const std::uint8_t index : {0, 1, 2}) {
    get_replica(index).set_apply_paused(true);
  }
  const std::uint64_t applied_index = get_replica(1).get_applied_index();
  run_for(2s);
  EXPECT_EQ(get_replica(1).get_applied_index(), applied_index);
  EXPECT_EQ(get_total("elections_won"), 1);
  get_replica(1).set_apply_paused(false);
  get_replica(2).set_apply_paused(false);
  EXPECT_TRUE(run_until([&] { return get_state(1) == "leader"; }, 1s));
}

}  // namespace
}  // namespace kestrel
