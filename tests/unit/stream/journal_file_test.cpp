#include <gtest/gtest.h>

#include <map>
#include <random>

#include "stream/journal/account_lookup.h"
#include "stream/journal/trade_journal_writer.h"
#include "stream/send_array.h"
#include "support/memory_disk.h"

namespace kestrel {
namespace {

constexpr std::size_t kFileEventCount = 2048;

/// The parameter is the reports' `journal_version`.
class JournalFileTest : public testing::TestWithParam<RuleVersion> {
 protected:
  /// Account 0 has most events, and account 9 one in 500.
  void generate_events(std::size_t count) {
    while (events_.size() < count) {
      const Sequence sequence{events_.size() + 1};
      const AccountId account_id{
          events_.size() % 500 == 7
              ? 9
              : (random_() % 4 == 0 ? 1 + static_cast<std::uint32_t>(random_() % 3) : 0)};
      quantity_ = events_.size() % 2 == 0 ? 1 + random_() % 100 : quantity_;
      StreamEvent event = make_event(EventType::kTradeReport, account_id,
                                     TradeReport{.order_id = static_cast<OrderId>(random_()),
                                                 .quantity = quantity_,
                                                 .price = Price{3}});
      event.journal_version = GetParam();
      if (random_() % 50 == 0) {
        event = make_event(EventType::kDeposit, account_id, Transfer{.amount = Money{quantity_}});
      } else if (random_() % 3000 == 0) {
        event = {.account_id = account_id, .type = EventType::kFilledReset};
      }
      event.sequence = sequence;
      event.previous_sequence = std::exchange(chain_heads_[account_id], sequence);
      events_.push_back(event);
    }
  }

  /// Resumes the journal as a replica does, and appends through `last` in random batches.
  void write_events(MemoryDisk& disk, std::size_t last) {
    auto reader = TradeJournalReader::open(disk, 0).value();
    writer_.emplace(disk, layout_);
    ASSERT_TRUE(writer_->start_file(reader.get_last_sequence() + 1));
    ASSERT_TRUE(writer_->copy_events(reader, reader.get_last_sequence()));
    EventSpan events =
        get_events_after(EventSpan{events_}.first(last), writer_->get_last_sequence());
    while (!events.empty()) {
      ASSERT_TRUE(writer_->append_events(consume_prefix(events, 1 + random_() % 300)));
      ASSERT_TRUE(random_() % 4 == 0 ? writer_->sync() : writer_->flush());
    }
  }

  /// Returns the sequences through `last` that are unreadable, and checks the others.
  std::vector<Sequence> find_holes(std::size_t last) {
    auto reader = TradeJournalReader::open(disk_, 0).value();
    std::vector<Sequence> holes;
    for (const StreamEvent& event : EventSpan{events_}.first(last)) {
      const EventSpan events = reader.find_events(event.sequence, 1);
      if (events.empty()) {
        holes.push_back(event.sequence);
      } else {
        EXPECT_EQ(events.front(), event);
      }
    }
    return holes;
  }

  JournalLayout layout_ = JournalLayout::from_segment_size(16 * kFileEventCount);
  std::mt19937_64 random_{1};
  MemoryDisk disk_{1};
  std::optional<TradeJournalWriter> writer_;
  std::vector<StreamEvent> events_;
  std::map<AccountId, Sequence> chain_heads_;
  Quantity quantity_ = 0;  // Of the last trade.
};

INSTANTIATE_TEST_SUITE_P(Versions, JournalFileTest,
                         testing::Values(RuleVersion{}, RuleVersion::kRelease041));

TEST_P(JournalFileTest, PowerLossKeepsSyncedEventsAndFilesEqualThoseOfAnUninterruptedWriter) {
  constexpr std::size_t kEventCount = 10 * kFileEventCount;
  generate_events(kEventCount);
  std::size_t synced_count = 0;
  for (std::size_t last = 0; last < kEventCount; last += random_() % 400) {
    write_events(disk_, last);
    synced_count = std::max(synced_count, to_underlying(writer_->get_synced_sequence()));
    disk_.lose_power(PowerLossMode::kTear);
    ASSERT_TRUE(find_holes(synced_count).empty()) << last;
  }
  write_events(disk_, kEventCount);
  MemoryDisk other_disk;
  write_events(other_disk, kEventCount);
  EXPECT_EQ(disk_.copy_image(), other_disk.copy_image());
  EXPECT_EQ(disk_.list_files().value().size(), 10);
}

/// A file that records its largest read.
struct MeasuredFile final : File {
  explicit MeasuredFile(FilePointer source) : file{std::move(source)} {}

  Result<std::size_t> read(std::uint64_t offset, MutableBytes bytes) override {
    max_read_size = std::max(max_read_size, bytes.size());
    return file->read(offset, bytes);
  }
  Result<> write(std::uint64_t offset, Bytes bytes) override { return file->write(offset, bytes); }
  Result<> resize(std::uint64_t size) override { return file->resize(size); }
  Result<> sync() override { return file->sync(); }
  Result<std::uint64_t> get_size() override { return file->get_size(); }
  void evict_cache(std::uint64_t end) override { file->evict_cache(end); }

  FilePointer file;
  std::size_t max_read_size = 0;
};

TEST_P(JournalFileTest, ScanOfAnOpenFileFindsEveryBlockInBoundedMemory) {
  constexpr std::size_t kBlockCount = 2000;
  layout_ = JournalLayout::from_segment_size(64 << 20);
  generate_events(kBlockCount * kBlockEventCount);
  write_events(disk_, events_.size());
  const auto file = std::make_shared<MeasuredFile>(
      disk_.open_file(layout_.format_name(Sequence{1}, JournalFileKind::kOpen)).value());
  ASSERT_GT(file->get_size().value(), 3 << 20);
  EXPECT_EQ(JournalFile(file, layout_.get_file_range(Sequence{1})).list_blocks().size(),
            kBlockCount);
  EXPECT_LT(file->max_read_size, 2 << 20);
}

TEST_P(JournalFileTest, DamageAnywhereCostsOnlyTheBlocksThatItTouches) {
  generate_events(kFileEventCount);
  write_events(disk_, kFileEventCount);
  const MemoryDisk::Image image = disk_.copy_image();
  const auto& [name, content] = *image.begin();
  for (std::size_t offset = 0; offset < content.size();
       offset += offset + 400 < content.size() ? 97 : 7) {
    for (const bool is_bad_sector : {false, true}) {
      disk_.restore_image(image);
      is_bad_sector ? disk_.add_bad_sector(name, offset) : disk_.corrupt_file(name, offset);
      const std::size_t hole_count = find_holes(kFileEventCount).size();
      ASSERT_LE(hole_count, (is_bad_sector ? 2 : 1) * kBlockEventCount) << offset;
      JournalFile file{disk_.open_file(name).value(), layout_.get_file_range(Sequence{1})};
      ASSERT_TRUE(hole_count > 0 || !file.has_intact_header() || !file.has_intact_trailer())
          << offset;
    }
  }
}

TEST_P(JournalFileTest, ResumingADamagedOpenFileKeepsItsLaterBlocks) {
  generate_events(1500);
  write_events(disk_, 1500);
  disk_.add_bad_sector(layout_.format_name(Sequence{1}, JournalFileKind::kOpen), 0);
  write_events(disk_, 0);
  EXPECT_EQ(find_holes(1500).size(), kBlockEventCount);
  EXPECT_EQ(TradeJournalReader::open(disk_, 0).value().find_hole_end(Sequence{1}),
            Sequence{kBlockEventCount});
}

TEST_P(JournalFileTest, AccountLookupsEqualAScanForAnyRange) {
  generate_events(5 * kFileEventCount + 700);
  write_events(disk_, events_.size());
  auto reader = TradeJournalReader::open(disk_, 0).value();
  for (int round = 0; round < 300; ++round) {
    const StreamEvent& last =
        events_[round % 10 == 0 ? 7 + 500 * (random_() % 20) : random_() % events_.size()];
    const SequenceRange range{Sequence{random_() % to_underlying(last.sequence)}, last.sequence};
    std::vector<StreamEvent> expected_events;
    AccountChange expected_change;
    for (const StreamEvent& event : events_) {
      if (event.account_id == last.account_id && range.contains(event.sequence)) {
        expected_events.push_back(event);
        expected_change = combine_changes(expected_change, compute_change(event));
      }
    }
    std::vector<StreamEvent> events;
    for (SequenceRange unread_range = range; !unread_range.is_empty();) {
      AccountLookup lookup{last.account_id, unread_range};
      lookup.read_events(reader);
      ASSERT_FALSE(lookup.has_read_error);
      ASSERT_LE(lookup.events.size(), AccountLookup::kMaxEventCount + kEventsPerIndexEntry);
      events.insert(events.end(), lookup.events.begin(), lookup.events.end());
      unread_range = lookup.unread_range;
    }
    ASSERT_EQ(events, expected_events);
    AccountChange change;
    for (SequenceRange unread_range = range; !unread_range.is_empty();) {
      AccountLookup lookup{last.account_id, unread_range};
      lookup.read_change(reader);
      ASSERT_FALSE(lookup.has_read_error);
      change = combine_changes(lookup.change, change);
      unread_range = lookup.unread_range;
    }
    ASSERT_TRUE(std::ranges::equal(to_bytes(change), to_bytes(expected_change)));
  }
}

TEST_P(JournalFileTest, AccountLookupsReadNoBlockThatTheIndexMakesUnnecessary) {
  generate_events(4 * kFileEventCount);
  write_events(disk_, events_.size());
  const std::vector<std::string> names = disk_.list_files().value();
  for (const std::string& name : names) {
    JournalFile file{disk_.open_file(name).value(), {Sequence{}, Sequence{events_.size()}}};
    for (const BlockLocation& block : file.list_blocks()) {
      const auto events =
          EventSpan{events_}.subspan(to_underlying(block.first) - 1, block.event_count);
      if (std::ranges::count(events, AccountId{9}, &StreamEvent::account_id) == 0) {
        disk_.corrupt_file(name, block.offset + 100);
      }
    }
  }
  auto reader = TradeJournalReader::open(disk_, 0).value();
  AccountLookup sparse_lookup{AccountId{9}, {Sequence{}, Sequence{events_.size()}}};
  sparse_lookup.read_events(reader);
  EXPECT_EQ(sparse_lookup.events.size(), 17);
  EXPECT_TRUE(sparse_lookup.unread_range.is_empty());
  for (SequenceRange range{Sequence{}, chain_heads_[AccountId{0}]}; !range.is_empty();) {
    AccountLookup lookup{AccountId{0}, range};
    lookup.read_change(reader);
    ASSERT_FALSE(lookup.has_read_error);
    range = lookup.unread_range;
  }
}

}  // namespace
}  // namespace kestrel
