#pragma once

#include <netinet/in.h>
#include <poll.h>

#include <optional>
#include <string>
#include <vector>

#include "client/client_transport.h"
#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/ring_connection.h"
#include "core/time.h"

namespace kestrel {

/// A ClientTransport on one non-blocking TCP socket, or on shared-memory rings. It does not use
/// src/io, which is not installed with the client library.
class ClientSocket final : public ClientTransport {
 public:
  struct Address {
    sockaddr_in native{};
    bool uses_rings = false;
  };

  /// Checks only the syntax of an argument of resolve_address.
  [[nodiscard]] static Result<> check_address(const std::string& text);
  /// Resolves "host:port" to its first IPv4 address. "shm:host:port" selects rings to that gateway,
  /// which must run on this host.
  [[nodiscard]] static Result<Address> resolve_address(const std::string& text);
  [[nodiscard]] static Result<std::vector<Address>> resolve_addresses(
      const std::vector<std::string>& texts);

  /// A caller that never waits sets `can_sleep` to false, which saves the gateway a fence on rings.
  explicit ClientSocket(std::vector<Address> addresses, bool can_sleep = true)
      : addresses_{std::move(addresses)}, can_sleep_{can_sleep} {}

  void connect(std::size_t gateway_index) override { connect_to(addresses_.at(gateway_index)); }
  void connect_to(const Address& gateway_address);
  std::size_t write(Bytes bytes) override;
  std::size_t get_queued_size() override;
  void close() override;

  /// Returns the events of wait_for_event, for a caller that waits on several sockets.
  [[nodiscard]] pollfd get_poll_entry(bool has_output) const;

  /// Returns after `timeout`, a signal, input, a failure or, if `has_output`, when writable.
  void wait_for_event(Duration timeout, bool has_output) const;

  /// Returns the filled prefix of `buffer`, which is empty if no input is available, or why the
  /// connection ended. `buffer` has at least 4,096 bytes.
  [[nodiscard]] Result<Bytes> read(MutableBytes buffer);

  /// Returns the socket, or -1 between connections.
  [[nodiscard]] int get_descriptor() const { return socket_.get(); }
  /// Returns what tells, without a system call, whether the ring has input, until the next `read`,
  /// `connect` or `close`.
  [[nodiscard]] RingProbe get_ring_probe() const {
    return rings_ ? rings_->get_inbound_ring().get_probe() : RingProbe{};
  }

 private:
  [[nodiscard]] Result<Bytes> read_rings(MutableBytes buffer);
  [[nodiscard]] bool poll_ring_socket();
  void record_error(int error_number);

  std::vector<Address> addresses_;
  bool can_sleep_;
  bool uses_rings_ = false;
  FileDescriptor socket_;
  mutable std::optional<RingConnection> rings_;  // Empty until the gateway has sent them.
  mutable MonotonicTime socket_poll_time_;       // When `read` next checks the rings' socket.
  int error_number_ = 0;                         // The connection's first failure.
};

}  // namespace kestrel
