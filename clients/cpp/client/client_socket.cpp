#include "client/client_socket.h"

#include <netdb.h>
#include <netinet/in.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/socket.h>

#include <cerrno>
#include <charconv>
#include <system_error>

namespace kestrel {

Result<ClientSocket::Address> ClientSocket::resolve_address(const std::string& text) {
  const std::size_t colon_index = text.rfind(':');
  const std::string port = colon_index == std::string::npos ? "" : text.substr(colon_index + 1);
  std::uint16_t port_number = 0;
  const char* const port_end = port.data() + port.size();
  if (std::from_chars(port.data(), port_end, port_number).ptr != port_end || port_number == 0) {
    return make_error("gateway address '{}' is not host:port with a port from 1 to 65535", text);
  }
  const addrinfo hints{
      .ai_flags = AI_NUMERICSERV, .ai_family = AF_INET, .ai_socktype = SOCK_STREAM};
  addrinfo* results = nullptr;
  const int status =
      getaddrinfo(text.substr(0, colon_index).c_str(), port.c_str(), &hints, &results);
  if (status != 0) {
    return make_error("cannot resolve gateway address '{}': {}", text, gai_strerror(status));
  }
  Address address{};
  std::memcpy(&address, results->ai_addr, sizeof(address));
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

void ClientSocket::connect(std::size_t gateway_index) {
  const Address& address = addresses_.at(gateway_index);
  const auto* socket_address = reinterpret_cast<const sockaddr*>(&address);
  const int enabled = 1;
  socket_ = FileDescriptor{socket(AF_INET, SOCK_STREAM | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!socket_.is_open() ||
      setsockopt(socket_.get(), IPPROTO_TCP, TCP_NODELAY, &enabled, sizeof(enabled)) != 0 ||
      ::connect(socket_.get(), socket_address, sizeof(address)) != 0) {
    record_error(errno);
  }
}

std::size_t ClientSocket::write(Bytes bytes) {
  const ssize_t size = send(socket_.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL);
  if (size < 0) {
    record_error(errno);
    return 0;
  }
  return size;
}

void ClientSocket::close() {
  socket_ = {};
  error_number_ = 0;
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
  if (socket_.is_open()) {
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

void ClientSocket::record_error(int error_number) {
  const bool is_transient =
      error_number == EAGAIN || error_number == EINTR || error_number == EINPROGRESS;
  if (!is_transient && error_number_ == 0) {
    error_number_ = error_number;
  }
}

}  // namespace kestrel
