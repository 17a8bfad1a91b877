
#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using ControlTest = GatewayTest;

TEST_F(ControlTest, GatewayThatMissedARestrictionCannotViolateIt) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_account(EventType::kSymbolRestricted, SymbolRestriction{InstrumentId{0}});
  EXPECT_THAT(client.execute_requests(make_buy(1, 10)), ElementsAre("rejected 1 stale_control"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), make_buy(3, 10, 100, kEngine1Symbol)),
              ElementsAre("rejected 2 restricted_symbol", "accepted 3 10"));
}

TEST_F(ControlTest, NewOwnerTradesAfterAControlThatPrecededItsLogin) {
  start_session("LARGE");
  change_account(EventType::kLimitsChanged, AccountLimits{.max_order_quantity = 5});
  EXPECT_THAT(start_session().execute_requests(make_buy(1, 5)), ElementsAre("accepted 1 5"));
}

TEST_F(ControlTest, HeldOrderOfADisabledLoginIsNeverApproved) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  client.get_socket().capacity = 0;  // The session outlasts the event.
  client.send_requests(make_buy(2, 0), make_cancel(1), make_buy(3, 10, 100, kEngine1Symbol));
  Credential credential = make_credential("TRADER");
  credential.is_enabled = false;
  change_reference_data(EventType::kCredentialChanged, credential);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  EXPECT_THAT(start_session("COD", 1).execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 0"));
}

TEST_F(ControlTest, SellDoesNotExecuteForMoreThanTheNotionalLimit) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_order_notional = Money{500}});
  TestClient buyer = start_session("LARGE");
  TestClient seller = start_session();
  buyer.execute_requests(make_buy(1, 10, 102), make_buy(2, 5, 100, kEngine1Symbol));
  EXPECT_THAT(seller.execute_requests(make_sell(1, 5, 90)),
              ElementsAre("accepted 1 5", "canceled 1 5 K"));
  EXPECT_THAT(seller.execute_requests(make_sell(2, 4, 110), make_replace(2, 3, 5, 90)),
              ElementsAre("accepted 2 4", "replaced 2>3 5", "canceled 3 5 K"));
  EXPECT_THAT(seller.execute_requests(make_sell(4, 5, 90, kEngine1Symbol)),
              ElementsAre("accepted 4 5", "executed 4 5@100"));
}

TEST_F(ControlTest, MoveToAnotherGatewayDoesNotRefillTheMessageRateBucket) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 3});
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol),
                                   make_cancel(1), make_cancel(2));
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(make_buy(3, 1), make_buy(4, 1)),
              ElementsAre("rejected 4 message_rate_limit", "accepted 3 1"));
}

TEST_F(ControlTest, MessageRateBucketRefillsByTheElapsedTimeAcrossAGroupRestart) {
  constexpr std::uint32_t kRate = 100;
  genesis.accounts[0].balance = Money{1'000'000};
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = kRate});
  std::uint32_t order_id = 0;
  const auto count_accepted_orders = [&](TestClient& client) {
    for (std::uint32_t count = 0; count < kRate; ++count) {
      client.send_requests(make_buy(++order_id, 1));
    }
    return std::ranges::count_if(client.receive_packets(),
                                 testing::Matches(StartsWith("accepted")));
  };
  TestClient first = start_session();
  const MonotonicTime start_time = get_cluster().get_time().monotonic;
  ASSERT_EQ(count_accepted_orders(first), kRate);
  get_cluster().restart_engines(200ms);
  get_cluster().run_for(300ms);

  TestClient second = connect_client(make_login("TRADER"), 1);
  second.receive_packets(100ms);
  const Duration elapsed = get_cluster().get_time().monotonic - start_time;
  ASSERT_LT(elapsed, 900ms);
  const auto accepted_count = count_accepted_orders(second);
  EXPECT_LE(accepted_count, kRate * elapsed / 1s);
  EXPECT_GE(accepted_count, kRate * elapsed / 1s - 1);
}

TEST_F(ControlTest, RaisedMessageRateKeepsTheCountOfUsedTokens) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 3});
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), make_buy(3, 1), make_buy(4, 1)),
              ElementsAre("rejected 4 message_rate_limit", "accepted 2 1", "accepted 3 1"));
}

TEST_F(ControlTest, LoginAfterARaisedMessageRateKeepsTheCountOfUsedTokens) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  start_session().execute_requests(make_buy(1, 1), make_cancel(1));
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 3});
  EXPECT_THAT(start_session().execute_requests(make_buy(2, 1), make_buy(3, 1), make_buy(4, 1)),
              ElementsAre("rejected 4 message_rate_limit", "accepted 2 1", "accepted 3 1"));
}

TEST_F(ControlTest, MoveMergesBucketsThatEnginesStoredAtDifferentRates) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  TestClient first = start_session();
  first.execute_requests(make_buy(1, 1), make_cancel(1));
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 4});
  first.execute_requests(make_buy(2, 1, 100, kEngine1Symbol), make_cancel(2));
  EXPECT_THAT(
      start_session("TRADER", 1).execute_requests(make_buy(3, 1), make_buy(4, 1), make_buy(5, 1)),
      ElementsAre("rejected 5 message_rate_limit", "accepted 3 1", "accepted 4 1"));
}

TEST_F(ControlTest, ReducedAndRestoredMessageRateDoesNotRefillTheBucket) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 2});
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_buy(2, 1), make_cancel(1), make_cancel(2));
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 2});
  EXPECT_THAT(client.execute_requests(make_buy(3, 1)),
              ElementsAre("rejected 3 message_rate_limit"));
}

TEST_F(ControlTest, OrdersThatWaitForALoginHaveTheWholeBurst) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 2});
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  TestClient client = start_session();
  client.send_requests(make_buy(1, 1), make_buy(2, 1), make_buy(3, 1));
  client.receive_packets(1500ms);
  client.send_requests(make_buy(4, 1));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(),
              UnorderedElementsAre("accepted 1 1", "accepted 2 1", "rejected 3 message_rate_limit",
                                   "accepted 4 1"));
}

TEST_F(ControlTest, OrdersWithinTheRateAreNoBurstAfterASlowFenceReply) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 4});
  start_session("TRADER", 1).execute_requests(make_buy(1, 1), make_cancel(1));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && source.index == 0 && destination == kGateway0;
  });
  TestClient client = start_session();
  for (std::uint32_t order_id = 2; order_id <= 7; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
    client.receive_packets(300ms);
  }
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), testing::Contains(StartsWith("accepted")).Times(6));
}

TEST_F(ControlTest, SlowGrantDoesNotRefillTheBucketTwice) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 4});
  TestClient first = start_session("TRADER", 1);
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  TestClient second = connect_client(make_login("TRADER"));
  EXPECT_THAT(second.receive_packets(500ms), IsEmpty());
  first.execute_requests(make_buy(1, 1), make_buy(2, 1), make_buy(3, 1), make_buy(4, 1));
  get_cluster().set_delay_filter({});
  second.execute_requests(ouch::AccountQuery{});
  EXPECT_THAT(second.execute_requests(make_buy(5, 1)),
              ElementsAre("rejected 5 message_rate_limit"));
}

TEST_F(ControlTest, SlowFenceDoesNotRefillTheBucketTwice) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 4});
  TestClient first = start_session();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kGateway && destination.role == Role::kEngine;
  });
  first.execute_requests(make_buy(1, 1), make_buy(2, 1), make_buy(3, 1), make_buy(4, 1));
  TestClient second = start_session("TRADER", 1);
  second.receive_packets(500ms);
  get_cluster().set_delay_filter({});
  second.execute_requests(ouch::AccountQuery{});
  EXPECT_THAT(second.execute_requests(make_buy(5, 1)),
              ElementsAre("rejected 5 message_rate_limit"));
}

TEST_F(ControlTest, NewLoginHasExactlyTheTokensThatHaveRefilled) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 10});
  std::uint32_t order_id = 0;
  const auto count_accepted_orders = [&](std::uint16_t gateway_index) {
    TestClient client = start_session("TRADER", gateway_index);
    for (int count = 0; count < 12; ++count) {
      ouch::EnterOrder order =
          make_buy(++order_id, 1, 90, count % 2 == 0 ? kEngine0Symbol : kEngine1Symbol);
      order.time_in_force = TimeInForce::kImmediateOrCancel;
      client.send_requests(order);
    }
    return std::ranges::count_if(client.receive_packets(),
                                 testing::Matches(StartsWith("accepted")));
  };
  for (std::uint16_t round = 0; round < 4; ++round) {
    EXPECT_EQ(count_accepted_orders(0), 10);
    get_cluster().run_for(310ms);
    EXPECT_EQ(count_accepted_orders(round % 2), 3);
    get_cluster().run_for(1s);
  }
}

TEST_F(ControlTest, StreamSequenceDoesNotDecreaseWhenAnEngineReportsAKill) {
  TestClient client = start_session();
  start_session("LARGE").execute_requests(make_buy(1, 1), make_sell(2, 1));
  client.execute_requests(kBalanceQuery);
  const auto sequence = client.get_last_report<ouch::AccountQueryResponse>().stream_sequence;
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_account(EventType::kAccountKilled, EpochChange{});
  client.execute_requests(make_buy(1, 1));
  ASSERT_THAT(client.execute_requests(kBalanceQuery), ElementsAre(StartsWith("balance")));
  EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().stream_sequence, sequence);
}

class DayRollTest : public GatewayTest {
 protected:
  void roll_day() {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  }
};

TEST_F(DayRollTest, OrderIdsStartAgainInOldAndNewSessions) {
  TestClient client = start_session();
  client.execute_requests(make_buy(7, 1));
  roll_day();
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{}, make_buy(1, 1)),
              ElementsAre("canceled 7 1 T", "event E", "event S", "next 1", "accepted 1 1"));
  roll_day();
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(make_buy(1, 1)),
              ElementsAre("accepted 1 1"));
}

TEST_F(DayRollTest, NoRequestCrossesTheRoll) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  client.send_requests(make_buy(1, 10), make_buy(2, 10, 100, kEngine1Symbol));
  roll_day();
  EXPECT_THAT(client.execute_requests(make_buy(1, 4, 100, kEngine1Symbol), make_cancel(1, 3)),
              ElementsAre("rejected 2 market_closed", "event E"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(),
              ElementsAre("rejected 1 stale_control", "event S", "accepted 1 4", "canceled 1 1 U"));
}

TEST_F(DayRollTest, GatewayThatLagsBehindTheRollCancelsRestatedOrdersAndUsesUpNoId) {
  start_session("LARGE", 1);
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway1 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  // A login after the roll would wait for it.
  TestClient client = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{.is_restated = true}), IsEmpty());
  get_cluster().set_delay_filter(select_stream(kGateway1));
  roll_day();
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1));
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms),
              ElementsAre("login 1", "event S", "open 1 1", "open 2 1"));
  EXPECT_THAT(
      client.execute_requests(make_cancel(1), make_buy(500, 1), ouch::MassCancel{OrderId{501}}),
      UnorderedElementsAre("canceled 1 1 U", "rejected 500 stale_control", "canceled 2 1 U",
                           "mass canceled 501"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("event E", "event S", "next 3"));
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), make_buy(3, 1)), ElementsAre("accepted 3 1"));
}

TEST_F(DayRollTest, OrderAfterTheStartOfDayWaitsUntilItsEngineHasOpened) {
  TestClient client = start_session();
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination.role == Role::kEngine &&
           destination.index == 0;
  });
  execute_admin_request(
      make_event(EventType::kMarketChanged, kNoAccount, MarketState{.phase = MarketPhase::kOpen}));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol), make_buy(2, 1)),
              ElementsAre("event E", "event S", "accepted 1 1"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("accepted 2 1"));
}

TEST_F(DayRollTest, EngineThatFailsAfterTheOpenDelaysNoOrderForAnother) {
  TestClient client = start_session();
  roll_day();
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 1));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol), make_buy(2, 1)),
              ElementsAre("event E", "event S", "accepted 2 1"));
}

TEST_F(DayRollTest, OrdersForAnEngineThatDoesNotConfirmTheOpenAreRefusedUntilItDoes) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 1));
  roll_day();
  client.receive_packets(250ms);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol), make_buy(2, 1)),
              ElementsAre("rejected 1 unavailable", "accepted 2 1"));
  get_cluster().set_delay_filter({});
  client.receive_packets();
  EXPECT_THAT(client.execute_requests(make_buy(3, 1, 100, kEngine1Symbol)),
              ElementsAre("accepted 3 1"));
}

TEST_F(DayRollTest, EngineThatConfirmsTheOpenLateGetsOrdersAtOnce) {
  TestClient client = start_session();
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination.role == Role::kEngine;
  });
  execute_admin_request(
      make_event(EventType::kMarketChanged, kNoAccount, MarketState{.phase = MarketPhase::kOpen}));
  client.receive_packets(300ms);
  get_cluster().set_delay_filter({});
  client.receive_packets();
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(DayRollTest, NoAccountOfASessionStartsTheDayBeforeItsSystemEvent) {
  TestClient broker = start_session("BROKER");
  ouch::EnterOrder order = make_buy(1, 1, 100, kEngine1Symbol);
  order.account_index = 1;
  broker.execute_requests(order);
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && source.index == 1 && destination == kGateway0;
  });
  roll_day();
  broker.send_requests(make_buy(500, 1));
  EXPECT_THAT(broker.receive_packets(config.gateway.hold_timeout + 20ms),
              ElementsAre("event E", "rejected 500 unavailable"));
  broker.send_requests(make_buy(1, 1));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(broker.receive_packets(),
              ElementsAre(StartsWith("canceled 1 1 T"), "event S", "accepted 1 1"));
}

class LateRestatementTest : public DayRollTest {
 protected:
  void delay_engine_1() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == Role::kEngine && source.index == 1 && destination == kGateway0;
    });
  }

  /// Returns a session whose restatement by engine 1 is of the previous day, and is still delayed.
  TestClient log_in_before_roll(std::string_view username = "TRADER") {
    delay_engine_1();
    TestClient client = start_session(username);
    roll_day();
    EXPECT_THAT(client.receive_packets(), ElementsAre("event E"));
    return client;
  }

  void rest_order() {
    ASSERT_THAT(start_session("TRADER", 1).execute_requests(make_buy(1, 7, 100, kEngine1Symbol)),
                ElementsAre("accepted 1 7"));
  }
};

TEST_F(LateRestatementTest, PrecedesTheStartOfDay) {
  rest_order();
  TestClient client = log_in_before_roll();
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("open 1 7", "canceled 1 7 T", "event S"));
}

TEST_F(LateRestatementTest, WithoutOrdersStartsTheDay) {
  TestClient client = log_in_before_roll();
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("event S"));
}

TEST_F(LateRestatementTest, OfAnOrderThatAwaitsItsExecutionsClosesThePlainSession) {
  rest_order();
  start_session("LARGE", 1).execute_requests(make_sell(1, 2, 100, kEngine1Symbol));
  TestClient client = log_in_before_roll();
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), testing::Contains(StartsWith("+the trading day changed")));
  EXPECT_TRUE(client.get_socket().is_closed);
}

TEST_F(LateRestatementTest, OfAMovedAccountDoesNotFollowTheStartOfDay) {
  rest_order();
  delay_engine_1();
  TestClient broker = start_session("BROKER");
  connect_client(make_login("TRADER"), 1).receive_packets();
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  get_cluster().set_delay_filter({});
  const Packets packets = broker.receive_packets();
  ASSERT_THAT(packets, testing::Contains("event S"));
  EXPECT_EQ(packets.back(), "event S");
}

TEST_F(LateRestatementTest, OfAClosedMarketDoesNotDelayTheStartOfDay) {
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  delay_engine_1();
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.receive_packets(), ElementsAre("login 1", "event S", "event E"));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_THAT(client.receive_packets(), ElementsAre("event S"));
}

TEST_F(DayRollTest, MovedAccountStartsANewSeriesOfIds) {
  TestClient broker = start_session("BROKER");
  broker.execute_requests(make_buy(50, 0));
  start_session("TRADER", 1);
  roll_day();
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1)),
              ElementsAre("event E", "event S", "rejected 1 stale_epoch"));
}

TEST_F(DayRollTest, SessionCannotResumeFromBeforeTheRoll) {
  TestClient connected = start_session();
  TestClient disconnected = start_session("LARGE");
  disconnected.disconnect();
  roll_day();
  soup::LoginRequest resume = make_login("LARGE");
  resume.session_name = disconnected.get_session_name();
  resume.sequence_number = 0;
  EXPECT_THAT(connect_client(resume).receive_packets(), ElementsAre("JS", "closed"));

  resume = make_login("TRADER");
  resume.session_name = connected.get_session_name();
  resume.sequence_number = 3;  // The start of the new day.
  EXPECT_THAT(connect_client(resume).receive_packets(), ElementsAre("JS", "closed"));
  resume.sequence_number = 4;
  EXPECT_THAT(connect_client(resume).receive_packets(), ElementsAre("login 4"));
}

TEST_F(DayRollTest, NoOrderIdExhaustsTheSeries) {
  TestClient client = start_session();
  EXPECT_THAT(
      client.execute_requests(make_buy(UINT32_MAX, 1), make_buy(UINT32_MAX, 0),
                              ouch::MassCancel{OrderId{UINT32_MAX}}, make_buy(1, 1)),
      ElementsAre("rejected 4294967295 invalid_order_id", "rejected 4294967295 invalid_order_id",
                  "rejected 4294967295 invalid_order_id", "accepted 1 1"));
  EXPECT_THAT(client.execute_requests(make_buy(4'000'000'001, 1), make_buy(4'000'000'003, 1),
                                      make_buy(4'000'000'002, 1)),
              ElementsAre("rejected 4000000003 invalid_order_id", "accepted 4000000001 1",
                          "accepted 4000000002 1"));
}

}  // namespace
}  // namespace kestrel::gateway
