#include "simulation/tcp_listener.h"

#include <algorithm>
#include <iterator>
#include <utility>

namespace kestrel::simulation {

void TcpListener::stop_listening() {
  for (const TcpConnectionPointer& connection : list_connections()) {
    connection->close_side(TcpSide::kServer);
  }
  poller_ = nullptr;
  paused_ids_.clear();
  backlog_.clear();
  connections_.clear();
}

void TcpListener::add_connection(const TcpConnectionPointer& connection) {
  if (poller_ == nullptr) {
    connection->close_side(TcpSide::kServer);
    return;
  }
  connection->attach_poller(TcpSide::kServer, *poller_);
  backlog_.push_back(connection);
}

void TcpListener::deliver_events(ConnectionHandler& handler, ClockReading now) {
  for (const TcpConnectionPointer& connection : std::exchange(backlog_, {})) {
    handler.on_connect(accept_connection(connection), now);
  }
  for (std::uint32_t index = 0; index < connections_.size(); ++index) {
    if (connections_[index]) {
      deliver_connection_events(ConnectionId{index}, handler, now);
    }
  }
}

std::vector<TcpConnectionPointer> TcpListener::list_connections() const {
  std::vector<TcpConnectionPointer> connections = backlog_;
  std::ranges::remove_copy(connections_, std::back_inserter(connections), TcpConnectionPointer{});
  return connections;
}

std::size_t TcpListener::write(ConnectionId connection_id, Bytes bytes) {
  return connections_.at(to_underlying(connection_id))->write_bytes(TcpSide::kServer, bytes);
}

void TcpListener::set_reading_paused(ConnectionId connection_id, bool is_paused) {
  if (is_paused) {
    paused_ids_.insert(connection_id);
  } else {
    paused_ids_.erase(connection_id);
    poller_->request_step();
  }
}

void TcpListener::close(ConnectionId connection_id) {
  paused_ids_.erase(connection_id);
  std::exchange(connections_.at(to_underlying(connection_id)), nullptr)
      ->close_side(TcpSide::kServer);
}

ConnectionId TcpListener::accept_connection(const TcpConnectionPointer& connection) {
  const std::size_t index =
      std::ranges::find(connections_, TcpConnectionPointer{}) - connections_.begin();
  connections_.resize(std::max(connections_.size(), index + 1));
  connections_[index] = connection;
  return static_cast<ConnectionId>(index);
}

void TcpListener::deliver_connection_events(ConnectionId connection_id, ConnectionHandler& handler,
                                            ClockReading now) {
  TcpConnection& connection = *connections_[to_underlying(connection_id)];
  if (connection.take_writable_event(TcpSide::kServer)) {
    handler.on_writable(connection_id);
  }
  if (!connections_[to_underlying(connection_id)] || paused_ids_.contains(connection_id)) {
    return;
  }
  if (const ByteBuffer bytes = connection.read_bytes(TcpSide::kServer); !bytes.empty()) {
    handler.on_data(connection_id, bytes, now);
  } else if (connection.is_at_end_of_stream(TcpSide::kServer)) {
    close(connection_id);
    handler.on_disconnect(connection_id, now);
  }
}

}  // namespace kestrel::simulation
