#include "scenario.h"

namespace kestrel::history {
namespace {

constexpr TestOrder kFullBuy{10, 100};
constexpr TestOrder kFullSell{10, 100, Side::kSell};

StreamEvent make_net_switch() {
  return make_event(EventType::kExposureModeSet, kAccount, ExposureMode::kNet);
}

StreamEvent make_lowering(std::int64_t balance) {
  return make_event(EventType::kBalanceSet, kAccount,
                    BalanceChange{Money{balance}, Money{balance - kBalance}});
}

TEST_P(Scenario, NetExposureCountsOnlyTheOtherSidesFillsAsCredit) {
  publish_event(make_net_switch());
  log_in();
  receive_balance(kBalance, 0, 0);
  accept_order(1, kFullBuy);
  execute_trade(make_trade(1, 10, 100));
  accept_order(2, {20, 100, Side::kSell});
  execute_trade(make_trade(2, 5, 100));
  accept_order(3, {5, 100});
  accept_order(4, {1, 1});
  expect_findings({{Promise::kExposure, "order 4: net exposure 0.1001 exceeds by 0.0001"}});
}

TEST_P(Scenario, NetRefusalIsWrongIfAnEarlierTakerFundedTheOrder) {
  publish_event(make_net_switch());
  log_in();
  accept_order(1, kFullBuy);
  send_order(2, kFullSell);
  refuse_order(3, {5, 100});
  refuse_order(4, {1, 501});
  log_order(2, epoch_);
  receive_ack(2);
  execute_trade(make_trade(2, 5, 100));
  expect_findings(
      {{Promise::kNoWrongRefusal, "order 3: required 0.0500, and 0.0500 was available"}});
}

TEST_P(Scenario, LoweredBalanceBindsOnceTheGatewayHasIt) {
  log_in();
  accept_order(1, {4, 100});
  publish_event(make_lowering(300));
  checker_->drain_logs();
  accept_order(2, {1, 100});
  receive_balance(300, 500, 0);
  accept_order(3, {.quantity = 4, .price = 90, .original_id = 1});
  refuse_order(4, {1, 1});
  accept_order(5, {1, 1});
  expect_findings({{Promise::kExposure, "order 5: exposure 0.0461 exceeds by 0.0161"}});
}

TEST_P(Scenario, LoweredBalanceExcusesAnAnswerOnlyUpToTheEarlierBalance) {
  log_in();
  publish_event(make_lowering(300));
  receive_balance(300, kBalance, 0);
  receive_balance(300, kBalance + 1, 0);
  expect_findings({{Promise::kExposure, "reserved 0.1001"}});
}

TEST_P(Scenario, RestoredBalanceBoundsFilledAgain) {
  log_in();
  publish_event(make_lowering(300));
  publish_event(
      make_event(EventType::kBalanceSet, kAccount, BalanceChange{Money{kBalance}, Money{700}}));
  accept_order(1, kFullBuy);
  execute_trade(make_trade(1, 10, 100));
  publish_transfer(EventType::kWithdrawal, 1);
  expect_findings({{Promise::kExposure, "filled 0.1000 exceeds balance 0.0999"}});
}

TEST_P(Scenario, ReplaceAfterASetBalanceStaysWithinTheHighestBalance) {
  log_in();
  accept_order(1, kFullBuy);
  accept_order(2, {2, 1});
  publish_event(make_lowering(300));
  checker_->drain_logs();
  accept_order(3, {.quantity = 1, .price = 1, .original_id = 2});
  expect_findings({{Promise::kExposure, "order 2"}, {Promise::kExposure, "order 3"}});
}

}  // namespace
}  // namespace kestrel::history
