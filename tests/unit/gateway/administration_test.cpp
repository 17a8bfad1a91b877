#include <set>

#include "unit/gateway/gateway_fixture.h"
#include "wire/trade_break.h"

namespace kestrel::gateway {
namespace {

StreamEvent make_withdrawal(std::int64_t units) {
  return make_event(EventType::kWithdrawal, kAccountId, Transfer{.amount = Money{units}});
}

using WithdrawalTest = GatewayTest;

TEST_F(WithdrawalTest, TakesOnlyTheUnreservedBalance) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 6));
  EXPECT_EQ(execute_admin_request(make_withdrawal(401)), RequestStatus::kInsufficientBalance);
  EXPECT_EQ(execute_admin_request(make_withdrawal(400)), RequestStatus::kOk);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 600 reserved 600 filled 0"));
}

// A gateway's decision commits it, so its log entry does not come from the admin node.
TEST_F(WithdrawalTest, IsConfirmedOnlyAfterTheSequencerHasSyncedIt) {
  TestClient client = start_session();
  const auto set_disks_stalled = [&](bool is_stalled) {
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      MemoryDisk& disk = get_cluster().get_processes().at(make_sequencer_node(index)).disk;
      disk.complete_all_operations();
      disk.set_manual_completion(is_stalled);
    }
  };
  set_disks_stalled(true);
  const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(400));
  get_cluster().run_for(50ms);
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 600 reserved 0 filled 0"));
  EXPECT_EQ(get_cluster().get_admin_status(request_id), std::nullopt);
  set_disks_stalled(false);
  get_cluster().run_for(50ms);
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
}

TEST_F(WithdrawalTest, StaysReservedUntilItsStreamEventArrives) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_stream(kGateway0));
  EXPECT_EQ(execute_admin_request(make_withdrawal(1000)), RequestStatus::kOk);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre("rejected 1 insufficient_balance"));
}

TEST_F(WithdrawalTest, EitherItOrARacingOrderGetsTheBalanceAtEveryOffset) {
  TestClient client = start_session();
  std::set<RequestStatus> statuses;
  for (std::uint32_t order_id = 1; order_id <= 30; ++order_id) {
    const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(1000));
    get_cluster().run_for((order_id - 1) * 100us);
    const Packets packets = client.execute_requests(make_buy(order_id, 10));
    const RequestStatus status = get_cluster().get_admin_status(request_id).value();
    statuses.insert(status);
    if (status == RequestStatus::kOk) {
      EXPECT_THAT(packets, ElementsAre(testing::EndsWith("insufficient_balance")));
      change_account(EventType::kDeposit, Transfer{.amount = Money{1000}});
    } else {
      EXPECT_THAT(packets, ElementsAre(StartsWith("accepted")));
      client.execute_requests(make_cancel(order_id));
    }
  }
  EXPECT_THAT(statuses,
              UnorderedElementsAre(RequestStatus::kOk, RequestStatus::kInsufficientBalance));
}

TEST_F(WithdrawalTest, WaitsForAnEarlierDeposit) {
  start_session();
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_account(EventType::kDeposit, Transfer{.amount = Money{500}});
  const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(1500));
  get_cluster().run_for(20ms);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
}

TEST_F(WithdrawalTest, WaitsForTheReleasesOfAConfirmedMassCancel) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 6));
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source.role == Role::kEngine && destination == kGateway0;
  });
  change_account(EventType::kMassCancelOrdered, MassCancelOrder{});
  const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(1000));
  get_cluster().run_for(2 * config.gateway.hold_timeout);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
}

TEST_F(WithdrawalTest, AcquiresUnownedAccountAndCountsItsOrders) {
  config.gateway.resume_timeout = 10ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 6));
  client.disconnect();
  get_cluster().run_for(20ms);
  ASSERT_EQ(get_metric("gateway_accounts"), 0);
  EXPECT_EQ(execute_admin_request(make_withdrawal(401)), RequestStatus::kInsufficientBalance);
  EXPECT_EQ(execute_admin_request(make_withdrawal(400)), RequestStatus::kOk);
  get_cluster().run_for(config.gateway.login_timeout);
  EXPECT_EQ(get_metric("gateway_accounts"), 0);
}

TEST_F(WithdrawalTest, CountsABreakBetweenItsFenceAndTheGatewaysFirstJoin) {
  change_account(EventType::kExposureModeSet, ExposureMode::kNet);
  TestClient client = start_session();
  start_session("LARGE", 1).execute_requests(make_sell(1, 8), make_buy(2, 8, 98));
  client.execute_requests(make_buy(1, 8), make_sell(2, 8, 98));
  const BreakOrder sell{.match_number = client.get_last_report<ouch::Executed>().match_number,
                        .buyer = {kLargeAccountId, OrderId{2}},
                        .seller = {kAccountId, OrderId{2}},
                        .quantity = 8,
                        .price = Price{98},
                        .day_number = 1,
                        .sell_side = Side::kSell,
                        .buy_liquidity = Liquidity::kAdded};
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return destination == kGateway0 && source.role == Role::kSequencer &&
           kind != MessageKind::kChannel;
  });
  get_cluster().restart_gateway(0);
  get_cluster().run_for(50ms);
  get_cluster().send_admin_request(make_withdrawal(1));
  get_cluster().run_for(50ms);
  ASSERT_EQ(get_metric("gateway_accounts"), 1);
  change_reference_data(EventType::kBreakOrdered, sell);
  get_cluster().set_drop_filter({});
  get_cluster().run_for(200ms);
  EXPECT_EQ(execute_admin_request(make_withdrawal(201)), RequestStatus::kInsufficientBalance);
  EXPECT_EQ(execute_admin_request(make_withdrawal(100)), RequestStatus::kOk);
}

TEST_F(WithdrawalTest, WithASlowSnapshotDoesNotWaitForAPausedGateway) {
  get_cluster().set_drop_filter(
      [](NodeId source, NodeId, MessageKind) { return source == kGateway1; });
  get_cluster().set_delay_filter(
      [](NodeId, NodeId, MessageKind kind) { return kind == MessageKind::kSnapshotReply; });
  const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(400));
  get_cluster().run_for(400ms);
  get_cluster().set_delay_filter({});
  get_cluster().run_for(100ms);
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
}

// End of Session would tell the client that another login has its account.
TEST_F(WithdrawalTest, ThatTakesTheAccountOfALiveSessionClosesItWithoutEndOfSession) {
  config.channel.timeout = 300ms;
  start_session().execute_requests(make_buy(1, 1));
  for (const bool has_stream : {true, false}) {
    TestClient client = connect_client(make_login("TRADER"));
    client.receive_packets();
    get_cluster().set_drop_filter([=](NodeId source, NodeId destination, MessageKind kind) {
      return kind == MessageKind::kChannel &&
             ((source == kGateway0 && destination.role == Role::kSequencer) ||
              (destination == kGateway0 && source.role == Role::kSequencer));
    });
    get_cluster().run_for(2 * config.channel.timeout);
    if (!has_stream) {
      get_cluster().set_delay_filter(select_stream(kGateway0));
    }
    EXPECT_EQ(execute_admin_request(make_withdrawal(1)), RequestStatus::kOk);
    get_cluster().set_drop_filter({});
    if (!has_stream) {
      get_cluster().run_for(200ms);
      client.send_requests(make_cancel(1));
    }
    const Packets packets = client.receive_packets(100ms);
    EXPECT_THAT(packets,
                testing::AllOf(testing::Contains("closed"), testing::Not(testing::Contains("Z"))));
    get_cluster().set_delay_filter({});
    get_cluster().run_for(200ms);
  }
}

TEST_F(WithdrawalTest, ThatTakesTheAccountOfALiveSessionGivesItsOrdersNoStaleEpoch) {
  config.channel.timeout = 300ms;
  config.gateway.hold_timeout = 2s;
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  get_cluster().run_for(2 * config.channel.timeout);
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  client.send_requests(make_buy(1, 10), make_buy(2, 1));
  EXPECT_EQ(execute_admin_request(make_withdrawal(1)), RequestStatus::kOk);
  EXPECT_THAT(client.receive_packets(), ElementsAre("rejected 2 unavailable", "closed"));
}

TEST_F(WithdrawalTest, DoesNotDisableCancelOnDisconnectOfADeadOwner) {
  TestClient client = start_session("COD");
  client.execute_requests(make_buy(1, 6));
  // The sequencer's channel times out 500 ms before the engines' channels.
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind) {
    return source == kGateway0 && destination.role == Role::kSequencer;
  });
  get_cluster().run_for(500ms);
  get_cluster().set_drop_filter(
      [](NodeId source, NodeId, MessageKind) { return source == kGateway0; });
  get_cluster().run_for(config.channel.timeout - 400ms);
  EXPECT_EQ(execute_admin_request(make_withdrawal(1)), RequestStatus::kOk);
  get_cluster().run_for(1s);
  EXPECT_THAT(start_session("TRADER", 1).execute_requests(kBalanceQuery),
              ElementsAre("balance 999 reserved 0 filled 0"));
}

using KillSwitchTest = GatewayTest;

TEST_F(KillSwitchTest, SessionSurvivesKillAndResumesAfterReinstatement) {
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  change_account(EventType::kAccountKilled, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(2, 1), kBalanceQuery),
              ElementsAre("canceled 1 10 S", "rejected 2 account_killed",
                          "balance 1000 reserved 0 filled 0"));
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(3, 10)), ElementsAre("accepted 3 10"));
}

TEST_F(KillSwitchTest, SessionSurvivesKillThatReachesTheEngineFirst) {
  TestClient client = start_session();
  get_cluster().set_delay_filter(select_stream(kGateway0));
  change_account(EventType::kAccountKilled, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("rejected 1 account_killed"));
  EXPECT_THAT(client.execute_requests(make_buy(2, 1)), ElementsAre("rejected 2 account_killed"));
}

TEST_F(KillSwitchTest, ReinstatedAccountIsNotTakenFromLaterOwner) {
  TestClient old_owner = start_session();
  change_account(EventType::kAccountKilled, EpochChange{});
  change_account(EventType::kAccountReinstated, EpochChange{});
  TestClient new_owner = start_session("TRADER", 1);
  EXPECT_THAT(old_owner.receive_packets(1s), ElementsAre("Z", "closed"));
  EXPECT_THAT(new_owner.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(KillSwitchTest, LoginDuringKillTakesTheAccountFromTheEarlierSession) {
  TestClient old_owner = start_session();
  change_account(EventType::kAccountKilled, EpochChange{});
  TestClient new_owner = start_session("TRADER", 1);
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(old_owner.execute_requests(make_buy(1, 1)),
              ElementsAre("rejected 1 stale_epoch", "Z", "closed"));
  EXPECT_THAT(new_owner.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(KillSwitchTest, WithdrawalAfterReinstatementLeavesTheAccountWithItsSession) {
  TestClient client = start_session("TRADER", 1);
  change_account(EventType::kAccountKilled, EpochChange{});
  change_account(EventType::kAccountReinstated, EpochChange{});
  const RequestId request_id = get_cluster().send_admin_request(make_withdrawal(1));
  get_cluster().run_for(2s);
  EXPECT_EQ(get_cluster().get_admin_status(request_id), RequestStatus::kOk);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(KillSwitchTest, SessionSurvivesRepeatedKills) {
  TestClient client = start_session();
  for (int kill_count = 0; kill_count < 3; ++kill_count) {
    change_account(EventType::kAccountKilled, EpochChange{});
  }
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)), ElementsAre("rejected 1 account_killed"));
  change_account(EventType::kAccountKilled, EpochChange{});
  change_account(EventType::kAccountReinstated, EpochChange{});
  EXPECT_THAT(client.execute_requests(make_buy(2, 1)), ElementsAre("accepted 2 1"));
}

using IntradayChangeTest = GatewayTest;

TEST_F(IntradayChangeTest, EachLimitHasItsOwnRejectReason) {
  TestClient client = start_session();
  change_account(EventType::kLimitsChanged, AccountLimits{.max_order_notional = Money{200},
                                                          .max_order_quantity = 2,
                                                          .max_open_orders = 1});
  EXPECT_THAT(
      client.execute_requests(make_buy(1, 3), make_buy(2, 2, 102), make_buy(3, 2), make_buy(4, 1)),
      ElementsAre("rejected 1 order_quantity_limit", "rejected 2 order_notional_limit",
                  "accepted 3 2", "rejected 4 open_order_limit"));
  EXPECT_THAT(client.execute_requests(make_replace(3, 5, 1), make_cancel(5), make_buy(6, 1)),
              ElementsAre("replaced 3>5 1", "canceled 5 1 U", "accepted 6 1"));

  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  EXPECT_THAT(client.execute_requests(make_buy(7, 1), make_buy(8, 1), make_cancel(7)),
              ElementsAre("rejected 8 message_rate_limit", "accepted 7 1", "canceled 7 1 U"));

  change_account(EventType::kSymbolRestricted, SymbolRestriction{InstrumentId{0}});
  EXPECT_THAT(client.execute_requests(make_buy(9, 1)), ElementsAre("rejected 9 restricted_symbol"));
}

TEST_F(IntradayChangeTest, NewLoginDoesNotRefillTheMessageRateBucket) {
  change_account(EventType::kLimitsChanged, AccountLimits{.max_messages_per_second = 1});
  EXPECT_THAT(start_session().execute_requests(make_buy(1, 1), make_cancel(1)),
              ElementsAre("accepted 1 1", "canceled 1 1 U"));
  TestClient client = start_session();
  EXPECT_THAT(client.execute_requests(make_buy(2, 1)),
              ElementsAre("rejected 2 message_rate_limit"));
  client.receive_packets(1s);
  EXPECT_THAT(client.execute_requests(make_buy(3, 1)), ElementsAre("accepted 3 1"));
}

TEST_F(IntradayChangeTest, NewInstrumentTradesUntilItIsHalted) {
  TestClient client = start_session();
  Instrument instrument = genesis.instruments[1];
  instrument.symbol = *pad_text<Symbol>("NEW");
  change_reference_data(EventType::kInstrumentChanged, instrument, InstrumentChange::kAdd);
  EXPECT_THAT(client.execute_requests(make_buy(1, 1, 100, instrument.symbol)),
              ElementsAre("accepted 1 1"));
  instrument.is_halted = true;
  change_reference_data(EventType::kInstrumentChanged, instrument, InstrumentChange::kSetHalted);
  EXPECT_THAT(client.execute_requests(make_replace(1, 2, 2), make_cancel(1)),
              ElementsAre("rejected 2 halted", "canceled 1 1 U"));
}

TEST_F(IntradayChangeTest, DayRollExpiresOrdersAndResetsFilled) {
  start_session("LARGE").execute_requests(make_sell(1, 4));
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 10));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kClosing});
  EXPECT_THAT(client.execute_requests(make_buy(2, 1)),
              ElementsAre("canceled 1 6 T", "event E", "rejected 2 market_closed"));
  EXPECT_THAT(connect_client(make_login("LARGE")).receive_packets(),
              ElementsAre("login 1", "event S", "event E"));
  change_reference_data(EventType::kMarketChanged, MarketState{.phase = MarketPhase::kOpen});
  EXPECT_THAT(client.execute_requests(make_buy(3, 10)), ElementsAre("event S", "accepted 3 10"));
}

TEST_F(IntradayChangeTest, NewLoginGainsAccountsAndEndsWhenDisabled) {
  Credential credential = make_credential("NEW");
  change_reference_data(EventType::kCredentialChanged, credential);
  TestClient client = start_session("NEW");
  EXPECT_THAT(client.execute_requests(make_buy(1, 1)),
              ElementsAre("rejected 1 account_not_authorized"));
  change_reference_data(EventType::kAccountBound,
                        AccountBinding{.username = credential.username, .account_id = kAccountId});
  EXPECT_THAT(client.execute_requests(make_buy(1, 1), make_buy(2, 1)), ElementsAre("accepted 2 1"));
  credential.is_enabled = false;
  change_reference_data(EventType::kCredentialChanged, credential);
  EXPECT_THAT(client.receive_packets(), ElementsAre("Z", "closed"));
  EXPECT_THAT(connect_client(make_login("NEW")).receive_packets(), ElementsAre("JA", "closed"));
}

}  // namespace
}  // namespace kestrel::gateway
