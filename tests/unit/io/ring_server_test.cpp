#include "io/ring_server.h"

#include <sys/mman.h>

#include <deque>

#include "client/client_socket.h"
#include "test_network.h"

namespace kestrel {
namespace {

constexpr ConnectionId kFirstId{0};

class RingServerTest : public testing::Test, public ConnectionHandler {
 protected:
  void on_connect(ConnectionId, ClockReading) override { events_ += "[connect]"; }
  void on_writable(ConnectionId) override { events_ += "[writable]"; }
  void on_disconnect(ConnectionId, ClockReading) override { events_ += "[disconnect]"; }
  void on_data(ConnectionId, Bytes bytes, ClockReading) override { events_ += to_text(bytes); }

  /// Returns the events since the last call.
  std::string serve_clients() {
    server_->deliver_events(*this, clock_);
    server_->scan_rings();
    server_->deliver_input(*this, SIZE_MAX, read_clocks);
    return std::exchange(events_, "");
  }

  void connect_client() {
    client_.connect(0);
    ASSERT_EQ(serve_clients(), "[connect]");
    ASSERT_EQ(read_client(), "");
  }

  std::string read_client() {
    const Result<Bytes> input = client_.read(buffer_);
    return input ? to_text(*input) : input.error().message;
  }

  bool is_client_ready_to_poll() {
    pollfd entry = client_.get_poll_entry(false);
    return ::poll(&entry, 1, 0) > 0;
  }

  LoopClock clock_;
  Metrics metrics_;
  SocketAddress address_ = *parse_socket_address(TestNetwork{}.deployment.hosts[0].address, 1);
  std::unique_ptr<RingServer> server_ = take_value(RingServer::open(address_, false, metrics_));
  ClientSocket client_{{{address_.native, true}}};
  ByteBuffer buffer_ = ByteBuffer(1 << 20);
  std::string events_;
};

TEST_F(RingServerTest, DeliversDataBeforeDisconnectAndReusesId) {
  for (int round = 0; round < 3; ++round) {
    connect_client();
    EXPECT_EQ(client_.write(to_payload("order")), 5);
    client_.close();
    EXPECT_EQ(serve_clients(), "order[disconnect]");
  }
}

TEST_F(RingServerTest, FloodingClientsTakeTurnsInBoundedBatches) {
  constexpr std::size_t kRecordSize = RingConnection::kMaxRecordSize;
  std::deque<ClientSocket> clients;
  for (char letter = 'a'; letter <= 'h'; ++letter) {
    ClientSocket& client =
        clients.emplace_back(std::vector<ClientSocket::Address>{{address_.native, true}});
    client.connect(0);
    ASSERT_EQ(serve_clients(), "[connect]");
    ASSERT_TRUE(client.read(buffer_));
  }
  for (char letter = 'a'; ClientSocket & client : clients) {
    ASSERT_EQ(client.write(to_payload(std::string(2 * kRecordSize, letter++))), 2 * kRecordSize);
  }
  const auto list_served_clients = [this] {
    std::string letters = serve_clients();
    letters.erase(std::ranges::unique(letters).begin(), letters.end());
    return letters;
  };
  EXPECT_EQ(list_served_clients(), "abcde");
  EXPECT_EQ(list_served_clients(), "fgh");
  EXPECT_EQ(list_served_clients(), "abcde");
}

TEST_F(RingServerTest, ClientReadsOutputBeforeTheClose) {
  connect_client();
  server_->write(kFirstId, to_payload("report"));
  server_->close(kFirstId);
  EXPECT_EQ(read_client(), "report");
  EXPECT_EQ(read_client(), "the gateway closed the connection");
}

TEST_F(RingServerTest, ShortWriteIsFollowedByOnWritable) {
  connect_client();
  const std::string text(1 << 20, 'x');
  const std::size_t size = server_->write(kFirstId, to_payload(text));
  server_->flush();
  ASSERT_LT(size, text.size());
  EXPECT_EQ(serve_clients(), "");
  EXPECT_EQ(read_client(), text.substr(0, size));
  EXPECT_EQ(serve_clients(), "[writable]");
}

TEST_F(RingServerTest, PausedConnectionDeliversNothingUntilResumed) {
  connect_client();
  server_->set_reading_paused(kFirstId, true);
  client_.write(to_payload("order"));
  EXPECT_EQ(serve_clients(), "");
  server_->set_reading_paused(kFirstId, false);
  EXPECT_EQ(serve_clients(), "order");
}

TEST_F(RingServerTest, ReportsAPendingConnectionUntilItIsDelivered) {
  EXPECT_FALSE(server_->has_pending_connections());
  client_.connect(0);
  EXPECT_TRUE(server_->has_pending_connections());
  EXPECT_EQ(serve_clients(), "[connect]");
  EXPECT_FALSE(server_->has_pending_connections());
}

TEST_F(RingServerTest, ReportsUnreadInputUntilItIsDelivered) {
  connect_client();
  client_.write(to_payload("order"));
  EXPECT_TRUE(server_->has_unread_input(kFirstId));
  EXPECT_EQ(serve_clients(), "order");
  EXPECT_FALSE(server_->has_unread_input(kFirstId));
}

TEST_F(RingServerTest, ReportWakesASleepingClient) {
  connect_client();
  EXPECT_FALSE(is_client_ready_to_poll());
  server_->write(kFirstId, to_payload("report"));
  server_->flush();
  EXPECT_TRUE(is_client_ready_to_poll());
  EXPECT_EQ(read_client(), "report");
  EXPECT_EQ(read_client(), "");
  EXPECT_FALSE(is_client_ready_to_poll());
}

TEST_F(RingServerTest, MemoryCannotShrinkAndAnInvalidRecordEndsOnlyItsConnection) {
  const FileDescriptor socket{::socket(AF_UNIX, SOCK_STREAM, 0)};
  const auto address = RingConnection::get_listen_address(address_.native);
  ASSERT_EQ(::connect(socket.get(), address.get_pointer(), address.size), 0);
  ASSERT_EQ(serve_clients(), "[connect]");
  connect_client();

  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(int))> control{};
  iovec vector{buffer_.data(), 1};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = &control,
                .msg_controllen = control.size()};
  ASSERT_EQ(::recvmsg(socket.get(), &header, 0), 1);
  const FileDescriptor memory{load_value<int>(Bytes{control}.subspan(CMSG_LEN(0)))};
  EXPECT_NE(::ftruncate(memory.get(), 0), 0);

  const std::uint64_t oversized_header = std::uint64_t{UINT16_MAX} << 32 | 1;
  ASSERT_EQ(::pwrite(memory.get(), &oversized_header, 8, SharedRing::kControlSize), 8);
  client_.write(to_payload("order"));
  EXPECT_EQ(serve_clients(), "[disconnect]order");
}

TEST_F(RingServerTest, CloseOfPausedConnectionKeepsItsInput) {
  connect_client();
  server_->set_reading_paused(kFirstId, true);
  client_.write(to_payload("cancel"));
  client_.close();
  ASSERT_EQ(serve_clients() + serve_clients(), "");
  EXPECT_EQ(server_->deliver_events(*this, clock_), BatchStatus::kEmpty);
  server_->set_reading_paused(kFirstId, false);
  EXPECT_EQ(serve_clients(), "cancel[disconnect]");
}

}  // namespace
}  // namespace kestrel
