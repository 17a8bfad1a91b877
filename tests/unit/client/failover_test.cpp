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
  EXPECT_EQ(transport_.login->session_name, soup::kBlankSessionName);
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
  EXPECT_EQ(transport_.login->session_name, soup::kBlankSessionName);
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
    advance_time(kConfig.retry_interval);
    for (const std::size_t expected_index : expected_indexes) {
      EXPECT_EQ(transport_.gateway_index, expected_index);
      drop_connection();
    }
    EXPECT_EQ(transport_.gateway_index, std::nullopt);
  }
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

TEST_F(FailoverTest, ReclaimsAccountsOnceForEachAbandonedLogin) {
  advance_time(0s);
  advance_time(kConfig.login_timeout);
  complete_login();
  receive_packet(kEndOfSession);
  EXPECT_EQ(transport_.gateway_index, 1);
  accept_login();
  receive_packet(kEndOfSession);
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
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

TEST_F(FailoverTest, MovedAccountPreventsTheReturnUntilTheNextSession) {
  complete_login();
  EXPECT_TRUE(session_.can_move_without_loss());
  receive_report(ouch::Rejected{.reason = RejectReason::kStaleEpoch, .account_index = 1});
  EXPECT_FALSE(session_.can_move_without_loss());
  drop_connection();
  accept_login();
  ASSERT_TRUE(session_.are_all_accounts_ready());
  EXPECT_FALSE(session_.can_move_without_loss());
  start_move(1);
  receive_end_marker();
  EXPECT_TRUE(session_.can_move_without_loss());
}

TEST_F(FailoverTest, OnlyARequestedMoveTakesUnusedMovedAccountsBack) {
  complete_login();
  for (const std::uint8_t index : {255, 1}) {
    receive_report(ouch::Rejected{.reason = RejectReason::kStaleEpoch, .account_index = index});
  }
  advance_time(kConfig.silence_timeout);
  EXPECT_THAT(transport_.debug_texts,
              testing::ElementsAre("report_waits", "exclude_accounts=1,255"));
  session_.move_to_gateway(0);
  advance_time(0s);
  EXPECT_THAT(transport_.debug_texts, testing::ElementsAre("report_waits"));
}

/// A two-account session with cancel on disconnect. Its second account has moved with an open and
/// an unanswered order, and a failover that abandoned one login has reached Login Accepted.
class ExcludedAccountTest : public ClientSessionFixture {
 protected:
  static constexpr ouch::Rejected kMoveReport{.reason = RejectReason::kStaleEpoch,
                                              .account_index = 1};

  void SetUp() override {
    std::destroy_at(&session_);
    std::construct_at(&session_, ClientSessionConfig{.account_count = 2, .gateway_count = 3},
                      transport_, recorder_);
    accept_login();
    receive_marker(0, ouch::ExecutionCursor{});
    receive_marker(1, ouch::ExecutionCursor{});
    const OrderId order_id = session_.enter_order({.quantity = 100, .account_index = 1}).value();
    receive_report(ouch::Accepted{.order_id = order_id, .quantity = 100, .account_index = 1});
    ASSERT_TRUE(session_.enter_order({.quantity = 100, .account_index = 1}));
    receive_report(kMoveReport);
    advance_time(kConfig.silence_timeout);
    advance_time(kConfig.login_timeout);
    ASSERT_THAT(transport_.debug_texts, testing::Contains("exclude_accounts=1"));
    accept_login();
    receive_marker(0, ouch::ExecutionCursor{});
    take_events();
  }

  void receive_marker(std::uint8_t account_index,
                      const std::optional<ouch::ExecutionCursor>& cursor) {
    ouch::AccountQueryResponse marker{.next_order_id = OrderId{1}, .account_index = account_index};
    marker.execution_cursor = cursor;
    marker.has_cancel_on_disconnect = true;
    receive_report(marker);
  }
};

TEST_F(ExcludedAccountTest, RejectsStartNoSessionAndNoCancelIsPending) {
  receive_marker(1, std::nullopt);
  receive_report(kMoveReport);
  const OrderId order_id = session_.enter_order({.quantity = 100, .account_index = 1}).value();
  receive_report(ouch::Rejected{
      .order_id = order_id, .reason = RejectReason::kStaleEpoch, .account_index = 1});
  EXPECT_EQ(take_events(), (Events{"not_fenced", "rejected 0", "rejected 3"}));
  EXPECT_TRUE(session_.are_all_accounts_ready());
  EXPECT_FALSE(session_.has_pending_reductions());
}

TEST_F(ExcludedAccountTest, ResumeResendsNoneOfItsRequests) {
  receive_marker(1, std::nullopt);
  advance_time(kConfig.retry_interval);
  drop_connection();
  EXPECT_EQ(transport_.login->session_name, kSessionName);
  accept_login();
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(take_events(), (Events{"not_fenced", "ready", "not_fenced"}));
}

TEST_F(ExcludedAccountTest, MoveAppliesOnlyLaterMassCancelsToUnknownOrders) {
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  receive_report(ouch::AccountQueryResponse{.account_index = 1});  // No cancel on disconnect.
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1, .side_filter = Side::kBuy}));
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1, .side_filter = Side::kSell}));
  start_move(0);
  take_requests();
  for (const auto& [order_id, side] :
       {std::pair{OrderId{1}, Side::kBuy}, {OrderId{50}, Side::kBuy}, {OrderId{51}, Side::kSell}}) {
    receive_report(ouch::Accepted{.order_id = order_id,
                                  .side = side,
                                  .quantity = 100,
                                  .account_index = 1,
                                  .is_restated = true});
  }
  EXPECT_EQ(take_requests(),
            (Requests{ouch::CancelOrder{OrderId{1}, 0, 1}, ouch::CancelOrder{OrderId{51}, 0, 1}}));
}

TEST_F(ExcludedAccountTest, RejectedMassCancelIsPendingUntilTheMoveAndCancelsNothing) {
  receive_report(ouch::AccountQueryResponse{.account_index = 1});  // No cancel on disconnect.
  const OrderId order_id = session_.cancel_orders({.account_index = 1}).value();
  receive_report(ouch::Rejected{
      .order_id = order_id, .reason = RejectReason::kStaleEpoch, .account_index = 1});
  EXPECT_TRUE(session_.has_pending_reductions());
  start_move(0);
  take_requests();
  receive_report(ouch::Accepted{
      .order_id = OrderId{1}, .quantity = 100, .account_index = 1, .is_restated = true});
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_FALSE(session_.has_pending_reductions());
}

/// A two-account session whose second account has moved, and has had no new session since.
class MovedAccountTest : public ExcludedAccountTest {
 protected:
  void SetUp() override {
    std::destroy_at(&session_);
    std::construct_at(&session_, ClientSessionConfig{.account_count = 2}, transport_, recorder_);
    accept_login();
    receive_marker(0, ouch::ExecutionCursor{});
    receive_marker(1, ouch::ExecutionCursor{});
    receive_report(kMoveReport);
    advance_time(kConfig.retry_interval);
  }

  void expect_cancel_in_new_session() {
    EXPECT_TRUE(session_.has_pending_reductions());
    accept_login();
    take_requests();
    receive_report(ouch::Accepted{
        .order_id = OrderId{50}, .quantity = 100, .account_index = 1, .is_restated = true});
    EXPECT_EQ(take_requests(), (Requests{ouch::CancelOrder{OrderId{50}, 0, 1}}));
  }
};

TEST_F(MovedAccountTest, MassCancelAfterARequestedMoveAppliesToTheNewSession) {
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  expect_cancel_in_new_session();
}

TEST_F(MovedAccountTest, MassCancelAfterARequestedMoveOutlastsAResume) {
  drop_connection();
  ByteBuffer packet;
  soup::append_login_accepted(packet, {kSessionName, transport_.login.value().sequence_number});
  session_.move_to_gateway(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  session_.on_data(packet, now_);
  ASSERT_TRUE(session_.are_all_accounts_ready());
  expect_cancel_in_new_session();
}

TEST_F(MovedAccountTest, MassCancelOfAnIncompleteTakeoverOutlastsAnotherMove) {
  start_move(0);
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  receive_marker(0, ouch::ExecutionCursor{});
  receive_marker(1, std::nullopt);
  receive_report(kMoveReport);
  session_.move_to_gateway(0);
  expect_cancel_in_new_session();
}

TEST_F(MovedAccountTest, DeferredMassCancelStaysPendingAfterAResume) {
  drop_connection();
  ASSERT_TRUE(session_.cancel_orders({.account_index = 1}));
  accept_login();
  ASSERT_TRUE(session_.are_all_accounts_ready());
  EXPECT_TRUE(session_.has_pending_reductions());
}

TEST_F(ExcludedAccountTest, AccountThatTheGatewayTookIsNoLongerExcluded) {
  receive_marker(1, ouch::ExecutionCursor{});
  advance_time(kConfig.silence_timeout);
  EXPECT_THAT(transport_.debug_texts, testing::ElementsAre("report_waits"));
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
