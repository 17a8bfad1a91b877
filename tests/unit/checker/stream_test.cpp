#include <gmock/gmock.h>

#include <nlohmann/json.hpp>
#include <numeric>

#include "scenario.h"

namespace kestrel::history {
namespace {

TEST_P(Scenario, AnswerIsComparedAtItsOwnSequence) {
  log_in();
  accept_order(1, {10, 100});
  execute_trade(make_trade(1, 1, 100));
  const Sequence first_trade_sequence = sequence_;
  execute_trade(make_trade(1, 2, 100));
  publish_transfer(EventType::kDeposit, 5);
  receive_balance(kBalance, 1'000, 0, first_trade_sequence - 1);
  receive_balance(kBalance, 900, 100, first_trade_sequence);
  receive_balance(kBalance + 5, 700, 300);
  EXPECT_EQ(expect_findings({}).counts.balance_answer_count, 3);
}

TEST_P(Scenario, DeliveryWaitsOnlyForTradesBeforeTheQuiescence) {
  const auto is_delivered = [&] {
    std::ignore = get_shard().poll_execution_delivery();
    checker_->drain_logs();
    return get_shard().poll_execution_delivery();
  };
  log_in();
  accept_order(1, {2, 1});
  const TradeReport earlier_trade = make_trade(1, 1, 1);
  publish_trade(earlier_trade);
  checker_->drain_logs();
  get_shard().on_quiescence();
  const TradeReport later_trade = make_trade(1, 1, 1);
  publish_trade(later_trade);
  EXPECT_FALSE(is_delivered());
  receive_execution(earlier_trade);
  EXPECT_TRUE(is_delivered());
  receive_execution(later_trade);
  expect_findings({});
}

TEST_P(Scenario, ResultIsEncodedWithoutLoss) {
  log_in();
  accept_order(1, {1, 1});
  execute_trade(make_trade(1, 1, 1));
  receive_balance(kBalance, 0, 0);
  CheckResult result = expect_findings({{Promise::kExactBalance, "filled 0.0000"}});
  result.merge_result({.are_engine_logs_checked = false, .source_errors = {"trimmed"}});
  EXPECT_EQ(decode_result(nlohmann::json::parse(encode_result(result).dump())), result);
}

TEST_P(Scenario, AnswersThatSkipOrDoubleATradeAreCaught) {
  log_in();
  accept_order(1, {1, 1});
  execute_trade(make_trade(1, 1, 1));
  receive_balance(kBalance, 0, 0);
  receive_balance(kBalance, 0, 2);
  expect_findings({{Promise::kExactBalance, "filled 0.0000; the replay has 0.1000 and 0.0001"},
                   {Promise::kExactBalance, "filled 0.0002"}});
}

TEST_P(Scenario, AnswerThatSkipsAWithdrawalIsCaught) {
  log_in();
  publish_transfer(EventType::kWithdrawal, 1);
  receive_balance(kBalance, 0, 0);
  expect_findings({{Promise::kExactBalance, "the replay has 0.0999"}});
}

TEST_P(Scenario, WithdrawalsMaySumBeyondTheRangeOfMoney) {
  constexpr std::int64_t kAmount = kMaxBalance.units - kBalance;
  log_in();
  for (int count = 0; count < 20; ++count) {
    publish_transfer(EventType::kDeposit, kAmount);
    get_shard().on_withdrawal_request(kAccount, Money{kAmount});
    publish_transfer(EventType::kWithdrawal, kAmount);
  }
  receive_balance(kBalance, 0, 0);
  get_shard().on_withdrawal_request(kAccount, Money{1});
  refuse_order(1, {1, kBalance});
  refuse_order(2, {1, kBalance - 1});
  expect_findings({{Promise::kNoWrongRefusal, "order 2"}});
}

TEST_P(Scenario, DepositsBeyondTheMaximumBalanceAreCaught) {
  for (int count = 0; count < 10; ++count) {
    publish_transfer(EventType::kDeposit, kMaxBalance.units - kBalance);
  }
  expect_findings(std::vector<ExpectedFinding>(9, {Promise::kExactBalance, "out of range"}));
}

TEST_P(Scenario, SumsOfOrdersOrTradesBeyondTheRangeOfMoneyAreAnError) {
  constexpr TestOrder kLargestOrder{kMaxQuantity, to_underlying(kMaxPrice)};
  for (const bool is_executed : {false, true}) {
    reset_checker();
    log_in();
    for (std::uint32_t id = 1; id <= 5'000; ++id) {
      accept_order(id, kLargestOrder);
      if (is_executed) {
        execute_trade(make_trade(id, kLargestOrder.quantity, kLargestOrder.price));
      }
    }
    EXPECT_THAT(checker_->finish_checks().value().source_errors,
                testing::Contains(testing::HasSubstr("of account 7 sum to more than")));
  }
}

TEST_P(Scenario, AnswerBeyondTheCommittedStreamIsCaught) {
  log_in();
  receive_balance(kBalance, 0, 0, sequence_ + 1);
  expect_findings({{Promise::kExactBalance, "the committed stream ends at 1"}});
}

TEST_P(Scenario, AnswerBeforeItsGrantIsCaught) {
  log_in();
  log_in();
  receive_balance(kBalance, 0, 0, sequence_ - 1);
  expect_findings({{Promise::kGapRefusal, "before its grant"}});
}

TEST_P(Scenario, GapInTheStreamIsCaught) {
  log_in();
  sequence_ = sequence_ + 1;
  publish_transfer(EventType::kDeposit, 1);
  expect_findings({{Promise::kExactBalance, "stream sequence 3 follows 1"}});
}

TEST_P(Scenario, BrokenAccountChainIsCaught) {
  log_in();
  last_sequences_.clear();
  publish_transfer(EventType::kDeposit, 1);
  expect_findings({{Promise::kExactBalance, "previous_sequence 0"}});
}

TEST_P(Scenario, SkippedEventsMayBeCounterpartsButNotTheAccountsOwn) {
  const auto skip_event = [&] {
    sequence_ = sequence_ + 1;
    checker_->get_router().skip_stream_through(sequence_);
  };
  log_in();
  accept_order(1, {});
  const TradeReport trade = make_trade(1, 1, 1);
  skip_event();
  publish_event(make_event(EventType::kTradeReport, kAccount, trade));
  receive_execution(trade);
  skip_event();
  receive_balance(kBalance, 0, 1);
  last_sequences_[kAccount] = sequence_;
  publish_transfer(EventType::kDeposit, 1);
  expect_findings({{Promise::kExactBalance, "previous_sequence 4"}});
}

TEST(AccountFilterTest, SelectsEveryGivenAccountAndFewOthers) {
  const auto list_selected_ids = [](const std::vector<AccountId>& account_ids) {
    std::vector<std::uint32_t> ids(12);
    std::iota(ids.begin(), ids.end(), 0);
    const AccountFilter filter = make_account_filter(account_ids);
    std::erase_if(ids, [&](std::uint32_t id) { return !filter.selects(AccountId{id}); });
    return ids;
  };
  using Ids = std::vector<std::uint32_t>;
  EXPECT_EQ(list_selected_ids({AccountId{7}}), Ids{7});
  EXPECT_EQ(list_selected_ids({AccountId{11}, AccountId{7}}), (Ids{3, 7, 11}));
  EXPECT_EQ(list_selected_ids({AccountId{4}, AccountId{0}, AccountId{10}}),
            (Ids{0, 2, 4, 6, 8, 10}));
}

TEST_P(Scenario, MatchWithOneReportIsCaught) {
  orders_[1] = {};
  publish_event(make_event(EventType::kTradeReport, kAccount, make_trade(1, 1, 1)));
  expect_findings({{Promise::kExactBalance, "only one report"}});
}

TEST_P(Scenario, MatchWithTwoBuyersIsCaught) {
  orders_[1] = {};
  const StreamEvent event = make_event(EventType::kTradeReport, kAccount, make_trade(1, 1, 1));
  publish_event(event);
  publish_event(event);
  expect_findings({{Promise::kExactBalance, "disagree"}});
}

TEST_P(Scenario, DoubledAndSkippedMatchesAreCaught) {
  orders_[1] = {};
  const TradeReport trade = make_trade(1, 1, 1);
  publish_trade(trade);
  publish_trade(trade);
  ++match_count_;
  publish_trade(make_trade(1, 1, 1));
  expect_findings({{Promise::kExactBalance, "match 1 at sequence 3 follows match 1"},
                   {Promise::kExactBalance, "match 3 at sequence 5 follows match 1"}});
}

TEST_P(Scenario, ExecutionDeliveredTwiceIsCaught) {
  log_in();
  accept_order(1, {5, 1});
  const TradeReport trade = make_trade(1, 1, 1);
  execute_trade(trade);
  receive_execution(trade);
  expect_findings({{Promise::kExactBalance, "more often than the stream"}});
}

TEST_P(Scenario, ExecutionThatDiffersFromItsReportIsCaught) {
  log_in();
  accept_order(1, {5, 1});
  TradeReport trade = make_trade(1, 1, 1);
  publish_trade(trade);
  trade.quantity = 2;
  receive_execution(trade);
  expect_findings({{Promise::kExactBalance, "match 1 differs"}});
}

TEST_P(Scenario, ExecutionWithoutAReportIsCaught) {
  log_in();
  accept_order(1, {});
  receive_execution(make_trade(1, 1, 1));
  expect_findings({{Promise::kExactBalance, "has no trade report"}});
}

TEST_P(Scenario, UndeliveredExecutionIsCaught) {
  log_in();
  accept_order(1, {});
  publish_trade(make_trade(1, 1, 1));
  get_shard().on_quiescence();
  receive_balance(kBalance, 0, 1);
  expect_findings({{Promise::kExactBalance, "never reached the client"},
                   {Promise::kExactBalance, "final reserved"}});
}

TEST_P(Scenario, OtherClientsMayTradeAfterQuiescence) {
  config_.has_other_clients = true;
  reset_checker();
  log_in();
  accept_order(1, {});
  get_shard().on_quiescence();
  publish_trade(make_trade(1, 1, 1));
  receive_balance(kBalance, 0, 1);
  EXPECT_EQ(expect_findings({}).counts.skipped_check_count, 1);
}

TEST_P(Scenario, FinalReservedIncludesTradesThatTheGatewayHasNotRead) {
  log_in();
  accept_order(1, {5, 100, Side::kSell});
  execute_trade(make_trade(1, 2, 105, 110));
  get_shard().on_quiescence();
  receive_balance(kBalance, 520, 0, sequence_ - 1);
  EXPECT_EQ(expect_findings({}).counts.final_reserved_count, 1);
}

TEST_P(Scenario, LeakedReservationIsCaught) {
  log_in();
  accept_order(1, {5, 100});
  get_shard().on_quiescence();
  receive_balance(kBalance, 501, 0);
  expect_findings({{Promise::kExactBalance, "final reserved is 0.0501"}});
}

TEST_P(Scenario, UsedClusterTakesItsBaselineFromTheFirstAnswer) {
  config_.starts_at_genesis = false;
  config_.start_sequence = Sequence{500};
  reset_checker();
  last_sequences_[kAccount] = Sequence{400};
  orders_[9] = {3, 100};
  start_session();
  restate_order(9, 3);
  end_restatement();
  receive_balance(2'000, 300, 700);
  execute_trade(make_trade(9, 1, 100));
  accept_order(10, {10, 100});
  receive_balance(2'000, 1'200, 800);
  accept_order(11, {1, 1});
  const CheckResult result = expect_findings({{Promise::kExposure, "order 11"}});
  EXPECT_EQ(result.counts.balance_answer_count, 1);
  EXPECT_FALSE(result.starts_at_genesis);
}

TEST_P(Scenario, ClientsAloneCanBeChecked) {
  config_.has_stream = false;
  config_.has_engine_logs = false;
  reset_checker();
  log_in();
  publish_transfer(EventType::kDeposit, 1'000);
  accept_order(1, {20, 100});
  execute_trade(make_trade(1, 1, 100));
  get_shard().on_quiescence();
  receive_balance(2'000, 1'900, 100);
  const CheckResult result = expect_findings({});
  EXPECT_EQ(result.counts.final_reserved_count, 1);
  EXPECT_FALSE(result.is_stream_checked);
}

}  // namespace
}  // namespace kestrel::history
