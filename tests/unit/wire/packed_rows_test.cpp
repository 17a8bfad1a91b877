#include "wire/packed_rows.h"

#include <gtest/gtest.h>

#include <random>
#include <vector>

#include "wire/packed_trades.h"
#include "wire/sequencer_messages.h"

namespace kestrel {
namespace {

ByteBuffer unpack_all(const PackedRows& packed) {
  ByteBuffer rows(packed.get_row_count() * packed.get_layout().row_size);
  packed.unpack_rows(rows);
  return rows;
}

TEST(PackedRowsTest, RestoresEveryLayoutAndEverySuffix) {
  std::seed_seq seed{1};
  std::mt19937_64 random{seed};
  for (int round = 0; round < 3000; ++round) {
    const std::size_t row_size = RowLayout::kMinRowSize + round % 49;
    const std::size_t row_count = 1 + random() % 40;
    const std::uint64_t bits = random();
    const std::array<std::uint64_t, 5> masks{0, UINT64_MAX, random(), bits & bits >> 1 & bits >> 2,
                                             std::uint64_t{1} << round % 64};
    const std::uint64_t mask = masks[round % masks.size()];
    ByteBuffer rows(row_count * row_size);
    for (std::size_t index = 0; index < rows.size(); ++index) {
      const bool is_drawn = index < row_size || (mask >> index % row_size & 1) != 0;
      rows[index] = is_drawn ? static_cast<std::byte>(random()) : rows[index - row_size];
    }
    const auto layout = RowLayout::from_rows(rows, row_size);
    ASSERT_LE(layout.get_packed_row_size(), std::max(std::popcount(mask), 1));
    ByteBuffer bytes;
    pack_rows(layout, rows, bytes);
    ASSERT_EQ(layout.get_capacity(bytes.size()), row_count);
    const auto packed = PackedRows::parse(bytes, row_size);
    ASSERT_TRUE(packed);
    ASSERT_EQ(unpack_all(*packed), rows);

    const std::size_t first_index = random() % row_count;
    ByteBuffer suffix;
    packed->append_suffix(first_index, suffix);
    rows.erase(rows.begin(), rows.begin() + static_cast<std::ptrdiff_t>(first_index * row_size));
    ASSERT_EQ(unpack_all(PackedRows::parse(suffix, row_size).value()), rows);
  }
}

TEST(PackedRowsTest, RefusesMalformedArrays) {
  const auto is_valid = [](std::uint64_t mask, std::size_t size) {
    ByteBuffer bytes;
    append_value(bytes, mask);
    bytes.resize(size);
    return PackedRows::parse(bytes, 16).has_value();
  };
  EXPECT_TRUE(is_valid(0b11, 8 + 16 + 2));
  EXPECT_FALSE(is_valid(0b11, 8 + 16 + 1));
  EXPECT_FALSE(is_valid(0b11, 8 + 14));
  EXPECT_FALSE(is_valid(0, 8 + 16));
  EXPECT_FALSE(is_valid(1 << 16, 8 + 16));
}

TEST(PackedTradesTest, PacksTheLeadingTradesThatFit) {
  EXPECT_EQ(get_message_size(static_cast<MessageType>(kPackedTradesMarker)), 0);
  ByteBuffer messages;
  for (std::uint64_t number = 0; number < 100; ++number) {
    append_value(messages, Trade{.match_number = MatchNumber{number}});
  }
  append_value(messages, CommandApplied{});
  append_value(messages, Trade{});
  ByteBuffer packed;
  ByteBuffer buffer;
  for (const auto& [max_size, count] : {std::pair{1000, 100}, {1 + 8 + 55 + 30, 30}}) {
    ASSERT_EQ(pack_trades(messages, max_size, packed), count);
    EXPECT_LE(packed.size(), max_size);
    EXPECT_TRUE(std::ranges::equal(unpack_trades(parse_packed_trades(packed).value(), buffer),
                                   Bytes{messages}.first(count * sizeof(Trade))));
  }
  EXPECT_EQ(pack_trades(Bytes{messages}.subspan(95 * sizeof(Trade)), 1000, buffer), 0);
  EXPECT_FALSE(parse_packed_trades(messages));
  packed[1 + 8] = static_cast<std::byte>(MessageType::kCommandApplied);
  EXPECT_FALSE(parse_packed_trades(packed));
}

}  // namespace
}  // namespace kestrel
