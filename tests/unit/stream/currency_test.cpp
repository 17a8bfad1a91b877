#include "stream_fixture.h"

namespace kestrel {
namespace {

class CurrencyTest : public StreamFixture, public testing::WithParamInterface<StreamFanout> {
 protected:
  void SetUp() override {
    config_.stream.fanout = GetParam();
    start_nodes();
    log_in(kAccount);
  }

  StreamSubscriber& get_subscriber() { return gateways_[0]->subscriber; }

  bool run_until_passed(ReadBarrier barrier, Duration timeout = 2s) {
    return run_until([&] { return get_subscriber().has_passed_read_barrier(barrier); }, timeout);
  }

  /// Increases the delay in steps that never look like silence.
  void delay_gradually(const std::function<bool(const Packet&)>& should_delay) {
    get_extra_delay_ = [=, this, start_time = now_](const Packet& packet) {
      return packet.destination == kGatewayNode && should_delay(packet)
                 ? std::min<Duration>(now_ - start_time, 2s)
                 : Duration{};
    };
    run_for(4s);
  }

  void expect_no_stale_current_stream() {
    commit_trades(kAccount, 1);
    run_for(config_.stream.silence_timeout);
    EXPECT_FALSE(run_until(
        [&] {
          return is_current() && get_subscriber().get_applied_sequence() < get_last_sequence();
        },
        3s));
  }
};

TEST_P(CurrencyTest, DelayedStreamIsNotCurrent) {
  delay_gradually([](const Packet& packet) { return packet.kind == MessageKind::kStream; });
  expect_no_stale_current_stream();
}

TEST_P(CurrencyTest, DelayedStreamAndRepliesAreNotCurrent) {
  delay_gradually([](const Packet&) { return true; });
  expect_no_stale_current_stream();
}

TEST_P(CurrencyTest, StaysCurrentWhileOnlyBackupsReceiveItsRequests) {
  backup_role_ = StreamRole::kCurrentBackup;
  drop_packets(MessageKind::kStatusRequest, make_sequencer_node(leader_index_));
  EXPECT_FALSE(run_until([&] { return !is_current(); }, 1s));
}

TEST_P(CurrencyTest, BackupInALongCommandConfirmsNoEnd) {
  backup_role_ = StreamRole::kCurrentBackup;
  should_drop_ = [&](const Packet& packet) {
    return packet.source == make_sequencer_node(leader_index_);
  };
  run_for(1s);
  ASSERT_TRUE(is_current());
  log_progress_.has_long_command = true;
  run_for(config_.stream.silence_timeout + 1ms);
  EXPECT_FALSE(run_until([&] { return is_current(); }, 1s));
  log_progress_.has_long_command = false;
  EXPECT_TRUE(run_until([&] { return is_current(); }, 1s));
}

class FastBackupTest : public CurrencyTest {
 protected:
  static constexpr std::size_t kEventCount = 100'000;

  /// Only one backup applies kEventCount further events.
  void SetUp() override {
    config_.replication.segment_bytes = 64 << 20;
    config_.stream.retention_event_count = 2 * kEventCount;
    config_.stream.silence_timeout = 1s;
    CurrencyTest::SetUp();
    backup_role_ = StreamRole::kCurrentBackup;
    latency_ = 2ms;
    for (std::size_t index = 1; index <= kEventCount; ++index) {
      const StreamEvent event = make_import_event(get_last_sequence() + index);
      servers_[2]->append_events({&event, 1});
    }
  }

  static StreamEvent make_import_event(Sequence sequence) {
    StreamEvent event = make_event(EventType::kCreditRetained, kNoAccount,
                                   AccountAmount{.account_id = kOtherAccount});
    event.sequence = sequence;
    return event;
  }
};

TEST_P(FastBackupTest, EventsOfItsUnfinishedRequestHoldNoOrder) {
  log_progress_.has_long_command = true;
  EXPECT_FALSE(run_until([&] { return !is_current(); }, 3s));
}

TEST_P(FastBackupTest, FinishedEventsAreFetchedInPartsThatEachHoldOrdersForOneRoundTrip) {
  MonotonicTime current_time = now_;
  EXPECT_TRUE(run_until(
      [&] {
        current_time = is_current() ? now_ : current_time;
        return get_subscriber().get_applied_sequence() == get_last_sequence() + kEventCount ||
               now_ - current_time > 5 * latency_;
      },
      config_.stream.silence_timeout));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence() + kEventCount);
}

INSTANTIATE_TEST_SUITE_P(, FastBackupTest,
                         testing::Values(StreamFanout::kMulticast, StreamFanout::kPartitioned));

TEST_P(CurrencyTest, SlowLinkFromTheLeaderLeavesTheStreamLive) {
  backup_role_ = StreamRole::kCurrentBackup;
  for (const int percentage : {60, 150, 1000}) {
    get_extra_delay_ = [&](const Packet& packet) {
      const bool is_slow =
          packet.source == make_sequencer_node(0) && packet.destination == kGatewayNode;
      return is_slow ? config_.stream.silence_timeout * percentage / 100 : Duration{};
    };
    for (const std::size_t count : {0, 1}) {
      const auto is_not_live = [&] {
        commit_trades(kAccount, count);
        return !get_subscriber().is_live(now_);
      };
      for (const MonotonicTime end = now_ + 2s; now_ < end; run_for(1ms)) {
        is_not_live();
      }
      EXPECT_FALSE(run_until(is_not_live, 500ms)) << percentage << " " << count;
    }
  }
}

TEST_P(CurrencyTest, GatewayDoesNotJoinAtOldPacketsAndALaggingReplica) {
  for (const std::uint8_t index : {1, 2}) {
    servers_[index].reset();
  }
  get_extra_delay_ = [](const Packet& packet) {
    return packet.kind == MessageKind::kStream ? 100ms : 0ms;
  };
  run_for(50ms);
  commit_instrument(0, true);
  run_for(1ms);
  for (const std::uint8_t index : {1, 2}) {
    start_server(index);
    servers_[index]->append_events(EventSpan{events_}.first(1));
  }
  start_gateway(0);
  ASSERT_TRUE(run_until([&] { return get_subscriber().is_ready(); }));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence());
}

TEST_P(CurrencyTest, BarrierFetchesLostEvents) {
  drop_packets(MessageKind::kStream, kGatewayNode);
  commit_instrument(0, true);
  ASSERT_TRUE(run_until_passed(get_subscriber().request_read_barrier(), 5ms));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence());
}

TEST_P(CurrencyTest, BarrierPassesInAGapWithoutReferenceEvents) {
  should_drop_ = [](const Packet& packet) {
    return packet.kind == MessageKind::kStream || packet.kind == MessageKind::kRetransmitReply;
  };
  commit_trades(kAccount, 1);
  ASSERT_TRUE(run_until_passed(get_subscriber().request_read_barrier()));
  EXPECT_LT(get_subscriber().get_applied_sequence(), get_last_sequence());
}

TEST_P(CurrencyTest, BarrierIgnoresTheReplyToAnEarlierRequest) {
  drop_packets(MessageKind::kStream, kGatewayNode);
  get_extra_delay_ = [](const Packet& packet) {
    return packet.kind == MessageKind::kBarrierReply ? 1ms : 0ms;
  };
  const ReadBarrier first_barrier = get_subscriber().request_read_barrier();
  run_for(500us);
  commit_instrument(0, true);
  const ReadBarrier second_barrier = get_subscriber().request_read_barrier();
  ASSERT_TRUE(run_until_passed(first_barrier));
  EXPECT_FALSE(get_subscriber().has_passed_read_barrier(second_barrier));
  ASSERT_TRUE(run_until_passed(second_barrier));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence());
}

TEST_P(CurrencyTest, BarrierWaitsUntilTheLeaderHasAppliedItsLogAtTheRequest) {
  log_progress_ = {.applied_index = 4, .leader = {.last_index = 5}};
  const ReadBarrier barrier = get_subscriber().request_read_barrier();
  EXPECT_FALSE(run_until_passed(barrier, 200ms));
  commit_instrument(0, true);
  log_progress_ = {.applied_index = 5, .leader = {.last_index = 9}};
  ASSERT_TRUE(run_until_passed(barrier));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence());
}

TEST_P(CurrencyTest, BarrierWaitsForTheAnswerToALaterHeartbeat) {
  run_for(1ms);
  are_heartbeats_answered_ = false;
  const ReadBarrier barrier = get_subscriber().request_read_barrier();
  EXPECT_FALSE(run_until_passed(barrier, 200ms));
  are_heartbeats_answered_ = true;
  EXPECT_TRUE(run_until_passed(barrier));
}

TEST_P(CurrencyTest, BarrierNeedsALeaderButNoLinkToIt) {
  backup_role_ = StreamRole::kCurrentBackup;
  leader_index_ = kReplicaCount;
  const ReadBarrier barrier = get_subscriber().request_read_barrier();
  EXPECT_FALSE(run_until_passed(barrier, 200ms));
  leader_index_ = 0;
  should_drop_ = [](const Packet& packet) {
    return std::minmax(packet.source, packet.destination) ==
           std::minmax(kGatewayNode, make_sequencer_node(0));
  };
  commit_instrument(0, true);
  ASSERT_TRUE(run_until_passed(barrier));
  EXPECT_EQ(get_subscriber().get_applied_sequence(), get_last_sequence());
}

INSTANTIATE_TEST_SUITE_P(Fanouts, CurrencyTest,
                         testing::Values(StreamFanout::kMulticast, StreamFanout::kPartitioned));

}  // namespace
}  // namespace kestrel
