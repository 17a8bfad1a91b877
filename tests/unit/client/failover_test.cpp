#include "client_session_fixture.h"

namespace kestrel {
namespace {

using FailoverTest = ClientSessionFixture;
using enum soup::PacketType;

TEST_F(FailoverTest, MovesToNextGatewayAfterSilenceTimeout) {
  complete_login();
  receive_packet(kServerHeartbeat);
  EXPECT_EQ(session_.get_poll_deadline(), now_ + kConfig.silence_timeout);
  advance_time(kConfig.silence_timeout - 1ns);
  EXPECT_EQ(transport_.gateway_index, 0);
  advance_time(1ns);
  EXPECT_EQ(transport_.gateway_index, 1);
  EXPECT_TRUE(transport_.get_numbered_login().value().is_reconnect);
}

TEST_F(FailoverTest, LoginsOfOneGatewaySpreadOverAllOthers) {
  constexpr std::size_t kLoginsPerSurvivor = 100;
  for (const std::size_t gateway_count : {3, 5, 6, 24}) {
    std::vector<std::size_t> login_counts(gateway_count);
    for (std::size_t index = 0; index < kLoginsPerSurvivor * (gateway_count - 1); ++index) {
      const auto username = pad_text<Username>(fmt::format("U{:05}", index * gateway_count));
      ClientListener listener;
      ClientSession session{
          {.username = *username, .gateway_count = gateway_count}, transport_, listener};
      session.on_poll(now_);
      session.on_disconnect(now_);
      ++login_counts[session.get_gateway_index()];
    }
    EXPECT_EQ(login_counts.front(), 0);
    EXPECT_LT(std::ranges::max(login_counts), kLoginsPerSurvivor * 3 / 2) << gateway_count;
  }
}

TEST_F(FailoverTest, SendsHeartbeatEachInterval) {
  complete_login();
  transport_.packet_types.clear();
  now_ += kConfig.heartbeat_interval;
  receive_packet(kServerHeartbeat);
  receive_packet(kServerHeartbeat);
  EXPECT_THAT(transport_.packet_types, testing::ElementsAre(kClientHeartbeat));
}

TEST_F(FailoverTest, ResumesAfterDisconnectAndStartsNewSessionIfRejected) {
  complete_login();
  open_order();
  drop_connection();
  EXPECT_EQ(transport_.login->session_name, kSessionName);
  EXPECT_EQ(transport_.login->sequence_number, 3);
  receive_packet(kLoginRejected, "S");
  EXPECT_EQ(transport_.gateway_index, 0);
  EXPECT_TRUE(transport_.get_numbered_login().value().is_reconnect);
}

TEST_F(FailoverTest, WaitsRetryIntervalAfterEveryGatewayFails) {
  advance_time(0s);
  for (std::size_t index = 0; index < kConfig.gateway_count; ++index) {
    EXPECT_EQ(transport_.gateway_index, index);
    drop_connection();
  }
  EXPECT_EQ(transport_.gateway_index, std::nullopt);
  advance_time(kConfig.retry_interval);
  EXPECT_EQ(transport_.gateway_index, 0);
}

TEST_F(FailoverTest, TriesOneOtherGatewayEachRoundDuringAnOutage) {
  const std::vector<std::vector<std::size_t>> expected_rounds{{0, 1, 2}, {0, 1}, {0, 2}, {0, 1}};
  for (const std::vector<std::size_t>& expected_indexes : expected_rounds) {
    advance_time(std::max(session_.get_poll_deadline(), now_) - now_);
    for (const std::size_t expected_index : expected_indexes) {
      EXPECT_EQ(transport_.gateway_index, expected_index);
      drop_connection();
    }
    EXPECT_EQ(transport_.gateway_index, std::nullopt);
  }
}

TEST_F(FailoverTest, RetryDelayDoublesUpToEightIntervalsAndDiffersAmongClients) {
  std::set<Duration> first_delays;
  for (std::uint64_t run = 1; run <= 20; ++run) {
    ClientListener listener;
    ClientSession session{{.run = run}, transport_, listener};
    for (const int factor : {1, 2, 4, 8, 8}) {
      session.on_poll(now_);
      session.on_disconnect(now_);
      const Duration delay = session.get_poll_deadline() - now_;
      EXPECT_GT(delay, factor * kConfig.retry_interval / 2);
      EXPECT_LE(delay, factor * kConfig.retry_interval);
      if (factor == 1) {
        first_delays.insert(delay);
      }
      now_ += delay;
    }
  }
  EXPECT_GT(first_delays.size(), 15);
}

TEST_F(FailoverTest, SilenceTimeoutDoublesWithEachSilenceAndThenDecays) {
  for (const int factor : {1, 2, 4, 8}) {
    complete_login();
    receive_packet(kServerHeartbeat);
    const std::size_t gateway_index = session_.get_gateway_index();
    advance_time(factor * kConfig.silence_timeout - 1ns);
    EXPECT_EQ(session_.get_gateway_index(), gateway_index) << factor;
    advance_time(1ns);
    EXPECT_NE(session_.get_gateway_index(), gateway_index) << factor;
  }
  complete_login();
  now_ += 15s;
  receive_packet(kServerHeartbeat);
  EXPECT_EQ(session_.get_poll_deadline(), now_ + kConfig.silence_timeout);
}

TEST_F(FailoverTest, WaitsThreeAnnouncedHeartbeatIntervals) {
  complete_login();
  receive_packet(kDebug, "heartbeat_interval_ms=500");
  advance_time(1500ms - 1ns);
  EXPECT_EQ(transport_.gateway_index, 0);
  advance_time(1ns);
  EXPECT_EQ(transport_.gateway_index, 1);
}

TEST_F(FailoverTest, StopsOnRejectedCredentials) {
  advance_time(0s);
  receive_packet(kLoginRejected, "A");
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kNotAuthorized);
  EXPECT_EQ(session_.enter_order({}).error(), SubmitError::kStopped);
}

TEST_F(FailoverTest, ReconnectsAfterEndOfSessionOnlyOnRequest) {
  complete_login();
  receive_packet(kEndOfSession);
  advance_time(1h);
  EXPECT_EQ(transport_.gateway_index, std::nullopt);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
  start_move(2);
  EXPECT_EQ(transport_.gateway_index, 2);
  EXPECT_EQ(session_.get_stop_reason(), std::nullopt);
}

TEST_F(FailoverTest, MovesOnMalformedReport) {
  complete_login();
  receive_packet(kSequencedData, "A");
  EXPECT_EQ(transport_.gateway_index, 1);
}

TEST_F(FailoverTest, LogoutFollowsQueuedRequests) {
  complete_login();
  transport_.packet_types.clear();
  enter_order();
  session_.log_out();
  advance_time(0s);
  EXPECT_THAT(transport_.packet_types, testing::ElementsAre(kUnsequencedData, kLogoutRequest));
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kLoggedOut);
}

TEST_F(FailoverTest, LoginThatIsWrittenAtItsDeadlineGetsOneSilenceTimeout) {
  transport_.max_write_size = 0;
  advance_time(0s);
  transport_.max_write_size = SIZE_MAX;
  advance_time(kConfig.login_timeout);
  advance_time(kConfig.silence_timeout - 1ns);
  EXPECT_EQ(transport_.gateway_index, 0);
  EXPECT_TRUE(transport_.login);
  advance_time(1ns);
  EXPECT_EQ(transport_.gateway_index, 1);
}

TEST_F(FailoverTest, LoginThatCannotBeWrittenFailsAtLoginTimeout) {
  transport_.max_write_size = 0;
  advance_time(0s);
  advance_time(kConfig.login_timeout);
  EXPECT_EQ(transport_.gateway_index, 1);
}

}  // namespace
}  // namespace kestrel
