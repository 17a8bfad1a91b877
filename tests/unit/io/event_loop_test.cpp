#include "io/event_loop.h"

#include "client/client_socket.h"
#include "io/node_health.h"
#include "test_network.h"

namespace kestrel {
namespace {

/// Sends its input to the engine from on_poll, as a gateway does.
class ForwardingNode final : public Node, public ConnectionHandler {
 public:
  explicit ForwardingNode(Transport& transport) : transport_{transport} {}

  void on_datagram(const Datagram& datagram, ClockReading now) override {
    on_data({}, datagram.payload, now);
  }
  void on_data(ConnectionId, Bytes bytes, ClockReading now) override {
    on_input(now);
    input_ += to_text(bytes);
  }
  void on_poll(ClockReading) override {
    ++poll_count;
    if (!input_.empty()) {
      send_text(transport_, kEngine, std::exchange(input_, ""));
    }
  }
  void on_stop() override { send_text(transport_, kEngine, "stopped"); }
  void on_connect(ConnectionId, ClockReading) override {}
  void on_writable(ConnectionId) override {}
  void on_disconnect(ConnectionId, ClockReading) override {}

  std::atomic<int> poll_count = 0;
  std::function<void(ClockReading)> on_input = [](ClockReading) {};

 private:
  Transport& transport_;
  std::string input_;
};

class EventLoopTest : public testing::TestWithParam<IdleMode> {
 protected:
  explicit EventLoopTest(TransportKind transport = TransportKind::kUdp) : network_{transport} {
    loop_.serve_clients(*server_, node_);
  }
  ~EventLoopTest() override { loop_.request_stop(); }

  void start_loop() { thread_ = std::jthread{&EventLoop::run, &loop_, std::ref(node_)}; }

  /// Stalls the loop in the handler of each input. Expects that the next input's time follows the
  /// stall, during which it could have arrived, to within the 1 ms error of LoopClock.
  void expect_clock_reading_per_input(int expected_count) {
    std::atomic<int> input_count = 0;
    MonotonicTime stall_end_time;
    node_.on_input = [&](ClockReading now) {
      EXPECT_GT(now.monotonic + 2ms, stall_end_time);
      std::this_thread::sleep_for(10ms);
      stall_end_time = read_clocks().monotonic;
      ++input_count;
    };
    start_loop();
    EXPECT_TRUE(wait_until([&] { return input_count == expected_count; }));
    loop_.request_stop();
    thread_.join();
  }

  void expect_clock_reading_per_datagram() {
    constexpr int kDatagramCount = 4;
    for (int count = 0; count < kDatagramCount; ++count) {
      send_text(*engine_, kGateway, "response");
    }
    engine_->flush();
    expect_clock_reading_per_input(kDatagramCount);
  }

  TestNetwork network_;
  Metrics metrics_;
  std::unique_ptr<NetworkTransport> gateway_ = network_.open_node(kGateway);
  std::unique_ptr<NetworkTransport> engine_ = network_.open_node(kEngine);
  std::unique_ptr<ClientServer> server_ = take_value(
      ClientServer::open(*parse_socket_address("127.0.0.1", 0), 1, GetParam() == IdleMode::kSleep,
                         gateway_->get_scheduler(), metrics_));
  TcpServer& tcp_server_ = server_->get_tcp_server();
  ForwardingNode node_{*gateway_};
  EventLoop loop_{*gateway_, GetParam(), metrics_};
  std::jthread thread_;
};

INSTANTIATE_TEST_SUITE_P(, EventLoopTest,
                         testing::Values(IdleMode::kSleep, IdleMode::kYield, IdleMode::kSpin));

TEST_P(EventLoopTest, PollsWithoutInput) {
  start_loop();
  EXPECT_TRUE(wait_until([&] { return node_.poll_count > 5; }));
}

TEST_P(EventLoopTest, NodeIsUnhealthyOnceItsLoopHasNotPolledForTheTimeout) {
  metrics_.set_state("ready", true);
  const MonotonicTime start_time = read_clocks().monotonic;
  start_loop();
  ASSERT_TRUE(wait_until([&] { return node_.poll_count > 0; }));
  EXPECT_TRUE(assess_health(metrics_, start_time).is_healthy);

  loop_.request_stop();
  thread_.join();
  const NodeHealth health = assess_health(metrics_, read_clocks().monotonic + kLoopHangTimeout);
  EXPECT_FALSE(health.is_healthy);
  EXPECT_STREQ(health.state, "hung");
}

TEST_P(EventLoopTest, ForwardsOrderBeforeReadingEarlierStreamDatagram) {
  const FileDescriptor client = take_value(start_tcp_connection(tcp_server_.get_address()));
  LoopClock clock;
  ASSERT_TRUE(
      wait_until([&] { return tcp_server_.deliver_events(node_, clock) != BatchStatus::kEmpty; }));
  send_text(*engine_, kAllSubscribers, "stream", MessageKind::kStream);
  ASSERT_EQ(write_socket(client, to_payload("order")), 5);
  start_loop();
  EXPECT_THAT(receive_texts(*engine_, 2), testing::ElementsAre("order", "stream"));
}

TEST_P(EventLoopTest, ForwardsInputFromARingClient) {
  start_loop();
  ClientSocket client{{{tcp_server_.get_address().native, true}}};
  client.connect(0);
  ByteBuffer buffer(RingConnection::kMaxRecordSize);
  for (const char* text : {"first", "second"}) {
    ASSERT_TRUE(
        wait_until([&] { return client.read(buffer) && client.write(to_payload(text)) > 0; }));
    EXPECT_THAT(receive_texts(*engine_, 1), testing::ElementsAre(text));
  }
}

TEST_P(EventLoopTest, FlushesFullDatagramAfterPoll) {
  start_loop();
  const std::string text(network_.deployment.cluster.get_max_payload_size(), 'x');
  send_text(*engine_, kGateway, text);
  engine_->flush();
  EXPECT_THAT(receive_texts(*engine_, 1), testing::ElementsAre(text));
}

TEST_P(EventLoopTest, ExecutesTasksOnItsThreadUntilStopped) {
  start_loop();
  std::thread::id task_thread_id;
  EXPECT_TRUE(loop_.execute_task([&] { task_thread_id = std::this_thread::get_id(); }));
  EXPECT_EQ(task_thread_id, thread_.get_id());
  loop_.request_stop();
  EXPECT_FALSE(loop_.execute_task([] { ADD_FAILURE(); }));
  EXPECT_THAT(receive_texts(*engine_, 1), testing::ElementsAre("stopped"));
}

TEST_P(EventLoopTest, ReadsTheClockForEachUdpDatagramOfABatch) {
  expect_clock_reading_per_datagram();
}

class RingEventLoopTest : public EventLoopTest {
 protected:
  RingEventLoopTest() : EventLoopTest{TransportKind::kSharedMemory} {}
};

INSTANTIATE_TEST_SUITE_P(, RingEventLoopTest, testing::Values(IdleMode::kYield));

TEST_P(RingEventLoopTest, ReadsTheClockForEachDatagramOfABatch) {
  expect_clock_reading_per_datagram();
}

TEST_P(RingEventLoopTest, ReadsTheClockForEachClientOfABatch) {
  ClientSocket first{{{tcp_server_.get_address().native, true}}};
  ClientSocket second{{{tcp_server_.get_address().native, true}}};
  ByteBuffer buffer(RingConnection::kMaxRecordSize);
  LoopClock clock;
  for (ClientSocket* client : {&first, &second}) {
    client->connect(0);
    ASSERT_TRUE(wait_until([&] {
      server_->get_ring_server().deliver_events(node_, clock);
      return client->read(buffer) && client->write(to_payload("order")) > 0;
    }));
  }
  expect_clock_reading_per_input(2);
}

}  // namespace
}  // namespace kestrel
