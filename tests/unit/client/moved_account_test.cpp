#include "client_session_fixture.h"

namespace kestrel {
namespace {

/// A two-account session with cancel on disconnect. Its second account has moved with an open and
/// an unanswered order, without a report. A failover that abandoned one login has reached Login
/// Accepted, with no grant for that account.
class RefusedAccountTest : public ClientSessionFixture {
 protected:
  static constexpr ouch::Rejected kMoveReport{.reason = RejectReason::kStaleEpoch,
                                              .account_index = 1};

  void SetUp() override {
    recreate_session({.account_count = 2, .gateway_count = 3});
    accept_login();
    receive_marker(0, ouch::ExecutionCursor{});
    receive_marker(1, ouch::ExecutionCursor{});
    const OrderId order_id = session_.enter_order({.quantity = 100, .account_index = 1}).value();
    receive_report(ouch::Accepted{.order_id = order_id, .quantity = 100, .account_index = 1});
    ASSERT_TRUE(session_.enter_order({.quantity = 100, .account_index = 1}));
    advance_time(kConfig.silence_timeout);
    advance_time(kConfig.login_timeout);
    ASSERT_TRUE(transport_.get_numbered_login().value().is_reconnect);
    refused_indexes_ = {1};
    accept_login();
    refused_indexes_.clear();
    run_other_client();
    receive_marker(0, ouch::ExecutionCursor{});
    take_events();
  }

  void receive_marker(std::uint8_t account_index,
                      const std::optional<ouch::ExecutionCursor>& cursor) {
    ouch::AccountQueryResponse marker{.next_order_id = OrderId{1}, .account_index = account_index};
    marker.execution_cursor = cursor;
    marker.has_cancel_on_disconnect = true;
    receive_report(marker);
  }
};

TEST_F(RefusedAccountTest, RejectsStartNoSessionAndNoCancelIsPending) {
  receive_marker(1, std::nullopt);
  receive_report(kMoveReport);
  const OrderId order_id = session_.enter_order({.quantity = 100, .account_index = 1}).value();
  receive_report(ouch::Rejected{
      .order_id = order_id, .reason = RejectReason::kStaleEpoch, .account_index = 1});
  EXPECT_EQ(take_events(), (Events{"not_fenced", "rejected 0", "rejected 3"}));
  EXPECT_TRUE(session_.are_all_accounts_ready());
  EXPECT_FALSE(session_.has_pending_reductions());
}

TEST_F(RefusedAccountTest, ResumeResendsNoneOfItsRequests) {
  receive_marker(1, std::nullopt);
  advance_time(kConfig.retry_interval);
  drop_connection();
  EXPECT_EQ(transport_.login->session_name, kSessionName);
  accept_login();
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(take_events(), (Events{"not_fenced", "ready", "not_fenced"}));
}

TEST_F(RefusedAccountTest, MoveAppliesOnlyLaterMassCancelsToUnknownOrders) {
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  receive_report(ouch::AccountQueryResponse{.account_index = 1});  // No cancel on disconnect.
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1, .side_filter = Side::kBuy}));
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1, .side_filter = Side::kSell}));
  start_move(0);
  take_requests();
  for (const auto& [order_id, side] :
       {std::pair{OrderId{1}, Side::kBuy}, {OrderId{50}, Side::kBuy}, {OrderId{51}, Side::kSell}}) {
    receive_report(ouch::Accepted{.order_id = order_id,
                                  .side = side,
                                  .quantity = 100,
                                  .account_index = 1,
                                  .is_restated = true});
  }
  EXPECT_EQ(take_requests(),
            (Requests{ouch::CancelOrder{OrderId{1}, 0, 1}, ouch::CancelOrder{OrderId{51}, 0, 1}}));
}

TEST_F(RefusedAccountTest, RejectedMassCancelIsPendingUntilTheMoveAndCancelsNothing) {
  receive_report(ouch::AccountQueryResponse{.account_index = 1});  // No cancel on disconnect.
  const OrderId order_id = session_.cancel_orders({.account_index = 1}).value();
  receive_report(ouch::Rejected{
      .order_id = order_id, .reason = RejectReason::kStaleEpoch, .account_index = 1});
  EXPECT_TRUE(session_.has_pending_reductions());
  start_move(0);
  take_requests();
  receive_report(ouch::Accepted{
      .order_id = OrderId{1}, .quantity = 100, .account_index = 1, .is_restated = true});
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_FALSE(session_.has_pending_reductions());
}

/// A two-account session whose second account has moved, and has had no new session since.
class MovedAccountTest : public RefusedAccountTest {
 protected:
  void SetUp() override {
    recreate_session({.account_count = 2});
    accept_login();
    receive_marker(0, ouch::ExecutionCursor{});
    receive_marker(1, ouch::ExecutionCursor{});
    run_other_client();
    receive_report(kMoveReport);
    advance_time(kConfig.retry_interval);
  }

  void expect_cancel_in_new_session() {
    EXPECT_TRUE(session_.has_pending_reductions());
    accept_login();
    take_requests();
    receive_report(ouch::Accepted{
        .order_id = OrderId{50}, .quantity = 100, .account_index = 1, .is_restated = true});
    EXPECT_EQ(take_requests(), (Requests{ouch::CancelOrder{OrderId{50}, 0, 1}}));
  }
};

TEST_F(MovedAccountTest, MassCancelAfterARequestedMoveAppliesToTheNewSession) {
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  expect_cancel_in_new_session();
}

TEST_F(MovedAccountTest, MassCancelAfterARequestedMoveOutlastsAResume) {
  drop_connection();
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  receive_login_answer();
  ASSERT_TRUE(session_.are_all_accounts_ready());
  expect_cancel_in_new_session();
}

TEST_F(MovedAccountTest, MassCancelOfATakeoverThatLostTheAccountIsDropped) {
  start_move(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  receive_marker(0, ouch::ExecutionCursor{});
  receive_marker(1, std::nullopt);
  run_other_client();
  receive_report(kMoveReport);
  start_move(0);
  take_requests();
  receive_report(ouch::Accepted{
      .order_id = OrderId{50}, .quantity = 100, .account_index = 1, .is_restated = true});
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_FALSE(session_.log_out());
}

TEST_F(MovedAccountTest, PreventsTheReturnUntilATakeover) {
  const ouch::AccountQueryResponse balance{.account_index = 0};  // No cancel on disconnect.
  receive_report(balance);
  EXPECT_FALSE(session_.can_move_without_loss());
  drop_connection();
  accept_login();
  ASSERT_TRUE(session_.are_all_accounts_ready());
  EXPECT_FALSE(session_.can_move_without_loss());
  start_move(0);
  receive_marker(0, ouch::ExecutionCursor{});
  receive_marker(1, ouch::ExecutionCursor{});
  receive_report(balance);
  EXPECT_TRUE(session_.can_move_without_loss());
}

TEST_F(MovedAccountTest, OnlyAReconnectExcludesTheMovedAccountsWhetherUsedOrNot) {
  using Texts = std::vector<std::string>;
  receive_report(ouch::Rejected{.reason = RejectReason::kStaleEpoch, .account_index = 5});
  session_.return_to_gateway(0);
  advance_time(0s);
  EXPECT_EQ(transport_.debug_texts, Texts{"exclude_accounts=1,5"});
  session_.move_to_gateway(0);
  advance_time(0s);
  EXPECT_EQ(transport_.debug_texts, Texts{});
  accept_login();
  session_.return_to_gateway(0);
  advance_time(0s);
  EXPECT_EQ(transport_.debug_texts, Texts{});
}

TEST_F(MovedAccountTest, DeferredMassCancelStaysPendingAfterAResume) {
  drop_connection();
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  accept_login();
  ASSERT_TRUE(session_.are_all_accounts_ready());
  EXPECT_TRUE(session_.has_pending_reductions());
}

TEST_F(RefusedAccountTest, AccountThatWasBoundAfterTheLoginGetsItsGrantFromAReconnect) {
  receive_marker(1, ouch::ExecutionCursor{});
  EXPECT_EQ(take_events(), Events{});
  accept_login();
  EXPECT_TRUE(transport_.get_numbered_login().value().is_reconnect);
  EXPECT_TRUE(session_.get_grant(1));
}

}  // namespace
}  // namespace kestrel
