#include "scenario.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, OrdersThatSumToTheBalancePass) {
  log_in();
  accept_order(1, {6, 100});
  accept_order(2, {4, 100, Side::kSell});
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 2);
}

TEST_P(Scenario, OverspendOfOneUnitIsCaughtAfterItsCancel) {
  log_in();
  accept_order(1, {10, 100});
  accept_order(2, {1, 1});
  receive_cancel(2, 1);
  expect_findings({{Promise::kExposure, "account 7 order 2: exposure 0.1001 exceeds by 0.0001"}});
}

TEST_P(Scenario, FillsCountAsExposure) {
  log_in();
  accept_order(1, {10, 100});
  execute_trade(make_trade(1, 10, 100));
  accept_order(2, {1, 1});
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, CancelAndReplaceReleaseExposure) {
  log_in();
  accept_order(1, {10, 100});
  receive_cancel(1, 10);
  accept_order(2, {10, 100});
  accept_order(3, {.quantity = 10, .price = 50, .original_id = 2});
  accept_order(4, {5, 100});
  expect_findings({});
}

TEST_P(Scenario, SpendingAnUnconfirmedCancelIsCaught) {
  log_in();
  accept_order(1, {10, 100});
  send_cancel(1);
  accept_order(2, {1, 1});
  receive_cancel(1, 10);
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, ReplacePastTheBalanceIsCaught) {
  log_in();
  accept_order(1, {1, 1'000});
  accept_order(2, {.price = 1'001, .original_id = 1});
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, SellAboveItsLimitPastTheBalanceIsCaught) {
  log_in();
  accept_order(1, {9, 100});
  accept_order(2, {1, 100, Side::kSell});
  execute_trade(make_trade(2, 1, 101, 101));
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, ExecutionAboveTheReservePriceIsCaught) {
  log_in();
  accept_order(1, {1, 100, Side::kSell});
  execute_trade(make_trade(1, 1, 111, 110));
  expect_findings({{Promise::kExposure, "above its reserve price"}});
}

TEST_P(Scenario, PriceImprovementMayBeSpentBeforeTheClientSeesIt) {
  log_in();
  accept_order(1, {10, 100});
  const TradeReport trade = make_trade(1, 10, 90);
  publish_trade(trade);
  accept_order(2, {1, 100});
  accept_order(3, {1, 1});
  receive_execution(trade);
  expect_findings({{Promise::kExposure, "order 3: exposure 0.1001"}});
}

TEST_P(Scenario, DepositRaisesTheLimitExactly) {
  log_in();
  publish_transfer(EventType::kDeposit, 100);
  accept_order(1, {11, 100});
  accept_order(2, {1, 1});
  expect_findings({{Promise::kExposure, "order 2"}});
}

TEST_P(Scenario, DepositAfterATradeDoesNotJustifyItsOrder) {
  log_in();
  accept_order(1, {11, 100});
  execute_trade(make_trade(1, 1, 100));
  publish_transfer(EventType::kDeposit, 100);
  expect_findings({{Promise::kExposure, "by 0.0100"}});
}

TEST_P(Scenario, DepositAfterATradeDoesNotJustifyAnOrderWithALaterReplace) {
  log_in();
  send_order(1, {11, 100});
  send_order(2, {.quantity = 11, .price = 99, .original_id = 1});
  log_order(1, epoch_);
  receive_ack(1);
  execute_trade(make_trade(1, 1, 100));
  publish_transfer(EventType::kDeposit, 100);
  expect_findings({{Promise::kExposure, "by 0.0100"}});
}

TEST_P(Scenario, DepositAfterATradeDoesNotJustifyAnIncreasingReplace) {
  log_in();
  accept_order(1, {10, 100});
  accept_order(2, {.quantity = 11, .price = 100, .original_id = 1});
  execute_trade(make_trade(2, 1, 100));
  publish_transfer(EventType::kDeposit, 100);
  expect_findings({{Promise::kExposure, "by 0.0100"}});
}

TEST_P(Scenario, DepositAfterABalanceAnswerDoesNotJustifyAnEarlierAck) {
  log_in();
  accept_order(1, {11, 100});
  receive_cancel(1, 11);
  receive_balance(kBalance, 0, 0);
  publish_transfer(EventType::kDeposit, 100);
  accept_order(2, {11, 100});
  receive_balance(kBalance + 100, 1'100, 0);
  expect_findings({{Promise::kExposure, "order 1"}});
}

TEST_P(Scenario, SpendingAWithdrawnAmountIsCaught) {
  log_in();
  publish_transfer(EventType::kWithdrawal, 1);
  checker_->drain_logs();
  accept_order(1, {10, 100});
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, WithdrawalInABatchThatWasAnnouncedBeforeTheOrderCounts) {
  log_in();
  checker_->drain_logs();
  LogRouter& router = checker_->get_router();
  router.announce_batch();
  get_shard().note_log_batches();
  send_order(1, {10, 100});
  StreamEvent event = make_event(EventType::kWithdrawal, kAccount, Transfer{.amount = Money{1}});
  event.sequence = sequence_ = sequence_ + 1;
  event.previous_sequence = last_sequences_[kAccount];
  router.publish_announced_batch([&] { router.on_stream_event(event); });
  log_order(1, epoch_);
  receive_ack(1);
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, RestatedOrderThatIsCanceledBeforeTheEndMarkerMayPrecedeAWithdrawal) {
  log_in();
  accept_order(1, {10, 100});
  publish_event(make_event(EventType::kEpochGranted, kAccount, EpochChange{Epoch{2}}));
  epoch_ = Epoch{3};
  publish_event(make_event(EventType::kAccountKilled, kAccount, EpochChange{epoch_}));
  publish_transfer(EventType::kWithdrawal, 1);
  publish_event({.account_id = kAccount, .type = EventType::kAccountReinstated});
  checker_->drain_logs();
  start_session();  // The login of epoch 2, whose client reads late.
  restate_order(1, 10);
  receive_cancel(1, 10);
  end_restatement();
  expect_findings({});
}

TEST_P(Scenario, CancelBeforeTheEndMarkerExcusesNoWithdrawalBeforeTheLogin) {
  log_in();
  accept_order(1, {10, 100});
  publish_transfer(EventType::kWithdrawal, 1);
  checker_->drain_logs();
  start_session();
  restate_order(1, 10);
  receive_cancel(1, 10);
  end_restatement();
  expect_findings({{Promise::kExposure, "by 0.0001"}});
}

TEST_P(Scenario, DelayedAckMayPrecedeAWithdrawal) {
  log_in();
  send_order(1, {10, 100});
  log_order(1, epoch_);
  send_cancel(1);
  publish_transfer(EventType::kWithdrawal, 500);
  receive_ack(1);
  receive_cancel(1, 10);
  expect_findings({});
}

TEST_P(Scenario, RestatementThatIsReadLateMayPrecedeAWithdrawal) {
  log_in();
  accept_order(1, {10, 100});
  epoch_ = Epoch{2};
  publish_event(make_event(EventType::kEpochGranted, kAccount, EpochChange{epoch_}));
  log_fence(0);
  log_fence(1);
  publish_transfer(EventType::kWithdrawal, 500);  // Funded by the cancel below.
  checker_->drain_logs();
  session_id_ = get_shard().on_session_start(0, std::array{kAccount});
  feed_message(ouch::AccountQuery{.is_restated = true});
  restate_order(1, 10);
  end_restatement();
  receive_cancel(1, 10, CancelReason::kSupervisory);
  expect_findings({});
}

TEST_P(Scenario, RestatementAboveTheBalanceAtItsGrantIsCaught) {
  log_in();
  accept_order(1, {10, 100});
  publish_transfer(EventType::kWithdrawal, 500);
  checker_->drain_logs();
  start_session();
  restate_order(1, 10);
  end_restatement();
  expect_findings({{Promise::kExposure, "by 0.0500"}});
}

TEST_P(Scenario, DayRollReleasesFillsExactly) {
  log_in();
  accept_order(1, {6, 100});
  execute_trade(make_trade(1, 6, 100));
  publish_event({.account_id = kAccount, .type = EventType::kFilledReset});
  accept_order(2, {10, 100});
  receive_balance(kBalance, 1'000, 0);
  accept_order(3, {1, 1});
  expect_findings({{Promise::kExposure, "order 3"}});
}

TEST_P(Scenario, RestatementOnANewDayWaitsForTheStream) {
  log_in_on_day(1);
  publish_transfer(EventType::kDeposit, 100);
  accept_order(1, {11, 100});
  execute_trade(make_trade(1, 11, 100));
  log_in_on_day(2);
  log_in_on_day(2);
  expect_findings({});
}

TEST_P(Scenario, OrderInDoubtCountsAfterAMove) {
  log_in();
  send_order(1, {10, 100});
  log_order(1, epoch_);
  const TradeReport trade = make_trade(1, 4, 100);
  publish_trade(trade);
  start_session();
  restate_order(1, 6);
  receive_execution(trade, /*is_restated=*/true);
  end_restatement();
  accept_order(2, {1, 1});
  expect_findings({{Promise::kExposure, "order 2: exposure 0.1001"}});
}

TEST_P(Scenario, FillsPastTheBalanceAreCaughtWithoutASession) {
  orders_[1] = {1, 1'001};
  publish_trade(make_trade(1, 1, 1'001));
  expect_findings({{Promise::kExposure, "filled 0.1001 exceeds balance 0.1000"}});
}

TEST_P(Scenario, ExecutionOfAnUnackedSellReplaceFundsALaterOrder) {
  log_in();
  accept_order(1, {10, 100, Side::kSell});
  send_order(2, {.quantity = 10, .price = 80, .side = Side::kSell, .original_id = 1});
  log_order(2, epoch_);
  const TradeReport trade = make_trade(2, 10, 80, 100);
  publish_trade(trade);
  accept_order(3, {.quantity = 2, .price = 100, .engine_index = 1});
  receive_ack(2);
  receive_execution(trade);
  accept_order(4, {});
  expect_findings({{Promise::kExposure, "order 4"}});
}

TEST_P(Scenario, UnackedSellReplaceWithoutExecutionsFundsNothing) {
  log_in();
  accept_order(1, {10, 100, Side::kSell});
  send_order(2, {.quantity = 1, .price = 100, .side = Side::kSell, .original_id = 1});
  accept_order(3, {.quantity = 9, .price = 100, .engine_index = 1});
  log_order(2, epoch_);
  receive_ack(2);
  expect_findings({{Promise::kExposure, "order 3"}});
}

TEST_P(Scenario, AnswerThatReservesPastTheBalanceIsCaught) {
  log_in();
  receive_balance(kBalance, 1'001, 0);
  expect_findings({{Promise::kExposure, "reserved 0.1001"}});
}

}  // namespace
}  // namespace kestrel::history
