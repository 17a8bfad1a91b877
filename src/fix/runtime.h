#pragma once

#include <memory>
#include <vector>

#include "client/client_transport.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel::fix {

/// Identifies a FIX connection, also after its socket has closed. It rises and is never reused.
enum class ConnectionKey : std::uint64_t {};

/// One login's link to the gateways. Its reads and writes are those of ClientSocket.
class GatewaySocket : public ClientTransport {
 public:
  [[nodiscard]] virtual Result<Bytes> read(MutableBytes buffer) = 0;
  /// Until the next call of any method, Runtime::list_ready_keys has `key` while the socket has
  /// input, has failed or, if `has_output`, is writable.
  virtual void watch_events(ConnectionKey key, bool has_output) = 0;
};

/// The adapter's only access to clocks, gateways and randomness, which the simulator replaces.
class Runtime {
 public:
  virtual ~Runtime() = default;

  [[nodiscard]] virtual ClockReading read_clocks() = 0;
  /// Returns ClientSessionConfig::run for a new session.
  [[nodiscard]] virtual std::uint64_t draw_run() = 0;
  [[nodiscard]] virtual std::size_t get_gateway_count() const = 0;
  [[nodiscard]] virtual std::unique_ptr<GatewaySocket> create_gateway_socket() = 0;
  /// See GatewaySocket::watch_events. It does not block.
  [[nodiscard]] virtual std::vector<ConnectionKey> list_ready_keys() = 0;
};

}  // namespace kestrel::fix
