#pragma once

#include <map>
#include <set>
#include <vector>

#include "core/connection.h"
#include "fix/connection.h"

namespace kestrel::fix {

/// Serves FIX connections on one thread. Each round is one database transaction, and its output to
/// clients and gateways leaves only after the commit. A round visits only the connections that have
/// an event, work or an expired timer. See docs/fix.md.
class Adapter final : public ConnectionHandler {
 public:
  /// The driver waits for the clients' and the gateways' sockets at most this long.
  static constexpr Duration kTimerInterval = 10ms;

  /// Resumes the pursuit of cancels for the logins that the context's keyring has.
  Adapter(AdapterContext& context, ConnectionTransport& transport);

  void on_connect(ConnectionId connection_id, ClockReading now) override;
  void on_data(ConnectionId connection_id, Bytes bytes, ClockReading now) override;
  void on_writable(ConnectionId connection_id) override;
  void on_disconnect(ConnectionId connection_id, ClockReading now) override;

  /// Returns whether the next round has work that does not wait for an event.
  [[nodiscard]] bool has_pending_work() const { return !ready_keys_.empty(); }
  /// Reads the clocks. Precedes the round's connection events.
  void start_round();
  /// The round has had an event for every socket that had input at its start.
  void on_input_drained() { drain_time_ = context_.now.monotonic; }
  /// Processes input, commits and writes output. After a failure, the process must exit.
  [[nodiscard]] Result<> finish_round();
  void close_connections(const std::string& reason);
  /// Includes the closed connections whose cancels or output are still pending.
  [[nodiscard]] bool has_connections() const { return !entries_.empty(); }

 private:
  struct Entry {
    Entry(ConnectionKey entry_key, ConnectionId id, auto&&... connection_arguments)
        : key{entry_key}, connection_id{id}, connection{connection_arguments...} {}

    ConnectionKey key;
    ConnectionId connection_id;  // Reused once the socket has closed.
    Connection connection;
    std::string username;     // In keys_by_username_, unless it is empty.
    MonotonicTime poll_time;  // In timers_, unless the entry is ready.
    // Its part of the metrics.
    bool is_serving = false;
    bool is_unready = false;
  };

  /// Includes `entry` in the next finish_round.
  Connection& wake_connection(Entry& entry);
  /// Also starts and activates the session.
  void poll_gateway(Entry& entry);
  void start_session(Entry& entry, const LogonCredentials& credentials);
  void activate_session(Connection& connection);
  void flush_socket(ConnectionId connection_id, Connection& connection);
  void update_metrics(Entry& entry);
  /// Erases `entry` if it has no further use.
  void schedule_connection(Entry& entry);
  std::vector<Entry*> find_sessions(const std::string& username);

  AdapterContext& context_;
  ConnectionTransport& transport_;
  LogonThrottle logon_throttle_;
  std::map<ConnectionKey, Entry> entries_;
  std::map<ConnectionId, Entry*> sockets_;
  std::set<std::pair<std::string, ConnectionKey>> keys_by_username_;
  std::set<ConnectionKey> ready_keys_;  // So the oldest Logon has the first attempt.
  std::set<std::pair<MonotonicTime, ConnectionKey>> timers_;
  std::uint64_t accept_count_ = 0;
  MonotonicTime drain_time_;    // See on_input_drained.
  Duration activation_time_{};  // In the current round.
};

}  // namespace kestrel::fix
