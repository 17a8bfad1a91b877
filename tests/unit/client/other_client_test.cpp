#include "client_session_fixture.h"

namespace kestrel {
namespace {

/// What remains of a client's pending requests when another client has had its account.
class OtherClientTest : public ClientSessionFixture {
 protected:
  static constexpr OrderId kOwnId{1};
  static constexpr OrderId kForeignId{50};

  void lose_account() {
    run_other_client();
    receive_packet(soup::PacketType::kEndOfSession);
    ASSERT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
  }

  /// Completes the requested login, and returns the requests that its restatement causes.
  Requests recover_orders(std::initializer_list<OrderId> order_ids, Side side = Side::kBuy) {
    accept_login();
    take_requests();
    for (const OrderId order_id : order_ids) {
      restate_order(order_id, 100, side);
    }
    receive_end_marker();
    return take_requests();
  }

  Requests take_over_orders(std::initializer_list<OrderId> order_ids, Side side = Side::kBuy) {
    session_.move_to_gateway(0);
    return recover_orders(order_ids, side);
  }

  void confirm_cancel(OrderId order_id) {
    receive_report(ouch::Canceled{.order_id = order_id, .quantity = 100});
  }

  void open_sell_order() {
    complete_login();
    ASSERT_TRUE(session_.enter_order({.side = Side::kSell, .quantity = 100}));
    receive_report(ouch::Accepted{.order_id = kOwnId, .quantity = 100});
  }
};

TEST_F(OtherClientTest, MassCancelOfARecoveredClientSelectsOnlyItsOwnOrders) {
  for (const bool is_logged_in : {false, true}) {
    transport_.close();
    recreate_session(kConfig);
    complete_login();
    open_order();
    advance_time(kConfig.silence_timeout);
    if (is_logged_in) {
      accept_login();
    }
    ASSERT_TRUE(session_.cancel_orders({}));
    lose_account();
    EXPECT_EQ(take_over_orders({kOwnId, kForeignId}), Requests{ouch::CancelOrder{kOwnId}});
    confirm_cancel(kOwnId);
    EXPECT_TRUE(session_.log_out());
  }
}

TEST_F(OtherClientTest, MassCancelOfATakeoverSelectsInheritedOrdersAcrossAFailover) {
  run_other_client();
  ASSERT_TRUE(session_.cancel_orders({}));
  accept_login();
  drop_connection();
  EXPECT_EQ(recover_orders({kForeignId}), Requests{ouch::CancelOrder{kForeignId}});
  confirm_cancel(kForeignId);
  EXPECT_TRUE(session_.log_out());
}

TEST_F(OtherClientTest, MassCancelOfAnInterruptedTakeoverIsDroppedAndFailsOneLogout) {
  ASSERT_TRUE(session_.cancel_orders({}));
  accept_login();
  lose_account();
  EXPECT_EQ(take_over_orders({kForeignId}), Requests{});
  EXPECT_FALSE(session_.has_pending_reductions());
  EXPECT_FALSE(session_.log_out());
  advance_time(0s);
  EXPECT_EQ(take_over_orders({kForeignId}), Requests{});
  EXPECT_TRUE(session_.log_out());
}

TEST_F(OtherClientTest, MassCancelOfATakeoverThatStoppedBeforeItsGrantIsDropped) {
  ASSERT_TRUE(session_.cancel_orders({}));
  EXPECT_FALSE(session_.log_out());
  advance_time(0s);
  run_other_client();
  EXPECT_EQ(take_over_orders({kForeignId}), Requests{});
  EXPECT_FALSE(session_.log_out());
}

TEST_F(OtherClientTest, MassCancelDirectlyAfterTheMoveOfAStoppedClientApplies) {
  accept_login();
  ASSERT_TRUE(session_.cancel_orders({}));  // The next one replaces it.
  lose_account();
  session_.move_to_gateway(0);
  EXPECT_EQ(session_.get_stop_reason(), std::nullopt);
  ASSERT_TRUE(session_.cancel_orders({}));
  EXPECT_EQ(recover_orders({kForeignId}), Requests{ouch::CancelOrder{kForeignId}});
  confirm_cancel(kForeignId);
  EXPECT_TRUE(session_.log_out());
}

TEST_F(OtherClientTest, MassCancelOfATakeoverSelectsByTheRestatedSide) {
  open_sell_order();
  lose_account();
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.side_filter = Side::kSellShort}));
  EXPECT_EQ(recover_orders({kOwnId}, Side::kSellShort), Requests{ouch::CancelOrder{kOwnId}});
}

TEST_F(OtherClientTest, ModifyThatChangedNothingIsNotResent) {
  open_sell_order();
  ASSERT_TRUE(session_.modify_order({kOwnId, Side::kSell, 100}));
  lose_account();
  EXPECT_EQ(take_over_orders({kOwnId}, Side::kSellShortExempt), Requests{});
  EXPECT_TRUE(session_.log_out());
}

TEST_F(OtherClientTest, SideChangeIsDroppedButItsReductionApplies) {
  open_sell_order();
  ASSERT_TRUE(session_.modify_order({kOwnId, Side::kSellShort, 60}));
  lose_account();
  EXPECT_EQ(take_over_orders({kOwnId}, Side::kSell), (Requests{ouch::CancelOrder{kOwnId, 60}}));
  receive_report(ouch::Canceled{.order_id = kOwnId, .quantity = 40});
  EXPECT_FALSE(session_.has_pending_reductions());
  EXPECT_FALSE(session_.log_out());
}

TEST_F(OtherClientTest, SideChangeThatTookEffectDoesNotFailTheLogout) {
  open_sell_order();
  ASSERT_TRUE(session_.modify_order({kOwnId, Side::kSellShort, 100}));
  lose_account();
  EXPECT_EQ(take_over_orders({kOwnId}, Side::kSellShort), Requests{});
  EXPECT_TRUE(session_.log_out());
}

/// Order 1 is unanswered and has a pending cancel, and the account is lost.
class UnansweredOrderTest : public OtherClientTest {
 protected:
  void SetUp() override {
    complete_login();
    ASSERT_TRUE(session_.cancel_order({enter_order()}));
    lose_account();
  }
};

TEST_F(UnansweredOrderTest, MatchesNoRestatedOrderEvenAfterAnInterruptedRecovery) {
  start_move(1);
  take_requests();
  restate_order(kOwnId, 100);
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(take_over_orders({kOwnId}), Requests{});
  EXPECT_EQ(take_events(), (Events{"resolved 1 unknown 0/0", "resolved 1 open 100/0", "ready"}));
  EXPECT_FALSE(session_.has_pending_reductions());
  EXPECT_FALSE(session_.log_out());
}

TEST_F(UnansweredOrderTest, IsNotLiveIfNoOrderHasItsIdAndTerms) {
  EXPECT_EQ(take_over_orders({kOwnId}, Side::kSell), Requests{});
  EXPECT_EQ(take_events(), (Events{"resolved 1 not_live 0/0", "resolved 1 open 100/0", "ready"}));
  EXPECT_TRUE(session_.log_out());
}

TEST_F(UnansweredOrderTest, MassCancelOfTheTakeoverSelectsTheOrderWithItsId) {
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({}));
  EXPECT_EQ(recover_orders({kOwnId}), Requests{ouch::CancelOrder{kOwnId}});
  confirm_cancel(kOwnId);
  EXPECT_TRUE(session_.log_out());
}

TEST_F(OtherClientTest, CancelOnDisconnectSparesTheOrdersThatAnotherClientInherited) {
  accept_login();
  receive_report(ouch::AccountQueryResponse{.execution_cursor = ouch::ExecutionCursor{},
                                            .has_cancel_on_disconnect = true});
  open_order();
  run_other_client();  // No End of Session arrives.
  EXPECT_EQ(take_over_orders({kOwnId}), Requests{});
}

}  // namespace
}  // namespace kestrel
