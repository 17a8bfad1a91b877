// The replicas share a disk, so each error affects all three. HashChain fails a test in which a
// committed command is lost.

#include "replication/log_segment.h"
#include "running_group_test.h"

namespace kestrel {
namespace {

using testing::Contains;
using testing::Each;

enum class StopKind : std::uint8_t { kCrash, kCleanStop, kPowerLoss };
constexpr std::array kStopKinds{StopKind::kCrash, StopKind::kCleanStop, StopKind::kPowerLoss};

/// Uses fsync mode, in which it survives every kind of stop.
class SharedDiskGroup : public SimulatedGroup {
 public:
  SharedDiskGroup() : SimulatedGroup{Durability::kFsync} {
    start_missing_replicas();
    run_for(600ms);
    EXPECT_GE(get_total("checkpoints"), 2 * kReplicaCount);
  }

  void stop_replicas(StopKind kind) {
    for (const std::uint8_t index : {0, 1, 2}) {
      if (kind == StopKind::kCleanStop) {
        stop_replica(index);
      } else {
        kind == StopKind::kCrash ? kill_replica(index) : cut_power(index);
      }
    }
  }

  void set_read_failure(bool should_fail) {
    for (Host& host : hosts) {
      host.disk.set_read_failure(should_fail);
    }
  }

  std::string find_last_segment(std::uint8_t index) {
    const auto& names = replication::kSegmentNames;
    return names.format_name(names.list_numbers(hosts[index].disk).value().back());
  }

  [[nodiscard]] std::vector<std::string> get_states() const {
    return {get_state(0), get_state(1), get_state(2)};
  }
};

TEST(IoErrorTest, StartsWhoseReadsFailChangeNoFileAndContinueOnceReadsWork) {
  for (const StopKind kind : kStopKinds) {
    SharedDiskGroup group;
    group.stop_replicas(kind);
    const MemoryDisk::Image image = group.hosts[0].disk.copy_image();
    group.set_read_failure(true);
    group.start_missing_replicas();
    group.run_for(2s);
    group.stop_replicas(StopKind::kCrash);
    group.start_missing_replicas();
    group.run_for(2s);
    EXPECT_THAT(group.get_states(), Each("failed"));
    EXPECT_TRUE(group.hosts[0].disk.copy_image() == image);
    group.set_read_failure(false);
    EXPECT_TRUE(group.run_until_healthy(2s));
    EXPECT_EQ(group.get_total("installed_checkpoints"), 0);
  }
}

TEST(IoErrorTest, RunningReplicasWhoseReplayFailsRejoinOnceReadsWork) {
  SharedDiskGroup group;
  group.stop_replicas(StopKind::kCrash);
  group.start_missing_replicas();
  for (const std::uint8_t index : {0, 1, 2}) {
    group.get_replica(index).set_apply_paused(true);
  }
  group.run_for(10ms);
  group.set_read_failure(true);
  for (const std::uint8_t index : {0, 1, 2}) {
    ASSERT_TRUE(group.get_replica(index).is_open());
    group.get_replica(index).set_apply_paused(false);
  }
  group.run_for(2s);
  EXPECT_THAT(group.get_states(), Contains("failed"));
  EXPECT_LE(group.get_total("failures"), kReplicaCount);
  group.set_read_failure(false);
  EXPECT_TRUE(group.run_until_healthy(2s));
}

TEST(IoErrorTest, RunningReplicaWhoseTruncationFailsRejoinsOnceReadsWork) {
  SimulatedGroup group;
  group.config.replication.checkpoint_interval_bytes = 64 << 20;
  group.start_missing_replicas();
  group.run_for(200ms);
  group.isolate_replica(0);
  group.run_for(500ms);
  // A restart leaves the uncommitted entries only in the files.
  group.kill_replica(0);
  group.start_replica(0);
  group.run_for(200ms);
  group.hosts[0].disk.set_read_failure(true);
  group.heal_network();
  group.run_for(1s);
  EXPECT_EQ(group.get_state(0), "failed");
  EXPECT_EQ(group.get_total("truncations"), 0);
  EXPECT_TRUE(group.run_until_commit(10ms));
  group.hosts[0].disk.set_read_failure(false);
  EXPECT_TRUE(group.run_until_healthy(3s));
  EXPECT_EQ(group.get_total("truncations"), 1);
}

TEST(IoErrorTest, NewLeaderThatCannotReadAnUncommittedEntryRejoinsOnceReadsWork) {
  SimulatedGroup group;
  group.config.replication.checkpoint_interval_bytes = 64 << 20;
  group.start_missing_replicas();
  group.run_for(200ms);
  group.isolate_replica(0);
  group.run_for(20ms);
  for (const std::uint8_t index : {0, 1, 2}) {
    group.kill_replica(index);
  }
  group.heal_network();
  // A restart leaves the uncommitted entries only in the files.
  group.start_replica(0);
  group.run_for(200ms);
  ASSERT_EQ(group.get_total("failures"), 0);
  group.hosts[0].disk.set_read_failure(true);
  group.start_replica(2);
  ASSERT_TRUE(group.run_until([&] { return group.get_state(0) == "failed"; }, 2s));
  group.hosts[0].disk.set_read_failure(false);
  group.start_replica(1);
  EXPECT_TRUE(group.run_until_healthy(3s));
  EXPECT_EQ(group.get_total("recoveries"), 0);
}

TEST(IoErrorTest, StartContinuesAfterAnyOneCallFails) {
  for (const StopKind kind : kStopKinds) {
    SharedDiskGroup group;
    group.stop_replicas(kind);
    const MemoryDisk::Image image = group.hosts[0].disk.copy_image();
    bool has_failed_call = true;
    for (std::size_t skipped_count = 0; has_failed_call; ++skipped_count) {
      group.replace_host(0, image);
      group.start_replica(0);
      MemoryDisk& disk = group.hosts[0].disk;
      const std::size_t failing_call = disk.get_call_count() + skipped_count;
      disk.fail_calls(skipped_count);
      EXPECT_TRUE(group.run_until([&] { return group.get_replica(0).is_open(); }, 1s))
          << "skipped_count " << skipped_count;
      has_failed_call = disk.get_call_count() > failing_call;
      group.kill_replica(0);
    }
  }
}

TEST(IoErrorTest, FailedFirstListingDiffersFromARefusedDirectory) {
  SharedDiskGroup group;
  group.kill_replica(0);
  group.hosts[0].disk.fail_calls(0);
  group.start_replica(0);
  EXPECT_TRUE(group.get_replica(0).is_directory_unreadable());
  group.replace_host(0, group.hosts[1].disk.copy_image());
  group.start_replica(0);
  EXPECT_FALSE(group.get_replica(0).check_directory());
  EXPECT_FALSE(group.get_replica(0).is_directory_unreadable());
}

TEST(IoErrorTest, UnreadableSectorsAfterTheSyncedEntriesLoseNothing) {
  SharedDiskGroup group;
  group.stop_replicas(StopKind::kCrash);
  for (const std::uint8_t index : {0, 1, 2}) {
    MemoryDisk& disk = group.hosts[index].disk;
    const FilePointer file = disk.open_writable_file(group.find_last_segment(index)).value();
    const std::uint64_t size = file->get_size().value() + 1024;
    ASSERT_TRUE(file->resize(size));
    disk.add_bad_sector(group.find_last_segment(index), size - 1);
  }
  group.start_missing_replicas();
  EXPECT_TRUE(group.run_until_healthy(1s));
  EXPECT_EQ(group.get_total("recoveries"), 0);
}

TEST(IoErrorTest, BadSectorIsDiscardedOnlyOnceBothPeersHaveAnswered) {
  for (const StopKind kind : kStopKinds) {
    SharedDiskGroup group;
    group.stop_replicas(kind);
    MemoryDisk& disk = group.hosts[2].disk;
    disk.add_bad_sector(group.find_last_segment(2), 0);
    const MemoryDisk::Image image = disk.copy_image();
    group.start_replica(1);
    group.start_replica(2);
    group.run_for(2s);
    EXPECT_TRUE(disk.copy_image() == image);
    group.start_replica(0);
    EXPECT_TRUE(group.run_until_healthy(3s));
  }
}

TEST(IoErrorTest, TwoReplicasWithBadSectorsRecoverFromTheLeader) {
  SharedDiskGroup group;
  ASSERT_TRUE(group.get_replica(0).is_leader());
  for (const std::uint8_t index : {1, 2}) {
    group.kill_replica(index);
    group.hosts[index].disk.add_bad_sector(group.find_last_segment(index), 0);
  }
  group.start_missing_replicas();
  EXPECT_TRUE(group.run_until_healthy(3s));
}

TEST(IoErrorTest, NewGroupStartsAlthoughOneReplicaHasABadSector) {
  for (const char* name : {"replica.state", "log-00000000000000000001.entries"}) {
    SimulatedGroup group{Durability::kFsync};
    group.start_replica(0);
    group.run_for(10ms);
    group.cut_power(0);
    group.hosts[0].disk.add_bad_sector(name, 0);
    group.start_missing_replicas();
    EXPECT_TRUE(group.run_until_healthy(3s)) << name;
  }
}

TEST(IoErrorTest, UnreadableOnlyCopyIsKeptBesideTwoEmptyDisks) {
  SharedDiskGroup group;
  group.stop_replicas(StopKind::kPowerLoss);
  const MemoryDisk::Image image = group.hosts[0].disk.copy_image();
  group.replace_host(1);
  group.replace_host(2);
  group.hosts[0].disk.set_read_failure(true);
  group.start_missing_replicas();
  group.run_for(3s);
  EXPECT_TRUE(group.hosts[0].disk.copy_image() == image);
}

/// The calls are those of a start, and of the first appends.
TEST(IoErrorTest, NoFailedCallLosesACommit) {
  constexpr std::size_t kCallCount = 90;
  for (const StopKind kind : kStopKinds) {
    SharedDiskGroup group;
    // The third failure also defeats the second attempt of a read.
    for (const std::size_t failure_count : {1, 3}) {
      for (std::size_t call_index = 0; call_index < kCallCount; ++call_index) {
        SCOPED_TRACE(fmt::format("stop {}, {} failures from call {}", to_underlying(kind),
                                 failure_count, call_index));
        group.stop_replicas(kind);
        for (SimulatedGroup::Host& host : group.hosts) {
          host.disk.fail_calls(call_index, failure_count);
        }
        group.start_missing_replicas();
        std::ignore = group.run_until_healthy(150ms);
        group.stop_replicas(StopKind::kCrash);
        for (SimulatedGroup::Host& host : group.hosts) {
          host.disk.fail_calls(0, 0);
        }
        group.start_missing_replicas();
        ASSERT_TRUE(group.run_until_healthy(2s));
        ASSERT_FALSE(testing::Test::HasFailure());
      }
    }
  }
}

}  // namespace
}  // namespace kestrel
