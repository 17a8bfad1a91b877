#include "sequencer/account_map.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

TEST(AccountMapTest, MatchesAStandardMapAndItsCheckpoint) {
  std::seed_seq seed{1};
  std::mt19937_64 random{seed};
  AccountMap<std::uint64_t> values;
  std::map<AccountId, std::uint64_t> expected_values;
  for (int step = 0; step < 5'000; ++step) {
    const auto account_id = static_cast<AccountId>(step % 10 == 0 ? random() : random() % 1'000);
    const std::uint64_t* const value = values.find_value(account_id);
    ASSERT_EQ(value != nullptr, expected_values.contains(account_id));
    ASSERT_TRUE(value == nullptr || *value == expected_values[account_id]);
    if (random() % 3 == 0) {
      values.erase_value(account_id);
      expected_values.erase(account_id);
    } else {
      values[account_id] = expected_values[account_id] = random();
    }
    if (step % 500 == 0) {
      CheckpointWriter checkpoint;
      CheckpointWriter expected_checkpoint;
      values.save_entries(checkpoint);
      save_field(expected_checkpoint, expected_values);
      const ByteBuffer bytes = checkpoint.take_bytes();
      ASSERT_EQ(bytes, expected_checkpoint.take_bytes());
      Bytes remainder = bytes;
      values.load_entries(remainder);
    }
  }
  for (const auto& [account_id, value] : expected_values) {
    values.erase_value(account_id);
  }
  EXPECT_TRUE(values.is_empty());
}

}  // namespace
}  // namespace kestrel
