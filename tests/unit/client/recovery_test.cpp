#include "client_session_fixture.h"

namespace kestrel {
namespace {

using RecoveryTest = ClientSessionFixture;

TEST_F(RecoveryTest, FirstLoginRequestsNoExecutionsAndAdoptsNextOrderId) {
  accept_login();
  EXPECT_EQ(take_requests(), Requests{ouch::AccountQuery{.is_restated = true}});
  restate_order(OrderId{5}, 100);
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{8},
                                            .execution_cursor = ouch::ExecutionCursor{}});
  EXPECT_EQ(take_events(), (Events{"resolved 5 open 100/0", "ready"}));
  EXPECT_EQ(enter_order(), OrderId{8});
}

TEST_F(RecoveryTest, DeliversMissedExecutionsThenResolutionsThenLiveReports) {
  complete_login({3, 4});
  const OrderId open_id = open_order();
  receive_execution(open_id, 10);
  const OrderId executed_id = enter_order();
  enter_order();
  take_events();

  start_move(1);
  EXPECT_EQ(take_requests(),
            (Requests{ouch::AccountQuery{.is_restated = true, .execution_cursor = {{3, 5}}}}));
  restate_order(open_id, 70);
  receive_execution(open_id, 5);
  receive_execution(open_id, 20, true);
  receive_execution(executed_id, 100, true);
  EXPECT_EQ(take_events(), Events{});
  receive_end_marker({3, 7});
  EXPECT_EQ(take_events(), (Events{"executed 1 x20", "executed 2 x100", "resolved 1 open 70/30",
                                   "resolved 2 executed 0/100", "resolved 3 not_live 0/0",
                                   "executed 1 x5", "ready"}));
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{3, 8}));
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(enter_order(), OrderId{4});
}

TEST_F(RecoveryTest, InterruptedRestatementLeavesCursorUnchanged) {
  complete_login({0, 4});
  const OrderId order_id = open_order();
  start_move(1);
  receive_execution(order_id, 20, true);
  receive_execution(order_id, 5);
  advance_time(kConfig.retry_interval);
  drop_connection();
  EXPECT_EQ(transport_.login->session_name, soup::kBlankSessionName);
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{0, 4}));
  EXPECT_EQ(take_events(), Events{});
}

TEST_F(RecoveryTest, SendsPendingCancelBeforeEndMarker) {
  complete_login();
  const OrderId order_id = open_order();
  advance_time(kConfig.silence_timeout);
  ASSERT_TRUE(session_.cancel_order({order_id}));
  accept_login();
  take_requests();
  restate_order(order_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
}

TEST_F(RecoveryTest, ResendsModifyUntilItHasTakenEffect) {
  complete_login();
  const OrderId order_id = session_.enter_order({.side = Side::kSell, .quantity = 100}).value();
  EXPECT_EQ(session_.modify_order({order_id, Side::kBuy, 60}).error(), SubmitError::kInvalidSide);
  const ouch::ModifyOrder modify{order_id, Side::kSellShort, 60};
  ASSERT_TRUE(session_.modify_order(modify));
  start_move(1);
  take_requests();
  restate_order(order_id, 100, Side::kSell);
  EXPECT_EQ(take_requests(), Requests{modify});
  receive_report(ouch::Modified{.order_id = order_id, .side = Side::kSellShort, .quantity = 60});
  receive_end_marker();
  EXPECT_EQ(take_events(), (Events{"resolved 1 open 100/0", "modified 1", "ready"}));
  EXPECT_EQ(session_.get_orders(0).count_unanswered_requests(), 0);
}

TEST_F(RecoveryTest, OwnPauseIsNotTheSilenceOfTheGateway) {
  complete_login();
  advance_time(17s);
  EXPECT_TRUE(session_.is_account_ready(0));
  advance_time(17s);
  EXPECT_FALSE(session_.is_account_ready(0));
}

TEST_F(RecoveryTest, MassCancelCoversOrdersRestatedBeforeAndAfterIt) {
  accept_login();
  take_requests();
  restate_order(OrderId{1}, 100);
  EXPECT_EQ(session_.cancel_orders({.side_filter = Side::kBuy}).value(), OrderId{});
  restate_order(OrderId{2}, 100, Side::kSell);
  restate_order(OrderId{3}, 100);
  EXPECT_EQ(take_requests(),
            (Requests{ouch::CancelOrder{OrderId{1}}, ouch::CancelOrder{OrderId{3}}}));
}

TEST_F(RecoveryTest, CompletesAcknowledgedMassCancelAfterMove) {
  complete_login();
  const OrderId order_id = open_order();
  receive_report(ouch::MassCancelResponse{.order_id = session_.cancel_orders({}).value()});
  const OrderId later_id = open_order();
  start_move(1);
  take_requests();
  restate_order(order_id, 100);
  restate_order(later_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
}

TEST_F(RecoveryTest, StopsIfTheLoginLacksAnAccount) {
  accept_login();
  receive_report(ouch::Rejected{.reason = RejectReason::kAccountNotAuthorized});
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kNotAuthorized);
}

TEST_F(RecoveryTest, ReportsUnavailableHistory) {
  session_.set_execution_cursor(0, {1});
  accept_login();
  receive_report(
      ouch::AccountQueryResponse{.is_history_unavailable = true, .execution_cursor = {{9}}});
  EXPECT_EQ(take_events(), Events{"history_unavailable"});
  EXPECT_EQ(session_.get_execution_cursor(0), ouch::ExecutionCursor{9});
}

TEST_F(RecoveryTest, UnfencedAccountDropsCancelOfUndeliveredRestatement) {
  accept_login();
  restate_order(OrderId{5}, 100);
  receive_report(ouch::AccountQueryResponse{});
  receive_report(ouch::Canceled{.order_id = OrderId{5}, .quantity = 100});
  EXPECT_EQ(take_events(), Events{"not_fenced"});
}

TEST_F(RecoveryTest, UnfencedAccountResolvesOrdersOnlyAfterReinstatement) {
  complete_login({0, 4});
  open_order();
  start_move(1);
  receive_report(ouch::AccountQueryResponse{});
  EXPECT_EQ(take_events(), Events{"not_fenced"});
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{0, 4}));

  const OrderId order_id = open_order();
  accept_login();
  restate_order(order_id, 100);
  receive_end_marker({0, 4});
  EXPECT_EQ(take_events(), (Events{"resolved 1 not_live 0/0", "resolved 2 open 100/0", "ready"}));
}

}  // namespace
}  // namespace kestrel
