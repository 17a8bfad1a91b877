#include "core/money.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(MoneyTest, ComputesLargestNotionalExactly) {
  EXPECT_EQ(compute_notional(kMaxPrice, kMaxQuantity).units, 1'999'997'900'000'100);
}

TEST(MoneyTest, AbortsOnOverflow) {
  EXPECT_DEATH((void)(Money{INT64_MAX} + Money{1}), "adding 1 overflows");
}

TEST(MoneyCounterTest, DifferenceSurvivesWraparound) {
  const MoneyCounter consumed{UINT64_MAX - 5};
  MoneyCounter net_reserved = consumed;
  net_reserved += Money{20};
  EXPECT_EQ((net_reserved - consumed).units, 20);
  EXPECT_EQ((consumed - net_reserved).units, -20);
}

TEST(PriceTest, FormatsAsUnits) { EXPECT_EQ(fmt::format("{}", Price{12'500}), "12500"); }

}  // namespace
}  // namespace kestrel
