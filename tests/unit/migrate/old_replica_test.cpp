#include "migrate/old_replica.h"

#include <gtest/gtest.h>

#include <fstream>

#include "storage/crc32c.h"
#include "storage/marker_file.h"
#include "support/memory_disk.h"
#include "support/scratch_files.h"

// These tests write format 1 by hand. tests/cluster/test_migration.py opens files that the release
// itself wrote.

namespace kestrel::migrate {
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

ByteBuffer encode_record(Integrity integrity, std::uint64_t last_index, std::uint64_t log_id = 77) {
  ByteBuffer record;
  append_fields(record, std::array<std::uint64_t, 5>{log_id, 1, 1, last_index > 0, last_index},
                make_sequencer_node(), std::uint8_t{0}, integrity, Flag{false}, std::uint8_t{1});
  return record;
}

class OldReplicaTest : public ScratchFilesTest {
 protected:
  static constexpr std::uint64_t kLastIndex = 200;

  OldReplicaTest() {
    std::uint32_t checksum = 0;
    for (std::uint64_t index = 1; index <= kLastIndex; ++index) {
      const std::uint64_t number = (index - 1) / kEntriesPerSegment + 1;
      ByteBuffer& segment = files_[fmt::format("log-{:020}.segment", number)];
      if (segment.empty()) {
        append_fields(segment, 0U, 1U, std::to_array({'K', 'S', 'T', 'R', 'J', 'R', 'N', 'L'}),
                      number, number - 1, index, index - 1, checksum, 4096U);
        seal_block(segment, 0);
      }
      const std::size_t offset = segment.size();
      const std::uint64_t commit_index = std::max<std::uint64_t>(index, 5) - 5;
      append_fields(segment, 0U, checksum, index, 1U, 44U, std::uint64_t{1}, commit_index,
                    WallTime{}, std::uint64_t{44}, 8U, index);
      checksum = seal_block(segment, offset);
      append_value(segment, 0U);
    }
  }

  void write_marker(const ByteBuffer& record) const {
    const MarkerPointer marker = map_marker_file(marker_path_, kMarkerHeaderSize).value();
    const MutableBytes bytes = marker->get_bytes();
    std::ranges::copy(to_bytes(1U), bytes.begin());
    std::ranges::copy(to_bytes(record.size()), bytes.begin() + 64);
    std::ranges::copy(record, bytes.begin() + 72);
    std::filesystem::resize_file(marker_path_, 320);
  }

  replication::Status assess_status(const ByteBuffer& record) {
    files_[kStateFileName] = encode_checksummed_file(1, record);
    for (const auto& [name, bytes] : files_) {
      std::ofstream{directory_ / name}.write(reinterpret_cast<const char*>(bytes.data()),
                                             std::ssize(bytes));
    }
    EXPECT_TRUE(has_v1_data(directory_));
    return OldReplica::open(directory_, {}).value().assess_status(marker_path_);
  }

  MemoryDisk::Image files_;
  std::filesystem::path marker_path_ = directory_ / "marker";
};

TEST_F(OldReplicaTest, CleanStopIsWholeOnlyWithItsLastEntry) {
  const replication::Status status = assess_status(encode_record(Integrity::kSynced, kLastIndex));
  EXPECT_EQ(status.integrity, Integrity::kClosed);
  EXPECT_EQ(status.last_position, (LogPosition{1, kLastIndex}));
  EXPECT_EQ(assess_status(encode_record(Integrity::kSynced, kLastIndex + 1)).integrity,
            Integrity::kDamaged);
}

TEST_F(OldReplicaTest, OnlyItsOwnMarkerProvesThatACrashedReplicaIsIntact) {
  const ByteBuffer record = encode_record(Integrity::kUnsynced, 0);
  EXPECT_EQ(assess_status(record).integrity, Integrity::kUnsynced);
  write_marker(encode_record(Integrity::kIntact, kLastIndex, 78));
  EXPECT_EQ(assess_status(record).integrity, Integrity::kUnsynced);
  write_marker(encode_record(Integrity::kIntact, kLastIndex));
  EXPECT_EQ(assess_status(record).integrity, Integrity::kIntact);
  write_marker(encode_record(Integrity::kIntact, kLastIndex + 1));
  EXPECT_EQ(assess_status(record).integrity, Integrity::kDamaged);
}

TEST_F(OldReplicaTest, CorruptSyncedEntryEndsTheLogAndIsADamage) {
  files_.at(kV1SegmentNames.format_name(3))[100] ^= std::byte{1};
  const replication::Status status = assess_status(encode_record(Integrity::kSynced, 0));
  EXPECT_EQ(status.integrity, Integrity::kDamaged);
  EXPECT_EQ(status.last_position.index, 2 * kEntriesPerSegment);
}

}  // namespace
}  // namespace kestrel::migrate
