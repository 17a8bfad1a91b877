#pragma once

#include <cstdint>
#include <functional>
#include <list>
#include <map>

#include "core/connection.h"
#include "fix/connection.h"

namespace kestrel::fix {

/// Serves FIX connections on one thread. Each round is one database transaction, and its output to
/// clients and gateways leaves only after the commit. See docs/fix.md.
class Adapter final : public ConnectionHandler {
 public:
  using AddressLookup = std::function<std::uint32_t(ConnectionId)>;

  Adapter(AdapterContext& context, ConnectionTransport& transport, AddressLookup get_peer_address)
      : context_{context}, transport_{transport}, get_peer_address_{std::move(get_peer_address)} {}

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId /*connection_id*/) override {}  // Every round writes.
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  /// Waits for an event on `server_descriptor` or a gateway socket, or for the next timer tick.
  /// Returns at once while a connection has work left over from the last round.
  void wait_for_event(int server_descriptor);
  /// Processes input, commits and writes output. After a failure, the process must exit.
  [[nodiscard]] Result<> finish_round();
  void close_connections(const std::string& reason);
  /// Includes the closed connections whose cancels or output are still pending.
  [[nodiscard]] bool has_connections() const { return !connections_.empty(); }

 private:
  void poll_connection(Connection& connection);
  void start_session(Connection& connection, const LogonCredentials& credentials);
  [[nodiscard]] bool must_suspend_session(const Connection& connection) const;
  void activate_session(Connection& connection);
  void flush_socket(ConnectionId connection_id, Connection& connection);
  void update_metrics();
  std::vector<Connection*> find_connections(std::string_view username);

  AdapterContext& context_;
  ConnectionTransport& transport_;
  AddressLookup get_peer_address_;
  LogonThrottle logon_throttle_;
  std::list<Connection> connections_;  // Each may outlive its socket, whose id is reused.
  std::map<ConnectionId, Connection*> sockets_;
  Duration activation_time_{};  // In the current round.
};

}  // namespace kestrel::fix
