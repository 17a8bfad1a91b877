#include "running_group_test.h"

namespace kestrel {
namespace {

class ResponderTest : public RunningGroupTest {
 protected:
  bool run_until_responder(std::uint8_t index, Duration timeout) {
    return run_until([&] { return get_replica(index).is_responder(); }, timeout);
  }
};

TEST_F(ResponderTest, PausesOf20MsChangeNothing) {
  ASSERT_TRUE(get_replica(1).is_responder());
  const std::uint64_t change_count = get_total("responder_changes");
  for (int round = 0; round < 20; ++round) {
    hosts[1].is_paused = true;
    run_for(20ms);
    hosts[1].is_paused = false;
    run_for(31ms);
  }
  EXPECT_EQ(get_total("responder_changes"), change_count);
}

TEST_F(ResponderTest, SuccessorThatKeepsStallingIsChosenLessAndLessOften) {
  const std::uint64_t change_count = get_total("responder_changes");
  for (int round = 0; round < 10; ++round) {
    hosts[1].is_paused = true;
    ASSERT_TRUE(run_until_responder(2, 35ms));
    run_for(50ms);
    hosts[1].is_paused = false;
    run_for(700ms);
  }
  EXPECT_EQ(get_total("responder_changes") - change_count, 3);
  EXPECT_TRUE(run_until_responder(1, 2s));
}

TEST_F(ResponderTest, BackupDoesNotRespondWhileItReplays) {
  config.replication.checkpoint_interval_bytes = UINT64_MAX;
  run_for(1s);
  kill_replica(1);
  ASSERT_TRUE(run_until_responder(2, 35ms));
  start_replica(1);
  get_chain(1).long_command_step_count = SIZE_MAX;
  for (int step = 0; step < 4'000; ++step) {
    run_step();
    ASSERT_TRUE(get_replica(2).is_responder());
  }
  get_chain(1).long_command_step_count = 0;
  get_chain(1).remaining_step_count = 1;
  EXPECT_TRUE(run_until_responder(1, 1s));
}

TEST_F(ResponderTest, CrashHintReplacesTheResponderAndTheLeaderWithoutATimeout) {
  kill_with_hint(1);
  EXPECT_TRUE(run_until_responder(2, 2ms));
  start_replica(1);
  ASSERT_TRUE(run_until_healthy());
  kill_with_hint(0);
  EXPECT_TRUE(run_until_commit(10ms));
  EXPECT_EQ(get_total("leader_timeouts"), 0);
}

TEST_F(ResponderTest, WrongOrStaleCrashHintCausesNoElection) {
  get_replica(1).on_peer_crashed(make_sequencer_node(0), hosts[0].process->nonce);
  for (const std::uint8_t index : {1, 2}) {
    get_replica(index).on_peer_crashed(make_sequencer_node(0), hosts[0].process->nonce + 1);
  }
  run_for(100ms);
  ASSERT_TRUE(run_until_healthy());
  EXPECT_EQ(get_replica(1).get_view(), 1);
}

TEST_F(ResponderTest, UnfinishedCommandDelaysLaterOnesButNotReplication) {
  get_chain(1).remaining_step_count = 0;
  get_chain(1).long_command_step_count = 200;
  ASSERT_TRUE(run_until([&] { return get_chain(1).remaining_step_count > 100; }, 1s));
  const std::uint64_t command_count = get_chain(1).get_command_count();
  kill_replica(2);
  run_for(20ms);
  EXPECT_EQ(get_chain(1).get_command_count(), command_count);
  EXPECT_GT(get_chain(0).get_command_count(), command_count + 10);
  EXPECT_TRUE(get_replica(1).has_deferred_work());
}

TEST_F(ResponderTest, PollRunsAtMost16StepsOfACommandWithAnyBacklog) {
  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    get_chain(index).long_command_step_count = 1'000'000;
  }
  proposal_probability = 0;
  ASSERT_TRUE(get_replica(0).propose(HashChain::kLongCommandTag, ByteBuffer(8), read_clocks(0)));
  run_for(20ms);
  const ByteBuffer body(1'000);
  std::array<std::size_t, kReplicaCount> max_step_counts{};
  for (int step = 0; step < 1'500; ++step) {
    ASSERT_TRUE(get_replica(0).propose(0, body, read_clocks(0)));
    const std::array previous_counts{get_chain(0).remaining_step_count,
                                     get_chain(1).remaining_step_count,
                                     get_chain(2).remaining_step_count};
    run_step();
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      max_step_counts[index] = std::max(
          max_step_counts[index], previous_counts[index] - get_chain(index).remaining_step_count);
    }
  }
  EXPECT_THAT(max_step_counts, testing::Each(testing::AllOf(testing::Gt(1), testing::Le(16))));
}

TEST_F(ResponderTest, LeaderThatMayDeferAppliesWhenIdleAndNeverFallsFarBehind) {
  get_chain(0).can_defer_apply = true;
  const ByteBuffer body(1'000);
  const auto get_lag = [&] { return history.size() - get_chain(0).get_command_count(); };
  proposal_probability = 0;
  for (int step = 0; step < 1'000; ++step) {
    ASSERT_TRUE(get_replica(0).propose(0, body, read_clocks(0)));
    run_step();
  }
  EXPECT_GT(get_lag(), 50);
  EXPECT_LT(get_lag(), 70);
  run_for(300 * kStep);
  EXPECT_EQ(get_lag(), 0);
}

}  // namespace
}  // namespace kestrel
