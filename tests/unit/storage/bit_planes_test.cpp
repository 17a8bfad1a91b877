#include "storage/bit_planes.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <random>

namespace kestrel {
namespace {

struct Rows {
  ByteBuffer source;
  std::vector<std::uint32_t> offsets;
};

/// Each byte differs between the rows only in the bits of `varying_mask`.
Rows make_rows(std::size_t row_count, std::size_t row_size, std::uint8_t varying_mask) {
  std::mt19937 random{static_cast<std::uint32_t>(row_count * row_size)};
  Rows rows;
  for (std::size_t index = 0; index < row_count; ++index) {
    rows.offsets.push_back(rows.source.size());
    for (std::size_t column = 0; column < row_size; ++column) {
      rows.source.push_back(static_cast<std::byte>(column ^ (random() & varying_mask)));
    }
    rows.source.resize(rows.source.size() + random() % 3, static_cast<std::byte>(random()));
  }
  rows.source.resize(rows.source.size() + kRowChunkSize);
  return rows;
}

ByteBuffer encode_rows(const Rows& rows, std::size_t row_size) {
  ByteBuffer encoding;
  encode_bit_planes(rows.source, rows.offsets, row_size, encoding);
  return encoding;
}

TEST(BitPlanesTest, RestoresRowsOfEverySizeAndCount) {
  for (const std::size_t row_size : {1, 8, 15, 16, 17, 40, 255}) {
    for (const std::size_t row_count : {0, 1, 2, 9, 10, 128, 129, 130, 257, 1000}) {
      for (const std::uint8_t varying_mask : {0x00, 0x81, 0x3C, 0xFF}) {
        const Rows rows = make_rows(row_count, row_size, varying_mask);
        const ByteBuffer encoding = encode_rows(rows, row_size);
        ByteBuffer decoded(row_count * get_row_stride(row_size));
        Bytes input = encoding;
        ASSERT_TRUE(decode_bit_planes(input, row_size, decoded));
        EXPECT_TRUE(input.empty());
        for (std::size_t index = 0; index < row_count; ++index) {
          ASSERT_TRUE(
              std::ranges::equal(Bytes{decoded}.subspan(index * get_row_stride(row_size), row_size),
                                 Bytes{rows.source}.subspan(rows.offsets[index], row_size)))
              << "row " << index << " of " << row_count << ", size " << row_size;
        }
      }
    }
  }
}

TEST(BitPlanesTest, StoresOnlyTheBitsThatVary) {
  // The first row, and for each of the 10 groups and 40 columns a mask and 2 planes of 16 bytes.
  EXPECT_EQ(encode_rows(make_rows(1281, 40, 0x81), 40).size(), 40 + 10 * 40 * (1 + 2 * 16));
}

TEST(BitPlanesTest, RejectsEveryShortenedEncoding) {
  const ByteBuffer encoding = encode_rows(make_rows(140, 20, 0x13), 20);
  ByteBuffer decoded(140 * get_row_stride(20));
  for (std::size_t size = 0; size < encoding.size(); ++size) {
    const ByteBuffer prefix(encoding.begin(), encoding.begin() + size);
    Bytes input = prefix;
    EXPECT_FALSE(decode_bit_planes(input, 20, decoded)) << "size " << size;
  }
}

}  // namespace
}  // namespace kestrel
