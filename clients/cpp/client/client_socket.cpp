#include "client/client_socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/ioctl.h>
#include <sys/socket.h>

#include <cerrno>
#include <charconv>
#include <system_error>

namespace kestrel {
namespace {

constexpr std::string_view kRingPrefix = "shm:";
constexpr Duration kRingSocketPollInterval = 1ms;  // Bounds how late a polling client sees a close.

bool connect_over_tcp(const FileDescriptor& socket, const sockaddr_in& address) {
  const int enabled = 1;
  return setsockopt(socket.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) == 0 &&
         connect(socket.get(), reinterpret_cast<const sockaddr*>(&address), sizeof(address)) == 0;
}

bool connect_to_rings(const FileDescriptor& socket, const sockaddr_in& tcp_address) {
  const auto address = RingConnection::get_listen_address(tcp_address);
  return connect(socket.get(), address.get_pointer(), address.size) == 0;
}

}  // namespace

Result<> ClientSocket::check_address(const std::string& text) {
  const std::size_t colon_index = text.rfind(':');
  const std::string port = colon_index == std::string::npos ? "" : text.substr(colon_index + 1);
  std::uint16_t port_number = 0;
  const char* const port_end = port.data() + port.size();
  if (std::from_chars(port.data(), port_end, port_number).ptr != port_end || port_number == 0) {
    return make_error("gateway address '{}' is not host:port with a port from 1 to 65535", text);
  }
  return {};
}

Result<ClientSocket::Address> ClientSocket::resolve_address(const std::string& text) {
  if (text.starts_with(kRingPrefix) && text.find(':', kRingPrefix.size()) != std::string::npos) {
    return resolve_address(text.substr(kRingPrefix.size())).map([](Address address) {
      return Address{address.native, true};
    });
  }
  KESTREL_RETURN_IF_ERROR(check_address(text));
  const std::size_t colon_index = text.rfind(':');
  const std::string port = text.substr(colon_index + 1);
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      getaddrinfo(text.substr(0, colon_index).c_str(), port.c_str(), &hints, &results);
  if (status != 0) {
    return make_error("cannot resolve gateway address '{}': {}", text, gai_strerror(status));
  }
  Address address{};
  std::memcpy(&address.native, results->ai_addr, sizeof(address.native));
  freeaddrinfo(results);
  return address;
}

Result<std::vector<ClientSocket::Address>> ClientSocket::resolve_addresses(
    const std::vector<std::string>& texts) {
  std::vector<Address> addresses;
  for (const std::string& text : texts) {
    const Result<Address> address = resolve_address(text);
    KESTREL_RETURN_IF_ERROR(address);
    addresses.push_back(*address);
  }
  return addresses;
}

void ClientSocket::connect_to(const Address& gateway_address) {
  const auto& [address, uses_rings] = gateway_address;
  uses_rings_ = uses_rings;
  socket_ = FileDescriptor{
      socket(uses_rings ? AF_UNIX : AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!socket_.is_open() || !(uses_rings ? connect_to_rings : connect_over_tcp)(socket_, address)) {
    record_error(errno);
  }
}

std::size_t ClientSocket::write(Bytes bytes) {
  if (uses_rings_) {
    return rings_ ? rings_->write(bytes) : 0;
  }
  const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) {
    record_error(errno);
    return 0;
  }
  return size;
}

std::size_t ClientSocket::get_queued_size() {
  int byte_count = 0;
  return !uses_rings_ && ioctl(socket_.get(), TIOCOUTQ, &byte_count) == 0 ? byte_count : 0;
}

void ClientSocket::close() {
  rings_.reset();
  socket_ = {};
  error_number_ = 0;
}

// The rings' socket is always writable, so POLLOUT ends the wait at once. The gateway's next report
// or heartbeat wakes a client whose ring is full.
pollfd ClientSocket::get_poll_entry(bool has_output) const {
  bool needs_write_event = has_output && !uses_rings_;
  if (rings_) {
    socket_poll_time_ = {};
    needs_write_event = !rings_->request_wakeup() || (has_output && rings_->is_writable());
  }
  return {socket_.get(), static_cast<short>(needs_write_event ? POLLIN | POLLOUT : POLLIN), 0};
}

void ClientSocket::wait_for_event(Duration timeout, bool has_output) const {
  if (error_number_ != 0 || timeout <= 0s) {
    return;
  }
  pollfd entry = get_poll_entry(has_output);
  const timespec interval{timeout / 1s, (timeout % 1s).count()};
  ppoll(&entry, 1, &interval, nullptr);  // A failure is an early return; read reports the state.
}

Result<Bytes> ClientSocket::read(MutableBytes buffer) {
  if (uses_rings_ && socket_.is_open() && error_number_ == 0) {
    return read_rings(buffer);
  }
  if (!uses_rings_ && socket_.is_open()) {
    // Input precedes a write error: it may hold the End of Session packet.
    const ssize_t size = recv(socket_.get(), buffer.data(), buffer.size(), 0);
    if (size > 0) {
      return buffer.first(size);
    }
    if (size < 0) {
      record_error(errno);
    } else if (error_number_ == 0) {
      return make_error("the gateway closed the connection");
    }
  }
  if (error_number_ != 0) {
    return make_error("{}", std::system_category().message(error_number_));
  }
  return Bytes{};
}

Result<Bytes> ClientSocket::read_rings(MutableBytes buffer) {
  if (!rings_) {
    auto rings = RingConnection::attach(socket_.get(), can_sleep_);
    KESTREL_RETURN_IF_ERROR(rings);
    rings_ = std::move(*rings);
    return Bytes{};
  }
  // Input precedes a close: it may hold the End of Session packet.
  if (!rings_->has_input() && !poll_ring_socket() && !rings_->has_input()) {
    return make_error("the gateway closed the connection");
  }
  if (const auto input = rings_->read(buffer)) {
    return *input;
  }
  return make_error("the gateway's ring holds an invalid record");
}

// Returns false if the gateway has closed the connection.
bool ClientSocket::poll_ring_socket() {
  const MonotonicTime now = std::chrono::steady_clock::now();
  if (now < socket_poll_time_) {
    return true;
  }
  socket_poll_time_ = now + kRingSocketPollInterval;
  rings_->cancel_wakeup();
  return rings_->poll_socket();
}

void ClientSocket::record_error(int error_number) {
  const bool is_transient =
      error_number == EAGAIN || error_number == EINTR || error_number == EINPROGRESS;
  if (!is_transient && error_number_ == 0) {
    error_number_ = error_number;
  }
}

}  // namespace kestrel
