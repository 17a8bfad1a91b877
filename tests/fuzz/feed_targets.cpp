#include <set>

#include "client/feed_receiver.h"
#include "feed/request_server.h"
#include "feed/snapshot_server.h"
#include "fuzz/fuzz_target.h"
#include "unit/feed/feed_fixture.h"

namespace kestrel::fuzz {
namespace {

constexpr std::uint64_t kGenesisId = 7;
constexpr std::uint64_t kArchivedCount = 6;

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

struct DiscardingFeedTransport final : FeedTransport {
  void send_request(std::size_t /*server_index*/, Bytes /*request*/) override {}
  void open_snapshot(std::size_t /*server_index*/, Bytes /*login*/) override { is_open = true; }
  void close_snapshot() override { is_open = false; }

  bool is_open = false;
};

enum class ReceiverInput : std::uint8_t { kPacket, kReply, kSnapshotData, kSnapshotClose, kCount };

void check_levels(const MarketBook& book) {
  std::uint64_t order_quantity = 0;
  book.visit_orders([&](const BookOrder& order) { order_quantity += order.quantity; });
  std::uint64_t level_quantity = 0;
  for (const BookInstrument& instrument : book.get_instruments()) {
    const auto add_level = [&](const auto& entry) { level_quantity += entry.second.quantity; };
    std::ranges::for_each(instrument.bids, add_level);
    std::ranges::for_each(instrument.offers, add_level);
  }
  KESTREL_ASSERT(level_quantity == order_quantity, "the levels have {} shares, and the orders {}",
                 level_quantity, order_quantity);
}

/// A ReceiverInput precedes each chunk.
void run_feed_receiver(Bytes input, FeedOptions options) {
  DiscardingFeedTransport transport;
  FeedListener listener;
  FeedReceiver receiver{transport, listener, options};
  for (MonotonicTime now{1h}; const auto selector = consume_value<std::uint8_t>(input);
       now += 200ms) {
    using enum ReceiverInput;
    receiver.poll(now);
    const ByteBuffer chunk = consume_chunk(input);
    const auto kind = static_cast<ReceiverInput>(*selector % to_underlying(kCount));
    if (kind == kPacket || kind == kReply) {
      receiver.on_packet(chunk, kind == kReply, now);
    } else if (transport.is_open && kind == kSnapshotData) {
      receiver.on_snapshot_data(chunk, now);
    } else if (std::exchange(transport.is_open, false)) {
      receiver.on_snapshot_closed(now);
    }
  }
  check_levels(receiver.get_book());
}

void run_feed_receivers(Bytes input) {
  for (const bool uses_snapshots : {true, false}) {
    run_feed_receiver(input, {.uses_snapshots = uses_snapshots});
  }
}

/// A snapshot has the first two messages. Every message then follows in its own packet.
Seeds make_receiver_seeds() {
  const FeedSession session = make_feed_session(0, 1, EngineId{});
  const std::vector<ByteBuffer> messages = make_itch_messages();
  ByteBuffer snapshot;
  soup::append_login_accepted(snapshot, {session});
  for (const Bytes message : {Bytes{messages[0]}, Bytes{messages[1]}}) {
    soup::append_packet(snapshot, soup::PacketType::kSequencedData, message);
  }
  soup::append_packet(snapshot, soup::PacketType::kSequencedData,
                      to_bytes(make_end_of_snapshot(3)));
  ByteBuffer seed;
  append_value(seed, ReceiverInput::kSnapshotData);
  append_chunk(seed, snapshot);
  MarketBook book;
  for (std::uint64_t index = 0; index < messages.size(); ++index) {
    KESTREL_ASSERT(book.apply_message(messages[index]), "message {} contradicts the book", index);
    ByteBuffer packet;
    append_value(packet, MoldHeader{session, index + 1, 1});
    append_block(packet, messages[index]);
    append_value(seed, ReceiverInput::kPacket);
    append_chunk(seed, packet);
  }
  return {seed};
}

/// The input is an archive's first segment.
void run_feed_archive(Bytes input) {
  Metrics metrics;
  MemoryDisk disk;
  disk.restore_image({{fmt::format("{:010}-{:020}.feed", 1, 1), {input.begin(), input.end()}}});
  feed::Archive archive{disk, kGenesisId, 1 << 20, metrics};
  archive.load_chunks({2, 1});
  std::ignore = archive.find_hole({1, 1}, 100);
  for (std::uint64_t number = 1; number <= kArchivedCount; ++number) {
    if (const auto chunk = archive.read_chunk({1, number})) {
      std::size_t count = 0;
      KESTREL_ASSERT(std::ranges::equal(chunk->select_blocks(number, 1, UINT16_MAX, count),
                                        feed::make_blocks(number, number + 1)),
                     "message {} differs from the archived one", number);
    }
  }
}

Seeds make_archive_seeds() {
  ByteBuffer seed;
  for (std::uint64_t number = 1; number <= kArchivedCount; number += 2) {
    feed::Chunk chunk{{1, number}};
    chunk.add_blocks(feed::make_blocks(number, number + 2), 2);
    append_bytes(seed, chunk.encode(kGenesisId));
  }
  return {seed};
}

}  // namespace

std::vector<ByteBuffer> make_itch_messages() {
  using namespace itch;
  std::vector<ByteBuffer> messages;
  const auto add_messages = [&](const auto&... values) {
    (append_value(messages.emplace_back(), values), ...);
  };
  add_messages(Directory{{'R', 1}, kSymbol}, AddOrder{{'A', 1}, 1, 'B', 90, kSymbol, 100},
               SystemEvent{{'S'}, SystemCode::kMarketOpen},
               itch::TradingAction{{'H', 1}, kSymbol, itch::TradingState::kTrading},
               AddOrder{{'A', 1}, 2, 'S', 50, kSymbol, 101}, OrderExecuted{{'E', 1}, 1, 5, 1},
               OrderExecutedWithPrice{{'C', 1}, 2, 5, 2, 'N', 101},
               CrossTrade{{'Q', 1}, 5, kSymbol, 101, 3, 'O'}, OrderCancel{{'X', 1}, 1, 5},
               OrderReplace{{'U', 1}, 1, 3, 70, 99}, OrderDelete{{'D', 1}, 2},
               BrokenTrade{{'B', 1}, 1});
  return messages;
}

std::vector<Target> list_feed_targets() {
  return {{"feed_archive", run_feed_archive, make_archive_seeds},
          {"feed_receiver", run_feed_receivers, make_receiver_seeds},
          {"feed_requests", run_feed_requests, make_request_seeds},
          {"feed_snapshots", run_feed_snapshots, make_snapshot_seeds}};
}

}  // namespace kestrel::fuzz
