#include "client_session_fixture.h"

namespace kestrel {
namespace {

class ClientTradingDayTest : public ClientSessionFixture {
 protected:
  ClientTradingDayTest() {
    accept_login();
    receive_report(ouch::SystemEvent{});
    receive_marker(1, OrderId{1});
    advance_time(kConfig.retry_interval);
  }

  void receive_marker(std::uint32_t trading_day, OrderId next_order_id) {
    receive_report(ouch::AccountQueryResponse{.next_order_id = next_order_id,
                                              .execution_cursor = ouch::ExecutionCursor{},
                                              .trading_day = trading_day});
  }
};

TEST_F(ClientTradingDayTest, ExplicitIdsMayRestartAfterTheOpenWhileAutomaticIdsRise) {
  receive_execution(open_order(), 100);
  EXPECT_EQ(session_.enter_order({OrderId{1}}).error(), SubmitError::kInvalidOrderId);
  receive_report(ouch::SystemEvent{});
  EXPECT_EQ(session_.get_next_order_id(0), OrderId{2});
  EXPECT_EQ(session_.enter_order({OrderId{1}}), OrderId{1});
  EXPECT_EQ(session_.enter_order({OrderId{1}}).error(), SubmitError::kInvalidOrderId);
}

TEST_F(ClientTradingDayTest, RequestThatPrecedesTheOpenIsNotResent) {
  enter_order();
  receive_report(ouch::SystemEvent{});
  EXPECT_EQ(session_.enter_order({OrderId{1}}).error(), SubmitError::kInvalidOrderId);
  drop_connection();
  EXPECT_TRUE(transport_.get_numbered_login());
}

TEST_F(ClientTradingDayTest, ReusedIdGetsNeitherTheCancelNorTheOutcomeOfTheOldOrder) {
  const OrderId order_id = open_order();
  start_move(1);
  take_requests();
  ASSERT_TRUE(session_.cancel_order({order_id}));
  receive_report(
      ouch::Accepted{.order_id = order_id, .quantity = 7, .price = 5, .is_restated = true});
  receive_report(ouch::Executed{
      .order_id = order_id, .quantity = 3, .is_restated = true, .is_of_current_day = true});
  receive_marker(2, OrderId{2});
  EXPECT_EQ(take_events(),
            (Events{"executed 1 x3", "resolved 1 not_live 0/0", "resolved 1 open 7/0", "ready"}));
  EXPECT_EQ(take_requests(), Requests{});
}

TEST_F(ClientTradingDayTest, UnansweredOrderMayHaveExecutedOnTheNewDay) {
  const OrderId order_id = enter_order();
  start_move(1);
  take_events();
  receive_report(ouch::Executed{
      .order_id = order_id, .quantity = 100, .is_restated = true, .is_of_current_day = true});
  receive_marker(2, OrderId{2});
  EXPECT_EQ(take_events(), (Events{"executed 1 x100", "resolved 1 executed 0/100", "ready"}));
}

TEST_F(ClientTradingDayTest, ExplicitIdsMayRestartAfterAnExpiryThatFollowsTheOpen) {
  const OrderId order_id = open_order();
  receive_report(ouch::SystemEvent{});
  EXPECT_EQ(session_.enter_order({order_id}).error(), SubmitError::kInvalidOrderId);
  receive_report(ouch::Canceled{.order_id = order_id, .quantity = 100});
  EXPECT_EQ(session_.enter_order({order_id}), order_id);
}

TEST_F(ClientTradingDayTest, ExplicitIdsMayRestartIfANewSessionResolvesTheExpiry) {
  const OrderId order_id = open_order();
  receive_report(ouch::SystemEvent{});
  start_move(1);
  receive_marker(2, OrderId{1});
  EXPECT_EQ(session_.enter_order({order_id}), order_id);
}

TEST_F(ClientTradingDayTest, RequestBetweenTheOpenAndTheExpiryPreventsTheRestartOfIds) {
  const OrderId order_id = open_order();
  receive_report(ouch::SystemEvent{});
  receive_execution(open_order(), 100);
  receive_report(ouch::Canceled{.order_id = order_id, .quantity = 100});
  EXPECT_FALSE(session_.enter_order({order_id}));
}

TEST_F(ClientTradingDayTest, ResumesOnceEveryEntryThatCrossedTheOpenIsAnsweredOrClosed) {
  const OrderId expired_id = open_order();
  const OrderId accepted_id = enter_order();
  receive_report(ouch::SystemEvent{});
  receive_report(ouch::Canceled{.order_id = expired_id, .quantity = 100});
  receive_report(ouch::Accepted{.order_id = accepted_id, .quantity = 100});
  ASSERT_TRUE(session_.cancel_order({accepted_id}));
  enter_order();
  drop_connection();
  EXPECT_EQ(transport_.login->session_name, kSessionName);
}

}  // namespace
}  // namespace kestrel
