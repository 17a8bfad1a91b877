#include "storage/crc32c.h"
#include "storage/journal_reader.h"
#include "storage/segment_format.h"
#include "storage_test_helpers.h"
#include "support/memory_disk.h"

namespace kestrel {
namespace {

using testing::HasSubstr;

class JournalTest : public testing::Test {
 protected:
  JournalTest() { reopen_journal(); }

  void reopen_journal() {
    journal_ = nullptr;
    disk_.crash_process();
    journal_ = get_value(Journal::open(disk_, options_));
  }

  void recreate_journal(std::size_t segment_bytes) {
    options_.segment_bytes = segment_bytes;
    disk_.erase_files();
    reopen_journal();
  }

  static std::string get_segment_name(int number) {
    return fmt::format("log-{:020}.segment", number);
  }

  void corrupt_payload(int segment_number, int record_ordinal) {
    disk_.corrupt_file(get_segment_name(segment_number),
                       sizeof(SegmentHeader) + record_ordinal * get_record_size(100) + 50);
  }

  MemoryDisk disk_;
  JournalOptions options_{.segment_bytes = 1'400};  // Ten records of 100 bytes.
  std::unique_ptr<Journal> journal_;
};

TEST(Crc32cTest, MatchesStandardCheckValueInOneOrTwoParts) {
  const Bytes digits = std::as_bytes(std::span{"123456789", 9});
  EXPECT_EQ(compute_crc32c(digits), 0xE3069283);
  EXPECT_EQ(compute_crc32c(digits.subspan(4), compute_crc32c(digits.first(4))), 0xE3069283);
}

TEST(SegmentFormatTest, RequiredSegmentSizeFitsTheRecord) {
  for (std::size_t size = 0; size <= kMaxJournalRecordSize; size += 1 + size / 100'000) {
    ASSERT_GE(get_footer_offset(get_required_segment_size(size)),
              sizeof(SegmentHeader) + get_record_size(size));
  }
}

TEST_F(JournalTest, RejectsIndexesOutsideItsRange) {
  append_through(*journal_, 3);
  EXPECT_THAT(get_error_message(journal_->read(0)), HasSubstr("outside the range [1, 4)"));
  EXPECT_THAT(get_error_message(journal_->read(4)), HasSubstr("outside the range [1, 4)"));
}

TEST_F(JournalTest, ReadsMoreSegmentsThanItKeepsMapped) {
  append_through(*journal_, 2'005);
  expect_records(*journal_, 1, 2'005);
  reopen_journal();
  for (std::uint64_t index = 1; index < 1'900; ++index) {
    ASSERT_EQ(read_payload(*journal_, index), make_payload(index));
  }
  append_through(*journal_, 2'020);
  expect_records(*journal_, 1, 2'020);
}

TEST_F(JournalTest, RejectsTruncationInsideARecord) {
  ASSERT_TRUE(journal_->append(make_payload(1), 8));
  EXPECT_THAT(get_error_message(journal_->truncate_suffix(3)), HasSubstr("does not end a record"));
  EXPECT_EQ(journal_->get_last_index(), 8);
}

TEST_F(JournalTest, IdenticalAppendDoesNotRestoreTruncatedSuccessors) {
  append_through(*journal_, 35);
  get_value(journal_->sync_and_wait());
  get_value(journal_->truncate_suffix(4));
  append_through(*journal_, 5);
  journal_->request_sync();
  disk_.lose_power();
  reopen_journal();
  expect_records(*journal_, 1, 5);
}

TEST_F(JournalTest, TornOverwriteDoesNotJoinANewRecordToOldOnes) {
  append_through(*journal_, 8);
  MemoryDisk::Image torn_image = disk_.copy_image();
  get_value(journal_->truncate_suffix(4));
  ASSERT_TRUE(journal_->append(make_payload(99)));
  const ByteBuffer new_content = get_value(disk_.read_file(get_segment_name(1)));
  const std::size_t written_size = sizeof(SegmentHeader) + 5 * get_record_size(100);
  std::copy_n(new_content.begin(), written_size, torn_image[get_segment_name(1)].begin());
  disk_.restore_image(torn_image);
  reopen_journal();
  EXPECT_EQ(journal_->get_last_index(), 5);
  EXPECT_EQ(read_payload(*journal_, 5), make_payload(99));
}

TEST_F(JournalTest, SegmentsThatATruncationRemovesStayRemovedWithoutASync) {
  append_through(*journal_, 35);
  get_value(journal_->sync_and_wait());
  disk_.set_manual_completion(true);
  get_value(journal_->truncate_suffix(4));
  disk_.lose_power();
  reopen_journal();
  EXPECT_LE(journal_->get_last_index(), 10);
}

TEST_F(JournalTest, RecoveryPermanentlyDiscardsRecordsAfterCorruption) {
  append_through(*journal_, 25);
  corrupt_payload(2, 3);
  reopen_journal();
  expect_records(*journal_, 1, 13);
  append_through(*journal_, 14);
  reopen_journal();
  expect_records(*journal_, 1, 14);
}

TEST_F(JournalTest, RecoverySkipsSyncedSegmentsAndReadReportsTheirCorruption) {
  append_through(*journal_, 25);
  journal_->request_sync();
  append_through(*journal_, 35);
  corrupt_payload(1, 3);
  reopen_journal();
  EXPECT_EQ(journal_->get_last_index(), 35);
  EXPECT_EQ(get_error_message(journal_->read(4)), get_segment_name(1) + " is corrupt at index 4");
  EXPECT_EQ(read_payload(*journal_, 5), make_payload(5));
}

TEST_F(JournalTest, NoCorruptByteYieldsAWrongRecord) {
  append_through(*journal_, 15);
  journal_->request_sync();
  append_through(*journal_, 25);
  const MemoryDisk::Image image = disk_.copy_image();
  for (std::size_t offset = 0; offset < 3 * options_.segment_bytes; ++offset) {
    disk_.restore_image(image);
    disk_.corrupt_file(get_segment_name(1 + offset / options_.segment_bytes),
                       offset % options_.segment_bytes);
    reopen_journal();
    ASSERT_LE(journal_->get_last_index(), 25);
    for (std::uint64_t index = 25; index > 0; --index) {
      if (journal_->read(index)) {
        ASSERT_EQ(read_payload(*journal_, index), make_payload(index)) << "offset " << offset;
      }
    }
  }
}

TEST_F(JournalTest, RefusesUnknownVersionWithoutChangingFiles) {
  const auto file = get_value(disk_.map_writable_file(get_segment_name(1)));
  write_segment_header(file->get_bytes(), {.version = 2, .number = 1});
  const MemoryDisk::Image image = disk_.copy_image();
  EXPECT_THAT(get_error_message(Journal::open(disk_, options_)),
              HasSubstr("version 2, expected 1"));
  EXPECT_EQ(disk_.copy_image(), image);
}

TEST_F(JournalTest, AppendFailsUntilTheNextSegmentIsAllocated) {
  disk_.set_manual_completion(true);
  append_through(*journal_, 20);
  EXPECT_FALSE(journal_->append(make_payload(21)));
  disk_.complete_all_operations();
  EXPECT_TRUE(journal_->append(make_payload(21)));
  expect_records(*journal_, 1, 21);
}

TEST_F(JournalTest, FullDiskIsAnErrorAndLosesNoRecord) {
  disk_.set_full(true);
  append_through(*journal_, 20);
  EXPECT_THAT(get_error_message(journal_->wait_for_space(100)), HasSubstr("No space left"));
  disk_.set_full(false);
  reopen_journal();
  expect_records(*journal_, 1, 20);
}

TEST_F(JournalTest, SyncInProgressDoesNotCoverRecordsThatReplaceTruncatedOnes) {
  disk_.set_manual_completion(true);
  append_through(*journal_, 8);
  journal_->request_sync();
  get_value(journal_->truncate_suffix(3));
  append_through(*journal_, 8);
  disk_.complete_all_operations();
  journal_->poll();
  EXPECT_EQ(journal_->get_synced_index(), 3);
}

TEST_F(JournalTest, FailedSyncIsNeverRetriedAsSuccess) {
  append_through(*journal_, 5);
  disk_.set_sync_failure(true);
  journal_->request_sync();
  disk_.set_sync_failure(false);
  EXPECT_THAT(get_error_message(journal_->sync_and_wait()), HasSubstr("Input/output error"));
  EXPECT_EQ(journal_->get_synced_index(), 0);
}

TEST_F(JournalTest, BackgroundSyncOmitsThePagesNearTheEnd) {
  recreate_journal(1 << 20);
  append_through(*journal_, 2'000);
  journal_->request_background_sync();
  const std::uint64_t expected_index = ((128 << 10) - sizeof(SegmentHeader)) / get_record_size(100);
  EXPECT_EQ(journal_->get_synced_index(), expected_index);
  disk_.lose_power();
  reopen_journal();
  expect_records(*journal_, 1, expected_index);
}

TEST_F(JournalTest, DropPrefixKeepsTheRequestedIndexAndSize) {
  append_through(*journal_, 55);
  journal_->drop_prefix(20);
  expect_records(*journal_, 11, 55);
  journal_->drop_prefix(55, 3 * options_.segment_bytes);
  reopen_journal();
  expect_records(*journal_, 31, 55);
  EXPECT_EQ(disk_.get_used_bytes(), 4 * options_.segment_bytes);
}

TEST_F(JournalTest, ReaderDetectsDroppedPrefixAfterAFailedRead) {
  append_through(*journal_, 25);
  journal_->request_sync();
  append_through(*journal_, 35);
  const auto reader = get_value(JournalReader::open(disk_, "log"));
  journal_->drop_prefix(11);
  EXPECT_FALSE(reader->read(1));
  get_value(reader->refresh());
  expect_records(*reader, 11, 35);
}

TEST_F(JournalTest, JournalsWithDifferentNamesShareADisk) {
  const auto reader = get_value(JournalReader::open(disk_, "trades"));
  const auto trades = get_value(Journal::open(disk_, {"trades", 1'400, 500}));
  append_through(*trades, 530);
  append_through(*journal_, 15);
  reopen_journal();
  get_value(reader->refresh());
  expect_records(*reader, 500, 530);
  expect_records(*journal_, 1, 15);
}

}  // namespace
}  // namespace kestrel
