#pragma once

#include <list>
#include <map>
#include <vector>

#include "core/connection.h"
#include "fix/connection.h"

namespace kestrel::fix {

/// Serves FIX connections on one thread. Each round is one database transaction, and its output to
/// clients and gateways leaves only after the commit. See docs/fix.md.
class Adapter final : public ConnectionHandler {
 public:
  static constexpr Duration kTimerInterval = 10ms;

  Adapter(AdapterContext& context, ConnectionTransport& transport)
      : context_{context}, transport_{transport} {}

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId /*connection_id*/) override {}  // Every round writes.
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  /// The driver waits for these and for the clients' sockets, but at most for kTimerInterval.
  [[nodiscard]] std::vector<pollfd> list_gateway_poll_entries();
  /// Returns whether the next round has work that does not wait for an event.
  [[nodiscard]] bool has_pending_work() const;
  /// Reads the clocks. Precedes the round's connection events.
  void start_round();
  /// Processes input, commits and writes output. After a failure, the process must exit.
  [[nodiscard]] Result<> finish_round();
  void close_connections(const std::string& reason);
  /// Includes the closed connections whose cancels or output are still pending.
  [[nodiscard]] bool has_connections() const { return !connections_.empty(); }

 private:
  /// Also starts and activates the session.
  void poll_gateway(Connection& connection);
  void start_session(Connection& connection, const LogonCredentials& credentials);
  void activate_session(Connection& connection);
  void flush_socket(ConnectionId connection_id, Connection& connection);
  void update_metrics();
  std::vector<Connection*> find_connections(std::string_view username);

  AdapterContext& context_;
  ConnectionTransport& transport_;
  LogonThrottle logon_throttle_;
  std::list<Connection> connections_;  // Each may outlive its socket, whose id is reused.
  std::map<ConnectionId, Connection*> sockets_;
  Duration activation_time_{};  // In the current round.
};

}  // namespace kestrel::fix
