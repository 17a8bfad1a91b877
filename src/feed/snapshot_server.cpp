#include "feed/snapshot_server.h"

#include <algorithm>

namespace kestrel::feed {
namespace {

constexpr std::size_t kMaxSnapshotCount = 4;
/// The libraries discard a snapshot that is further behind, and another replica can do better.
constexpr std::uint64_t kMaxSnapshotLag = 100'000;
constexpr Duration kResetCheckInterval = 100ms;
constexpr Duration kBuildIntervalPerEntry = 1us;  // About ten times what building takes.

}  // namespace

SnapshotServer::SnapshotServer(const FeedStore& store, ConnectionTransport& transport,
                               AddressFilter is_allowed, Metrics& metrics)
    : store_{store},
      transport_{transport},
      is_allowed_{std::move(is_allowed)},
      snapshot_count_{metrics.add_counter("feed_snapshots_total", "Snapshots sent completely")} {}

void SnapshotServer::on_connect(ConnectionId connection_id, ClockReading now) {
  const std::uint32_t address = transport_.get_peer_address(connection_id);
  const std::size_t connection_count = std::ranges::count_if(
      clients_, [&](const auto& entry) { return entry.second.address == address; });
  if (!is_allowed_(address)) {
    reject_login(connection_id, soup::LoginRejectReason::kNotAuthorized);
  } else if (connection_count >= kMaxConnectionsPerAddress) {
    reject_login(connection_id, soup::LoginRejectReason::kSessionUnavailable);
  } else {
    clients_[connection_id] = {.address = address, .deadline = now.monotonic + kLoginTimeout};
  }
}

void SnapshotServer::on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) {
  Client& client = clients_.at(connection_id);
  bool should_close = false;
  const auto result = client.reader.read_packets(bytes, [&](const soup::Packet& packet) {
    if (packet.type == soup::PacketType::kLoginRequest && !client.requested_session) {
      const auto login = soup::decode_login_request(packet.payload);
      should_close = !login;
      client.requested_session = login.value_or(soup::LoginRequest{}).session_name;
      client.deadline = now.monotonic + kTransferTimeout;
    } else {
      should_close = packet.type != soup::PacketType::kClientHeartbeat &&
                     packet.type != soup::PacketType::kDebug;
    }
    return !should_close;
  });
  if (should_close || !result) {
    close_connection(connection_id);
  } else if (client.requested_session) {
    transport_.set_reading_paused(connection_id, true);  // Further input would only cost time.
  }
}

void SnapshotServer::poll(bool is_current, MonotonicTime now) {
  const bool should_check_resets = now >= reset_check_time_;
  reset_check_time_ = should_check_resets ? now + kResetCheckInterval : reset_check_time_;
  for (auto next = clients_.begin(); next != clients_.end();) {
    const auto& [connection_id, client] = *next++;
    // A connection whose reading is paused reports no reset, but loses its peer's address.
    if (now >= client.deadline ||
        (should_check_resets && transport_.get_peer_address(connection_id) != client.address)) {
      close_connection(connection_id);
    } else if (client.requested_session && !client.snapshot) {
      answer_login(connection_id, is_current, now);
    } else if (client.snapshot && client.written_size == client.snapshot->packets.size()) {
      write_snapshot(connection_id);
    }
  }
}

void SnapshotServer::answer_login(ConnectionId connection_id, bool is_current, MonotonicTime now) {
  Client& client = clients_.at(connection_id);
  if (!is_current || !store_.has_book() ||
      (client.requested_session != soup::kBlankSessionName &&
       client.requested_session != store_.get_session(store_.get_next_position().day_number))) {
    return reject_login(connection_id, soup::LoginRejectReason::kSessionUnavailable);
  }
  client.snapshot = get_snapshot(now);
  if (!client.snapshot) {
    return;
  }
  if (store_.get_next_position().message_number - client.snapshot->position.message_number >
      kMaxSnapshotLag) {
    return reject_login(connection_id, soup::LoginRejectReason::kSessionUnavailable);
  }
  write_snapshot(connection_id);
}

std::shared_ptr<const SnapshotServer::Snapshot> SnapshotServer::get_snapshot(MonotonicTime now) {
  std::erase_if(snapshots_, [](const auto& snapshot) { return snapshot.expired(); });
  const FeedPosition position = store_.get_next_position();
  auto newest = snapshots_.empty() ? nullptr : snapshots_.back().lock();
  // Slow readers hold the older ones. The feed then brings a client from the newest to the end.
  const bool is_full = snapshots_.size() >= kMaxSnapshotCount;
  if (newest && (newest->position == position ||
                 (is_full && newest->position.day_number == position.day_number))) {
    return newest;
  }
  if (is_full || now < next_build_time_) {
    return nullptr;
  }
  const MarketBook& book = store_.get_book();
  next_build_time_ =
      now + (book.get_order_count() + book.get_instruments().size()) * kBuildIntervalPerEntry;
  newest = std::make_shared<const Snapshot>(build_snapshot());
  snapshots_.push_back(newest);
  return newest;
}

SnapshotServer::Snapshot SnapshotServer::build_snapshot() const {
  const MarketBook& book = store_.get_book();
  Snapshot snapshot{.position = store_.get_next_position()};
  ByteBuffer& packets = snapshot.packets;
  packets.reserve(book.get_order_count() * (soup::kHeaderSize + sizeof(itch::AddOrder)));
  const auto append_message = [&](std::uint16_t locate, auto message) {
    message.header.locate = locate;
    message.header.timestamp = book.get_timestamp();
    soup::append_packet(packets, soup::PacketType::kSequencedData, to_bytes(message));
  };
  soup::append_login_accepted(packets, {store_.get_session(snapshot.position.day_number)});
  for (const itch::SystemCode code : book.get_system_codes()) {
    append_message(0, itch::SystemEvent{.code = code});
  }
  for (const BookInstrument& instrument : book.get_instruments()) {
    if (instrument.locate != 0) {
      append_message(instrument.locate, itch::Directory{.symbol = instrument.symbol});
      append_message(instrument.locate, itch::TradingAction{.symbol = instrument.symbol,
                                                            .state = instrument.state,
                                                            .reason = instrument.reason});
    }
  }
  for (const BookOrder& order : book.list_orders()) {
    append_message(order.locate,
                   itch::AddOrder{.order_reference = order.id,
                                  .side = order.is_buy ? 'B' : 'S',
                                  .quantity = order.quantity,
                                  .symbol = book.get_instruments()[order.locate].symbol,
                                  .price = to_underlying(order.price)});
  }
  soup::append_packet(packets, soup::PacketType::kSequencedData,
                      to_bytes(make_end_of_snapshot(snapshot.position.message_number)));
  soup::append_packet(packets, soup::PacketType::kEndOfSession);
  return snapshot;
}

void SnapshotServer::write_snapshot(ConnectionId connection_id) {
  Client& client = clients_.at(connection_id);
  const Bytes packets = client.snapshot->packets;
  if (client.written_size < packets.size()) {
    client.written_size += transport_.write(connection_id, packets.subspan(client.written_size));
  }
  // After an earlier close, a slow reader's heartbeat would cause a reset that destroys the rest.
  if (client.written_size == packets.size() &&
      transport_.get_unacknowledged_size(connection_id) == 0) {
    snapshot_count_.add();
    close_connection(connection_id);
  }
}

void SnapshotServer::reject_login(ConnectionId connection_id, soup::LoginRejectReason reason) {
  ByteBuffer packet;
  soup::append_login_rejected(packet, reason);
  transport_.write(connection_id, packet);
  close_connection(connection_id);
}

void SnapshotServer::close_connection(ConnectionId connection_id) {
  transport_.close(connection_id);
  clients_.erase(connection_id);
}

}  // namespace kestrel::feed
