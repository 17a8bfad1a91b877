#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

/// A busy group on hosts that lose their CPUs in slices that are too short for any timeout.
class StarvationTest : public RunningGroupTest {
 protected:
  StarvationTest() {
    config.replication.leader_timeout = 150ms;
    config.replication.heartbeat_interval = 20ms;
    config.replication.segment_bytes = 4 << 20;
    config.replication.checkpoint_interval_bytes = 8 << 20;
    proposal_probability = 0.92;
  }

  /// Moves the starvation to each replica that `has_role`. No change of roles can help then.
  void starve_role_for(Duration duration, bool (Replica::*has_role)() const) {
    for (auto count = duration / 10ms; count > 0; --count) {
      for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
        hosts[index].steal_share = (get_replica(index).*has_role)() ? 0.55 : 0;
      }
      run_for(10ms);
    }
  }
};

TEST_F(StarvationTest, StarvedLeaderHandsOverOnceAndDoesNotRespond) {
  config.replication.prefer_first_replica = true;
  hosts[0].steal_share = 0.55;
  EXPECT_TRUE(run_until([&] { return get_total("elections_won") == 2; }, 1s));
  run_for(45s);  // Replica 0 is preferred, and its backoff ends meanwhile.
  EXPECT_EQ(get_total("elections_won"), 2);
  EXPECT_EQ(get_total("leader_timeouts"), 0);
  EXPECT_FALSE(get_replica(0).is_responder());

  hosts[0].steal_share = 0;
  EXPECT_TRUE(run_until([&] { return get_state(0) == "leader"; }, 10s));
}

TEST_F(StarvationTest, ModeratelyStarvedLeaderHandsOverOnlyIfThatLasts) {
  const auto stall_leader_for = [this](Duration duration) {
    for (auto count = duration / 10ms; count > 0; --count) {
      hosts[0].is_paused = true;
      run_for(4ms);
      hosts[0].is_paused = false;
      run_for(6ms);
    }
  };
  stall_leader_for(1'500ms);
  run_for(1s);
  EXPECT_EQ(get_total("elections_won"), 1);
  stall_leader_for(3s);
  EXPECT_EQ(get_total("elections_won"), 2);
}

/// The parameter is the offset in milliseconds from the start of a period.
class CriticalStarvationTest : public StarvationTest, public testing::WithParamInterface<int> {
 protected:
  /// A stopped leader is offered nothing here, and must stay busy.
  CriticalStarvationTest() { proposal_probability = 0.97; }

  /// Stops the replicas of `indexes` for 15 ms of every 20.
  void starve_replicas_for(std::initializer_list<std::uint8_t> indexes, Duration duration) {
    for (auto count = duration / 5ms; count > 0; --count) {
      for (const std::uint8_t index : indexes) {
        hosts[index].is_paused = (count + index) % 4 != 1;
      }
      run_for(5ms);
    }
  }
};

TEST_P(CriticalStarvationTest, LeaderHandsOverWithin400Milliseconds) {
  run_for(1s + GetParam() * 1ms);
  starve_replicas_for({0}, 400ms);
  EXPECT_EQ(get_total("elections_won"), 2);
}

TEST_P(CriticalStarvationTest, LeaderStaysThroughAShortBurstOfAQuietGroup) {
  const double busy_probability = std::exchange(proposal_probability, 0);
  run_for(1s + GetParam() * 1ms);
  proposal_probability = busy_probability;
  starve_replicas_for({0}, 450ms);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_P(CriticalStarvationTest, LeaderStaysIfEveryReplicaIsStarved) {
  run_for(1s + GetParam() * 1ms);
  starve_replicas_for({0, 1, 2}, 2s);
  EXPECT_EQ(get_total("elections_won"), 1);
}

INSTANTIATE_TEST_SUITE_P(Offsets, CriticalStarvationTest, testing::Range(0, 100, 20));

TEST_F(StarvationTest, StarvedResponderIsReplacedUntilItRecovers) {
  hosts[1].steal_share = 0.55;
  run_for(1s);
  const std::uint64_t change_count = get_total("responder_changes");
  run_for(10s);
  EXPECT_TRUE(get_replica(2).is_responder());
  EXPECT_EQ(get_total("responder_changes"), change_count);
  hosts[1].steal_share = 0;
  EXPECT_TRUE(run_until([&] { return get_replica(1).is_responder(); }, 3s));
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(StarvationTest, OnlyReplicaWithCpuTimeLeadsAndResponds) {
  hosts[0].steal_share = 0.55;
  hosts[1].steal_share = 0.55;
  run_for(3s);
  const std::uint64_t change_count = get_total("responder_changes");
  run_for(15s);
  EXPECT_EQ(get_state(2), "leader");
  EXPECT_TRUE(get_replica(2).is_responder());
  EXPECT_EQ(get_total("elections_won"), 2);
  EXPECT_EQ(get_total("responder_changes"), change_count);
}

TEST_F(StarvationTest, LeaderStaysIfEveryReplicaIsStarved) {
  for (Host& host : hosts) {
    host.steal_share = 0.55;
  }
  run_for(20s);
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(StarvationTest, LeaderStaysThroughLightStealAndSinglePauses) {
  hosts[0].steal_share = 0.1;
  for (int round = 0; round < 20; ++round) {
    run_for(1s);
    hosts[0].is_paused = true;
    run_for(100ms);
    hosts[0].is_paused = false;
  }
  EXPECT_EQ(get_total("elections_won"), 1);
}

TEST_F(StarvationTest, StarvedLeaderOfAQuietGroupStays) {
  proposal_probability = 0.2;
  hosts[0].steal_share = 0.55;
  run_for(5s);
  EXPECT_THAT(get_states(), ElementsAre("leader", "backup", "backup"));
  EXPECT_EQ(get_total("elections_won"), 1);
}

// Each replica leads at most once in each of its backoffs of 10, 20 and 40 s.
TEST_F(StarvationTest, StarvationThatFollowsTheLeaderCausesEverFewerHandovers) {
  starve_role_for(60s, &Replica::is_leader);
  EXPECT_THAT(get_total("handovers"), testing::AllOf(testing::Ge(3), testing::Le(9)));
  EXPECT_EQ(get_total("leader_timeouts"), 0);
}

// The stable periods of 0.5 to 16 s add up to over 30 s, and each has two changes.
TEST_F(StarvationTest, StarvationThatFollowsTheResponderCausesEverFewerChanges) {
  const std::uint64_t change_count = get_total("responder_changes");
  starve_role_for(30s, &Replica::is_responder);
  EXPECT_THAT(get_total("responder_changes") - change_count,
              testing::AllOf(testing::Ge(3), testing::Le(12)));
  EXPECT_EQ(get_total("elections_won"), 1);
}

}  // namespace
}  // namespace kestrel
