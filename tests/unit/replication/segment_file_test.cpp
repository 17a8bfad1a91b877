#include "replication/segment_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "replication/log_replay.h"
#include "replication/log_segment.h"
#include "support/memory_disk.h"
#include "wire/order_messages.h"

namespace kestrel::replication {
namespace {

/// Entries as an engine logs them, with a share of contexts, batches and arbitrary bodies.
class TestLog {
 public:
  explicit TestLog(std::uint64_t seed) : random_{seed} {}

  void append_entries(std::size_t count, unsigned unusual_percent) {
    for (; count > 0; --count) {
      const bool is_unusual = random_() % 100 < unusual_percent;
      if (cursors.size() == 1 || (is_unusual && random_() % 4 == 0)) {
        const LogContext context{.view = cursors.size(), .history_id = HistoryId{random_() | 1}};
        append_entry(kContextTag, to_bytes(context), 0);
        continue;
      }
      ByteBuffer body;
      for (std::size_t index = is_unusual ? random_() % 5 : 1; index > 0; --index) {
        append_request(body);
      }
      for (std::size_t index = is_unusual ? random_() % 300 : 0; index > 0; --index) {
        body.push_back(static_cast<std::byte>(random_()));
      }
      append_entry(random_() % 9, body, cursors.back().time_offset.count() + random_() % 2000);
    }
  }

  void truncate_suffix(std::uint64_t last_index) {
    cursors.resize(last_index + 1);
    bytes.resize(cursors.back().offset);
  }

  [[nodiscard]] Bytes get_bytes(std::uint64_t after_index, std::uint64_t last_index) const {
    return Bytes{bytes}.first(cursors[last_index].offset).subspan(cursors[after_index].offset);
  }

  ByteBuffer bytes;
  std::vector<LogCursor> cursors{LogCursor{}};  // By index.

 private:
  void append_request(ByteBuffer& body) {
    const AccountId account_id{static_cast<std::uint32_t>(random_() % 40'000)};
    const OrderId order_id{static_cast<std::uint32_t>(random_() % 1'000'000)};
    const Price price{static_cast<std::uint32_t>(random_() % 5'000'000)};
    if (random_() % 3 == 0) {
      append_value(body, CancelRequest{.account_id = account_id, .order_id = order_id});
    } else {
      append_value(body, EnterRequest{.account_id = account_id,
                                      .order_id = order_id,
                                      .price = price,
                                      .reserve_price = price});
    }
  }

  void append_entry(CommandTag tag, Bytes body, std::uint32_t time_offset_ns) {
    LogCursor cursor = cursors.back();
    bytes.resize(bytes.size() + sizeof(EntryHeader));
    append_bytes(bytes, body);
    cursor.advance(seal_entry(MutableBytes{bytes}.subspan(cursor.offset), cursor.get_position(),
                              tag, time_offset_ns));
    cursors.push_back(cursor);
  }

  std::mt19937_64 random_;
};

ByteBuffer encode_log(const TestLog& log, std::size_t split_offset = 0) {
  ByteBuffer encoding;
  const Bytes bytes = log.bytes;
  const auto run = EntryEncoder{}.encode_entries(
      {bytes.first(split_offset), bytes.subspan(split_offset)}, {}, encoding);
  EXPECT_EQ(run.size, bytes.size());
  EXPECT_EQ(run.end, log.cursors.back().get_position());
  return encoding;
}

TEST(EntryCodecTest, RestoresAnyEntries) {
  EntryDecoder decoder;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    TestLog log{seed};
    log.append_entries(1 + seed * seed % 500, seed % 5 * 25);
    const ByteBuffer encoding = encode_log(log, seed * 977 % log.bytes.size());
    EXPECT_LE(encoding.size(), log.bytes.size());
    ByteBuffer decoded;
    ASSERT_TRUE(decoder.decode_entries(encoding, log.bytes.size(), {}, decoded)) << seed;
    ASSERT_EQ(decoded, log.bytes) << seed;
  }
}

TEST(EntryCodecTest, OrdersTakeLessThanAThirdOfTheirSize) {
  TestLog log{1};
  log.append_entries(2500, 0);
  EXPECT_LT(encode_log(log).size(), log.bytes.size() / 3);
}

TEST(EntryCodecTest, NoFlippedBitYieldsOtherEntries) {
  TestLog log{1};
  log.append_entries(150, 5);
  ByteBuffer encoding = encode_log(log);
  EntryDecoder decoder;
  for (std::size_t bit = 0; bit < 8 * encoding.size(); ++bit) {
    encoding[bit / 8] ^= std::byte{1} << bit % 8;
    ByteBuffer decoded;
    const bool is_intact = decoder.decode_entries(encoding, log.bytes.size(), {}, decoded);
    ASSERT_EQ(decoded, is_intact ? log.bytes : ByteBuffer{}) << "bit " << bit;
    encoding[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

TEST(EntryCodecTest, EntryThatWasCorruptInMemoryGetsNoValidChecksum) {
  TestLog log{1};
  log.append_entries(150, 0);
  log.bytes[log.cursors[70].offset - 5] ^= std::byte{1};
  ByteBuffer decoded;
  EXPECT_FALSE(EntryDecoder{}.decode_entries(encode_log(log), log.bytes.size(), {}, decoded));
}

/// One segment of several frames.
class SegmentFileTest : public testing::Test {
 protected:
  SegmentFileTest() {
    log_.append_entries(kEntryCount, 3);
    for (std::uint64_t index = 0; index < kEntryCount; index += 10'000) {
      write_entries(index, index + 10'000, index == 0);
    }
  }

  void write_entries(std::uint64_t after_index, std::uint64_t last_index, bool is_rewind) {
    ASSERT_TRUE(writer_.write({.previous = log_.cursors[after_index],
                               .parts = {log_.get_bytes(after_index, last_index)},
                               .is_rewind = is_rewind,
                               .should_sync = true}));
  }

  static ByteBuffer read_to_end(LogScanner& scanner) {
    ByteBuffer entries;
    for (Bytes block; !(block = scanner.read_block().value()).empty();) {
      append_bytes(entries, block);
    }
    return entries;
  }

  LogScanner open_scanner() { return LogScanner::open(disk_, 0).value().value(); }

  static constexpr std::uint64_t kEntryCount = 200'000;

  MemoryDisk disk_{1};
  TestLog log_{1};
  SegmentWriter writer_{disk_, false};
};

TEST_F(SegmentFileTest, ReadsFromAnyEntry) {
  ASSERT_GT(disk_.copy_image().begin()->second.size(), 3 << 20);
  for (std::uint64_t index = 0; index < kEntryCount; index += index % 7 == 0 ? 10'000 : 4'999) {
    const auto entries = read_segment_block(disk_, {}, log_.cursors[index], log_.bytes.size());
    ASSERT_TRUE(entries) << entries.error().message;
    ASSERT_TRUE(
        std::ranges::equal(*entries, log_.get_bytes(index, kEntryCount).first(entries->size())));
  }
}

TEST_F(SegmentFileTest, ReadEndsAtTheGivenOffset) {
  const auto entries = read_segment_block(disk_, {}, log_.cursors[5], log_.cursors[9].offset);
  EXPECT_TRUE(std::ranges::equal(entries.value(), log_.get_bytes(5, 9)));
}

TEST_F(SegmentFileTest, TruncatesWithinAnyBlock) {
  for (const std::uint64_t last_index : {190'000, 150'001, 150'000, 61'234, 1, 0}) {
    LogScanner tailing_scanner = open_scanner();
    read_to_end(tailing_scanner);
    EXPECT_TRUE(tailing_scanner.has_read_current_entries());

    log_.truncate_suffix(last_index);
    log_.append_entries(5'000, 3);
    write_entries(last_index, last_index + 5'000, true);
    EXPECT_FALSE(tailing_scanner.has_read_current_entries());
    ASSERT_TRUE(tailing_scanner.rewind(log_.cursors[last_index]));
    EXPECT_TRUE(std::ranges::equal(read_to_end(tailing_scanner),
                                   log_.get_bytes(last_index, last_index + 5'000)));
    LogScanner scanner = open_scanner();
    EXPECT_EQ(read_to_end(scanner), log_.bytes);
    EXPECT_TRUE(scanner.check_end());
  }
}

TEST_F(SegmentFileTest, DamageEndsTheLogButLeavesLaterFramesReadable) {
  MemoryDisk::Image image = disk_.copy_image();
  std::ranges::fill(MutableBytes{image.begin()->second}.subspan(1 << 20, 4096), std::byte{});
  disk_.restore_image(image);
  LogScanner scanner = open_scanner();
  const ByteBuffer entries = read_to_end(scanner);
  EXPECT_TRUE(std::ranges::equal(entries, log_.get_bytes(0, scanner.get_cursor().index)));
  EXPECT_FALSE(read_segment_block(disk_, {}, scanner.get_cursor(), log_.bytes.size()));
  EXPECT_TRUE(read_segment_block(disk_, {}, log_.cursors[kEntryCount - 1], log_.bytes.size()));
  EXPECT_FALSE(scanner.check_end());
}

TEST_F(SegmentFileTest, ReadErrorIsNotTheEndOfAStoredLog) {
  const MemoryDisk::Image image = disk_.copy_image();
  EXPECT_EQ(find_last_stored_cursor(disk_).value().index, kEntryCount);
  for (const std::size_t offset : {0, 4096, 1 << 20, 3 << 20}) {
    disk_.restore_image(image);
    disk_.add_bad_sector(image.begin()->first, offset);
    EXPECT_FALSE(find_last_stored_cursor(disk_)) << "offset " << offset;
    EXPECT_FALSE(find_oldest_replay_index(disk_)) << "offset " << offset;
  }
}

}  // namespace
}  // namespace kestrel::replication
