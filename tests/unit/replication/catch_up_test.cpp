#include "running_group_test.h"

namespace kestrel {
namespace {

/// Replica 2 has been paused for much more log than the leader's ring holds.
class CatchUpTest : public RunningGroupTest {
 protected:
  CatchUpTest() {
    config.mtu = 32'768;
    config.replication.segment_bytes = 16 << 20;
    config.replication.checkpoint_interval_bytes = 1 << 30;
    link_queue_bytes = 8 << 20;
  }

  void resume_lagging_backup(Duration pause_duration) {
    hosts[2].is_paused = true;
    proposal_probability = 0.9;  // About 30 MB/s.
    run_for(pause_duration);
    hosts[2].is_paused = false;
  }
  [[nodiscard]] std::uint64_t get_lag_bytes() {
    return get_replica(0).get_log().get_tail().offset - get_replica(2).get_log().get_tail().offset;
  }
};

TEST_F(CatchUpTest, BackupGainsOnTheLoadAlthoughEachFileReadIsSlow) {
  resume_lagging_backup(1s);
  hosts[0].is_disk_stalled = true;
  for (int round = 0; round < 60 && get_lag_bytes() > 1 << 20; ++round) {
    run_for(20ms);
    for (const DiskQueue queue : {DiskQueue::kLogRead, DiskQueue::kSync}) {
      hosts[0].disk.complete_next_operation(queue);
    }
  }
  EXPECT_LT(get_lag_bytes(), 1 << 20);
}

TEST_F(CatchUpTest, BackupGainsOnTheLoadAlthoughTheLinkIsRarelyReady) {
  resume_lagging_backup(1s);
  for (int step = 0; step < 600ms / kStep && get_lag_bytes() > 1 << 20; ++step) {
    hosts[0].process->transport.is_ready = step % 4 == 0;
    run_step();
  }
  EXPECT_LE(get_lag_bytes(), 1 << 20);
}

TEST_F(CatchUpTest, BackupThatLagsIsNotHealthyAndVouchesForNothing) {
  link_time_per_byte = 20ns;
  resume_lagging_backup(2s);
  run_for(100ms);
  ASSERT_TRUE(run_until([&] { return get_state(2) == "recovering"; }, 1s));
  while (get_lag_bytes() > 25 << 20) {  // The link needs 500 ms for that.
    ASSERT_FALSE(hosts[2].process->metrics.is_healthy());
    ASSERT_FALSE(get_replica(2).has_recent_leader_contact(read_clocks(2)));
    run_step();
  }
  EXPECT_TRUE(run_until([&] { return get_state(2) == "backup"; }, 2s));
}

TEST_F(CatchUpTest, BackupReplaysInShortPollsAndStillGainsOnTheLoad) {
  get_replica(2).set_apply_paused(true);
  proposal_probability = 0.9;
  run_for(600ms);
  get_replica(2).set_apply_paused(false);
  const auto count_unapplied_entries = [&] {
    return get_replica(0).get_applied_index() - get_replica(2).get_applied_index();
  };
  const std::uint64_t initial_count = count_unapplied_entries();
  run_for(10 * kStep);
  EXPECT_GT(count_unapplied_entries(), initial_count * 9 / 10);
  EXPECT_TRUE(run_until([&] { return count_unapplied_entries() < 100; }, 500ms));
}

}  // namespace
}  // namespace kestrel
