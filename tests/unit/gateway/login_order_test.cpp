#include "unit/gateway/login_fixture.h"

// Plain and conditional logins that compete for one account.

namespace kestrel::gateway {

INSTANTIATE_TEST_SUITE_P(Gateways, LoginOrderTest, testing::Values(0, 1));

namespace {

/// `client` has sent order 1 before Login Accepted, and another login has had the account since.
void expect_early_order_refused(TestClient& client) {
  EXPECT_THAT(client.receive_packets(200ms),
              ElementsAre("login 1", "event S", "rejected 1 unavailable"));
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), kBalanceQuery),
              UnorderedElementsAre("accepted 2 1", "balance 1000 reserved 100 filled 0"));
}

// Which login keeps the account.

TEST_P(LoginOrderTest, EarlierSessionContinuesUntilTheGrant) {
  TestClient earlier = start_session("TRADER", GetParam());
  delay_acquire_requests();
  TestClient later = connect_client(make_login("TRADER"));
  EXPECT_THAT(later.receive_packets(100ms), IsEmpty());
  EXPECT_THAT(earlier.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(later.receive_packets(100ms), ElementsAre("login 1", "event S", "open 1 1"));
  EXPECT_THAT(earlier.receive_packets(), ElementsAre("Z", "closed"));
}

TEST_P(LoginOrderTest, OnlyTheHighestEpochOfOverlappingLoginsSurvives) {
  std::array clients{connect_unread_client(), connect_unread_client(GetParam()),
                     connect_unread_client(), connect_unread_client(GetParam())};
  for (TestClient& client : clients) {
    read_login(client);
  }
  clients[1].send_requests(make_cancel(1));
  get_cluster().run_for(100ms);
  int survivor_count = 0;
  for (TestClient& client : clients) {
    if (client.get_socket().is_closed) {
      EXPECT_THAT(client.receive_packets(), ElementsAre("login 1", "event S", "Z", "closed"));
      continue;
    }
    ++survivor_count;
    EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
                ElementsAre("login 1", "event S", "accepted 1 1"));
    client.execute_requests(kBalanceQuery);
    EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().epoch, Epoch{5});
  }
  EXPECT_EQ(survivor_count, 1);
}

TEST_P(LoginOrderTest, LoginAfterLoginAcceptedWinsDespiteAStreamGap) {
  get_cluster().set_drop_filter(select_stream(kGateway0));
  TestClient earlier = start_session("TRADER", GetParam());
  TestClient later = start_session();
  get_cluster().set_drop_filter({});
  EXPECT_THAT(earlier.receive_packets(500ms), ElementsAre("Z", "closed"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_P(LoginOrderTest, WallClockStepDoesNotEndTheLaterLogin) {
  TestClient earlier = start_session("TRADER", GetParam());
  TestClient later = connect_unread_client();
  get_cluster().step_wall_clock(2s);
  get_cluster().run_for(10ms);
  read_login(later);
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
  EXPECT_THAT(earlier.receive_packets(), ElementsAre("Z", "closed"));
}

TEST_F(LoginTest, LoginThatWaitsForItsBarrierTakesTheAccountUnlessItHasClosed) {
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kCredentialChanged, make_credential("OTHER"));
  TestClient open_client = connect_client(make_login("LARGE"));
  TestClient closed_client = connect_client(make_login("TRADER"));
  get_cluster().run_for(500ms);
  closed_client.disconnect();
  TestClient displaced_client = start_session("LARGE", 1);
  TestClient owner = start_session("TRADER", 1);
  get_cluster().set_drop_filter({});
  EXPECT_THAT(displaced_client.receive_packets(500ms), ElementsAre("Z", "closed"));
  EXPECT_THAT(open_client.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
  EXPECT_THAT(owner.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(LoginTest, DelayedRequestOfAClientThatHasLeftYieldsToALaterLogin) {
  enum class Departure : std::uint8_t { kDisconnect, kUnreadClose, kLogout };
  for (const Departure departure :
       {Departure::kDisconnect, Departure::kUnreadClose, Departure::kLogout}) {
    SCOPED_TRACE(static_cast<int>(departure));
    delay_acquire_requests();
    TestClient earlier = connect_client(make_login("TRADER"));
    EXPECT_THAT(earlier.execute_requests(make_buy(1, 1)), IsEmpty());
    if (departure == Departure::kDisconnect) {
      earlier.disconnect();
    } else if (departure == Departure::kLogout) {
      send_logout(earlier);
    } else {
      earlier.get_socket().has_peer_closed = true;
    }
    TestClient later = start_session("TRADER", 1);
    get_cluster().set_delay_filter({});
    EXPECT_THAT(later.receive_packets(100ms), IsEmpty());
    if (departure == Departure::kUnreadClose) {
      earlier.disconnect();
    }
    EXPECT_THAT(later.receive_packets(100ms), IsEmpty());
    EXPECT_THAT(later.execute_requests(kRestatedQuery), ElementsAre("next 1"));
  }
}

TEST_P(LoginOrderTest, ConditionalLoginYieldsToAWaitingLogin) {
  start_session("TRADER", GetParam());
  TestClient waiting = connect_unread_client();
  TestClient conditional = connect_client(make_conditional_login("TRADER", 2), GetParam());
  EXPECT_THAT(conditional.execute_requests(kRestatedQuery),
              ElementsAre("login 1", "event S", "next 1"));
  read_login(waiting);
  waiting.send_requests(make_buy(1, 1));
  expect_early_order_refused(waiting);
  EXPECT_THAT(conditional.receive_packets(), ElementsAre("Z", "closed"));
}

// Early orders, which precede Login Accepted.

TEST_P(LoginOrderTest, OrderBehindAnUnreadLoginStaysDead) {
  for (const Duration delay : {0ms, 40ms, 500ms}) {
    TestClient earlier = connect_unread_client();
    get_cluster().run_for(delay);
    EXPECT_THAT(start_session("TRADER", GetParam()).execute_requests(kRestatedQuery),
                ElementsAre("next 1"));
    get_cluster().run_for(delay);
    read_login(earlier);
    EXPECT_THAT(earlier.execute_requests(make_buy(1, 1)),
                ElementsAre("login 1", "event S", "rejected 1 unavailable"));
  }
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

TEST_F(LoginTest, OrderThatWaitedInTheAcceptQueueStaysDead) {
  get_cluster().get_gateway(0).connections.is_accept_queue_blocked = true;
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
  get_cluster().run_for(100ms);
  TestClient abandoned = connect_unread_client();
  read_login(abandoned);
  abandoned.send_requests(make_buy(1, 1));
  expect_early_order_refused(abandoned);
}

TEST_F(LoginTest, OrderBehindAPartlyReadLoginStaysDead) {
  ByteBuffer bytes;
  soup::append_login_request(bytes, make_login("TRADER"));
  TestClient client{get_cluster(), 0};
  client.send_bytes(Bytes{bytes}.first(10));
  start_session("TRADER", 1);
  get_cluster().run_for(300ms);
  client.send_bytes(Bytes{bytes}.subspan(10));
  client.send_requests(make_buy(1, 1));
  expect_early_order_refused(client);
}

TEST_F(LoginTest, OrderStaysDeadBehindASessionThatCanResumeAfterItsLogout) {
  TestClient canceler = connect_unread_client(1);
  TestClient trader = connect_unread_client();
  read_login(canceler);
  canceler.send_requests(make_cancel(1));
  send_logout(canceler);
  EXPECT_THAT(canceler.receive_packets(300ms), ElementsAre("login 1", "event S", "closed"));
  read_login(trader);
  trader.send_requests(make_buy(1, 1));
  expect_early_order_refused(trader);
}

TEST_F(LoginTest, EndMarkerBeforeAnotherGrantOrASequencerRestartKeepsItsOrdersDead) {
  for (const bool has_restart : {false, true}) {
    TestClient late = connect_unread_client();
    ASSERT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
    if (has_restart) {
      get_cluster().restart_sequencers(100ms);
    }
    get_cluster().run_for(1900ms);
    start_session("TRADER", 1);
    read_login(late);
    EXPECT_THAT(late.execute_requests(make_buy(1, 1)),
                ElementsAre("login 1", "event S", "rejected 1 unavailable"));
  }
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

TEST_F(LoginTest, OneOfTwoSimultaneousLoginsKeepsTheAccountDespiteLateReplies) {
  delay_acquire_requests();
  TestClient earlier = connect_client(make_login("TRADER"));
  earlier.send_requests(make_buy(1, 1));
  get_cluster().run_for(10ms);
  TestClient later = start_session("TRADER", 1);
  delay_acquire_replies();
  get_cluster().run_for(120ms);
  get_cluster().set_delay_filter({});
  expect_early_order_refused(earlier);
  EXPECT_THAT(later.receive_packets(), ElementsAre("Z", "closed"));
}

// The gateway cannot tell whether the grant that it has not seen preceded the order.
TEST_F(LoginTest, GatewayThatLagsBehindThePreviousLoginRefusesOnlyEarlyOrders) {
  delay_input_from(Role::kSequencer);
  start_session("TRADER", 1).disconnect();
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_buy(1, 1));
  get_cluster().run_for(200ms);
  get_cluster().set_delay_filter({});
  expect_early_order_refused(client);
}

TEST_P(LoginOrderTest, LoginDirectlyAfterAGrantKeepsItsOrder) {
  for (std::uint32_t order_id = 1; order_id <= 5; ++order_id) {
    TestClient earlier = connect_client(make_login("TRADER"), GetParam());
    while (earlier.receive_packets(100us).empty()) {
    }
    get_cluster().run_for(300us);
    TestClient later = connect_unread_client();
    read_login(later);
    EXPECT_THAT(later.execute_requests(make_buy(order_id, 1)),
                testing::Contains(StartsWith("accepted")));
  }
}

TEST_F(LoginTest, LoginOnAnIdleConnectionKeepsItsOrder) {
  get_cluster().get_gateway(0).connections.is_accept_queue_blocked = true;
  TestClient old_client{get_cluster(), 0};
  start_session("BROKER", 1).disconnect();
  get_cluster().run_for(config.gateway.heartbeat_interval);
  TestClient new_client{get_cluster(), 0};
  old_client.send_login(make_login("TRADER"));
  new_client.send_login(make_login("LARGE"));
  new_client.send_requests(make_buy(1, 1));
  EXPECT_THAT(old_client.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
  EXPECT_THAT(new_client.receive_packets(), ElementsAre("login 1", "event S", "accepted 1 1"));
}

TEST_P(LoginOrderTest, LoginAcceptedAfterAConflictWaitsForTheUnreadInput) {
  TestClient client = connect_unread_client();
  start_session("TRADER", GetParam());
  client.send_login(make_login("TRADER"));
  EXPECT_THAT(client.receive_packets(100ms), IsEmpty());
  client.get_socket().has_unread_input = false;
  client.send_requests(make_buy(1, 1));
  expect_early_order_refused(client);
}

TEST_P(LoginOrderTest, ConflictRefusesOnlyTheOrdersOfItsAccount) {
  TestClient broker = connect_unread_client();
  start_session("TRADER", GetParam());
  read_login(broker, make_login("BROKER"));
  ouch::EnterOrder order = make_buy(7, 1);
  order.account_index = 1;
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), order),
              UnorderedElementsAre("login 1", "event S", "rejected 1 unavailable", "accepted 7 1"));
}

TEST_P(LoginOrderTest, ConflictKeepsTheOutcomesOfResendsAndReductions) {
  TestClient client = connect_unread_client();
  start_session("TRADER", GetParam()).execute_requests(make_buy(1, 1), make_buy(2, 3));
  read_login(client);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), make_replace(1, 3, 2), make_cancel(2, 1)),
              UnorderedElementsAre("login 1", "event S", "open 1 1", "open 2 3",
                                   "rejected 3 unavailable", "canceled 2 2 U"));
}

TEST_P(LoginOrderTest, ConflictRejectsNoResendOfAClientWithACursor) {
  TestClient client = connect_unread_client();
  start_session("TRADER", GetParam()).execute_requests(make_buy(1, 1));
  read_login(client);
  EXPECT_THAT(client.execute_requests(kRestatedQuery, make_buy(1, 1)),
              ElementsAre("login 1", "event S", "open 1 1", "next 2"));
}

// Cancels of a client that has left.

TEST_P(LoginOrderTest, CancelBeforeADisconnectOrALogoutPassesALaterLogin) {
  for (const bool has_logout : {false, true}) {
    const std::uint32_t order_id = has_logout ? 3 : 1;
    TestClient earlier = connect_unread_client();
    start_session("TRADER", GetParam()).execute_requests(make_buy(order_id, 1));
    read_login(earlier);
    earlier.send_requests(make_cancel(order_id), make_buy(order_id + 1, 1));
    has_logout ? send_logout(earlier) : earlier.disconnect();
    get_cluster().run_for(100ms);
    EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
                ElementsAre("login 1", "event S"));
  }
}

TEST_P(LoginOrderTest, CancelBeforeALogoutDuringTheTakeoverPassesALaterLogin) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  TestClient earlier = log_out_during_takeover();
  get_cluster().run_for(300ms);
  connect_client(make_login("TRADER"), GetParam()).receive_packets(100ms);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(earlier.receive_packets(200ms), testing::Contains("closed"));
  start_session("TRADER", 1);
}

TEST_F(LoginTest, LogoutReportsACancelThatALaterLoginHasDropped) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  TestClient earlier = start_session();
  earlier.send_requests(make_cancel(1));
  send_logout(earlier);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              testing::Contains("open 1 1"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(earlier.receive_packets(100ms),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_F(LoginTest, UnreadCancelOfAClosedConnectionPassesAConflict) {
  delay_acquire_requests();
  TestClient earlier = connect_client(make_login("TRADER"));
  get_cluster().run_for(20ms);
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  earlier.get_socket().has_peer_closed = true;
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  earlier.send_requests(make_cancel(1));
  earlier.disconnect();
  get_cluster().run_for(100ms);
  start_session("TRADER", 1);
}

TEST_F(LoginTest, CancelOfAClosedConnectionTakesOnlyItsAccountFromALaterLogin) {
  TestClient earlier = connect_unread_client();
  TestClient owner = start_session("LARGE", 1);
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  read_login(earlier, make_login("BROKER"));
  earlier.send_requests(make_cancel(1));
  earlier.disconnect();
  EXPECT_THAT(owner.receive_packets(100ms), IsEmpty());
  start_session("TRADER", 1);
}

TEST_F(LoginTest, ExpiredLoginOfAClosedConnectionTakesNoAccount) {
  config.gateway.client_timeout = 1s;
  get_cluster().get_gateway(0).connections.is_accept_queue_blocked = true;
  get_cluster().run_for(config.gateway.client_timeout);
  TestClient owner = start_session("TRADER", 1);
  owner.execute_requests(make_buy(1, 1));
  TestClient expired = connect_unread_client();
  read_login(expired);
  expired.send_requests(make_cancel(1));
  send_logout(expired);
  expired.get_socket().has_peer_closed = true;
  EXPECT_THAT(expired.receive_packets(100ms), ElementsAre("closed"));
  EXPECT_THAT(owner.execute_requests(make_buy(2, 1)), ElementsAre("accepted 2 1"));
}

TEST_F(LoginTest, ExpiredRequestOfAClosedConnectionTakesNoAccount) {
  config.gateway.client_timeout = 300ms;
  delay_acquire_requests();
  TestClient expired = connect_client(make_login("TRADER"));
  expired.execute_requests(make_cancel(1));
  expired.disconnect();
  get_cluster().run_for(config.gateway.client_timeout);
  TestClient owner = start_session("TRADER", 1);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(owner.receive_packets(100ms), IsEmpty());
  EXPECT_EQ(get_metric("gateway_login_conflicts_total"), 1);
}

// Accounts that are bound after the login.

TEST_P(LoginOrderTest, DelayedRequestTakesNoBoundAccountFromALaterLogin) {
  TestClient earlier = start_session("LARGE");
  bind_account("LARGE");
  earlier.get_socket().has_unread_input = true;
  TestClient later = start_session("TRADER", GetParam());
  get_cluster().run_for(500ms);
  expect_bound_account_kept(earlier, later);
}

TEST_F(LoginTest, RequestFromAPauseTakesNoBoundAccountFromALaterLogin) {
  TestClient earlier = start_session("LARGE");
  bind_account("LARGE");
  get_cluster().run_for(1s);
  get_cluster().set_delay_filter([](NodeId /*source*/, NodeId destination, MessageKind /*kind*/) {
    return destination == kGateway0;
  });
  auto paused_node = std::move(get_cluster().get_gateway(0).node);
  get_cluster().run_for(200ms);
  TestClient later = start_session("TRADER", 1);
  get_cluster().run_for(200ms);
  get_cluster().get_gateway(0).node = std::move(paused_node);
  get_cluster().set_delay_filter({});
  expect_bound_account_kept(earlier, later);
}

TEST_F(LoginTest, RequestAfterAPauseTakesABoundAccount) {
  TestClient client = start_session("LARGE");
  bind_account("LARGE");
  auto paused_node = std::move(get_cluster().get_gateway(0).node);
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId destination, MessageKind /*kind*/) {
    return destination == kGateway0;
  });
  get_cluster().run_for(150ms);
  get_cluster().get_gateway(0).node = std::move(paused_node);
  get_cluster().set_drop_filter({});
  get_cluster().run_for(200ms);
  start_session("TRADER", 1).disconnect();
  get_cluster().run_for(200ms);
  ouch::EnterOrder order = make_buy(1, 1);
  order.account_index = 1;
  EXPECT_THAT(client.execute_requests(order), ElementsAre("accepted 1 1"));
}

TEST_F(LoginTest, UnknownAccountIndexTakesNoBoundAccount) {
  TestClient earlier = start_session("LARGE");
  bind_account("LARGE");
  TestClient later = start_session("TRADER", 1);
  ouch::EnterOrder order = make_buy(1, 1);
  order.account_index = 9;
  EXPECT_THAT(earlier.execute_requests(order), ElementsAre("rejected 1 account_not_authorized"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
}

// Other cases.

TEST_P(LoginOrderTest, ConditionalLoginIgnoresARenewalOfItsSession) {
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = soup::kConditionalSessionName;
  request.sequence_number = 2;
  start_session().disconnect();
  for (const EventType type : {EventType::kAccountKilled, EventType::kAccountReinstated}) {
    change_account(type, EpochChange{});
  }
  get_cluster().run_for(1500ms);
  EXPECT_THAT(connect_client(request, GetParam()).receive_packets(100ms),
              ElementsAre("login 1", "event S"));
  EXPECT_THAT(connect_client(request, GetParam()).receive_packets(100ms),
              testing::Contains("closed"));
}

TEST_P(LoginOrderTest, ConditionalLoginAcceptsTheEpochOfAKillButNoLaterOne) {
  TestClient client = start_session();
  change_account(EventType::kAccountKilled, EpochChange{});
  client.receive_packets(100ms);
  client.execute_requests(kBalanceQuery);
  ASSERT_EQ(client.get_last_report<ouch::AccountQueryResponse>().epoch, Epoch{3});
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = soup::kConditionalSessionName;
  request.sequence_number = 4;
  EXPECT_THAT(connect_client(request, GetParam()).receive_packets(100ms),
              testing::Contains("closed"));
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  request.sequence_number = 3;
  EXPECT_THAT(connect_client(request, GetParam()).receive_packets(100ms),
              ElementsAre("login 1", "event S"));
}

TEST_P(LoginOrderTest, ConditionalLoginSeesASessionThatBeganAndEndedDuringAKill) {
  config.gateway.resume_timeout = 50ms;
  start_session().disconnect();
  change_account(EventType::kAccountKilled, EpochChange{});
  start_session("TRADER", GetParam()).disconnect();
  get_cluster().run_for(200ms);
  change_account(EventType::kAccountReinstated, EpochChange{});
  for (const std::uint64_t epoch : {2, 3}) {  // The first session's, and the kill's.
    EXPECT_THAT(
        connect_client(make_conditional_login("TRADER", epoch), GetParam()).receive_packets(100ms),
        testing::Contains("closed"));
  }
}

TEST_P(LoginOrderTest, ReductionsBeforeADisconnectPrecedeTheNextFence) {
  for (const bool is_granted : {false, true}) {
    const std::uint32_t order_id = is_granted ? 3 : 1;
    start_session().execute_requests(make_buy(order_id, 1), make_buy(order_id + 1, 1));
    delay_input_from(Role::kEngine);
    TestClient earlier = connect_client(make_login("TRADER"));
    if (is_granted) {
      ASSERT_THAT(earlier.receive_packets(), ElementsAre("login 1", "event S"));
    }
    earlier.send_requests(make_cancel(order_id),
                          ouch::ModifyOrder{.order_id = OrderId{order_id + 1}, .side = Side::kBuy});
    earlier.disconnect();
    get_cluster().run_for(20ms);
    TestClient later = connect_client(make_login("TRADER"), GetParam());
    get_cluster().run_for(200ms);
    get_cluster().set_delay_filter({});
    EXPECT_THAT(later.receive_packets(100ms), ElementsAre("login 1", "event S")) << is_granted;
  }
}

TEST_P(LoginOrderTest, ExcludedAccountKeepsItsOwner) {
  TestClient owner = start_session("TRADER", GetParam());
  owner.execute_requests(make_buy(1, 1));
  TestClient broker = connect_client(make_login("BROKER"));
  ByteBuffer packet;
  soup::append_debug(packet, "exclude_accounts=257,1x,,-1,0,255");
  broker.send_bytes(packet);
  ouch::EnterOrder order = make_buy(7, 1);
  order.account_index = 1;
  broker.send_requests(make_buy(1, 1), make_buy(2, 1), make_cancel(1), order);
  EXPECT_THAT(broker.receive_packets(100ms),
              UnorderedElementsAre("login 1", "event S", "rejected 2 stale_epoch",
                                   StartsWith("accepted 7 1")));
  broker.disconnect();
  EXPECT_THAT(owner.execute_requests(make_cancel(1)), ElementsAre("canceled 1 1 U"));
}

TEST_F(LoginTest, TradeDuringAWaitingLoginKeepsItsOrders) {
  start_session().execute_requests(make_buy(1, 2));
  TestClient seller = start_session("LARGE", 1);
  delay_input_from(Role::kSequencer);
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_buy(2, 1, 90));
  seller.execute_requests(make_sell(1, 1));
  get_cluster().run_for(200ms);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), testing::Contains("accepted 2 1"));
}

}  // namespace
}  // namespace kestrel::gateway
