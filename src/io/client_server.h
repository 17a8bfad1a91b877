#pragma once

#include <memory>
#include <vector>

#include "io/ring_server.h"
#include "io/send_scheduler.h"
#include "io/tcp_server.h"

namespace kestrel {

/// A gateway's client connections, over TCP and over rings, behind one interface.
class ClientServer final : public ConnectionTransport {
 public:
  /// `max_connection_count` bounds the TCP connections. `scheduler` paces their writes.
  [[nodiscard]] static Result<std::unique_ptr<ClientServer>> open(const SocketAddress& address,
                                                                  std::size_t max_connection_count,
                                                                  bool can_sleep,
                                                                  SendScheduler& scheduler,
                                                                  Metrics& metrics);

  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  bool is_connection_ready(ConnectionId connection_id) override;
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override {
    get_server(connection_id).set_reading_paused(connection_id, is_paused);
  }
  std::uint32_t get_peer_address(ConnectionId connection_id) override {
    return get_server(connection_id).get_peer_address(connection_id);
  }
  Duration get_connection_age(ConnectionId connection_id) override {
    return get_server(connection_id).get_connection_age(connection_id);
  }
  bool has_pending_connections() override {
    return tcp_server_->has_pending_connections() || ring_server_->has_pending_connections();
  }
  bool has_unread_input(ConnectionId connection_id) override {
    return get_server(connection_id).has_unread_input(connection_id);
  }
  bool has_peer_closed(ConnectionId connection_id) override {
    return get_server(connection_id).has_peer_closed(connection_id);
  }
  void close(ConnectionId connection_id) override {
    get_server(connection_id).close(connection_id);
  }

  [[nodiscard]] TcpServer& get_tcp_server() { return *tcp_server_; }
  [[nodiscard]] RingServer& get_ring_server() { return *ring_server_; }

 private:
  ClientServer(std::unique_ptr<TcpServer> tcp_server, std::unique_ptr<RingServer> ring_server,
               SendScheduler& scheduler);

  static bool uses_rings(ConnectionId connection_id) {
    return to_underlying(connection_id) < RingServer::kMaxConnectionCount;
  }
  ConnectionTransport& get_server(ConnectionId connection_id);
  MonotonicTime& get_write_time(ConnectionId connection_id);

  std::unique_ptr<TcpServer> tcp_server_;
  std::unique_ptr<RingServer> ring_server_;
  SendScheduler& scheduler_;
  std::vector<MonotonicTime> write_times_;  // Indexed by ConnectionId.
};

}  // namespace kestrel
