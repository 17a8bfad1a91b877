#include "wire/compact_rate.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(CompactRateTest, SmallIntegersAreExact) {
  for (int rate = 1; rate <= 4096; ++rate) {
    ASSERT_EQ(CompactRate(rate).to_double(), rate);
  }
}

TEST(CompactRateTest, LargeRatesRoundUp) {
  for (std::uint32_t rate = 4097; rate < 4'000'000'000; rate += rate / 100) {
    ASSERT_GE(CompactRate(rate).to_double(), rate);
    ASSERT_LT(CompactRate(rate).to_double(), rate * 1.0005);
  }
}

TEST(CompactRateTest, ClampsToItsRangeAndDecodesZeroBytesAsTheMaximum) {
  const double max_rate = std::bit_cast<CompactRate>(std::uint16_t{0}).to_double();
  EXPECT_GT(max_rate, 4e9);
  EXPECT_EQ(CompactRate{UINT32_MAX}.to_double(), max_rate);
  EXPECT_EQ(CompactRate{0}.to_double(), 1);
}

}  // namespace
}  // namespace kestrel
