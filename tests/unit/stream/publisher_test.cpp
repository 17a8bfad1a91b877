#include "stream_fixture.h"

namespace kestrel {
namespace {

class PublisherTest : public StreamFixture, public testing::WithParamInterface<StreamFanout> {
 protected:
  void SetUp() override {
    config_.stream.fanout = GetParam();
    config_.stream.retention_event_count = 10'000;
    start_nodes();
    log_in(kAccount);
    run_for(100ms);
  }

  std::uint64_t count_repair_requests(NodeId node_id) {
    return get_metric(node_id, "stream_repair_requests_total");
  }
};

INSTANTIATE_TEST_SUITE_P(, PublisherTest,
                         testing::Values(StreamFanout::kMulticast, StreamFanout::kPartitioned));

TEST_P(PublisherTest, NewLeaderPublishesWhatItsPredecessorDidNotInBoundedSteps) {
  servers_[0].reset();
  commit_trades(kAccount, 50'000);
  run_for(1ms);
  leader_index_ = 1;
  Sequence applied_sequence = gateways_[0]->subscriber.get_applied_sequence();
  ASSERT_TRUE(run_until([&] {
    const Sequence sequence = gateways_[0]->subscriber.get_applied_sequence();
    EXPECT_LE(sequence - std::exchange(applied_sequence, sequence), 10'000);
    return sequence == get_last_sequence();
  }));
  EXPECT_EQ(count_repair_requests(kGatewayNode), 0);
  expect_exact_ledgers();
}

TEST_P(PublisherTest, NewLeaderDoesNotDelayTheStreamForASubscriberThatIsFarBehind) {
  constexpr NodeId kLaggingGateway = make_gateway_node(GatewayId{1});
  drop_packets(MessageKind::kStream, kLaggingGateway);
  drop_packets(MessageKind::kRetransmitReply, kLaggingGateway);
  commit_trades(kAccount, 150'000);
  run_for(10ms);
  ASSERT_EQ(gateways_[0]->subscriber.get_applied_sequence(), get_last_sequence());
  servers_[0].reset();
  leader_index_ = 1;
  run_for(4 * latency_);
  const Sequence sequence = commit_grant(kAccount, 0);
  EXPECT_TRUE(run_until([&] { return gateways_[0]->subscriber.get_applied_sequence() == sequence; },
                        10 * latency_));
}

TEST_P(PublisherTest, LeaderThatIsConfirmedAgainContinuesWithoutAGap) {
  log_progress_.leader.view = 1;
  leader_index_ = kReplicaCount;
  run_tick();
  leader_index_ = 0;
  run_for(10ms);
  leader_index_ = kReplicaCount;
  run_tick();
  commit_trades(kAccount, 100'000);
  leader_index_ = 0;
  ASSERT_TRUE(run_until_current());
  EXPECT_EQ(count_repair_requests(kGatewayNode), 0);
  expect_exact_ledgers();
}

TEST_P(PublisherTest, NewLeaderRepeatsTheNewestEventsForASubscriberThatAnswersLate) {
  servers_[0].reset();
  commit_trades(kAccount, 5'000);
  run_tick();
  drop_packets(MessageKind::kStatusRequest, make_sequencer_node(1));
  leader_index_ = 1;
  ASSERT_TRUE(run_until_current());
  EXPECT_EQ(count_repair_requests(kGatewayNode), 0);
  expect_exact_ledgers();
}

TEST_P(PublisherTest, UnconfirmedLeaderLetsTheStreamFallSilent) {
  leader_index_ = kReplicaCount;
  run_for(config_.stream.silence_timeout + 1ms);
  EXPECT_FALSE(is_current());
}

TEST_P(PublisherTest, SubscribersCutOffFromTheLeaderFollowOnlyACurrentBackup) {
  should_drop_ = [](const Packet& packet) { return packet.source == make_sequencer_node(0); };
  backup_role_ = StreamRole::kCurrentBackup;
  for (int round = 0; round < 10; ++round) {
    commit_trades(kAccount, 100);
    ASSERT_TRUE(run_until_current(config_.stream.silence_timeout));
    run_for(100ms);
  }
  expect_exact_ledgers();
  backup_role_ = StreamRole::kNone;
  run_for(config_.stream.silence_timeout);
  EXPECT_FALSE(is_current());
}

TEST_P(PublisherTest, SubscribersSlowTheirProbesOfASlowLeader) {
  should_drop_ = [](const Packet& packet) { return packet.destination == kGatewayNode; };
  run_for(2 * config_.stream.silence_timeout);
  int request_count = 0;
  should_drop_ = [&](const Packet& packet) {
    const bool is_probe = packet.kind == MessageKind::kStatusRequest &&
                          packet.source == kGatewayNode &&
                          packet.destination == make_sequencer_node(0);
    request_count += is_probe ? 1 : 0;
    return false;
  };
  get_extra_delay_ = [&](const Packet& packet) {
    return packet.kind == MessageKind::kStatusRequest ? config_.stream.silence_timeout : 0s;
  };
  run_for(500ms);
  request_count = 0;
  run_for(1s);
  EXPECT_FALSE(is_current());
  EXPECT_LE(request_count, 2 * (1s / 50ms));  // One probe and one renewal.
  get_extra_delay_ = {};
  EXPECT_TRUE(run_until_current(config_.stream.silence_timeout));
}

TEST_P(PublisherTest, BackupEndsASilenceIfTheLeaderSendsButCannotReceive) {
  backup_role_ = StreamRole::kCurrentBackup;
  should_drop_ = [](const Packet& packet) { return packet.destination.role != Role::kSequencer; };
  run_for(config_.stream.silence_timeout + 1ms);
  ASSERT_FALSE(is_current());
  should_drop_ = [](const Packet& packet) {
    return packet.destination == make_sequencer_node(0) ||
           (packet.kind == MessageKind::kStatusReply && packet.source != make_sequencer_node(0));
  };
  run_for(2 * config_.stream.heartbeat_interval);
  ASSERT_FALSE(is_current());
  should_drop_ = [](const Packet& packet) { return packet.destination == make_sequencer_node(0); };
  commit_trades(kAccount, 100);
  EXPECT_TRUE(run_until_current(config_.stream.silence_timeout));
  expect_exact_ledgers();
}

TEST_P(PublisherTest, AccountServicesNeedNoRequestsAndSurviveTheLossOfABackup) {
  const auto run_load = [&] {
    for (int round = 0; round < 200; ++round) {
      commit_trades(kAccount, 50);
      run_for(500us);
    }
    ASSERT_TRUE(run_until_current());
  };
  const auto count_requests = [&] {
    return count_repair_requests(make_account_service_node(0)) +
           count_repair_requests(make_account_service_node(1));
  };
  std::uint64_t request_count = count_requests();
  run_load();
  EXPECT_EQ(count_requests(), request_count);
  servers_[1].reset();
  run_load();
  request_count = count_requests();
  run_load();
  EXPECT_EQ(count_requests(), request_count);
  expect_exact_ledgers();
}

TEST_P(PublisherTest, AccountServiceFetchesALostPushButNotALateOne) {
  const NodeId service = make_account_service_node(0);
  const std::uint64_t request_count = count_repair_requests(service);
  get_extra_delay_ = [&](const Packet& packet) {
    return packet.destination == service && packet.source != make_sequencer_node(0) ? 60ms : 0ms;
  };
  for (int round = 0; round < 500; ++round) {
    commit_trades(kAccount, 10);
    run_for(1ms);
  }
  ASSERT_TRUE(run_until_current());
  EXPECT_EQ(count_repair_requests(service), request_count);

  get_extra_delay_ = {};
  run_for(100ms);
  drop_packets(MessageKind::kStream, service);
  commit_trades(kAccount, 1);
  run_for(1ms);
  should_drop_ = {};
  EXPECT_TRUE(run_until_current(config_.stream.silence_timeout / 3 + 5ms));
  expect_exact_ledgers();
}

TEST_P(PublisherTest, GatewayAppliesALargeBurstInStepsWithoutAGap) {
  StreamSubscriber& subscriber = gateways_[0]->subscriber;
  const Sequence after = get_last_sequence();
  commit_trades(kAccount, 500);
  ByteBuffer packet;
  append_value(packet, RangeHeader{.range = {after, get_last_sequence()}});
  append_bytes(packet, std::as_bytes(EventSpan{events_}.last(500)));
  now_ += 1ms;  // The time before the packet does not lengthen a step.
  subscriber.on_datagram({make_sequencer_node(0), MessageKind::kStream, packet}, now_);
  ASSERT_TRUE(subscriber.has_deferred_work());
  while (subscriber.has_deferred_work()) {
    const Sequence sequence = subscriber.get_applied_sequence();
    EXPECT_TRUE(is_current());
    subscriber.on_poll(now_);
    now_ += StreamReceiver::kStepEventCount * 150ns;  // Nor does the duration of the previous one.
    ASSERT_LE(subscriber.get_applied_sequence() - sequence, StreamReceiver::kStepEventCount);
  }
  EXPECT_EQ(subscriber.get_applied_sequence(), get_last_sequence());
  expect_exact_ledgers();
}

}  // namespace
}  // namespace kestrel
