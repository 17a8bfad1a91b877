#include <gtest/gtest-spi.h>
#include "gateway/scheduling/hold_queue.h"

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using HoldTest = GatewayTest;

TEST_F(HoldTest, CancelAndResubmitAtFullBalanceIsNeverRefused) {
  EXPECT_THAT(start_session().execute_requests(make_buy(1, 10), make_cancel(1),
                                               make_buy(2, 10, 100, kEngine1Symbol), make_cancel(2),
                                               make_buy(3, 10)),
              ElementsAre("accepted 1 10", "canceled 1 10 U", "accepted 2 10", "canceled 2 10 U",
                          "accepted 3 10"));
}

TEST_F(HoldTest, OrderWaitsForTheRemainderOfAnImmediateOrder) {
  ouch::EnterOrder immediate_order = make_buy(1, 10);
  immediate_order.time_in_force = TimeInForce::kImmediateOrCancel;
  EXPECT_THAT(start_session().execute_requests(immediate_order, make_buy(2, 10)),
              ElementsAre("accepted 1 10", "canceled 1 10 I", "accepted 2 10"));
}

TEST_F(HoldTest, TimeoutRejectsTheHeldOrderAndReleasesNothing) {
  TestClient client = start_session();
  TestClient other_client = start_session("LARGE");
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(
      client.execute_requests(make_buy(1, 10), make_cancel(1), make_buy(2, 1, 100, kEngine1Symbol)),
      IsEmpty());
  EXPECT_THAT(other_client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol)),
              ElementsAre("accepted 1 1"));
  EXPECT_THAT(client.receive_packets(config.gateway.hold_timeout),
              ElementsAre("rejected 2 unavailable"));
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 1000 filled 0"));
}

TEST_F(HoldTest, LaterCancelDoesNotProlongTheHold) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(client.execute_requests(make_buy(2, 9), make_buy(3, 5), make_cancel(1)),
              ElementsAre("accepted 2 9", "rejected 3 insufficient_balance"));
}

TEST_F(HoldTest, CancelDoesNotProlongTheHoldOfAnyQueuedOrder) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(
      client.execute_requests(make_buy(2, 9), make_buy(3, 5), make_buy(4, 5), make_cancel(1)),
      ElementsAre("accepted 2 9", "rejected 3 insufficient_balance",
                  "rejected 4 insufficient_balance"));
}

TEST_F(HoldTest, QueuedOrderWaitsForTheCancelThatPrecedesIt) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(
      client.execute_requests(make_buy(2, 9), make_buy(3, 5), make_cancel(1), make_buy(4, 1)),
      ElementsAre("accepted 2 9", "rejected 3 insufficient_balance"));
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("canceled 1 1 U", "accepted 4 1"));
}

TEST_F(HoldTest, OrderWaitsForAReplaceThatReleasesItsWholeOriginal) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  start_session("LARGE").execute_requests(make_sell(1, 4));
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 3), make_buy(3, 6, 100, kEngine1Symbol)),
              ElementsAre("executed 1 4@100", "replaced 1>2 0", "accepted 3 6"));
}

TEST_F(HoldTest, OrderThatCannotFitIsRejectedWithoutWaitingForAPassiveReplace) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 9), make_buy(3, 2)),
              ElementsAre("rejected 3 insufficient_balance"));
}

TEST_F(HoldTest, NoReplaceOvertakesAHeldOrder) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 4), make_buy(2, 3, 100, kEngine1Symbol),
                          make_buy(3, 3, 100, kEngine1Symbol));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_buy(4, 4, 100, kEngine1Symbol),
                                      make_replace(2, 5, 1, 102), make_replace(3, 6, 2, 98),
                                      make_replace(3, 6, 1)),
              IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(
      client.execute_requests(ouch::AccountQuery{}),
      ElementsAre("next 7", "canceled 1 4 U", "accepted 4 4", "replaced 2>5 1", "replaced 3>6 2"));
}

TEST_F(HoldTest, MassCancelFundsALaterOrderAlthoughACancelOvertookIt) {
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 10), ouch::MassCancel{OrderId{2}},
                                      make_buy(3, 10, 100, kEngine1Symbol), make_cancel(1)),
              ElementsAre("login 1", "event S", "accepted 1 10", "canceled 1 10 U",
                          "mass canceled 2", "accepted 3 10"));
}

TEST_F(HoldTest, OrderWaitsForACancelThatWasMergedWithAnother) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  TestClient other_client = start_session("LARGE");
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  for (std::uint32_t order_id = 1; order_id <= 10'000; ++order_id) {
    other_client.send_requests(make_buy(order_id, 1));
  }
  get_cluster().run_for(2 * config.gateway.overload_timeout);
  EXPECT_THAT(client.execute_requests(make_cancel(1, 5), make_cancel(1, 2),
                                      make_buy(2, 8, 100, kEngine1Symbol)),
              IsEmpty());
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms),
              ElementsAre("canceled 1 5 U", "canceled 1 3 U", "accepted 2 8"));
}

TEST_F(HoldTest, OrderHeldByGapIsDecidedOnTheRepairedLedger) {
  TestClient client = start_session();
  get_cluster().set_drop_filter(select_stream(kGateway0));
  // Two events are lost, because a heartbeat repeats the last one.
  change_account(EventType::kDeposit, Transfer{.amount = Money{500}});
  change_account(EventType::kDeposit, Transfer{.amount = Money{500}});
  get_cluster().set_drop_filter(
      [](NodeId, NodeId, MessageKind kind) { return kind == MessageKind::kRetransmitReply; });
  get_cluster().run_for(20ms);
  ASSERT_EQ(get_metric("gateway_stream_gap"), 1);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), make_buy(2, 19)), IsEmpty());
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("accepted 1 1", "accepted 2 19"));
}

/// Expected to fail: K11 in journal/bugs.
TEST_F(HoldTest, KnownBugOrderIsNotRefusedForALostDeposit) {
  TestClient client = start_session();
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_account(EventType::kDeposit, Transfer{.amount = Money{1000}});
  const Packets packets = client.execute_requests(make_buy(1, 15));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, IsEmpty()), "rejected 1 insufficient_balance");
}

TEST_F(HoldTest, OrderAlsoWaitsForAGapThatOpensAfterItsArrival) {
  TestClient client = start_session();
  const auto select_repairs = [](NodeId, NodeId, MessageKind kind) {
    return kind == MessageKind::kRetransmitReply;
  };
  const auto open_gap = [&] {
    get_cluster().set_drop_filter(select_stream(kGateway0));
    change_account(EventType::kDeposit, Transfer{.amount = Money{500}});
    change_account(EventType::kDeposit, Transfer{.amount = Money{500}});
  };
  open_gap();
  get_cluster().set_drop_filter({});
  get_cluster().set_delay_filter(select_repairs);
  get_cluster().run_for(60ms);
  EXPECT_THAT(client.execute_requests(make_buy(1, 15)), IsEmpty());

  open_gap();
  get_cluster().set_drop_filter(select_repairs);
  get_cluster().run_for(20ms);
  EXPECT_THAT(client.execute_requests(make_buy(2, 1)), IsEmpty());

  get_cluster().set_drop_filter({});
  get_cluster().set_delay_filter({});  // Delivers the first gap's repair.
  get_cluster().set_drop_filter(select_repairs);
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  EXPECT_THAT(client.receive_packets(config.gateway.gap_timeout),
              ElementsAre("rejected 1 stream_gap", "rejected 2 stream_gap"));
}

TEST_F(HoldTest, SilentStreamRefusesOrdersButNotCancels) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  get_cluster().run_for(config.stream.silence_timeout);
  EXPECT_THAT(client.execute_requests(make_buy(3, 1), make_cancel(1), ouch::MassCancel{OrderId{4}}),
              testing::UnorderedElementsAre("canceled 1 1 U", "canceled 2 1 U"));
  EXPECT_THAT(client.receive_packets(config.gateway.gap_timeout),
              ElementsAre("rejected 3 stream_gap", "mass canceled 4"));
  EXPECT_STREQ(get_cluster().get_gateway(0).metrics.get_state(), "stream-gap");

  get_cluster().set_drop_filter({});
  client.send_requests(make_buy(5, 1));
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("accepted 5 1"));
}

TEST_F(HoldTest, FullQueueRejectsItsOldestRequest) {
  TestClient client = start_session();
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  for (std::uint32_t order_id = 1; order_id <= 1 + kMaxHeldRequestsPerAccount; ++order_id) {
    client.send_requests(make_buy(order_id, 10));
  }
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 2 overloaded"));
}

TEST_F(HoldTest, ReleasesOfAnUnansweredReplaceChainMayExceedTheRangeOfMoney) {
  constexpr std::uint32_t kReplaceCount = 6000;
  constexpr ouch::RawPrice kPrice = to_underlying(kMaxPrice);
  genesis.accounts[0].balance = compute_notional(kMaxPrice, kMaxQuantity);
  genesis.instruments[0].upper_band = genesis.instruments[0].highest_upper_band = kMaxPrice;
  TestClient client = start_session();
  client.send_requests(make_buy(1, kMaxQuantity, kPrice));
  for (std::uint32_t order_id = 1; order_id <= kReplaceCount; ++order_id) {
    client.send_requests(make_replace(order_id, order_id + 1, kMaxQuantity, kPrice));
  }
  client.send_requests(make_buy(kReplaceCount + 2, 1));
  const Packets packets = client.receive_packets(100ms);
  EXPECT_THAT(packets, testing::Contains(StartsWith("replaced")).Times(kReplaceCount));
  EXPECT_EQ(packets.back(), "rejected 6002 insufficient_balance");
}

TEST_F(HoldTest, SlowLoginDoesNotUseUpTheHoldTimeout) {
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  TestClient client = start_session();
  client.send_requests(make_buy(1, 10), make_cancel(1), make_buy(2, 10));
  EXPECT_THAT(client.receive_packets(2 * config.gateway.hold_timeout), IsEmpty());
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms),
              ElementsAre("accepted 1 10", "canceled 1 10 U", "accepted 2 10"));
}

TEST_F(HoldTest, CancelReachesHeldOrderThatReusesTheNumberOfAnIgnoredReplace) {
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 1), make_buy(2, 1), make_cancel(2)),
              ElementsAre("login 1", "event S", "accepted 2 1", "canceled 2 1 U"));
}

TEST_F(HoldTest, CancelDoesNotAffectAnOrderThatArrivesAfterIt) {
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
}

}  // namespace
}  // namespace kestrel::gateway
