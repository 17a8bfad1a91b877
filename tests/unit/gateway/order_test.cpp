#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using OrderTest = GatewayTest;

TEST_F(OrderTest, TradeUpdatesBothAccounts) {
  TestClient buyer = start_session();
  TestClient seller = start_session("LARGE", 1);
  EXPECT_THAT(buyer.execute_requests(make_buy(1, 5)), ElementsAre("accepted 1 5"));
  EXPECT_THAT(seller.execute_requests(make_sell(1, 2, 90)),
              ElementsAre("accepted 1 2", "executed 1 2@100"));
  EXPECT_THAT(buyer.execute_requests(kBalanceQuery),
              ElementsAre("executed 1 2@100", "balance 1000 reserved 300 filled 200"));
  EXPECT_THAT(seller.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000000000 reserved 0 filled 200"));
}

TEST_F(OrderTest, AcceptedEchoesTheRequest) {
  TestClient client = start_session("BROKER");
  ouch::EnterOrder order = make_sell(7, 3, 104, kEngine1Symbol);
  order.display = 'A';
  order.capacity = 'R';
  order.client_order_id = *pad_text<ClientOrderId>("REFERENCE");
  order.account_index = 1;
  client.execute_requests(order);
  const auto report = client.get_last_report<ouch::Accepted>();
  const ouch::Accepted expected{.timestamp = report.timestamp,
                                .order_id = OrderId{7},
                                .side = Side::kSell,
                                .quantity = 3,
                                .symbol = kEngine1Symbol,
                                .price = 104,
                                .display = 'A',
                                .order_reference = get_engine_base(EngineId{1}, 0) + 1,
                                .capacity = 'R',
                                .client_order_id = order.client_order_id,
                                .account_index = 1};
  EXPECT_EQ(report, expected);
}

TEST_F(OrderTest, TimestampIsTheEntryTimeAndTheRequestedCommitTimeIncludesReplication) {
  TestClient client = start_session();
  for (const bool requests_commit_time : {false, true}) {
    ouch::EnterOrder order = make_buy(requests_commit_time ? 2 : 1, 1);
    order.requests_commit_time = requests_commit_time;
    const WallTime send_time = get_cluster().get_time().wall;
    get_cluster().set_delay_filter([](NodeId source, NodeId /*destination*/, MessageKind kind) {
      return source.role == Role::kEngine && kind == MessageKind::kReplication;
    });
    client.send_requests(order);
    ASSERT_THAT(client.receive_packets(10ms), IsEmpty());
    get_cluster().set_delay_filter({});
    ASSERT_THAT(client.receive_packets(), ElementsAre(StartsWith("accepted")));
    const auto report = client.get_last_report<ouch::Accepted>();
    EXPECT_GE(report.timestamp, ouch::to_timestamp(send_time));
    EXPECT_LT(report.timestamp, ouch::to_timestamp(send_time + 5ms));
    if (requests_commit_time) {
      EXPECT_GE(WallTime{Duration{report.commit_time}}, send_time + 10ms);
      EXPECT_LT(WallTime{Duration{report.commit_time}}, send_time + 15ms);
    } else {
      EXPECT_EQ(report.commit_time, 0U);
    }
  }
}

TEST_F(OrderTest, OrderForAnotherTradingDayIsRejectedAndUsesUpNoOrderId) {
  TestClient client = start_session();
  ouch::EnterOrder order = make_buy(1, 1);
  order.expected_day = 2;
  EXPECT_THAT(client.execute_requests(order), ElementsAre("rejected 1 market_closed"));
  order.expected_day = 1;
  EXPECT_THAT(client.execute_requests(order), ElementsAre("accepted 1 1"));
}

TEST_F(OrderTest, PipelinedOrdersMayUseExactlyTheBalance) {
  genesis.accounts[0].balance = Money{1089};
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_buy(1, 4), make_sell(2, 6, 100, kEngine1Symbol),
                                      make_buy(3, 1, 90)),
              ElementsAre("accepted 1 4", "accepted 2 6", "rejected 3 insufficient_balance"));
  EXPECT_EQ(client.get_last_report<ouch::Rejected>().stream_sequence, Sequence{1});
  change_account(EventType::kDeposit, Transfer{.amount = Money{1}});
  EXPECT_THAT(client.execute_requests(make_buy(4, 1, 90)), ElementsAre("accepted 4 1"));
}

TEST_F(OrderTest, SellDoesNotExecuteAboveWhatTheAccountCanAfford) {
  start_session("LARGE").execute_requests(make_buy(1, 10, 110));
  EXPECT_THAT(start_session().execute_requests(make_sell(1, 10, 90)),
              ElementsAre("accepted 1 10", "canceled 1 10 K"));
}

TEST_F(OrderTest, InvalidEnterGetsSpecificRejectAndReservesNothing) {
  using Order = ouch::EnterOrder;
  struct TestCase {
    void (*modify_order)(Order&);
    RejectReason expected_reason;
  };
  using enum RejectReason;
  const TestCase test_cases[] = {
      {[](Order& order) { order.order_id = {}; }, kInvalidOrderId},
      {[](Order& order) { order.side = Side{'?'}; }, kInvalidSide},
      {[](Order& order) { order.quantity = 0; }, kInvalidQuantity},
      {[](Order& order) { order.quantity = kMaxQuantity; }, kInsufficientBalance},
      {[](Order& order) { order.quantity = kMaxQuantity + 1; }, kInvalidQuantity},
      {[](Order& order) { order.symbol = ouch::kBlankSymbol; }, kUnknownSymbol},
      {[](Order& order) { order.price = 0; }, kInvalidPrice},
      {[](Order& order) { order.price += 1ULL << 32; }, kInvalidPrice},
      {[](Order& order) { order.price = 101; }, kInvalidTick},
      {[](Order& order) { order.price = 88; }, kOutsidePriceBand},
      {[](Order& order) { order.price = 112; }, kOutsidePriceBand},
      {[](Order& order) { order.time_in_force = TimeInForce{'5'}; }, kUnsupportedTimeInForce},
      {[](Order& order) { order.display = '?'; }, kInvalidDisplay},
      {[](Order& order) { order.display = 'N'; }, kInvalidDisplay},
      {[](Order& order) { order.capacity = '?'; }, kInvalidCapacity},
      {[](Order& order) { order.sweep = 'Y'; }, kSweepNotAllowed},
      {[](Order& order) { order.cross = 'O'; }, kInvalidCross},
      {[](Order& order) { order.account_index = 1; }, kAccountNotAuthorized},
  };
  TestClient client = start_session();
  std::uint32_t order_id = 0;
  for (const auto& [modify_order, expected_reason] : test_cases) {
    Order order = make_buy(++order_id, 1);
    modify_order(order);
    ASSERT_THAT(client.execute_requests(order), ElementsAre(StartsWith("rejected"))) << order_id;
    EXPECT_EQ(client.get_last_report<ouch::Rejected>().reason, expected_reason) << order_id;
  }
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 0"));
}

TEST_F(OrderTest, UnsupportedRequestsAreRejected) {
  EXPECT_THAT(
      start_session().execute_requests(ouch::DisableOrderEntry{OrderId{1}},
                                       ouch::EnableOrderEntry{OrderId{5}}, ouch::AccountQuery{}),
      ElementsAre("rejected 1 unsupported_request", "rejected 5 unsupported_request", "next 6"));
}

TEST_F(OrderTest, ResentRequestsGetNoReply) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_replace(1, 2, 2), make_buy(3, 0));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), make_replace(1, 2, 2), make_buy(3, 1),
                                      ouch::MassCancel{OrderId{3}}),
              IsEmpty());
}

TEST_F(OrderTest, CancelDoesNotReachAnotherAccountsOrder) {
  TestClient client = start_session("BROKER");
  client.execute_requests(make_buy(1, 1));
  EXPECT_THAT(
      client.execute_requests(ouch::CancelOrder{.order_id = OrderId{1}, .account_index = 1}),
      IsEmpty());
}

TEST_F(OrderTest, ReplacesAndCancelsMayBePipelined) {
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_sell(1, 5), make_cancel(1, 2), make_replace(1, 2, 4),
                                      make_replace(2, 3, 10), make_cancel(3, 1)),
              ElementsAre("accepted 1 5", "canceled 1 3 U", "replaced 1>2 4", "replaced 2>3 10",
                          "canceled 3 9 U"));
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 100 filled 0"));
}

TEST_F(OrderTest, ReplaceCountsExecutionsThatRaceIt) {
  TestClient client = start_session();
  TestClient seller = start_session("LARGE", 1);
  client.execute_requests(make_buy(1, 5));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  client.send_requests(make_replace(1, 2, 8, 90));
  seller.execute_requests(make_sell(1, 4));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("executed 1 4@100", "replaced 1>2 4"));
  EXPECT_THAT(client.execute_requests(make_replace(2, 3, 10)), ElementsAre("replaced 2>3 6"));
  EXPECT_THAT(client.execute_requests(make_replace(3, 4, 3)), ElementsAre("replaced 3>4 0"));
  EXPECT_EQ(client.get_last_report<ouch::Replaced>().state, ouch::OrderState::kDead);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 400"));
}

TEST_F(OrderTest, ReplaceOfFilledOrderLeavesItsNumberFree) {
  start_session("LARGE").execute_requests(make_sell(1, 1));
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), make_replace(1, 2, 10)),
              ElementsAre("accepted 1 1", "executed 1 1@100"));
  EXPECT_THAT(client.execute_requests(make_buy(2, 9)), ElementsAre("accepted 2 9"));
}

TEST_F(OrderTest, UnaffordableReplaceKeepsTheOrderAndMalformedReplaceCancelsIt) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 11)),
              ElementsAre("rejected 2 insufficient_balance"));
  EXPECT_THAT(client.execute_requests(make_replace(1, 3, 0), ouch::AccountQuery{}),
              ElementsAre("next 3", "canceled 1 10 Z"));
}

TEST_F(OrderTest, MassCancelFiltersBySymbolAndSide) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_sell(2, 1, 110),
                          make_buy(3, 1, 100, kEngine1Symbol));
  EXPECT_THAT(
      client.execute_requests(ouch::MassCancel{.order_id = OrderId{4}, .symbol = kEngine1Symbol}),
      ElementsAre("canceled 3 1 U", "mass canceled 4"));
  EXPECT_THAT(
      client.execute_requests(ouch::MassCancel{.order_id = OrderId{5}, .side_filter = Side::kSell}),
      ElementsAre("canceled 2 1 U", "mass canceled 5"));
  EXPECT_EQ(client.get_last_report<ouch::MassCancelResponse>().side_filter, Side::kSell);
  EXPECT_THAT(
      client.execute_requests(ouch::MassCancel{.order_id = OrderId{6}, .side_filter = Side{}}),
      ElementsAre("rejected 6 invalid_side"));
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{7}}),
              ElementsAre("canceled 1 1 U", "mass canceled 7"));
}

TEST_F(OrderTest, MassCancelThatMatchesNothingReachesNoEngine) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  EXPECT_THAT(
      client.execute_requests(ouch::MassCancel{.order_id = OrderId{2}, .side_filter = Side::kSell},
                              ouch::MassCancel{OrderId{3}}, ouch::MassCancel{OrderId{4}},
                              make_buy(5, 1), ouch::MassCancel{OrderId{6}}),
      ElementsAre("mass canceled 2", "mass canceled 4"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(),
              ElementsAre("canceled 1 1 U", "mass canceled 3", "accepted 5 1", "canceled 5 1 U",
                          "mass canceled 6"));
}

TEST_F(OrderTest, ModifyReducesAnOrderAndKeepsItsPriority) {
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 5), make_sell(2, 5));
  EXPECT_THAT(client.execute_requests(ouch::ModifyOrder{OrderId{1}, Side::kSellShort, 2},
                                      make_buy(3, 3, 100, kEngine1Symbol)),
              ElementsAre("modified 1 T 2", "accepted 3 3"));
  start_session("LARGE").execute_requests(make_buy(1, 1));
  EXPECT_THAT(client.execute_requests(
                  ouch::MassCancel{.order_id = OrderId{4}, .side_filter = Side::kSellShort}),
              ElementsAre("executed 1 1@100", "canceled 1 1 U", "mass canceled 4"));
}

TEST_F(OrderTest, ModifyWithoutEffectGetsNoReply) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5));
  EXPECT_THAT(client.execute_requests(ouch::ModifyOrder{OrderId{1}, Side::kBuy, UINT32_MAX},
                                      ouch::ModifyOrder{OrderId{1}, Side::kSell, 1},
                                      ouch::ModifyOrder{OrderId{1}, Side{}, 1},
                                      ouch::ModifyOrder{OrderId{2}, Side::kBuy, 1}, kBalanceQuery),
              ElementsAre("balance 1000 reserved 500 filled 0"));
}

TEST_F(OrderTest, ModifyAndCancelReachAHeldOrder) {
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(
      client.execute_requests(make_sell(1, 5), ouch::ModifyOrder{OrderId{1}, Side::kBuy, 1},
                              ouch::ModifyOrder{OrderId{1}, Side::kSellShort, 4}, make_cancel(1)),
      ElementsAre("login 1", "event S", "accepted 1 5", "modified 1 T 4", "canceled 1 4 U"));
}

TEST_F(OrderTest, TradingContinuesWithoutAccountServices) {
  config.gateway.reconcile_interval = 50ms;
  TestClient client = start_session();
  get_cluster().set_drop_filter(
      [](NodeId source, NodeId, MessageKind) { return source.role == Role::kAccountService; });
  get_cluster().run_for(2s);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(OrderTest, LastingBacklogRefusesOrdersUntilItDrains) {
  TestClient client = start_session("LARGE");
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  for (std::uint32_t order_id = 1; order_id <= 7'200; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
  }
  EXPECT_THAT(client.receive_packets(2 * GatewayConfig{}.overload_timeout), testing::IsEmpty());
  EXPECT_THAT(client.execute_requests(make_buy(7'201, 1)), ElementsAre("rejected 7201 overloaded"));
  get_cluster().set_drop_filter({});
  EXPECT_EQ(client.receive_packets(1s).size(), 7'200U);
  EXPECT_THAT(client.execute_requests(make_buy(7'202, 1)), ElementsAre("accepted 7202 1"));
}

TEST_F(OrderTest, BacklogIsRefusedAtOnceOnlySoonAfterAnOverload) {
  TestClient client = start_session("LARGE");
  std::uint32_t order_id = 0;
  const auto queue_backlog = [&](Duration duration) {
    get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
    for (int count = 0; count < 10'000; ++count) {
      client.send_requests(make_buy(++order_id, 1));
    }
    const Packets packets = client.receive_packets(duration);
    get_cluster().set_drop_filter({});
    client.receive_packets(50ms);
    return packets;
  };
  const Duration timeout = GatewayConfig{}.overload_timeout;
  EXPECT_THAT(queue_backlog(2 * timeout), testing::IsEmpty());
  EXPECT_THAT(queue_backlog(10ms), testing::Contains("rejected 20000 overloaded"));
  get_cluster().run_for(2 * timeout);
  EXPECT_THAT(queue_backlog(10ms), testing::IsEmpty());
}

TEST_F(OrderTest, OverloadedEngineRefusesOrdersAndMergesCancels) {
  TestClient client = start_session("LARGE");
  client.execute_requests(make_buy(1, 1000), make_sell(2, 1, 110));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  for (std::uint32_t order_id = 3; order_id <= 111'600; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
  }
  EXPECT_THAT(client.receive_packets(), testing::Contains("rejected 111600 overloaded"));
  EXPECT_THAT(client.execute_requests(make_buy(111'601, 1, 100, kEngine1Symbol)),
              ElementsAre("accepted 111601 1"));
  for (Quantity quantity = 999; quantity > 0; --quantity) {
    client.send_requests(make_cancel(1, quantity));
  }
  client.send_requests(ouch::MassCancel{.order_id = OrderId{111'602}, .side_filter = Side::kSell});

  get_cluster().set_drop_filter({});
  Packets packets = client.receive_packets(1s);
  std::erase_if(packets, [](const std::string& packet) { return packet.starts_with("accepted"); });
  EXPECT_THAT(packets, ElementsAre("canceled 1 1 U", "canceled 2 1 U", "mass canceled 111602",
                                   "canceled 1 998 U"));
}

}  // namespace
}  // namespace kestrel::gateway
