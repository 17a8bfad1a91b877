#include "fix/order_tracker.h"

#include <gmock/gmock.h>

#include "support/scratch_files.h"

namespace kestrel::fix {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr ouch::RawPrice kPrice = 1'000'000;

ouch::EnterOrder make_entry(std::uint32_t order_id, Quantity quantity) {
  return {OrderId{order_id}, Side::kBuy, quantity, *pad_text<Symbol>("SYM"), kPrice};
}

/// Starts with the unconfirmed order "a" of 10 shares, whose UserRefNum is 1.
class OrderTrackerTest : public ScratchFilesTest, protected OrderTracker::Output {
 protected:
  OrderTrackerTest() {
    order_.terms.request_time = now_;
    order_.ouch_client_order_id.clear();  // As from database version 2: only its terms identify it.
    store_.save_order(order_);
    store_.save_request("a", order_.key);
  }

  /// Adds the pending replace "b", whose UserRefNum is 2.
  void request_replace(Quantity quantity) {
    order_.new_terms = make_terms(make_entry(2, quantity), "b");
    store_.save_order(order_);
  }

  /// Confirms the order, and adds the pending reduction "b".
  void request_reduction(Quantity quantity) {
    order_.status = OrderStatus::kNew;
    order_.new_terms = make_terms(make_entry(1, quantity), "b");
    tracker_.update_order(order_);
  }

  void request_cancel() {
    order_.cancel_client_order_id = "c";
    store_.save_order(order_);
  }

  void execute_order(std::uint32_t order_id, Quantity quantity, bool is_restated = true) {
    tracker_.on_executed({.order_id = OrderId{order_id},
                          .quantity = quantity,
                          .price = kPrice,
                          .is_restated = is_restated});
  }

  void restate_order(std::uint32_t order_id, Quantity open_quantity, Quantity executed_quantity,
                     std::uint64_t reference = 0) {
    tracker_.on_restated_order({.order_id = OrderId{order_id},
                                .quantity = open_quantity,
                                .symbol = make_entry(order_id, 0).symbol,
                                .price = kPrice,
                                .order_reference = reference,
                                .executed_quantity = executed_quantity});
  }

  void finish_recovery(RecoveryOutcome outcome = RecoveryOutcome::kComplete) {
    tracker_.on_query_answer({.next_order_id = OrderId{1},
                              .execution_cursor = fence_cursor_,
                              .trading_day = store_.get_trading_day(),
                              .account_epoch = account_epoch_,
                              .prior_epoch = prior_epoch_},
                             {.wall = now_});
    tracker_.on_account_ready(0, outcome);
  }

  /// Applies all queued reports, and returns the output so far.
  const std::vector<std::string>& collect_output() {
    while (tracker_.has_pending_work()) {
      tracker_.process_slice();
    }
    return output_;
  }

  /// Records "MsgType[ExecType] ClOrdID OrdStatus CumQty/LeavesQty".
  void send_report(const Message& message) override {
    using enum Tag;
    const auto get_text = [&](Tag tag) { return get_field(message, tag); };
    output_.push_back(fmt::format("{}{} {} {} {}/{}", get_text(kMsgType), get_text(kExecType),
                                  get_text(kClOrdId), get_text(kOrdStatus), get_text(kCumQty),
                                  get_text(kLeavesQty)));
    texts_.push_back(get_text(kText));
    times_.push_back(get_text(kTransactTime));
    average_prices_.push_back(get_text(kAvgPx));
  }

  void send_cancel(const Order& order, Quantity open_quantity) override {
    output_.push_back(fmt::format("cancel {} to {}", order.terms.order_id, open_quantity));
  }

  void send_rename(const Order& order) override {
    output_.push_back(fmt::format("rename {}", order.terms.order_id));
  }

  std::unique_ptr<Database> database_ =
      Database::open(directory_, Database::Durability::kWrite).value();
  WallTime now_{24h};
  LoginStore store_{*database_, "U1", now_};
  ouch::ExecutionCursor fence_cursor_{};
  Epoch account_epoch_{};
  std::optional<Epoch> prior_epoch_;
  std::vector<std::string> output_;
  std::vector<std::string> texts_;
  std::vector<std::string> times_;
  std::vector<std::string> average_prices_;
  OrderTracker tracker_{store_, now_, *this};
  Order order_ = store_.create_order(make_entry(1, 10), make_terms(make_entry(1, 10), "a"));
};

TEST_F(OrderTrackerTest, FillRejectsThePendingCancel) {
  request_cancel();
  tracker_.on_accepted({.order_id = OrderId{1}});
  execute_order(1, 10, false);
  EXPECT_THAT(collect_output(),
              ElementsAre("80 a 6 0/10", "cancel 1 to 0", "8F a 2 10/0", "9 c 2 /"));
}

TEST_F(OrderTrackerTest, ExpiryRejectsThePendingReplace) {
  request_replace(20);
  tracker_.on_accepted({.order_id = OrderId{1}});
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 10, .reason = CancelReason::kExpired});
  EXPECT_THAT(collect_output(), ElementsAre("80 a E 0/10", "8C a C 0/0", "9 b C /"));
}

TEST_F(OrderTrackerTest, MissedExecutionsImplyTheNewAndReplacedReports) {
  request_replace(20);
  tracker_.start_recovery({});
  execute_order(1, 3);
  execute_order(2, 17);
  finish_recovery();
  EXPECT_THAT(collect_output(),
              ElementsAre("80 a E 0/10", "8F a E 3/7", "85 b 1 3/17", "8F b 2 20/0"));
}

TEST_F(OrderTrackerTest, LiveReportsFollowTheRestatement) {
  request_replace(20);
  tracker_.start_recovery({});
  restate_order(2, 20, 0);
  execute_order(2, 5, false);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("80 a E 0/10", "85 b 0 0/20", "8F b 1 5/15"));
}

TEST_F(OrderTrackerTest, LostReplaceIsRejected) {
  request_replace(20);
  tracker_.start_recovery({});
  restate_order(1, 10, 0);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("80 a E 0/10", "9 b 0 /"));
}

TEST_F(OrderTrackerTest, LostOrderIsRejectedOnceAndOnlyAfterAFence) {
  order_.generation = 0;
  store_.save_order(order_);
  tracker_.start_recovery({});
  finish_recovery(RecoveryOutcome::kNotFenced);
  EXPECT_THAT(collect_output(), IsEmpty());
  for (int session_index = 0; session_index < 2; ++session_index) {
    tracker_.start_recovery({});
    finish_recovery();
    EXPECT_THAT(collect_output(), ElementsAre("88 a 8 0/0"));
  }
}

TEST_F(OrderTrackerTest, WithoutHistoryAClosedOrderIsNeitherRejectedNorCanceled) {
  tracker_.start_recovery({});
  finish_recovery(RecoveryOutcome::kHistoryUnavailable);
  EXPECT_THAT(collect_output(), ElementsAre("B   /", "83 a 3 0/0"));
}

TEST_F(OrderTrackerTest, WithoutHistoryAnOpenOrderIsRestated) {
  tracker_.start_recovery({});
  restate_order(1, 6, 4);
  finish_recovery(RecoveryOutcome::kHistoryUnavailable);
  EXPECT_THAT(collect_output(), ElementsAre("B   /", "80 a 0 0/10", "8D a 1 4/6"));
}

TEST_F(OrderTrackerTest, ReductionIsRepeatedUntilItCoversAnExecutionInFlight) {
  request_reduction(6);
  execute_order(1, 3, false);
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 1});
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 3});
  EXPECT_THAT(collect_output(), ElementsAre("cancel 1 to 6", "8F a E 3/7", "cancel 1 to 3",
                                            "8D a E 3/6", "cancel 1 to 3", "85 b 1 3/3"));
}

TEST_F(OrderTrackerTest, ReductionBelowTheExecutedQuantityClosesTheOrder) {
  request_reduction(6);
  execute_order(1, 8, false);
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 2});
  EXPECT_THAT(collect_output(),
              ElementsAre("cancel 1 to 6", "8F a E 8/2", "cancel 1 to 0", "85 b 2 8/0"));
}

TEST_F(OrderTrackerTest, UnchangedReplaceIsRepeatedUntilAnEngineAnswers) {
  request_reduction(10);
  execute_order(1, 2, /*is_restated=*/false);
  EXPECT_THAT(collect_output(), ElementsAre("rename 1", "8F a E 2/8"));
  output_.clear();
  tracker_.on_account_ready(0, RecoveryOutcome::kComplete);  // A resume.
  tracker_.start_recovery({});
  restate_order(1, 8, 2);
  finish_recovery();
  tracker_.on_modified({.order_id = OrderId{1}, .quantity = 8});
  tracker_.on_modified({.order_id = OrderId{1}, .quantity = 8});
  EXPECT_THAT(collect_output(), ElementsAre("rename 1", "rename 1", "85 b 1 2/8"));
}

TEST_F(OrderTrackerTest, SelfTradeDecrementConfirmsNoReduction) {
  request_reduction(6);
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 5, .reason = CancelReason::kSelfTrade});
  tracker_.on_modified({.order_id = OrderId{1}, .quantity = 5});
  EXPECT_THAT(collect_output(),
              ElementsAre("cancel 1 to 6", "8D a E 0/5", "rename 1", "85 b 0 0/5"));
}

TEST_F(OrderTrackerTest, CancelOnDisconnectIsNotTakenForAPendingReduction) {
  request_reduction(6);
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 10, .reason = CancelReason::kUser});
  EXPECT_THAT(collect_output(), ElementsAre("cancel 1 to 6", "84 a 4 0/0", "9 b 4 /"));
  EXPECT_EQ(texts_.front(), "system");
}

TEST_F(OrderTrackerTest, RecoveryRepeatsOrConfirmsAReduction) {
  request_reduction(6);
  for (const Quantity open_quantity : {10, 6}) {
    tracker_.start_recovery({});
    restate_order(1, open_quantity, 0);
    finish_recovery();
  }
  EXPECT_THAT(collect_output(), ElementsAre("cancel 1 to 6", "cancel 1 to 6", "85 b 0 0/6"));
}

TEST_F(OrderTrackerTest, StoredCursorCoversExactlyTheReportedExecutions) {
  constexpr std::size_t kExecutionCount = 2000;
  store_.get_execution_cursor().emplace();
  tracker_.start_recovery({});
  for (std::size_t index = 0; index < kExecutionCount; ++index) {
    execute_order(9, 1);
  }
  fence_cursor_[0] = kExecutionCount;
  finish_recovery();
  tracker_.process_slice();
  EXPECT_LT(output_.size(), kExecutionCount);
  EXPECT_EQ(store_.get_execution_cursor().value()[0], output_.size());
  collect_output();
  EXPECT_EQ(store_.get_execution_cursor(), fence_cursor_);
}

TEST_F(OrderTrackerTest, CursorIsNeverStoredWithinExecutionsThatItCannotCount) {
  constexpr std::size_t kExecutionCount = 2000;
  store_.get_execution_cursor().emplace();
  for (const auto outcome : {RecoveryOutcome::kHistoryUnavailable, RecoveryOutcome::kComplete}) {
    tracker_.start_recovery({});
    for (std::size_t index = 0; index < kExecutionCount; ++index) {
      execute_order(9, 1);
    }
    fence_cursor_[0] = outcome == RecoveryOutcome::kComplete ? get_generation_base(1) + 1000 : 5000;
    finish_recovery(outcome);
    tracker_.process_slice();
    EXPECT_EQ(store_.get_execution_cursor(), fence_cursor_);
  }
}

TEST_F(OrderTrackerTest, FirstRecoveryStoresACursorWithinTheDaysExecutions) {
  tracker_.start_recovery({});
  for (int index = 0; index < 2000; ++index) {
    execute_order(9, 1);
  }
  fence_cursor_[0] = 2300;
  finish_recovery();
  tracker_.process_slice();
  EXPECT_EQ(store_.get_execution_cursor().value()[0], 300 + output_.size());
}

TEST_F(OrderTrackerTest, AveragePriceIsZeroWhileAPriceIsUnknown) {
  order_.executed_quantity = 10;
  order_.reported_quantity = 1;
  order_.reported_notional = compute_notional(Price{kPrice}, 1);
  EXPECT_EQ(make_execution_report(order_, ExecType::kOrderStatus).at(Tag::kAvgPx), "0");
}

TEST_F(OrderTrackerTest, MassCancelContinuesAfterARestart) {
  constexpr std::uint32_t kOrderCount = 1000;
  for (std::uint32_t order_id = 2; order_id <= kOrderCount; ++order_id) {
    const ouch::EnterOrder entry = make_entry(order_id, 1);
    store_.save_order(store_.create_order(entry, make_terms(entry, "x")));
  }
  store_.get_mass_cancel() = {{{Tag::kMsgType, "r"}, {Tag::kClOrdId, "m"}}};
  tracker_.process_slice();
  store_.save_state();
  ASSERT_LT(output_.size(), kOrderCount);

  LoginStore new_store{*database_, "U1", now_};
  OrderTracker new_tracker{new_store, now_, *this};
  while (new_tracker.has_pending_work()) {
    new_tracker.process_slice();
  }
  ASSERT_EQ(output_.size(), kOrderCount + 1);
  EXPECT_EQ(output_.back(), "r m  /");
}

TEST_F(OrderTrackerTest, OrderOfAnotherDayIsNotTakenForTheStoredOne) {
  store_.get_execution_cursor().emplace();
  tracker_.on_accepted({.order_id = OrderId{1}});
  collect_output();
  store_.set_trading_day(2, OrderId{2});
  tracker_.start_recovery({});
  execute_order(1, 2);
  tracker_.on_executed(
      {.order_id = OrderId{1}, .quantity = 3, .is_restated = true, .is_of_current_day = true});
  restate_order(1, 7, 3);
  finish_recovery();
  EXPECT_THAT(collect_output(),
              ElementsAre("80 a 0 0/10", "8F a 1 2/8", "B   /", "83 a 3 2/0", "8D OUCH-1 1 3/7"));
}

TEST_F(OrderTrackerTest, OnlyItsReferenceIdentifiesAnImportedOrder) {
  order_.generation = 0;
  store_.save_order(order_);
  for (const std::uint64_t reference : {7, 7, 8}) {
    tracker_.start_recovery({});
    restate_order(5, 10, 0, reference);
    finish_recovery();
  }
  EXPECT_THAT(collect_output(),
              ElementsAre("88 a 8 0/0", "8D OUCH-5 0 0/10", "84 OUCH-5 4 0/0", "8D OUCH-5 0 0/10"));
}

TEST_F(OrderTrackerTest, OrderInFlightAtAStartOfDayBelongsToTheNewDay) {
  tracker_.on_system_event({.code = ouch::EventCode::kStartOfDay});
  tracker_.on_accepted({.order_id = OrderId{1}});
  collect_output();
  store_.set_trading_day(2, OrderId{2});
  tracker_.start_recovery({});
  restate_order(1, 10, 0);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("80 a 0 0/10"));
}

TEST_F(OrderTrackerTest, DayStartTimeOfAFastGatewayClockIsCorrected) {
  store_.set_trading_day(1, std::nullopt);
  now_ += 9h;
  const WallTime gateway_time = now_ + 60s;
  tracker_.start_recovery({});
  tracker_.on_query_answer(
      {.timestamp = ouch::to_timestamp(gateway_time),
       .trading_day = 2,
       .day_start_time = static_cast<std::uint64_t>((gateway_time - 2s).time_since_epoch() / 1ns)},
      {.wall = now_});
  tracker_.on_account_ready(0, RecoveryOutcome::kComplete);
  collect_output();
  EXPECT_EQ(store_.get_day_start_time(), now_ - 2s);
}

TEST_F(OrderTrackerTest, ClientOrderIdIsInScopeForOneTradingDayAndStoredForTwo) {
  execute_order(1, 10, false);
  collect_output();
  now_ += 48h;
  store_.delete_expired_rows();
  EXPECT_TRUE(store_.find_request("a").value().is_in_scope);
  store_.set_trading_day(2, OrderId{1});
  store_.delete_expired_rows();
  EXPECT_FALSE(store_.find_request("a").value().is_in_scope);
  EXPECT_TRUE(store_.find_request("a").value().order);
  store_.set_trading_day(3, OrderId{1});
  store_.delete_expired_rows();
  EXPECT_FALSE(store_.find_request("a"));
}

TEST_F(OrderTrackerTest, OrderIdsRestartOnlyFromTheUpperHalfOfTheirRange) {
  for (const auto& [used_id, expected_id] : {std::pair{1000U, 1000U}, std::pair{UINT32_MAX, 1U}}) {
    store_.skip_used_order_ids(OrderId{used_id});
    store_.skip_used_order_ids(OrderId{1});
    EXPECT_EQ(store_.get_next_order_id(), OrderId{expected_id});
  }
}

TEST_F(OrderTrackerTest, OrderReportOvertakesABacklogOfStatuses) {
  constexpr std::size_t kStatusCount = 600;
  for (std::size_t index = 0; index < kStatusCount; ++index) {
    tracker_.on_trading_status({.symbol = *pad_text<Symbol>(std::to_string(index))});
  }
  tracker_.on_accepted({.order_id = OrderId{1}});
  tracker_.process_slice(8);
  EXPECT_THAT(output_, ElementsAre("f   /", "f   /", "80 a 0 0/10"));
  EXPECT_EQ(tracker_.get_event_count(), 0);  // So no request waits.
  EXPECT_EQ(collect_output().size(), kStatusCount + 1);
}

TEST_F(OrderTrackerTest, LoginsDoNotShareOrders) {
  LoginStore other_store{*database_, "U2", now_};
  EXPECT_FALSE(other_store.find_request("a"));
  EXPECT_FALSE(other_store.find_open_order(OrderId{1}));
  EXPECT_THAT(other_store.load_open_orders(0, 1), IsEmpty());
}

TEST_F(OrderTrackerTest, ReportsBeforeMidnightKeepTheirTimeAndDate) {
  tracker_.on_accepted({ouch::to_timestamp(now_ - 3ms), OrderId{1}});
  tracker_.on_executed({ouch::to_timestamp(now_ - 2ms), OrderId{1}, 1, kPrice});
  tracker_.on_canceled({ouch::to_timestamp(now_ - 1ms), OrderId{1}, 9});
  collect_output();
  EXPECT_THAT(times_, ElementsAre("19700101-23:59:59.997", "19700101-23:59:59.998",
                                  "19700101-23:59:59.999"));
}

TEST_F(OrderTrackerTest, ExecutionMissedForDaysKeepsItsDate) {
  store_.get_execution_cursor().emplace();
  now_ += 72h;
  store_.set_trading_day(2, OrderId{1});
  tracker_.start_recovery({});
  tracker_.on_executed({.timestamp = ouch::to_timestamp(WallTime{5h}),
                        .order_id = OrderId{1},
                        .quantity = 1,
                        .price = kPrice,
                        .is_restated = true});
  finish_recovery();
  collect_output();
  EXPECT_THAT(times_, ElementsAre("19700102-00:00:00.000", "19700102-05:00:00.000", ""));
}

TEST_F(OrderTrackerTest, MissedExecutionOfAnOrderWithoutARequestTimeKeepsItsDate) {
  order_.status = OrderStatus::kNew;
  order_.terms.request_time = {};
  store_.save_order(order_);
  now_ += 72h;
  tracker_.start_recovery({});
  tracker_.on_executed({.timestamp = ouch::to_timestamp(WallTime{5h}),
                        .order_id = OrderId{1},
                        .quantity = 10,
                        .price = kPrice,
                        .is_restated = true,
                        .execution_time = Duration{29h}.count()});
  finish_recovery();
  collect_output();
  EXPECT_THAT(times_, ElementsAre("19700102-05:00:00.000"));
}

TEST_F(OrderTrackerTest, StartOfDayDoesNotOvertakeQueuedExecutions) {
  order_.status = OrderStatus::kNew;
  store_.save_order(order_);
  tracker_.start_recovery({});
  tracker_.on_executed({.order_id = OrderId{1},
                        .quantity = 4,
                        .price = kPrice,
                        .is_restated = true,
                        .is_of_current_day = true});
  restate_order(1, 6, 4);
  finish_recovery();
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 6, .reason = CancelReason::kExpired});
  tracker_.on_system_event({.code = ouch::EventCode::kEndOfDay});
  tracker_.on_system_event({.code = ouch::EventCode::kStartOfDay});
  tracker_.on_query_answer({.trading_day = 2}, {.wall = now_});
  EXPECT_FALSE(tracker_.is_current());
  EXPECT_THAT(collect_output(), ElementsAre("8F a 1 4/6", "8C a C 4/0"));
  EXPECT_TRUE(tracker_.is_current());
  EXPECT_EQ(store_.get_trading_day(), 2);
}

TEST_F(OrderTrackerTest, CancelOnDisconnectIsCompletedUnlessAnotherClientHasIntervened) {
  store_.set_cancel_on_disconnect(true);
  store_.get_exclusive_epoch() = Epoch{5};
  const auto restate_after_grant = [&](std::uint64_t epoch, std::uint64_t prior_epoch) {
    tracker_.start_recovery({.epoch = Epoch{epoch}, .prior_epoch = Epoch{prior_epoch}});
    restate_order(1, 10, 0);
    tracker_.repeat_cancels(std::array{OrderId{1}});
    return std::exchange(output_, {});
  };
  EXPECT_THAT(restate_after_grant(6, 5), ElementsAre("cancel 1 to 0"));
  EXPECT_THAT(restate_after_grant(8, 7), IsEmpty());
  EXPECT_THAT(restate_after_grant(9, 7), ElementsAre("cancel 1 to 0"));
}

TEST_F(OrderTrackerTest, OwnAbortedLoginsLeaveAnUnansweredOrdersExecutionCertain) {
  store_.get_exclusive_epoch() = Epoch{5};
  prior_epoch_ = Epoch{5};
  tracker_.start_recovery({});
  account_epoch_ = Epoch{7};
  execute_order(1, 10);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("80 a 0 0/10", "8F a 2 10/0"));
}

TEST_F(OrderTrackerTest, ExecutionOfAnUnansweredReplaceAfterAnotherLoginIsAmbiguous) {
  order_.status = OrderStatus::kNew;
  request_replace(20);
  store_.get_exclusive_epoch() = Epoch{5};
  tracker_.start_recovery({});
  account_epoch_ = Epoch{7};
  execute_order(2, 20);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("B   /", "83 b 3 0/0"));
}

TEST_F(OrderTrackerTest, OpenOrderWithAHigherNumberProvesThatNoneWasReused) {
  Order later_order = store_.create_order(make_entry(2, 10), make_terms(make_entry(2, 10), "b"));
  later_order.ouch_client_order_id.clear();
  store_.save_order(later_order);
  store_.skip_used_order_ids(OrderId{3});
  store_.get_exclusive_epoch() = Epoch{5};
  account_epoch_ = Epoch{7};
  tracker_.start_recovery({});
  tracker_.on_executed({.order_id = OrderId{1},
                        .quantity = 10,
                        .price = kPrice,
                        .is_restated = true,
                        .is_of_current_day = true});
  restate_order(2, 10, 0);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("80 a 0 0/10", "8F a 2 10/0", "80 b 0 0/10"));
}

TEST_F(OrderTrackerTest, OpenOriginalProvesThatItsReplaceDidNotExecute) {
  order_.status = OrderStatus::kNew;
  request_replace(20);
  tracker_.start_recovery({});
  execute_order(2, 20);
  restate_order(1, 10, 0);
  finish_recovery();
  EXPECT_THAT(collect_output(), ElementsAre("B   /", "9 b 0 /"));
}

TEST_F(OrderTrackerTest, OrderInFlightAtAStartOfDayIsOfTheNewDay) {
  store_.use_order_id(store_.get_next_order_id());
  tracker_.on_system_event({.code = ouch::EventCode::kStartOfDay});
  tracker_.on_accepted({.order_id = OrderId{1}});
  execute_order(1, 10, false);
  tracker_.on_query_answer({.trading_day = 2}, {.wall = now_});
  collect_output();
  store_.set_trading_day(2, OrderId{2});  // As at the next logon.
  EXPECT_FALSE(store_.has_unknown_orders());
  EXPECT_TRUE(store_.find_request("a").value().is_in_scope);
}

TEST_F(OrderTrackerTest, ExecutionThatContradictsTheOrderIsUnknown) {
  const ouch::Executed execution{
      .order_id = OrderId{1}, .quantity = 1, .price = kPrice, .is_restated = true};
  std::vector<ouch::Executed> executions(6, execution);
  executions[0].quantity = 11;
  executions[1].price = kPrice + 1;
  executions[2].order_side = Side::kSell;
  executions[3].order_symbol = pad_text<Symbol>("OTHER");
  executions[4].execution_day = 3;
  executions[5].match_number = MatchNumber{get_generation_base(1)};
  order_.generation = 0;
  store_.save_order(order_);
  tracker_.start_recovery({});
  for (const ouch::Executed& report : executions) {
    tracker_.on_executed(report);
  }
  finish_recovery();
  std::vector<std::string> expected_output(executions.size(), "B   /");
  expected_output.emplace_back("88 a 8 0/0");
  EXPECT_EQ(collect_output(), expected_output);
}

TEST_F(OrderTrackerTest, ImportedOrderGetsNoAveragePriceFromItsUserRefNumInAnEarlierGeneration) {
  account_epoch_ = Epoch{get_generation_base(1) + 1};
  tracker_.start_recovery({});
  ouch::Executed execution{.order_id = OrderId{2},
                           .quantity = 4,
                           .price = kPrice / 2,
                           .is_restated = true,
                           .is_of_current_day = true};
  tracker_.on_executed(execution);
  execution.price = kPrice;
  execution.match_number = MatchNumber{get_generation_base(1) + 1};
  tracker_.on_executed(execution);
  restate_order(2, 6, 4);
  finish_recovery();
  ASSERT_THAT(collect_output(), testing::Contains("8D OUCH-2 1 4/6"));
  EXPECT_EQ(average_prices_.back(), "100.00000000");
}

}  // namespace
}  // namespace kestrel::fix
