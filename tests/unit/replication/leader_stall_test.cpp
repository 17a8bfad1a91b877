#include "running_group_test.h"

namespace kestrel {
namespace {

class LeaderStallTest : public RunningGroupTest {
 protected:
  LeaderStallTest() { proposal_probability = 0.05; }

  /// Pauses the leader `stall_count` times. Returns the number of elections.
  std::uint64_t stall_leaders(int stall_count, Duration duration, Duration interval) {
    const std::uint64_t election_count = get_total("elections_won");
    for (int round = 0; round < stall_count; ++round) {
      Host& leader = hosts[get_replica(0).get_leader_index()];
      leader.is_paused = true;
      run_for(duration);
      leader.is_paused = false;
      run_for(interval);
      EXPECT_TRUE(run_until_healthy());
    }
    return get_total("elections_won") - election_count;
  }

  /// Pauses each replica in turn for 15 ms, which causes no timeout.
  void stall_hosts(int stall_count, Duration interval) {
    for (int round = 0; round < stall_count; ++round) {
      for (Host& host : hosts) {
        host.is_paused = true;
        run_for(15ms);
        host.is_paused = false;
      }
      run_for(interval);
    }
  }

  [[nodiscard]] Duration get_max_timeout() const {
    Duration timeout{};
    for (const Host& host : hosts) {
      const auto value = host.process->metrics.get_value("replication_leader_timeout_microseconds");
      timeout = std::max<Duration>(timeout, value * 1us);
    }
    return timeout;
  }
};

TEST_F(LeaderStallTest, RecurringStallsStopCausingElections) {
  EXPECT_GE(stall_leaders(3, 80ms, 2s), 2);
  EXPECT_EQ(stall_leaders(20, 80ms, 2s), 0);
  EXPECT_EQ(get_max_timeout(), 100ms);
}

TEST_F(LeaderStallTest, RareLongStallsStopCausingElections) {
  stall_leaders(7, 300ms, 10s);
  EXPECT_EQ(stall_leaders(5, 300ms, 10s), 0);
  EXPECT_EQ(get_max_timeout(), 400ms);
}

TEST_F(LeaderStallTest, TimeoutReturnsToItsSettingAfterTheStalls) {
  stall_leaders(8, 150ms, 2s);
  ASSERT_EQ(get_max_timeout(), 200ms);
  run_for(60s);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, IsolatedStallsDoNotLengthenTheTimeout) {
  EXPECT_EQ(stall_leaders(3, 80ms, 31s), 3);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, LongPausesDoNotLengthenTheTimeout) {
  EXPECT_EQ(stall_leaders(5, 500ms, 2s), 5);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, CrashesWithPromptRestartsDoNotLengthenTheTimeout) {
  for (int round = 0; round < 6; ++round) {
    kill_replica(get_replica(0).get_leader_index());
    ASSERT_TRUE(run_until_commit(100ms));
    start_missing_replicas();
    run_for(2s);
    EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout) << "in round " << round;
  }
}

TEST_F(LeaderStallTest, FrequentShortStallsPreventTheFirstElection) {
  stall_hosts(5, 500ms);
  EXPECT_EQ(stall_leaders(3, 300ms, 2s), 0);
}

class PinnedLeaderStallTest : public LeaderStallTest {
 protected:
  PinnedLeaderStallTest() { is_pinned = true; }
};

TEST_F(PinnedLeaderStallTest, FrequentShortStallsDoNotLengthenTheTimeout) {
  stall_hosts(5, 500ms);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, InfrequentShortStallsDoNotLengthenTheTimeout) {
  stall_hosts(20, 2s);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, TimeoutReturnsToItsSettingAfterFrequentShortStalls) {
  stall_hosts(5, 500ms);
  stall_hosts(3, 10s);
  ASSERT_EQ(get_max_timeout(), 400ms);
  run_for(6s);
  EXPECT_EQ(get_max_timeout(), config.replication.leader_timeout);
}

TEST_F(LeaderStallTest, StallingHostStillReplacesAPausedLeader) {
  stall_hosts(5, 500ms);
  EXPECT_EQ(stall_leaders(1, 500ms, 0s), 1);
}

TEST_F(LeaderStallTest, CrashHintIgnoresALengthenedTimeout) {
  stall_leaders(8, 150ms, 2s);
  kill_with_hint(get_replica(0).get_leader_index());
  EXPECT_TRUE(run_until_commit(30ms));
}

}  // namespace
}  // namespace kestrel
