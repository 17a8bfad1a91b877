#pragma once

#include <set>
#include <vector>

#include "core/connection.h"
#include "simulation/tcp_connection.h"

namespace kestrel::simulation {

/// The client port of one gateway host, and the server side of its connections.
class TcpListener final : public ConnectionTransport {
 public:
  /// Connections are refused until a process listens.
  void start_listening(Poller& poller) { poller_ = &poller; }
  /// Closes every connection, as the exit of a process does.
  void stop_listening();

  void add_connection(const TcpConnectionPointer& connection);
  void deliver_events(ConnectionHandler& handler, ClockReading now);
  [[nodiscard]] std::vector<TcpConnectionPointer> list_connections() const;
  [[nodiscard]] const TcpConnectionPointer& get_connection(ConnectionId connection_id) const {
    return connections_.at(to_underlying(connection_id));
  }

  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override;
  bool has_pending_connections() override { return !backlog_.empty(); }
  bool has_unread_input(ConnectionId connection_id) override {
    return connections_.at(to_underlying(connection_id))->has_unread_input(TcpSide::kServer);
  }
  bool has_peer_closed(ConnectionId connection_id) override {
    return get_connection(connection_id)->get_close_time(TcpSide::kServer).has_value();
  }
  void close(ConnectionId connection_id) override;

 private:
  ConnectionId accept_connection(const TcpConnectionPointer& connection);
  void deliver_connection_events(ConnectionId connection_id, ConnectionHandler& handler,
                                 ClockReading now);

  Poller* poller_ = nullptr;
  std::set<ConnectionId> paused_ids_;
  std::vector<TcpConnectionPointer> backlog_;
  std::vector<TcpConnectionPointer> connections_;  // Indexed by ConnectionId; null if it is free.
};

}  // namespace kestrel::simulation
