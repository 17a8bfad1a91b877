#include <gtest/gtest-spi.h>

#include "running_group_test.h"

namespace kestrel {
namespace {

class ClockTest : public RunningGroupTest {
 protected:
  LogTime get_log_time(std::uint8_t index) {
    return get_replica(index).get_log_time(read_clocks(index));
  }

  void expect_true_timestamps() {
    run_for(200ms);
    EXPECT_LT(abs(get_chain(2).get_last_time().wall - get_wall_time()), 100ms);
  }

  std::uint64_t get_skew_seconds(std::uint8_t index) {
    return hosts[index].process->metrics.get_value("replication_clock_skew_seconds");
  }
};

TEST_F(ClockTest, LogTimeFollowsElapsedTimeAcrossALeaderChangeAndAPause) {
  const LogTime start_time = get_log_time(0);
  kill_replica(0);
  hosts[1].is_paused = true;
  hosts[2].is_paused = true;
  run_for(2s);
  hosts[1].is_paused = false;
  hosts[2].is_paused = false;
  run_for(1s);
  EXPECT_LT(abs(get_chain(2).get_last_time().log - (start_time + 3s)), 20ms);
}

TEST_F(ClockTest, RestartedReplicaThatLeadsContinuesItsPeersLogTime) {
  proposal_probability = 0;
  run_for(3s);
  const LogTime start_time = get_log_time(0);
  kill_replica(0);
  kill_replica(1);
  run_for(100ms);
  start_replica(1);
  run_for(900ms);
  ASSERT_EQ(get_state(1), "leader");
  EXPECT_LT(abs(get_log_time(1) - (start_time + 1s)), 20ms);
}

/// Replica 2 misses a jump of the log time while it is paused, and then reads old heartbeats.
TEST_F(ClockTest, NewLeaderIsNeverBehindTheLastOneAfterItsPeerMissedAJump) {
  for (const bool keeps_queued_datagrams : {false, true}) {
    for (const bool restarts_a_peer : {false, true}) {
      SimulatedGroup group;
      group.start_missing_replicas();
      group.run_for(1s);
      group.proposal_probability = 0;
      group.run_for(100ms);
      group.hosts[2].is_paused = true;
      group.kill_replica(0);
      group.kill_replica(1);
      group.start_replica(1);
      group.run_for(3s);
      group.start_replica(0);
      group.run_for(4s);
      const std::uint8_t leader_index = group.get_replica(0).get_leader_index();
      const LogTime last_time =
          group.get_replica(leader_index).get_log_time(group.read_clocks(leader_index));
      group.kill_replica(leader_index);
      if (restarts_a_peer) {
        group.kill_replica(1 - leader_index);
        group.start_replica(1 - leader_index);
      }
      auto& inbox = group.hosts[2].inbox;
      inbox.erase(std::next(inbox.begin(), keeps_queued_datagrams ? std::ssize(inbox) / 2 : 0),
                  inbox.end());
      group.hosts[2].is_paused = false;
      group.proposal_probability = 0.5;
      group.run_for(1s);
      ASSERT_TRUE(group.run_until_commit(1s));
      EXPECT_GE(group.get_chain(2).get_last_time().log - 900ms, last_time);
    }
  }
}

TEST_F(ClockTest, RestartedGroupIsPastEveryEarlierReading) {
  proposal_probability = 0;
  run_for(3s);
  const LogTime idle_time = get_log_time(0);
  for (const std::uint8_t index : {0, 1, 2}) {
    kill_replica(index);
  }
  start_missing_replicas();
  proposal_probability = 0.5;
  ASSERT_TRUE(run_until_healthy());
  EXPECT_GT(get_chain(0).get_last_time().log, idle_time + 1min);
}

TEST_F(ClockTest, RestartedGroupLogsTheTimeThatItSkips) {
  for (const Duration outage : {100ms, 3000ms}) {
    const EntryTime before = get_chain(0).get_last_time();
    for (const std::uint8_t index : {0, 1, 2}) {
      kill_replica(index);
    }
    run_for(outage);
    start_missing_replicas();
    run_for(2s);
    for (const std::uint8_t index : {0, 1, 2}) {
      const EntryTime after = get_chain(index).get_last_time();
      ASSERT_GT(after.log, before.log + 1h);
      const Duration elapsed = after.log - before.log - get_chain(index).last_skipped_time;
      EXPECT_LT(abs(elapsed - (after.wall - before.wall)), 5ms);
    }
  }
}

TEST_F(ClockTest, ViewGapBoundsTheElapsedTimeOfALeaderChange) {
  proposal_probability = 0;
  run_for(2s);
  kill_replica(0);
  run_for(1s);
  const ViewGap gap = get_chain(2).last_view_gap;
  EXPECT_GT(gap.min_elapsed, 1900ms);
  EXPECT_LE(gap.min_elapsed, gap.max_elapsed);
  EXPECT_LT(gap.max_elapsed, gap.min_elapsed + 50ms);
}

TEST_F(ClockTest, ViewGapOfARestartedGroupHasNoBounds) {
  for (const std::uint8_t index : {0, 1, 2}) {
    kill_replica(index);
  }
  run_for(3s);
  start_missing_replicas();
  run_for(2s);
  EXPECT_EQ(get_chain(2).last_view_gap.min_elapsed, 0s);
  EXPECT_EQ(get_chain(2).last_view_gap.max_elapsed, Duration::max());
}

TEST_F(ClockTest, BackupWhoseClockHasGainedKnowsWhetherItsLeaderContactIsRecent) {
  const auto has_contact = [&] { return get_replica(2).has_recent_leader_contact(read_clocks(2)); };
  hosts[2].monotonic_clock_offset = 1s;
  run_for(100ms);
  EXPECT_FALSE(run_until(std::not_fn(has_contact), 200ms));
  hosts[0].is_link_cut[2] = true;
  run_for(config.replication.leader_timeout + kStep);
  EXPECT_FALSE(has_contact());
}

/// A gateway has readings of the leader's clock, so only its jump must last.
TEST_F(ClockTest, NewLeaderContinuesTheLastLeadersLogTimeWhicheverClocksJumped) {
  for (const Duration leader_step : {0s, 1s, 5s}) {
    for (const bool restarts_successor : {false, true}) {
      SimulatedGroup group;
      group.start_missing_replicas();
      group.run_for(1s);
      group.hosts[1].monotonic_clock_offset = 2s;
      group.hosts[2].monotonic_clock_offset = 3s;
      group.run_for(200ms);
      group.hosts[0].monotonic_clock_offset = leader_step;
      group.run_for(200ms);
      ASSERT_TRUE(group.get_replica(0).is_leader());
      const LogTime last_time = group.get_replica(0).get_log_time(group.read_clocks(0));
      group.kill_replica(0);
      if (restarts_successor) {
        group.kill_replica(1);
        group.start_replica(1);
      }
      group.run_for(1s);
      EXPECT_LT(abs(group.get_chain(2).get_last_time().log - (last_time + 1s)), 30ms);
    }
  }
}

TEST_F(ClockTest, LeaderWhoseClockStepsIsOutvoted) {
  for (const Duration offset : {-30h, 30h}) {
    hosts[0].wall_clock_offset = offset;
    expect_true_timestamps();
    EXPECT_NEAR(get_skew_seconds(0), 30 * 3600, 1);
  }
  hosts[0].wall_clock_offset = {};
  expect_true_timestamps();
  EXPECT_EQ(get_skew_seconds(0), 0);
}

TEST_F(ClockTest, NewLeaderWithAWrongClockAndOneBackupFollowsTheLog) {
  hosts[1].wall_clock_offset = 30h;
  kill_replica(0);
  expect_true_timestamps();
  EXPECT_EQ(get_state(1), "leader");
}

TEST_F(ClockTest, NewLeaderWithAWrongClockIsOutvotedOverSlowOrLossyLinks) {
  for (const bool is_slow : {true, false}) {
    for (int seed = 1; seed <= 10; ++seed) {
      SimulatedGroup group{Durability::kReplicated, static_cast<std::uint64_t>(seed)};
      group.config.replication.leader_timeout = 400ms;
      group.hosts[0].wall_clock_offset = 6h;
      group.delay = is_slow ? 150ms : kStep;
      group.loss_probability = is_slow ? 0 : 0.4;
      group.start_missing_replicas();
      ASSERT_TRUE(group.run_until_commit(5s));
      EXPECT_LT(group.get_replica(0).get_log().get_tail().get_time().wall,
                group.get_wall_time() + 1s);
    }
  }
}

TEST_F(ClockTest, TimestampsStandStillAndAreReportedWhenEveryClockStepsBack) {
  for (Host& host : hosts) {
    host.wall_clock_offset = -3s;
  }
  run_for(100ms);
  const WallTime frozen_time = get_chain(2).get_last_time().wall;
  EXPECT_GT(get_skew_seconds(0), 1);
  run_for(2s);
  EXPECT_EQ(get_chain(2).get_last_time().wall, frozen_time);
  run_for(2s);
  EXPECT_LT(abs(get_chain(2).get_last_time().wall - read_clocks(0).wall), 100ms);
}

/// Expected to fail: K18 in journal/bugs.
TEST_F(ClockTest, KnownBugTimestampsAreRightAfterEveryClockWasAhead) {
  for (const Duration offset : {24h, 0h}) {
    for (Host& host : hosts) {
      host.wall_clock_offset = offset;
    }
    run_for(1s);
  }
  EXPECT_NONFATAL_FAILURE(expect_true_timestamps(), "get_wall_time");
}

/// Expected to fail: monotonic-step in journal/bugs.
TEST_F(ClockTest, KnownBugJumpDuringAnElectionDoesNotMoveTheLogTime) {
  const LogTime start_time = get_log_time(0);
  kill_replica(0);
  hosts[1].monotonic_clock_offset = hosts[2].monotonic_clock_offset = 2s;
  run_for(1s);
  EXPECT_NONFATAL_FAILURE(EXPECT_LT(get_chain(2).get_last_time().log, start_time + 2s),
                          "start_time");
}

TEST(GroupClockTest, JumpOfABackupsClockDoesNotMoveTheLogTime) {
  replication::GroupClock clock;
  const auto receive_heartbeat = [&](LogTime time, MonotonicTime now) {
    clock.on_leader_time(time, now);
    clock.on_leader_round_trip(1, time, now - 1ms);
  };
  receive_heartbeat(LogTime{10s}, MonotonicTime{100s});
  receive_heartbeat(LogTime{11s}, MonotonicTime{103s});
  clock.start_leading(2, 1, LogTime{11s}, MonotonicTime{103s});
  const Duration jump = clock.get_time(MonotonicTime{103s}) - LogTime{11s};
  EXPECT_GE(jump, 0s);
  EXPECT_LE(jump, 1ms);
}

}  // namespace
}  // namespace kestrel
