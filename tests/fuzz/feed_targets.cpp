#include <set>

#include "feed/request_server.h"
#include "feed/snapshot_server.h"
#include "fuzz/fuzz_target.h"
#include "unit/feed/feed_fixture.h"

namespace kestrel::fuzz {
namespace {

/// Has the sessions of days 1 and 2. The first spans two chunks. No request changes it.
feed::TestReplica& get_replica() {
  static feed::TestReplica replica;
  if (replica.store->get_next_position().day_number == 1) {
    replica.add_until(feed::Chunk::kMaxMessageCount + 100);
    replica.start_session(2);
    replica.add_until(100);
    replica.sync();
  }
  return replica;
}

/// Each chunk is one datagram.
void run_feed_requests(Bytes input) {
  Metrics metrics;
  feed::RequestServer server{*get_replica().store, 10'000, metrics};
  MonotonicTime now{1h};
  for (std::uint32_t index = 0; !input.empty(); ++index, now += 10ms) {
    Bytes reply = server.answer_request(consume_chunk(input), index % 3, index % 4 != 3, now);
    KESTREL_ASSERT(reply.size() <= kMaxFeedPacketSize, "a reply has {} bytes", reply.size());
    if (const auto header = consume_value<MoldHeader>(reply)) {
      const std::uint64_t number = header->message_number;
      KESTREL_ASSERT(std::ranges::equal(reply, feed::make_blocks(number, number + header->count)),
                     "the reply from message {} differs from the stored messages", number);
    }
  }
}

Seeds make_request_seeds() {
  ByteBuffer seed;
  for (const std::uint64_t day_number : {1, 2, 3}) {
    for (const std::uint64_t number : {1UL, 99UL, std::uint64_t{feed::Chunk::kMaxMessageCount}}) {
      append_chunk(seed,
                   to_bytes(MoldHeader{get_replica().store->get_session(day_number), number, 50}));
    }
  }
  return {seed};
}

struct SnapshotTransport final : ConnectionTransport {
  std::size_t write(ConnectionId connection_id, Bytes bytes) override {
    KESTREL_ASSERT(open_ids.contains(connection_id), "connection {} is closed", connection_id);
    return std::min(bytes.size(), window_size);
  }
  void close(ConnectionId connection_id) override { open_ids.erase(connection_id); }
  std::uint32_t get_peer_address(ConnectionId connection_id) override {
    return to_underlying(connection_id);
  }
  bool has_unread_input(ConnectionId /*connection_id*/) override { return false; }

  std::set<ConnectionId> open_ids;
  std::size_t window_size = 0;
};

/// A chunk's first byte selects one of four connections, and the size of each write. The rest is
/// one read, and an empty one is a disconnect.
void run_feed_snapshots(Bytes input) {
  Metrics metrics;
  SnapshotTransport transport;
  feed::SnapshotServer server{*get_replica().store, transport,
                              [](std::uint32_t address) { return address != 3; }, metrics};
  MonotonicTime now{1h};
  for (; !input.empty(); now += 1s) {
    const ByteBuffer chunk = consume_chunk(input);
    Bytes bytes = chunk;
    const std::uint8_t selector = consume_value<std::uint8_t>(bytes).value_or(0);
    const ConnectionId connection_id{selector % 4U};
    transport.window_size = std::size_t{selector} / 4 * 100;
    if (transport.open_ids.insert(connection_id).second) {
      server.on_connect(connection_id, {now});
    }
    if (bytes.empty() && transport.open_ids.erase(connection_id) != 0) {
      server.on_disconnect(connection_id, {now});
    } else if (transport.open_ids.contains(connection_id)) {
      server.on_data(connection_id, bytes, {now});
    }
    server.poll(/*is_current=*/selector < 240, now);
  }
  server.poll(/*is_current=*/true, now + feed::SnapshotServer::kTransferTimeout);
  KESTREL_ASSERT(!server.has_clients() && transport.open_ids.empty(),
                 "{} connections outlast the timeout", transport.open_ids.size());
}

Seeds make_snapshot_seeds() {
  ByteBuffer seed;
  for (const std::uint8_t selector : {200, 5, 6, 7, 240}) {
    ByteBuffer chunk{std::byte{selector}};
    soup::append_packet(chunk, soup::PacketType::kClientHeartbeat);
    soup::append_login_request(chunk, {});
    append_chunk(seed, chunk);
  }
  return {seed};
}

}  // namespace

std::vector<Target> list_feed_targets() {
  return {{"feed_requests", run_feed_requests, make_request_seeds},
          {"feed_snapshots", run_feed_snapshots, make_snapshot_seeds}};
}

}  // namespace kestrel::fuzz
