#include "io/login_throttle.h"
#include "unit/gateway/login_fixture.h"

namespace kestrel::gateway {
namespace {

TEST_F(LoginTest, ConditionalLoginSparesALaterSession) {
  soup::LoginRequest request = make_login("TRADER");
  request.session_name = soup::kConditionalSessionName;
  request.sequence_number = 2;  // The epoch of the first grant.
  TestClient first_client = start_session();
  TestClient owner = connect_client(request, 1);
  EXPECT_THAT(owner.receive_packets(), ElementsAre("login 1", "event S"));
  EXPECT_THAT(first_client.receive_packets(), testing::Contains("Z"));

  EXPECT_THAT(connect_client(request, 1).receive_packets(), ElementsAre("JS", "closed"));
  EXPECT_THAT(connect_client(request, 0).receive_packets(), testing::Contains("closed"));
  request.sequence_number = 0;
  EXPECT_THAT(connect_client(request, 0).receive_packets(), ElementsAre("JS", "closed"));
  EXPECT_THAT(owner.receive_packets(), IsEmpty());
}

TEST_F(LoginTest, WaitsForTheCredentialsThatWereCommittedBeforeIt) {
  const soup::SessionName session_name = start_session().get_session_name();
  get_cluster().set_drop_filter(select_stream(kGateway0));
  reset_password();
  Credential disabled = make_credential("LARGE");
  disabled.is_enabled = false;
  change_reference_data(EventType::kCredentialChanged, disabled);

  std::array rejected_clients{connect_client(make_login("TRADER")),
                              connect_client(make_resume(session_name)),
                              connect_client(make_login("LARGE"))};
  TestClient accepted_client = connect_client({*pad_text<Username>("TRADER"), kNewPassword});
  EXPECT_THAT(accepted_client.receive_packets(500ms), IsEmpty());
  get_cluster().set_drop_filter({});
  EXPECT_THAT(accepted_client.receive_packets(500ms), ElementsAre("login 1", "event S"));
  for (TestClient& client : rejected_clients) {
    EXPECT_THAT(client.receive_packets(), ElementsAre("JA", "closed"));
  }
}

TEST_F(LoginTest, ResumeThatClosesTheOlderConnectionCancelsOnDisconnect) {
  TestClient first = start_session("COD");
  first.execute_requests(make_buy(1, 1));
  soup::LoginRequest request = make_resume(first.get_session_name());
  request.username = *pad_text<Username>("COD");
  EXPECT_THAT(connect_client(request).receive_packets(), ElementsAre("login 3", "canceled 1 1 Z"));
}

TEST_F(LoginTest, UnconfirmedLoginTimesOutWithoutLoginRejected) {
  config.gateway.client_timeout = 500ms;
  get_cluster().set_drop_filter(select_stream(kGateway0));
  reset_password();
  EXPECT_THAT(connect_client(make_login("TRADER")).receive_packets(1s),
              ElementsAre(testing::HasSubstr("credentials"), "closed"));
}

TEST_F(LoginTest, ResumeWithoutSequencerCanCancelAndEndsIfItsPasswordWasReset) {
  TestClient first = start_session();
  first.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination.role != Role::kSequencer &&
           destination.role != Role::kAdmin;
  });
  const RequestId request_id = get_cluster().send_admin_request(
      make_event(EventType::kCredentialChanged, kNoAccount, make_new_credential()));
  get_cluster().run_for(1500ms);
  EXPECT_NE(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
  TestClient second = connect_client(make_resume(first.get_session_name()));
  second.send_requests(make_cancel(1));
  EXPECT_THAT(second.receive_packets(200ms), ElementsAre("login 3", "canceled 1 1 U"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(second.receive_packets(200ms), ElementsAre(StartsWith("+the login"), "closed"));
}

TEST_F(LoginTest, ResumeWithoutSequencerWaitsIfAnEngineHasItsLoginChange) {
  TestClient first = start_session();
  soup::LoginRequest unchanged = make_resume(start_session("LARGE").get_session_name());
  unchanged.username = *pad_text<Username>("LARGE");
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer &&
           (destination.role == Role::kGateway || destination.role == Role::kAccountService);
  });
  get_cluster().run_for(1500ms);
  // The engines' replies for this resume predate the reset.
  EXPECT_THAT(connect_client(unchanged).receive_packets(200ms), ElementsAre("login 2"));
  reset_password();
  TestClient second = connect_client(make_resume(first.get_session_name()));
  EXPECT_THAT(second.receive_packets(1s), IsEmpty());
  EXPECT_THAT(connect_client(unchanged).receive_packets(200ms), ElementsAre("login 2"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(second.receive_packets(200ms), ElementsAre("JA", "closed"));
}

TEST_F(LoginTest, OneEngineWithALoginChangeVetoesAResume) {
  const soup::SessionName session_name = start_session().get_session_name();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer &&
           (destination.role == Role::kGateway ||
            (destination.role == Role::kEngine && destination.index == 0));
  });
  get_cluster().send_admin_request(
      make_event(EventType::kCredentialChanged, kNoAccount, make_new_credential()));
  get_cluster().run_for(1500ms);
  EXPECT_THAT(connect_client(make_resume(session_name)).receive_packets(1s), IsEmpty());
}

TEST_F(LoginTest, EngineThatAwaitsItsFirstDayConfirmsNoResume) {
  config.engine_count = 3;
  const soup::SessionName session_name = start_session().get_session_name();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return destination.role == Role::kGateway &&
           (source.role == Role::kSequencer || (source.role == Role::kEngine && source.index < 2));
  });
  reset_password();
  get_cluster().run_for(1500ms);
  EXPECT_THAT(connect_client(make_resume(session_name)).receive_packets(1s), IsEmpty());
}

TEST_F(LoginTest, ResumeInAGapWaitsOnlyForItsOwnLogin) {
  TestClient first = start_session();
  first.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kCredentialChanged, make_credential("OTHER"));
  EXPECT_THAT(connect_client(make_login("LARGE")).receive_packets(), IsEmpty());
  TestClient second = connect_client(make_resume(first.get_session_name()));
  second.send_requests(make_cancel(1));
  EXPECT_THAT(second.receive_packets(200ms), ElementsAre("login 3", "canceled 1 1 U"));
}

TEST_F(LoginTest, ResumeIsNotConfirmedWhileAnotherGatewayHasTheSequencer) {
  const soup::SessionName session_name = start_session().get_session_name();
  delay_input_from(Role::kSequencer);
  reset_password();
  TestClient client = connect_client(make_resume(session_name));
  EXPECT_THAT(client.receive_packets(2s), IsEmpty());
}

TEST_F(LoginTest, RejoinClosesTheSessionsOfALoginThatChangedInTheGap) {
  TestClient changed_client = start_session();
  TestClient other_client = start_session("LARGE");
  get_cluster().set_drop_filter(select_stream(kGateway0));
  for (const bool is_enabled : {false, true}) {
    Credential credential = make_credential("TRADER");
    credential.is_enabled = is_enabled;
    change_reference_data(EventType::kCredentialChanged, credential);
  }
  force_rejoin();
  const Packets packets = changed_client.receive_packets(1s);
  ASSERT_EQ(get_metric("stream_resets_total"), 1);
  EXPECT_THAT(packets, ElementsAre(StartsWith("+the login"), "closed"));
  EXPECT_THAT(other_client.receive_packets(), IsEmpty());
}

// A client counts the trading days by their System Events.
TEST_F(LoginTest, RejoinClosesASessionOnlyIfItSkippedAWholeDay) {
  TestClient client = start_session();
  const auto skip_day_rolls = [&](int roll_count) {
    get_cluster().set_drop_filter(select_stream(kGateway0));
    for (int index = 0; index < roll_count; ++index) {
      change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
      change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
    }
    force_rejoin();
    return client.receive_packets(1s);
  };
  EXPECT_THAT(skip_day_rolls(1), ElementsAre("event E", "event S"));
  EXPECT_THAT(skip_day_rolls(1), ElementsAre("event E", "event S"));
  const Packets packets = skip_day_rolls(2);
  ASSERT_EQ(get_metric("stream_resets_total"), 3);
  EXPECT_THAT(packets, ElementsAre("event E", "+this gateway skipped a trading day", "closed"));
}

TEST_F(LoginTest, UnknownAccountIndexIsNotFinalDuringAStreamGap) {
  TestClient client = start_session();
  ouch::EnterOrder order = make_buy(1, 1);
  order.account_index = 1;
  EXPECT_THAT(client.execute_requests(order), ElementsAre("rejected 1 account_not_authorized"));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kCredentialChanged, make_credential("OTHER"));
  get_cluster().run_for(500ms);
  EXPECT_THAT(client.execute_requests(order), ElementsAre("rejected 1 stream_gap"));
}

TEST_F(LoginTest, RejectBeforeABindingUsesUpItsOrderId) {
  TestClient client = start_session("LARGE");
  const auto send_order = [&](std::uint32_t order_id) {
    ouch::EnterOrder order = make_buy(order_id, 1);
    order.account_index = 1;
    return client.execute_requests(order);
  };
  EXPECT_THAT(send_order(5), ElementsAre("rejected 5 account_not_authorized"));
  EXPECT_THAT(send_order(UINT32_MAX), ElementsAre(StartsWith("rejected")));
  bind_account("LARGE");
  EXPECT_THAT(send_order(5), IsEmpty());
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{.account_index = 1}),
              ElementsAre("next 6"));
  EXPECT_THAT(send_order(6), ElementsAre("accepted 6 1"));
}

TEST_F(LoginTest, MarketOpenFreesAnOrderIdThatWasRejectedBeforeABinding) {
  TestClient client = start_session("LARGE");
  ouch::EnterOrder order = make_buy(1, 1);
  order.account_index = 1;
  EXPECT_THAT(client.execute_requests(order), ElementsAre("rejected 1 account_not_authorized"));
  for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
  }
  bind_account("LARGE");
  EXPECT_THAT(client.execute_requests(order), ElementsAre("event E", "event S", "accepted 1 1"));
}

TEST_F(LoginTest, LogoutReportsThatOneAccountHasMoved) {
  TestClient broker = start_session("BROKER");
  start_session("TRADER", 1);
  EXPECT_THAT(broker.execute_requests(make_cancel(1)), IsEmpty());
  send_logout(broker);
  EXPECT_THAT(broker.receive_packets(),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_F(LoginTest, LogoutReportsACancelThatAnEngineRefusedAsStale) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  delay_input_from(Role::kSequencer);
  connect_client(make_login("TRADER"), 1).receive_packets();
  client.send_requests(make_cancel(1));
  send_logout(client);
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_F(LoginTest, LogoutConfirmsAStaleCancelOnceItsCauseProvesToBeAKill) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter([](NodeId /*source*/, NodeId destination, MessageKind /*kind*/) {
    return destination == kGateway0;
  });
  change_account(EventType::kAccountKilled, EpochChange{});
  client.send_requests(make_cancel(1));
  send_logout(client);
  delay_input_from(Role::kSequencer);
  EXPECT_THAT(client.receive_packets(), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(), ElementsAre("closed"));
}

TEST_F(LoginTest, ClosedConnectionTakesNoAccount) {
  TestClient owner = start_session("TRADER", 1);
  TestClient abandoned = connect_client(make_login("TRADER"));
  abandoned.send_requests(make_buy(1, 1));
  abandoned.disconnect();
  EXPECT_THAT(owner.receive_packets(200ms), IsEmpty());
}

TEST_F(LoginTest, ClosedConnectionWithManyOrdersTakesNoAccount) {
  TestClient owner = start_session("TRADER", 1);
  TestClient abandoned = connect_client(make_login("TRADER"));
  for (std::uint32_t order_id = 1; order_id <= 100; ++order_id) {
    abandoned.send_requests(make_buy(order_id, 1));
  }
  abandoned.get_socket().has_peer_closed = true;
  EXPECT_THAT(abandoned.receive_packets(), IsEmpty());
  ASSERT_FALSE(abandoned.get_socket().is_paused);
  abandoned.disconnect();
  EXPECT_THAT(owner.receive_packets(200ms), IsEmpty());
}

TEST_F(LoginTest, ClosedConnectionWithManyOrdersAndACancelTakesNoExcludedAccount) {
  TestClient owner = start_session("TRADER", 1);
  TestClient abandoned = connect_client(make_login("BROKER"));
  ByteBuffer packet;
  soup::append_debug(packet, "exclude_accounts=0");
  abandoned.send_bytes(packet);
  for (std::uint32_t order_id = 1; order_id <= 100; ++order_id) {
    abandoned.send_requests(make_buy(order_id, 1));
  }
  abandoned.get_socket().has_peer_closed = true;
  EXPECT_THAT(abandoned.receive_packets(), IsEmpty());
  ASSERT_FALSE(abandoned.get_socket().is_paused);
  abandoned.send_requests(make_cancel(1));
  abandoned.disconnect();
  EXPECT_THAT(owner.receive_packets(200ms), IsEmpty());
}

TEST_F(LoginTest, WaitingLoginGetsHeartbeatsOnlyOnRequest) {
  start_sequencer_outage();
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.receive_packets(2s), IsEmpty());
  EXPECT_EQ(client.get_heartbeat_count(), 0);
  ByteBuffer request;
  soup::append_debug(request, "report_waits");
  client.send_bytes(request);
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  EXPECT_GE(client.get_heartbeat_count(), 2);
}

TEST_F(LoginTest, LoginGetsOnlyRequestedHeartbeatsUntilItsGrant) {
  delay_acquire_requests();
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(kRestatedQuery);
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  EXPECT_EQ(client.get_heartbeat_count(), 0);
  ByteBuffer request;
  soup::append_debug(request, "report_waits");
  client.send_bytes(request);
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  EXPECT_GE(client.get_heartbeat_count(), 2);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "next 1"));
}

TEST_F(LoginTest, LoginWithoutAGrantTimesOutDespiteItsHeartbeats) {
  config.gateway.client_timeout = 500ms;
  delay_acquire_requests();
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.receive_packets(400ms), IsEmpty());
  ByteBuffer heartbeat;
  soup::append_packet(heartbeat, soup::PacketType::kClientHeartbeat);
  client.send_bytes(heartbeat);
  EXPECT_THAT(client.receive_packets(250ms),
              ElementsAre("+client_timeout expired before the accounts were granted", "closed"));
}

TEST_F(LoginTest, LoginThatIsDisabledBeforeItsGrantIsRejected) {
  delay_acquire_requests();
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), IsEmpty());
  Credential disabled = make_credential("TRADER");
  disabled.is_enabled = false;
  change_reference_data(EventType::kCredentialChanged, disabled);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("JA", "closed"));
  EXPECT_EQ(get_metric("gateway_orders_approved_total"), 0);
}

TEST_F(LoginTest, OrderThatWaitsForItsGrantDoesNotCrossADayRoll) {
  delay_acquire_requests();
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), IsEmpty());
  TestClient idle_client = connect_client(make_login("LARGE"));
  for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
  }
  get_cluster().set_delay_filter({});
  EXPECT_THAT(idle_client.receive_packets(100ms),
              ElementsAre("login 1", "event S", "event E", "event S"));
  EXPECT_THAT(client.receive_packets(), ElementsAre(StartsWith("+the trading day"), "closed"));
  EXPECT_EQ(get_metric("gateway_orders_approved_total"), 0);
}

TEST_F(LoginTest, CancelOfAClosedConnectionTakesEffect) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1), make_sell(3, 1, 110));
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_cancel(1), make_buy(4, 1),
                       ouch::MassCancel{.order_id = OrderId{5}, .side_filter = Side::kSell});
  client.disconnect();
  get_cluster().run_for(100ms);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S", "open 2 1"));
}

TEST_F(LoginTest, RequestsBehindAWaitingLoginDoNotCrossADayRoll) {
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  TestClient ordering = connect_client(make_login("LARGE"));
  ordering.send_requests(make_buy(7, 1));
  TestClient abandoned = connect_client(make_login("TRADER"));
  abandoned.execute_requests(make_cancel(1));
  abandoned.disconnect();
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  TestClient owner = start_session("TRADER", 1);
  EXPECT_THAT(owner.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
  get_cluster().set_drop_filter({});
  EXPECT_THAT(ordering.receive_packets(500ms),
              ElementsAre(StartsWith("+the trading day"), "closed"));
  EXPECT_THAT(owner.receive_packets(), IsEmpty());
  TestClient next = connect_client(make_login("LARGE"));
  EXPECT_THAT(next.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
}

// A login with a cancel may take the account, but order ids start again each day.
TEST_F(LoginTest, CancelAtAGatewayBehindTheDayRollSparesTheNewOrderWithItsId) {
  start_session().execute_requests(make_buy(1, 1));
  delay_acquire_requests();
  TestClient abandoned = connect_client(make_login("TRADER"));
  abandoned.execute_requests(make_cancel(1));
  abandoned.disconnect();
  get_cluster().set_drop_filter(select_stream(kGateway0));
  for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
  }
  TestClient owner = start_session("TRADER", 1);
  EXPECT_THAT(owner.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(owner.receive_packets(100ms), ElementsAre("Z", "closed"));
  get_cluster().set_drop_filter({});
  get_cluster().run_for(500ms);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S", "open 1 2"));
}

TEST_F(LoginTest, RequestsAtAStartingGatewayDoNotCrossADayRoll) {
  TestCluster cluster{config, genesis};  // The fixture's gateways have already joined the stream.
  cluster.set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination == kGateway0;
  });
  TestClient client{cluster, 0};
  client.send_login(make_login("TRADER"));
  client.send_requests(make_buy(7, 1));
  for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
    const RequestId request_id = cluster.send_admin_request(
        make_event(EventType::kMarketChanged, kNoAccount, MarketState{.phase = phase}));
    cluster.run_for(300ms);
    ASSERT_EQ(cluster.get_admin_status(request_id), RequestStatus::kOk);
  }
  cluster.set_drop_filter([](NodeId /*source*/, NodeId destination, MessageKind kind) {
    return destination == kGateway0 && kind == MessageKind::kRetransmitReply;
  });
  EXPECT_THAT(client.receive_packets(1s), ElementsAre(StartsWith("+the trading day"), "closed"));
}

TEST_F(LoginTest, LogoutClosesTheConnectionOnlyAfterItsCancel) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  TestClient client = log_out_during_takeover();
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  client.send_requests(make_buy(2, 1));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "closed"));
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, HalfCloseBehindAQueuedLogoutWaitsForItsCancel) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_cancel(1));
  send_logout(client);
  client.get_socket().has_peer_closed = true;
  EXPECT_TRUE(client.get_socket().is_paused);
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "closed"));
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S"));
}

class UnrelatedEngineOutageTest : public LoginTest {
 protected:
  /// Returns a client that has sent a login and a Cancel for engine 0, while engine 1 is silent.
  TestClient send_login_and_cancel() {
    start_session("TRADER", 1).execute_requests(make_buy(1, 1));
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == Role::kEngine && source.index == 1 && destination == kGateway0;
    });
    TestClient client = connect_client(make_login("TRADER"));
    client.send_requests(make_cancel(1));
    return client;
  }
};

TEST_F(UnrelatedEngineOutageTest, LogoutWaitsOnlyForTheEngineOfItsCancel) {
  TestClient client = send_login_and_cancel();
  send_logout(client);
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "closed"));
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, LogoutReportsACancelThatIsStillUnanswered) {
  TestClient client = log_out_during_takeover();
  EXPECT_THAT(client.receive_packets(config.gateway.login_timeout + 100ms),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_F(LoginTest, ResumeReportsEachReductionBeforeADisconnectOnce) {
  start_session().execute_requests(make_buy(1, 5), make_sell(2, 1, 110));
  delay_input_from(Role::kEngine);
  TestClient client = connect_client(make_login("TRADER"));
  ASSERT_THAT(client.receive_packets(), ElementsAre("login 1", "event S"));
  client.send_requests(ouch::CancelOrder{.order_id = OrderId{1}, .quantity = 2});
  for (const Side side : {Side::kSellShort, Side::kSell}) {
    client.send_requests(ouch::ModifyOrder{.order_id = OrderId{2}, .side = side, .quantity = 1});
  }
  client.disconnect();
  TestClient resumed = connect_client(make_resume(client.get_session_name()));
  ASSERT_THAT(resumed.receive_packets(), ElementsAre("login 2"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(resumed.receive_packets(100ms),
              ElementsAre("open 1 5", "open 2 1", "canceled 1 3 U", StartsWith("modified 2"),
                          StartsWith("modified 2")));
}

TEST_F(LoginTest, NextLoginAtTheGatewayWaitsForAMassCancelBeforeADisconnect) {
  start_session().execute_requests(make_buy(1, 1));
  TestClient earlier = connect_client(make_login("TRADER"));
  earlier.send_requests(ouch::MassCancel{.order_id = OrderId{2}});
  earlier.disconnect();
  EXPECT_THAT(connect_client(make_login("TRADER")).receive_packets(50ms),
              ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, ClosedConnectionWithACancelPrecedesTheNextLogin) {
  TestClient earlier = connect_client(make_login("TRADER"));
  earlier.send_requests(make_cancel(1));
  earlier.get_socket().has_peer_closed = true;
  TestClient later = connect_client(make_login("TRADER"));
  get_cluster().run_for(10ms);
  if (!earlier.get_socket().is_closed) {
    earlier.disconnect();
  }
  EXPECT_THAT(later.receive_packets(100ms), ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, WaitForTheReductionsOfAClosedConnectionTimesOut) {
  delay_input_from(Role::kEngine);
  TestClient earlier = connect_client(make_login("TRADER"));
  earlier.send_requests(make_cancel(1));
  earlier.disconnect();
  EXPECT_THAT(connect_client(make_login("TRADER")).receive_packets(100ms),
              ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, OrderForAnExcludedAccountWithoutAnOwnerIsRejected) {
  TestClient broker = connect_client(make_login("BROKER"));
  ByteBuffer packet;
  soup::append_debug(packet, "exclude_accounts=0");
  broker.send_bytes(packet);
  broker.send_requests(make_buy(1, 1));
  EXPECT_THAT(broker.receive_packets(100ms),
              ElementsAre("login 1", "event S", "rejected 1 stale_epoch"));
}

TEST_F(LoginTest, LargeInputBehindALoginPausesTheConnection) {
  TestClient client = connect_client(make_login("LARGE"));
  std::uint32_t order_count = 0;
  while (!client.get_socket().is_paused && order_count < 1000) {
    client.send_requests(make_buy(++order_count, 1));
  }
  EXPECT_LT(order_count, 1000);
  EXPECT_THAT(client.receive_packets(),
              testing::Contains(StartsWith("accepted")).Times(order_count));
  EXPECT_FALSE(client.get_socket().is_paused);
}

TEST_F(LoginTest, ProbeIsAnsweredOnlyIfALoginCouldComplete) {
  const soup::LoginRequest probe = make_resume(*pad_text<soup::SessionName>("PROBE"));
  for (const Role role : {Role::kSequencer, Role::kAccountService, Role::kEngine}) {
    EXPECT_THAT(connect_client(probe).receive_packets(500ms), ElementsAre("JS", "closed"));
    delay_input_from(role);
    get_cluster().run_for(1200ms);
    EXPECT_THAT(connect_client(probe).receive_packets(500ms),
                testing::Not(testing::Contains("JS")));
    get_cluster().set_delay_filter({});
    get_cluster().run_for(500ms);
  }
  get_cluster().set_drop_filter(select_stream(kGateway0));
  get_cluster().run_for(500ms);
  EXPECT_THAT(connect_client(probe).receive_packets(500ms), ElementsAre("closed"));
}

TEST_F(LoginTest, SuccessfulLoginsOfAThrottledAddressDoNotDelayEachOther) {
  for (int count = 0; count <= LoginThrottle::kBurstCount; ++count) {
    connect_client({*pad_text<Username>("TRADER"), *pad_text<Password>("WRONG")});
  }
  for (int count = 0; count < 3 * LoginThrottle::kMaxWaitingCount; ++count) {
    connect_client(make_login("TRADER"));
  }
  EXPECT_THAT(
      connect_client(make_login("TRADER")).receive_packets(LoginThrottle::kCheckDelay + 50ms),
      ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, ThrottleBoundsGuessesAndNeverRefusesTheRightPassword) {
  const auto connect_clients = [&](int count) {
    for (int index = 0; index < count; ++index) {
      connect_client({*pad_text<Username>("TRADER"), *pad_text<Password>(std::to_string(index))});
    }
  };
  constexpr int kGuessCount = 100;
  connect_clients(kGuessCount);
  TestClient client = connect_client(make_login("TRADER"));
  EXPECT_THAT(client.receive_packets(LoginThrottle::kCheckDelay + 50ms), IsEmpty());
  EXPECT_EQ(get_metric("gateway_login_rejects_total"),
            LoginThrottle::kBurstCount + LoginThrottle::kMaxWaitingCount);
  EXPECT_THAT(client.receive_packets(2s), ElementsAre("login 1", "event S"));

  connect_clients(kGuessCount);  // Repeated guesses reveal nothing, so they delay no other login.
  EXPECT_THAT(
      connect_client(make_login("TRADER")).receive_packets(LoginThrottle::kCheckDelay + 50ms),
      ElementsAre("login 1", "event S"));
}

}  // namespace
}  // namespace kestrel::gateway
