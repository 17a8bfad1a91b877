#include "io/client_server.h"

namespace kestrel {

Result<std::unique_ptr<ClientServer>> ClientServer::open(const SocketAddress& address,
                                                         std::size_t max_connection_count,
                                                         bool can_sleep, SendScheduler& scheduler,
                                                         Metrics& metrics) {
  auto tcp_server = TcpServer::open(address, max_connection_count, metrics,
                                    ConnectionId{RingServer::kMaxConnectionCount});
  KESTREL_RETURN_IF_ERROR(tcp_server);
  auto ring_server = RingServer::open((*tcp_server)->get_address(), can_sleep, metrics);
  KESTREL_RETURN_IF_ERROR(ring_server);
  return std::unique_ptr<ClientServer>{
      new ClientServer{std::move(*tcp_server), std::move(*ring_server), scheduler}};
}

ClientServer::ClientServer(std::unique_ptr<TcpServer> tcp_server,
                           std::unique_ptr<RingServer> ring_server, SendScheduler& scheduler)
    : tcp_server_{std::move(tcp_server)},
      ring_server_{std::move(ring_server)},
      scheduler_{scheduler} {}

std::size_t ClientServer::write(ConnectionId connection_id, Bytes bytes) {
  if (uses_rings(connection_id)) {
    return ring_server_->write(connection_id, bytes);
  }
  if (tcp_server_->has_egress_thread()) {
    return tcp_server_->write(connection_id, bytes);
  }
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  const std::size_t size = tcp_server_->write(connection_id, bytes);
  scheduler_.record_send(Urgency::kResponse, std::chrono::steady_clock::now() - start_time);
  get_write_time(connection_id) = scheduler_.get_time();
  return size;
}

bool ClientServer::is_connection_ready(ConnectionId connection_id) {
  return uses_rings(connection_id) || tcp_server_->has_egress_thread() ||
         scheduler_.is_due(get_write_time(connection_id), Urgency::kResponse);
}

ConnectionTransport& ClientServer::get_server(ConnectionId connection_id) {
  if (uses_rings(connection_id)) {
    return *ring_server_;
  }
  return *tcp_server_;
}

MonotonicTime& ClientServer::get_write_time(ConnectionId connection_id) {
  const std::size_t index = to_underlying(connection_id);
  if (index >= write_times_.size()) [[unlikely]] {
    write_times_.resize(index + 1);
  }
  return write_times_[index];
}

}  // namespace kestrel
