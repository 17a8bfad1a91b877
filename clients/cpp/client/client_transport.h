#pragma once

#include <cstddef>

#include "core/bytes.h"

namespace kestrel {

/// One connection at a time from a ClientSession to a gateway. No method calls the session.
class ClientTransport {
 public:
  virtual ~ClientTransport() = default;

  /// Starts to connect. A failure is reported later, by ClientSession::on_disconnect.
  virtual void connect(std::size_t gateway_index) = 0;

  /// Writes a prefix of `bytes` without blocking and returns its size: 0 while connecting or after
  /// a failure. After a short write, the driver calls ClientSession::flush when it can write.
  virtual std::size_t write(Bytes bytes) = 0;

  /// Returns how many written bytes the gateway's host has yet to receive, or 0 if that is unknown.
  [[nodiscard]] virtual std::size_t get_queued_size() { return 0; }

  /// Called once for each connect, also after on_disconnect. No further event may be delivered for
  /// that connection.
  virtual void close() = 0;
};

}  // namespace kestrel
