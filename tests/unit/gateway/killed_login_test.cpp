#include "unit/gateway/gateway_fixture.h"

namespace kestrel::gateway {
namespace {

constexpr ouch::AccountQuery kCursorQuery{.is_restated = true,
                                          .execution_cursor = ouch::ExecutionCursor{}};

class KilledLoginTest : public GatewayTest {
 protected:
  /// Commits a kill of kAccountId that engine 0 does not receive from the sequencer.
  void start_pending_kill() {
    get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
      return source.role == Role::kSequencer && destination.role == Role::kEngine &&
             destination.index == 0;
    });
    ASSERT_EQ(execute_admin_request({.account_id = kAccountId, .type = EventType::kAccountKilled}),
              std::nullopt);
  }
};

TEST_F(KilledLoginTest, GetsItsExecutionsAndAnUnusedOrderId) {
  start_session().execute_requests(make_buy(1, 2), make_buy(2, 3, 100, kEngine1Symbol));
  start_session("LARGE").execute_requests(make_sell(1, 2));
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient client = start_session("TRADER", 1);
  EXPECT_THAT(client.execute_requests(ouch::AccountQuery{}),
              ElementsAre("missed 1 2@100", "next 3"));
  EXPECT_FALSE(client.get_last_report<ouch::AccountQueryResponse>().is_history_unavailable);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 200"));
  EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().epoch, std::nullopt);
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(3, 8), make_buy(4, 1)),
              ElementsAre("accepted 3 8", "rejected 4 insufficient_balance"));
}

TEST_F(KilledLoginTest, PlainSessionContinuesAfterALateReinstatement) {
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient client = start_session();
  client.execute_requests(ouch::AccountQuery{});
  client.receive_packets(500ms);
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(KilledLoginTest, BalanceOfTheGenesisHasTheBaseSequenceOfItsGeneration) {
  genesis.generation = 1;
  genesis.accounts[0].is_killed = true;
  genesis.accounts[0].filled = Money{300};
  TestClient client = start_session();
  ASSERT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 0 filled 300"));
  EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().stream_sequence,
            Sequence{get_generation_base(1)});
}

TEST_F(KilledLoginTest, ResendGetsTheOutcomeOfItsOrder) {
  start_session().execute_requests(make_buy(1, 2), make_buy(2, 3));
  start_session("LARGE").execute_requests(make_sell(1, 3));
  change_account(EventType::kAccountKilled, EpochChange{});
  EXPECT_THAT(connect_client(make_login("TRADER"), 1)
                  .execute_requests(make_buy(1, 2), make_buy(2, 3), make_buy(3, 1)),
              ElementsAre("login 1", "event S", "rejected 3 account_killed", "missed 1 2@100",
                          "missed 2 1@100", "canceled 2 2 Z"));
}

TEST_F(KilledLoginTest, GetsACursorAndContinuesAfterReinstatement) {
  start_session().execute_requests(make_buy(1, 2));
  start_session("LARGE").execute_requests(make_sell(1, 1));
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient client = start_session("TRADER", 1);
  EXPECT_THAT(client.execute_requests(kCursorQuery), ElementsAre("missed 1 1@100", "next 2"));
  EXPECT_EQ(client.get_last_report<ouch::AccountQueryResponse>().execution_cursor,
            (ouch::ExecutionCursor{1, 0}));
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.receive_packets(1s), IsEmpty());
  EXPECT_THAT(client.execute_requests(make_buy(2, 9)), ElementsAre("accepted 2 9"));
}

TEST_F(KilledLoginTest, NoOrderIsLiveAfterTheEndMarkerOfAPendingKill) {
  TestClient seller = start_session("LARGE");
  start_session().execute_requests(make_buy(1, 2));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway0 && destination.role == Role::kSequencer;
  });
  start_pending_kill();
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(ouch::AccountQuery{}),
              ElementsAre("next 2"));
  EXPECT_THAT(seller.execute_requests(make_sell(1, 2)), ElementsAre("accepted 1 2"));
}

TEST_F(KilledLoginTest, EndMarkerWaitsForAnExecutionThatFollowedTheKillEvent) {
  TestClient seller = start_session("LARGE", 1);
  start_session().execute_requests(make_buy(1, 2));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway0 ||
           (source.role == Role::kEngine && destination.role == Role::kSequencer);
  });
  start_pending_kill();
  seller.execute_requests(make_sell(1, 1));
  TestClient client = start_session("TRADER", 1);
  EXPECT_THAT(client.execute_requests(kCursorQuery), IsEmpty());
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("missed 1 1@100", "next 2"));
}

TEST_F(KilledLoginTest, MassCancelDuringAPendingKillIsConfirmedAfterTheOrdersAreCanceled) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 2));
  start_pending_kill();
  EXPECT_THAT(client.execute_requests(ouch::MassCancel{OrderId{2}}),
              ElementsAre(StartsWith("canceled 1 2"), "mass canceled 2"));
}

TEST_F(KilledLoginTest, LoggedInAccountIsAnsweredWhileAnEngineIsUnreachable) {
  TestClient client = start_session();
  client.execute_requests(kBalanceQuery);
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  change_account(EventType::kAccountKilled, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), kBalanceQuery),
              ElementsAre("rejected 1 account_killed", "balance 1000 reserved 0 filled 0"));
}

TEST_F(KilledLoginTest, BalanceAfterAWithdrawalIsNotPairedWithOrdersInFlight) {
  TestClient client = start_session();
  client.execute_requests(kBalanceQuery);
  get_cluster().set_delay_filter([](NodeId source, NodeId /*destination*/, MessageKind kind) {
    return source == kGateway0 && kind == MessageKind::kChannel;
  });
  client.send_requests(make_buy(1, 5));
  change_account(EventType::kAccountKilled, EpochChange{});
  change_account(EventType::kWithdrawal, Transfer{.amount = Money{1000}});
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  client.receive_packets();
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 500 filled 0"));
}

TEST_F(KilledLoginTest, BalanceFollowsAWithdrawalAndADayRoll) {
  start_session("LARGE").execute_requests(make_sell(1, 2));
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 2));
  change_account(EventType::kAccountKilled, EpochChange{});
  client.receive_packets(1500ms);
  change_account(EventType::kWithdrawal, Transfer{.amount = Money{500}});
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 500 reserved 0 filled 200"));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  client.receive_packets();
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("event S", "balance 500 reserved 0 filled 0"));
}

TEST_F(KilledLoginTest, BalanceKeepsItsSequenceWhileTheAccountServicesAreUnreachable) {
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient client = start_session();
  client.execute_requests(kBalanceQuery);
  get_cluster().set_drop_filter([](NodeId /*source*/, NodeId /*destination*/, MessageKind kind) {
    return kind == MessageKind::kSnapshotReply;
  });
  change_account(EventType::kWithdrawal, Transfer{.amount = Money{500}});
  EXPECT_THAT(client.execute_requests(kBalanceQuery), IsEmpty());
  ASSERT_THAT(client.receive_packets(300ms), ElementsAre("balance 1000 reserved 0 filled 0"));
  EXPECT_EQ(client.get_query_answers().back().stream_sequence,
            client.get_query_answers().front().stream_sequence);
}

TEST_F(KilledLoginTest, OrderThatRacesAKillAndItsReinstatementGetsAccountKilled) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_account(EventType::kAccountKilled, EpochChange{});
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("rejected 1 account_killed"));
}

TEST_F(KilledLoginTest, OrderThatRacesAKillGetsUnavailableWithoutTheSequencer) {
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kSequencer && destination == kGateway0;
  });
  change_account(EventType::kAccountKilled, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), IsEmpty());
  EXPECT_THAT(client.receive_packets(config.gateway.hold_timeout),
              ElementsAre("rejected 1 unavailable"));
}

}  // namespace
}  // namespace kestrel::gateway
