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

}  // namespace
}  // namespace kestrel
