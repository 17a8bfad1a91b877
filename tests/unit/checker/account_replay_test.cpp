#include "checker/account_replay.h"

#include <gtest/gtest.h>

namespace kestrel::history {
namespace {

TEST(AccountReplayTest, GoesBackExactlyAsFarAsTheRingReaches) {
  TradeRing ring{4};
  AccountReplay replay;
  for (std::uint32_t index = 1; index <= 10; ++index) {
    replay.apply_trade(Sequence{index}, {.quantity = 1, .price = Price{index}}, ring);
  }
  EXPECT_EQ(replay.sum_trades_after(Sequence{6}, ring).value().value, Money{7 + 8 + 9 + 10});
  EXPECT_FALSE(replay.sum_trades_after(Sequence{5}, ring));
}

}  // namespace
}  // namespace kestrel::history
