#include "io/socket.h"

#include <arpa/inet.h>
#include <netinet/tcp.h>
#include <poll.h>
#include <sys/resource.h>

#include <array>
#include <climits>

namespace kestrel {
namespace {

std::optional<std::size_t> to_transferred_size(ssize_t result) {
  if (result >= 0) {
    return result;
  }
  if (errno == EAGAIN || errno == EINTR || errno == ENOBUFS) {
    return 0;
  }
  return std::nullopt;
}

}  // namespace

Result<SocketAddress> parse_socket_address(const std::string& address, std::uint16_t port) {
  SocketAddress result;
  result.native.sin_port = htons(port);
  if (::inet_pton(AF_INET, address.c_str(), &result.native.sin_addr) != 1) {
    return make_error("\"{}\" is not an IPv4 address in dotted decimal", address);
  }
  return result;
}

std::string format_socket_address(const SocketAddress& address) {
  std::array<char, INET_ADDRSTRLEN> text{};
  ::inet_ntop(AF_INET, &address.native.sin_addr, text.data(), text.size());
  return fmt::format("{}:{}", text.data(), address.get_port());
}

SocketAddress get_local_address(const FileDescriptor& socket) {
  SocketAddress address;
  socklen_t size = sizeof(address.native);
  const int result =
      ::getsockname(socket.get(), reinterpret_cast<sockaddr*>(&address.native), &size);
  KESTREL_ASSERT(result == 0, "getsockname({}) failed with errno {}", socket.get(), errno);
  return address;
}

Result<FileDescriptor> open_socket(int type) {
  FileDescriptor socket{::socket(AF_INET, type | SOCK_NONBLOCK | SOCK_CLOEXEC, 0)};
  if (!socket.is_open()) {
    return make_errno_error("cannot open a socket");
  }
  return socket;
}

Result<> bind_socket(const FileDescriptor& socket, const SocketAddress& address) {
  const std::string text = format_socket_address(address);
  if (::bind(socket.get(), address.get_pointer(), sizeof(address.native)) != 0) {
    return make_errno_error("cannot bind to {}", text);
  }
  return {};
}

Result<> connect_socket(const FileDescriptor& socket, const SocketAddress& address) {
  const std::string text = format_socket_address(address);
  if (::connect(socket.get(), address.get_pointer(), sizeof(address.native)) != 0 &&
      errno != EINPROGRESS) {
    return make_errno_error("cannot connect to {}", text);
  }
  return {};
}

Result<FileDescriptor> open_tcp_listener(const SocketAddress& address) {
  auto socket = open_socket(SOCK_STREAM);
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, SOL_SOCKET, SO_REUSEADDR, 1));
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, IPPROTO_TCP, TCP_NODELAY, 1));
  KESTREL_RETURN_IF_ERROR(bind_socket(*socket, address));
  // The kernel lowers the backlog to net.core.somaxconn.
  if (::listen(socket->get(), INT_MAX) != 0) {
    return make_errno_error("cannot listen on port {}", address.get_port());
  }
  return socket;
}

Result<FileDescriptor> start_tcp_connection(const SocketAddress& address) {
  auto socket = open_socket(SOCK_STREAM);
  KESTREL_RETURN_IF_ERROR(socket);
  KESTREL_RETURN_IF_ERROR(set_socket_option(*socket, IPPROTO_TCP, TCP_NODELAY, 1));
  KESTREL_RETURN_IF_ERROR(connect_socket(*socket, address));
  return socket;
}

std::optional<std::size_t> read_socket(const FileDescriptor& socket, MutableBytes buffer,
                                       WallTime* receive_time) {
  iovec vector{buffer.data(), buffer.size()};
  alignas(cmsghdr) std::array<std::byte, CMSG_SPACE(sizeof(timespec))> control{};
  msghdr header{.msg_iov = &vector,
                .msg_iovlen = 1,
                .msg_control = control.data(),
                .msg_controllen = control.size()};
  const ssize_t result = ::recvmsg(socket.get(), &header, 0);
  const cmsghdr* entry = result > 0 && receive_time != nullptr ? CMSG_FIRSTHDR(&header) : nullptr;
  if (entry != nullptr && entry->cmsg_type == SCM_TIMESTAMPNS) {
    timespec stamp{};
    std::memcpy(&stamp, CMSG_DATA(entry), sizeof(stamp));
    *receive_time = WallTime{stamp.tv_sec * 1s + stamp.tv_nsec * 1ns};
  }
  return result == 0 ? std::nullopt : to_transferred_size(result);
}

std::optional<std::size_t> write_socket(const FileDescriptor& socket, Bytes bytes) {
  return to_transferred_size(::send(socket.get(), bytes.data(), bytes.size(), MSG_NOSIGNAL));
}

bool is_input_shut_down(const FileDescriptor& socket) {
  pollfd entry{socket.get(), POLLRDHUP, 0};
  return ::poll(&entry, 1, 0) > 0;
}

bool is_readable(const FileDescriptor& socket) {
  pollfd entry{socket.get(), POLLIN, 0};
  return ::poll(&entry, 1, 0) != 0;
}

std::size_t raise_descriptor_limit() {
  rlimit limit{};
  ::getrlimit(RLIMIT_NOFILE, &limit);
  const rlimit raised_limit{limit.rlim_max, limit.rlim_max};
  return ::setrlimit(RLIMIT_NOFILE, &raised_limit) == 0 ? limit.rlim_max : limit.rlim_cur;
}

}  // namespace kestrel
