#include "core/checkpoint_section.h"

#include <gmock/gmock.h>

#include "core/snapshot_vector.h"

namespace kestrel {
namespace {

using testing::HasSubstr;

struct Table {
  [[nodiscard]] bool is_empty() const { return rows.empty(); }
  void save_state(CheckpointWriter& checkpoint) const { save_field(checkpoint, rows); }
  void load_state(Bytes& checkpoint) { load_field(checkpoint, rows); }

  std::map<std::uint32_t, std::uint64_t> rows;
};

ByteBuffer encode_section(SectionFormat format) {
  CheckpointWriter checkpoint;
  save_section(checkpoint, format, std::uint64_t{7});
  return checkpoint.take_bytes();
}

TEST(CheckpointSectionTest, SizeCoversASnapshotThatIsCopiedLater) {
  SnapshotVector<std::uint32_t> values;
  values.push_back(5);
  CheckpointWriter checkpoint;
  save_section(checkpoint, SectionTag::kOrders, values);
  save_section(checkpoint, SectionTag::kMarket, std::uint16_t{9});
  values[0] = 6;
  const ByteBuffer bytes = checkpoint.take_bytes();
  EXPECT_TRUE(check_sections(bytes));
  Bytes unread = bytes;
  std::uint16_t number = 0;
  load_section(unread, SectionTag::kOrders, values);
  load_section(unread, SectionTag::kMarket, number);
  EXPECT_EQ(values[0], 5);
  EXPECT_EQ(number, 9);
  EXPECT_TRUE(unread.empty());
}

TEST(CheckpointSectionTest, EmptyOptionalSectionHasNoBytesAndLoadsAsEmpty) {
  CheckpointWriter checkpoint;
  save_optional_section(checkpoint, SectionTag::kLastLogins, Table{});
  EXPECT_EQ(checkpoint.get_size(), 0);
  const Table saved{{{1, 2}, {3, 4}}};
  save_optional_section(checkpoint, SectionTag::kClientTokens, saved);
  const ByteBuffer bytes = checkpoint.take_bytes();
  Bytes unread = bytes;
  Table table{{{8, 9}}};
  load_optional_section(unread, SectionTag::kLastLogins, table);
  EXPECT_TRUE(table.is_empty());
  load_optional_section(unread, SectionTag::kClientTokens, table);
  EXPECT_EQ(table.rows, saved.rows);
}

TEST(CheckpointSectionTest, UnknownTagOrVersionIsAnError) {
  EXPECT_THAT(check_sections(encode_section({SectionTag{9999}, 1})).error().message,
              HasSubstr("section 9999, which needs a newer release"));
  EXPECT_THAT(check_sections(encode_section({SectionTag::kChannels, 99})).error().message,
              HasSubstr("section 2 of the checkpoint has version 99"));
}

TEST(CheckpointSectionTest, EveryTruncationIsAnError) {
  const ByteBuffer bytes = encode_section(SectionTag::kChannels);
  for (std::size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_FALSE(check_sections(Bytes{bytes}.first(size))) << "size " << size;
  }
}

}  // namespace
}  // namespace kestrel
