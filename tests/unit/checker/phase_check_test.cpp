#include "checker/phase_check.h"

#include <gtest/gtest.h>

namespace kestrel::history {
namespace {

using enum TradingPhase;

class PhaseCheckTest : public testing::Test {
 protected:
  void apply_status(const InstrumentStatus& status) {
    check_.on_status(make_event(EventType::kInstrumentStatus, kNoAccount, status), result_);
  }

  /// Returns whether the trade is a violation.
  bool check_trade(CrossType cross, Quantity quantity, std::uint32_t price) {
    const auto previous_count = count_violations();
    TradeReport report;
    report.quantity = quantity;
    report.price = Price{price};
    report.liquidity = select_liquidity(cross, /*is_maker=*/true);
    check_.check_report(make_event(EventType::kTradeReport, AccountId{1}, report), result_);
    return count_violations() > previous_count;
  }

  [[nodiscard]] std::uint64_t count_violations() const { return result_.violation_count; }

  PhaseCheck check_;
  CheckResult result_;
};

TEST_F(PhaseCheckTest, TradeInAHaltACallOrAfterTheCloseIsCaught) {
  for (const InstrumentStatus& status :
       {InstrumentStatus{.is_halted = true}, InstrumentStatus{.phase = kCall},
        InstrumentStatus{.phase = kClosed}}) {
    apply_status(status);
    EXPECT_TRUE(check_trade(CrossType::kNone, 1, 100));
  }
  apply_status({});
  EXPECT_FALSE(check_trade(CrossType::kNone, 1, 100));
  EXPECT_TRUE(check_trade(CrossType::kOpening, 1, 100));
}

TEST_F(PhaseCheckTest, AuctionHasOnePriceAndItsReportedQuantity) {
  for (const std::uint64_t reported_quantity : {5, 6}) {
    apply_status({.phase = kCrossing, .cross = CrossType::kOpening});
    EXPECT_FALSE(check_trade(CrossType::kOpening, 2, 100));
    EXPECT_FALSE(check_trade(CrossType::kOpening, 3, 100));
    apply_status({.auction_quantity = reported_quantity, .auction_price = Price{100}});
    EXPECT_EQ(count_violations(), reported_quantity - 5);
  }
  apply_status({.phase = kCrossing, .cross = CrossType::kOpening});
  EXPECT_FALSE(check_trade(CrossType::kOpening, 2, 100));
  EXPECT_TRUE(check_trade(CrossType::kOpening, 2, 101));
}

}  // namespace
}  // namespace kestrel::history
