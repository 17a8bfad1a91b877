#include "io/tcp_server.h"

#include <sys/resource.h>

#include <thread>

#include "core/cpu_affinity.h"
#include "test_network.h"

namespace kestrel {
namespace {

constexpr ConnectionId kFirstId{0};
constexpr ConnectionId kSecondId{1};

/// The parameter selects an egress thread.
class TcpServerTest : public testing::TestWithParam<bool>, public ConnectionHandler {
 protected:
  TcpServerTest() {
    if (GetParam()) {
      server_ = take_value(TcpServer::open(*parse_socket_address("127.0.0.1", 0), 4, metrics_));
      EXPECT_TRUE(server_->start_egress_thread(get_thread_affinity().back()));
    }
  }

  void on_connect(ConnectionId, ClockReading) override { ++connect_count_; }
  void on_writable(ConnectionId) override { ++writable_count_; }
  void on_disconnect(ConnectionId, ClockReading) override { ++disconnect_count_; }
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading) override {
    received_[connection_id] += to_text(bytes);
    data_callback_();
  }

  bool serve_until(const auto& condition) {
    return wait_until([&] {
      server_->deliver_events(*this, clock_);
      return condition();
    });
  }

  FileDescriptor start_client() { return take_value(start_tcp_connection(server_->get_address())); }

  FileDescriptor connect_client() {
    const int expected_count = connect_count_ + 1;
    FileDescriptor client = start_client();
    EXPECT_TRUE(serve_until([&] { return connect_count_ == expected_count; }));
    return client;
  }

  /// Returns the number of bytes written.
  std::size_t write_until_blocked() {
    std::size_t total_size = 0;
    while (metrics_.get_value("tcp_short_writes_total") == 0) {
      total_size += server_->write(kFirstId, buffer_);
    }
    return total_size;
  }

  LoopClock clock_;
  Metrics metrics_;
  std::unique_ptr<TcpServer> server_ =
      take_value(TcpServer::open(*parse_socket_address("127.0.0.1", 0), 2, metrics_));
  ByteBuffer buffer_ = ByteBuffer(100'000);
  std::map<ConnectionId, std::string> received_;
  std::function<void()> data_callback_ = [] {};
  int connect_count_ = 0;
  int writable_count_ = 0;
  int disconnect_count_ = 0;
};

INSTANTIATE_TEST_SUITE_P(, TcpServerTest, testing::Bool());

TEST_P(TcpServerTest, DeliversDataBeforeDisconnectAndReusesId) {
  for (int count = 1; count <= 3; ++count) {
    EXPECT_EQ(write_socket(connect_client(), to_payload("ab")), 2);
    ASSERT_TRUE(serve_until([&] { return disconnect_count_ == count; }));
  }
  EXPECT_EQ(received_[kFirstId], "ababab");
  EXPECT_EQ(metrics_.get_value("tcp_connections"), 0);
}

TEST_P(TcpServerTest, ReportsWritableOnceAfterShortWrite) {
  const FileDescriptor client = connect_client();
  std::size_t unread_size = write_until_blocked();
  ASSERT_TRUE(serve_until([&] {
    unread_size -= read_socket(client, buffer_).value();
    return unread_size == 0 && writable_count_ > 0;
  }));
  EXPECT_EQ(server_->deliver_events(*this, clock_), BatchStatus::kEmpty);
  EXPECT_EQ(writable_count_, 1);
}

TEST_P(TcpServerTest, ReportsDisconnectAfterFailedWrite) {
  connect_client();
  write_until_blocked();
  EXPECT_EQ(disconnect_count_, 0);
  EXPECT_TRUE(serve_until([&] { return disconnect_count_ == 1; }));
}

TEST_P(TcpServerTest, ReportsAPendingConnectionUntilItIsDelivered) {
  EXPECT_FALSE(server_->has_pending_connections());
  const FileDescriptor client = start_client();
  ASSERT_TRUE(wait_until([&] { return server_->has_pending_connections(); }));
  ASSERT_TRUE(serve_until([&] { return connect_count_ == 1; }));
  EXPECT_FALSE(server_->has_pending_connections());
}

TEST_P(TcpServerTest, BoundsEachConnectionsShareOfBatch) {
  const FileDescriptor client = connect_client();
  ASSERT_GT(write_socket(client, buffer_), TcpServer::kMaxReadSize);
  ASSERT_TRUE(serve_until([&] { return !received_.empty(); }));
  EXPECT_LE(received_[kFirstId].size(), TcpServer::kMaxReadSize);
}

TEST_P(TcpServerTest, DeliversNothingForConnectionClosedEarlierInBatch) {
  const std::array clients{connect_client(), connect_client()};
  for (const FileDescriptor& client : clients) {
    EXPECT_EQ(write_socket(client, to_payload("a")), 1);
  }
  data_callback_ = [&] {
    server_->close(kFirstId);
    server_->close(kSecondId);
  };
  ASSERT_TRUE(serve_until([&] { return !read_socket(clients[1], buffer_); }));
  EXPECT_EQ(received_.size(), 1);
  EXPECT_EQ(disconnect_count_, 0);
}

TEST_P(TcpServerTest, CloseWithUnreadInputDeliversAllOutput) {
  const FileDescriptor client = connect_client();
  std::size_t unread_size = write_until_blocked();
  ASSERT_EQ(write_socket(client, to_payload("a")), 1);
  server_->close(kFirstId);
  ASSERT_TRUE(wait_until([&] {
    const auto size = read_socket(client, buffer_);
    unread_size -= size.value_or(0);
    return !size;
  }));
  EXPECT_EQ(unread_size, 0);

  // The client never closes, so kLingerTimeout releases the socket.
  EXPECT_TRUE(serve_until([&] { return metrics_.get_value("tcp_connections") == 0; }));
  EXPECT_TRUE(received_.empty());
  EXPECT_EQ(disconnect_count_, 0);
}

TEST_P(TcpServerTest, ClosesConnectionBeyondLimit) {
  const std::array clients{connect_client(), connect_client(), start_client()};
  ASSERT_TRUE(serve_until([&] { return !read_socket(clients[2], buffer_); }));
  EXPECT_EQ(connect_count_, 2);
  EXPECT_EQ(metrics_.get_value("tcp_accept_errors_total"), 1);
}

TEST_P(TcpServerTest, AcceptsAgainAfterDescriptorExhaustion) {
#ifdef __SANITIZE_ADDRESS__
  GTEST_SKIP() << "UBSan opens a pipe to check a vptr, which fails without free descriptors";
#endif
  const FileDescriptor client = start_client();
  const rlim_t limit = raise_descriptor_limit();
  const rlimit exhausted_limit{0, limit};
  ASSERT_EQ(::setrlimit(RLIMIT_NOFILE, &exhausted_limit), 0);
  const bool has_failed =
      serve_until([&] { return metrics_.get_value("tcp_accept_errors_total") > 0; });
  raise_descriptor_limit();
  EXPECT_TRUE(has_failed);
  EXPECT_TRUE(serve_until([&] { return connect_count_ == 1; }));
}

TEST_P(TcpServerTest, ResetOfPausedConnectionKeepsItsInput) {
  FileDescriptor client = connect_client();
  server_->set_reading_paused(kFirstId, true);
  ASSERT_EQ(write_socket(client, to_payload("cancel")), 6);
  const linger reset_on_close{1, 0};
  ASSERT_EQ(::setsockopt(client.get(), SOL_SOCKET, SO_LINGER, &reset_on_close, sizeof(linger)), 0);
  client = {};
  ASSERT_TRUE(
      wait_until([&] { return server_->deliver_events(*this, clock_) != BatchStatus::kEmpty; }));
  ASSERT_TRUE(
      wait_until([&] { return server_->deliver_events(*this, clock_) == BatchStatus::kEmpty; }));
  ASSERT_EQ(disconnect_count_, 0);
  EXPECT_TRUE(received_.empty());
  server_->set_reading_paused(kFirstId, false);
  ASSERT_TRUE(serve_until([&] { return disconnect_count_ == 1; }));
  EXPECT_EQ(received_[kFirstId], "cancel");
}

TEST_P(TcpServerTest, ReportsUnreadInputUntilItIsDelivered) {
  const FileDescriptor client = connect_client();
  EXPECT_FALSE(server_->has_unread_input(kFirstId));
  ASSERT_EQ(write_socket(client, to_payload("order")), 5);
  ASSERT_TRUE(wait_until([&] { return server_->has_unread_input(kFirstId); }));
  ASSERT_TRUE(serve_until([&] { return received_[kFirstId] == "order"; }));
  EXPECT_FALSE(server_->has_unread_input(kFirstId));
}

TEST_P(TcpServerTest, ReportsACloseBehindUnreadInput) {
  FileDescriptor client = connect_client();
  EXPECT_FALSE(server_->has_peer_closed(kFirstId));
  ASSERT_EQ(write_socket(client, to_payload("login")), 5);
  client = {};
  ASSERT_TRUE(wait_until([&] { return server_->has_peer_closed(kFirstId); }));
  EXPECT_TRUE(received_.empty());
  EXPECT_TRUE(serve_until([&] { return disconnect_count_ == 1; }));
}

}  // namespace
}  // namespace kestrel
