#pragma once

#include <netinet/in.h>
#include <poll.h>

#include <string>
#include <vector>

#include "client/client_transport.h"
#include "core/file_descriptor.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel {

/// A ClientTransport on one non-blocking TCP socket. It does not use src/io, which is not
/// installed with the client library.
class ClientSocket final : public ClientTransport {
 public:
  using Address = sockaddr_in;

  /// Resolves "host:port" to its first IPv4 address.
  [[nodiscard]] static Result<Address> resolve_address(const std::string& text);
  [[nodiscard]] static Result<std::vector<Address>> resolve_addresses(
      const std::vector<std::string>& texts);

  explicit ClientSocket(std::vector<Address> addresses) : addresses_{std::move(addresses)} {}

  void connect(std::size_t gateway_index) override;
  std::size_t write(Bytes bytes) override;
  void close() override;

  /// Returns the events of wait_for_event, for a caller that waits on several sockets.
  [[nodiscard]] pollfd get_poll_entry(bool has_output) const {
    return {socket_.get(), static_cast<short>(has_output ? POLLIN | POLLOUT : POLLIN), 0};
  }

  /// Returns after `timeout`, a signal, input, a failure or, if `has_output`, when writable.
  void wait_for_event(Duration timeout, bool has_output) const;

  /// Returns the filled prefix of `buffer`, which is empty if no input is available, or why the
  /// connection ended.
  [[nodiscard]] Result<Bytes> read(MutableBytes buffer);

 private:
  void record_error(int error_number);

  std::vector<Address> addresses_;
  FileDescriptor socket_;
  int error_number_ = 0;  // The connection's first failure.
};

}  // namespace kestrel
