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

TEST_F(LeaderStallTest, CrashHintIgnoresALengthenedTimeout) {
  stall_leaders(8, 150ms, 2s);
  kill_with_hint(get_replica(0).get_leader_index());
  EXPECT_TRUE(run_until_commit(30ms));
}

}  // namespace
}  // namespace kestrel
