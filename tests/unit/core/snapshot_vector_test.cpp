#include "core/snapshot_vector.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

using Row = std::array<std::uint16_t, 5>;  // Several rows share a chunk.

ByteBuffer serialize_field(const auto& field) {
  CheckpointWriter checkpoint;
  save_fields(checkpoint, field, std::uint32_t{7});
  return checkpoint.take_bytes();
}

class SnapshotVectorTest : public testing::Test {
 protected:
  void push_rows(std::size_t row_count) {
    for (std::size_t index = 0; index < row_count; ++index) {
      expected_rows_.push_back({static_cast<std::uint16_t>(random_())});
      rows_.push_back(expected_rows_.back());
    }
  }

  void change_rows() {
    push_rows(random_() % 8);  // Far fewer than a step copies, because growth compounds by round.
    const std::size_t index = random_() % rows_.size();
    ++rows_[index][4];
    ++expected_rows_[index][4];
  }

  std::mt19937_64 random_{1};
  SnapshotVector<Row> rows_;
  std::vector<Row> expected_rows_;
};

TEST_F(SnapshotVectorTest, CheckpointIgnoresChangesAfterItsStart) {
  push_rows(3'000);
  for (int round = 0; round < 50; ++round) {
    const ByteBuffer expected_bytes = serialize_field(expected_rows_);
    CheckpointWriter checkpoint{ByteBuffer(random_() % 300'000, std::byte{0xFF})};
    save_fields(checkpoint, rows_, std::uint32_t{7});
    while (!checkpoint.is_complete()) {
      change_rows();
      checkpoint.copy_next_part(random_() % 2'000);
    }
    ASSERT_EQ(checkpoint.take_bytes(), expected_bytes) << "round " << round;
    ASSERT_TRUE(std::ranges::equal(rows_.get_view(), expected_rows_)) << "round " << round;
  }
}

TEST_F(SnapshotVectorTest, CopiesInPartsOfAboutTheRequestedSize) {
  push_rows(10'000);
  CheckpointWriter checkpoint;
  save_field(checkpoint, rows_);
  int part_count = 0;
  for (; !checkpoint.is_complete(); ++part_count) {
    checkpoint.copy_next_part(100 * sizeof(Row));
  }
  EXPECT_NEAR(part_count, 100, 10);
}

TEST_F(SnapshotVectorTest, LoadReplacesTheElements) {
  push_rows(2'500);
  const std::vector<Row> saved_rows = expected_rows_;
  const ByteBuffer checkpoint = serialize_field(rows_);
  push_rows(100);
  Bytes remainder = checkpoint;
  load_field(remainder, rows_);
  EXPECT_TRUE(std::ranges::equal(rows_.get_view(), saved_rows));
  EXPECT_EQ(remainder.size(), sizeof(std::uint32_t));
}

TEST_F(SnapshotVectorTest, GrowthKeepsAddresses) {
  push_rows(1);
  const Row* first_row = &rows_[0];
  push_rows(5'000);
  EXPECT_EQ(&rows_[0], first_row);
}

}  // namespace
}  // namespace kestrel
