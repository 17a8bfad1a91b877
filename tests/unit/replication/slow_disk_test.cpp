#include "running_group_test.h"

namespace kestrel {
namespace {

/// The load is about 2 MB/s, and an extent of the ring has 128 KiB.
class SlowDiskTest : public RunningGroupTest {
 protected:
  SlowDiskTest() {
    config.replication.segment_bytes = 1'500 << 10;
    config.replication.checkpoint_interval_bytes = 64 << 20;
    proposal_probability = 0.88;
  }

  void set_write_interval(std::initializer_list<std::uint8_t> indexes, Duration interval) {
    for (const std::uint8_t index : indexes) {
      hosts[index].write_interval = interval;
    }
  }

  /// Returns whether both backups apply a control that is proposed now within `timeout`.
  [[nodiscard]] bool commit_control(Duration timeout) {
    const ByteBuffer body(1000);
    Replica& leader = get_replica(0);
    if (!leader.propose(0, {}, body, read_clocks(0), replication::ProposalKind::kControl)) {
      return false;
    }
    const std::uint64_t index = leader.get_log().get_last_index();
    return run_until(
        [&] {
          return std::min(get_replica(1).get_applied_index(), get_replica(2).get_applied_index()) >=
                 index;
        },
        timeout);
  }

  [[nodiscard]] int count_blocked_replicas() {
    return int{get_replica(0).is_blocked()} + int{get_replica(1).is_blocked()} +
           int{get_replica(2).is_blocked()};
  }
};

TEST_F(SlowDiskTest, UnsyncedOrdersStayWithinTheirBoundAndControlsPassThem) {
  set_write_interval({0, 1, 2}, 500ms);
  std::map<std::uint64_t, Duration> commit_times;  // By index.
  for (Duration time{}; time < 90s; time += 100ms) {
    const std::uint64_t last_index = get_replica(0).get_log().get_last_index();
    run_for(100ms);
    const replication::ReplicatedLog& log = get_replica(0).get_log();
    // Fewer entries are context entries.
    if (log.get_last_index() > last_index + 25) {
      commit_times.emplace(log.get_last_index(), time);
      ASSERT_LE(time - commit_times.upper_bound(log.get_synced_index())->second, 15s);
    }
  }
  EXPECT_GT(get_total("append_stalls"), 0);
  EXPECT_TRUE(commit_control(10ms));
  EXPECT_EQ(count_blocked_replicas(), 0);
  EXPECT_EQ(get_total("elections_won"), 1);
  set_write_interval({0, 1, 2}, {});
  EXPECT_TRUE(run_until_healthy(1s));
}

TEST_F(SlowDiskTest, LeaderWithAFastDiskKeepsItsRoleAndRoomForControlsAtSlowBackups) {
  set_write_interval({1, 2}, 2s);
  for (int count = 0; count < 40; ++count) {
    run_for(1s);
    ASSERT_TRUE(commit_control(10ms)) << "after " << count << " s";
  }
  EXPECT_GT(get_total("append_stalls"), 0);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(SlowDiskTest, BackupsWithFullRingsBlockTheGroupAndAreNoSlowLink) {
  for (const std::uint8_t index : {1, 2}) {
    hosts[index].disk.limit_marker_size(
        hosts[index].disk.map_marker(1).value()->get_bytes().size());
  }
  set_write_interval({1, 2}, 2s);
  run_for(1s);
  proposal_probability = 0.1;
  for (int count = 0; count < 120; ++count) {
    run_for(100ms);
    ASSERT_EQ(count_blocked_replicas(), 3);
    ASSERT_TRUE(get_replica(0).propose(0, ByteBuffer(8), read_clocks(0)))
        << "the leader is handing over";
  }
  set_write_interval({1, 2}, {});
  EXPECT_TRUE(run_until([&] { return count_blocked_replicas() == 0; }, 3s));
}

TEST_F(SlowDiskTest, PausedApplicationBlocksTheGroup) {
  for (const bool is_paused : {true, false}) {
    for (const std::uint8_t index : {0, 1, 2}) {
      get_replica(index).set_apply_paused(is_paused);
    }
    run_for(is_paused ? 600ms : 1'100ms);
    EXPECT_EQ(count_blocked_replicas(), is_paused ? 3 : 0);
  }
}

TEST_F(SlowDiskTest, OneElectionReplacesALeaderThatCrashesDuringSlowSyncs) {
  proposal_probability = 0.1;
  set_write_interval({0, 1, 2}, 8s);
  run_for(1s);
  const std::uint64_t view = get_replica(1).get_view();
  kill_with_hint(0);
  EXPECT_TRUE(run_until_commit(17s));
  EXPECT_LE(get_replica(1).get_view(), view + 2);
}

TEST_F(SlowDiskTest, CommitsContinueIfTheBackupsDisksStallJustAfterTheLeaders) {
  hosts[0].is_disk_stalled = true;
  run_for(1s);
  hosts[1].is_disk_stalled = true;
  hosts[2].is_disk_stalled = true;
  run_for(1s);
  EXPECT_TRUE(run_until_commit(2s));
}

/// The handover for the leader's disk is due after about 1.15 s.
class BackupStallTest : public SlowDiskTest, public testing::WithParamInterface<int> {};

TEST_P(BackupStallTest, CommitsContinueWhetherOrNotTheHandoverPrecedesIt) {
  hosts[0].is_disk_stalled = true;
  run_for(GetParam() * 1ms);
  hosts[1].is_disk_stalled = true;
  hosts[2].is_disk_stalled = true;
  run_for(500ms);
  EXPECT_TRUE(run_until_commit(10ms));
}

INSTANTIATE_TEST_SUITE_P(DelayMs, BackupStallTest, testing::Range(1'020, 1'300, 30));

}  // namespace
}  // namespace kestrel
