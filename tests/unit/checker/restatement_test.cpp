#include "scenario.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, OrderMissingFromARestatementIsCaught) {
  log_in();
  accept_order(1, {5, 10});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 1: restated with open quantity 0; 5 more"}});
}

TEST_P(Scenario, RestatementThatIsReadAfterAKilledLoginIsNotTheView) {
  log_in();
  accept_order(1, {5, 10});
  start_session(1);
  const SessionId late_session_id = session_id_;
  const Epoch late_epoch = epoch_;
  publish_event(make_event(EventType::kAccountKilled, kAccount, EpochChange{Epoch{3}}));
  epoch_ = Epoch{3};
  start_session(2);
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{2},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .account_epoch = Epoch{3}});
  publish_event(make_event(EventType::kAccountReinstated, kAccount, EpochChange{}));
  accept_order(2, {6, 10});

  session_id_ = late_session_id;
  restate_order(1, 5);
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{2},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = late_epoch});
  EXPECT_EQ(expect_findings({}).counts.restatement_count, 2);
}

TEST_P(Scenario, RestatementBelowAPartialCancelIsCaught) {
  log_in();
  accept_order(1, {5, 10});
  send_cancel(1, 3);
  start_session();
  restate_order(1, 2);
  end_restatement();
  expect_findings({{Promise::kDurableAck, "1 more"}});
}

TEST_P(Scenario, MissedExecutionMayFollowAPartialCancelInDoubt) {
  log_in();
  accept_order(1, {9, 10});
  send_cancel(1, 6);
  accept_order(2, {9, 10});
  send_cancel(2, 6);
  const std::array trades{make_trade(1, 2, 10), make_trade(2, 2, 10)};
  start_session();
  restate_order(1, 4);
  restate_order(2, 3);
  for (const TradeReport& trade : trades) {
    publish_trade(trade);
    receive_execution(trade, /*is_restated=*/true);
  }
  end_restatement();
  expect_findings({{Promise::kDurableAck, "order 2: restated with open quantity 3; 1 more"}});
}

TEST_P(Scenario, RestatementThatUndoesACancelIsCaught) {
  log_in();
  accept_order(1, {5, 10});
  receive_cancel(1, 2);
  start_session();
  restate_order(1, 5);
  end_restatement();
  expect_findings({{Promise::kDurableAck, "at most 3"}});
}

TEST_P(Scenario, RequestsInDoubtExplainMissingOrders) {
  log_in();
  accept_order(1, {});
  feed_message(ouch::MassCancel{OrderId{2}});
  accept_order(3, {});
  send_cancel(3);
  accept_order(4, {});
  accept_order(5, {.time_in_force = TimeInForce::kImmediateOrCancel});
  accept_order(6, {});
  send_order(7, {.original_id = 4});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 6"}});
}

TEST_P(Scenario, OnlyTheLastSellOfAnEngineMayHaveExceededItsReservePrice) {
  log_in();
  accept_order(1, {.side = Side::kSell});
  accept_order(2, {.side = Side::kSell});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 1"}});
}

TEST_P(Scenario, BandExplainsOnlyItsInstrumentsOrdersOutsideIt) {
  log_in();
  accept_order(1, {.price = 10});
  accept_order(2, {.price = 11});
  publish_band(ouch::kBlankSymbol, 5, 10);
  publish_band(*pad_text<Symbol>("OTHER"), 1, 2);
  log_in();
  expect_findings({{Promise::kDurableAck, "order 1"}});
}

TEST_P(Scenario, BandExplainsOnlyOrdersThatTheirEngineLoggedBeforeIt) {
  log_in();
  const StreamEvent narrow_band = publish_band(ouch::kBlankSymbol, 5, 10);
  const StreamEvent wide_band = publish_band(ouch::kBlankSymbol, 5, 20);
  accept_order(1, {.price = 11});
  log_command(0, narrow_band);
  log_command(0, wide_band);
  accept_order(2, {.price = 11});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(Scenario, DeskMassCancelExplainsOnlyOrdersThatTheirEngineLoggedBeforeIt) {
  log_in();
  const StreamEvent event =
      publish_event({.account_id = kAccount, .type = EventType::kMassCancelOrdered});
  accept_order(1, {});
  log_command(0, event);
  accept_order(2, {});
  accept_order(3, {.engine_index = 1});
  log_command(1, event);
  log_in();
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(Scenario, DeskMassCancelExplainsAnyOrderWithoutEngineLogs) {
  config_.has_engine_logs = false;
  reset_checker();
  log_in();
  publish_event({.account_id = kAccount, .type = EventType::kMassCancelOrdered});
  accept_order(1, {});
  log_in();
  EXPECT_EQ(expect_findings({}).counts.restatement_count, 2);
}

TEST_P(Scenario, MassCancelExplainsOnlyOrdersThatMatchItsFilters) {
  log_in();
  accept_order(1, {.side = Side::kSell});
  accept_order(2, {});
  feed_message(ouch::MassCancel{.order_id = OrderId{3}, .side_filter = Side::kSell});
  feed_message(ouch::MassCancel{.order_id = OrderId{4}, .symbol = *pad_text<Symbol>("OTHER")});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(Scenario, RejectedReplaceExplainsNoMissingOrder) {
  log_in();
  accept_order(1, {});
  accept_order(2, {});
  refuse_order(3, {.price = 2'000, .original_id = 1});
  send_order(4, {.price = 2'000, .original_id = 2});
  send_order(5, {.original_id = 2});
  receive_reject(4, RejectReason::kInsufficientBalance);
  log_in();
  expect_findings({{Promise::kDurableAck, "order 1"}});
}

TEST_P(Scenario, ReplaceInDoubtExplainsNothingAfterARestatement) {
  log_in();
  accept_order(1, {});
  send_order(2, {.original_id = 1});
  start_session();
  restate_order(1, 1);
  end_restatement();
  log_in();
  expect_findings({{Promise::kDurableAck, "order 1"}});
}

TEST_P(Scenario, KillSwitchExplainsOnlyEarlierOrders) {
  log_in();
  accept_order(1, {});
  epoch_ = Epoch{2};
  publish_event(make_event(EventType::kAccountKilled, kAccount, EpochChange{epoch_}));
  publish_event({.account_id = kAccount, .type = EventType::kAccountReinstated});
  log_in();
  checker_->drain_logs();
  accept_order(2, {});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(Scenario, FirmKillExplainsOnlyOrdersBeforeItsReinstatement) {
  log_in();
  accept_order(1, {});
  for (const bool is_killed : {true, false}) {
    publish_event(make_event(EventType::kFirmChanged, kNoAccount,
                             FirmChange{.firm = {.is_killed = is_killed}}));
  }
  log_in();
  checker_->drain_logs();
  accept_order(2, {});
  log_in();
  expect_findings({{Promise::kDurableAck, "order 2"}});
}

TEST_P(Scenario, CancelOnDisconnectExplainsMissingOrders) {
  config_.accounts[0].has_automatic_cancels = true;
  reset_checker();
  log_in();
  accept_order(1, {});
  log_in();
  EXPECT_EQ(expect_findings({}).counts.restatement_count, 2);
}

TEST_P(Scenario, IdOfAnUnansweredOrderIsFreeOnTheNextDay) {
  log_in_on_day(1);
  send_order(1, {});
  log_order(1, epoch_);
  log_in_on_day(2, 1);
  accept_order(1, {});
  expect_findings({});
}

TEST_P(Scenario, IdThatAnEngineRejectedIsFreeOnTheNextDay) {
  log_in_on_day(1);
  send_order(1, {});
  log_order(1, epoch_);
  receive_reject(1, RejectReason::kMarketClosed);
  log_in_on_day(2, 1);
  accept_order(1, {});
  expect_findings({});
}

TEST_P(Scenario, LateAckOfAnEarlierDayDoesNotUseUpIds) {
  log_in_on_day(1);
  const SessionId first_session_id = session_id_;
  send_order(5, {});
  log_order(5, epoch_);
  log_in_on_day(2, 1);
  const SessionId second_session_id = std::exchange(session_id_, first_session_id);
  receive_ack(5);
  session_id_ = second_session_id;
  accept_order(1, {});
  expect_findings({});
}

TEST_P(Scenario, IdOfAnUnansweredOrderIsNotFreeOnTheSameDay) {
  log_in_on_day(1);
  send_order(1, {});
  log_in_on_day(1, 1);
  accept_order(1, {});
  log_order(1, epoch_);
  expect_findings({{Promise::kProtocol, "entered a second time"}});
}

TEST_P(Scenario, SecondEntryIsCaughtOnEachDayThatUsesTheId) {
  for (const std::uint32_t day_number : {1, 2}) {
    log_in_on_day(day_number);
    accept_order(day_number, {});
    log_order(day_number, epoch_);
    receive_cancel(day_number, 1);
    accept_order(3, {});
    receive_cancel(3, 1);
  }
  expect_findings({{Promise::kProtocol, "order 1: entered a second time"},
                   {Promise::kProtocol, "order 2: entered a second time"}});
}

TEST_P(Scenario, IdsMayRestartAtALoginWithoutAnEpoch) {
  log_in_on_day(1);
  accept_order(1, {});
  receive_cancel(1, 1);
  start_session();
  feed_message(ouch::AccountQueryResponse{
      .next_order_id = OrderId{1}, .execution_cursor = ouch::ExecutionCursor{}, .trading_day = 2});
  accept_order(1, {});
  receive_cancel(1, 1);
  log_in();
  accept_order(2, {});
  log_order(2, epoch_);
  expect_findings({{Promise::kProtocol, "order 2: entered a second time"}});
}

TEST_P(Scenario, LogRecordOfAnEarlierDayDoesNotProveAnOrderWithItsId) {
  log_in_on_day(1);
  accept_order(1, {});
  receive_cancel(1, 1);
  log_in_on_day(2);
  send_order(1, {});
  receive_ack(1);
  expect_findings({{Promise::kDurableAck, "in no engine's committed log"}});
}

TEST_P(Scenario, RestatedExecutionOfAReusedIdIsComparedWithItsOrder) {
  log_in_on_day(1);
  accept_order(1, {});
  receive_cancel(1, 1);
  log_in_on_day(2);
  accept_order(1, {.price = 10, .side = Side::kSell});
  const TradeReport trade = make_trade(1, 1, 9);
  publish_trade(trade);
  start_session();
  feed_message(ouch::Executed{.order_id = trade.order_id,
                              .quantity = 1,
                              .price = 9,
                              .liquidity = trade.liquidity,
                              .match_number = trade.match_number,
                              .is_restated = true,
                              .is_of_current_day = true});
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{2},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = epoch_,
                                          .trading_day = 2});
  expect_findings({{Promise::kProtocol, "through its limit"}});
}

TEST_P(Scenario, EndOfDayExplainsMissingOrders) {
  log_in();
  accept_order(1, {});
  publish_event(
      make_event(EventType::kMarketChanged, kNoAccount, MarketState{1, MarketPhase::kClosing}));
  log_in();
  expect_findings({});
}

TEST_P(Scenario, LiveReportsDuringARestatementFollowIt) {
  log_in();
  accept_order(1, {5, 10});
  const TradeReport missed_trade = make_trade(1, 1, 10);
  publish_trade(missed_trade);
  start_session();
  restate_order(1, 4);
  execute_trade(make_trade(1, 3, 10));
  receive_execution(missed_trade, /*is_restated=*/true);
  end_restatement();
  get_shard().on_quiescence();
  receive_balance(kBalance, 10, 40);
  EXPECT_EQ(expect_findings({}).counts.matched_execution_count, 2);
}

TEST_P(Scenario, UnfinishedRestatementIsRepeated) {
  log_in();
  accept_order(1, {});
  const TradeReport trade = make_trade(1, 1, 1);
  publish_trade(trade);
  start_session();
  receive_execution(trade, /*is_restated=*/true);
  get_shard().on_session_end(session_id_);
  start_session();
  receive_execution(trade, /*is_restated=*/true);
  end_restatement();
  EXPECT_EQ(expect_findings({}).counts.matched_execution_count, 1);
}

TEST_P(Scenario, DisplacedClientMayReadItsReportsLate) {
  log_in();
  const SessionId old_session_id = session_id_;
  accept_order(1, {5, 100});
  send_order(2, {5, 100});
  log_order(2, epoch_);
  const TradeReport trade = make_trade(1, 5, 100);
  publish_trade(trade);
  start_session(1);
  restate_order(2, 5);
  end_restatement();
  session_id_ = old_session_id;
  receive_ack(2);
  receive_execution(trade);
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 2);
}

TEST_P(Scenario, EndMarkerThatIsReadLateLeavesTheEarlyOrderOfALaterLogin) {
  start_session();
  const SessionId old_session_id = session_id_;
  const Epoch old_epoch = epoch_;
  start_session(1);
  send_order(1, {2, 20});
  const SessionId new_session_id = std::exchange(session_id_, old_session_id);
  const Epoch new_epoch = std::exchange(epoch_, old_epoch);
  end_restatement();
  session_id_ = new_session_id;
  epoch_ = new_epoch;
  end_restatement();
  log_order(1, epoch_);
  receive_ack(1);
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 1);
}

TEST_P(Scenario, DisplacedClientMaySendTheIdOfAnEarlyOrder) {
  log_in();
  const SessionId old_session_id = session_id_;
  start_session(1);
  send_order(1, {2, 20});
  const SessionId new_session_id = std::exchange(session_id_, old_session_id);
  send_order(1, {2, 20});
  session_id_ = new_session_id;
  end_restatement();
  log_order(1, epoch_);
  receive_ack(1);
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 1);
}

TEST_P(Scenario, EarlyOrderOfAnAbandonedLoginMayEnterUnderAnIdThatAnotherClientUses) {
  start_session();
  const SessionId first_session_id = session_id_;
  const Epoch first_epoch = epoch_;
  start_session(1);
  send_order(1, {1, 20});
  get_shard().on_session_end(std::exchange(session_id_, first_session_id));
  const Epoch abandoned_epoch = std::exchange(epoch_, first_epoch);
  feed_message(ouch::AccountQueryResponse{
      .next_order_id = OrderId{1}, .execution_cursor = ouch::ExecutionCursor{}, .epoch = epoch_});
  feed_message(ouch::EnterOrder{OrderId{1}, Side::kBuy, 2, ouch::kBlankSymbol, 30});
  epoch_ = abandoned_epoch;
  log_order(1, epoch_);
  start_session();
  restate_order(1, 1);
  end_restatement();
  expect_findings({});
}

TEST_P(Scenario, RejectedEarlyOrderDoesNotHideTheRestartOfOrderIds) {
  log_in_on_day(1);
  accept_order(1, {2, 20});
  receive_cancel(1, 2, CancelReason::kExpired);
  start_session(1);
  send_order(9, {2, 20});
  receive_reject(9, RejectReason::kUnavailable);
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{10},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = epoch_,
                                          .trading_day = 2});
  log_in_on_day(2);
  accept_order(1, {3, 30});
  expect_findings({});
}

TEST_P(Scenario, EarlierDaysExecutionIsNotOfAnotherClientsOrderWithItsId) {
  log_in_on_day(1);
  accept_order(1, {2, 20});
  const TradeReport trade = make_trade(1, 2, 20);
  publish_trade(trade);
  log_in_on_day(2, /*client_id=*/1);
  send_order(1, {1, 30});
  start_session();
  receive_execution(trade, /*is_restated=*/true);
  feed_message(ouch::AccountQueryResponse{.next_order_id = OrderId{1},
                                          .execution_cursor = ouch::ExecutionCursor{},
                                          .epoch = epoch_,
                                          .trading_day = 2});
  expect_findings({});
}

TEST_P(Scenario, TwoClientsMaySendTheSameId) {
  log_in();
  const SessionId old_session_id = session_id_;
  log_in(1);
  const SessionId new_session_id = std::exchange(session_id_, old_session_id);
  send_order(1, {2, 20});
  session_id_ = new_session_id;
  send_order(1, {3, 30});
  session_id_ = old_session_id;
  receive_reject(1, RejectReason::kStaleEpoch);
  session_id_ = new_session_id;
  log_order(1, epoch_);
  receive_ack(1);
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 1);
}

}  // namespace
}  // namespace kestrel::history
