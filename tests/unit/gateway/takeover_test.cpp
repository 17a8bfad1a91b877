#include "stream/account_ledger.h"
#include "unit/gateway/gateway_fixture.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {
namespace {

using TakeoverTest = GatewayTest;

TEST_F(TakeoverTest, RestingOrderCountsAfterEachMove) {
  TestClient first = start_session();
  first.execute_requests(make_buy(4, 6));

  TestClient second = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(second.execute_requests(make_buy(4, 6), make_buy(5, 5, 100, kEngine1Symbol)),
              ElementsAre("login 1", "event S", "open 4 6", "rejected 5 insufficient_balance"));
  EXPECT_THAT(first.receive_packets(), ElementsAre("Z", "closed"));

  TestClient third = connect_client(make_login("TRADER"), 0);
  EXPECT_THAT(third.execute_requests(kBalanceQuery),
              ElementsAre("login 1", "event S", "open 4 6", "balance 1000 reserved 600 filled 0"));
  EXPECT_THAT(third.execute_requests(make_cancel(4), make_buy(6, 10)),
              ElementsAre("canceled 4 6 U", "accepted 6 10"));
}

TEST_F(TakeoverTest, OrderThatArrivesAfterTheFenceIsRejectedByEpoch) {
  TestClient old_owner = start_session();
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  old_owner.send_requests(make_buy(1, 10), make_cancel(1, 9));
  TestClient new_owner = start_session("TRADER", 1);
  EXPECT_THAT(new_owner.execute_requests(make_buy(2, 10, 100, kEngine1Symbol)),
              ElementsAre("accepted 2 10"));
  get_cluster().set_delay_filter({});
  EXPECT_THAT(old_owner.receive_packets(), ElementsAre("rejected 1 stale_epoch", "Z", "closed"));
}

TEST_F(TakeoverTest, StaleEpochRejectEndsTheSessionWithoutTheStream) {
  TestClient old_owner = start_session();
  old_owner.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_stream(kGateway0));
  connect_client(make_login("TRADER"), 1).receive_packets();
  EXPECT_THAT(
      old_owner.execute_requests(make_cancel(1), make_buy(2, 1), ouch::MassCancel{OrderId{3}}),
      ElementsAre("rejected 2 stale_epoch", "rejected 3 stale_epoch", "Z", "closed"));
}

TEST_F(TakeoverTest, DelayedFenceBlocksOrdersButNotCancelsAtOtherEngines) {
  config.gateway.login_timeout = 1s;  // Ends before the gateway counts as isolated.
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1),
                                   make_buy(3, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway1, 1));
  TestClient client = connect_client(make_login("TRADER"), 1);
  const ouch::MassCancel mass_cancel{.order_id = OrderId{4}, .symbol = kEngine0Symbol};
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_cancel(3), mass_cancel, make_buy(5, 1),
                                      ouch::AccountQuery{.is_restated = true}),
              UnorderedElementsAre("login 1", "event S", "open 1 1", "open 2 1", "canceled 1 1 U"));
  EXPECT_THAT(client.receive_packets(250ms), ElementsAre("canceled 2 1 U"));
  EXPECT_THAT(client.receive_packets(config.gateway.login_timeout - 250ms),
              ElementsAre("rejected 5 unavailable"));
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(100ms),
              ElementsAre("open 3 1", "mass canceled 4", "next 6", "canceled 3 1 U"));
}

TEST_F(TakeoverTest, FenceDelayedForTheDefaultLoginTimeoutAcceptsNothing) {
  start_session().execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway1, 1));
  TestClient client = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(client.execute_requests(make_cancel(1), make_cancel(2), make_buy(3, 1),
                                      ouch::AccountQuery{.is_restated = true}),
              UnorderedElementsAre("login 1", "event S", "open 1 1", "canceled 1 1 U"));
  EXPECT_THAT(client.receive_packets(config.gateway.login_timeout), ElementsAre("closed"));
  get_cluster().set_drop_filter({});
  get_cluster().run_for(1s);
  EXPECT_THAT(connect_client(make_login("TRADER"), 1)
                  .execute_requests(ouch::AccountQuery{.is_restated = true}),
              ElementsAre("login 1", "event S", "next 3"));
}

TEST_F(TakeoverTest, RepeatedLoginsHaveOneRestatementOutstanding) {
  start_session().execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway0, 0));
  for (int count = 0; count < 5; ++count) {
    connect_client(make_login("TRADER")).receive_packets();
  }
  TestClient client = connect_client(make_login("TRADER"));
  client.receive_packets();
  get_cluster().set_delay_filter({});
  EXPECT_THAT(client.execute_requests(make_buy(2, 9)), ElementsAre("open 1 1", "accepted 2 9"));
  const Metrics& metrics = get_cluster().get_processes().at(make_engine_node(EngineId{0})).metrics;
  EXPECT_EQ(metrics.get_value("engine_fences_total"), 3);
}

TEST_F(TakeoverTest, OvertakenLoginSendsNoOrderWhileItsSessionWaitsForAFlush) {
  get_cluster().set_delay_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  TestClient delayed = connect_client(make_login("TRADER"));
  delayed.send_requests(make_buy(1, 1));
  get_cluster().run_for(100ms);
  start_session("TRADER", 1).execute_requests(ouch::AccountQuery{});
  get_cluster().get_gateway(0).is_flush_paused = true;
  get_cluster().set_delay_filter({});
  get_cluster().run_for(20ms);
  get_cluster().get_gateway(0).is_flush_paused = false;
  EXPECT_EQ(get_metric("gateway_orders_approved_total"), 0);
  EXPECT_THAT(delayed.receive_packets(),
              ElementsAre("login 1", "event S", "rejected 1 unavailable"));
}

TEST_F(TakeoverTest, LaterOfTwoRacingLoginsWins) {
  TestClient first = connect_client(make_login("TRADER"), 0);
  TestClient second = connect_client(make_login("TRADER"), 1);
  first.send_requests(make_buy(1, 10));
  EXPECT_THAT(second.execute_requests(make_buy(2, 10, 100, kEngine1Symbol)),
              ElementsAre("login 1", "event S", "open 1 10", "rejected 2 unavailable"));
  EXPECT_THAT(first.receive_packets(),
              ElementsAre("login 1", "event S", "accepted 1 10", "Z", "closed"));
  EXPECT_THAT(second.execute_requests(make_buy(3, 10, 100, kEngine1Symbol)),
              ElementsAre("rejected 3 insufficient_balance"));
}

TEST_F(TakeoverTest, MoveWithinOneGatewayLeavesTheSessionsOtherAccount) {
  TestClient broker = start_session("BROKER");
  broker.send_requests(make_buy(1, 6));
  TestClient trader = connect_client(make_login("TRADER"));
  EXPECT_THAT(trader.execute_requests(kBalanceQuery),
              ElementsAre("login 1", "event S", "open 1 6", "balance 1000 reserved 600 filled 0"));
  ouch::EnterOrder other_order = make_buy(9, 1);
  other_order.account_index = 1;
  EXPECT_THAT(broker.execute_requests(make_buy(2, 1), kBalanceQuery, other_order),
              ElementsAre("accepted 1 6", "rejected 2 stale_epoch", "next 3", "accepted 9 1"));
}

TEST_F(TakeoverTest, QueryRestatesTheExecutionsBetweenCursorAndFence) {
  TestClient first = start_session();
  TestClient seller = start_session("LARGE");
  first.execute_requests(make_buy(1, 7), make_buy(2, 3, 100, kEngine1Symbol));
  seller.execute_requests(make_sell(1, 1));
  first.disconnect();
  seller.execute_requests(make_sell(2, 3, 100, kEngine1Symbol));
  seller.execute_requests(make_sell(3, 2));

  TestClient second = connect_client(make_login("TRADER"), 1);
  EXPECT_THAT(second.receive_packets(), ElementsAre("login 1", "event S"));
  seller.execute_requests(make_sell(4, 4));
  const ouch::AccountQuery query{.is_restated = true, .execution_cursor = ouch::ExecutionCursor{1}};
  EXPECT_THAT(
      second.execute_requests(query),
      ElementsAre("open 1 4", "executed 1 4@100", "missed 2 3@100", "missed 1 2@100", "next 3"));
  EXPECT_EQ(second.get_last_report<ouch::AccountQueryResponse>().execution_cursor,
            (ouch::ExecutionCursor{2, 1}));
}

TEST_F(TakeoverTest, SnapshotOlderThanRetentionGivesExactBalance) {
  config.stream.retention_event_count = 4;
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind) {
    return source.role == Role::kSequencer && destination.role == Role::kAccountService;
  });
  start_session().execute_requests(make_buy(1, 10));
  TestClient seller = start_session("LARGE");
  for (std::uint32_t order_id = 1; order_id <= 8; ++order_id) {
    seller.execute_requests(make_sell(order_id, 1));
  }
  EXPECT_THAT(
      connect_client(make_login("TRADER"), 1)
          .execute_requests(ouch::AccountQuery{.is_restated = true, .is_balance_query = true}),
      ElementsAre("login 1", "event S", "open 1 2", "balance 1000 reserved 200 filled 800"));
}

TEST_F(TakeoverTest, EngineChannelResetDiscardsTheSession) {
  config.channel.timeout = 300ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  client.send_requests(make_buy(2, 9));
  get_cluster().run_for(2 * config.channel.timeout);
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(200ms), ElementsAre("closed"));

  soup::LoginRequest resume = make_login("TRADER");
  resume.session_name = client.get_session_name();
  EXPECT_THAT(connect_client(resume).receive_packets(), ElementsAre("JS", "closed"));
  EXPECT_THAT(connect_client(make_login("TRADER")).execute_requests(make_buy(2, 9)),
              ElementsAre("login 1", "event S", "open 1 1", "accepted 2 9"));
}

TEST_F(TakeoverTest, SequencerChannelResetClosesOnlySessionsWithGrantsInDoubt) {
  config.channel.timeout = 300ms;
  TestClient active = start_session("LARGE");
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind != MessageKind::kBarrierRequest;
  });
  TestClient acquiring = connect_client(make_login("TRADER"));
  get_cluster().run_for(2 * config.channel.timeout);
  get_cluster().set_drop_filter({});
  EXPECT_THAT(acquiring.receive_packets(200ms), ElementsAre("closed"));
  EXPECT_THAT(active.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(TakeoverTest, SequencerChannelResetKeepsActiveSessionsAndUnacceptedLogins) {
  config.channel.timeout = 300ms;
  TestClient active = start_session("LARGE");
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind /*kind*/) {
    return source == kGateway0 && destination.role == Role::kSequencer;
  });
  TestClient waiting = connect_client(make_login("TRADER"));
  EXPECT_THAT(waiting.receive_packets(2 * config.channel.timeout), IsEmpty());
  get_cluster().set_drop_filter({});
  EXPECT_THAT(waiting.receive_packets(200ms), ElementsAre("login 1", "event S"));
  EXPECT_THAT(waiting.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
  EXPECT_THAT(active.execute_requests(make_buy(1, 1)), ElementsAre("accepted 1 1"));
}

TEST_F(TakeoverTest, MoveLongAfterASequencerChannelResetGetsEndOfSession) {
  config.channel.timeout = 300ms;
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  get_cluster().run_for(2 * config.channel.timeout);
  get_cluster().set_drop_filter({});
  client.receive_packets(config.gateway.login_timeout + 500ms);
  get_cluster().set_delay_filter(select_stream(kGateway0));
  connect_client(make_login("TRADER"), 1).receive_packets(5ms);
  EXPECT_THAT(client.execute_requests(make_cancel(1)), ElementsAre("Z", "closed"));
}

TEST_F(TakeoverTest, MoveInAGapAfterAnEarlierChannelResetGetsEndOfSession) {
  config.channel.timeout = 300ms;
  get_cluster().run_for(20ms);
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind kind) {
    return source == kGateway0 && destination.role == Role::kSequencer &&
           kind == MessageKind::kChannel;
  });
  get_cluster().run_for(2 * config.channel.timeout);
  get_cluster().set_drop_filter({});
  get_cluster().run_for(500ms);
  ASSERT_EQ(get_metric("gateway_channel_resets_total"), 1);
  TestClient client = start_session();
  client.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_stream(kGateway0));
  connect_client(make_login("TRADER"), 1).receive_packets(2 * config.stream.silence_timeout);
  EXPECT_THAT(client.execute_requests(make_cancel(1)), ElementsAre("Z", "closed"));
}

TEST_F(TakeoverTest, ReconciliationWithLaggingAccountServicesQueriesNoHistory) {
  config.gateway.reconcile_interval = 100ms;
  config.stream.retention_event_count = 2;
  TestClient client = start_session();
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind) {
    return source.role == Role::kSequencer && destination.role == Role::kAccountService;
  });
  const std::uint64_t query_count = get_metric("stream_history_queries_total");
  for (std::uint32_t order_id = 1; order_id <= 6; order_id += 2) {
    client.execute_requests(make_buy(order_id, 1), make_sell(order_id + 1, 1));
  }
  get_cluster().run_for(1s);
  EXPECT_GT(get_metric("snapshots_discarded_total"), 0);
  EXPECT_EQ(get_metric("stream_history_queries_total"), query_count);

  const std::uint64_t comparison_count = get_metric("gateway_reconciliations_total");
  get_cluster().set_drop_filter({});
  get_cluster().run_for(1s);
  EXPECT_GT(get_metric("gateway_reconciliations_total"), comparison_count);
  EXPECT_EQ(get_metric("gateway_ledger_mismatches_total"), 0);
}

TEST_F(TakeoverTest, ReconciliationRepairsWrongLedgerWithoutInterruptingTheSession) {
  config.gateway.reconcile_interval = 200ms;
  get_cluster().set_payload_editor([](MessageKind kind, ByteBuffer& payload) {
    if (kind == MessageKind::kSnapshotReply) {
      payload.at(sizeof(SnapshotReply) + offsetof(AccountLedger, balance)) ^= std::byte{1};
    }
  });
  TestClient client = start_session();
  get_cluster().set_payload_editor({});
  ASSERT_THAT(client.execute_requests(kBalanceQuery, make_buy(1, 4)),
              ElementsAre("balance 1001 reserved 0 filled 0", "accepted 1 4"));

  // The release is tagged with the old epoch, and the new fence reply includes it as well.
  get_cluster().set_drop_filter(select_engine_requests(kGateway0, 0));
  client.send_requests(make_cancel(1, 3));
  get_cluster().run_for(2 * config.gateway.reconcile_interval);
  get_cluster().set_drop_filter({});
  EXPECT_THAT(client.receive_packets(1s), ElementsAre("canceled 1 1 U"));
  EXPECT_THAT(client.execute_requests(kBalanceQuery),
              ElementsAre("balance 1000 reserved 300 filled 0"));
  EXPECT_EQ(get_metric("gateway_ledger_mismatches_total"), 1);
  EXPECT_GT(get_metric("gateway_reconciliations_total"), 1);
}

TEST_F(TakeoverTest, CancelOnDisconnectAppliesAtEnginesThatTheNewOwnerNeverFenced) {
  TestClient old_owner = start_session("COD");
  old_owner.execute_requests(make_buy(1, 1), make_buy(2, 1, 100, kEngine1Symbol));
  get_cluster().set_drop_filter(select_engine_requests(kGateway1, 1));
  connect_client(make_login("TRADER"), 1).receive_packets();
  get_cluster().set_drop_filter(
      [](NodeId source, NodeId, MessageKind) { return source == kGateway1; });
  EXPECT_THAT(old_owner.receive_packets(), ElementsAre("Z", "closed"));
  get_cluster().run_for(config.gateway.login_timeout + 100ms);
  EXPECT_THAT(connect_client(make_login("TRADER")).execute_requests(kBalanceQuery),
              ElementsAre("login 1", "event S", "open 1 1", "balance 1000 reserved 100 filled 0"));
}

TEST_F(TakeoverTest, CancelOnDisconnectSparesOrdersThatADelayedFenceInherits) {
  TestClient old_owner = start_session("COD");
  old_owner.execute_requests(make_buy(1, 1));
  get_cluster().set_delay_filter(select_engine_requests(kGateway1, 0));
  TestClient new_owner = connect_client(make_login("COD"), 1);
  EXPECT_THAT(old_owner.receive_packets(1s), ElementsAre("Z", "closed"));
  get_cluster().set_delay_filter({});
  get_cluster().run_for(config.gateway.login_timeout);
  EXPECT_THAT(new_owner.execute_requests(kBalanceQuery),
              ElementsAre("login 1", "event S", "open 1 1", "balance 1000 reserved 100 filled 0"));
}

TEST_F(TakeoverTest, DeferredCancelOnDisconnectIsReportedToAResumedSession) {
  genesis.logins[3].credential.cancel_on_disconnect = true;
  TestClient broker = start_session("BROKER");
  broker.execute_requests(make_buy(1, 1));
  get_cluster().set_drop_filter([](NodeId source, NodeId destination, MessageKind) {
    return source == kGateway1 && destination.role == Role::kEngine;
  });
  connect_client(make_login("TRADER"), 1).receive_packets();
  broker.disconnect();
  soup::LoginRequest resume = make_login("BROKER");
  resume.session_name = broker.get_session_name();
  resume.sequence_number = 0;
  EXPECT_THAT(connect_client(resume).receive_packets(config.gateway.login_timeout + 100ms),
              testing::Contains("canceled 1 1 Z"));
}

}  // namespace
}  // namespace kestrel::gateway
