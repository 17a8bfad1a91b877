#include "unit/gateway/login_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr std::uint64_t kRun = 7;
constexpr std::uint64_t kOtherRun = 8;

/// The parameter is the gateway of the login that competes with one at gateway 0.
class NumberedLoginTest : public LoginTest, public testing::WithParamInterface<std::uint16_t> {
 protected:
  TestClient start_numbered_session(const soup::NumberedLogin& numbering,
                                    std::uint16_t gateway_index = 0) {
    TestClient client = connect_client(make_numbered_login("TRADER", numbering), gateway_index);
    EXPECT_THAT(client.receive_packets(),
                ElementsAre(StartsWith("+grant=0,"), "login 1", "event S"));
    return client;
  }

  /// Expects that a login at gateway 0 gets no account, and leaves `owner` its own.
  void expect_refused(const soup::NumberedLogin& numbering, TestClient& owner) {
    EXPECT_THAT(connect_client(make_numbered_login("TRADER", numbering)).receive_packets(),
                ElementsAre("login 1", "event S", "Z", "closed"));
    EXPECT_THAT(owner.execute_requests(make_buy(++order_id_, 1)),
                ElementsAre(StartsWith("accepted")));
  }

 private:
  std::uint32_t order_id_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Gateways, NumberedLoginTest, testing::Values(0, 1));

TEST_P(NumberedLoginTest, GrantsNameTheEpochBeforeTheClientsConsecutiveLogins) {
  const auto log_in = [&](const soup::NumberedLogin& numbering) {
    return connect_client(make_numbered_login("BROKER", numbering), GetParam()).receive_packets();
  };
  EXPECT_THAT(log_in({kRun, 1}),
              ElementsAre(StartsWith("+grant=0,2,1,1,0,"), StartsWith("+grant=1,2,1,2,0,"),
                          "login 1", "event S"));
  EXPECT_THAT(log_in({kRun, 2, true}),
              ElementsAre(StartsWith("+grant=0,3,1,1,0,"), StartsWith("+grant=1,3,1,2,0,"),
                          "login 1", "event S"));
  start_session();
  EXPECT_THAT(log_in({kRun, 3}),
              ElementsAre(StartsWith("+grant=0,5,4,1,0,"), StartsWith("+grant=1,4,1,2,0,"),
                          "login 1", "event S"));
}

TEST_F(NumberedLoginTest, ReconnectLeavesAnAccountThatItLostBeforeTheGeneration) {
  genesis.owners = {{.account_id = kAccountId, .sequence = Sequence{5}, .run = kOtherRun}};
  const auto is_granted = [&](const soup::NumberedLogin& numbering, std::uint64_t sequence) {
    TestClient client{get_cluster(), 0};
    ByteBuffer packets;
    soup::append_login_request(packets, make_numbered_login("TRADER", numbering));
    soup::append_debug(packets, fmt::format("login_sequence={},{}", sequence, kAccountId));
    client.send_bytes(packets);
    return client.receive_packets().at(0).starts_with("+grant=");
  };
  EXPECT_FALSE(is_granted({kRun, 2, true}, 4));
  EXPECT_TRUE(is_granted({kOtherRun, 2, true}, 4));
  EXPECT_TRUE(is_granted({kRun, 3}, 4));
  EXPECT_TRUE(is_granted({kRun, 4, true}, 5));
}

TEST_F(NumberedLoginTest, LoginSequenceCoversOnlyTheListedAccounts) {
  genesis.owners = {{.account_id = kAccountId, .sequence = Sequence{5}, .run = kOtherRun}};
  const auto is_granted = [&](const soup::NumberedLogin& numbering, auto... texts) {
    TestClient client{get_cluster(), 0};
    ByteBuffer packets;
    soup::append_login_request(packets, make_numbered_login("TRADER", numbering));
    (soup::append_debug(packets, texts), ...);
    client.send_bytes(packets);
    return client.receive_packets().at(0).starts_with("+grant=");
  };
  EXPECT_FALSE(is_granted({kRun, 2, true}, "login_sequence=6,0,2"));
  EXPECT_FALSE(is_granted({kRun, 3, true}, "login_sequence=4,1"));
  EXPECT_FALSE(is_granted({kRun, 4, true}, "login_sequence=6"));
  EXPECT_FALSE(is_granted({kRun, 5, true}, "login_sequence=6,2", "login_sequence=4,1"));
  EXPECT_TRUE(is_granted({kOtherRun, 2, true}, "login_sequence=6,2"));
  EXPECT_TRUE(is_granted({kRun, 6}, "login_sequence=6,2"));
  EXPECT_TRUE(is_granted({kRun, 7, true}, "login_sequence=6,2,1"));
  EXPECT_TRUE(is_granted({kRun, 8, true}, "login_sequence=6,2", "login_sequence=6,1"));
}

TEST_P(NumberedLoginTest, LowerNumberNeverTakesTheAccount) {
  TestClient owner = start_numbered_session({kRun, 3}, GetParam());
  expect_refused({kRun, 2}, owner);
  expect_refused({kRun, 1, true}, owner);
}

TEST_P(NumberedLoginTest, OnlyATakeoverTakesTheAccountOfAnotherClient) {
  start_numbered_session({kRun, 1});
  TestClient plain_owner = start_session("TRADER", GetParam());
  expect_refused({kRun, 2, true}, plain_owner);
  plain_owner.execute_requests(make_cancel(1));
  TestClient owner = start_numbered_session({kOtherRun, 1}, GetParam());
  EXPECT_THAT(plain_owner.receive_packets(), ElementsAre("Z", "closed"));
  expect_refused({kRun, 3, true}, owner);
  EXPECT_THAT(connect_client(make_numbered_login("TRADER", {kRun, 4})).receive_packets(),
              testing::Contains(StartsWith("+grant=0,5,4,1,0,")));
  EXPECT_THAT(owner.receive_packets(), ElementsAre("Z", "closed"));
}

TEST_F(NumberedLoginTest, DelayedRequestWithALostCloseSparesTheClientsNextSession) {
  delay_acquire_requests();
  TestClient abandoned = connect_client(make_numbered_login("TRADER", {kRun, 1}));
  EXPECT_THAT(abandoned.receive_packets(300ms), IsEmpty());
  TestClient owner = start_numbered_session({kRun, 2}, 1);
  get_cluster().set_delay_filter({});
  EXPECT_THAT(abandoned.receive_packets(200ms), ElementsAre("login 1", "event S", "Z", "closed"));
  EXPECT_THAT(owner.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_P(NumberedLoginTest, LoginToAKilledAccountGetsAGrantAndEndsTheEarlierSession) {
  TestClient earlier = start_numbered_session({kRun, 1}, GetParam());
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient later = connect_client(make_numbered_login("TRADER", {kRun, 2, true}));
  EXPECT_THAT(later.receive_packets(),
              ElementsAre(StartsWith("+grant=0,3,1,1,0,"), "login 1", "event S"));
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(earlier.receive_packets(1100ms), ElementsAre("Z", "closed"));
  EXPECT_THAT(later.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(NumberedLoginTest, RunIsTheDefaultClientToken) {
  start_numbered_session({kRun, 1});
  TestClient client = start_numbered_session({kRun, 2, true});
  client.execute_requests(kRestatedQuery);
  EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().prior_epoch, Epoch{1});
}

TEST_F(NumberedLoginTest, GetsHeartbeatsWhileItsGrantsArePendingButNotBefore) {
  start_sequencer_outage();
  TestClient client = connect_client(make_numbered_login("TRADER", {kRun, 1}));
  EXPECT_THAT(client.receive_packets(300ms), IsEmpty());
  EXPECT_EQ(client.get_heartbeat_count(), 0);
  delay_acquire_requests();
  EXPECT_THAT(client.receive_packets(400ms), IsEmpty());
  EXPECT_GE(client.get_heartbeat_count(), 2);
}

TEST_F(NumberedLoginTest, ResumeGetsNoGrant) {
  TestClient first = start_numbered_session({kRun, 1});
  EXPECT_THAT(connect_client(make_resume(first.get_session_name())).receive_packets(),
              ElementsAre("login 2"));
}

TEST_F(NumberedLoginTest, RunOfZeroIsAnError) {
  EXPECT_THAT(connect_client(make_numbered_login("TRADER", {0, 1, true})).receive_packets(),
              ElementsAre("+the run of a numbered login must not be 0", "closed"));
}

TEST_F(NumberedLoginTest, EndOfSessionNamesADisabledLogin) {
  TestClient client = start_numbered_session({kRun, 1});
  Credential disabled = make_credential("TRADER");
  disabled.is_enabled = false;
  change_reference_data(EventType::kCredentialChanged, disabled);
  EXPECT_THAT(client.receive_packets(), ElementsAre("+login_disabled", "Z", "closed"));
}

const auto kSecondGrant = StartsWith("+grant=1,");

class SupersededAccountTest : public NumberedLoginTest {
 protected:
  /// Returns a client whose reconnect is refused for the first of its accounts only.
  TestClient send_superseded_login() {
    TestClient first = connect_client(make_numbered_login("BROKER", {kRun, 1}), GetParam());
    first.receive_packets();
    first.execute_requests(make_buy(1, 1));
    connect_client(make_login("TRADER"), GetParam()).receive_packets();
    TestClient broker = connect_client(make_numbered_login("BROKER", {kRun, 2, true}));
    broker.send_requests(ouch::CancelOrder{.order_id = OrderId{1}, .account_index = 1});
    return broker;
  }
};

INSTANTIATE_TEST_SUITE_P(Gateways, SupersededAccountTest, testing::Values(0, 1));

TEST_P(SupersededAccountTest, OrderLeavesTheSessionOpen) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(100ms), ElementsAre(kSecondGrant, "login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), make_buy(2, 1)),
              testing::Not(testing::Contains("closed")));
}

TEST_P(SupersededAccountTest, OrderAfterTheMoveIsRejected) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(100ms), ElementsAre(kSecondGrant, "login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(2, 1)), ElementsAre("rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, RestatedQueryReleasesNoRejectOfAResend) {
  TestClient broker = send_superseded_login();
  ASSERT_THAT(broker.receive_packets(250ms), ElementsAre(kSecondGrant, "login 1", "event S"));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), kRestatedQuery),
              testing::Not(testing::Contains("rejected 1 stale_epoch")));
}

TEST_P(SupersededAccountTest, RestatedQueryBehindTheLoginReleasesNoRejectOfAResend) {
  TestClient broker = send_superseded_login();
  broker.send_requests(make_buy(1, 1), make_buy(2, 1), kRestatedQuery);
  EXPECT_THAT(broker.receive_packets(250ms),
              ElementsAre(kSecondGrant, "login 1", "event S", StartsWith("next"),
                          "rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, ResendAfterARestatedQueryGetsNoReject) {
  TestClient broker = send_superseded_login();
  broker.send_requests(kRestatedQuery);
  ASSERT_THAT(broker.receive_packets(250ms),
              ElementsAre(kSecondGrant, "login 1", "event S", StartsWith("next")));
  EXPECT_THAT(broker.execute_requests(make_buy(1, 1), make_buy(2, 1)),
              ElementsAre("rejected 2 stale_epoch"));
}

TEST_P(SupersededAccountTest, OrderBehindTheLoginIsRejectedUnlessItIsAResend) {
  TestClient broker = send_superseded_login();
  broker.send_requests(make_buy(1, 1), make_buy(2, 1));
  EXPECT_THAT(broker.receive_packets(100ms),
              ElementsAre(kSecondGrant, "login 1", "event S", "rejected 2 stale_epoch"));
}

TEST_F(NumberedLoginTest, SupersededAccountRejectsNoOrderThatAnUnfencedEngineCanAccept) {
  connect_client(make_numbered_login("BROKER", {kRun, 1})).receive_packets();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway1 && destination.role == Role::kEngine;
  });
  start_session("TRADER", 1);
  TestClient broker = connect_client(make_numbered_login("BROKER", {kRun, 2, true}));
  broker.send_requests(make_buy(1, 1));
  EXPECT_THAT(broker.receive_packets(200ms), ElementsAre(kSecondGrant, "login 1", "event S"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(broker.receive_packets(200ms), ElementsAre("rejected 1 stale_epoch"));
}

}  // namespace
}  // namespace kestrel::gateway
