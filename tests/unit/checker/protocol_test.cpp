#include "scenario.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, ResendWithOneAckPasses) {
  log_in();
  send_order(1, {});
  accept_order(1, {});
  send_order(1, {});
  EXPECT_EQ(expect_findings({}).counts.logged_ack_count, 1);
}

TEST_P(Scenario, SecondAckOfAResendIsCaught) {
  log_in();
  accept_order(1, {});
  receive_cancel(1, 1);
  log_in();
  send_order(1, {});
  receive_ack(1);
  expect_findings({{Promise::kProtocol, "already answered or never sent"}});
}

TEST_P(Scenario, AckAfterARejectIsCaught) {
  log_in();
  send_order(1, {});
  receive_reject(1, RejectReason::kHalted);
  send_order(1, {});
  receive_ack(1);
  expect_findings({{Promise::kProtocol, "already answered"}});
}

TEST_P(Scenario, RejectAfterAnAckIsCaught) {
  log_in();
  accept_order(1, {});
  receive_reject(1, RejectReason::kHalted);
  expect_findings({{Promise::kProtocol, "after its ack"}});
}

TEST_P(Scenario, OverfillIsCaught) {
  log_in();
  accept_order(1, {2, 10});
  execute_trade(make_trade(1, 3, 10));
  expect_findings({{Promise::kProtocol, "executed 3 with 2 open"}});
}

TEST_P(Scenario, ExecutionsThroughTheLimitAreCaught) {
  log_in();
  accept_order(1, {1, 10});
  execute_trade(make_trade(1, 1, 11, 11));
  accept_order(2, {1, 10, Side::kSell});
  execute_trade(make_trade(2, 1, 9));
  expect_findings({{Promise::kProtocol, "at 0.0011, through its limit"},
                   {Promise::kProtocol, "at 0.0009, through its limit"}});
}

TEST_P(Scenario, ReplaceThatOmitsEarlierFillsIsDetected) {
  log_in();
  accept_order(1, {8, 10});
  execute_trade(make_trade(1, 3, 10));
  accept_order(2, {.quantity = 8, .price = 10, .original_id = 1});
  expect_findings({{Promise::kProtocol, "8 was requested and 3 executed"}});
}

TEST_P(Scenario, MalformedReportIsCaughtAndMalformedRequestIgnored) {
  log_in();
  get_shard().on_request(session_id_, to_bytes('O'));
  get_shard().on_report(session_id_, to_bytes('A'));
  expect_findings({{Promise::kProtocol, "malformed report"}});
}

TEST_P(Scenario, AckOfAnOutOfRangeOrderIsCaught) {
  log_in();
  accept_order(1, {UINT32_MAX, UINT32_MAX});
  expect_findings({{Promise::kProtocol, "out of range"}});
}

}  // namespace
}  // namespace kestrel::history
