#include "stream_fixture.h"

namespace kestrel {
namespace {

constexpr NodeId kServiceNode = make_account_service_node(0);

struct Request : RetransmitRequest {
  NodeId destination;
};

std::size_t count_requests(const std::vector<Request>& requests, std::uint8_t replica_index) {
  return std::ranges::count(requests, make_sequencer_node(replica_index), &Request::destination);
}

class ServiceFetcherTest : public StreamFixture {
 protected:
  void SetUp() override {
    fetcher_.extend_range(replica_sequence_);
    requests_ = poll_fetcher({});
  }

  std::vector<Request> poll_fetcher(Duration elapsed) {
    now_ += elapsed;
    fetcher_.on_poll(now_);
    std::vector<Request> requests;
    for (const auto& datagram : endpoints_[kServiceNode].transport.take_datagrams()) {
      requests.push_back({load_value<RetransmitRequest>(datagram.payload), datagram.destination});
    }
    return requests;
  }

  void deliver_reply(const Request& request, RangeStatus status = RangeStatus::kOk) {
    RangeHeader header{
        .status = status, .request_time = request.request_time, .range = request.range};
    header.last_sequence = replica_sequence_;
    ByteBuffer payload;
    std::ranges::copy(to_bytes(header), std::back_inserter(payload));
    for (Sequence last = request.range.after;
         status == RangeStatus::kOk && last < request.range.last; last = last + 1) {
      std::ranges::copy(to_bytes(StreamEvent{.sequence = last + 1}), std::back_inserter(payload));
    }
    ASSERT_TRUE(
        fetcher_.on_datagram({request.destination, MessageKind::kRetransmitReply, payload}, now_));
  }

  void deliver_replies(std::uint8_t replica_index) {
    for (const Request& request : requests_) {
      if (request.destination.replica_index == replica_index) {
        deliver_reply(request);
      }
    }
  }

  Sequence replica_sequence_{100'000'000};  // Stated in each reply.
  RangeFetcher fetcher_{make_context(kServiceNode), Sequence{}, [](EventSpan, Sequence) {}};
  std::vector<Request> requests_;  // The first window.
};

TEST_F(ServiceFetcherTest, RetriesSilentReplicaOnlyAfterTheMaximumTimeout) {
  deliver_reply(requests_[0]);
  EXPECT_EQ(poll_fetcher(RetryTimer::kMaxTimeout - 1ms).size(), 1);
  EXPECT_EQ(get_metric(kServiceNode, "stream_repair_retries_total"), 0);
  EXPECT_EQ(poll_fetcher(1ms).at(0).range.after, requests_[1].range.after);
}

TEST_F(ServiceFetcherTest, LaterReplyCausesEarlyRetryOfOnlyThePrecedingRequest) {
  deliver_reply(requests_[2]);  // From the same backup as request 0.
  EXPECT_EQ(poll_fetcher(10ms).at(0).range.after, requests_[0].range.after);
  EXPECT_EQ(get_metric(kServiceNode, "stream_repair_retries_total"), 1);
}

TEST_F(ServiceFetcherTest, RetriesRefusedRequestAtOnce) {
  deliver_reply(requests_[0], RangeStatus::kUnavailable);
  EXPECT_EQ(poll_fetcher({}).at(0).range.after, requests_[0].range.after);
}

TEST_F(ServiceFetcherTest, HalvedWindowGrowsByOneRequestEachRoundTrip) {
  std::vector<Request> requests = poll_fetcher(RetryTimer::kMaxTimeout);
  ASSERT_EQ(requests.size(), requests_.size() / 2);
  for (const Request& request : requests_) {
    deliver_reply(request);
  }
  for (int round = 0; round < 16; ++round) {
    requests = poll_fetcher(1ms);
    for (const Request& request : requests) {
      deliver_reply(request);
    }
  }
  EXPECT_EQ(requests.size(), requests_.size());
}

TEST_F(ServiceFetcherTest, DividesRequestsBetweenTheBackupsByTheirReplies) {
  EXPECT_EQ(count_requests(requests_, 1), 16);
  EXPECT_EQ(count_requests(requests_, 2), 16);
  deliver_replies(2);
  EXPECT_EQ(count_requests(poll_fetcher(1ms), 2), 16);
}

TEST_F(ServiceFetcherTest, AvoidsLaggingBackup) {
  deliver_replies(2);
  replica_sequence_ = requests_.back().range.last;
  deliver_replies(1);
  EXPECT_EQ(count_requests(poll_fetcher(1ms), 2), 32);
}

TEST_F(ServiceFetcherTest, AvoidsSilentBackupForHalfASecond) {
  deliver_replies(2);
  requests_ = poll_fetcher(RetryTimer::kMaxTimeout);
  for (int round = 0; round < 5; ++round) {
    ASSERT_EQ(count_requests(requests_, 2), requests_.size());
    deliver_replies(2);
    requests_ = poll_fetcher(100ms);
  }
  EXPECT_GT(count_requests(requests_, 1), 0);
}

/// Each replica sends at 75 MB/s, less than the stream, through a 1 MB tail-drop queue. It stalls
/// for 10 ms in every 50.
class ServiceCatchUpTest : public StreamFixture {
 protected:
  static constexpr std::size_t kEventsPerTick = 65;  // 1.3 million a second.
  static constexpr std::size_t kMaxLag = 20'000;

  void SetUp() override {
    config_.mtu = 32'768;
    config_.stream.fanout = StreamFanout::kPartitioned;
    config_.stream.retention_event_count = kMaxLag / 4;
    config_.replication.segment_bytes = 1 << 20;
    latency_ = 3ms;
    start_nodes();
    should_drop_ = [this](const Packet& packet) {
      return is_limited(packet) && !enqueue_packet(packet);
    };
    get_extra_delay_ = [this](const Packet& packet) {
      const MonotonicTime send_time = std::max(now_, idle_times_[packet.source]);
      const Duration stall = 10ms - send_time.time_since_epoch() % 50ms;
      return is_limited(packet) ? send_time - now_ + std::max(stall, Duration{}) : Duration{};
    };
  }

  static bool is_limited(const Packet& packet) {
    return packet.kind == MessageKind::kRetransmitReply;
  }

  bool enqueue_packet(const Packet& packet) {
    constexpr Duration kQueueDuration = 13ms;
    MonotonicTime& idle_time = idle_times_[packet.source];
    if (idle_time > now_ + kQueueDuration) {
      return false;
    }
    idle_time = std::max(idle_time, now_) + Duration{1us} * std::ssize(packet.payload) / 75;
    return true;
  }

  std::map<NodeId, MonotonicTime> idle_times_;  // When each sender's queue is empty.
};

TEST_F(ServiceCatchUpTest, RestartedServiceCatchesUpFromTheJournalUnderLoad) {
  services_[1].reset();
  services_[0].reset();
  const auto run_load_until = [&](const auto& condition) {
    return run_until(
        [&] {
          commit_trades(kAccount, kEventsPerTick);
          return condition();
        },
        1s);
  };
  ASSERT_TRUE(run_load_until([&] { return events_.size() > 300'000; }));
  start_service(0);
  EXPECT_TRUE(run_load_until(
      [&] { return get_last_sequence() - services_[0]->get_applied_sequence() < kMaxLag; }));
  EXPECT_GT(get_metric(make_sequencer_node(1), "trade_journal_reads_total") +
                get_metric(make_sequencer_node(2), "trade_journal_reads_total"),
            100);
  expect_exact_ledgers();
}

}  // namespace
}  // namespace kestrel
