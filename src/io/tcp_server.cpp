#include "io/tcp_server.h"

#include <fcntl.h>
#include <linux/tcp.h>
#include <sys/ioctl.h>

#include "core/ids.h"

namespace kestrel {
namespace {

constexpr std::uint64_t kListenerToken = UINT64_MAX;
constexpr int kMaxAcceptsPerBatch = 8;
constexpr Duration kAcceptRetryInterval = 20ms;

bool is_resource_exhausted(int error) {
  return error == EMFILE || error == ENFILE || error == ENOBUFS || error == ENOMEM;
}

tcp_info get_tcp_info(const FileDescriptor& socket) {
  tcp_info info{};
  socklen_t size = sizeof(info);
  ::getsockopt(socket.get(), IPPROTO_TCP, TCP_INFO, &info, &size);
  return info;
}

}  // namespace

Result<std::unique_ptr<TcpServer>> TcpServer::open(const SocketAddress& address,
                                                   std::size_t max_connection_count,
                                                   Metrics& metrics, ConnectionId first_id) {
  auto listener = open_tcp_listener(address);
  KESTREL_RETURN_IF_ERROR(listener);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*listener, SOL_SOCKET, SO_TIMESTAMPNS, 1));
  auto epoll = Epoll::open();
  KESTREL_RETURN_IF_ERROR(epoll);
  KESTREL_RETURN_IF_ERROR(epoll->add(*listener, EPOLLIN, kListenerToken));
  return std::unique_ptr<TcpServer>{new TcpServer{std::move(*listener), std::move(*epoll),
                                                  max_connection_count, metrics, first_id}};
}

TcpServer::TcpServer(FileDescriptor listener, Epoll epoll, std::size_t max_connection_count,
                     Metrics& metrics, ConnectionId first_id)
    : listener_{std::move(listener)},
      epoll_{std::move(epoll)},
      max_connection_count_{max_connection_count},
      connections_(to_underlying(first_id)),
      socket_wait_timer_{metrics, OrderStage::kSocketWait},
      connection_count_{metrics.add_gauge("tcp_connections", "Open client connections")},
      read_count_{metrics.add_counter("tcp_reads_total", "Reads from client connections")},
      write_count_{metrics.add_counter("tcp_writes_total", "Writes to client connections")},
      short_write_count_{
          metrics.add_counter("tcp_short_writes_total", "Writes that left bytes unsent")},
      accept_error_count_{metrics, "tcp_accept_errors_total",
                          "Connections refused or postponed for lack of resources"} {}

TcpServer::~TcpServer() {
  for (const Connection& connection : connections_) {
    if (connection.egress_socket != nullptr) {
      egress_->remove_socket(*connection.egress_socket);
    }
  }
}

Result<> TcpServer::start_egress_thread(int cpu) {
  max_connection_count_ /= 2;  // Each has a second descriptor.
  return TcpEgress::start(cpu).map([this](auto egress) { egress_ = std::move(egress); });
}

std::size_t TcpServer::write(ConnectionId connection_id, Bytes bytes) {
  write_count_.add();
  // After a failed write, epoll reports the connection and its next read ends it.
  const Connection& connection = get_open_connection(connection_id);
  const std::size_t size = egress_ ? egress_->write(*connection.egress_socket, bytes)
                                   : write_socket(connection.socket, bytes).value_or(0);
  if (size < bytes.size()) {
    short_write_count_.add();
    set_write_blocked(connection_id, true);
  }
  return size;
}

void TcpServer::set_reading_paused(ConnectionId connection_id, bool is_paused) {
  if (std::exchange(get_open_connection(connection_id).is_paused, is_paused) != is_paused) {
    update_events(connection_id);
  }
}

void TcpServer::close(ConnectionId connection_id) {
  set_reading_paused(connection_id, false);
  set_write_blocked(connection_id, false);
  Connection& connection = get_open_connection(connection_id);
  if (egress_) {
    egress_->end_output(*connection.egress_socket);
  } else {
    ::shutdown(connection.socket.get(), SHUT_WR);  // If it fails, so does the next read.
  }
  connection.linger_deadline = std::chrono::steady_clock::now() + kLingerTimeout;
  linger_deadlines_.emplace(*connection.linger_deadline, connection_id);
}

void TcpServer::release_connection(ConnectionId connection_id) {
  const Connection connection = std::exchange(connections_[to_underlying(connection_id)], {});
  if (connection.linger_deadline) {
    linger_deadlines_.erase({*connection.linger_deadline, connection_id});
  }
  if (egress_) {
    // The duplicate would keep the socket registered.
    ::epoll_ctl(epoll_.get_descriptor(), EPOLL_CTL_DEL, connection.socket.get(), nullptr);
    egress_->remove_socket(*connection.egress_socket);
  }
  free_ids_.push_back(connection_id);
  connection_count_.set(connection_count_.get_value() - 1);
}

void TcpServer::release_expired_connections() {
  while (!linger_deadlines_.empty() &&
         linger_deadlines_.begin()->first <= std::chrono::steady_clock::now()) {
    release_connection(linger_deadlines_.begin()->second);
  }
}

BatchStatus TcpServer::deliver_events(ConnectionHandler& handler, LoopClock& clock) {
  release_expired_connections();
  if (accept_retry_time_ && std::chrono::steady_clock::now() >= *accept_retry_time_) {
    accept_retry_time_.reset();
    set_events(listener_, EPOLLIN, kListenerToken);
  }
  const std::span<epoll_event> events = epoll_.wait(events_);
  BatchStatus status = get_batch_status(events.size(), events_.size());
  if (events.empty()) {
    return status;
  }
  // In a backlog, epoll reports the listener only once for each pass over all ready connections.
  bool is_listener_ready = status == BatchStatus::kFull && !accept_retry_time_;
  for (const epoll_event& event : events) {
    if (event.data.u64 == kListenerToken) {
      is_listener_ready = true;
    } else if (serve_connection(event, handler, clock) == kMaxReadSize) {
      status = BatchStatus::kFull;
    }
  }
  // Last, so that no event of this batch reaches a new connection that reuses an id.
  if (is_listener_ready) {
    accept_connections(handler, clock.read());
  }
  return status;
}

void TcpServer::accept_connections(ConnectionHandler& handler, ClockReading now) {
  for (int attempt = 0; attempt < kMaxAcceptsPerBatch; ++attempt) {
    FileDescriptor socket{
        ::accept4(listener_.get(), nullptr, nullptr, SOCK_NONBLOCK | SOCK_CLOEXEC)};
    if (!socket.is_open()) {
      if (is_resource_exhausted(errno)) {
        // The connection stays queued, so a polled listener would be ready without end.
        accept_error_count_.report("cannot accept a connection: {}",
                                   std::generic_category().message(errno));
        accept_retry_time_ = now.monotonic + kAcceptRetryInterval;
        set_events(listener_, 0, kListenerToken);
      }
      return;
    }
    if (const auto connection_id = add_connection(std::move(socket))) {
      handler.on_connect(*connection_id, now);
    } else {
      accept_error_count_.report("refused a connection: {}", connection_id.error().message);
    }
  }
}

Result<ConnectionId> TcpServer::add_connection(FileDescriptor socket) {
  if (free_ids_.empty()) {
    if (connection_count_.get_value() >= max_connection_count_) {
      return make_error("{} are open, the most that {} allows", max_connection_count_,
                        limit_source_);
    }
    free_ids_.push_back(static_cast<ConnectionId>(connections_.size()));
    connections_.emplace_back();
  }
  FileDescriptor duplicate{egress_ ? ::fcntl(socket.get(), F_DUPFD_CLOEXEC, 0) : -1};
  if (egress_ && !duplicate.is_open()) {
    return make_errno_error("cannot duplicate its descriptor");
  }
  const ConnectionId connection_id = free_ids_.back();
  KESTREL_RETURN_IF_ERROR(epoll_.add(socket, EPOLLIN, to_underlying(connection_id)));
  free_ids_.pop_back();
  Connection& connection = connections_[to_underlying(connection_id)];
  connection.socket = std::move(socket);
  if (egress_) {
    connection.egress_socket = TcpEgress::add_socket(std::move(duplicate));
  }
  connection_count_.add();
  return connection_id;
}

std::size_t TcpServer::serve_connection(const epoll_event& event, ConnectionHandler& handler,
                                        LoopClock& clock) {
  const auto connection_id = static_cast<ConnectionId>(event.data.u64);
  // Any call to `handler`, also for an earlier event, may have closed the connection.
  Connection& connection = connections_[to_underlying(connection_id)];
  if ((event.events & EPOLLOUT) != 0 && connection.is_write_blocked) {
    set_write_blocked(connection_id, false);
    handler.on_writable(connection_id);
  }
  if (event.events == EPOLLOUT || !connection.socket.is_open()) {
    return 0;
  }
  if (connection.is_paused) {
    // The input that preceded a reset stays readable. Epoll reports a failure whatever the mask.
    if ((event.events & (EPOLLERR | EPOLLHUP)) != 0 &&
        !std::exchange(connection.has_failed, true)) {
      update_events(connection_id);
    }
    return 0;
  }
  TcpEgress::Socket* const lock = connection.egress_socket;
  if (lock != nullptr && !lock->try_lock()) {
    return 0;  // Epoll reports the connection again.
  }
  read_count_.add();
  WallTime receive_time = WallTime::max();
  const auto size = read_socket(connection.socket, read_buffer_, &receive_time);
  if (lock != nullptr) {
    lock->unlock();
  }
  const ClockReading now = clock.read();
  const bool is_open = connection.is_open();
  if (!size) {
    release_connection(connection_id);
    if (is_open) {
      handler.on_disconnect(connection_id, now);
    }
  } else if (*size > 0 && is_open) {
    socket_wait_timer_.add_item(receive_time, *size);
    socket_wait_timer_.finish_batch(now.wall);
    handler.on_data(connection_id, Bytes{read_buffer_}.first(*size), now);
  }
  return size.value_or(0);
}

std::uint32_t TcpServer::get_peer_address(ConnectionId connection_id) {
  sockaddr_in address{};
  socklen_t size = sizeof(address);
  ::getpeername(get_open_connection(connection_id).socket.get(),
                reinterpret_cast<sockaddr*>(&address), &size);
  return ntohl(address.sin_addr.s_addr);
}

// The kernel starts the time since the last send at the handshake, which precedes the accept.
Duration TcpServer::get_connection_age(ConnectionId connection_id) {
  return get_tcp_info(get_open_connection(connection_id).socket).tcpi_last_data_sent * 1ms;
}

bool TcpServer::has_unread_input(ConnectionId connection_id) {
  int byte_count = 0;
  ::ioctl(get_open_connection(connection_id).socket.get(), FIONREAD, &byte_count);
  return byte_count > 0;
}

bool TcpServer::has_peer_closed(ConnectionId connection_id) {
  return is_input_shut_down(get_open_connection(connection_id).socket);
}

std::size_t TcpServer::get_unacknowledged_size(ConnectionId connection_id) {
  int byte_count = 0;
  ::ioctl(get_open_connection(connection_id).socket.get(), TIOCOUTQ, &byte_count);
  return byte_count;
}

TcpServer::Connection& TcpServer::get_open_connection(ConnectionId connection_id) {
  const std::size_t index = to_underlying(connection_id);
  KESTREL_ASSERT(index < connections_.size() && connections_[index].is_open(),
                 "connection {} is not open", index);
  return connections_[index];
}

void TcpServer::set_write_blocked(ConnectionId connection_id, bool is_blocked) {
  if (std::exchange(get_open_connection(connection_id).is_write_blocked, is_blocked) !=
      is_blocked) {
    update_events(connection_id);
  }
}

void TcpServer::update_events(ConnectionId connection_id) {
  const Connection& connection = get_open_connection(connection_id);
  std::uint32_t events = connection.is_paused ? 0 : std::uint32_t{EPOLLIN};
  if (connection.has_failed) {
    events = connection.is_paused ? EPOLLONESHOT : events;  // A write can never succeed.
  } else if (connection.is_write_blocked) {
    events |= EPOLLOUT;
  }
  set_events(connection.socket, events, to_underlying(connection_id));
}

void TcpServer::set_events(const FileDescriptor& socket, std::uint32_t events,
                           std::uint64_t token) {
  const auto result = epoll_.modify(socket, events, token);
  KESTREL_ASSERT(result.has_value(), "{}", result.error().message.c_str());
}

}  // namespace kestrel
