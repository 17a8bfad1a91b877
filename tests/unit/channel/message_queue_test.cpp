#include "channel/message_queue.h"

#include <gtest/gtest.h>
#include <random>

#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

TEST(MessageQueueTest, MatchesAFlatBufferAcrossBlocksAndCheckpoints) {
  std::mt19937_64 random{1};
  MessageQueue queue;
  ByteBuffer expected_bytes;
  std::vector<std::size_t> offsets{0};
  for (std::uint64_t round = 0; round < 300; ++round) {
    for (std::uint64_t count = random() % 1500; count > 0; --count) {
      const auto push_message = [&](const auto& message) {
        queue.push_message(message);
        append_value(expected_bytes, message);
        offsets.push_back(expected_bytes.size());
      };
      round % 3 == 0 || count % 4 == 0
          ? push_message(CommandApplied{.sequence = Sequence{offsets.size()}})
          : push_message(Trade{.match_number = MatchNumber{offsets.size()}});
    }
    const std::uint64_t confirmed_count = std::min(random() % 2000, queue.get_count());
    queue.confirm_messages(queue.get_begin_count() + confirmed_count);
    if (round % 50 == 0) {
      const ByteBuffer checkpoint = serialize_state(queue);
      Bytes bytes = checkpoint;
      queue.load_state(bytes);
    }
    const std::size_t begin_offset = offsets.at(queue.get_begin_count());
    ASSERT_EQ(queue.get_end_count(), offsets.size() - 1);
    ASSERT_EQ(queue.get_size(), expected_bytes.size() - begin_offset);
    ASSERT_TRUE(std::ranges::equal(queue.copy_messages(queue.get_begin_count()),
                                   Bytes{expected_bytes}.subspan(begin_offset)));
  }
}

TEST(MessageQueueTest, CheckpointCopiesLaterTheMessagesOfItsInstant) {
  MessageQueue queue;
  const auto push_trades = [&queue] {
    for (int count = 0; count < 5000; ++count) {
      queue.push_message(Trade{.match_number = MatchNumber{queue.get_end_count()}});
    }
  };
  push_trades();
  queue.confirm_messages(100);
  const ByteBuffer expected_messages = queue.copy_messages(100);
  CheckpointWriter writer;
  queue.save_state(writer);
  writer.copy_next_part(10'000);
  EXPECT_FALSE(writer.is_complete());

  queue.confirm_messages(queue.get_end_count());
  push_trades();  // Would reuse the confirmed blocks.
  queue = {};
  const ByteBuffer checkpoint = writer.take_bytes();
  Bytes bytes = checkpoint;
  queue.load_state(bytes);
  EXPECT_EQ(queue.get_begin_count(), 100);
  EXPECT_EQ(queue.copy_messages(100), expected_messages);
}

TEST(MessageQueueTest, ReadsWholeMessagesWithTheirTimes) {
  MessageQueue queue;
  for (int index = 1; index <= 4; ++index) {
    queue.push_message(CommandApplied{});
    queue.stamp_messages(WallTime{index * 1s});
  }
  const MessageRun run = queue.read_messages(1, 4, 3 * sizeof(CommandApplied) - 1);
  EXPECT_EQ(run.bytes.size(), 2 * sizeof(CommandApplied));
  EXPECT_TRUE(std::ranges::equal(run.times, std::array{WallTime{2s}, WallTime{3s}}));
}

}  // namespace
}  // namespace kestrel
