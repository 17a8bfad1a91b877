#pragma once

#include <map>

#include "core/connection.h"
#include "io/tls_context.h"

namespace kestrel {

/// Adds TLS to the connections of a transport, whose handler it is. A handshake runs on the calling
/// thread, after on_connect, so the handler's login timeout covers it.
class TlsTransport final : public ConnectionTransport, public ConnectionHandler {
 public:
  TlsTransport(TlsContext context, ConnectionTransport& transport)
      : context_{std::move(context)}, transport_{transport} {}

  /// Call it before the first connection. `handler` gets the decrypted input.
  void set_handler(ConnectionHandler& handler) { handler_ = &handler; }

  std::size_t write(ConnectionId connection_id, Bytes bytes) override;
  void set_reading_paused(ConnectionId connection_id, bool is_paused) override {
    transport_.set_reading_paused(connection_id, is_paused);
  }
  std::uint32_t get_peer_address(ConnectionId connection_id) override {
    return transport_.get_peer_address(connection_id);
  }
  Duration get_connection_age(ConnectionId connection_id) override {
    return transport_.get_connection_age(connection_id);
  }
  /// on_data leaves only an incomplete record. That counts as in transit, because its rest may
  /// never arrive.
  bool has_unread_input(ConnectionId connection_id) override {
    return transport_.has_unread_input(connection_id);
  }
  std::size_t get_unacknowledged_size(ConnectionId connection_id) override;
  void close(ConnectionId connection_id) override;

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override;
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

 private:
  struct Connection {
    TlsContext::Session session;
    ByteBuffer unsent_bytes;  // Encrypted.
  };

  /// Returns whether `transport_` has taken all output.
  bool flush_output(ConnectionId connection_id, Connection& connection);

  TlsContext context_;
  ConnectionTransport& transport_;
  ConnectionHandler* handler_ = nullptr;
  std::map<ConnectionId, Connection> connections_;
};

}  // namespace kestrel
