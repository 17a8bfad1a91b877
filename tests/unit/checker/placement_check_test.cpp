#include "checker/placement_check.h"

#include <gtest/gtest.h>

namespace kestrel::history {
namespace {

TEST(PlacementCheckTest, CatchesATradeAtAnotherEngineAndAMoveWithinADay) {
  PlacementCheck check;
  CheckResult result;
  const auto add_trade = [&](std::uint64_t engine_index) {
    const TradeReport report{.match_number = MatchNumber{engine_index << 56}};
    check.check_report(make_event(EventType::kTradeReport, AccountId{1}, report), result);
    return result.violation_count;
  };
  const auto add_event = [&](EventType type, const auto& body) {
    check.on_reference_event(make_event(type, kNoAccount, body), result);
    return result.violation_count;
  };
  EXPECT_EQ(add_trade(0), 0);
  add_event(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosed});
  EXPECT_EQ(add_event(EventType::kInstrumentChanged, Instrument{.engine_id = EngineId{1}}), 0);
  add_event(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_EQ(add_trade(1), 0);
  EXPECT_EQ(add_trade(0), 1);
  add_event(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  EXPECT_EQ(add_event(EventType::kInstrumentChanged, Instrument{.engine_id = EngineId{2}}), 2);
}

}  // namespace
}  // namespace kestrel::history
