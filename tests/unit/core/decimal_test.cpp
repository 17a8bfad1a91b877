#include "core/decimal.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

TEST(DecimalTest, ParsesMoneyExactly) {
  const std::pair<const char*, std::int64_t> test_cases[] = {
      {"0", 0},
      {"0.0001", 1},
      {".5", 5'000},
      {"7.", 70'000},
      {"-12.5", -125'000},
      {"1.230000", 12'300},
      {"100000000000000", kMaxBalance.units},
  };
  for (const auto& [text, expected_units] : test_cases) {
    EXPECT_EQ(parse_money(text).value().units, expected_units) << text;
  }
}

TEST(DecimalTest, RejectsMalformedInexactAndOversizedAmounts) {
  for (const char* text : {"", ".", "-", "1e3", "1,5", " 1", "1.2.3", "--1", "0.00001",
                           "100000000000000.0001", "18446744073709551617"}) {
    EXPECT_FALSE(parse_money(text)) << text;
  }
}

TEST(DecimalTest, LimitsPricesToTheProtocolRange) {
  EXPECT_EQ(parse_price("199999.99").value(), kMaxPrice);
  EXPECT_FALSE(parse_price("199999.9901"));
  EXPECT_FALSE(parse_price("-0.0001"));
}

TEST(DecimalTest, FormatsFourDecimalPlaces) {
  EXPECT_EQ(format_money(Money{-1}), "-0.0001");
  EXPECT_EQ(format_money(Money{INT64_MIN}), "-922337203685477.5808");
  EXPECT_EQ(format_price(Price{1'005'000}), "100.5000");
}

}  // namespace
}  // namespace kestrel
