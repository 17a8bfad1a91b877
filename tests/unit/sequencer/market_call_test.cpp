#include "sequencer/market_call.h"

#include <gtest/gtest.h>

namespace kestrel {
namespace {

using enum TradingPhase;

TEST(InferredMarketCallTest, TimedCloseEndsWithItsLastAuction) {
  Genesis genesis;
  for (const InstrumentId id : {InstrumentId{0}, InstrumentId{1}}) {
    genesis.instruments.push_back(
        {.id = id, .tick_size = Price{1}, .lower_band = Price{1}, .upper_band = Price{9}});
  }
  ReferenceData data{genesis};
  const auto report_status = [&](const InstrumentStatus& status) {
    data.apply_event(make_event(EventType::kInstrumentStatus, kNoAccount, status));
  };
  report_status({InstrumentId{0}, kClosed});
  report_status({InstrumentId{1}, kCall, CrossType::kClosing});

  MarketCall call = MarketCall::infer_from_statuses(data);
  call.adopt_duration(10'000);
  call.update_timer(data, WallTime{1h});
  EXPECT_EQ(call.make_status(InstrumentId{2}).cross, CrossType::kClosing);

  report_status({InstrumentId{1}, kClosed});
  call.update_timer(data, WallTime{1h + 1s});
  EXPECT_EQ(call.make_status(InstrumentId{2}).phase, kClosed);
}

}  // namespace
}  // namespace kestrel
