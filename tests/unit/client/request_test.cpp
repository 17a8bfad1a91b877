#include "client_session_fixture.h"

namespace kestrel {
namespace {

using RequestTest = ClientSessionFixture;

TEST_F(RequestTest, RefusesInvalidRequestWithoutUsingOrderId) {
  EXPECT_EQ(session_.enter_order({}).error(), SubmitError::kNotReady);
  complete_login();
  const OrderId order_id = open_order();
  EXPECT_EQ(session_.enter_order({.order_id = order_id}).error(), SubmitError::kInvalidOrderId);
  EXPECT_EQ(session_.enter_order({.account_index = 1}).error(), SubmitError::kUnknownAccount);
  EXPECT_EQ(session_.replace_order({OrderId{9}}).error(), SubmitError::kUnknownOrder);
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(enter_order(), OrderId{2});
}

TEST_F(RequestTest, AppliesBackPressureAndKeepsOrderAcrossShortWrites) {
  complete_login();
  Requests expected_requests;
  while (session_.get_output_size() < kConfig.max_output_bytes) {
    expected_requests.emplace_back(ouch::EnterOrder{.order_id = enter_order(), .quantity = 100});
  }
  EXPECT_EQ(session_.enter_order({}).error(), SubmitError::kBackPressure);
  transport_.max_write_size = 7;
  while (session_.get_output_size() > 0) {
    session_.flush();
  }
  EXPECT_EQ(take_requests(), expected_requests);
}

TEST_F(RequestTest, CancelsPassInOrderUpToTwiceTheOutputLimit) {
  complete_login();
  OrderId order_id{};
  while (const auto result = session_.enter_order({.quantity = 100})) {
    order_id = *result;
  }
  EXPECT_EQ(session_.replace_order({order_id}).error(), SubmitError::kBackPressure);
  Quantity quantity = 100;
  while (quantity > 1 && session_.cancel_order({.order_id = order_id, .quantity = quantity - 1})) {
    --quantity;
  }
  EXPECT_EQ(session_.get_output_size() / kConfig.max_output_bytes, 2);
  EXPECT_EQ(take_requests().back(),
            ouch::Request(ouch::CancelOrder{.order_id = order_id, .quantity = quantity}));
}

TEST_F(RequestTest, ShedsOrdersButNoCancelWhileOutputIsLate) {
  recreate_session({});
  complete_login();
  const auto wait_for_sample = [this] {
    now_ += kConfig.max_output_delay;
    receive_packet(soup::PacketType::kServerHeartbeat);
  };
  for (int count = 0; count < 2000; ++count) {
    enter_order();
  }
  transport_.queued_size = session_.get_output_size();
  session_.flush();
  wait_for_sample();
  const OrderId order_id = enter_order();
  wait_for_sample();
  EXPECT_EQ(session_.enter_order({}).error(), SubmitError::kBackPressure);
  EXPECT_TRUE(session_.cancel_order({order_id}));
  receive_packet(soup::PacketType::kServerHeartbeat);
  EXPECT_EQ(session_.enter_order({}).error(), SubmitError::kBackPressure);
  transport_.queued_size = 0;
  receive_packet(soup::PacketType::kServerHeartbeat);
  EXPECT_EQ(enter_order(), OrderId{to_underlying(order_id) + 1});
}

TEST_F(RequestTest, ResolvesReplaceChainWhenOriginalFillsFirst) {
  complete_login();
  const OrderId order_id = open_order();
  const OrderId replace_id = session_.replace_order({order_id}).value();
  ASSERT_TRUE(session_.replace_order({replace_id}));
  receive_execution(order_id, 100);
  EXPECT_EQ(take_events(),
            (Events{"executed 1 x100", "resolved 2 not_live 0/0", "resolved 3 not_live 0/0"}));
  EXPECT_EQ(session_.get_order_count(0), 0);
}

TEST_F(RequestTest, DropsRejectOfResolvedReplace) {
  complete_login();
  const OrderId order_id = enter_order();
  const OrderId replace_id = session_.replace_order({order_id}).value();
  receive_report(ouch::Rejected{.order_id = order_id});
  receive_report(ouch::Rejected{.order_id = replace_id});
  EXPECT_EQ(take_events(), (Events{"rejected 1", "resolved 2 not_live 0/0"}));
}

TEST_F(RequestTest, ResolvesOtherReplacesWhenOneSucceeds) {
  complete_login();
  const OrderId order_id = open_order();
  const OrderId rejected_id = session_.replace_order({order_id}).value();
  const OrderId replaced_id = session_.replace_order({order_id}).value();
  ASSERT_TRUE(session_.replace_order({order_id}));
  receive_report(ouch::Rejected{.order_id = rejected_id});
  receive_report(
      ouch::Replaced{.original_order_id = order_id, .order_id = replaced_id, .quantity = 1});
  EXPECT_EQ(take_events(), (Events{"rejected 2", "replaced 3", "resolved 4 not_live 0/0"}));
  EXPECT_EQ(session_.get_order_count(0), 1);
}

TEST_F(RequestTest, ResumeResendsOnlyUnansweredRequests) {
  complete_login();
  const OrderId canceled_id = open_order();
  open_order();
  ASSERT_TRUE(session_.cancel_order({canceled_id, 40}));
  ASSERT_TRUE(
      session_.replace_order({.original_order_id = enter_order(), .quantity = 5, .price = 6}));
  ASSERT_TRUE(session_.cancel_orders({.side_filter = Side::kSell}));
  const Requests expected_requests = take_requests();
  drop_connection();
  accept_login();
  EXPECT_EQ(take_requests(), expected_requests);
}

TEST_F(RequestTest, UnansweredBalanceQueryIsRepeatedInANewSession) {
  complete_login();
  ASSERT_TRUE(session_.query_balance());
  const Requests expected_requests = take_requests();
  drop_connection();
  EXPECT_TRUE(transport_.get_numbered_login());

  accept_login();
  take_requests();
  receive_end_marker();
  EXPECT_EQ(take_requests(), expected_requests);
  receive_report(ouch::AccountQueryResponse{.balance = Money{1}});
  EXPECT_EQ(take_events(), (Events{"ready", "balance"}));
}

TEST_F(RequestTest, ResumeDoesNotResendRejectedBalanceQuery) {
  complete_login();
  ASSERT_TRUE(session_.query_balance());
  receive_report(ouch::Rejected{.reason = RejectReason::kOverloaded});
  drop_connection();
  accept_login();
  EXPECT_EQ(take_requests(), Requests{});
}

}  // namespace
}  // namespace kestrel
