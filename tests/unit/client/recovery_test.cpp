#include "client_session_fixture.h"

namespace kestrel {
namespace {

using RecoveryTest = ClientSessionFixture;

TEST_F(RecoveryTest, FirstLoginRequestsNoExecutionsAndAdoptsNextOrderId) {
  accept_login();
  EXPECT_EQ(take_requests(),
            (Requests{ouch::AccountQuery{.is_restated = true, .reports_breaks = true}}));
  restate_order(OrderId{5}, 100);
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{8},
                                            .execution_cursor = ouch::ExecutionCursor{}});
  EXPECT_EQ(take_events(), (Events{"resolved 5 open 100/0", "ready"}));
  EXPECT_EQ(enter_order(), OrderId{8});
}

TEST_F(RecoveryTest, DeliversMissedExecutionsThenResolutionsThenLiveReports) {
  complete_login({3, 4});
  const OrderId open_id = open_order();
  receive_execution(open_id, 10);
  const OrderId executed_id = enter_order();
  enter_order();
  take_events();

  start_move(1);
  EXPECT_EQ(take_requests(),
            (Requests{ouch::AccountQuery{
                .is_restated = true, .execution_cursor = {{3, 5}}, .reports_breaks = true}}));
  restate_order(open_id, 70);
  receive_execution(open_id, 5);
  receive_execution(open_id, 20, true);
  receive_execution(executed_id, 100, true);
  EXPECT_EQ(take_events(), Events{});
  receive_end_marker({3, 7});
  EXPECT_EQ(take_events(), (Events{"executed 1 x20", "executed 2 x100", "resolved 1 open 70/30",
                                   "resolved 2 executed 0/100", "resolved 3 not_live 0/0",
                                   "executed 1 x5", "ready"}));
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{3, 8}));
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_EQ(enter_order(), OrderId{4});
}

TEST_F(RecoveryTest, InterruptedRestatementLeavesCursorUnchanged) {
  complete_login({0, 4});
  const OrderId order_id = open_order();
  start_move(1);
  receive_execution(order_id, 20, true);
  receive_execution(order_id, 5);
  advance_time(kConfig.retry_interval);
  drop_connection();
  EXPECT_TRUE(transport_.get_numbered_login());
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{0, 4}));
  EXPECT_EQ(take_events(), Events{});
}

TEST_F(RecoveryTest, SendsPendingCancelBeforeEndMarker) {
  complete_login();
  const OrderId order_id = open_order();
  advance_time(kConfig.silence_timeout);
  ASSERT_TRUE(session_.cancel_order({order_id}));
  accept_login();
  take_requests();
  restate_order(order_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
}

TEST_F(RecoveryTest, ResendsModifyUntilItHasTakenEffect) {
  complete_login();
  const OrderId order_id = session_.enter_order({.side = Side::kSell, .quantity = 100}).value();
  EXPECT_EQ(session_.modify_order({order_id, Side::kBuy, 60}).error(), SubmitError::kInvalidSide);
  const ouch::ModifyOrder modify{order_id, Side::kSellShort, 60};
  ASSERT_TRUE(session_.modify_order(modify));
  start_move(1);
  take_requests();
  restate_order(order_id, 100, Side::kSell);
  EXPECT_EQ(take_requests(), Requests{modify});
  receive_report(ouch::Modified{.order_id = order_id, .side = Side::kSellShort, .quantity = 60});
  receive_end_marker();
  EXPECT_EQ(take_events(), (Events{"resolved 1 open 100/0", "modified 1", "ready"}));
  EXPECT_EQ(session_.get_orders(0).count_unanswered_requests(), 0);
}

TEST_F(RecoveryTest, OwnPauseIsNotTheSilenceOfTheGateway) {
  complete_login();
  advance_time(17s);
  EXPECT_TRUE(session_.is_account_ready(0));
  advance_time(17s);
  EXPECT_FALSE(session_.is_account_ready(0));
}

TEST_F(RecoveryTest, MassCancelCoversOrdersRestatedBeforeAndAfterIt) {
  accept_login();
  take_requests();
  restate_order(OrderId{1}, 100);
  EXPECT_EQ(session_.cancel_orders({.side_filter = Side::kBuy}).value(), OrderId{});
  restate_order(OrderId{2}, 100, Side::kSell);
  restate_order(OrderId{3}, 100);
  EXPECT_EQ(take_requests(),
            (Requests{ouch::CancelOrder{OrderId{1}}, ouch::CancelOrder{OrderId{3}}}));
}

TEST_F(RecoveryTest, CompletesAcknowledgedMassCancelAfterMove) {
  complete_login();
  const OrderId order_id = open_order();
  receive_report(ouch::MassCancelResponse{.order_id = session_.cancel_orders({}).value()});
  const OrderId later_id = open_order();
  start_move(1);
  take_requests();
  restate_order(order_id, 100);
  restate_order(later_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
}

TEST_F(RecoveryTest, StopsIfTheLoginLacksAnAccount) {
  accept_login();
  receive_report(ouch::Rejected{.reason = RejectReason::kAccountNotAuthorized});
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kNotAuthorized);
}

TEST_F(RecoveryTest, ReportsUnavailableHistory) {
  session_.set_execution_cursor(0, {1});
  accept_login();
  receive_report(
      ouch::AccountQueryResponse{.is_history_unavailable = true, .execution_cursor = {{9}}});
  EXPECT_EQ(take_events(), Events{"history_unavailable"});
  EXPECT_EQ(session_.get_execution_cursor(0), ouch::ExecutionCursor{9});
}

TEST_F(RecoveryTest, UnfencedAccountDropsCancelOfUndeliveredRestatement) {
  accept_login();
  restate_order(OrderId{5}, 100);
  receive_report(ouch::AccountQueryResponse{});
  receive_report(ouch::Canceled{.order_id = OrderId{5}, .quantity = 100});
  EXPECT_EQ(take_events(), Events{"not_fenced"});
}

TEST_F(RecoveryTest, UnfencedAccountDoesNotTakeALateRestatementForAnAnswer) {
  accept_login();
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{1}});
  const OrderId order_id = enter_order();
  restate_order(order_id, 100);
  receive_report(ouch::Rejected{.order_id = order_id, .reason = RejectReason::kStaleEpoch});
  EXPECT_EQ(take_events(), (Events{"not_fenced", "rejected 1"}));
  EXPECT_EQ(session_.get_order_count(0), 0);
}

TEST_F(RecoveryTest, UnfencedAccountResolvesOrdersOnlyAfterATakeover) {
  complete_login({0, 4});
  open_order();
  start_move(1);
  receive_report(ouch::AccountQueryResponse{});
  EXPECT_EQ(take_events(), Events{"not_fenced"});
  EXPECT_EQ(session_.get_execution_cursor(0), (ouch::ExecutionCursor{0, 4}));

  run_other_client();
  start_move(1);
  restate_order(OrderId{2}, 100);
  receive_end_marker({0, 4});
  EXPECT_EQ(take_events(), (Events{"resolved 1 not_live 0/0", "resolved 2 open 100/0", "ready"}));
}

TEST_F(RecoveryTest, SendsReductionsThatRecoveryCallbacksSubmit) {
  const std::pair<std::function<bool()>, ouch::Request> test_cases[] = {
      {[&] { return session_.cancel_order({OrderId{1}}).has_value(); },
       ouch::CancelOrder{OrderId{1}}},
      {[&] { return session_.modify_order({OrderId{2}, Side::kSellShort, 5}).has_value(); },
       ouch::ModifyOrder{OrderId{2}, Side::kSellShort, 5}},
      {[&] { return session_.cancel_orders({}).has_value(); }, ouch::CancelOrder{OrderId{3}}}};
  session_.set_execution_cursor(0, {});
  std::uint32_t order_id = 0;
  for (const auto& [submit_reduction, expected_request] : test_cases) {
    start_move(1);
    restate_order(OrderId{++order_id}, 90, Side::kSell);
    receive_execution(OrderId{order_id}, 10, true);
    take_requests();
    recorder_.on_recovery_event = [&] { submit_reduction(); };
    receive_end_marker();
    EXPECT_EQ(take_requests(), Requests{expected_request});
  }
}

TEST_F(RecoveryTest, DeferredMassCancelOutlastsAMarkerWithoutCursorAndSparesLaterOrders) {
  ASSERT_TRUE(session_.cancel_orders({}));
  accept_login();
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{2}});
  const OrderId later_id = enter_order();
  start_move(1);
  take_requests();
  restate_order(OrderId{1}, 100);
  restate_order(later_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{OrderId{1}}});
}

TEST_F(RecoveryTest, CancelStaysPendingAfterAMarkerWithoutCursor) {
  complete_login();
  open_order();
  ASSERT_TRUE(session_.cancel_order({OrderId{1}}));
  start_move(1);
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{2}});
  EXPECT_TRUE(session_.has_pending_reductions());
}

TEST_F(RecoveryTest, OrderOfAnInterruptedRestatementIsResolvedOnlyIfRestatedAgain) {
  session_.set_execution_cursor(0, {});
  accept_login();
  restate_order(OrderId{1}, 70);
  restate_order(OrderId{2}, 100);
  ASSERT_TRUE(session_.cancel_order({OrderId{2}}));
  start_move(1);
  take_requests();
  restate_order(OrderId{2}, 100);
  receive_execution(OrderId{1}, 30, true);
  receive_execution(OrderId{1}, 70, true);
  receive_end_marker({0, 2});
  EXPECT_EQ(take_events(),
            (Events{"executed 1 x30", "executed 1 x70", "resolved 2 open 100/0", "ready"}));
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{OrderId{2}}});
}

TEST_F(RecoveryTest, CursorInsideOnExecutedFollowsTheGenerations) {
  constexpr std::uint64_t kFirstBase = get_generation_base(1);
  constexpr std::uint64_t kSecondBase = get_generation_base(2);
  struct TestCase {
    // Of each match number, and its index among the kept generations.
    std::vector<std::pair<std::uint8_t, std::uint8_t>> generations;
    std::vector<std::uint64_t> expected_counts;
  };
  const TestCase test_cases[] = {
      {{{0, 0}, {1, 1}, {2, 2}, {2, 2}}, {5, kFirstBase + 1, kSecondBase + 1, kSecondBase + 2}},
      {{{0, 0}, {7, 1}, {7, 1}}, {5, kFirstBase + 1, kFirstBase + 2}},
      {{{5, 1}, {7, 2}}, {kFirstBase + 1, kSecondBase + 1}}};
  std::vector<std::uint64_t> counts;
  recorder_.on_recovery_event = [&] { counts.push_back(session_.get_execution_cursor(0)->at(0)); };
  for (const auto& [generations, expected_counts] : test_cases) {
    session_.set_execution_cursor(0, {4});
    start_move(1);
    for (const auto& [generation, cursor_generation] : generations) {
      receive_report(
          ouch::Executed{.match_number = MatchNumber{get_generation_base(generation) + 9},
                         .is_restated = true,
                         .cursor_generation = cursor_generation});
    }
    receive_end_marker({expected_counts.back()});
    EXPECT_EQ(std::exchange(counts, {}), expected_counts);
  }
}

TEST_F(RecoveryTest, CursorInsideOnExecutedCountsTheExecutionsThatAreNotRetained) {
  std::vector<std::uint64_t> counts;
  recorder_.on_recovery_event = [&] { counts.push_back(session_.get_execution_cursor(0)->at(0)); };
  session_.set_execution_cursor(0, {4});
  start_move(1);
  for (int count = 0; count < 3; ++count) {
    receive_report(ouch::Executed{.is_restated = true});
  }
  receive_report(
      ouch::AccountQueryResponse{.is_history_unavailable = true, .execution_cursor = {{20}}});
  EXPECT_THAT(counts, testing::ElementsAre(18, 19, 20));
}

TEST_F(RecoveryTest, ClosedOrderIsNotResolvedAsNotLiveWithoutHistory) {
  complete_login();
  open_order();
  start_move(1);
  receive_report(
      ouch::AccountQueryResponse{.is_history_unavailable = true, .execution_cursor = {{9}}});
  EXPECT_EQ(take_events(), (Events{"resolved 1 unknown 0/0", "history_unavailable"}));
}

/// A sell order is open, and its change to a short sale is unanswered.
class SideChangeTest : public RecoveryTest {
 protected:
  static constexpr OrderId kOrderId{1};
  static constexpr ouch::ModifyOrder kChange{kOrderId, Side::kSellShort, 100};
  static constexpr ouch::ModifyOrder kRevert{kOrderId, Side::kSell, 100};

  void SetUp() override {
    complete_login();
    ASSERT_TRUE(session_.enter_order({.side = Side::kSell, .quantity = 100}));
    receive_report(ouch::Accepted{.order_id = kOrderId, .quantity = 100});
    ASSERT_TRUE(session_.modify_order(kChange));
  }

  /// Expects a pending reduction before each Modified, and none after the last.
  void answer_modifies(std::initializer_list<Side> sides) {
    for (const Side side : sides) {
      EXPECT_TRUE(session_.has_pending_reductions());
      receive_report(ouch::Modified{.order_id = kOrderId, .side = side, .quantity = 100});
    }
    EXPECT_FALSE(session_.has_pending_reductions());
  }

  void revert_and_reconnect() {
    ASSERT_TRUE(session_.modify_order(kRevert));
    drop_connection();
    accept_login();
    take_requests();
  }
};

TEST_F(SideChangeTest, EachChangeIsPendingUntilItsAnswer) {
  for (const ouch::ModifyOrder& modify : {kRevert, kRevert, kChange, kRevert}) {
    ASSERT_TRUE(session_.modify_order(modify));
  }
  answer_modifies({Side::kSellShort, Side::kSell, Side::kSellShort, Side::kSell});
}

TEST_F(SideChangeTest, OneAnswerCompletesTwoMergedChanges) {
  ASSERT_TRUE(session_.modify_order({kOrderId, Side::kSellShortExempt, 100}));
  answer_modifies({Side::kSellShortExempt});
}

TEST_F(SideChangeTest, LostRevertIsResent) {
  revert_and_reconnect();
  restate_order(kOrderId, 100, Side::kSellShort);
  EXPECT_EQ(take_requests(), Requests{kRevert});
  EXPECT_TRUE(session_.has_pending_reductions());
  receive_end_marker();
  answer_modifies({Side::kSell});
}

TEST_F(SideChangeTest, NothingIsPendingIfBothChangesWereLost) {
  revert_and_reconnect();
  restate_order(kOrderId, 100, Side::kSell);
  receive_end_marker();
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_FALSE(session_.has_pending_reductions());
}

TEST_F(SideChangeTest, ChangesDuringARecoveryStayPendingAfterIt) {
  start_move(1);
  restate_order(kOrderId, 100, Side::kSell);
  ASSERT_TRUE(session_.modify_order(kRevert));
  receive_end_marker();
  answer_modifies({Side::kSellShort, Side::kSell});
}

TEST_F(SideChangeTest, ResumeResendsAModifyThatRevertsAnUnansweredOne) {
  drop_connection();
  ASSERT_TRUE(session_.modify_order(kRevert));
  EXPECT_TRUE(session_.has_pending_reductions());
  accept_login();
  EXPECT_EQ(take_requests(), (Requests{kChange, kRevert}));
  answer_modifies({Side::kSellShort, Side::kSell});
}

TEST_F(SideChangeTest, RevertAfterAnInterruptedRestatementIsPending) {
  start_move(1);
  restate_order(kOrderId, 100, Side::kSellShort);
  drop_connection();
  ASSERT_TRUE(session_.modify_order(kRevert));
  EXPECT_TRUE(session_.has_pending_reductions());
  accept_login();
  take_requests();
  restate_order(kOrderId, 100, Side::kSellShort);
  EXPECT_EQ(take_requests(), Requests{kRevert});
  receive_end_marker();
  answer_modifies({Side::kSell});
}

TEST_F(SideChangeTest, AnsweredModifyIsNotResent) {
  answer_modifies({Side::kSellShort});
  start_move(1);
  take_requests();
  restate_order(kOrderId, 100, Side::kSellShortExempt);
  receive_end_marker();
  EXPECT_EQ(take_requests(), Requests{});
  EXPECT_FALSE(session_.has_pending_reductions());
}

TEST_F(SideChangeTest, ModifyThatARestatementConfirmedIsNotResent) {
  for (const Side side : {Side::kSellShort, Side::kSellShortExempt}) {
    start_move(1);
    take_requests();
    restate_order(kOrderId, 100, side);
    receive_end_marker();
    EXPECT_EQ(take_requests(), Requests{});
  }
}

TEST_F(SideChangeTest, UndefinedSideIsRefused) {
  const SubmitResult<> result = session_.modify_order({kOrderId, Side{'X'}, 100});
  ASSERT_FALSE(result);
  EXPECT_EQ(result.error(), SubmitError::kInvalidSide);
  answer_modifies({Side::kSellShort});
}

TEST_F(RecoveryTest, CancelAppliesOnlyToARestatedOrderWithTheSameReference) {
  complete_login();
  for (const OrderId order_id : {enter_order(), enter_order(), enter_order()}) {
    receive_report(ouch::Accepted{.order_id = order_id, .quantity = 100, .order_reference = 7});
  }
  const OrderId replace_id =
      session_.replace_order({.original_order_id = OrderId{3}, .quantity = 100}).value();
  receive_report(ouch::Replaced{.original_order_id = OrderId{3},
                                .order_id = replace_id,
                                .quantity = 100,
                                .order_reference = 8});
  ASSERT_TRUE(session_.cancel_orders({}));
  receive_report(ouch::MassCancelResponse{.order_id = OrderId{5}});
  start_move(1);
  take_requests();
  take_events();
  for (const auto& [order_id, reference] : {std::pair{1U, 7U}, {2U, 9U}, {4U, 9U}}) {
    receive_report(ouch::Accepted{.order_id = OrderId{order_id},
                                  .quantity = 100,
                                  .order_reference = reference,
                                  .is_restated = true});
  }
  receive_end_marker();
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{OrderId{1}}});
  EXPECT_EQ(take_events(),
            (Events{"resolved 1 open 100/0", "resolved 2 not_live 0/0", "resolved 2 open 100/0",
                    "resolved 4 not_live 0/0", "resolved 4 open 100/0", "ready"}));
}

TEST_F(RecoveryTest, OrderIdsLeaveNoGapThatTheGatewayRejects) {
  complete_login();
  constexpr OrderId kFirstDenseId{4'000'000'001};
  EXPECT_FALSE(session_.enter_order({.order_id = OrderId{4'000'000'002}}));
  EXPECT_TRUE(session_.enter_order({.order_id = kFirstDenseId}));
  start_move(1);
  receive_end_marker();
  EXPECT_EQ(enter_order(), kFirstDenseId);
}

TEST_F(RecoveryTest, NewSessionCompletesCancelOnDisconnect) {
  accept_login();
  receive_report(ouch::AccountQueryResponse{.execution_cursor = ouch::ExecutionCursor{},
                                            .has_cancel_on_disconnect = true});
  const OrderId order_id = open_order();
  advance_time(kConfig.silence_timeout);
  accept_login();
  take_requests();
  restate_order(order_id, 100);
  EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
}

TEST_F(RecoveryTest, MassCancelIsNotResentAcrossAPendingSideChange) {
  complete_login();
  const OrderId order_id = session_.enter_order({.side = Side::kSell, .quantity = 100}).value();
  receive_report(ouch::Accepted{.order_id = order_id, .quantity = 100});
  ASSERT_TRUE(session_.cancel_orders({.side_filter = Side::kSellShort}));
  const ouch::ModifyOrder modify{order_id, Side::kSellShort, 100};
  ASSERT_TRUE(session_.modify_order(modify));
  drop_connection();
  EXPECT_TRUE(transport_.get_numbered_login());
  accept_login();
  take_requests();
  restate_order(order_id, 100, Side::kSell);
  EXPECT_EQ(take_requests(), Requests{modify});
}

TEST_F(RecoveryTest, StopsOnceEveryAccountThatItUsesHasMoved) {
  complete_login();
  receive_report(ouch::Rejected{.reason = RejectReason::kStaleEpoch});
  EXPECT_EQ(session_.get_stop_reason(), ClientStopReason::kSessionEnded);
}

TEST_F(RecoveryTest, NewSessionRequestsTheReportOfMoves) {
  accept_login();
  session_.flush();
  EXPECT_EQ(transport_.packet_types.back(), soup::PacketType::kDebug);
}

TEST_F(RecoveryTest, UnfencedAccountDoesNotReuseTheIdOfAProvisionalOrder) {
  accept_login();
  restate_order(OrderId{5}, 100);
  receive_report(ouch::AccountQueryResponse{.next_order_id = OrderId{5}});
  EXPECT_EQ(enter_order(), OrderId{6});
}

TEST_F(RecoveryTest, LoginThatNoOtherGatewayAcceptsKeepsTheSessionResumable) {
  complete_login();
  drop_connection();
  do {
    advance_time(kConfig.retry_interval);
  } while (transport_.gateway_index == 0);
  while (transport_.gateway_index != 0) {
    advance_time(kConfig.retry_interval);
  }
  EXPECT_EQ(transport_.login->session_name, kSessionName);
}

TEST_F(RecoveryTest, CancelOfALostReplaceAppliesToTheOriginalOrder) {
  complete_login();
  for (const bool is_canceled_during_recovery : {false, true}) {
    const OrderId order_id = open_order();
    const OrderId replace_id = session_.replace_order({order_id, OrderId{}, 50}).value();
    ASSERT_TRUE(is_canceled_during_recovery || session_.cancel_order({replace_id}));
    start_move(1);
    take_requests();
    restate_order(order_id, 100);
    ASSERT_TRUE(!is_canceled_during_recovery || session_.cancel_order({replace_id}));
    EXPECT_EQ(take_requests(), Requests{ouch::CancelOrder{order_id}});
    receive_end_marker();
    EXPECT_TRUE(session_.has_pending_reductions());
    receive_report(ouch::Canceled{.order_id = order_id, .quantity = 100});
    EXPECT_FALSE(session_.has_pending_reductions());
  }
}

TEST_F(RecoveryTest, OnlyAFullCancelOfARejectedReplaceChainAppliesToTheOriginalOrder) {
  complete_login();
  for (const Quantity quantity : {10, 0}) {
    const OrderId order_id = open_order();
    const OrderId first_id = session_.replace_order({order_id, OrderId{}, 50}).value();
    const OrderId last_id = session_.replace_order({first_id, OrderId{}, 60}).value();
    take_requests();
    const ouch::CancelOrder cancel{last_id, quantity};
    ASSERT_TRUE(session_.cancel_order(cancel));
    EXPECT_EQ(take_requests(), Requests{cancel});
    receive_report(ouch::Rejected{.order_id = first_id});
    EXPECT_EQ(take_requests(), quantity == 0 ? Requests{ouch::CancelOrder{order_id}} : Requests{});
    EXPECT_EQ(session_.has_pending_reductions(), quantity == 0);
  }
}

TEST_F(RecoveryTest, CancelOfAFailedReplaceAppliesToTheOriginalOrderUntilItsResolution) {
  complete_login();
  for (const bool is_lost : {false, true}) {
    for (const bool is_resolved : {false, true}) {
      const OrderId order_id = open_order();
      const OrderId first_id = session_.replace_order({order_id, OrderId{}, 50}).value();
      const OrderId second_id = session_.replace_order({first_id, OrderId{}, 60}).value();
      const OrderId last_id = session_.replace_order({second_id, OrderId{}, 70}).value();
      const std::string trigger_event =
          fmt::format("resolved {} not_live 0/0", is_resolved ? last_id : second_id);
      recorder_.on_recovery_event = [=, this] {
        if (recorder_.events.back() == trigger_event) {
          EXPECT_EQ(session_.cancel_order({last_id}).has_value(), !is_lost || !is_resolved);
        }
      };
      if (is_lost) {
        start_move(1);
        restate_order(order_id, 100);
        receive_end_marker();
      } else {
        receive_report(ouch::Rejected{.order_id = first_id});
      }
      EXPECT_EQ(std::ranges::count(take_requests(), ouch::Request{ouch::CancelOrder{order_id}}),
                is_resolved ? 0 : 1);
      EXPECT_EQ(session_.has_pending_reductions(), !is_resolved);
      receive_report(ouch::Canceled{.order_id = order_id, .quantity = 100});
    }
  }
}

TEST_F(RecoveryTest, ExceptionFromACallbackDiscardsNoReport) {
  complete_login();
  const OrderId order_id = open_order();
  recorder_.on_recovery_event = [] { throw std::runtime_error{"callback failed"}; };
  ByteBuffer packets;
  for (const Quantity quantity : {1, 2}) {
    ouch::append_packet(packets, ouch::Executed{.order_id = order_id, .quantity = quantity});
  }
  EXPECT_THROW(session_.on_data(packets, now_), std::runtime_error);
  EXPECT_EQ(take_events(), (Events{"executed 1 x1", "executed 1 x2"}));
  EXPECT_EQ(session_.get_execution_cursor(0), ouch::ExecutionCursor{2});

  start_move(1);
  restate_order(order_id, 94);
  receive_execution(order_id, 3, /*is_restated=*/true);
  EXPECT_THROW(receive_end_marker({2, 1}), std::runtime_error);
  EXPECT_EQ(take_events(), (Events{"executed 1 x3", "resolved 1 open 94/6", "ready"}));
}

}  // namespace
}  // namespace kestrel
