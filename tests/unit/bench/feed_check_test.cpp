#include "bench/feed_check.h"

#include <gmock/gmock.h>

namespace kestrel::bench {
namespace {

FeedDigest make_digest(std::uint64_t first_number, std::uint64_t lost_number,
                       std::uint64_t changed_number) {
  FeedDigest digest;
  for (std::uint64_t number = first_number; number <= 1000; ++number) {
    if (number != lost_number) {
      digest.add_message(number, to_bytes(number == changed_number ? 0 : number));
    }
  }
  return digest;
}

TEST(FeedCheckTest, ComparesTheBlocksThatBothCopiesHave) {
  const FeedDigest received = make_digest(1, 600, 0);
  const auto [message_count, block_start] = received.compare_blocks(make_digest(100, 0, 0));
  EXPECT_EQ(message_count, 256 + 232);
  EXPECT_EQ(block_start, std::nullopt);
  EXPECT_EQ(received.compare_blocks(make_digest(100, 0, 1000)).different_block_start, 769);
}

TEST(FeedCheckTest, FindsAnOrderThatTheBookLacks) {
  const MarketBook book;
  EXPECT_TRUE(compare_book(book, {}));
  EXPECT_THAT(compare_book(book, {.orders = {{.id = 7}}}).error().message,
              testing::HasSubstr("order 7"));
}

}  // namespace
}  // namespace kestrel::bench
