#include "migrate/journal_conversion.h"

#include <gmock/gmock.h>

#include <deque>

#include "storage/crc32c.h"
#include "stream/journal/event_block.h"
#include "stream/send_array.h"
#include "stream/server/journal_catalog.h"
#include "support/memory_disk.h"

namespace kestrel::migrate {
namespace {

class JournalConversionTest : public testing::Test {
 protected:
  JournalConversionTest() {
    config_.replication.segment_bytes = 16 << 10;
    for (std::uint64_t number = 1; number <= 3000; ++number) {
      events_.push_back(
          make_event(EventType::kDeposit, AccountId{7}, Transfer{.amount = Money(number)}));
      events_.back().sequence = Sequence{number};
      events_.back().previous_sequence = Sequence{number - 1};
    }
    conversion_.emplace(config_, genesis_);
  }

  /// Stores `events` as a version 1 segment, in records of 100.
  static ByteBuffer encode_v1_segment(EventSpan events) {
    ByteBuffer segment(56);
    while (!events.empty()) {
      const EventSpan part = consume_prefix(events, 100);
      ByteBuffer payload;
      encode_events(part, payload);
      ByteBuffer record(4);
      append_value(record, part.front().sequence);
      append_value(record, std::array{static_cast<std::uint32_t>(part.size()),
                                      static_cast<std::uint32_t>(payload.size())});
      append_bytes(record, payload);
      append_value(segment, compute_crc32c(record));
      append_bytes(segment, record);
      segment.resize((segment.size() + 7) / 8 * 8);
    }
    return segment;
  }

  [[nodiscard]] EventSpan get_events(std::size_t after, std::size_t last) const {
    return EventSpan{events_}.subspan(after, last - after);
  }

  void add_source(const std::vector<EventSpan>& segments) {
    MemoryDisk::Image image{{"trades.v1.g0-9.segment", ByteBuffer(4096)}};
    for (const EventSpan events : segments) {
      image[fmt::format("trades.v1.g0-{}.segment", image.size())] = encode_v1_segment(events);
    }
    sources_.emplace_back().restore_image(image);
    ASSERT_TRUE(conversion_->add_source(sources_.back()));
  }

  void expect_events(EventSpan expected_events) {
    auto reader = TradeJournalReader::open(disk_, 0).value();
    for (const StreamEvent& expected : expected_events) {
      const EventSpan events = reader.find_events(expected.sequence, 1);
      ASSERT_TRUE(!events.empty() && events.front() == expected)
          << to_underlying(expected.sequence);
    }
  }

  ClusterConfig config_;
  Genesis genesis_;
  std::vector<StreamEvent> events_;
  std::deque<MemoryDisk> sources_;
  std::optional<JournalConversion> conversion_;
  MemoryDisk disk_;
};

TEST_F(JournalConversionTest, MergesTheReplicasAndTheReplayDurably) {
  add_source({get_events(0, 1000), get_events(2000, 2500)});
  add_source({get_events(900, 2100)});
  conversion_->add_replayed_events(get_events(2300, 3000));
  const JournalDigest digest = conversion_->write_journal(disk_).value();
  disk_.lose_power(PowerLossMode::kDiscard);
  EXPECT_TRUE(digest.holes.empty());
  expect_events(events_);
  EXPECT_TRUE(verify_journal(disk_, digest));
  disk_.corrupt_file(JournalLayout::from_segment_size(config_.replication.segment_bytes)
                         .format_name(Sequence{1}, JournalFileKind::kClosed),
                     200);
  EXPECT_FALSE(verify_journal(disk_, digest));
}

TEST_F(JournalConversionTest, PrefixThatEverySourceLacksIsTrimmedAndALaterRangeIsLost) {
  add_source({get_events(2500, 3000)});
  add_source({get_events(1200, 1400)});
  const JournalDigest digest = conversion_->write_journal(disk_).value();
  EXPECT_EQ(JournalCatalog::load_progress(disk_).trimmed_sequence, Sequence{1200});
  const SequenceRange hole{Sequence{1400}, Sequence{2500}};
  EXPECT_THAT(digest.holes, testing::ElementsAre(hole));
  EXPECT_EQ(LostRanges::load(disk_).find_range(Sequence{1401}), hole);
  expect_events(get_events(1200, 1400));
  expect_events(get_events(2500, 3000));
}

TEST_F(JournalConversionTest, ReplayThatContradictsAJournalIsAnError) {
  add_source({events_});
  events_[2000].account_id = AccountId{8};
  conversion_->add_replayed_events(get_events(1000, 3000));
  EXPECT_THAT(conversion_->write_journal(disk_).error().message, testing::HasSubstr("event 2001"));
}

}  // namespace
}  // namespace kestrel::migrate
