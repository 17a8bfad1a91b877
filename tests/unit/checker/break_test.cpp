#include "scenario.h"
#include "wire/break_context.h"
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

  void log_break_cancel(std::uint8_t engine_index, bool is_buy) {
    log_command(engine_index, make_event(EventType::kMassCancelOrdered, kAccount,
                                         BreakCancel{.is_buy = is_buy, .sequence = sequence_}));
  }

  /// Accepts a buy last, since a sell with its engine's last ack may have ended on arrival.
  void accept_sell_and_buy(std::uint32_t sell_id, std::uint8_t engine_index = 0) {
    accept_order(sell_id, {.side = Side::kSell, .engine_index = engine_index});
    accept_order(sell_id + 1, {.engine_index = engine_index});
  }

  void restate_orders(std::initializer_list<std::uint32_t> ids) {
    start_session();
    for (const std::uint32_t id : ids) {
      restate_order(id, 1);
    }
    end_restatement();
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

TEST_P(BreakScenario, BreakExplainsNoMissingOrderOfAGrossAccountWithoutALimit) {
  accept_sell_and_buy(2);
  publish_break();
  receive_break();
  log_break_cancel(0, false);
  restate_orders({3});
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(BreakScenario, BreakExplainsOnlyTheOppositeSideOfANetAccount) {
  publish_event(make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kNet));
  accept_sell_and_buy(2);
  publish_break();
  receive_break();
  log_break_cancel(0, false);
  log_break_cancel(0, true);
  restate_orders({});
  expect_findings({{Promise::kDurableAck, "order 3"}});
}

TEST_P(BreakScenario, BreakExplainsOnlyOrdersThatTheirEngineLoggedBeforeItsCancel) {
  publish_event(make_event(EventType::kPositionLimitSet, kNoAccount,
                           PositionLimit{.account_id = kAccount, .max_short = 100}));
  publish_break();
  receive_break();
  log_command(0, publish_band(*pad_text<Symbol>("OTHER"), 1, 2));
  accept_sell_and_buy(2);
  accept_sell_and_buy(4, 1);
  log_break_cancel(0, false);
  accept_sell_and_buy(6);
  restate_orders({3, 5, 7});
  expect_findings({{Promise::kDurableAck, "order 4"}, {Promise::kDurableAck, "order 6"}});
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
