#include "standby/journal_scrubber.h"

#include <gtest/gtest.h>

#include "stream/journal/trade_journal_writer.h"
#include "support/memory_disk.h"

namespace kestrel::standby {
namespace {

/// Answers as a replica that has lost every requested event.
Result<ByteBuffer> omit_events(const CopyRequest& request) {
  ByteBuffer reply;
  append_value(reply, ReplyHeader{.covered_sequence = request.journal_range.last,
                                  .kind = ReplyKind::kEvents});
  return reply;
}

TEST(JournalScrubberTest, KeepsAnUnreadableFileWhoseEventsTheReplicaHasLost) {
  MemoryDisk disk;
  const JournalLayout layout = JournalLayout::from_segment_size(128 << 10);
  const Sequence last = layout.get_file_range(Sequence{1}).last;
  std::vector<StreamEvent> events;
  for (Sequence sequence{1}; sequence <= last; sequence = sequence + 1) {
    const Money amount{static_cast<std::int64_t>(events.size() * events.size())};
    events.push_back(make_event(EventType::kDeposit, AccountId{1}, Transfer{.amount = amount}));
    events.back().sequence = sequence;
  }
  ASSERT_TRUE(TradeJournalWriter(disk, layout).append_events(events));
  disk.add_bad_sector(layout.format_name(last, JournalFileKind::kClosed), 1024);
  const MemoryDisk::Image image = disk.copy_image();

  const Genesis genesis;
  JournalScrubber scrubber{disk, genesis, layout, {omit_events, [] { return Result<>{}; }}};
  Sequence position{};
  EXPECT_FALSE(scrubber.scrub_next_file(position, last));
  EXPECT_TRUE(disk.copy_image() == image);
}

}  // namespace
}  // namespace kestrel::standby
