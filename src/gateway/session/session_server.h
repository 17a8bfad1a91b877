#pragma once

#include "core/node_context.h"
#include "gateway/login/login_admission.h"
#include "gateway/session/connection_table.h"
#include "gateway/session/session_table.h"

namespace kestrel::gateway {

/// The SoupBinTCP server. It passes each packet to the part that handles it:
///
///   ConnectionTable  output, flow control, heartbeats and timeouts
///   LoginAdmission   a Login Request, until it is authenticated
///   SessionTable     Login Accepted, resume, logout and the end of a session
///   Session          OUCH requests and reports
class SessionServer final : private ConnectionListener {
 public:
  /// `now` is the time of the event that is being handled.
  SessionServer(const NodeContext& node, const ClockReading& now, StreamSubscriber& stream,
                const MarketDay& day, HealthMonitor& health, ConnectionTransport& transport,
                AccountPort& accounts);

  void on_connect(ConnectionId connection_id) { connections_.add_connection(connection_id); }
  void on_data(ConnectionId connection_id, Bytes bytes);
  void on_writable(ConnectionId connection_id);
  void on_disconnect(ConnectionId connection_id);

  /// Call it after the stream has advanced.
  void decide_logins() {
    // A login that arrives after a grant should not conflict with it.
    if (context_.stream.get_last_control_sequence() > connections_.get_accept_sequence())
        [[unlikely]] {
      connections_.sample_accept_queue();
    }
    if (admission_.has_due_logins()) [[unlikely]] {
      admission_.decide_due_logins();
    }
  }
  /// Call it every few milliseconds.
  void sample_accept_queue() { connections_.sample_accept_queue(); }

  void run_timers() {
    if (context_.now.monotonic >= context_.next_deadline) {
      run_due_timers();
    }
  }
  [[nodiscard]] MonotonicTime get_next_deadline() const { return context_.next_deadline; }

  void flush_sessions() {
    if (has_due_output() || has_paused_connections()) {
      sessions_.flush_sessions();
    }
  }
  [[nodiscard]] bool has_deferred_work() const {
    return has_due_output() || admission_.has_due_logins() ||
           context_.next_deadline <= context_.now.monotonic;
  }
  /// Such a connection needs a flush within RequestWindow::kStallTimeout.
  [[nodiscard]] bool has_paused_connections() const {
    return connections_.has_paused_connections() || sessions_.has_pending_logouts();
  }

  [[nodiscard]] SessionTable& get_sessions() { return sessions_; }

 private:
  [[nodiscard]] bool has_due_output() const {
    return sessions_.has_dirty_sessions() || connections_.has_due_heartbeats();
  }
  /// Returns false if the rest of the input is to be ignored. `connection` may be destroyed then.
  bool on_packet(Connection& connection, const soup::Packet& packet);
  bool on_control_packet(Connection& connection, const soup::Packet& packet);
  void on_login_admitted(const PendingLogin& login, const Login& credentials);
  void on_connection_closed(Connection& connection) override;
  void on_login_waiting(Connection& connection) override {
    admission_.on_login_waiting(connection);
  }
  void run_due_timers();

  ServerContext context_;
  ConnectionTable connections_;
  SessionTable sessions_;
  LoginAdmission admission_;
};

}  // namespace kestrel::gateway
