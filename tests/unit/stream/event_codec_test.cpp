#include "stream/journal/event_codec.h"

#include <gmock/gmock.h>

#include <bit>
#include <random>

namespace kestrel {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;

/// Each 32-bit column has a random base and a range of at most `max_bit_count` bits.
std::vector<StreamEvent> make_random_events(std::mt19937_64& random, std::size_t event_count,
                                            int max_bit_count) {
  using Row = std::array<std::uint32_t, 16>;
  std::vector<Row> rows(event_count);
  for (std::size_t column = 0; column < 16; ++column) {
    const std::uint64_t base = random();
    const std::uint64_t range = std::uint64_t{1} << (random() % (max_bit_count + 1));
    for (Row& row : rows) {
      row[column] = base + random() % range;
    }
  }
  std::vector<StreamEvent> events(event_count);
  std::ranges::transform(rows, events.begin(),
                         [](Row row) { return std::bit_cast<StreamEvent>(row); });
  return events;
}

TEST(EventCodecTest, DecodesAllEventsOrAnySingleOne) {
  std::mt19937_64 random{1};
  std::vector<StreamEvent> decoded_events;
  for (std::uint32_t event_count = 1; event_count <= 256; ++event_count) {
    for (const int max_bit_count : {0, 9, 32, 63}) {
      const auto events = make_random_events(random, event_count, max_bit_count);
      ByteBuffer payload;
      encode_events(events, payload);
      ASSERT_LE(payload.size(), event_count * sizeof(StreamEvent));
      ASSERT_TRUE(decode_events(payload, event_count, 0, SIZE_MAX, decoded_events));
      ASSERT_THAT(decoded_events, ElementsAreArray(events));
      const std::size_t index = random() % event_count;
      ASSERT_TRUE(decode_events(payload, event_count, index, 1, decoded_events));
      ASSERT_THAT(decoded_events, ElementsAre(events[index]));
    }
  }
}

TEST(EventCodecTest, StoresOnlyTheBytesThatVary) {
  std::vector<StreamEvent> events(10, {.sequence = Sequence{1'000}, .account_id = AccountId{500}});
  events[3].sequence = Sequence{1'023};
  events[4].account_id = AccountId{756};
  ByteBuffer payload;
  encode_events(events, payload);
  EXPECT_EQ(payload.size(), 80 + 10 * (1 + 2));
}

TEST(EventCodecTest, RejectsAnInvalidSizeOrWidth) {
  std::vector<StreamEvent> decoded_events;
  ByteBuffer payload(80 + 10 * 5);
  payload[64] = std::byte{5};
  EXPECT_FALSE(decode_events(payload, 10, 0, SIZE_MAX, decoded_events));
  payload[64] = std::byte{4};
  payload[65] = std::byte{1};
  EXPECT_TRUE(decode_events(payload, 10, 0, SIZE_MAX, decoded_events));
  EXPECT_FALSE(decode_events(payload, 11, 0, SIZE_MAX, decoded_events));
  EXPECT_FALSE(decode_events(Bytes{payload}.first(79), 10, 0, SIZE_MAX, decoded_events));
}

}  // namespace
}  // namespace kestrel
