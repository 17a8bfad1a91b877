#include <gtest/gtest-spi.h>

#include "core/password.h"
#include "gateway/login/login_history.h"
#include "io/login_throttle.h"
#include "unit/gateway/gateway_fixture.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {
namespace {

constexpr Password kNewPassword = *pad_text<Password>("NEW");
constexpr ouch::AccountQuery kRestatedQuery{.is_restated = true};

class LoginTest : public GatewayTest {
 protected:
  Credential make_new_credential() {
    Credential credential = make_credential("TRADER");
    credential.password_hash =
        hash_password(config.password_key, credential.username, kNewPassword);
    return credential;
  }

  void reset_password() {
    change_reference_data(EventType::kCredentialChanged, make_new_credential());
  }

  void delay_input_from(Role role) {
    get_cluster().set_delay_filter([=](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == role && destination == kGateway0;
    });
  }

  /// Delays the sequencer's datagrams to both gateways, so that neither is isolated.
  void start_sequencer_outage() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == Role::kSequencer && destination.role == Role::kGateway;
    });
  }

  static void send_logout(TestClient& client) {
    ByteBuffer bytes;
    soup::append_packet(bytes, soup::PacketType::kLogoutRequest);
    client.send_bytes(bytes);
  }

  void delay_acquire_replies() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
      return source.role == Role::kSequencer && destination == kGateway0 &&
             kind == MessageKind::kChannel;
    });
  }

  void delay_acquire_requests() {
    get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
      return source == kGateway0 && destination.role == Role::kSequencer &&
             kind == MessageKind::kChannel;
    });
  }

  /// Sends a login of TRADER to gateway 0 that has been in its socket for `age`.
  TestClient connect_late_client(Duration age) {
    TestClient client{get_cluster(), 0};
    client.get_socket().input_age = age;
    client.send_login(make_login("TRADER"));
    return client;
  }

  /// Ends the loss of the stream, whose gap is then no longer retained.
  void force_rejoin() {
    get_cluster().set_drop_filter({});
    get_cluster().set_payload_editor([](MessageKind kind, ByteBuffer& payload) {
      if (kind == MessageKind::kRetransmitReply) {
        auto reply = load_value<RangeHeader>(payload);
        reply.status = RangeStatus::kTrimmed;
        payload.clear();
        append_bytes(payload, to_bytes(reply));
      }
    });
  }

  /// Cancels order 1 and logs out, while the account's grant is delayed.
  TestClient log_out_during_takeover() {
    delay_acquire_requests();
    TestClient client = connect_client(make_login("TRADER"));
    EXPECT_THAT(client.receive_packets(), ElementsAre("login 1", "event S"));
    client.send_requests(make_cancel(1));
    send_logout(client);
    return client;
  }

  /// `earlier` sends an order for its second account, which `later` has.
  static void expect_bound_account_kept(TestClient& earlier, TestClient& later) {
    ouch::EnterOrder order = make_buy(1, 1);
    order.account_index = 1;
    earlier.send_requests(order);
    EXPECT_THAT(earlier.receive_packets(200ms),
                testing::Not(testing::Contains(StartsWith("accepted"))));
    EXPECT_THAT(later.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
  }

  void bind_account(std::string_view username) {
    change_reference_data(
        EventType::kAccountBound,
        AccountBinding{.username = *pad_text<Username>(username), .account_id = kAccountId});
  }

  /// Starts the account's second session, conditionally, one second after the first.
  TestClient start_conditional_session(std::uint16_t gateway_index) {
    start_session("TRADER", gateway_index);
    get_cluster().run_for(1s);
    soup::LoginRequest request = make_resume(soup::kConditionalSessionName);
    request.sequence_number = 2;
    TestClient client = connect_client(request, gateway_index);
    EXPECT_THAT(client.execute_requests(kRestatedQuery),
                ElementsAre("login 1", "event S", "next 1"));
    return client;
  }

  static soup::LoginRequest make_resume(soup::SessionName session_name) {
    soup::LoginRequest request = make_login("TRADER");
    request.session_name = session_name;
    request.sequence_number = 0;
    return request;
  }
};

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

TEST_F(LoginTest, WaitingLoginTakesTheAccountOnlyFromAnEarlierLogin) {
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kCredentialChanged, make_credential("OTHER"));
  TestClient earlier = start_session("LARGE", 1);
  TestClient winner = connect_client(make_login("LARGE"));
  TestClient loser = connect_client(make_login("TRADER"));
  get_cluster().run_for(500ms);
  TestClient later = start_session("TRADER", 1);
  get_cluster().set_drop_filter({});
  EXPECT_THAT(loser.receive_packets(500ms), ElementsAre("login 1", "event S", "Z", "closed"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
  EXPECT_THAT(earlier.receive_packets(), ElementsAre("Z", "closed"));
  EXPECT_THAT(winner.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
}

/// The parameter is the gateway of the login that competes with one at gateway 0.
class LoginOrderTest : public LoginTest, public testing::WithParamInterface<std::uint16_t> {};
INSTANTIATE_TEST_SUITE_P(Gateways, LoginOrderTest, testing::Values(0, 1));

TEST_P(LoginOrderTest, OrderThatAConditionalLoginDeclaredDeadStaysDead) {
  TestClient later = start_conditional_session(GetParam());
  TestClient earlier = connect_late_client(500ms);
  earlier.send_requests(make_buy(1, 1));
  EXPECT_THAT(earlier.receive_packets(100ms), ElementsAre("login 1", "event S", "Z", "closed"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 2)), ElementsAre("accepted 1 2"));
}

TEST_P(LoginOrderTest, DelayedRequestTakesNoBoundAccountFromALaterLogin) {
  TestClient earlier = start_session("LARGE");
  bind_account("LARGE");
  get_cluster().run_for(1s);
  TestClient later = start_session("TRADER", GetParam());
  earlier.get_socket().input_age = 500ms;
  expect_bound_account_kept(earlier, later);
}

/// Like a ring, a test socket gives the age neither of its input nor of its connection.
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

TEST_F(LoginTest, LogoutClosesTheConnectionOnlyAfterItsCancel) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  TestClient client = log_out_during_takeover();
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  client.send_requests(make_buy(2, 1));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("closed"));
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

TEST_F(LoginTest, ExpiredLoginOfAClosedConnectionTakesNoAccount) {
  get_cluster().run_for(config.gateway.client_timeout + 2s);
  TestClient owner = start_session("TRADER", 1);
  owner.execute_requests(make_buy(1, 1));
  TestClient expired = connect_late_client(config.gateway.client_timeout + 1s);
  expired.send_requests(make_cancel(1));
  send_logout(expired);
  expired.get_socket().has_peer_closed = true;
  EXPECT_THAT(expired.receive_packets(100ms), ElementsAre("closed"));
  EXPECT_THAT(owner.execute_requests(make_buy(2, 1)), ElementsAre("accepted 2 1"));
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

TEST_F(LoginTest, LogoutReportsACancelThatIsStillUnanswered) {
  TestClient client = log_out_during_takeover();
  EXPECT_THAT(client.receive_packets(config.gateway.login_timeout + 100ms),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_P(LoginOrderTest, LogoutReportsACancelThatALaterLoginHasDropped) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  TestClient earlier = log_out_during_takeover();
  get_cluster().run_for(300ms);
  connect_client(make_login("TRADER"), GetParam()).receive_packets();
  get_cluster().set_delay_filter({});
  EXPECT_THAT(earlier.receive_packets(100ms),
              ElementsAre(StartsWith("+a request before the logout"), "closed"));
}

TEST_P(LoginOrderTest, ConditionalLoginYieldsToAWaitingLoginWithoutRequests) {
  TestClient conditional = start_conditional_session(GetParam());
  EXPECT_THAT(connect_late_client(500ms).receive_packets(100ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(conditional.receive_packets(), ElementsAre("Z", "closed"));
}

TEST_P(LoginOrderTest, EveryEarlierLoginGetsEndOfSession) {
  get_cluster().run_for(1s);
  TestClient later = start_session("TRADER", GetParam());
  std::array clients{connect_late_client(700ms), connect_late_client(500ms),
                     connect_late_client(600ms)};
  clients[1].send_requests(make_cancel(1));
  for (TestClient& client : clients) {
    EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "Z", "closed"));
  }
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_P(LoginOrderTest, CancelOfAClosedConnectionPassesALaterLogin) {
  get_cluster().run_for(1s);
  start_session("TRADER", GetParam()).execute_requests(make_buy(1, 1));
  TestClient earlier = connect_late_client(500ms);
  earlier.send_requests(make_cancel(1));
  earlier.disconnect();
  get_cluster().run_for(100ms);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S"));
}

TEST_P(LoginOrderTest, CancelBeforeAQueuedLogoutPassesALaterLogin) {
  get_cluster().run_for(1s);
  start_session("TRADER", GetParam()).execute_requests(make_buy(1, 1));
  TestClient earlier = connect_late_client(500ms);
  earlier.send_requests(make_cancel(1), make_buy(2, 1));
  send_logout(earlier);
  get_cluster().run_for(100ms);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1).receive_packets(),
              ElementsAre("login 1", "event S"));
}

TEST_F(LoginTest, OrderStaysDeadBehindASessionThatCanResumeAfterItsLogout) {
  get_cluster().run_for(1s);
  TestClient canceler{get_cluster(), 1};
  canceler.get_socket().input_age = 800ms;
  canceler.send_login(make_login("TRADER"));
  canceler.send_requests(make_cancel(1));
  send_logout(canceler);
  get_cluster().run_for(300ms);
  TestClient trader = connect_late_client(500ms);
  trader.send_requests(make_buy(2, 1));
  EXPECT_THAT(trader.receive_packets(100ms), testing::Not(testing::Contains("accepted 2 1")));
  EXPECT_TRUE(trader.get_socket().is_closed);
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

/// Expected to fail: arrivals-4 in journal/bugs.
TEST_F(LoginTest, KnownBugCancelBeforeALogoutDuringTheTakeoverPassesALaterLogin) {
  start_session("TRADER", 1).execute_requests(make_buy(1, 1));
  log_out_during_takeover();
  get_cluster().run_for(300ms);
  connect_client(make_login("TRADER"), 1).receive_packets();
  get_cluster().set_delay_filter({});
  get_cluster().run_for(200ms);
  const Packets packets = connect_client(make_login("TRADER"), 1).receive_packets();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, ElementsAre("login 1", "event S")), "open 1 1");
}

TEST_P(LoginOrderTest, WallClockStepDoesNotEndTheLaterLogin) {
  TestClient earlier = start_session("TRADER", GetParam());
  get_cluster().run_for(500ms);
  get_cluster().step_wall_clock(2s);
  get_cluster().run_for(10ms);
  EXPECT_THAT(connect_late_client(2s).receive_packets(100ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(earlier.receive_packets(), ElementsAre("Z", "closed"));
}

class SupersededAccountTest : public LoginOrderTest {
 protected:
  /// Returns a client whose unread login is superseded for the first of its accounts only.
  TestClient send_superseded_login() {
    get_cluster().run_for(1s);
    start_session("BROKER", GetParam()).execute_requests(make_buy(1, 1));
    get_cluster().run_for(1s);
    // A conditional login takes only the first account.
    soup::LoginRequest request = make_login("BROKER");
    request.session_name = soup::kConditionalSessionName;
    request.sequence_number = 2;
    connect_client(request, GetParam()).receive_packets();
    TestClient broker{get_cluster(), 0};
    broker.get_socket().input_age = 500ms;
    broker.send_login(make_login("BROKER"));
    broker.send_requests(ouch::CancelOrder{.order_id = OrderId{1}, .account_index = 1});
    return broker;
  }
};

INSTANTIATE_TEST_SUITE_P(Gateways, SupersededAccountTest, testing::Values(0, 1));

TEST_P(SupersededAccountTest, OrderLeavesTheSessionOpen) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(100ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), make_buy(2, 1)),
              testing::Not(testing::Contains("closed")));
}

TEST_P(SupersededAccountTest, OrderAfterTheMoveIsRejected) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(100ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(2, 1)), ElementsAre("rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, RestatedQueryReleasesNoRejectOfAResend) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(250ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), kRestatedQuery),
              testing::Not(testing::Contains("rejected 1 stale_epoch")));
}

TEST_P(SupersededAccountTest, RestatedQueryBehindTheLoginReleasesNoRejectOfAResend) {
  TestClient broker = send_superseded_login();
  broker.send_requests(make_buy(1, 1), make_buy(2, 1), kRestatedQuery);
  EXPECT_THAT(broker.receive_packets(250ms),
              ElementsAre("login 1", "event S", StartsWith("next"), "rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, ResendAfterARestatedQueryGetsNoReject) {
  TestClient broker = send_superseded_login();
  broker.send_requests(kRestatedQuery);
  ASSERT_THAT(broker.receive_packets(250ms), ElementsAre("login 1", "event S", StartsWith("next")));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), make_buy(2, 1)),
              ElementsAre("rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, OrderBehindTheLoginIsRejectedUnlessItIsAResend) {
  TestClient broker = send_superseded_login();
  broker.send_requests(make_buy(1, 1), make_buy(2, 1));
  EXPECT_THAT(broker.receive_packets(100ms),
              ElementsAre("login 1", "event S", "rejected 2 stale_epoch"));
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

TEST_F(LoginTest, OrderForAnExcludedAccountWithoutAnOwnerIsRejected) {
  TestClient broker = connect_client(make_login("BROKER"));
  ByteBuffer packet;
  soup::append_debug(packet, "exclude_accounts=0");
  broker.send_bytes(packet);
  broker.send_requests(make_buy(1, 1));
  EXPECT_THAT(broker.receive_packets(100ms),
              ElementsAre("login 1", "event S", "rejected 1 stale_epoch"));
}

TEST_F(LoginTest, SupersededAccountRejectsNoOrderThatAnUnfencedEngineCanAccept) {
  start_session("BROKER");
  get_cluster().run_for(1s);
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway1 && destination.role == Role::kEngine;
  });
  soup::LoginRequest request = make_login("BROKER");
  request.session_name = soup::kConditionalSessionName;
  request.sequence_number = 2;
  connect_client(request, 1).receive_packets();
  TestClient broker{get_cluster(), 0};
  broker.get_socket().input_age = 500ms;
  broker.send_login(make_login("BROKER"));
  broker.send_requests(make_buy(1, 1));
  EXPECT_THAT(broker.receive_packets(200ms), ElementsAre("login 1", "event S"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(broker.receive_packets(200ms), ElementsAre("rejected 1 stale_epoch"));
}

TEST_F(LoginTest, LoginWithAnOrderYieldsToALaterLoginWithin100Milliseconds) {
  get_cluster().run_for(1s);
  TestClient later = connect_client(make_login("TRADER"), 1);
  ASSERT_THAT(later.receive_packets(40ms), ElementsAre("login 1", "event S"));
  delay_acquire_replies();
  TestClient earlier = connect_late_client(70ms);
  earlier.send_requests(make_buy(1, 1));
  get_cluster().run_for(70ms);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(earlier.receive_packets(100ms), ElementsAre("login 1", "event S", "Z", "closed"));
  EXPECT_THAT(later.receive_packets(), IsEmpty());
}

TEST_F(LoginTest, LoginThatPrecededAWaitingOneLeavesItsOrdersValid) {
  delay_input_from(Role::kSequencer);
  start_session("TRADER", 1).disconnect();
  get_cluster().run_for(50ms);
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_buy(1, 1));
  get_cluster().run_for(200ms);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "accepted 1 1"));
}

// A later heartbeat has replaced the login's timestamp, and the kernel can understate the
// connection's age by a jiffy.
TEST_F(LoginTest, OrderOnAConnectionThatMayPrecedeAnotherGrantStaysDead) {
  for (const Duration age_error : {0ms, 8ms}) {
    delay_input_from(Role::kSequencer);
    const MonotonicTime connect_time = get_cluster().get_time().monotonic;
    start_session("TRADER", 1).disconnect();
    get_cluster().run_for(20ms);
    TestClient client{get_cluster(), 0, {.has_unread_input = true}};
    client.get_socket().has_unread_input = false;
    client.get_socket().connection_age =
        get_cluster().get_time().monotonic - connect_time - age_error;
    client.send_login(make_login("TRADER"));
    client.send_requests(make_buy(1, 1));
    get_cluster().run_for(200ms);
    get_cluster().set_delay_filter({});
    EXPECT_THAT(client.receive_packets(100ms),
                ElementsAre("login 1", "event S",
                            "+the account changed while this login was delayed", "closed"));
    get_cluster().run_for(1s);
  }
}

/// Expected to fail: arrivals-6 in journal/bugs.
TEST_F(LoginTest, KnownBugLateReplyKeepsTheOrdersBehindAClientsNextLogin) {
  get_cluster().run_for(1s);
  delay_input_from(Role::kSequencer);
  start_session("TRADER", 1).disconnect();
  TestClient client = connect_client(make_login("TRADER"));
  client.send_requests(make_buy(1, 1));
  delay_acquire_replies();
  get_cluster().run_for(200ms);
  get_cluster().set_delay_filter({});
  const Packets packets = client.receive_packets(100ms);
  EXPECT_NONFATAL_FAILURE(
      EXPECT_THAT(packets, ElementsAre("login 1", "event S", "accepted 1 1")),
      R"({ "login 1", "event S", "+the account changed while this login was delayed", "closed" })");
}

/// Expected to fail: arrivals-7 in journal/bugs.
TEST_F(LoginTest, KnownBugOneOfTwoSimultaneousLoginsKeepsTheAccount) {
  get_cluster().run_for(1s);
  delay_acquire_requests();
  TestClient earlier = connect_late_client(0ms);
  earlier.send_requests(make_buy(1, 1));
  get_cluster().run_for(10ms);
  TestClient later = connect_client(make_login("TRADER"), 1);
  get_cluster().run_for(10ms);
  delay_acquire_replies();
  get_cluster().run_for(120ms);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(100ms);
  EXPECT_NONFATAL_FAILURE(EXPECT_NE(earlier.get_socket().is_closed, later.get_socket().is_closed),
                          "true vs true");
}

TEST_P(LoginOrderTest, LaterOfTwoWaitingLoginsKeepsItsOrders) {
  get_cluster().run_for(1s);
  TestClient earlier{get_cluster(), GetParam()};
  earlier.get_socket().input_age = 600ms;
  earlier.send_login(make_login("TRADER"));
  earlier.send_requests(make_cancel(9));
  EXPECT_THAT(earlier.receive_packets(20ms), ElementsAre("login 1", "event S"));
  TestClient later = connect_late_client(300ms);
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)),
              ElementsAre("login 1", "event S", "accepted 1 1"));
  EXPECT_THAT(earlier.receive_packets(), ElementsAre("Z", "closed"));
}

TEST_F(LoginTest, EndMarkerLongBeforeAGrantKeepsItsOrdersDead) {
  get_cluster().run_for(1s);
  // Both arrived before the late login. Only the second's grant is concurrent with its grant.
  for (const Duration delay : {200ms, 20ms}) {
    TestClient earlier{get_cluster(), 1};
    earlier.get_socket().input_age = 800ms;
    earlier.send_login(make_login("TRADER"));
    EXPECT_THAT(earlier.receive_packets(delay), ElementsAre("login 1", "event S"));
  }
  TestClient late = connect_late_client(500ms);
  late.send_requests(make_buy(1, 1));
  EXPECT_THAT(late.receive_packets(100ms), testing::Contains(StartsWith("+the account changed")));
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

TEST_F(LoginTest, EndMarkerBeforeASequencerRestartKeepsItsOrdersDead) {
  get_cluster().run_for(1s);
  const auto log_in_late = [&](Duration age) {
    TestClient client{get_cluster(), 1};
    client.get_socket().input_age = age;
    client.send_login(make_login("TRADER"));
    EXPECT_THAT(client.receive_packets(20ms), ElementsAre("login 1", "event S"));
    return client;
  };
  // Both logins at gateway 1 arrived before the order, and the first's end marker omits it.
  ASSERT_THAT(log_in_late(800ms).execute_requests(kRestatedQuery), ElementsAre("next 1"));
  get_cluster().restart_sequencers(100ms);
  get_cluster().run_for(1900ms);
  log_in_late(2700ms);
  TestClient late = connect_late_client(2500ms);
  late.send_requests(make_buy(1, 1));
  EXPECT_THAT(late.receive_packets(100ms), testing::Contains(StartsWith("+the account changed")));
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

TEST_F(LoginTest, DelayedAcquireRequestYieldsToALaterLogin) {
  delay_acquire_requests();
  TestClient earlier = connect_client(make_login("TRADER"));
  EXPECT_THAT(earlier.receive_packets(300ms), ElementsAre("login 1", "event S"));
  TestClient later = start_session("TRADER", 1);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(earlier.receive_packets(200ms), ElementsAre("Z", "closed"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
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

// A later heartbeat replaces the timestamp of a login that waits for a gateway's first poll.
TEST(AppliedPositionsTest, TimeBeforeTheFirstSampleIsAPause) {
  AppliedPositions positions;
  MonotonicTime now{1h};
  EXPECT_EQ(positions.find_pause_start(now - 1s, now), MonotonicTime::min());
  positions.add_sample({now});
  EXPECT_EQ(positions.find_pause_start(now - 1s, now), MonotonicTime::min());
  EXPECT_EQ(positions.find_pause_start(now, now + 1ms), std::nullopt);
  for (int count = 0; count < 300; ++count) {
    positions.add_sample({now += 1ms});
  }
  EXPECT_EQ(positions.find_pause_start(now - 280ms, now), std::nullopt);
}

TEST_F(LoginTest, OrderBehindALateLoginStaysDead) {
  TestClient abandoned{get_cluster(), 0};
  get_cluster().run_for(60ms);
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
  get_cluster().run_for(100ms);
  abandoned.get_socket().input_age = 200ms;
  abandoned.send_login(make_login("TRADER"));
  abandoned.send_requests(make_buy(1, 1));
  get_cluster().run_for(50ms);
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

// The gateway never pauses, and a later heartbeat has replaced the login's timestamp.
TEST_F(LoginTest, OrderThatWaitedInTheAcceptQueueStaysDead) {
  get_cluster().run_for(2s);
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
  get_cluster().run_for(100ms);
  TestClient abandoned{get_cluster(), 0, {.connection_age = 300ms, .has_unread_input = true}};
  abandoned.get_socket().has_unread_input = false;
  abandoned.send_login(make_login("TRADER"));
  abandoned.send_requests(make_buy(1, 1));
  get_cluster().run_for(50ms);
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kRestatedQuery), ElementsAre("next 1"));
}

TEST_F(LoginTest, LoginThatFollowsALateAcceptKeepsItsOrder) {
  get_cluster().run_for(2s);
  start_session("TRADER", 1).disconnect();
  get_cluster().run_for(100ms);
  TestClient client{get_cluster(), 0, {.connection_age = 300ms}};
  client.send_login(make_login("TRADER"));
  client.send_requests(make_buy(1, 1));
  EXPECT_THAT(client.receive_packets(100ms), ElementsAre("login 1", "event S", "accepted 1 1"));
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
