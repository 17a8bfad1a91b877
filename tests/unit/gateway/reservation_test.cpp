#include "gateway/risk/reservation.h"

#include <gtest/gtest.h>

#include <random>

namespace kestrel {
namespace {

constexpr Price kUpperBand{110};

TEST(ComputeReservationTest, ReservesTheHighestAffordableExecutionPrice) {
  struct TestCase {
    const char* name;
    Side side;
    Money available;
    std::optional<Price> expected_price;
  };
  const TestCase test_cases[] = {
      {"buy reserves its limit", Side::kBuy, Money{5000}, Price{100}},
      {"buy fits exactly", Side::kBuy, Money{1000}, Price{100}},
      {"buy is one unit short", Side::kBuy, Money{999}, std::nullopt},
      {"available is negative", Side::kBuy, Money{-1}, std::nullopt},
      {"sell reserves the band", Side::kSell, Money{1100}, Price{110}},
      {"sell rounds down", Side::kSellShort, Money{1099}, Price{109}},
      {"sell fits at its limit", Side::kSell, Money{1000}, Price{100}},
      {"sell is one unit short", Side::kSell, Money{999}, std::nullopt},
  };
  for (const auto& [name, side, available, expected_price] : test_cases) {
    SCOPED_TRACE(name);
    const auto reservation = compute_reservation({side, Price{100}, 10}, kUpperBand, available);
    ASSERT_EQ(reservation.has_value(), expected_price.has_value());
    if (reservation) {
      EXPECT_EQ(reservation->reserve_price, expected_price);
      EXPECT_EQ(reservation->amount, compute_notional(*expected_price, 10));
    }
  }
}

TEST(ComputeReplaceReservationTest, AllowsReductionWithNegativeAvailable) {
  const auto reservation = compute_replace_reservation(
      {Side::kSell, Price{100}, 10}, {Side::kSell, Price{100}, 9}, kUpperBand, Money{-500});
  ASSERT_TRUE(reservation);
  EXPECT_EQ(reservation->amount, Money{});
}

TEST(ComputeReplaceReservationTest, FitsExactlyWhenAffordableAndCoversRacingExecutions) {
  std::mt19937 random{1};
  const auto draw_terms = [&](Side side) {
    return OrderTerms{side, static_cast<Price>(90 + random() % 21),
                      static_cast<Quantity>(1 + random() % 20)};
  };
  for (int iteration = 0; iteration < 20'000; ++iteration) {
    const OrderTerms original = draw_terms(random() % 2 == 0 ? Side::kBuy : Side::kSell);
    const OrderTerms replacement = draw_terms(original.side);
    const Money available{static_cast<std::int64_t>(random() % 1500)};
    const auto reservation =
        compute_replace_reservation(original, replacement, kUpperBand, available);
    const Money increase = compute_notional(replacement.price, replacement.quantity) -
                           compute_notional(original.price, original.quantity);
    ASSERT_EQ(reservation.has_value(), increase <= available) << iteration;
    if (!reservation) {
      continue;
    }
    ASSERT_LE(reservation->amount, available) << iteration;
    const Quantity max_executed = reservation->amount < available ? original.quantity : 0;
    for (Quantity executed = 0; executed <= max_executed; ++executed) {
      const Quantity open = replacement.quantity - std::min(replacement.quantity, executed);
      ASSERT_LE(
          compute_notional(reservation->reserve_price, open),
          compute_notional(original.price, original.quantity - executed) + reservation->amount)
          << iteration;
    }
  }
}

}  // namespace
}  // namespace kestrel
