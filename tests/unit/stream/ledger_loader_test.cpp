#include "stream_fixture.h"

namespace kestrel {
namespace {

class LedgerLoaderTest : public StreamFixture {
 protected:
  void stop_stream_to_services() {
    ASSERT_TRUE(run_until_current());
    drop_packets(MessageKind::kStream, make_account_service_node(0));
    drop_packets(MessageKind::kStream, make_account_service_node(1));
  }
  bool run_until_loaded(std::size_t load_count, Duration timeout = 1s) {
    return run_until([&] { return gateways_[0]->loaded_ledgers.size() == load_count; }, timeout);
  }
};

class RetentionBoundaryTest : public LedgerLoaderTest,
                              public testing::WithParamInterface<std::size_t> {};

TEST_P(RetentionBoundaryTest, FetchesHistoryOnlyBeyondRetention) {
  start_nodes();
  commit_trades(kAccount, 10);
  stop_stream_to_services();
  commit_trades(kAccount, GetParam() - 1);
  log_in(kAccount);
  EXPECT_EQ(get_metric(kGatewayNode, "snapshot_replayed_events_total"), GetParam());
  EXPECT_EQ(get_metric(kGatewayNode, "stream_history_queries_total") > 0,
            GetParam() > config_.stream.retention_event_count);
}

INSTANTIATE_TEST_SUITE_P(SnapshotAges, RetentionBoundaryTest, testing::Values(99, 100, 101, 9000));

TEST_F(LedgerLoaderTest, WaitsForStreamWhenSnapshotIsAhead) {
  start_nodes();
  const Sequence grant_sequence = commit_grant(kAccount, 0);
  ASSERT_TRUE(run_until_current());
  drop_packets(MessageKind::kStream, kGatewayNode);
  commit_trades(kAccount, 5);
  run_for(1ms);
  gateways_[0]->subscriber.load_ledger(kAccount, grant_sequence);
  EXPECT_FALSE(run_until_loaded(1, 20ms));
  should_drop_ = {};
  ASSERT_TRUE(run_until_loaded(1));
  EXPECT_EQ(gateways_[0]->ledgers.at(kAccount), compute_ledger(kAccount, get_last_sequence()));
  EXPECT_EQ(get_metric(kGatewayNode, "snapshots_ahead_total"), 1);
}

TEST_F(LedgerLoaderTest, LoadsAccountThatWasCreatedAfterTheSnapshot) {
  start_nodes();
  stop_stream_to_services();
  commit_event(make_event(EventType::kAccountCreated, AccountId{77}, Transfer{.amount = {500}}));
  log_in(AccountId{77});
  EXPECT_EQ(gateways_[0]->ledgers.at(AccountId{77}).balance, Money{500});
}

TEST_F(LedgerLoaderTest, UsesEitherAccountService) {
  start_nodes();
  services_[0].reset();
  log_in(kAccount);
  start_service(0);
  services_[1].reset();
  log_in(kOtherAccount);
}

TEST_F(LedgerLoaderTest, LeavesAStaleServiceForACurrentOne) {
  constexpr NodeId kStaleService = make_account_service_node(0);
  start_nodes();
  drop_packets(MessageKind::kStream, kStaleService);
  commit_trades(kAccount, 50'000);
  run_for(100ms);
  latency_ = 1ms;
  log_in(kAccount);
  EXPECT_EQ(get_metric(kGatewayNode, "snapshot_replayed_events_total"), 0);
  ASSERT_GT(get_metric(kStaleService, "snapshots_served_total"), 0);
  const std::uint64_t served_count = get_metric(kStaleService, "snapshots_served_total");
  log_in(kOtherAccount);
  EXPECT_EQ(get_metric(kStaleService, "snapshots_served_total"), served_count);
}

TEST_F(LedgerLoaderTest, ReportsTheNewOwnerOfAnAccountThatMovedDuringTheLoad) {
  start_nodes();
  stop_stream_to_services();
  gateways_[0]->subscriber.load_ledger(kAccount, commit_grant(kAccount, 0));
  commit_grant(kAccount, 1);
  ASSERT_TRUE(run_until_loaded(1));
  EXPECT_EQ(gateways_[0]->loaded_ledgers[0].owner, GatewayId{1});
}

TEST_F(LedgerLoaderTest, WithoutAnchorRejectsSnapshotOlderThanTheJoin) {
  start_nodes();
  commit_grant(kAccount, 0);
  stop_stream_to_services();
  commit_trades(kAccount, 5);
  run_for(1ms);
  start_gateway(0);
  gateways_[0]->subscriber.load_ledger(kAccount);
  EXPECT_FALSE(run_until_loaded(1, 100ms));
  should_drop_ = {};
  ASSERT_TRUE(run_until_loaded(1));
  EXPECT_EQ(gateways_[0]->ledgers.at(kAccount), compute_ledger(kAccount, get_last_sequence()));
}

TEST_F(LedgerLoaderTest, UsesNewerSnapshotWhileHistoryIsUnreachable) {
  start_nodes();
  stop_stream_to_services();
  drop_packets(MessageKind::kHistoryReply, kGatewayNode);
  commit_trades(kAccount, 500);
  gateways_[0]->subscriber.load_ledger(kAccount, commit_grant(kAccount, 0));
  EXPECT_FALSE(run_until_loaded(1, 500ms));
  should_drop_ = {};
  drop_packets(MessageKind::kHistoryReply, kGatewayNode);
  ASSERT_TRUE(run_until_loaded(1));
  expect_exact_ledgers();
}

TEST_F(LedgerLoaderTest, ReplyToALinkProbeDoesNotSelectItsService) {
  start_nodes();
  log_in(kAccount);
  const NodeId slow_service = make_account_service_node(1);
  get_extra_delay_ = [&](const Packet& packet) {
    return packet.source == slow_service ? Duration{300ms} : Duration{};
  };
  for (const NodeId service : {make_account_service_node(0), slow_service}) {
    endpoints_[kGatewayNode].transport.send(service, MessageKind::kSnapshotRequest,
                                            to_bytes(SnapshotRequest{now_}), {});
  }
  run_for(400ms);
  log_in(kOtherAccount);
  EXPECT_EQ(get_metric(slow_service, "snapshots_served_total"), 0);
}

TEST_F(LedgerLoaderTest, CancelledLoadHasNoResultAtAnyStage) {
  start_nodes();
  stop_stream_to_services();
  commit_trades(kAccount, 9000);
  for (int tick_count = 0; tick_count < 20; ++tick_count) {
    gateways_[0]->subscriber.load_ledger(kAccount, commit_grant(kAccount, 0));
    run_for(tick_count * kTickDuration);
    gateways_[0]->subscriber.cancel_ledger_load(kAccount);
  }
  EXPECT_GT(get_metric(kGatewayNode, "stream_history_queries_total"), 0);
  EXPECT_FALSE(run_until_loaded(1, 100ms));
}

// The limit is in simulated time: it bounds round trips and windows, not processor time.
TEST_F(LedgerLoaderTest, LoadsFortyThousandStaleSnapshotsWithinOneSecond) {
  constexpr std::uint32_t kAccountCount = 40'000;
  config_.stream.retention_event_count = 240'000;
  latency_ = 1ms;
  start_nodes(kAccountCount);
  stop_stream_to_services();
  for (int index = 0; index < 480'000; ++index) {
    commit_trades(AccountId(random_() % (1 + random_() % kAccountCount)), 1);
  }
  for (std::uint32_t id = 0; id < kAccountCount; ++id) {
    gateways_[id % 2]->subscriber.load_ledger(AccountId{id}, commit_grant(AccountId{id}, id % 2));
  }
  EXPECT_TRUE(run_until(
      [&] { return gateways_[0]->ledgers.size() + gateways_[1]->ledgers.size() == kAccountCount; },
      1s));
  expect_exact_ledgers();
}

}  // namespace
}  // namespace kestrel
