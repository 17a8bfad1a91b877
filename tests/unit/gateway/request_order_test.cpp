#include <gtest/gtest-spi.h>

#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

using testing::Contains;

ouch::ModifyOrder make_modify(std::uint32_t order_id, Side side, Quantity quantity) {
  return {OrderId{order_id}, side, quantity};
}

ouch::MassCancel make_mass_cancel(std::uint32_t order_id, std::optional<Side> side = std::nullopt) {
  return {.order_id = OrderId{order_id}, .side_filter = side};
}

ouch::EnterOrder make_immediate_buy(std::uint32_t order_id, Quantity quantity) {
  ouch::EnterOrder order = make_buy(order_id, quantity);
  order.time_in_force = TimeInForce::kImmediateOrCancel;
  return order;
}

class RequestOrderTest : public GatewayTest {
 protected:
  void delay_engine(std::uint16_t engine_index) {
    get_cluster().set_delay_filter(select_engine_requests(kGateway0, engine_index));
  }

  Packets release_engine(TestClient& client, Duration duration = 20ms) {
    get_cluster().set_delay_filter({});
    return client.receive_packets(duration);
  }

  /// Delays engine 0, and gives it a backlog of another account.
  void overload_engine() {
    TestClient flooder = start_session("LARGE");
    delay_engine(0);
    for (std::uint32_t order_id = 1; order_id <= 10'000; ++order_id) {
      flooder.send_requests(make_buy(order_id, 1, 90));
    }
    get_cluster().run_for(2 * config.gateway.overload_timeout);
  }

  /// Starts a session at gateway 0 whose requests precede its fence replies.
  TestClient start_login() { return connect_client(make_login("TRADER")); }
};

TEST_F(RequestOrderTest, ReductionWaitsForAHeldOrderThatCrossesItsOrder) {
  genesis.accounts[0].balance = Money{2000};
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 10), make_buy(2, 10, 100, kEngine1Symbol));
  EXPECT_THAT(
      client.execute_requests(make_cancel(2), make_buy(3, 10), make_cancel(1, 1)),
      ElementsAre("canceled 2 10 U", "accepted 3 10", "executed 1 10@100", "executed 3 10@100"));
}

class HeldOrderCountTest : public RequestOrderTest, public testing::WithParamInterface<int> {};

// ConflictIndex scans a short queue, and indexes a long one.
TEST_P(HeldOrderCountTest, OnlyReductionsWithoutAConflictOvertake) {
  genesis.accounts[0].balance = Money{2000};
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 5), make_buy(2, 10, 100, kEngine1Symbol), make_buy(3, 1, 90),
                          make_sell(4, 1, 102));
  delay_engine(1);
  client.send_requests(make_cancel(2), make_buy(5, 10));
  for (int index = 0; index < GetParam(); ++index) {
    client.send_requests(make_buy(6 + index, 1, 90));
  }
  EXPECT_THAT(
      client.execute_requests(make_cancel(4), make_cancel(1), make_cancel(5), make_cancel(3)),
      ElementsAre("canceled 4 1 U", "canceled 3 1 U"));
  EXPECT_THAT(release_engine(client),
              testing::IsSupersetOf({"executed 1 5@100", "canceled 5 5 U"}));
}

INSTANTIATE_TEST_SUITE_P(Counts, HeldOrderCountTest, testing::Values(0, 15, 16, 17));

TEST_F(RequestOrderTest, ReplaceDoesNotTakeThePriorityOfAHeldOrder) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
  client.execute_requests(make_cancel(2), make_buy(3, 5), make_replace(1, 4, 4));
  start_session("LARGE").execute_requests(make_sell(1, 1));
  EXPECT_THAT(client.receive_packets(), ElementsAre("executed 3 1@100"));
}

TEST_F(RequestOrderTest, LaterCancelDoesNotFundAnEarlierOrder) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 9, 100, kEngine1Symbol));
  delay_engine(0);
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), make_buy(3, 1), make_cancel(1)),
              ElementsAre("canceled 1 9 U"));
  EXPECT_THAT(release_engine(client),
              ElementsAre("accepted 2 1", "rejected 3 insufficient_balance"));
}

/// Order 1 rests at engine 0 with 4 of the limit's 5 shares, and a request is pending at engine 1.
class PositionLimitOrderTest : public RequestOrderTest {
 protected:
  TestClient start_limited_session() {
    genesis.accounts[0].balance = Money{10'000};
    change_reference_data(EventType::kPositionLimitSet,
                          PositionLimit{.account_id = kAccountId, .max_long = 5});
    TestClient client = start_session();
    EXPECT_THAT(client.execute_requests(make_buy(1, 4), make_sell(2, 1, 110)),
                ElementsAre("accepted 1 4", "accepted 2 1"));
    delay_engine(1);
    client.execute_requests(make_buy(3, 1, 100, kEngine1Symbol));
    return client;
  }
};

TEST_F(PositionLimitOrderTest, RejectDoesNotWaitForAnotherEngine) {
  TestClient client = start_limited_session();
  EXPECT_THAT(client.execute_requests(make_buy(4, 2), make_buy(5, 1)),
              ElementsAre("rejected 4 position_limit", "accepted 5 1"));
}

TEST_F(PositionLimitOrderTest, LaterCancelDoesNotAdmitAnEarlierOrder) {
  TestClient client = start_limited_session();
  EXPECT_THAT(client.execute_requests(make_buy(4, 5, 100, kEngine1Symbol), make_buy(5, 2),
                                      make_cancel(1), make_cancel(2)),
              ElementsAre("canceled 1 4 U", "canceled 2 1 U"));
  EXPECT_THAT(release_engine(client), ElementsAre("accepted 3 1", "rejected 4 position_limit",
                                                  "rejected 5 position_limit"));
  EXPECT_THAT(client.execute_requests(make_buy(6, 5), make_buy(7, 1)),
              ElementsAre("accepted 6 5", "rejected 7 position_limit"));
}

TEST_F(PositionLimitOrderTest, LaterMassCancelDoesNotAdmitAnEarlierOrder) {
  TestClient client = start_limited_session();
  client.execute_requests(make_buy(4, 5, 100, kEngine1Symbol), make_buy(5, 2),
                          make_mass_cancel(6, Side::kBuy));
  EXPECT_THAT(release_engine(client), Contains("rejected 5 position_limit"));
}

/// The parameter is whether the limit precedes a login, instead of arriving during the session.
class UncountedPositionOrderTest : public RequestOrderTest,
                                   public testing::WithParamInterface<bool> {};

TEST_P(UncountedPositionOrderTest, LaterCancelDoesNotAdmitAnEarlierOrder) {
  TestClient first_client = start_session();
  first_client.execute_requests(make_buy(1, 5));
  delay_engine(1);
  execute_admin_request(make_event(EventType::kPositionLimitSet, kNoAccount,
                                   PositionLimit{.account_id = kAccountId, .max_long = 5}));
  TestClient client = GetParam() ? start_login() : std::move(first_client);
  EXPECT_THAT(client.execute_requests(make_buy(2, 5), make_cancel(1)), Contains("canceled 1 5 U"));
  EXPECT_THAT(release_engine(client), Contains("rejected 2 position_limit"));
  EXPECT_THAT(client.execute_requests(make_buy(3, 5), make_buy(4, 1)),
              ElementsAre("accepted 3 5", "rejected 4 position_limit"));
}

INSTANTIATE_TEST_SUITE_P(Logins, UncountedPositionOrderTest, testing::Bool());

TEST_F(RequestOrderTest, RenewalRefusesNoOrderOfAnOldQueueThatAdvances) {
  constexpr std::uint32_t kOrderCount = 4000;
  config.gateway.login_timeout = 20ms;
  TestClient client = start_session();
  for (std::uint32_t order_id = 1; order_id <= kOrderCount; ++order_id) {
    client.send_requests(make_buy(order_id, 10), make_cancel(order_id));
  }
  Packets packets = client.receive_packets(2 * config.gateway.login_timeout);
  change_reference_data(EventType::kPositionLimitSet,
                        PositionLimit{.account_id = kAccountId, .max_long = 100});
  std::ranges::copy(client.receive_packets(0ms), std::back_inserter(packets));
  ASSERT_LT(packets.size(), 2 * kOrderCount) << "the queue has ended before the renewal";
  std::ranges::copy(client.receive_packets(3s), std::back_inserter(packets));
  EXPECT_EQ(packets.back(), fmt::format("canceled {} 10 U", kOrderCount));
  EXPECT_EQ(get_metric("gateway_hold_expiries_total"), 0);
}

TEST_F(RequestOrderTest, CancelWaitsForAHeldReplaceOfItsOrder) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
  EXPECT_THAT(client.execute_requests(make_cancel(2), make_replace(1, 3, 10), make_cancel(1)),
              ElementsAre("canceled 2 5 U", "replaced 1>3 10"));
}

TEST_F(RequestOrderTest, CancelOfALiveOrderDoesNotWaitOutALogin) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1));
  delay_engine(1);
  TestClient client = start_login();
  client.execute_requests(ouch::AccountQuery{.is_restated = true});
  client.send_requests(make_replace(1, 3, 2), make_cancel(1), make_replace(2, 4, 2),
                       make_mass_cancel(5), make_buy(6, 1), make_cancel(6));
  EXPECT_THAT(client.receive_packets(310ms),
              ElementsAre("rejected 3 unavailable", "rejected 4 unavailable", "canceled 1 1 U",
                          "canceled 2 1 U"));
  EXPECT_THAT(release_engine(client),
              UnorderedElementsAre("mass canceled 5", "next 7", "accepted 6 1", "canceled 6 1 U"));
}

TEST_F(RequestOrderTest, LeaderChangeDuringALoginRefusesNoOrder) {
  start_session().execute_requests(make_buy(1, 1));
  delay_engine(1);
  TestClient client = start_login();
  client.execute_requests(ouch::AccountQuery{.is_restated = true});
  client.send_requests(make_buy(2, 1), make_replace(1, 3, 2), make_cancel(1));
  EXPECT_THAT(client.receive_packets(2 * config.replication.leader_timeout), IsEmpty());
  EXPECT_THAT(release_engine(client),
              UnorderedElementsAre(StartsWith("next"), "accepted 2 1", "replaced 1>3 2"));
}

/// The Replace 1>3 waits for a release from engine 1, which is slow but not stalled.
class HeldReplaceTest : public RequestOrderTest {
 protected:
  TestClient hold_replace() {
    TestClient client = start_session();
    client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
    delay_engine(1);
    client.send_requests(make_cancel(2), make_replace(1, 3, 10));
    return client;
  }
};

/// Expected to fail: cancel-behind-replace in journal/bugs.
TEST_F(HeldReplaceTest, KnownBugCancelsOfBothOrdersDoNotWaitForIt) {
  TestClient client = hold_replace();
  const Packets packets = client.execute_requests(make_cancel(3), make_cancel(1));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, Contains(StartsWith("canceled"))), "Actual: {}");
}

/// Expected to fail: cancel-behind-replace in journal/bugs.
TEST_F(HeldReplaceTest, KnownBugMassCancelDoesNotWaitForIt) {
  TestClient client = hold_replace();
  const Packets packets = client.execute_requests(make_mass_cancel(4));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(packets, Contains(StartsWith("canceled"))), "Actual: {}");
}

TEST_F(RequestOrderTest, CancelOfAReplacementThatBlocksAnotherCancelEndsItsChain) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 3, 90), make_buy(2, 5, 100, kEngine1Symbol),
                          make_sell(3, 1, 100));
  delay_engine(1);
  client.send_requests(make_cancel(2), make_replace(1, 4, 8), make_cancel(4), make_cancel(3));
  EXPECT_THAT(client.receive_packets(120ms), IsEmpty());
  EXPECT_THAT(release_engine(client),
              testing::AllOf(Contains("replaced 1>4 8"), Contains(StartsWith("canceled 4"))));
}

TEST_F(HeldReplaceTest, ReplaceWhoseChainStaysOpenIsNotRefused) {
  TestClient client = hold_replace();
  client.send_requests(make_replace(3, 4, 9), make_cancel(3), make_cancel(1));
  EXPECT_THAT(client.receive_packets(120ms), IsEmpty());
  EXPECT_THAT(release_engine(client),
              ElementsAre("canceled 2 5 U", "replaced 1>3 10", "replaced 3>4 9"));
}

TEST_F(RequestOrderTest, CancelOfALiveOrderDoesNotWaitOutAGap) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  get_cluster().run_for(config.stream.silence_timeout);
  client.send_requests(make_sell(2, 1), make_cancel(1), make_buy(3, 1));
  EXPECT_THAT(client.receive_packets(60ms), ElementsAre("rejected 2 stream_gap", "canceled 1 1 U"));
}

/// Order 1 is a live buy at engine 0, and a gap holds order 2, which no reduction concerns.
class BlockedReductionTest : public RequestOrderTest {
 protected:
  TestClient start_gap() {
    config.gateway.gap_timeout = 1s;
    TestClient client = start_session();
    client.execute_requests(make_buy(1, 1));
    get_cluster().set_drop_filter(select_stream(kGateway0));
    get_cluster().run_for(config.stream.silence_timeout);
    client.send_requests(make_buy(2, 1, 100, kEngine1Symbol));
    return client;
  }

  Packets end_gap(TestClient& client) {
    get_cluster().set_drop_filter({});
    return client.receive_packets(100ms);
  }
};

TEST_F(BlockedReductionTest, ExpiresOnlyTheOrdersThatCrossOrReplaceItsOrder) {
  TestClient client = start_gap();
  client.send_requests(make_sell(3, 1), make_sell(4, 1, 102), make_replace(1, 5, 2),
                       make_buy(6, 1, 90), make_cancel(1), make_sell(7, 1));
  EXPECT_THAT(client.receive_packets(60ms), ElementsAre("canceled 1 1 U"));
  EXPECT_THAT(client.receive_packets(200ms), IsEmpty());
  EXPECT_THAT(end_gap(client),
              UnorderedElementsAre("accepted 2 1", "rejected 3 stream_gap", "accepted 4 1",
                                   "rejected 5 stream_gap", "accepted 6 1", "accepted 7 1"));
}

TEST_F(BlockedReductionTest, ExpiresNoOrderThatOnlySharesItsPositionLimit) {
  config.gateway.gap_timeout = 1s;
  change_reference_data(EventType::kPositionLimitSet,
                        PositionLimit{.account_id = kAccountId, .max_long = 5});
  TestClient client = start_gap();
  client.send_requests(make_buy(3, 1, 90), make_sell(4, 1, 102), make_cancel(1));
  EXPECT_THAT(client.receive_packets(60ms), ElementsAre("canceled 1 1 U"));
  EXPECT_THAT(end_gap(client),
              UnorderedElementsAre("accepted 2 1", "accepted 3 1", "accepted 4 1"));
}

TEST_F(BlockedReductionTest, MassCancelExpiresOnlyTheOrdersOfItsInstrument) {
  TestClient client = start_gap();
  client.send_requests(make_buy(3, 1),
                       ouch::MassCancel{.order_id = OrderId{4}, .symbol = kEngine0Symbol});
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("canceled 1 1 U"));
  EXPECT_THAT(end_gap(client),
              UnorderedElementsAre("accepted 2 1", "rejected 3 stream_gap", "mass canceled 4"));
}

TEST_F(RequestOrderTest, CancelOfALiveOrderDoesNotWaitOutAStalledEngine) {
  config.gateway.hold_timeout = 3s;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
  delay_engine(1);
  client.send_requests(make_cancel(2), make_replace(1, 3, 10), make_cancel(1));
  EXPECT_THAT(client.receive_packets(300ms),
              ElementsAre("rejected 3 unavailable", "canceled 1 5 U"));
}

TEST_F(RequestOrderTest, MassCancelBehindOneForAnotherSellSideDoesNotWaitOutAGap) {
  TestClient client = start_session();
  ouch::EnterOrder short_sell = make_sell(2, 1);
  short_sell.side = Side::kSellShort;
  client.execute_requests(make_sell(1, 1), short_sell);
  get_cluster().set_drop_filter(select_stream(kGateway0));
  get_cluster().run_for(config.stream.silence_timeout);
  client.send_requests(make_buy(3, 1, 90), make_mass_cancel(4, Side::kSell),
                       make_mass_cancel(5, Side::kSellShort));
  EXPECT_THAT(client.receive_packets(60ms), Contains("canceled 2 1 U"));
}

TEST_F(RequestOrderTest, LeaderChangeIsNoStall) {
  config.gateway.hold_timeout = 3s;
  config.replication.leader_timeout = 400ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 9), make_buy(2, 1));
  delay_engine(0);
  client.send_requests(make_cancel(1), make_buy(3, 9), make_replace(2, 4, 1, 98), make_cancel(2));
  EXPECT_THAT(client.receive_packets(500ms), IsEmpty());
  EXPECT_THAT(release_engine(client),
              ElementsAre("canceled 1 9 U", "accepted 3 9", "replaced 2>4 1"));
}

TEST_F(RequestOrderTest, MassCancelAtAStalledEngineDelaysNoReplaceAtAnother) {
  config.gateway.hold_timeout = 3s;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 90, kEngine1Symbol), make_sell(2, 9));
  delay_engine(1);
  client.send_requests(make_mass_cancel(3, Side::kBuy), make_replace(2, 4, 9, 98));
  EXPECT_THAT(client.receive_packets(300ms), ElementsAre("replaced 2>4 9"));
}

TEST_F(RequestOrderTest, WithdrawalOfWhatALaterCancelReleasedLeavesAHeldOrderItsShare) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
  delay_engine(1);
  client.execute_requests(make_cancel(2), make_buy(3, 5), make_cancel(1));
  const RequestId request_id = get_cluster().send_admin_request(
      make_event(EventType::kWithdrawal, kAccountId, Transfer{.amount = Money{500}}));
  client.receive_packets();
  EXPECT_THAT(release_engine(client), ElementsAre("canceled 2 5 U", "accepted 3 5"));
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
}

TEST_F(RequestOrderTest, ModifyDoesNotOvertakeAMassCancel) {
  EXPECT_THAT(
      start_login().execute_requests(make_sell(1, 1), make_mass_cancel(2, Side::kSell),
                                     make_modify(1, Side::kSellShort, 1)),
      ElementsAre("login 1", "event S", "accepted 1 1", "canceled 1 1 U", "mass canceled 2"));
}

TEST_F(RequestOrderTest, ModifyDuringALoginIsAppliedOnce) {
  start_session().execute_requests(make_sell(1, 1));
  delay_engine(1);
  TestClient client = start_login();
  client.execute_requests(make_modify(1, Side::kSellShort, 1));
  EXPECT_THAT(client.execute_requests(make_modify(1, Side::kSellShortExempt, 1)),
              ElementsAre("modified 1 E 1"));
  EXPECT_THAT(release_engine(client), IsEmpty());
}

TEST_F(RequestOrderTest, MassCancelWithAUsedOrInvalidIdCancelsNothing) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  delay_engine(1);
  TestClient client = start_login();
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{.is_restated = true}, make_mass_cancel(2),
                                      make_mass_cancel(4'200'000'000)),
              ElementsAre("login 1", "event S", "open 1 1"));
  EXPECT_THAT(release_engine(client),
              UnorderedElementsAre("open 2 1", "rejected 4200000000 invalid_order_id", "next 3"));
}

TEST_F(RequestOrderTest, ResentMassCancelDoesNotSelectAnOrderThatWasModifiedAfterIt) {
  const auto send_requests = [](TestClient client) {
    return client.execute_requests(make_mass_cancel(2, Side::kSellShort),
                                   make_modify(1, Side::kSellShort, 1));
  };
  TestClient first = start_session();
  first.execute_requests(make_sell(1, 1));
  send_requests(first);
  EXPECT_THAT(send_requests(start_login()), Contains(StartsWith("canceled")).Times(0));
}

TEST_F(RequestOrderTest, IgnoredReplaceLeavesItsIdAndTheLowerOnesFree) {
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_immediate_buy(1, 1), make_replace(1, 100, 1),
                                      make_buy(2, 1), make_buy(100, 2), make_cancel(100)),
              ElementsAre("accepted 1 1", "canceled 1 1 I", "accepted 2 1", "accepted 100 2",
                          "canceled 100 2 U"));
}

TEST_F(RequestOrderTest, TimedOutReuseOfAnIgnoredReplacesIdIsRejectedOnce) {
  config.gateway.hold_timeout = 50ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  delay_engine(0);
  const ouch::EnterOrder order = make_buy(4, 1, 100, kEngine1Symbol);
  client.send_requests(make_immediate_buy(2, 1), make_replace(2, 4, 1), make_mass_cancel(3), order,
                       order);
  EXPECT_THAT(client.receive_packets(200ms), IsEmpty());
  EXPECT_THAT(client.execute_requests(make_replace(1, 5, 2)), ElementsAre("replaced 1>5 2"));
  EXPECT_THAT(release_engine(client),
              ElementsAre("accepted 2 1", "canceled 2 1 I", "rejected 3 unavailable",
                          "rejected 4 unavailable"));
  EXPECT_THAT(client.execute_requests(order), IsEmpty());
}

TEST_F(RequestOrderTest, TimedOutResendOfAReplaceGetsNoReject) {
  config.gateway.hold_timeout = 50ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  delay_engine(0);
  client.send_requests(make_immediate_buy(2, 1), make_replace(2, 3, 1), make_replace(1, 4, 2),
                       make_replace(2, 3, 1), make_replace(1, 4, 2));
  EXPECT_THAT(client.receive_packets(200ms), IsEmpty());
  EXPECT_THAT(release_engine(client),
              ElementsAre("accepted 2 1", "canceled 2 1 I", "replaced 1>4 2"));
}

TEST_F(RequestOrderTest, RejectOfAReusedReplaceIdPrecedesTheStartOfDay) {
  TestClient client = start_session();
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && destination == kGateway0;
  });
  client.execute_requests(make_immediate_buy(1, 1), make_replace(1, 2, 1), make_buy(2, 1));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_THAT(release_engine(client), ElementsAre("event E", "accepted 1 1", "canceled 1 1 I",
                                                  "rejected 2 market_closed", "event S"));
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(RequestOrderTest, TooManyRejectsThatWaitForAReplaceEndTheSession) {
  config.gateway.hold_timeout = 50ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  delay_engine(0);
  client.send_requests(make_replace(1, 5000, 2));
  for (std::uint32_t order_id = 2; order_id < 2000; ++order_id) {
    client.send_requests(make_buy(order_id, 1));
  }
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("closed"));
}

TEST_F(RequestOrderTest, CancelReachesTheReuseOfACanceledAndIgnoredReplacementId) {
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_immediate_buy(1, 1), make_replace(1, 2, 1),
                                      make_cancel(2), make_buy(2, 3), make_cancel(2)),
              ElementsAre("accepted 1 1", "canceled 1 1 I", "accepted 2 3", "canceled 2 3 U"));
}

TEST_F(RequestOrderTest, AnswerToTheCancelOfAnIgnoredReplaceDoesNotAnswerTheReuseOfItsId) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  client.send_requests(make_immediate_buy(2, 1), make_replace(2, 3, 2));
  get_cluster().run_for(100us);
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway0 && destination.role == Role::kEngine;
  });
  client.execute_requests(make_cancel(3), make_replace(1, 3, 4));
  delay_engine(1);
  client.receive_packets();
  EXPECT_THAT(release_engine(client), ElementsAre("replaced 1>3 4"));
  EXPECT_THAT(client.execute_requests(make_buy(3, 1), make_cancel(3)),
              ElementsAre("canceled 3 4 U"));
}

TEST_F(RequestOrderTest, SellReservesWhatAnEarlierCancelReleases) {
  start_session("LARGE").execute_requests(make_buy(1, 10));
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1, 100, kEngine1Symbol));
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_sell(2, 10, 90)),
              ElementsAre("canceled 1 1 U", "accepted 2 10", "executed 2 10@100"));
}

TEST_F(RequestOrderTest, SellDoesNotWaitForTheReleasesOfAStalledEngine) {
  TestClient client = start_session();
  delay_engine(1);
  client.send_requests(make_buy(1, 1, 100, kEngine1Symbol), make_sell(2, 9));
  EXPECT_THAT(client.receive_packets(300ms), ElementsAre("accepted 2 9"));
  EXPECT_THAT(client.execute_requests(make_cancel(2), make_sell(3, 9)),
              ElementsAre("canceled 2 9 U", "accepted 3 9"));
}

TEST_F(RequestOrderTest, ReplaceReservesTheSurplusOfItsUnansweredOriginal) {
  genesis.accounts[0].balance = Money{10'000};
  start_session("LARGE").execute_requests(make_buy(1, 50, 98));
  EXPECT_THAT(start_session().execute_requests(make_sell(1, 100, 98), make_replace(1, 2, 102, 96)),
              ElementsAre("accepted 1 100", "executed 1 50@98", "replaced 1>2 52"));
}

TEST_F(RequestOrderTest, OrderWaitsForTheSurplusOfASellInACallThatTheStreamHasYetToShow) {
  config.stream.silence_timeout = 1h;
  TestClient client = start_session();
  get_cluster().set_drop_filter(select_stream(kGateway0));
  change_reference_data(EventType::kTradingAction,
                        TradingAction{.kind = TradingAction::Kind::kCall});
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind) {
    return source.role == Role::kEngine && destination == kGateway0;
  });
  EXPECT_THAT(client.execute_requests(make_sell(1, 9, 90)), IsEmpty());
  client.send_requests(make_cancel(1), make_buy(2, 10));
  delay_engine(0);
  EXPECT_THAT(client.receive_packets(), ElementsAre("accepted 1 9"));
  EXPECT_THAT(release_engine(client), ElementsAre("canceled 1 9 U", "accepted 2 10"));
}

TEST_F(RequestOrderTest, SellWithoutItsSurplusIsNotReplacedInACallThatTheStreamHasYetToShow) {
  config.stream.silence_timeout = 1h;
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 10, 90));
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_reference_data(EventType::kTradingAction,
                        TradingAction{.kind = TradingAction::Kind::kCall});
  start_session("LARGE", 1).execute_requests(make_buy(1, 10, 100));
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 10, 90)),
              ElementsAre("rejected 2 stale_control"));
  release_engine(client);
  EXPECT_THAT(client.execute_requests(make_replace(1, 3, 10, 100)), ElementsAre("replaced 1>3 10"));
  change_reference_data(EventType::kTradingAction,
                        TradingAction{.kind = TradingAction::Kind::kUncross});
  EXPECT_THAT(client.receive_packets(), ElementsAre("executed 3 10@100"));
}

TEST_F(RequestOrderTest, ReplaceThatRacesTheEndOfAnAuctionIsRefusedOnlyAtTheLimitAndTemporarily) {
  TestClient client = start_session();
  TestClient large_client = start_session("LARGE");
  change_reference_data(EventType::kTradingAction,
                        TradingAction{.kind = TradingAction::Kind::kCall});
  client.execute_requests(make_sell(1, 9, 90));
  large_client.execute_requests(make_sell(1, 9, 90));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind) {
    return source.role == Role::kEngine && destination == kGateway0;
  });
  change_reference_data(EventType::kTradingAction,
                        TradingAction{.kind = TradingAction::Kind::kUncross});
  client.execute_requests(make_replace(1, 2, 9, 92));
  large_client.execute_requests(make_replace(1, 2, 9, 92));
  EXPECT_THAT(release_engine(large_client), ElementsAre("replaced 1>2 9"));
  EXPECT_THAT(client.execute_requests(make_replace(1, 3, 9, 92)),
              ElementsAre("rejected 2 stale_control", "replaced 1>3 9"));
}

TEST_F(RequestOrderTest, OrderWaitsForASelfTradeCancel) {
  genesis.accounts[0].limits.self_trade_prevention = SelfTradePrevention::kCancelOldest;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 7));
  EXPECT_THAT(client.execute_requests(make_sell(2, 1), make_buy(3, 7, 100, kEngine1Symbol)),
              ElementsAre("accepted 2 1", "canceled 1 7 Q", "accepted 3 7"));
  EXPECT_THAT(client.execute_requests(make_replace(2, 4, 30)),
              ElementsAre("rejected 4 insufficient_balance"));
}

TEST_F(RequestOrderTest, ReplaceThatCannotFitIsRejectedAtOnceAfterASelfTradeCancel) {
  genesis.accounts[0].limits.self_trade_prevention = SelfTradePrevention::kCancelOldest;
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 1), make_buy(2, 1));
  EXPECT_THAT(client.execute_requests(make_replace(2, 3, 30)),
              ElementsAre("rejected 3 insufficient_balance"));
}

TEST_F(RequestOrderTest, OverloadKeepsReductionsAheadOfLaterOrders) {
  genesis.accounts[0].balance = Money{10'000};
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 10));
  overload_engine();
  client.execute_requests(make_cancel(1, 9), make_modify(1, Side::kSellShort, 3), make_buy(2, 9));
  EXPECT_THAT(release_engine(client, 300ms),
              ElementsAre("canceled 1 1 U", "modified 1 T 3", "accepted 2 9", "executed 1 3@100",
                          "executed 2 3@100"));
}

TEST_F(RequestOrderTest, OrderIsRefusedWhileItsAccountHasMergedReductions) {
  genesis.accounts[0].balance = Money{1'000'000};
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 1000));
  overload_engine();
  for (Quantity quantity = 999; quantity > 0; --quantity) {
    client.send_requests(make_cancel(1, quantity));
  }
  EXPECT_THAT(client.execute_requests(make_buy(2, 9)), ElementsAre("rejected 2 overloaded"));
  EXPECT_LT(release_engine(client, 300ms).size(), 200);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000000 reserved 100 filled 0"));
}

TEST_F(RequestOrderTest, NoReplacementSurvivesAnEarlierMassCancelInAnOverload) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 5), make_buy(2, 5, 100, kEngine1Symbol));
  overload_engine();
  client.execute_requests(make_cancel(2), make_cancel(1, 4), make_buy(3, 5, 100, kEngine1Symbol),
                          make_buy(4, 1), make_mass_cancel(5), make_replace(3, 6, 4));
  release_engine(client, 300ms);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 0"));
}

class AtomicMassCancelTest : public RequestOrderTest {
 protected:
  /// Returns the highest count among the replicas of engine 0.
  std::uint64_t count_engine_requests() {
    std::uint64_t request_count = 0;
    for (auto& [node_id, process] : get_cluster().get_processes()) {
      if (node_id.role == Role::kEngine && node_id.index == 0) {
        request_count = std::max(request_count, process.metrics.get_value("engine_requests_total"));
      }
    }
    return request_count;
  }
};

TEST_F(AtomicMassCancelTest, IsOneRequestDuringALogin) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1), make_buy(3, 1),
                                   make_buy(4, 1, 100, kEngine1Symbol));
  delay_engine(1);
  TestClient client = start_login();
  client.send_requests(make_mass_cancel(5));
  EXPECT_THAT(client.receive_packets(300ms), Contains("canceled 3 1 U"));
  EXPECT_EQ(count_engine_requests(), 4);
  EXPECT_THAT(release_engine(client, 300ms),
              ElementsAre(testing::_, "canceled 4 1 U", "mass canceled 5"));
  EXPECT_EQ(count_engine_requests(), 4);
}

TEST_F(AtomicMassCancelTest, IsOneRequestAtAnOverloadedEngineHoweverOftenItIsRepeated) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_buy(2, 1), make_buy(3, 1));
  overload_engine();
  const std::uint64_t flood_count = get_metric("gateway_orders_approved_total") - 3;
  for (std::uint32_t order_id = 4; order_id < 100; ++order_id) {
    client.send_requests(make_mass_cancel(order_id));
  }
  client.receive_packets();
  EXPECT_THAT(release_engine(client, 300ms),
              ElementsAre("canceled 1 1 U", "canceled 2 1 U", "canceled 3 1 U", "mass canceled 4"));
  EXPECT_EQ(count_engine_requests(), flood_count + 4);
}

TEST_F(AtomicMassCancelTest, IsOneRequestForOrdersOfADayThatTheStreamHasNotReached) {
  start_session("LARGE", 1);
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway1 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  TestClient client = connect_client(make_login("TRADER"), 1);
  client.execute_requests(ouch::AccountQuery{.is_restated = true});
  get_cluster().set_delay_filter(select_stream(kGateway1));
  for (const MarketPhase phase : {MarketPhase::kClosing, MarketPhase::kOpen}) {
    change_reference_data(EventType::kMarketChanged, MarketState{.phase = phase});
    get_cluster().run_for(20ms);
  }
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1));
  get_cluster().set_drop_filter({});
  ASSERT_THAT(client.receive_packets(100ms), Contains("open 2 1"));
  EXPECT_THAT(client.execute_requests(make_mass_cancel(500)),
              ElementsAre("canceled 1 1 U", "canceled 2 1 U", "mass canceled 500"));
  EXPECT_EQ(count_engine_requests(), 3);
  get_cluster().set_delay_filter({});
  ASSERT_THAT(client.receive_packets(100ms), Contains("event S"));
  EXPECT_THAT(client.execute_requests(make_buy(3, 1)), ElementsAre("accepted 3 1"));
}

TEST_F(AtomicMassCancelTest, FollowsTheMergedModifiesThatChangeItsSelection) {
  genesis.accounts[0].balance = Money{1'000'000};
  TestClient client = start_session();
  client.execute_requests(make_sell(1, 1000), make_sell(2, 10), make_sell(3, 10));
  overload_engine();
  for (Quantity quantity = 999; quantity > 500; --quantity) {
    client.send_requests(make_cancel(1, quantity));
  }
  client.execute_requests(make_modify(1, Side::kSellShort, 7), make_mass_cancel(4, Side::kSell));
  const Packets packets = release_engine(client, 300ms);
  ASSERT_GE(packets.size(), 4);
  EXPECT_THAT(
      Packets(packets.end() - 4, packets.end()),
      ElementsAre("modified 1 T 7", "canceled 2 10 U", "canceled 3 10 U", "mass canceled 4"));
}

TEST_F(AtomicMassCancelTest, OvertakesAHeldOrderOnlyAtOtherEnginesAndDoesNotFundIt) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 2), make_buy(2, 2), make_buy(3, 3, 100, kEngine1Symbol),
                          make_buy(4, 3, 100, kEngine1Symbol));
  delay_engine(1);
  EXPECT_THAT(client.execute_requests(make_cancel(3), make_buy(5, 3, 100, kEngine1Symbol),
                                      make_buy(6, 1, 100, kEngine1Symbol), make_mass_cancel(7)),
              ElementsAre("canceled 1 2 U", "canceled 2 2 U"));
  EXPECT_EQ(count_engine_requests(), 3);
  EXPECT_THAT(release_engine(client),
              ElementsAre("canceled 3 3 U", "accepted 5 3", "rejected 6 insufficient_balance",
                          "canceled 4 3 U", "canceled 5 3 U", "mass canceled 7"));
}

TEST_F(AtomicMassCancelTest, WaitsForAHeldOrderThatItSelectsAtTheSameEngine) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 2), make_buy(2, 8, 100, kEngine1Symbol));
  delay_engine(1);
  EXPECT_THAT(client.execute_requests(make_cancel(2), make_buy(3, 8), make_mass_cancel(4)),
              IsEmpty());
  EXPECT_THAT(release_engine(client),
              ElementsAre("canceled 2 8 U", "accepted 3 8", "canceled 1 2 U", "canceled 3 8 U",
                          "mass canceled 4"));
  EXPECT_EQ(count_engine_requests(), 3);
}

TEST_F(AtomicMassCancelTest, DoesNotWaitOutAGapBehindAnOrderThatItSelects) {
  config.gateway.gap_timeout = 1s;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1), make_buy(2, 1));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  get_cluster().run_for(config.stream.silence_timeout);
  client.send_requests(make_buy(3, 1), make_mass_cancel(4));
  EXPECT_THAT(client.receive_packets(60ms), ElementsAre("rejected 3 stream_gap", "canceled 1 1 U",
                                                        "canceled 2 1 U", "mass canceled 4"));
  EXPECT_EQ(count_engine_requests(), 3);
}

TEST_F(RequestOrderTest, DisconnectDuringALoginRejectsOrdersButKeepsCancels) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  delay_engine(1);
  TestClient client = start_login();
  client.execute_requests(make_buy(3, 1), make_cancel(2),
                          ouch::MassCancel{.order_id = OrderId{4}, .symbol = kEngine0Symbol},
                          make_buy(5, 1));
  client.disconnect();
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  EXPECT_THAT(start_session().execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 0"));
}

// Each order needs the release of the one before it, so each takes a round trip.
TEST_F(RequestOrderTest, QueueThatAdvancesDoesNotTimeOutAndPausesItsSession) {
  constexpr std::uint32_t kOrderCount = 6000;
  config.gateway.hold_timeout = 50ms;
  TestClient client = start_session();
  for (std::uint32_t order_id = 1; order_id <= kOrderCount; ++order_id) {
    client.send_requests(make_immediate_buy(order_id, 10));
  }
  Packets packets = client.receive_packets(5ms);
  client.send_requests(make_cancel(0));
  EXPECT_TRUE(client.get_socket().is_paused);
  std::ranges::copy(client.receive_packets(kOrderCount * 400us), std::back_inserter(packets));
  EXPECT_EQ(std::ranges::count_if(packets, testing::Matches(StartsWith("accepted"))), kOrderCount);
  EXPECT_FALSE(client.get_socket().is_paused);
}

}  // namespace
}  // namespace kestrel::gateway
