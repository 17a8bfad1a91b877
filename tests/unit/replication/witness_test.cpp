// HashChain fails a test in which a committed command is lost.

#include <gtest/gtest-spi.h>

#include "running_group_test.h"

namespace kestrel {
namespace {

/// Replica 2 is down. The parameter is the survivor that stops: the leader or the backup.
class WitnessTest : public RunningGroupTest, public testing::WithParamInterface<std::uint8_t> {
 protected:
  static constexpr std::uint8_t kThird = 2;

  void SetUp() override {
    RunningGroupTest::SetUp();
    kill_replica(kThird);
    run_for(1'500ms);
  }

  /// A clean stop that keeps the marker. Returns the disk.
  MemoryDisk::Image stop_survivor() {
    get_replica(survivor_).on_stop();
    kill_replica(survivor_);
    return hosts[survivor_].disk.copy_image();
  }

  /// The witness misses a commit of the other two. The survivor then starts from `image`.
  void expect_old_copy_to_wait(const MemoryDisk::Image& image, int start_count = 1) {
    isolate_replica(witness_);
    start_replica(kThird);
    ASSERT_TRUE(run_until_commit(5s));
    kill_replica(kThird);
    heal_network();
    for (int count = 0; count < start_count; ++count) {
      replace_host(survivor_, image);
      start_replica(survivor_);
      EXPECT_FALSE(run_until_commit(6s));
    }
    EXPECT_EQ(get_state(survivor_), "blocked");
    start_replica(kThird);
    EXPECT_TRUE(run_until_healthy());
  }

  const std::uint8_t survivor_ = GetParam();
  const std::uint8_t witness_ = 1 - GetParam();
};

INSTANTIATE_TEST_SUITE_P(Survivor, WitnessTest, testing::Values(0, 1));

TEST_P(WitnessTest, SurvivorsRebootInTurn) {
  for (const std::uint8_t index : {survivor_, witness_, witness_, survivor_}) {
    stop_replica(index);
    run_for(index == survivor_ ? 5s : 0s);
    start_replica(index);
    ASSERT_TRUE(run_until_commit(1s));
    run_for(1'500ms);
  }
  start_replica(kThird);
  EXPECT_TRUE(run_until_healthy());
}

TEST_P(WitnessTest, StopRightAfterAWitnessedStartNamesTheWitnessAgain) {
  stop_replica(survivor_);
  for (int start_count = 0; start_count < 3; ++start_count) {
    start_replica(survivor_);
    const std::uint64_t restart_count = get_total("witnessed_restarts");
    ASSERT_TRUE(run_until([&] { return get_total("witnessed_restarts") > restart_count; }, 1s));
    stop_replica(survivor_);
  }
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, ThirdReplicaThatReturnedDuringTheStopEndsTheNeedForAWitness) {
  stop_replica(survivor_);
  start_missing_replicas();
  ASSERT_TRUE(run_until_healthy());
  run_for(300ms);
  stop_survivor();
  kill_replica(witness_);
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(2s));
}

TEST_P(WitnessTest, ViewChangeKeepsTheWitness) {
  const std::uint64_t election_count = get_total("elections_won");
  hosts[0].input_loss_probability = 1;
  run_for(400ms);
  hosts[0].input_loss_probability = 0;
  ASSERT_TRUE(run_until([&] { return get_total("elections_won") > election_count; }, 1s));
  stop_replica(survivor_);
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, WitnessMayHaveRestartedBeforeTheStop) {
  kill_replica(witness_);
  start_replica(witness_);
  run_for(1'500ms);
  stop_replica(survivor_);
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, StartsThatReachNoPeerKeepTheWitness) {
  stop_replica(survivor_);
  isolate_replica(survivor_);
  start_replica(survivor_);
  run_for(1s);
  cut_power(survivor_);
  heal_network();
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, BothSurvivorsRestartWithTheirMarkers) {
  stop_survivor();
  get_replica(witness_).on_stop();
  kill_replica(witness_);
  start_replica(survivor_);
  run_for(1s);
  stop_survivor();
  start_replica(survivor_);
  start_replica(witness_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, OldCopyOfTheStoppedDiskDoesNotVote) {
  const MemoryDisk::Image image = stop_survivor();
  start_replica(survivor_);
  ASSERT_TRUE(run_until_commit(1s));
  expect_old_copy_to_wait(image);
}

TEST_P(WitnessTest, RestartedWitnessConfirmsNoDisk) {
  const MemoryDisk::Image image = stop_survivor();
  kill_replica(witness_);
  start_replica(witness_);
  start_replica(survivor_);
  ASSERT_TRUE(run_until_commit(1s));
  expect_old_copy_to_wait(image, /*start_count=*/3);
}

TEST_P(WitnessTest, SurvivorWithItsMarkerDoesNotVoteBeforeTheWitnessAnswers) {
  stop_survivor();
  isolate_replica(witness_);
  start_missing_replicas();
  EXPECT_FALSE(run_until_commit(2s));
  heal_network();
  EXPECT_TRUE(run_until_healthy());
}

TEST_P(WitnessTest, LostWitnessIsReplacedByAnEmptyHost) {
  stop_survivor();
  replace_host(witness_);
  start_missing_replicas();
  EXPECT_TRUE(run_until_healthy());
}

TEST_P(WitnessTest, CorruptLogIsNotConfirmed) {
  stop_replica(survivor_);
  auto names = *hosts[survivor_].disk.list_files();
  std::erase_if(names, [](const std::string& name) { return !name.ends_with(".entries"); });
  MemoryDisk::Image image = hosts[survivor_].disk.copy_image();
  for (const std::string& name : names) {
    image[name].resize(image[name].size() / 2);
  }
  replace_host(survivor_, image);
  start_replica(survivor_);
  EXPECT_FALSE(run_until_commit(2s));
}

TEST_P(WitnessTest, CrashedSurvivorContinuesWithTheThirdReplicaAlone) {
  kill_replica(survivor_);
  kill_replica(witness_);
  start_replica(survivor_);
  start_replica(kThird);
  EXPECT_TRUE(run_until_commit(2s));
}

TEST_P(WitnessTest, StopsOfAWholeGroupNameNoWitness) {
  start_replica(kThird);
  ASSERT_TRUE(run_until_healthy());
  for (const std::uint8_t index : {survivor_, witness_, kThird}) {
    stop_replica(index);
    run_for(300ms);
    EXPECT_FALSE(*hosts[index].disk.has_file("replica.witness"));
  }
}

TEST_P(WitnessTest, FirstTwoReplicasOfAStaggeredStopContinue) {
  start_replica(kThird);
  for (const Duration interval : {2s, 60s}) {
    ASSERT_TRUE(run_until_healthy());
    for (const std::uint8_t index : {kThird, survivor_, witness_}) {
      stop_with_marker(index);
      run_for(interval);
    }
    start_replica(kThird);
    start_replica(survivor_);
    EXPECT_TRUE(run_until_commit(2s));
    start_replica(witness_);
  }
}

TEST_P(WitnessTest, SurvivorRebootsLongAfterTheThirdReplicaHasStopped) {
  start_replica(kThird);
  ASSERT_TRUE(run_until_healthy());
  stop_with_marker(kThird);
  proposal_probability = 0.01;
  run_for(replication::kStoppedPeerDownTime + 1s);
  stop_replica(survivor_);
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

TEST_P(WitnessTest, EarlierStopOfACrashedThirdReplicaDelaysNoWitness) {
  start_replica(kThird);
  ASSERT_TRUE(run_until_healthy());
  stop_with_marker(kThird);
  start_replica(kThird);
  ASSERT_TRUE(run_until_healthy());
  kill_replica(kThird);
  run_for(1'500ms);
  stop_replica(survivor_);
  start_replica(survivor_);
  EXPECT_TRUE(run_until_commit(1s));
}

// The third replica has crashed. See journal/bugs/staggered_stop_needs_last_replica.md.
TEST_P(WitnessTest, KnownBugStoppedSurvivorContinuesWithTheThirdReplicaAlone) {
  stop_survivor();
  run_for(2s);
  get_replica(witness_).on_stop();
  kill_replica(witness_);
  start_replica(kThird);
  start_replica(survivor_);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(run_until_commit(10s)), "run_until_commit");
}

class EarlierRuleVersionTest : public RunningGroupTest {
 protected:
  EarlierRuleVersionTest() { genesis.rule_version = RuleVersion::kRelease040; }
};

TEST_F(EarlierRuleVersionTest, StopNamesNoWitness) {
  kill_replica(2);
  run_for(1'500ms);
  stop_replica(1);
  EXPECT_FALSE(*hosts[1].disk.has_file("replica.witness"));
}

}  // namespace
}  // namespace kestrel
