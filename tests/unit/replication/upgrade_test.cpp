#include <gmock/gmock.h>

#include "replication/committed_log_reader.h"
#include "replication/log_replay.h"
#include "simulated_group.h"

// These tests write format 1 by hand. tests/cluster/test_stored_data.py opens files that the
// release itself wrote.

namespace kestrel {
namespace {

using replication::Integrity;

constexpr std::uint64_t kEntriesPerSegment = 40;

void append_fields(ByteBuffer& buffer, const auto&... fields) {
  (append_value(buffer, fields), ...);
}

std::uint32_t seal_block(ByteBuffer& buffer, std::size_t offset) {
  const std::uint32_t checksum = compute_crc32c(Bytes{buffer}.subspan(offset + 4));
  std::memcpy(&buffer[offset], &checksum, sizeof(checksum));
  return checksum;
}

/// One replica's directory. Entry i holds the command i, and is committed by entry i + 5.
struct V1Directory {
  std::uint8_t replica_index = 0;
  std::uint64_t checkpoint_index = 0;
  std::uint64_t last_index = 0;

  static WallTime get_time(std::uint64_t index) { return WallTime{index * 1us}; }

  [[nodiscard]] ByteBuffer encode_record(Integrity integrity, std::uint64_t marked_index) const {
    ByteBuffer record;
    append_fields(record, std::array<std::uint64_t, 5>{77, 1, 1, marked_index > 0, marked_index},
                  make_sequencer_node(replica_index), std::uint8_t{0}, integrity, Flag{false},
                  std::uint8_t{1});
    return record;
  }

  void add_segments(MemoryDisk::Image& image) const {
    std::uint32_t checksum = 0;
    for (std::uint64_t index = 1; index <= last_index; ++index) {
      const std::uint64_t number = (index - 1) / kEntriesPerSegment + 1;
      ByteBuffer& segment = image[fmt::format("log-{:020}.segment", number)];
      if (segment.empty()) {
        append_fields(segment, 0U, 1U, std::to_array({'K', 'S', 'T', 'R', 'J', 'R', 'N', 'L'}),
                      number, number - 1, index, index - 1, checksum, 4096U);
        seal_block(segment, 0);
      }
      const std::size_t offset = segment.size();
      const std::uint64_t commit_index = std::max<std::uint64_t>(index, 5) - 5;
      append_fields(segment, 0U, checksum, index, 1U, 44U, std::uint64_t{1}, commit_index,
                    get_time(index), std::uint64_t{44}, 8U, index);
      checksum = seal_block(segment, offset);
      append_value(segment, 0U);
    }
  }

  void add_checkpoint(MemoryDisk::Image& image) const {
    CommitHistory history;
    HashChain chain{history};
    for (std::uint64_t index = 1; index <= checkpoint_index; ++index) {
      chain.apply_v1_command(to_bytes(index), get_time(index));
    }
    ByteBuffer payload;
    append_value(payload, std::array<std::uint64_t, 3>{1, checkpoint_index, 0});
    append_bytes(payload, serialize_state(chain));
    image[fmt::format("state-{:020}.checkpoint", checkpoint_index)] =
        encode_checksummed_file(1, payload);
  }

  /// After a crash, only the marker shows that the log is whole.
  void write_to(MemoryDisk& disk, bool has_crashed) const {
    MemoryDisk::Image image;
    add_segments(image);
    if (checkpoint_index > 0) {
      add_checkpoint(image);
    }
    image["replica.state"] =
        encode_checksummed_file(1, has_crashed ? encode_record(Integrity::kUnsynced, 0)
                                               : encode_record(Integrity::kSynced, last_index));
    disk.restore_image(image);
    if (has_crashed) {
      const ByteBuffer record = encode_record(Integrity::kIntact, last_index);
      ByteBuffer marker;
      append_fields(marker, 1U, std::array<std::byte, 60>{}, record.size());
      append_bytes(marker, record);
      std::ranges::copy(marker, disk.map_marker(kMarkerHeaderSize).value()->get_bytes().begin());
    }
  }
};

/// The replicas differ in their checkpoints and in their last entries.
class V1Group : public SimulatedGroup {
 public:
  static constexpr std::uint64_t kLastIndex = 200;

  explicit V1Group(bool has_crashed) {
    HashChain chain{history};
    for (std::uint64_t index = 1; index <= kLastIndex; ++index) {
      chain.apply_v1_command(to_bytes(index), V1Directory::get_time(index));
    }
    for (const V1Directory& directory :
         {V1Directory{0, 120, kLastIndex}, V1Directory{1, 0, kLastIndex}, V1Directory{2, 30, 90}}) {
      directory.write_to(hosts[directory.replica_index].disk, has_crashed);
    }
  }

  void expect_upgrade() {
    start_missing_replicas();
    ASSERT_TRUE(run_until_healthy(1s));
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      EXPECT_EQ(get_chain(index).upgrade_count, 1);
      EXPECT_THAT(*hosts[index].disk.list_files(), Not(Contains(testing::EndsWith(".segment"))));
    }
    run_for(1s);
    EXPECT_GT(get_total("digest_matches"), 0);
    EXPECT_EQ(get_total("digest_mismatches"), 0);
  }
};

TEST(UpgradeTest, CleanlyStoppedGroupKeepsEveryEntry) { V1Group{false}.expect_upgrade(); }

TEST(UpgradeTest, MarkersOfFormat1ProveThatACrashedGroupIsIntact) {
  V1Group group{true};
  group.expect_upgrade();
  EXPECT_EQ(group.get_total("recoveries") + group.get_total("group_restarts"), 0);
}

/// Releases without RuleVersion::kRelease040 read versions 1 to 4.
TEST(UpgradeTest, StateFileExcludesEarlierReleasesBeforeTheFirstNewEntry) {
  V1Group group{false};
  const auto is_readable = [&] {
    return read_checksummed_file(group.hosts[0].disk, "replica.state", {1, 4}).has_value();
  };
  ASSERT_TRUE(is_readable());
  group.start_replica(0);
  group.run_step();
  ASSERT_EQ(group.get_replica(0).get_log().get_last_index(), V1Group::kLastIndex);
  EXPECT_FALSE(is_readable());
  group.expect_upgrade();
  group.stop_replica(0);
  EXPECT_FALSE(is_readable());
}

TEST(UpgradeTest, StateFileOfAnUnknownVersionIsRefusedWithoutAWrite) {
  V1Group group{false};
  group.expect_upgrade();
  group.stop_replica(0);
  MemoryDisk& disk = group.hosts[0].disk;
  MemoryDisk::Image image = disk.copy_image();
  image["replica.state"] = encode_checksummed_file(99, {});
  disk.restore_image(image);
  group.start_replica(0);
  group.run_for(100ms);
  EXPECT_EQ(group.get_state(0), "failed");
  EXPECT_TRUE(disk.copy_image() == image);

  const auto expect_refusal = [](const auto& result) {
    ASSERT_FALSE(result.has_value());
    EXPECT_EQ(result.error().message, "replica.state has format version 99, expected 5");
  };
  expect_refusal(CommittedLogReader::open(disk));
  expect_refusal(summarize_log(disk, false));
}

TEST(UpgradeTest, EmptyReplicaGetsACheckpointOfFormat1) {
  V1Group group{false};
  V1Directory{1, 100, V1Group::kLastIndex}.write_to(group.hosts[1].disk, false);
  group.replace_host(2);
  group.expect_upgrade();
  EXPECT_EQ(group.get_total("installed_checkpoints"), 1);
}

TEST(UpgradeTest, SurvivesACrashOrPowerLossAtEachDiskOperation) {
  for (const bool has_crashed : {false, true}) {
    bool is_interrupted = true;
    std::size_t operation_count = 0;
    for (; is_interrupted && !HasFailure(); ++operation_count) {
      SCOPED_TRACE(operation_count);
      V1Group group{has_crashed};
      for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
        group.hosts[index].disk.fail_after_operations(operation_count);
      }
      group.start_missing_replicas();
      group.run_step();
      is_interrupted = group.get_total("failures") > 0;
      for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
        has_crashed ? group.kill_replica(index) : group.cut_power(index, PowerLossMode::kTear);
      }
      group.expect_upgrade();
    }
    EXPECT_GT(operation_count, 20);
  }
}

TEST(UpgradeTest, ContinuesWithoutARestartOnceAFullDiskHasSpace) {
  V1Group group{false};
  group.hosts[0].disk.set_full(true);
  group.start_missing_replicas();
  group.run_for(500ms);
  ASSERT_EQ(group.get_state(0), "failed");
  group.hosts[0].disk.set_full(false);
  group.expect_upgrade();
}

TEST(UpgradeTest, ToolsReadADirectoryThatWasNotUpgraded) {
  V1Group group{false};
  MemoryDisk& disk = group.hosts[0].disk;
  EXPECT_EQ(summarize_log(disk, true).value().value().last_index, V1Group::kLastIndex);

  HashChain chain{group.history};
  ASSERT_TRUE(replay_stored_log(disk, chain));
  EXPECT_EQ(chain.get_command_count(), V1Group::kLastIndex);
  EXPECT_EQ(chain.upgrade_count, 1);

  auto reader = CommittedLogReader::open(disk).value();
  while (const auto entry = reader.read_next_entry().value()) {
    Bytes commands = entry->command.body;
    EXPECT_EQ(load_value<std::uint64_t>(consume_v1_command(commands).value()), entry->index);
  }
  EXPECT_EQ(reader.get_next_index(), V1Group::kLastIndex - 4);
}

}  // namespace
}  // namespace kestrel
