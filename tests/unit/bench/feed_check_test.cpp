#include "bench/feed_check.h"

#include <gmock/gmock.h>

namespace kestrel::bench {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

/// Each message is an execution. That of `changed_number` has another quantity.
FeedDigest make_digest(std::uint64_t first_number, std::uint64_t changed_number = 0) {
  FeedDigest digest;
  for (std::uint64_t number = first_number; number <= 3000; ++number) {
    digest.add_message(number,
                       to_bytes(itch::OrderExecuted{.quantity = number == changed_number ? 2U : 1U,
                                                    .match_number = number}));
  }
  return digest;
}

TEST(FeedCheckTest, FindsAnotherOrderMatchCountOrMessage) {
  const MarketBook book;
  const FeedDigest digest = make_digest(1);
  EXPECT_THAT(compare_feed(book, digest, {.match_count = 3000, .digest = make_digest(500)}),
              ElementsAre());
  EXPECT_THAT(
      compare_feed(book, digest,
                   {.orders = {{.id = 7}}, .match_count = 3001, .digest = make_digest(500, 3000)}),
      ElementsAre(HasSubstr("order 7"), HasSubstr("3001 matches"), HasSubstr("from 2049")));
}

}  // namespace
}  // namespace kestrel::bench
