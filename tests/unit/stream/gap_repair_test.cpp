#include "stream_fixture.h"
#include "wire/mold.h"

namespace kestrel {
namespace {

class GapRepairTest : public StreamFixture, public testing::WithParamInterface<StreamFanout> {
 protected:
  void SetUp() override {
    config_.stream.fanout = GetParam();
    start_nodes();
    log_in(kAccount);
  }

  /// Commits trades whose live packets gateway 0 never receives.
  void commit_lost_trades(std::size_t count) {
    const auto previous_rule = should_drop_;
    drop_packets(MessageKind::kStream, kGatewayNode);
    commit_trades(kAccount, count);
    run_for(500us);
    should_drop_ = previous_rule;
  }

  /// Excludes the retransmits of the setup from get_retransmitted_count.
  void reset_retransmitted_counts() {
    run_for(2 * config_.stream.heartbeat_interval);
    for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
      earlier_counts_[index] = get_retransmitted_count(index);
    }
  }

  void expect_repair_by_backups(std::size_t lost_count) {
    reset_retransmitted_counts();
    commit_lost_trades(lost_count);
    ASSERT_TRUE(run_until_current(2 * config_.stream.heartbeat_interval));
    EXPECT_EQ(gateways_[0]->events, events_);
    expect_exact_ledgers();
    run_for(2 * config_.stream.heartbeat_interval);
    EXPECT_EQ(get_metric(kGatewayNode, "stream_gaps_total"),
              get_fetched_count(lost_count) > 0 ? 1 : 0);
    EXPECT_EQ(get_retransmitted_count(leader_index_), 0);
    EXPECT_EQ(get_retransmitted_count(1) + get_retransmitted_count(2),
              get_fetched_count(lost_count));
  }

  Duration measure_repair() {
    commit_lost_trades(100);
    EXPECT_TRUE(run_until([&] { return !is_current(); }));
    const MonotonicTime start_time = now_;
    EXPECT_TRUE(run_until([&] { return is_current(); }));
    return now_ - start_time;
  }

  /// A MoldUDP64 heartbeat carries the last of `lost_count` events itself. With partitioned fan-out
  /// a gateway gets no such packet.
  [[nodiscard]] std::uint64_t get_fetched_count(std::uint64_t lost_count) const {
    return is_partitioned() ? lost_count : lost_count - 1;
  }

  static bool is_partitioned() { return GetParam() == StreamFanout::kPartitioned; }

  std::uint64_t get_retransmitted_count(std::uint8_t replica_index) const {
    return get_metric(make_sequencer_node(replica_index), "replay_retransmitted_events_total") -
           earlier_counts_[replica_index];
  }

  std::array<std::uint64_t, kReplicaCount> earlier_counts_{};
};

TEST_P(GapRepairTest, RecoversLastReportBeforeSilence) { expect_repair_by_backups(1); }

TEST_P(GapRepairTest, HeartbeatRevealsTailLossAndBackupRepairsIt) { expect_repair_by_backups(2); }

TEST_P(GapRepairTest, ClosesGapInOneRoundTripAndAdaptsItsTimeout) {
  for (const Duration latency : {50us, 1000us}) {
    latency_ = latency;
    for (int repair_index = 0; repair_index < 30; ++repair_index) {
      EXPECT_EQ(measure_repair(), 2 * latency);
    }
    const auto retry_count = get_metric(kGatewayNode, "stream_repair_retries_total");
    measure_repair();
    EXPECT_EQ(get_metric(kGatewayNode, "stream_repair_retries_total"), retry_count);
  }
}

/// Each retry would lengthen the queue in which the other gateways' requests wait.
TEST_P(GapRepairTest, SlowReplicasGetFewRetries) {
  get_extra_delay_ = [](const Packet& packet) {
    return packet.kind == MessageKind::kRetransmitRequest ? 20ms : 0ms;
  };
  drop_packets(MessageKind::kStream, kGatewayNode);
  commit_trades(kAccount, is_partitioned() ? 60'000 : 15'000);
  run_for(2ms);
  should_drop_ = {};
  ASSERT_TRUE(run_until_current());
  EXPECT_LT(get_metric(kGatewayNode, "stream_repair_retries_total"), 40) << "of 30 requests";
  expect_exact_ledgers();
}

TEST_P(GapRepairTest, AvoidsDeadBackupAfterOneTimeout) {
  servers_[1].reset();
  EXPECT_GT(measure_repair(), 2 * latency_);
  EXPECT_EQ(measure_repair(), 2 * latency_);
}

TEST_P(GapRepairTest, LeaderRepairsWhenNoBackupAnswers) {
  reset_retransmitted_counts();
  servers_[1].reset();
  servers_[2].reset();
  EXPECT_LT(measure_repair(), 10ms);
  // No backup pushes to the account services either. They fetch after two push timeouts at most.
  ASSERT_TRUE(run_until_current(is_partitioned() ? 2 * 100ms : 0ms));
  run_for(RetryTimer::kMaxTimeout);
  const std::size_t service_count = is_partitioned() ? config_.account_service_count : 0;
  EXPECT_EQ(get_retransmitted_count(leader_index_), get_fetched_count(100) + 100 * service_count);
}

TEST_P(GapRepairTest, PartlyFilledGapStaysOpenThroughOutageAndThenCloses) {
  int reply_count = 0;
  should_drop_ = [&](const Packet& packet) {
    return packet.kind == MessageKind::kRetransmitReply &&
           packet.payload.size() > sizeof(RangeHeader) && ++reply_count > 1;
  };
  commit_lost_trades(400);  // More than one datagram has.
  commit_trades(kAccount, 100);
  ASSERT_TRUE(run_until([&] { return !is_current(); }));
  EXPECT_FALSE(run_until([&] { return is_current(); }, 10s));
  EXPECT_GT(gateways_[0]->subscriber.get_applied_sequence(), Sequence{1});
  EXPECT_LT(gateways_[0]->subscriber.get_applied_sequence(), Sequence{401});
  EXPECT_LT(get_metric(kGatewayNode, "stream_repair_requests_total"), 250);
  expect_exact_ledgers();

  should_drop_ = {};
  EXPECT_TRUE(run_until_current(2 * RetryTimer::kMaxTimeout));
  EXPECT_EQ(gateways_[0]->events, events_);
}

TEST_P(GapRepairTest, ResumesWhenEverySourceRestartsInMidReply) {
  std::size_t reply_count = 0;
  should_drop_ = [&](const Packet& packet) {
    return packet.kind == MessageKind::kRetransmitReply && packet.destination == kGatewayNode &&
           packet.payload.size() > sizeof(RangeHeader) && ++reply_count > 2;
  };
  commit_lost_trades(1000);
  ASSERT_TRUE(run_until([&] { return reply_count > 2; }));
  for (auto& server : servers_) {
    server.reset();
  }
  should_drop_ = {};
  EXPECT_FALSE(run_until([&] { return is_current(); }, 1s));
  EXPECT_GT(gateways_[0]->subscriber.get_applied_sequence(), Sequence{1});

  for (std::uint8_t index = 0; index < kReplicaCount; ++index) {
    start_server(index);
    for (const StreamEvent& event : events_) {  // A restarted replica applies its log again.
      servers_[index]->append_events({&event, 1});
    }
  }
  EXPECT_TRUE(run_until_current());
  EXPECT_EQ(gateways_[0]->events, events_);
}

TEST_P(GapRepairTest, SilenceCountsAsGap) {
  drop_packets(MessageKind::kStream, kGatewayNode);
  run_for(config_.stream.silence_timeout - 2 * config_.stream.heartbeat_interval);
  EXPECT_TRUE(is_current());
  run_for(3 * config_.stream.heartbeat_interval);
  EXPECT_FALSE(is_current());
  should_drop_ = {};
  EXPECT_TRUE(run_until_current());
}

TEST_P(GapRepairTest, BacklogAfterPauseIsNotCurrentUntilItIsDrained) {
  get_extra_delay_ = [](const Packet& packet) {
    return packet.kind == MessageKind::kStream && packet.destination == kGatewayNode ? 2s : 0s;
  };
  run_for(1s);
  commit_trades(kAccount, 10);
  ASSERT_FALSE(is_current());
  ASSERT_TRUE(run_until([&] { return is_current(); }));
  EXPECT_EQ(gateways_[0]->subscriber.get_applied_sequence(), get_last_sequence());
}

TEST_P(GapRepairTest, NewLeaderPublishesNothingThatEverySubscriberHas) {
  commit_trades(kAccount, 50);
  ASSERT_TRUE(run_until_current());
  servers_[0].reset();
  leader_index_ = 1;
  should_drop_ = [&](const Packet& packet) {
    std::vector<StreamEvent> events;
    if (packet.kind == MessageKind::kStream && is_partitioned() &&
        packet.destination.role == Role::kGateway) {
      EXPECT_LT(packet.payload.size(), sizeof(StreamEvent));
    } else if (packet.kind == MessageKind::kStream) {
      EXPECT_TRUE(decode_mold_packet(packet.payload, events));
      EXPECT_EQ(events, std::vector{events_.back()});
    }
    return false;
  };
  run_for(2 * config_.stream.silence_timeout);
  EXPECT_TRUE(is_current());
  EXPECT_EQ(gateways_[0]->events, events_);
}

TEST_P(GapRepairTest, DeliversExactlyTheGatewaysPartition) {
  commit_trades(kAccount, 1);       // 2
  commit_trades(kOtherAccount, 1);  // 3
  commit_instrument(0, true);       // 4
  commit_grant(kAccount, 1);        // 5
  commit_trades(kAccount, 1);       // 6
  ASSERT_TRUE(run_until_current());
  EXPECT_EQ(gateways_[0]->events, (std::vector{events_[0], events_[1], events_[3], events_[4]}));
  EXPECT_EQ(gateways_[1]->events, (std::vector{events_[3], events_[4], events_[5]}));
  EXPECT_EQ(get_metric(kGatewayNode, "stream_gaps_total"), 0);
}

TEST_P(GapRepairTest, OnlyPartitionedFanoutOmitsOtherGatewaysEvents) {
  std::size_t byte_count = 0;
  should_drop_ = [&](const Packet& packet) {
    byte_count += packet.destination == kGatewayNode ? packet.payload.size() : 0;
    return false;
  };
  commit_trades(kOtherAccount, 1000);
  commit_lost_trades(1);
  commit_trades(kOtherAccount, 1000);
  ASSERT_TRUE(run_until_current());
  EXPECT_EQ(byte_count < 1000, GetParam() == StreamFanout::kPartitioned) << byte_count;
}

INSTANTIATE_TEST_SUITE_P(Fanouts, GapRepairTest,
                         testing::Values(StreamFanout::kMulticast, StreamFanout::kPartitioned));

using RangeFetcherTest = StreamFixture;

TEST_F(RangeFetcherTest, ToolReducesItsWindowWhileRequestsTimeOut) {
  RangeFetcher fetcher{make_context(kToolNode), Sequence{}, [](EventSpan, Sequence) {}};
  fetcher.extend_range(Sequence{1'000'000});
  std::vector<std::size_t> request_counts;
  for (int round = 0; round < 5; ++round) {
    now_ += RetryTimer::kMaxTimeout;
    fetcher.on_poll(now_);
    request_counts.push_back(endpoints_[kToolNode].transport.take_datagrams().size());
  }
  EXPECT_EQ(request_counts, (std::vector<std::size_t>{32, 16, 8, 4, 4}));
}

TEST_F(RangeFetcherTest, BoundsItsBufferWhileGapStaysOpen) {
  RangeFetcher fetcher{make_context(kToolNode), Sequence{}, [](EventSpan, Sequence) {}};
  std::vector<StreamEvent> events(512);
  const auto add_packet = [&](std::uint64_t packet_index) {
    const Sequence after{packet_index * events.size()};
    for (std::size_t index = 0; index < events.size(); ++index) {
      events[index].sequence = after + (index + 1);
    }
    fetcher.add_events({after, events.back().sequence}, events);
  };
  for (std::uint64_t packet_index = 1; packet_index < 4000; ++packet_index) {
    add_packet(packet_index);
  }
  EXPECT_LE(fetcher.get_buffered_count(), RangeFetcher::kMaxBufferedEventCount + events.size());
  EXPECT_EQ(fetcher.get_delivered_sequence(), Sequence{});

  add_packet(0);
  EXPECT_EQ(fetcher.get_buffered_count(), 0);
  EXPECT_EQ(fetcher.get_lag(), 512 * get_metric(kToolNode, "stream_buffer_overflows_total"));
}

}  // namespace
}  // namespace kestrel
