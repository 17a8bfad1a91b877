#pragma once

#include <cstddef>
#include <cstdint>

#include "core/bytes.h"
#include "core/time.h"

namespace kestrel {

/// Identifies a client's TCP connection. Ids are small integers and are reused after a close.
enum class ConnectionId : std::uint32_t {};

/// The byte streams from a gateway to its clients. No method calls back into the handler.
class ConnectionTransport {
 public:
  virtual ~ConnectionTransport() = default;

  /// Writes a prefix of `bytes` without blocking and returns its size. After a short write,
  /// on_writable or on_disconnect follows.
  virtual std::size_t write(ConnectionId connection_id, Bytes bytes) = 0;

  /// Like Transport::is_link_ready, for the reports that are queued for a connection.
  [[nodiscard]] virtual bool is_connection_ready(ConnectionId /*connection_id*/) { return true; }

  /// While paused, the connection delivers no data, and its client's writes eventually block.
  virtual void set_reading_paused(ConnectionId /*connection_id*/, bool /*is_paused*/) {}

  /// Returns the client's IPv4 address, or 0 if it has none.
  [[nodiscard]] virtual std::uint32_t get_peer_address(ConnectionId /*connection_id*/) { return 0; }

  /// Before the first write, returns the time since the client connected, or 0 if that is unknown.
  [[nodiscard]] virtual Duration get_connection_age(ConnectionId /*connection_id*/) { return {}; }

  /// Returns false only if on_connect has delivered every connection so far.
  [[nodiscard]] virtual bool has_pending_connections() { return true; }

  /// Returns whether bytes have arrived that on_data has yet to deliver.
  [[nodiscard]] virtual bool has_unread_input(ConnectionId connection_id) = 0;

  /// Returns true if on_disconnect is known to follow the connection's remaining input.
  [[nodiscard]] virtual bool has_peer_closed(ConnectionId /*connection_id*/) { return false; }

  /// Returns how many written bytes the client's TCP has yet to acknowledge, or 0 if that is
  /// unknown.
  [[nodiscard]] virtual std::size_t get_unacknowledged_size(ConnectionId /*connection_id*/) {
    return 0;
  }

  /// Closes the connection. No further event is delivered for it.
  virtual void close(ConnectionId connection_id) = 0;
};

/// Receives the events of client connections. Node::on_poll follows each batch of them.
class ConnectionHandler {
 public:
  virtual ~ConnectionHandler() = default;

  virtual void on_connect(ConnectionId connection_id, ClockReading now) = 0;
  /// `bytes` may start or end inside a frame, and is valid only during the call.
  virtual void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) = 0;
  virtual void on_writable(ConnectionId connection_id) = 0;
  virtual void on_disconnect(ConnectionId connection_id, ClockReading now) = 0;
};

}  // namespace kestrel
