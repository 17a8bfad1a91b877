#include <gtest/gtest-spi.h>

#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::Each;

/// The parameter says whether processes end by a clean stop, which keeps the marker, or by a crash.
class MarkerTest : public RunningGroupTest, public testing::WithParamInterface<bool> {
 protected:
  using Markers = std::array<ByteBuffer, kReplicaCount>;

  MarkerTest() {
    config.replication.checkpoint_interval_bytes = UINT64_MAX;
    config.replication.durability = GetParam() ? Durability::kReplicated : Durability::kFsync;
  }

  /// Runs `while_missing` between the removal and the return of the data directories.
  void remove_directories_temporarily(const std::function<void()>& while_missing) {
    std::array<MemoryDisk::Image, kReplicaCount> images;
    for (const std::uint8_t index : {0, 1, 2}) {
      images[index] = hosts[index].disk.copy_image();
      hosts[index].disk.erase_files();
    }
    while_missing();
    for (const std::uint8_t index : {0, 1, 2}) {
      hosts[index].disk.restore_image(images[index]);
    }
  }

  void expect_blocked_start() {
    start_missing_replicas();
    run_for(500ms);
    EXPECT_THAT(get_states(), Each("blocked"));
    end_all_processes();
  }

  void end_all_processes() {
    for (const std::uint8_t index : {0, 1, 2}) {
      if (GetParam()) {
        get_replica(index).on_stop();
      }
      kill_replica(index);
    }
  }

  /// Ends the processes and changes each marker's path, as to `markers` or to a new file.
  Markers exchange_markers(const Markers& markers = {}) {
    end_all_processes();
    Markers previous_markers;
    for (const std::uint8_t index : {0, 1, 2}) {
      MemoryDisk& disk = hosts[index].disk;
      append_bytes(previous_markers[index], disk.map_marker(1).value()->get_bytes());
      disk.erase_marker();
      std::ranges::copy(markers[index],
                        disk.map_marker(markers[index].size() + 1).value()->get_bytes().begin());
    }
    return previous_markers;
  }

  /// Each replica's state machine checks its commands against every earlier commit.
  void expect_restart() {
    start_missing_replicas();
    ASSERT_TRUE(run_until_healthy(1s));
    run_for(200ms);
  }
};

TEST_P(MarkerTest, MarkerThatIsOlderThanItsDirectoryErasesNoCommit) {
  const Markers old_markers = exchange_markers();
  expect_restart();
  exchange_markers(old_markers);
  expect_restart();
}

/// Expected to fail: replication-9 in journal/bugs.
TEST_P(MarkerTest, KnownBugMarkerThatAnEarlierReleaseMadeObsoleteErasesNoCommit) {
  using replication::DurableState;
  const Markers old_markers = exchange_markers();
  expect_restart();
  const std::uint64_t committed_index = get_replica(0).get_applied_index();
  exchange_markers(old_markers);
  for (Host& host : hosts) {  // Releases before 0.2.0 never changed `log_id`.
    replication::Marker marker{host.disk};
    ASSERT_TRUE(marker.open(1 << 20));
    auto record = load_value<DurableState::Record>(marker.read_record());
    record.log_id = DurableState::read_file_record(host.disk).value().value().log_id;
    marker.write_record(to_bytes(record));
  }
  proposal_probability = 0;
  start_missing_replicas();
  run_step();
  const std::optional<LogPosition> position = get_replica(0).get_intact_position();
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(position && position->index < committed_index),
                          "committed_index");
}

TEST_P(MarkerTest, MarkerOfAProcessThatNeverVotedErasesNoLaterCommit) {
  const Markers first_markers = exchange_markers();
  start_missing_replicas();
  run_step();
  const Markers second_markers = exchange_markers(first_markers);
  expect_restart();
  exchange_markers(second_markers);
  expect_restart();
}

TEST_P(MarkerTest, DirectoriesThatAreRestoredAfterAStartWithoutThemKeepEveryCommit) {
  end_all_processes();
  remove_directories_temporarily([this] { expect_blocked_start(); });
  expect_restart();
}

TEST_P(MarkerTest, StartsWithoutDirectoriesKeepEntriesThatOnlyTheMarkersHold) {
  end_all_processes();
  config.replication.durability = Durability::kReplicated;
  expect_restart();
  for (const std::uint8_t index : {0, 1, 2}) {
    kill_replica(index);
  }
  remove_directories_temporarily([this] {
    expect_blocked_start();
    expect_blocked_start();
  });
  expect_restart();
}

TEST_P(MarkerTest, MarkersOfAnEmptyGroupWithLaterViewsDoNotDamageTheRealLogs) {
  exchange_markers();
  proposal_probability = 0;
  remove_directories_temporarily([this] {
    for (int round = 0; round < 3; ++round) {
      start_missing_replicas();
      run_for(500ms);
      EXPECT_THAT(get_states(), testing::Contains("leader"));
      end_all_processes();
    }
  });
  proposal_probability = 0.5;
  expect_restart();
}

TEST_P(MarkerTest, FilesOfAnEarlierStartWithoutDirectoriesDoNotHideALaterLoss) {
  end_all_processes();
  std::array<MemoryDisk::Image, kReplicaCount> leftovers;
  remove_directories_temporarily([&] {
    expect_blocked_start();
    leftovers = {hosts[0].disk.copy_image(), hosts[1].disk.copy_image()};
  });
  expect_restart();
  isolate_replica(2);
  run_for(500ms);
  end_all_processes();
  heal_network();
  const MemoryDisk::Image lagging_image = hosts[2].disk.copy_image();
  remove_directories_temporarily([&] {
    hosts[0].disk.restore_image(leftovers[0]);
    hosts[1].disk.restore_image(leftovers[1]);
    hosts[2].disk.restore_image(lagging_image);
    expect_blocked_start();
  });
  expect_restart();
}

using CrashedMarkerTest = MarkerTest;

TEST_P(CrashedMarkerTest, UnacknowledgedEntriesOfAnOlderMarkerAreNoLoss) {
  const auto stall_disks = [this](bool is_stalled) {
    for (Host& host : hosts) {
      host.is_disk_stalled = is_stalled;
    }
  };
  stall_disks(true);
  run_for(20ms);
  const Markers old_markers = exchange_markers();
  stall_disks(false);
  start_missing_replicas();
  run_step();
  // One replica becomes a voter, and the first entry of its view stays in its marker.
  stall_disks(true);
  for (int step = 0; step < 200; ++step) {
    run_step();
    for (Host& host : hosts) {
      host.disk.complete_next_operation(DiskQueue::kUrgent);
    }
  }
  ASSERT_EQ(get_total("group_restarts"), 1U);
  const std::uint8_t voter_index = replication::get_view_owner(get_replica(0).get_view());
  exchange_markers(old_markers);
  stall_disks(false);
  replace_host((voter_index + 1) % kReplicaCount);
  expect_restart();
}

INSTANTIATE_TEST_SUITE_P(Endings, CrashedMarkerTest, testing::Values(false));
INSTANTIATE_TEST_SUITE_P(Endings, MarkerTest, testing::Bool(),
                         [](const auto& info) { return info.param ? "CleanStop" : "Crash"; });

}  // namespace
}  // namespace kestrel
