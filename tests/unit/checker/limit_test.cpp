#include "checker/verify.h"
#include "scenario.h"
#include "wire/order_messages.h"

namespace kestrel::history {
namespace {

using enum EventType;

constexpr FirmId kFirm{1};
constexpr Symbol kSymbol = ouch::kBlankSymbol;  // That of every order of a Scenario.

StreamEvent make_position_limit(std::uint32_t max_long, std::uint32_t max_short = 0) {
  return make_event(
      kPositionLimitSet, kNoAccount,
      PositionLimit{.account_id = kAccount, .max_long = max_long, .max_short = max_short});
}

StreamEvent make_firm_change(Firm firm) {
  firm.id = kFirm;
  return make_event(kFirmChanged, kNoAccount, FirmChange{firm});
}

class LimitScenario : public Scenario {
 protected:
  LimitScenario() {
    config_.genesis_events = {
        make_event(kInstrumentChanged, kNoAccount, Instrument{.symbol = kSymbol}),
        make_event(kFirmAssigned, kAccount, FirmAssignment{.firm_id = kFirm})};
    reset_checker();
  }

  void log_stamp() {
    log_message(0, epoch_, to_bytes(Stamp{.log_time = log_time_, .sequence = sequence_}));
  }

  /// The gateway applies `event`, and the checker reads it.
  void apply_control(const StreamEvent& event) {
    publish_event(event);
    log_stamp();
    checker_->drain_logs();
  }

  void trade_order(std::uint32_t id, const TestOrder& order) {
    accept_order(id, order);
    execute_trade(make_trade(id, order.quantity, order.price));
    wall_time_ += 1ms;
  }
};

INSTANTIATE_TEST_SUITE_P(LogTimings, LimitScenario,
                         testing::Values(LogTiming::kImmediate, LogTiming::kAtEnd));

TEST_P(LimitScenario, OnlyTheOrderAboveEachLimitIsCaught) {
  const std::pair<StreamEvent, const char*> test_cases[] = {
      {make_event(kLimitsChanged, kAccount, AccountLimits{.max_order_quantity = 5}),
       "account's max_order_quantity 5"},
      {make_event(kLimitsChanged, kAccount, AccountLimits{.max_order_notional = Money{10}}),
       "account's max_order_notional"},
      {make_event(kLimitsChanged, kAccount, AccountLimits{.max_open_orders = 1}),
       "max_open_orders 1"},
      {make_event(kInstrumentLimitsSet, kNoAccount,
                  InstrumentLimits{.symbol = kSymbol, .max_order_quantity = 5}),
       "instrument's max_order_quantity 5"},
      {make_event(kInstrumentLimitsSet, kNoAccount,
                  InstrumentLimits{.symbol = kSymbol, .max_order_notional = Money{10}}),
       "instrument's max_order_notional"},
      {make_position_limit(10), "0 executed and 11 open, above the limit 10"},
  };
  for (const auto& [event, message_part] : test_cases) {
    last_sequences_.clear();
    orders_.clear();
    reset_checker();
    log_in();
    apply_control(event);
    accept_order(1, {.quantity = 5, .price = 2});
    accept_order(2, {.quantity = 6, .price = 2});
    EXPECT_EQ(expect_findings({{Promise::kLimit, message_part}}).counts.limited_order_count, 2);
  }
}

TEST_P(LimitScenario, OrderIsJudgedAtItsStamp) {
  log_in();
  apply_control(make_firm_change({.is_suspended = true}));
  publish_event(make_firm_change({}));
  accept_order(1, {});
  log_stamp();
  publish_event(make_firm_change({.is_killed = true}));
  accept_order(2, {});
  expect_findings({{Promise::kLimit, "order 1: accepted for 1"}});
}

TEST_P(LimitScenario, ReplaceInARestrictedSymbolIsCaught) {
  log_in();
  accept_order(1, {});
  apply_control(make_event(kSymbolRestricted, kAccount, SymbolRestriction{}));
  accept_order(2, {.original_id = 1});
  expect_findings({{Promise::kLimit, "the symbol's restriction"}});
}

TEST_P(LimitScenario, PositionCountsTheTradesBeforeTheFirstLimit) {
  log_in();
  trade_order(1, {.quantity = 7});
  apply_control(make_position_limit(10));
  trade_order(2, {.quantity = 2, .side = Side::kSell});
  trade_order(3, {.quantity = 5});
  accept_order(4, {});
  wall_time_ += 1ms;
  trade_order(5, {.quantity = 10, .side = Side::kSell});
  expect_findings({{Promise::kLimit, "10 executed and 1 open, above the limit 10"}});
}

TEST_P(LimitScenario, ReplaceAboveALoweredPositionLimitMayOnlyReduce) {
  log_in();
  accept_order(1, {.quantity = 9});
  apply_control(make_position_limit(3));
  accept_order(2, {.quantity = 8, .original_id = 1});
  accept_order(3, {.quantity = 9, .original_id = 2});
  expect_findings({{Promise::kLimit, "order 3: raises the long position"}});
}

TEST_P(LimitScenario, PositionRestartsWithTheDay) {
  log_in();
  apply_control(make_position_limit(10));
  trade_order(1, {.quantity = 10});
  apply_control(make_event(kFilledReset, kAccount, FilledReset{}));
  accept_order(2, {.quantity = 10});
  accept_order(3, {.side = Side::kSell});
  expect_findings({{Promise::kLimit, "order 3: raises the short position"}});
}

TEST_P(LimitScenario, RecordedHistoryHasTheLimitsOfTheGenesis) {
  config_.genesis_events.push_back(make_position_limit(1));
  reset_checker();
  ASSERT_TRUE(checker_->record_history(directory_));
  log_in();
  accept_order(1, {.quantity = 2});
  const CheckResult result = expect_findings({{Promise::kLimit, "above the limit 1"}});
  EXPECT_EQ(verify_history(directory_).value(), result);
}

TEST_P(LimitScenario, OnlyARaiseAboveTheFirmsLimitIsCaught) {
  constexpr AccountId kRecipient{9};
  publish_event(make_event(kAccountCreated, kRecipient, AccountOpening{.firm_id = kFirm}));
  publish_event(make_firm_change({.limit = Money{kBalance + 10}}));
  publish_transfer(kDeposit, 10);
  publish_event(make_firm_change({.limit = Money{kBalance}}));
  const Transfer transfer{.amount = Money{5}};
  publish_event(make_event(kWithdrawal, kAccount, CreditMove{transfer, kRecipient, true}));
  publish_event(make_event(kDeposit, kRecipient, transfer));
  publish_transfer(kDeposit, 1);
  publish_event(make_event(kCreditRetained, kNoAccount,
                           AccountAmount{.account_id = kRecipient, .amount = Money{6}}));
  publish_event(make_event(kExposureModeSet, kRecipient, ExposureMode::kGross));
  expect_findings({{Promise::kExposure, "sequence 7 raises the credit of firm 1"},
                   {Promise::kExposure, "sequence 9 raises the credit of firm 1"}});
}

}  // namespace
}  // namespace kestrel::history
