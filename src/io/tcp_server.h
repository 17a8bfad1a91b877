#pragma once

#include <array>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "core/connection.h"
#include "core/order_stages.h"
#include "io/batch_status.h"
#include "io/epoll.h"
#include "io/loop_clock.h"
#include "io/socket.h"
#include "io/tcp_egress.h"
#include "io/warning_counter.h"

namespace kestrel {

/// Accepts and serves client connections on one thread. It buffers nothing, unless it has an egress
/// thread.
class TcpServer final : public ConnectionTransport {
 public:
  static constexpr std::size_t kMaxReadSize = 16 << 10;
  static constexpr Duration kLingerTimeout = 2s;

  /// Connections beyond `max_connection_count` are closed at once. Ids start at `first_id`.
  [[nodiscard]] static Result<std::unique_ptr<TcpServer>> open(const SocketAddress& address,
                                                               std::size_t max_connection_count,
                                                               Metrics& metrics,
                                                               ConnectionId first_id = {});

  ~TcpServer() override;

  /// Names what determines `max_connection_count`, for the log.
  void set_limit_source(const char* name) { limit_source_ = name; }

  /// Moves the writes to a thread on `cpu`. Call it before the first connection.
  [[nodiscard]] Result<> start_egress_thread(int cpu);
  [[nodiscard]] bool has_egress_thread() const { return egress_ != nullptr; }

  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override;
  /// Ends the output, and discards input until the client closes or kLingerTimeout expires. Closing
  /// the socket at once would answer that input with a reset, which destroys the unsent output.
  void close(ConnectionId connection_id) override;

  /// Delivers one bounded batch of events without blocking. Ready connections take turns, with one
  /// read each.
  BatchStatus deliver_events(ConnectionHandler& handler, LoopClock& clock);

  [[nodiscard]] bool has_connections() const { return connection_count_.get_value() > 0; }
  /// The descriptor is readable while there are events to deliver.
  [[nodiscard]] int get_descriptor() const { return epoll_.get_descriptor(); }
  [[nodiscard]] SocketAddress get_address() const { return get_local_address(listener_); }
  /// Returns the client's IPv4 address without its port, or 0 if the connection has been reset.
  [[nodiscard]] std::uint32_t get_peer_address(ConnectionId connection_id) override;
  [[nodiscard]] Duration get_connection_age(ConnectionId connection_id) override;
  [[nodiscard]] bool has_pending_connections() override { return is_readable(listener_); }
  [[nodiscard]] bool has_unread_input(ConnectionId connection_id) override;
  [[nodiscard]] bool has_peer_closed(ConnectionId connection_id) override;
  [[nodiscard]] std::size_t get_unacknowledged_size(ConnectionId connection_id) override;

 private:
  struct Connection {
    FileDescriptor socket;
    TcpEgress::Socket* egress_socket = nullptr;  // It has a duplicate of `socket`.
    bool is_write_blocked = false;
    bool is_paused = false;
    bool has_failed = false;  // While it was paused; on_disconnect follows its remaining input.
    std::optional<MonotonicTime> linger_deadline;  // Set by close.

    [[nodiscard]] bool is_open() const { return socket.is_open() && !linger_deadline; }
  };

  TcpServer(FileDescriptor listener, Epoll epoll, std::size_t max_connection_count,
            Metrics& metrics, ConnectionId first_id);

  void accept_connections(ConnectionHandler& handler, ClockReading now);
  Result<ConnectionId> add_connection(FileDescriptor socket);
  /// Returns the number of bytes read.
  std::size_t serve_connection(const epoll_event& event, ConnectionHandler& handler,
                               LoopClock& clock);
  void release_connection(ConnectionId connection_id);
  void release_expired_connections();
  Connection& get_open_connection(ConnectionId connection_id);
  void set_write_blocked(ConnectionId connection_id, bool is_blocked);
  void update_events(ConnectionId connection_id);
  void set_events(const FileDescriptor& socket, std::uint32_t events, std::uint64_t token);

  FileDescriptor listener_;
  Epoll epoll_;
  std::unique_ptr<TcpEgress> egress_;
  std::size_t max_connection_count_;
  const char* limit_source_ = "RLIMIT_NOFILE";
  std::vector<Connection> connections_;  // Indexed by ConnectionId.
  std::vector<ConnectionId> free_ids_;
  std::set<std::pair<MonotonicTime, ConnectionId>> linger_deadlines_;
  std::optional<MonotonicTime> accept_retry_time_;  // Set while the listener is not polled.
  std::array<epoll_event, 32> events_{};
  std::array<std::byte, kMaxReadSize> read_buffer_{};
  StageTimer socket_wait_timer_;
  Metric& connection_count_;
  Metric& read_count_;
  Metric& write_count_;
  Metric& short_write_count_;
  WarningCounter accept_error_count_;
};

}  // namespace kestrel
