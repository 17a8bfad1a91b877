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
class OrderTrackerTest : public ScratchFilesTest {
 protected:
  OrderTrackerTest() {
    store_.save_order(order_);
    store_.save_request(order_, "a", order_.chain_id);
  }

  /// Adds the pending replace "b", whose UserRefNum is 2.
  void request_replace(Quantity quantity) {
    order_.new_terms = make_terms(make_entry(2, quantity), "b");
    store_.save_order(order_);
    store_.save_request(order_, "b", order_.new_terms.order_id);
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

  void restate_order(std::uint32_t order_id, Quantity open_quantity, Quantity executed_quantity) {
    tracker_.on_order_resolved({make_entry(order_id, open_quantity + executed_quantity),
                                ResolvedState::kOpen, open_quantity, executed_quantity});
  }

  /// Records "MsgType[ExecType] ClOrdID OrdStatus CumQty/LeavesQty".
  void record_message(const Message& message) {
    using enum Tag;
    const auto get_text = [&](Tag tag) { return get_field(message, tag); };
    reports_.push_back(fmt::format("{}{} {} {} {}/{}", get_text(kMsgType), get_text(kExecType),
                                   get_text(kClOrdId), get_text(kOrdStatus), get_text(kCumQty),
                                   get_text(kLeavesQty)));
  }

  std::unique_ptr<Database> database_ =
      Database::open(directory_, Database::Durability::kWrite).value();
  WallTime now_{24h};
  LoginStore store_{*database_, "U1", now_};
  std::vector<std::string> reports_;
  OrderTracker tracker_{store_, now_, [this](const Message& message) { record_message(message); }};
  Order order_ = make_order(make_entry(1, 10), "a");
};

TEST_F(OrderTrackerTest, FillRejectsThePendingCancel) {
  request_cancel();
  tracker_.on_accepted({.order_id = OrderId{1}});
  execute_order(1, 10, false);
  EXPECT_THAT(reports_, ElementsAre("80 a 6 0/10", "8F a 2 10/0", "9 c 2 /"));
}

TEST_F(OrderTrackerTest, ExpiryRejectsThePendingReplace) {
  request_replace(20);
  tracker_.on_accepted({.order_id = OrderId{1}});
  tracker_.on_canceled({.order_id = OrderId{1}, .quantity = 10, .reason = CancelReason::kExpired});
  EXPECT_THAT(reports_, ElementsAre("80 a E 0/10", "8C a C 0/0", "9 b C /"));
}

TEST_F(OrderTrackerTest, MissedExecutionsImplyTheNewAndReplacedReports) {
  request_replace(20);
  tracker_.start_recovery();
  execute_order(1, 3);
  execute_order(2, 17);
  tracker_.on_account_ready(0, RecoveryOutcome::kComplete);
  EXPECT_THAT(reports_, ElementsAre("80 a E 0/10", "8F a E 3/7", "85 b 1 3/17", "8F b 2 20/0"));
}

TEST_F(OrderTrackerTest, LiveReportsFollowTheRestatement) {
  request_replace(20);
  tracker_.start_recovery();
  restate_order(2, 20, 0);
  execute_order(2, 5, false);
  tracker_.on_account_ready(0, RecoveryOutcome::kComplete);
  EXPECT_THAT(reports_, ElementsAre("80 a E 0/10", "85 b 0 0/20", "8F b 1 5/15"));
}

TEST_F(OrderTrackerTest, LostReplaceIsRejected) {
  request_replace(20);
  tracker_.start_recovery();
  restate_order(1, 10, 0);
  tracker_.on_account_ready(0, RecoveryOutcome::kComplete);
  EXPECT_THAT(reports_, ElementsAre("80 a E 0/10", "9 b 0 /"));
}

TEST_F(OrderTrackerTest, LostOrderIsRejectedOnceAndOnlyAfterAFence) {
  tracker_.start_recovery();
  tracker_.on_account_ready(0, RecoveryOutcome::kNotFenced);
  EXPECT_THAT(reports_, IsEmpty());
  for (int session_index = 0; session_index < 2; ++session_index) {
    tracker_.start_recovery();
    tracker_.on_account_ready(0, RecoveryOutcome::kComplete);
    EXPECT_THAT(reports_, ElementsAre("88 a 8 0/0"));
  }
}

TEST_F(OrderTrackerTest, WithoutHistoryAClosedOrderIsNeitherRejectedNorCanceled) {
  tracker_.start_recovery();
  tracker_.on_account_ready(0, RecoveryOutcome::kHistoryUnavailable);
  EXPECT_THAT(reports_, ElementsAre("B   /", "83 a 3 0/0"));
}

TEST_F(OrderTrackerTest, WithoutHistoryAnOpenOrderIsRestated) {
  tracker_.start_recovery();
  restate_order(1, 6, 4);
  tracker_.on_account_ready(0, RecoveryOutcome::kHistoryUnavailable);
  EXPECT_THAT(reports_, ElementsAre("B   /", "80 a 0 0/10", "8D a 1 4/6"));
}

TEST_F(OrderTrackerTest, ResetDeletesOnlyOrdersThatClosedOnAnEarlierDay) {
  now_ += 24h;
  store_.reset_session();
  EXPECT_TRUE(store_.find_order("a"));
  execute_order(1, 10, false);
  store_.reset_session();
  EXPECT_TRUE(store_.find_order("a"));
  now_ += 24h;
  store_.reset_session();
  EXPECT_FALSE(store_.find_order("a"));
}

TEST_F(OrderTrackerTest, LoginsDoNotShareOrders) {
  LoginStore other_store{*database_, "U2", now_};
  EXPECT_FALSE(other_store.find_order("a"));
  EXPECT_FALSE(other_store.find_order(OrderId{1}));
  EXPECT_THAT(other_store.load_open_orders(), IsEmpty());
}

TEST_F(OrderTrackerTest, TradeBeforeMidnightKeepsItsDate) {
  const ouch::Executed execution{.timestamp = ouch::to_timestamp(now_ - 1ms)};
  EXPECT_EQ(make_trade_report(order_, execution, now_).at(Tag::kTransactTime),
            "19700101-23:59:59.999");
}

}  // namespace
}  // namespace kestrel::fix
