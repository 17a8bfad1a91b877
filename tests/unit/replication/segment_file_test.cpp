#include "replication/segment_file.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

#include "replication/log_replay.h"
#include "replication/log_segment.h"
#include "storage/crc32c.h"
#include "support/memory_disk.h"
#include "wire/order_messages.h"
#include "wire/packed_trades.h"
#include "wire/sequencer_messages.h"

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
      const std::uint32_t time_offset_ns = cursors.back().time_offset.count() + random_() % 2000;
      append_entry(random_() % 9, body, time_offset_ns);
    }
  }

  /// Entries as the sequencer logs them. With `has_random_bytes`, some have a changed byte, or
  /// trades that are all equal.
  void append_trade_entries(std::size_t count, bool has_random_bytes) {
    for (; count > 0; --count) {
      const std::uint64_t engine_id = random_() % match_counts_.size();
      const bool are_equal = has_random_bytes && random_() % 10 == 0;
      ByteBuffer body;
      Trade trade = make_trade(engine_id);
      for (std::size_t index = 1 + random_() % 20; index > 0; --index) {
        append_value(body, trade);
        trade = are_equal || index == 1 ? trade : make_trade(engine_id);
      }
      if (ByteBuffer packed; pack_trades(body, kMaxEntrySize, packed) > 0) {
        body = packed;
      }
      if (has_random_bytes && random_() % 3 == 0) {
        const std::size_t offset = random_() % body.size();
        body[offset] = static_cast<std::byte>(random_());
      }
      append_entry(engine_id, body, cursors.back().time_offset.count() + random_() % 20'000);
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
  Price draw_price(InstrumentId instrument_id) {
    return Price{
        static_cast<std::uint32_t>(100 * (997 * to_underlying(instrument_id) + random_() % 20))};
  }

  Trade make_trade(std::uint64_t engine_id) {
    const auto instrument_id = static_cast<InstrumentId>(random_() % 50);
    const Price price = draw_price(instrument_id);
    const auto make_party = [&] {
      return TradeParty{static_cast<AccountId>(random_() % 40'000),
                        static_cast<OrderId>(random_() % 1'000'000), price};
    };
    return {.instrument_id = instrument_id,
            .match_number = MatchNumber{engine_id << 56 | ++match_counts_[engine_id]},
            .price = price,
            .maker = make_party(),
            .taker = make_party()};
  }

  void append_request(ByteBuffer& body) {
    const AccountId account_id{static_cast<std::uint32_t>(random_() % 40'000)};
    const OrderId order_id{static_cast<std::uint32_t>(random_() % 1'000'000)};
    const auto instrument_id = static_cast<InstrumentId>(random_() % 50);
    const Price price =
        random_() % 50 == 0 ? static_cast<Price>(random_() % 5'000'000) : draw_price(instrument_id);
    const Price highest_price{100'000U * to_underlying(instrument_id)};
    if (random_() % 3 == 0) {
      append_value(body, CancelRequest{.account_id = account_id, .order_id = order_id});
    } else {
      append_value(body, EnterRequest{.account_id = account_id,
                                      .order_id = order_id,
                                      .instrument_id = instrument_id,
                                      .price = price,
                                      .reserve_price = random_() % 2 == 0 ? price : highest_price});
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
  std::array<std::uint64_t, 3> match_counts_{0, 70'000, UINT32_MAX - 100};
};

ByteBuffer encode_log(const TestLog& log, RunFormat format, std::size_t split_offset = 0) {
  ByteBuffer encoding;
  const Bytes bytes = log.bytes;
  const auto run = EntryEncoder{}.encode_entries(
      {bytes.first(split_offset), bytes.subspan(split_offset)}, {}, format, encoding);
  EXPECT_EQ(run.size, bytes.size());
  EXPECT_EQ(run.end, log.cursors.back().get_position());
  return encoding;
}

using EntryCodecTest = testing::TestWithParam<RunFormat>;

INSTANTIATE_TEST_SUITE_P(Formats, EntryCodecTest,
                         testing::Values(RunFormat::kBitPlanes, RunFormat::kPredicted));

TEST_P(EntryCodecTest, RestoresAnyEntries) {
  EntryDecoder decoder;
  for (std::uint64_t seed = 0; seed < 200; ++seed) {
    TestLog log{seed};
    log.append_entries(1 + seed * seed % 500, seed % 5 * 25);
    log.append_trade_entries(seed % 3 * 20, seed % 2 == 0);
    const ByteBuffer encoding = encode_log(log, GetParam(), seed * 977 % log.bytes.size());
    EXPECT_LE(encoding.size(), log.bytes.size());
    ByteBuffer decoded;
    ASSERT_TRUE(decoder.decode_entries(encoding, log.bytes.size(), {}, decoded)) << seed;
    ASSERT_EQ(decoded, log.bytes) << seed;
  }
}

TEST_P(EntryCodecTest, OrdersTakeLessThanAThirdOfTheirSize) {
  TestLog log{1};
  log.append_entries(2500, 0);
  EXPECT_LT(encode_log(log, GetParam()).size(), log.bytes.size() / 3);
}

TEST(EntryPredictionTest, SavesAFifthOfOrdersAndAThirdOfTrades) {
  const auto compute_size_ratio = [](const TestLog& log) {
    return 1.0 * encode_log(log, RunFormat::kPredicted).size() /
           encode_log(log, RunFormat::kBitPlanes).size();
  };
  TestLog orders{1};
  orders.append_entries(2500, 0);
  EXPECT_LT(compute_size_ratio(orders), 0.8);
  TestLog trades{1};
  trades.append_trade_entries(300, false);
  EXPECT_LT(compute_size_ratio(trades), 0.67);
}

// The first checksum is that of release 0.4.0's encoder.
TEST_P(EntryCodecTest, TheEncodingNeverChanges) {
  TestLog log{1};
  log.append_entries(1000, 0);
  log.append_trade_entries(100, false);
  EXPECT_EQ(compute_crc32c(encode_log(log, GetParam())),
            GetParam() == RunFormat::kBitPlanes ? 757'594'238U : 2'693'343'990U);
}

TEST_P(EntryCodecTest, NoFlippedBitYieldsOtherEntries) {
  TestLog log{1};
  log.append_entries(150, 5);
  log.append_trade_entries(6, false);
  ByteBuffer encoding = encode_log(log, GetParam());
  EntryDecoder decoder;
  for (std::size_t bit = 0; bit < 8 * encoding.size(); ++bit) {
    encoding[bit / 8] ^= std::byte{1} << bit % 8;
    ByteBuffer decoded;
    const bool is_intact = decoder.decode_entries(encoding, log.bytes.size(), {}, decoded);
    ASSERT_EQ(decoded, is_intact ? log.bytes : ByteBuffer{}) << "bit " << bit;
    encoding[bit / 8] ^= std::byte{1} << bit % 8;
  }
}

TEST_P(EntryCodecTest, EntryThatWasCorruptInMemoryGetsNoValidChecksum) {
  TestLog log{1};
  log.append_entries(150, 0);
  log.bytes[log.cursors[70].offset - 5] ^= std::byte{1};
  ByteBuffer decoded;
  EXPECT_FALSE(
      EntryDecoder{}.decode_entries(encode_log(log, GetParam()), log.bytes.size(), {}, decoded));
}

/// One segment of several frames.
class SegmentFileTest : public testing::TestWithParam<RuleVersion> {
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
                               .should_sync = true,
                               .active_version = GetParam()}));
  }

  static ByteBuffer read_to_end(LogScanner& scanner) {
    ByteBuffer entries;
    for (Bytes block; !(block = scanner.read_block().value()).empty();) {
      append_bytes(entries, block);
    }
    return entries;
  }

  LogScanner open_scanner() { return LogScanner::open(disk_, 0).value().value(); }

  static constexpr std::uint64_t kEntryCount = 240'000;

  MemoryDisk disk_{1};
  TestLog log_{1};
  SegmentWriter writer_{disk_, false};
};

INSTANTIATE_TEST_SUITE_P(Versions, SegmentFileTest,
                         testing::Values(RuleVersion::kRelease040, RuleVersion::kRelease041));

TEST(SegmentVersionTest, OnlyASegmentThatStartsAfterTheActivationHasTheNewFormat) {
  TestLog log{1};
  log.append_entries(3000, 0);
  const auto write_log = [&](RuleVersion later_version) {
    MemoryDisk disk{1};
    for (std::uint64_t index = 0; index < 3000; index += 1000) {
      EXPECT_TRUE(
          SegmentWriter(disk, false)
              .write({.segment = log.cursors[index / 2000 * 2000],
                      .previous = log.cursors[index],
                      .parts = {log.get_bytes(index, index + 1000)},
                      .should_sync = true,
                      .active_version = index == 0 ? RuleVersion::kRelease040 : later_version}));
    }
    EXPECT_EQ(find_last_stored_cursor(disk).value().index, 3000);
    return disk.copy_image();
  };
  const MemoryDisk::Image old_files = write_log(RuleVersion::kRelease040);
  const MemoryDisk::Image files = write_log(RuleVersion::kRelease041);
  EXPECT_EQ(*files.begin(), *old_files.begin());
  EXPECT_LT(files.rbegin()->second.size(), old_files.rbegin()->second.size());
  EXPECT_EQ(old_files.rbegin()->second[4], std::byte{3});
  EXPECT_EQ(files.rbegin()->second[4], std::byte{4});
}

TEST_P(SegmentFileTest, ReadsFromAnyEntry) {
  ASSERT_GT(disk_.copy_image().begin()->second.size(), 3 << 20);
  for (std::uint64_t index = 0; index < kEntryCount; index += index % 7 == 0 ? 10'000 : 4'999) {
    const auto entries = read_segment_block(disk_, {}, log_.cursors[index], log_.bytes.size());
    ASSERT_TRUE(entries) << entries.error().message;
    ASSERT_TRUE(
        std::ranges::equal(*entries, log_.get_bytes(index, kEntryCount).first(entries->size())));
  }
}

TEST_P(SegmentFileTest, ReadEndsAtTheGivenOffset) {
  const auto entries = read_segment_block(disk_, {}, log_.cursors[5], log_.cursors[9].offset);
  EXPECT_TRUE(std::ranges::equal(entries.value(), log_.get_bytes(5, 9)));
}

TEST_P(SegmentFileTest, TruncatesWithinAnyBlock) {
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

TEST_P(SegmentFileTest, DamageEndsTheLogButLeavesLaterFramesReadable) {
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

TEST_P(SegmentFileTest, ReadErrorIsNotTheEndOfAStoredLog) {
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
