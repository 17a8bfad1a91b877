#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::ElementsAre;

class HistoryTest : public RunningGroupTest {
 protected:
  /// Returns the cleanly stopped disk of replica `index` in another group with the same views.
  static MemoryDisk::Image make_foreign_image(std::uint8_t index, Duration run_time,
                                              std::uint64_t genesis_id = 0) {
    SimulatedGroup other{Durability::kReplicated, 99};
    other.genesis.id = genesis_id;
    other.start_missing_replicas();
    other.run_for(run_time);
    other.stop_replica(index);
    return other.hosts[index].disk.copy_image();
  }

  /// The foreign replica replays its own log, which the group's history must not see.
  void start_foreign_replica(std::uint8_t index, const MemoryDisk::Image& image) {
    replace_host(index, image);
    start_replica(index);
    get_chain(index).is_checked = false;
  }

  void expect_refusal_until_erased(std::uint8_t index) {
    const auto has_served = [&] { return get_replica(index).is_serving(); };
    EXPECT_FALSE(run_until(has_served, 500ms));
    EXPECT_EQ(get_state(index), "failed");
    kill_replica(index);
    start_replica(index);
    run_step();
    EXPECT_EQ(get_state(index), "failed");
    replace_host(index);
    start_replica(index);
    EXPECT_TRUE(run_until_healthy());
  }
};

TEST_F(HistoryTest, DirectoryOfAnotherGenesisIsRefusedUnchanged) {
  MemoryDisk::Image image = make_foreign_image(1, 1s, 7);
  // Each kind of file identifies its cluster by itself.
  for (const std::string removed_suffix : {".none", ".state", ".checkpoint"}) {
    std::erase_if(image, [&](const auto& file) { return file.first.ends_with(removed_suffix); });
    start_foreign_replica(1, image);
    run_for(100ms);
    EXPECT_EQ(get_state(1), "failed") << removed_suffix;
    EXPECT_TRUE(hosts[1].disk.copy_image() == image) << removed_suffix;
  }
}

TEST_F(HistoryTest, BackupWithAShorterForeignLogNeverServes) {
  start_foreign_replica(1, make_foreign_image(1, 100ms));
  expect_refusal_until_erased(1);
}

TEST_F(HistoryTest, BackupWithALongerForeignLogNeverServes) {
  start_foreign_replica(1, make_foreign_image(1, 3s));
  expect_refusal_until_erased(1);
}

TEST_F(HistoryTest, LongerForeignLogDoesNotLeadARestartedGroup) {
  for (const std::uint8_t index : {0, 1, 2}) {
    stop_replica(index);
  }
  start_foreign_replica(1, make_foreign_image(1, 3s));
  start_missing_replicas();
  expect_refusal_until_erased(1);
}

TEST_F(HistoryTest, PositionsAreCheckedAcrossViewsAndCheckpoints) {
  const HistoryPosition old_position = get_replica(1).get_history_position();
  kill_replica(0);
  run_for(1s);
  replace_host(0);
  start_replica(0);
  ASSERT_TRUE(run_until_healthy());
  const Replica& replica = get_replica(0);
  const HistoryPosition position = replica.get_history_position();
  ASSERT_NE(position.id, old_position.id);
  EXPECT_THAT(get_chain(1).history_ids, ElementsAre(old_position.id, position.id));

  const std::tuple<const char*, HistoryPosition, HistoryCheck> test_cases[] = {
      {"start of the log", {}, HistoryCheck::kContained},
      {"trimmed entry", old_position, HistoryCheck::kContained},
      {"last entry", position, HistoryCheck::kContained},
      {"next entry", {position.id, position.index + 1}, HistoryCheck::kUnknown},
      {"later view", {HistoryId{2}, position.index + 1}, HistoryCheck::kUnknown},
      {"other id", {HistoryId{2}, position.index}, HistoryCheck::kForeign},
      {"ended history", {old_position.id, position.index + 1}, HistoryCheck::kForeign}};
  for (const auto& [name, presented_position, expected_check] : test_cases) {
    EXPECT_EQ(replica.check_history(presented_position), expected_check) << name;
  }
}

TEST_F(HistoryTest, ReportedDivergenceStopsApplyingAndSurvivesARestart) {
  get_replica(2).stop_on_divergence("test");
  const std::uint64_t command_count = get_chain(2).get_command_count();
  run_for(100ms);
  EXPECT_EQ(get_chain(2).get_command_count(), command_count);
  expect_refusal_until_erased(2);
}

}  // namespace
}  // namespace kestrel
