#include "scenario.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, RefusalIsWrongOnlyIfTheOrderFitted) {
  log_in();
  accept_order(1, {9, 100});
  refuse_order(2, {1, 101});
  refuse_order(3, {1, 100, Side::kSell});
  const CheckResult result = expect_findings(
      {{Promise::kNoWrongRefusal, "order 3: required 0.0100, and 0.0100 was available"}});
  EXPECT_EQ(result.violation_count, 0);
}

TEST_P(Scenario, EarlierCancelIsCreditedEvenIfAnsweredLater) {
  log_in();
  accept_order(1, {10, 100});
  send_cancel(1);
  for (std::uint32_t id = 2; id < 52; ++id) {
    refuse_order(id, {10, 100});
  }
  receive_cancel(1, 10);
  EXPECT_EQ(checker_->finish_checks().value().wrong_refusal_count, 50);
}

TEST_P(Scenario, ReducingReplaceIsCreditedOnlyToLaterOrders) {
  log_in();
  accept_order(1, {10, 100});
  send_order(2, {4, 100});
  accept_order(3, {.quantity = 6, .price = 100, .original_id = 1});
  receive_reject(2, RejectReason::kInsufficientBalance, sequence_);
  refuse_order(4, {4, 100});
  expect_findings({{Promise::kNoWrongRefusal, "order 4"}});
}

TEST_P(Scenario, ModifyIsCreditedAndMayOnlyReduce) {
  log_in();
  accept_order(1, {10, 100});
  feed_message(ouch::ModifyOrder{OrderId{1}, Side::kBuy, 6});
  refuse_order(2, {4, 100});
  feed_message(ouch::Modified{0, OrderId{1}, Side::kBuy, 6});
  feed_message(ouch::Modified{0, OrderId{1}, Side::kBuy, 7});
  expect_findings({{Promise::kProtocol, "no reduction"}, {Promise::kNoWrongRefusal, "order 2"}});
}

TEST_P(Scenario, CancelOfADisplacedSessionIsNotCredited) {
  log_in();
  accept_order(1, {10, 100});
  SessionId other_session_id = session_id_;
  start_session(1);
  restate_order(1, 10);
  end_restatement();
  std::swap(session_id_, other_session_id);
  send_cancel(1);
  std::swap(session_id_, other_session_id);
  refuse_order(2, {});
  send_cancel(1);
  receive_cancel(1, 10);
  expect_findings({});
}

TEST_P(Scenario, LaterReplaceIsNotCreditedThroughADisplacedSessionsId) {
  log_in();
  accept_order(1, {10, 100});
  SessionId other_session_id = session_id_;
  start_session(1);
  restate_order(1, 10);
  end_restatement();
  std::swap(session_id_, other_session_id);
  send_order(3, {});
  std::swap(session_id_, other_session_id);
  refuse_order(2, {});
  accept_order(3, {.quantity = 1, .price = 100, .original_id = 1});
  expect_findings({});
}

TEST_P(Scenario, EarlierImmediateOrderIsCredited) {
  log_in();
  send_order(1, {10, 100, Side::kBuy, TimeInForce::kImmediateOrCancel});
  log_order(1, epoch_);
  refuse_order(2, {10, 100});
  receive_ack(1);
  receive_cancel(1, 10, CancelReason::kImmediateOrCancel);
  expect_findings({{Promise::kNoWrongRefusal, "order 2"}});
}

TEST_P(Scenario, EarlierUnansweredOrderJustifiesARefusal) {
  log_in();
  send_order(1, {10, 100});
  log_order(1, epoch_);
  refuse_order(2, {});
  receive_ack(1);
  EXPECT_EQ(expect_findings({}).counts.skipped_check_count, 0);
}

TEST_P(Scenario, RefusalAfterAnOrderInDoubtIsNotJudged) {
  log_in();
  send_order(1, {10, 100});
  refuse_order(2, {});
  log_in();
  EXPECT_EQ(expect_findings({}).counts.skipped_check_count, 1);
}

TEST_P(Scenario, LaterAndUnsolicitedCancelsAreNotCredited) {
  log_in();
  accept_order(1, {5, 100});
  accept_order(2, {5, 100});
  refuse_order(3, {});
  send_cancel(1);
  receive_cancel(1, 5);
  receive_cancel(2, 5, CancelReason::kSupervisory);
  expect_findings({});
}

TEST_P(Scenario, CancelAtTheReservePriceIsCredited) {
  log_in();
  accept_order(1, {10, 100, Side::kSell});
  refuse_order(2, {});
  receive_cancel(1, 10, CancelReason::kReservePrice);
  publish_band(ouch::kBlankSymbol, 90, 110);
  expect_findings({{Promise::kNoWrongRefusal, "order 2"}});
}

TEST_P(Scenario, CancelByANewBandIsNotCredited) {
  log_in();
  accept_order(1, {10, 100, Side::kSell});
  refuse_order(2, {});
  receive_cancel(1, 10, CancelReason::kPriceBand);
  publish_band(ouch::kBlankSymbol, 101, 110);
  expect_findings({});
}

TEST_P(Scenario, LaterCancelIsNotCreditedEvenIfAnsweredFirst) {
  log_in();
  accept_order(1, {5, 100});
  accept_order(2, {5, 100});
  send_cancel(1);
  send_order(3, {6, 100});
  send_order(4, {5, 100});
  send_cancel(2);
  receive_cancel(1, 5);
  receive_cancel(2, 5);
  receive_reject(3, RejectReason::kInsufficientBalance, sequence_);
  receive_reject(4, RejectReason::kInsufficientBalance, sequence_);
  expect_findings({{Promise::kNoWrongRefusal, "order 4"}});
}

TEST_P(Scenario, ExecutionCountsAtItsTradePriceEvenBeforeItsSequence) {
  log_in();
  accept_order(1, {5, 100, Side::kSell});
  execute_trade(make_trade(1, 5, 100, 200));
  refuse_order(2, {6, 100}, sequence_ - 1);
  refuse_order(3, {5, 100}, sequence_ - 1);
  expect_findings({{Promise::kNoWrongRefusal, "order 3"}});
}

TEST_P(Scenario, DepositCountsFromItsSequence) {
  log_in();
  publish_transfer(EventType::kDeposit, 1);
  refuse_order(1, {1, 1'001}, sequence_ - 1);
  refuse_order(2, {1, 1'001});
  expect_findings({{Promise::kNoWrongRefusal, "order 2"}});
}

TEST_P(Scenario, OnlyAConcurrentWithdrawalJustifiesARefusal) {
  log_in();
  refuse_order(1, {10, 100});
  receive_balance(kBalance, 0, 0);
  refuse_order(2, {10, 100});
  publish_transfer(EventType::kWithdrawal, 1);
  expect_findings({{Promise::kNoWrongRefusal, "order 1"}});
}

TEST_P(Scenario, UncommittedWithdrawalJustifiesARefusal) {
  log_in();
  get_shard().on_withdrawal_request(kAccount, Money{1});
  refuse_order(1, {10, 100});
  expect_findings({});
}

TEST_P(Scenario, ReplaceRequiresOnlyItsIncrease) {
  log_in();
  accept_order(1, {1, 900});
  refuse_order(2, {.price = 1'001, .original_id = 1});
  refuse_order(3, {.price = 1'000, .original_id = 1});
  expect_findings({{Promise::kNoWrongRefusal, "order 3"}});
}

}  // namespace
}  // namespace kestrel::history
