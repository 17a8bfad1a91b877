#pragma once

#include <netinet/in.h>
#include <sys/socket.h>

#include <cstdint>
#include <optional>
#include <string>

#include "core/bytes.h"
#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel {

/// An IPv4 address and port.
struct SocketAddress {
  sockaddr_in native{.sin_family = AF_INET};

  [[nodiscard]] const sockaddr* get_pointer() const {
    return reinterpret_cast<const sockaddr*>(&native);
  }
  [[nodiscard]] std::uint16_t get_port() const { return ntohs(native.sin_port); }
};

/// `address` is in dotted decimal.
[[nodiscard]] Result<SocketAddress> parse_socket_address(const std::string& address,
                                                         std::uint16_t port);
[[nodiscard]] std::string format_socket_address(const SocketAddress& address);
[[nodiscard]] SocketAddress get_local_address(const FileDescriptor& socket);

/// Opens an IPv4 socket of `type`. Every socket from this header is non-blocking and close-on-exec.
[[nodiscard]] Result<FileDescriptor> open_socket(int type);
[[nodiscard]] Result<> bind_socket(const FileDescriptor& socket, const SocketAddress& address);
[[nodiscard]] Result<> connect_socket(const FileDescriptor& socket, const SocketAddress& address);

template <typename Value>
[[nodiscard]] Result<> set_socket_option(const FileDescriptor& socket, int level, int option,
                                         const Value& value) {
  if (::setsockopt(socket.get(), level, option, &value, sizeof(value)) != 0) {
    return make_errno_error("cannot set socket option {} at level {}", option, level);
  }
  return {};
}

/// Accepted sockets inherit TCP_NODELAY.
[[nodiscard]] Result<FileDescriptor> open_tcp_listener(const SocketAddress& address);

/// Starts connecting, with TCP_NODELAY. Until the connection is established, read_socket and
/// write_socket return 0; if it fails, they return std::nullopt.
[[nodiscard]] Result<FileDescriptor> start_tcp_connection(const SocketAddress& address);

/// These return the number of bytes transferred, which is 0 if the call would block, or
/// std::nullopt if the connection has ended. `buffer` must not be empty. With SO_TIMESTAMPNS,
/// `receive_time` is set to the kernel's stamp of the newest segment read.
[[nodiscard]] std::optional<std::size_t> read_socket(const FileDescriptor& socket,
                                                     MutableBytes buffer,
                                                     WallTime* receive_time = nullptr);
[[nodiscard]] std::optional<std::size_t> write_socket(const FileDescriptor& socket, Bytes bytes);
/// Returns whether the peer has closed or reset the connection. Unread input may remain.
[[nodiscard]] bool is_input_shut_down(const FileDescriptor& socket);
/// Returns false only if a read or an accept would block.
[[nodiscard]] bool is_readable(const FileDescriptor& socket);

/// Raises the soft RLIMIT_NOFILE to the hard limit and returns it.
std::size_t raise_descriptor_limit();

}  // namespace kestrel
