#include "feed/request_server.h"
#include "feed/snapshot_server.h"
#include "feed_fixture.h"
#include "wire/mold_publisher.h"

namespace kestrel::feed {
namespace {

using testing::ElementsAre;

/// Returns "<session> <number> <count>", after checking the messages.
std::string describe_packet(Bytes packet) {
  if (packet.empty()) {
    return "none";
  }
  EXPECT_LE(packet.size(), kMaxFeedPacketSize);
  const MoldHeader header = consume_value<MoldHeader>(packet).value();
  const std::uint64_t count = header.count == MoldHeader::kEndOfSession ? 0 : +header.count;
  EXPECT_TRUE(std::ranges::equal(
      packet, make_blocks(header.message_number, header.message_number + count)));
  return fmt::format("{} {} {}", trim_text(header.session), +header.message_number, +header.count);
}

class PublisherTest : public testing::Test {
 protected:
  std::vector<std::string> flush_at(Duration time) {
    publisher_.flush(MonotonicTime{time});
    return std::exchange(packets_, {});
  }

  ServiceHarness harness_{make_engine_node(EngineId{3}), {.generation = 2}};
  std::vector<std::string> packets_;
  MoldPublisher publisher_{harness_.context,
                           [this](Bytes packet) { packets_.push_back(describe_packet(packet)); }};
};

TEST_F(PublisherTest, SendsOnlyWhileLiveAndNumbersEveryMessage) {
  publisher_.skip_records({9, 10});
  EXPECT_THAT(flush_at(1s), ElementsAre());
  publisher_.add_records(make_blocks(10, 50));
  EXPECT_THAT(flush_at(1s), ElementsAre("0020000903 10 36", "0020000903 46 4"));
  EXPECT_THAT(flush_at(1009ms), ElementsAre());
  EXPECT_THAT(flush_at(1010ms), ElementsAre("0020000903 50 0"));
  publisher_.add_records(make_marker(FeedMarker::Kind::kSessionStart, {10}));
  publisher_.add_records(make_blocks(1, 2));
  EXPECT_THAT(flush_at(2s), ElementsAre("0020000903 50 65535", "0020001003 1 1"));
}

TEST_F(PublisherTest, RepeatsTheEndOfASessionForASecondAlsoUnderLoad) {
  publisher_.skip_records({9, 50});
  publisher_.add_records(make_marker(FeedMarker::Kind::kSessionStart, {10}));
  std::vector<std::uint64_t> end_numbers;
  for (std::uint64_t number = 1; number < 1000; ++number) {
    publisher_.add_records(make_blocks(number, number + 1));
    if (std::ranges::count(flush_at(1s + number * 5ms), "0020000903 50 65535") > 0) {
      end_numbers.push_back(number);
    }
  }
  EXPECT_THAT(end_numbers, ElementsAre(1, 3, 7, 15, 31, 63, 127, 255));
}

TEST_F(PublisherTest, StoreThatTakesOverRepeatsTheRecentMessages) {
  TestReplica replica;
  replica.add_until(100);
  replica.now += 10s;
  replica.add_until(110);
  replica.now += 25ms;
  replica.add_until(120);
  replica.store->relay_records({}, publisher_, false);
  replica.store->relay_records(make_blocks(120, 125), publisher_, true);
  EXPECT_THAT(flush_at(1s), ElementsAre("0020000103 100 20", "0020000103 120 5"));
}

TEST_F(PublisherTest, SendsNoPartOfAnImage) {
  publisher_.add_records(make_marker(FeedMarker::Kind::kImageStart, {1, 70}));
  publisher_.add_records(make_blocks(1, 10));
  EXPECT_THAT(flush_at(1s), ElementsAre());
  publisher_.add_records(make_marker(FeedMarker::Kind::kImageEnd, {1, 70}));
  EXPECT_THAT(flush_at(1s), ElementsAre("0020000103 70 0"));
}

class RequestServerTest : public testing::Test {
 protected:
  RequestServerTest() {
    replica_.add_until(20'000);
    replica_.sync();
    replica_.restart_at({1, 20'000});
    server_.emplace(*replica_.store, 10'000, replica_.harness.metrics);
  }

  std::string request(std::uint64_t number, std::uint16_t count, std::uint32_t source = 1,
                      bool is_current = true) {
    const MoldHeader header{replica_.store->get_session(1), number, count};
    return describe_packet(
        server_->answer_request(to_bytes(header), source, is_current, replica_.now));
  }

  std::size_t count_replies(std::uint32_t source) {
    std::size_t count = 0;
    while (request(20'000, 1, source) != "none") {
      ++count;
    }
    return count;
  }

  TestReplica replica_;
  std::optional<RequestServer> server_;
};

TEST_F(RequestServerTest, AnswersWithWhatFitsOnePacketAlsoAcrossChunks) {
  EXPECT_EQ(request(1, 3), "0000000103 1 3");
  EXPECT_EQ(request(Chunk::kMaxMessageCount - 5, UINT16_MAX), "0000000103 16379 36");
  EXPECT_EQ(request(19'999, 10), "0000000103 19999 1");
  EXPECT_EQ(request(UINT64_MAX, 10), "0000000103 20000 0");
  EXPECT_EQ(request(0, 10), "none");
  EXPECT_EQ(request(1, 0), "none");
}

TEST_F(RequestServerTest, ReplicaThatIsNotCurrentSendsMessagesButNoEnd) {
  EXPECT_EQ(request(1, 1, 1, false), "0000000103 1 1");
  EXPECT_EQ(request(20'000, 1, 1, false), "none");
}

TEST_F(RequestServerTest, LimitsEachSourceAndTheirSumAndChargesForOldChunks) {
  EXPECT_EQ(count_replies(1), 1000);
  EXPECT_EQ(request(1, 1, 2), "0000000103 1 1");
  EXPECT_EQ(count_replies(2), 899);
  EXPECT_EQ(count_replies(3), 0);
  replica_.now += 100ms;
  EXPECT_EQ(count_replies(3), 1000);
}

/// A client's address is its connection id divided by 100. Address 9 is not allowed.
class SnapshotServerTest : public testing::Test, private ConnectionTransport {
 protected:
  struct Client {
    std::size_t window_size = SIZE_MAX;
    ByteBuffer input;
    std::size_t unacknowledged_size = 0;
    bool is_closed = false;
    bool is_reset = false;
  };

  void connect(std::uint32_t id) { server_.on_connect(ConnectionId{id}, {replica_.now}); }

  /// Both describe what the client `id` has received.
  std::string log_in(std::uint32_t id, std::size_t window_size = SIZE_MAX) {
    ByteBuffer login;
    soup::append_login_request(login, {});
    clients_[id].window_size = window_size;
    connect(id);
    if (!clients_[id].is_closed) {
      server_.on_data(ConnectionId{id}, login, {replica_.now});
    }
    return poll_after({}, id);
  }

  std::string poll_after(Duration duration, std::uint32_t id) {
    replica_.now += duration;
    server_.poll(is_current_, replica_.now);
    std::string state = clients_[id].input.empty() ? "waiting" : "started";
    for (Bytes input = clients_[id].input;
         const auto packet = soup::PacketReader::consume_packet(input);) {
      if (const auto number = parse_end_of_snapshot(packet->payload)) {
        state = fmt::format("next {}", *number);
      } else if (packet->type == soup::PacketType::kLoginRejected) {
        state = fmt::format("rejected {}", static_cast<char>(packet->payload.front()));
      }
    }
    return state + (clients_[id].is_closed ? ", closed" : "");
  }

  TestReplica replica_;
  bool is_current_ = true;
  std::map<std::uint32_t, Client> clients_;
  SnapshotServer server_{*replica_.store, *this, [](std::uint32_t address) { return address != 9; },
                         replica_.harness.metrics};

 private:
  std::size_t write(ConnectionId connection_id, Bytes bytes) override {
    Client& client = clients_[to_underlying(connection_id)];
    bytes = bytes.first(std::min(bytes.size(), client.window_size - client.input.size()));
    append_bytes(client.input, bytes);
    return bytes.size();
  }
  std::uint32_t get_peer_address(ConnectionId connection_id) override {
    return clients_[to_underlying(connection_id)].is_reset ? 0 : to_underlying(connection_id) / 100;
  }
  std::size_t get_unacknowledged_size(ConnectionId connection_id) override {
    return clients_[to_underlying(connection_id)].unacknowledged_size;
  }
  bool has_unread_input(ConnectionId /*connection_id*/) override { return false; }
  void close(ConnectionId connection_id) override {
    clients_[to_underlying(connection_id)].is_closed = true;
  }
};

TEST_F(SnapshotServerTest, NextSnapshotOfALargeBookWaitsAndIsThenCurrent) {
  replica_.add_until(10'001);
  EXPECT_EQ(log_in(1), "next 10001, closed");
  replica_.add_until(10'002);
  EXPECT_EQ(log_in(2), "waiting");
  replica_.add_until(10'003);
  EXPECT_EQ(poll_after(9ms, 2), "waiting");
  EXPECT_EQ(poll_after(2ms, 2), "next 10003, closed");
}

TEST_F(SnapshotServerTest, ClosesOnlyOnceTheClientHasEveryByte) {
  replica_.add_until(10);
  clients_[1].unacknowledged_size = 1;
  EXPECT_EQ(log_in(1), "next 10");
  clients_[1].unacknowledged_size = 0;
  EXPECT_EQ(poll_after({}, 1), "next 10, closed");
}

TEST_F(SnapshotServerTest, SlowReadersHoldAtMostFourSnapshotsUntilTheirTimeout) {
  for (std::uint32_t id = 1; id <= 4; ++id) {
    replica_.add_until(10 * id);
    replica_.now += 1s;
    EXPECT_EQ(log_in(id, 1), "started");
  }
  replica_.add_until(50);
  EXPECT_EQ(log_in(5), "next 40, closed");
  EXPECT_EQ(poll_after(SnapshotServer::kTransferTimeout, 4), "started, closed");
  EXPECT_EQ(log_in(6), "next 50, closed");
}

TEST_F(SnapshotServerTest, RefusesALoginInsteadOfSendingAVeryOldSnapshot) {
  for (std::uint32_t id = 1; id <= 4; ++id) {
    replica_.add_until(10 * id);
    replica_.now += 1s;
    EXPECT_EQ(log_in(id, 1), "started");
  }
  replica_.add_until(100'041);
  EXPECT_EQ(log_in(5), "rejected S, closed");
}

TEST_F(SnapshotServerTest, ReleasesAConnectionThatItsClientHasReset) {
  replica_.add_until(10);
  EXPECT_EQ(log_in(100, 1), "started");
  EXPECT_EQ(poll_after(100ms, 100), "started");
  clients_[100].is_reset = true;
  EXPECT_EQ(poll_after(100ms, 100), "started, closed");
}

TEST_F(SnapshotServerTest, RefusesOtherNetworksExcessConnectionsAndSilentClients) {
  replica_.add_until(10);
  EXPECT_EQ(log_in(900), "rejected A, closed");
  for (std::uint32_t id = 0; id < SnapshotServer::kMaxConnectionsPerAddress; ++id) {
    connect(id);
  }
  EXPECT_EQ(log_in(99), "rejected S, closed");
  EXPECT_EQ(log_in(100), "next 10, closed");
  EXPECT_EQ(poll_after(SnapshotServer::kLoginTimeout, 0), "waiting, closed");
  is_current_ = false;
  EXPECT_EQ(log_in(101), "rejected S, closed");
}

}  // namespace
}  // namespace kestrel::feed
