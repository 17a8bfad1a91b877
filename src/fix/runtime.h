#pragma once

#include <poll.h>

#include <memory>

#include "client/client_transport.h"
#include "core/result.h"
#include "core/time.h"

namespace kestrel::fix {

/// One login's link to the gateways. The methods are those of ClientSocket.
class GatewaySocket : public ClientTransport {
 public:
  [[nodiscard]] virtual Result<Bytes> read(MutableBytes buffer) = 0;
  [[nodiscard]] virtual pollfd get_poll_entry(bool has_output) const = 0;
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
};

}  // namespace kestrel::fix
