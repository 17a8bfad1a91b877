#include "storage/journal_reader.h"
#include "storage/segment_format.h"
#include "storage_test_helpers.h"
#include "support/memory_disk.h"

namespace kestrel {
namespace {

using testing::EndsWith;

class JournalVerificationTest : public testing::Test {
 protected:
  static std::size_t get_record_offset(std::uint64_t index) {
    return sizeof(SegmentHeader) + ((index - 1) * get_record_size(100));
  }

  std::string verify_journal() {
    return get_error_message(get_value(JournalReader::open(disk_, "log"))->verify_range());
  }

  void zero_bytes(std::size_t offset, std::size_t size) {
    const auto file = get_value(disk_.map_writable_file(file_name_));
    std::ranges::fill(file->get_bytes().subspan(offset, size), std::byte{0});
  }

  MemoryDisk disk_;
  std::unique_ptr<Journal> journal_ =
      get_value(Journal::open(disk_, {.name = "log", .segment_bytes = 1024}));
  std::string file_name_ = std::ranges::min(get_value(disk_.list_files()));
};

TEST_F(JournalVerificationTest, DetectsCorruptionOfEachByteInTheNewestSegment) {
  append_through(*journal_, 5, 104);  // This payload size needs no padding.
  const auto image = disk_.copy_image();
  for (std::size_t offset = 0; offset < get_record_offset(6); ++offset) {
    disk_.restore_image(image);
    ASSERT_EQ(verify_journal(), "no error");
    disk_.corrupt_file(file_name_, offset);
    ASSERT_THAT(verify_journal(), testing::HasSubstr("corrupt")) << "offset " << offset;
  }
}

TEST_F(JournalVerificationTest, DetectsZeroedRecordBeforeAnIntactRecord) {
  append_through(*journal_, 5);
  zero_bytes(get_record_offset(3), get_record_size(100));
  EXPECT_THAT(verify_journal(), EndsWith("is corrupt at index 3"));
}

TEST_F(JournalVerificationTest, DetectsZeroedRecordBeforeALaterSegment) {
  append_through(*journal_, 10);
  zero_bytes(get_record_offset(7), get_record_size(100));
  EXPECT_THAT(verify_journal(), EndsWith("is corrupt at index 7"));
}

TEST_F(JournalVerificationTest, AcceptsAnInterruptedAppend) {
  append_through(*journal_, 5);
  zero_bytes(get_record_offset(5), sizeof(RecordHeader::checksum));
  EXPECT_EQ(verify_journal(), "no error");
}

TEST_F(JournalVerificationTest, AcceptsAppendsAndRolloversAfterOpening) {
  for (std::uint64_t last_index = 2; last_index <= 20; last_index += 2) {
    const auto reader = get_value(JournalReader::open(disk_, "log"));
    append_through(*journal_, last_index);
    EXPECT_EQ(get_error_message(reader->verify_range()), "no error");
  }
}

}  // namespace
}  // namespace kestrel
