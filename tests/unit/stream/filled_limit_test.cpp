#include <gtest/gtest-spi.h>

#include "stream/account_ledger.h"

namespace kestrel {
namespace {

/// Expected to fail: net_filled_saturates in journal/bugs.
TEST(FilledLimitTest, KnownBugTurnoverAboveTheLimitIsCounted) {
  Money filled = kMaxFilled;
  add_fill(filled, {.quantity = 1, .price = Price{1}});
  EXPECT_NONFATAL_FAILURE(EXPECT_GT(filled.units, kMaxFilled.units), "kMaxFilled");
}

}  // namespace
}  // namespace kestrel
