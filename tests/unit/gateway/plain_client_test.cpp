#include <gtest/gtest-spi.h>

#include "gateway/session/plain_recovery.h"
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using PlainClientTest = GatewayTest;

constexpr ouch::AccountQuery kCursorQuery{.is_restated = true,
                                          .execution_cursor = ouch::ExecutionCursor{}};

ouch::EnterOrder make_immediate_buy(std::uint32_t order_id, Quantity quantity) {
  ouch::EnterOrder order = make_buy(order_id, quantity);
  order.time_in_force = TimeInForce::kImmediateOrCancel;
  return order;
}

TEST_F(PlainClientTest, ExecutionsPrecedeTheOpenQuantityThatReflectsThem) {
  start_session().execute_requests(make_buy(1, 2, 102), make_buy(2, 3), make_buy(3, 1, 98));
  start_session("LARGE").execute_requests(make_sell(1, 3));
  TestClient client = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(client.receive_packets(), ElementsAre("login 1", "event S", "open 3 1"));
  EXPECT_THAT(
      client.execute_requests(make_cancel(2), ouch::AccountQuery{}),
      ElementsAre("missed 1 2@102", "missed 2 1@100", "open 2 2", "next 4", "canceled 2 2 U"));
}

TEST_F(PlainClientTest, HeartbeatSelectsTheReplayOfTheDay) {
  start_session().execute_requests(make_buy(1, 7));
  start_session("LARGE").execute_requests(make_sell(1, 3));
  TestClient client = start_session("TRADER", 1);
  ByteBuffer heartbeat;
  soup::append_packet(heartbeat, soup::PacketType::kClientHeartbeat);
  client.send_bytes(heartbeat);
  EXPECT_THAT(client.receive_packets(), ElementsAre("missed 1 3@100", "open 1 4"));
  EXPECT_EQ(client.get_last_report<ouch::Accepted>().executed_quantity, 3);
}

TEST_F(PlainClientTest, EachResendGetsItsOutcomeOnceAndIsNotRouted) {
  TestClient seller = start_session("LARGE");
  seller.execute_requests(make_sell(1, 3));
  const auto send_orders = [](TestClient& client) {
    return client.execute_requests(make_immediate_buy(1, 1), make_immediate_buy(2, 5),
                                   make_immediate_buy(3, 1), make_buy(4, 1, 98));
  };
  TestClient first = start_session();
  send_orders(first);
  seller.execute_requests(make_sell(2, 9));

  TestClient second = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(send_orders(second),
              ElementsAre("login 1", "event S", "open 4 1", "missed 1 1@100", "missed 2 2@100",
                          "canceled 2 3 Z", "rejected 3 invalid_order_id"));
  EXPECT_THAT(send_orders(second), IsEmpty());
  EXPECT_THAT(second.execute_requests(make_buy(5, 1)),
              ElementsAre("accepted 5 1", "executed 5 1@100"));
}

TEST_F(PlainClientTest, ResentReplaceCountsTheExecutionsOfItsWholeChain) {
  TestClient seller = start_session("LARGE");
  std::uint32_t sell_id = 0;
  for (const auto& [first_id, last_quantity] : {std::pair{1U, 2U}, {4U, 1U}}) {
    TestClient buyer = connect_client(make_login("TRADER"));
    buyer.execute_requests(make_buy(first_id, 4));
    seller.execute_requests(make_sell(++sell_id, 2));
    const ouch::ReplaceOrder request = make_replace(first_id + 1, first_id + 2, 4);
    buyer.execute_requests(make_replace(first_id, first_id + 1, 4), request);
    seller.execute_requests(make_sell(++sell_id, last_quantity));
    buyer.execute_requests(make_cancel(first_id + 2));

    TestClient client = start_session("TRADER", 1);
    client.execute_requests(ouch::AccountQuery{});
    EXPECT_EQ(client.execute_requests(request),
              last_quantity == 2 ? Packets{} : Packets{"canceled 6 1 Z"});
  }
}

TEST_F(PlainClientTest, ManyDistinctResendsEndTheSession) {
  start_session().execute_requests(make_buy(3'000'000'000, 1));
  TestClient client = connect_client(make_login("TRADER"));
  client.execute_requests(ouch::AccountQuery{});
  for (std::uint32_t order_id = 1; order_id <= PlainRecovery::kMaxEntryCount + 1; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
  }
  const Packets packets = client.receive_packets();
  EXPECT_EQ(packets.back(), "closed");
}

TEST_F(PlainClientTest, OrderForAFencedEngineIsRejectedWhileAnotherEngineIsDown) {
  config.gateway.login_timeout = 50ms;
  start_session().execute_requests(make_buy(1, 1, 100, kEngine1Symbol), make_cancel(1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient client = start_session("TRADER", 1);
  client.send_requests(make_buy(1, 1, 100, kEngine1Symbol), make_buy(2, 1, 100, kEngine1Symbol));
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("rejected 2 unavailable"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 1 invalid_order_id"));
}

TEST_F(PlainClientTest, ReportsOfThePreviousDayPrecedeTheStartOfDay) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && destination == kGateway0;
  });
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("event E", "canceled 1 1 T", "event S"));
}

TEST_F(PlainClientTest, TimeoutDoesNotRejectTheResendOfALiveOrder) {
  config.gateway.login_timeout = 50ms;
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient client = start_session("TRADER", 1);
  client.send_requests(make_buy(1, 1), make_buy(2, 1));
  EXPECT_THAT(client.receive_packets(100ms), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("open 1 1", "rejected 2 unavailable"));
}

TEST_F(PlainClientTest, RestatedQueryReleasesNoTimeoutOfAResend) {
  config.gateway.login_timeout = 50ms;
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient client = start_session("TRADER", 1);
  client.send_requests(make_buy(1, 1), make_buy(2, 1));
  ASSERT_THAT(client.receive_packets(100ms), IsEmpty());
  EXPECT_THAT(client.execute_requests(kCursorQuery), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(),
              ElementsAre("open 1 1", "rejected 2 unavailable", "next 3"));
}

TEST_F(PlainClientTest, CursorQueryBeforeTheFenceGetsEachExecutionOnce) {
  start_session().execute_requests(make_buy(1, 3));
  start_session("LARGE").execute_requests(make_sell(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient client = start_session("TRADER", 1);
  client.execute_requests(make_buy(1, 3), kCursorQuery);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("open 1 2", "missed 1 1@100", "next 2"));
  EXPECT_THAT(client.execute_requests(kCursorQuery), ElementsAre("missed 1 1@100", "next 2"));
}

/// The trading day started in generation 0, whose journal no account service has.
class InheritedDayTest : public GatewayTest {
 protected:
  InheritedDayTest() {
    genesis.generation = 1;
    genesis.previous_last_sequences = {Sequence{18}};
    genesis.day_start_sequence = Sequence{1};
    genesis.is_day_of_earlier_rules = true;
  }
};

TEST_F(InheritedDayTest, CursorLoginGetsTheOrderIdOfTheGenesisWithoutAReplay) {
  genesis.is_day_of_earlier_rules = false;
  genesis.accounts[0].highest_order_id = OrderId{7};
  EXPECT_THAT(start_session().execute_requests(ouch::AccountQuery{.is_restated = true},
                                               make_buy(7, 1), make_buy(8, 1)),
              ElementsAre("next 8", "accepted 8 1"));
  EXPECT_EQ(get_metric("gateway_history_unavailable_total"), 0);
}

TEST_F(InheritedDayTest, RejectWaitsForTheExecutionsOfEarlierGenerations) {
  config.gateway.login_timeout = 50ms;
  get_cluster().run_for(1s);
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  TestClient client = start_session();
  client.send_requests(make_buy(1, 1, 100, kEngine1Symbol));
  EXPECT_THAT(client.receive_packets(100ms), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(1s), ElementsAre("rejected 1 unavailable"));
}

TEST_F(InheritedDayTest, AccountThatMovesAfterItsFencesRejectsAnOrderWithUnknownHistory) {
  get_cluster().run_for(1s);
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId destination, MessageKind kind) {
    return destination == kGateway0 && kind == MessageKind::kSnapshotReply;
  });
  TestClient broker = start_session("BROKER");
  ASSERT_THAT(broker.execute_requests(make_buy(1, 1)), IsEmpty());
  start_session("TRADER", 1);
  EXPECT_THAT(broker.receive_packets(1s), ElementsAre("rejected 1 outcome_unknown"));
  EXPECT_THAT(broker.execute_requests(make_buy(2, 1)), ElementsAre("rejected 2 outcome_unknown"));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  ASSERT_THAT(broker.receive_packets(), ElementsAre("event E", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1)), ElementsAre("rejected 1 stale_epoch"));
}

TEST_F(PlainClientTest, AccountThatMovesBeforeItsReplayResolvesNothing) {
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient client = start_session("TRADER", 1);
  client.send_requests(make_buy(1, 1), ouch::AccountQuery{});
  connect_client(make_login("TRADER")).receive_packets();
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 0 stale_epoch", "Z", "closed"));
}

TEST_F(PlainClientTest, WithheldReportsPrecedeTheBalanceAnswerOfAMovedAccount) {
  start_session().execute_requests(make_buy(1, 3));
  start_session("LARGE").execute_requests(make_sell(1, 1));
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId destination, MessageKind kind) {
    return destination == kGateway1 && kind == MessageKind::kSnapshotReply;
  });
  TestClient client = start_session("TRADER", 1);
  ASSERT_THAT(client.execute_requests(kBalanceQuery), IsEmpty());
  connect_client(make_login("TRADER")).receive_packets();
  EXPECT_THAT(client.receive_packets(),
              ElementsAre(StartsWith("open 1 2"), "next 2", "Z", "closed"));
}

TEST_F(PlainClientTest, LateCursorQueryGetsNoEndMarker) {
  TestClient seller = start_session("LARGE");
  seller.execute_requests(make_sell(1, 1));
  start_session().execute_requests(make_buy(1, 1));
  TestClient client = start_session("TRADER", 1);
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{}),
              ElementsAre("missed 1 1@100", "next 2"));
  EXPECT_THAT(client.execute_requests(kCursorQuery), ElementsAre(StartsWith("+a query"), "closed"));
}

TEST_F(PlainClientTest, OnlyACursorReachesThePreviousDay) {
  TestClient seller = start_session("LARGE");
  TestClient buyer = start_session();
  for (const Quantity quantity : {1, 2}) {
    if (quantity == 2) {
      change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
      change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
    }
    seller.execute_requests(make_sell(1, quantity));
    buyer.execute_requests(make_buy(1, quantity));
  }
  TestClient plain = start_session("TRADER", 1);
  EXPECT_THAT(plain.execute_requests(ouch::AccountQuery{}),
              ElementsAre("missed 1 2@100", "next 2"));
  EXPECT_THAT(start_session().execute_requests(kCursorQuery),
              ElementsAre("missed earlier 1 1@100", "missed 1 2@100", "next 2"));
}

TEST_F(PlainClientTest, ResendsOfAResumeCannotCrossTheOpen) {
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = start_session().get_session_name();
  TestClient client = connect_client(request);
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_EQ(client.receive_packets().back(), "closed");
}

TEST_F(PlainClientTest, PacedResendsOfLostRequestsCannotCrossTheOpen) {
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = start_session().get_session_name();
  TestClient client = connect_client(request);  // Orders 1 to 41 were lost with the old connection.
  for (std::uint32_t order_id = 1; order_id <= 40; ++order_id) {
    client.send_requests(make_immediate_buy(order_id, 1));
    ASSERT_THAT(client.receive_packets(500ms), testing::Contains(StartsWith("accepted")));
  }
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  if (!client.get_socket().is_closed) {
    client.send_requests(make_immediate_buy(41, 1));
  }
  EXPECT_THAT(client.receive_packets(), testing::Not(testing::Contains(StartsWith("accepted"))));
}

/// Expected to fail: initiators-8 in journal/bugs.
TEST_F(PlainClientTest, KnownBugBusySessionSurvivesAnOpenLongAfterItsResume) {
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = start_session().get_session_name();
  TestClient client = connect_client(request);
  for (std::uint32_t order_id = 1; order_id <= 40; ++order_id) {
    client.send_requests(make_buy(order_id, 1), make_cancel(order_id));
    ASSERT_THAT(client.receive_packets(500ms), testing::Contains(StartsWith("accepted")));
  }
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  ASSERT_THAT(client.receive_packets(), ElementsAre("event E"));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  const auto packets = client.receive_packets();
  EXPECT_THAT(packets, testing::Contains("event S"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, ElementsAre("event S")), "after a resume");
}

TEST_F(PlainClientTest, ReplayAdvancesOnlyAsTheClientReads) {
  constexpr std::uint32_t kOrderCount = 3000;
  TestClient first = start_session("LARGE");
  for (std::uint32_t order_id = 1; order_id <= 2 * kOrderCount; order_id += 2) {
    first.send_requests(make_buy(order_id, 1), make_sell(order_id + 1, 1));
  }
  first.receive_packets(100ms);
  TestClient client = start_session("LARGE", 1);
  client.get_socket().capacity = 0;
  client.send_requests(ouch::AccountQuery{});
  EXPECT_THAT(client.receive_packets(200ms), IsEmpty());
  EXPECT_LT(get_cluster().get_gateway(1).metrics.get_value("gateway_restated_executions_total"),
            kOrderCount);
  client.get_socket().capacity = SIZE_MAX;
  client.receive_packets(0ms);
  const Packets packets = client.receive_packets(200ms);
  EXPECT_THAT(packets, testing::Contains(StartsWith("missed")).Times(2 * kOrderCount));
  EXPECT_EQ(packets.back(), "next 6001");
}

/// LARGE has a partly executed bid, and gets more live executions than a session can withhold.
class BusyAccountTest : public GatewayTest {
 protected:
  static constexpr Quantity kBidQuantity = 100'000;
  static constexpr Quantity kLiveCount = PlainRecovery::kMaxEntryCount + 1000;

  BusyAccountTest() {
    genesis.accounts.front().balance = Money{1'000'000'000};
    config.gateway.resume_window_bytes = 1 << 20;  // Less than the withheld reports.
  }

  /// Returns a session that has sent no packet. No replay can finish before the next delay filter.
  TestClient start_busy_session() {
    start_session("LARGE").execute_requests(make_buy(1, kBidQuantity));
    seller_.emplace(start_session());
    seller_->execute_requests(make_sell(++sell_id_, 1));
    seller_->get_socket().is_recording = false;
    get_cluster().set_delay_filter([](NodeId /*source*/, NodeId destination, MessageKind kind) {
      return destination == kGateway1 && kind == MessageKind::kSnapshotReply;
    });
    return start_session("LARGE", 1);
  }

  void execute_bid() {
    for (Quantity count = 1; count <= kLiveCount; ++count) {
      seller_->send_requests(make_sell(++sell_id_, 1));
      if (count % 100 == 0 || count == kLiveCount) {
        get_cluster().run_for(1ms);
      }
    }
  }

 private:
  std::optional<TestClient> seller_;
  std::uint32_t sell_id_ = 0;
};

TEST_F(BusyAccountTest, PlainClientGetsEveryExecutionAndThenTheOpenQuantity) {
  TestClient client = start_busy_session();
  client.send_requests(ouch::AccountQuery{});
  client.get_socket().capacity = 1 << 19;
  execute_bid();
  client.get_socket().capacity = SIZE_MAX;
  Packets packets = client.receive_packets(0ms);
  std::ranges::copy(client.receive_packets(), std::back_inserter(packets));
  EXPECT_EQ(packets, Packets(kLiveCount, "executed 1 1@100"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(200ms),
              ElementsAre("missed 1 1@100",
                          "open 1 " + std::to_string(kBidQuantity - 1 - kLiveCount), "next 2"));
}

TEST_F(BusyAccountTest, LateCursorQueryGetsNoEndMarker) {
  TestClient client = start_busy_session();
  execute_bid();
  get_cluster().set_delay_filter({});
  EXPECT_EQ(client.receive_packets(200ms).size(), kLiveCount);
  EXPECT_THAT(client.execute_requests(kCursorQuery),
              ElementsAre(StartsWith("open 1"), StartsWith("+too many reports"), "closed"));
}

TEST_F(PlainClientTest, OrderOfAnAbandonedLoginStaysDead) {
  for (const bool is_disconnect_lost : {false, true}) {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
      return source == kGateway0 && destination.role == Role::kSequencer &&
             kind != MessageKind::kBarrierRequest;
    });
    TestClient abandoned = connect_client(make_login("TRADER"));
    EXPECT_THAT(abandoned.execute_requests(make_buy(1, 1)), IsEmpty());
    if (is_disconnect_lost) {
      get_cluster().run_for(100ms);
    } else {
      abandoned.disconnect();
    }
    EXPECT_THAT(start_session("TRADER", 1).execute_requests(kCursorQuery), ElementsAre("next 1"));
    get_cluster().set_delay_filter({});
    get_cluster().run_for(50ms);
    EXPECT_THAT(start_session("TRADER", 1).execute_requests(kCursorQuery), ElementsAre("next 1"));
  }
}

TEST_F(PlainClientTest, OrderOfALoginThatIsAbandonedBeforeItsAcceptanceStaysDead) {
  for (const bool is_disconnect_lost : {false, true}) {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source == kGateway0 && destination.role == Role::kSequencer;
    });
    TestClient abandoned = connect_client(make_login("TRADER"));
    EXPECT_THAT(abandoned.receive_packets(), IsEmpty());
    abandoned.send_requests(make_buy(1, 1));
    if (is_disconnect_lost) {
      get_cluster().run_for(100ms);
    } else {
      abandoned.disconnect();
    }
    EXPECT_THAT(start_session("TRADER", 1).execute_requests(kCursorQuery), ElementsAre("next 1"));
    get_cluster().set_delay_filter({});
    get_cluster().run_for(50ms);
    EXPECT_THAT(start_session("TRADER", 1).execute_requests(kCursorQuery), ElementsAre("next 1"));
  }
}

TEST_F(PlainClientTest, StandardOptionsAreHarmlessWithDefaultOrUnchangedValues) {
  using namespace std::string_view_literals;
  TestClient client = start_session();
  const auto execute_request = [&](const auto& request, std::string_view options) {
    ByteBuffer bytes;
    ouch::append_packet(bytes, request);
    bytes[1] = static_cast<std::byte>(std::to_integer<std::size_t>(bytes[1]) + options.size());
    bytes.back() = static_cast<std::byte>(options.size());
    append_bytes(bytes, std::as_bytes(std::span{options}));
    client.send_bytes(bytes);
    return client.receive_packets();
  };
  EXPECT_THAT(execute_request(make_buy(1, 1), "\5\2FIRM\5\3\0\0\0\0\2\6L\2\14N\2\35*"sv),
              ElementsAre("accepted 1 1"));
  EXPECT_THAT(execute_request(make_buy(2, 1), "\2\6M"),
              ElementsAre("rejected 2 unsupported_option"));
  EXPECT_THAT(execute_request(make_replace(1, 3, 2), "\2\33B"), ElementsAre("replaced 1>3 2"));
  EXPECT_THAT(execute_request(make_replace(3, 4, 2), "\2\33S"), ElementsAre("canceled 3 2 Z"));
}

TEST(PlainRecoveryTest, LiveExecutionDoesNotOvertakeAWithheldOne) {
  gateway::PlainRecovery recovery;
  const auto is_execution_withheld = [&](std::uint32_t order_id) {
    return recovery.withhold_report(
        {.type = gateway::ReportType::kExecuted, .order_id = OrderId{order_id}});
  };
  gateway::ClientReport partly_filled{.type = gateway::ReportType::kAccepted,
                                      .order_id = OrderId{1}};
  partly_filled.is_restated = true;
  partly_filled.executed_quantity = 2;
  ASSERT_TRUE(recovery.withhold_report(partly_filled));
  EXPECT_FALSE(is_execution_withheld(2));
  EXPECT_TRUE(is_execution_withheld(1));
  EXPECT_TRUE(is_execution_withheld(2));

  recovery.suspend_replay();
  EXPECT_FALSE(is_execution_withheld(2));
}

TEST(PlainRecoveryTest, DeferredOrdersReflectTheLiveReportsThatPrecedeThem) {
  using enum ReportType;
  PlainRecovery recovery;
  const auto restate_order = [&](std::uint32_t order_id) {
    EXPECT_TRUE(recovery.withhold_report({.type = kAccepted,
                                          .is_restated = true,
                                          .side = Side::kSell,
                                          .order_id = OrderId{order_id},
                                          .quantity = 100'000,
                                          .executed_quantity = 1}));
  };
  for (const std::uint32_t order_id : {1, 2, 3}) {
    restate_order(order_id);
  }
  ASSERT_TRUE(recovery.withhold_report(
      {.type = kReplaced, .order_id = OrderId{5}, .original_order_id = OrderId{2}, .quantity = 7}));
  for (std::size_t count = 0; count < PlainRecovery::kMaxEntryCount; ++count) {
    ASSERT_TRUE(
        recovery.withhold_report({.type = kExecuted, .order_id = OrderId{1}, .quantity = 1}));
  }
  EXPECT_FALSE(recovery.is_overflowing());
  EXPECT_EQ(recovery.take_reports().size(), PlainRecovery::kMaxEntryCount + 1);
  restate_order(4);
  const ClientReport live_reports[] = {
      {.type = kCanceled, .order_id = OrderId{1}, .quantity = 464},
      {.type = kExecuted, .order_id = OrderId{5}, .quantity = 2},
      {.type = kModified, .side = Side::kSellShort, .order_id = OrderId{3}, .quantity = 9},
      {.type = kCanceled, .order_id = OrderId{4}, .quantity = 100'000}};
  for (const ClientReport& report : live_reports) {
    EXPECT_FALSE(recovery.withhold_report(report));
  }
  EXPECT_TRUE(recovery.has_withheld_reports());
  recovery.finish_replay(/*is_complete=*/true, {});
  std::vector<std::tuple<std::uint32_t, Side, Quantity, Quantity>> orders;
  for (const ClientReport& order : recovery.take_reports()) {
    orders.emplace_back(to_underlying(order.order_id), order.side, order.quantity,
                        order.executed_quantity);
  }
  EXPECT_EQ(orders, (decltype(orders){{1, Side::kSell, 34'000, 65'537},
                                      {2, Side::kSell, 0, 1},
                                      {3, Side::kSellShort, 9, 1},
                                      {4, Side::kSell, 0, 1}}));
}

TEST(PlainRecoveryTest, EveryResendGetsAnOutcomeHoweverManyLaterOrdersHaveExecuted) {
  PlainRecovery recovery;
  const auto resend_order = [&](std::uint32_t order_id) {
    recovery.on_request({.order_id = OrderId{order_id}, .quantity = 10}, {});
  };
  constexpr std::uint32_t kOrderCount = PlainRecovery::kMaxEntryCount + 2;
  resend_order(1);
  recovery.on_fenced(OrderId{kOrderCount}, /*is_lower_bound=*/false);
  for (std::uint32_t index = 0; index <= kOrderCount; ++index) {
    ASSERT_FALSE(recovery.withhold_report({.type = ReportType::kExecuted,
                                           .is_restated = true,
                                           .order_id = OrderId{index % kOrderCount + 1},
                                           .quantity = 2}));
  }
  recovery.finish_replay(/*is_complete=*/true, {});
  resend_order(2);
  const std::vector<ClientReport> reports = recovery.take_reports();
  ASSERT_EQ(reports.size(), 2);
  EXPECT_EQ(reports[0].type, ReportType::kCanceled);
  EXPECT_EQ(reports[0].quantity, 6);
  EXPECT_STREQ(ouch::get_reject_reason_name(static_cast<RejectReason>(reports[1].code)),
               "outcome_unknown");
}

}  // namespace
}  // namespace kestrel::gateway
