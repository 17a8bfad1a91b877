#include "client_session_fixture.h"

namespace kestrel {
namespace {

using enum soup::PacketType;

class LoginTest : public ClientSessionFixture {
 protected:
  /// Returns the kind and the number of the current login.
  [[nodiscard]] std::string get_login_name() const {
    const soup::NumberedLogin login = transport_.get_numbered_login().value();
    return fmt::format("{}{}", login.is_reconnect ? 'R' : 'T', login.number);
  }

  /// Abandons a numbered login at each other gateway, and then resumes the first session.
  void resume_after_abandoned_logins() {
    complete_login();
    advance_time(kConfig.silence_timeout);
    drop_connection();
    drop_connection();
    advance_time(kConfig.retry_interval);
    ASSERT_EQ(transport_.login->session_name, kSessionName);
    accept_login();
  }
};

TEST_F(LoginTest, TakesOverOnlyAtTheStartAndOnRequestUntilALoginIsAccepted) {
  advance_time(0s);
  const std::uint64_t run = transport_.get_numbered_login().value().run;
  EXPECT_EQ(get_login_name(), "T1");
  drop_connection();
  EXPECT_EQ(get_login_name(), "T2");
  complete_login();
  advance_time(kConfig.silence_timeout);
  EXPECT_EQ(get_login_name(), "R3");
  complete_login();
  session_.return_to_gateway(0);
  advance_time(0s);
  EXPECT_EQ(get_login_name(), "R4");
  session_.move_to_gateway(1);
  advance_time(0s);
  drop_connection();
  EXPECT_EQ(get_login_name(), "T6");
  accept_login();
  drop_connection();
  EXPECT_EQ(get_login_name(), "R7");
  EXPECT_EQ(transport_.get_numbered_login().value().run, run);
}

TEST_F(LoginTest, EachObjectHasItsOwnRunUnlessOneIsConfigured) {
  std::set<std::uint64_t> runs{0};
  for (const std::uint64_t run : {0, 0, 7}) {
    transport_.close();
    recreate_session({.run = run});
    advance_time(0s);
    EXPECT_TRUE(runs.insert(transport_.get_numbered_login().value().run).second);
  }
  EXPECT_TRUE(runs.contains(7));
}

TEST_F(LoginTest, AnswerToAnEarlierLoginDoesNotEndARequestedTakeover) {
  complete_login();
  advance_time(kConfig.silence_timeout);
  session_.move_to_gateway(0);
  receive_login_answer();
  advance_time(0s);
  EXPECT_EQ(get_login_name(), "T3");
}

TEST_F(LoginTest, EndOfAnEarlierSessionDoesNotEndARequestedTakeover) {
  complete_login();
  session_.move_to_gateway(1);
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), std::nullopt);
  EXPECT_EQ(get_login_name(), "T2");
}

TEST_F(LoginTest, GrantIsKnownAtLoginAccepted) {
  run_other_client();
  accept_login();
  EXPECT_EQ(session_.get_grant(0), (soup::Grant{0, Epoch{2}, Epoch{1}}));
}

TEST_F(LoginTest, StopsIfOnlyAnUnusedAccountIsGranted) {
  complete_login();
  advance_time(kConfig.silence_timeout);
  refused_indexes_ = {0};
  accept_login();
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(LoginTest, HeartbeatsExtendTheLoginTimeout) {
  advance_time(0s);
  const Duration interval = kConfig.silence_timeout / 2;
  for (Duration elapsed{}; elapsed < 2 * kConfig.login_timeout; elapsed += interval) {
    advance_time(interval);
    receive_packet(kServerHeartbeat);
  }
  EXPECT_EQ(get_login_name(), "T1");
  advance_time(kConfig.silence_timeout);
  EXPECT_EQ(get_login_name(), "T2");
}

TEST_F(LoginTest, GrantOfAnAbandonedLoginDoesNotCount) {
  advance_time(0s);
  receive_packet(kDebug, "grant=0,1,0");
  drop_connection();
  refused_indexes_ = {0};
  accept_login();
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(LoginTest, MalformedGrantCausesAFailover) {
  advance_time(0s);
  receive_packet(kDebug, "grant=0,1");
  EXPECT_EQ(transport_.gateway_index, 1);
}

TEST_F(LoginTest, EndOfSessionStopsANewestSessionDespiteAbandonedLogins) {
  advance_time(0s);
  advance_time(kConfig.login_timeout);
  complete_login();
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(LoginTest, SessionThatIsOlderThanAnAbandonedLoginReconnectsOnceAfterItsEnd) {
  resume_after_abandoned_logins();
  receive_packet(kEndOfSession);
  ASSERT_EQ(session_.get_stop_reason(), std::nullopt);
  EXPECT_EQ(get_login_name(), "R4");
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(LoginTest, SessionThatIsOlderThanAnAbandonedLoginReconnectsAfterAStaleEpoch) {
  for (const bool is_move_report : {false, true}) {
    transport_.close();
    recreate_session(kConfig);
    resume_after_abandoned_logins();
    receive_report(ouch::Rejected{.order_id = is_move_report ? OrderId{} : enter_order(),
                                  .reason = RejectReason::kStaleEpoch});
    advance_time(0s);
    ASSERT_EQ(session_.get_stop_reason(), std::nullopt);
    EXPECT_EQ(get_login_name(), "R4");
  }
}

TEST_F(LoginTest, DisabledLoginIsNotReportedAsATakeover) {
  complete_login();
  receive_packet(kDebug, soup::kLoginDisabledText);
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kLoginDisabled);
  start_move(0);
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(LoginTest, StopsIfNoGatewayThatAnswersSupportsNumberedLogins) {
  advance_time(0s);
  receive_packet(kLoginRejected, "S");
  drop_connection();
  EXPECT_EQ(transport_.gateway_index, 2);
  receive_packet(kLoginRejected, "S");
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kUnsupportedCluster);
}

}  // namespace
}  // namespace kestrel
