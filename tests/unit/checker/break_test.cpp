#include "scenario.h"
#include "wire/sequencer_messages.h"

namespace kestrel::history {
namespace {

class BreakScenario : public Scenario {
 protected:
  /// Executes 2 of order 1 at 100.
  BreakScenario() {
    log_in();
    accept_order(1, {2, 100});
    execute_trade(make_trade(1, 2, 100));
  }

  void publish_break() {
    const BreakOrder order{.match_number = MatchNumber{1},
                           .buyer = {kAccount, OrderId{1}},
                           .seller = {kCounterparty, OrderId{1}},
                           .quantity = 2,
                           .price = Price{100},
                           .sell_side = Side::kSell,
                           .buy_liquidity = Liquidity::kRemoved};
    publish_event(make_event(EventType::kBreakOrdered, kNoAccount, order));
    const BreakReport report{.break_number = MatchNumber{++match_count_}, .order = order};
    for (const StreamEvent& event : report.make_events()) {
      publish_event(event);
    }
  }

  void receive_break(Quantity quantity = 2) {
    feed_message(ouch::BrokenTrade{.order_id = OrderId{1},
                                   .match_number = MatchNumber{1},
                                   .side = Side::kBuy,
                                   .broken_quantity = quantity,
                                   .broken_price = 100,
                                   .sided_liquidity = Liquidity::kRemoved});
  }
};

TEST_P(BreakScenario, BreakReturnsTheCredit) {
  publish_break();
  receive_break();
  accept_order(2, {10, 100});
  receive_balance(kBalance, 1'000, 0);
  expect_findings({});
}

TEST_P(BreakScenario, AnswerThatIgnoresABreakIsCaught) {
  publish_break();
  receive_break();
  receive_balance(kBalance, 0, 200);
  expect_findings({{Promise::kExactBalance, "filled 0.0200"}});
}

TEST_P(BreakScenario, RepeatedReportIsCaught) {
  publish_break();
  receive_break();
  receive_break();
  expect_findings({{Promise::kExactBalance, "reached the client twice"}});
}

TEST_P(BreakScenario, ReportWithOtherTermsIsCaught) {
  publish_break();
  receive_break(1);
  expect_findings({{Promise::kExactBalance, "is not the stream's"}});
}

INSTANTIATE_TEST_SUITE_P(LogTimings, BreakScenario,
                         testing::Values(LogTiming::kImmediate, LogTiming::kAtEnd));

}  // namespace
}  // namespace kestrel::history
