#pragma once

#include <functional>
#include <list>

#include "gateway/health_monitor.h"
#include "gateway/login/failed_logins.h"
#include "gateway/session/session_table.h"
#include "io/login_throttle.h"

namespace kestrel::gateway {

/// Decides whether and when a Login Request gets a session. It orders no logins: only the sequencer
/// does, once Ownership requests the accounts of an admitted one.
///
/// A login waits for its read barrier, so that it is checked with every credential committed before
/// it, and then possibly for the throttle of its address. has_due_logins is the gate that each new
/// session passes. Logins use the time that the sessions leave: while their output is late, or many
/// accounts are being acquired, only a minimum rate passes. See journal/failover-storms.md.
class LoginAdmission {
 public:
  /// Receives each authenticated login. Its connection is null if it closed behind a cancel.
  using AdmitHandler = std::function<void(const PendingLogin&, const Login& credentials)>;

  LoginAdmission(ServerContext& context, HealthMonitor& health, ConnectionTable& connections,
                 const SessionTable& sessions, AdmitHandler on_admitted);

  /// Returns false if it has closed `connection`.
  bool on_login_request(Connection& connection, Bytes payload);

  // `connection` has a pending login.
  void on_early_packet(Connection& connection, const soup::Packet& packet);
  /// Lets a resume proceed before its barrier if its own credential is current, or nothing can be.
  void on_login_waiting(Connection& connection);
  /// Keeps the login only for the sake of its cancels.
  void on_connection_closed(Connection& connection);

  [[nodiscard]] bool has_due_logins() const {
    return !waiting_logins_.empty() &&
           context_.stream.has_passed_read_barrier(waiting_logins_.front().barrier) &&
           !must_wait_for_output() && !must_wait_for_earlier_logins() &&
           !must_wait_for_reductions(waiting_logins_.front());
  }
  /// Decides a bounded share of the due logins.
  void decide_due_logins();
  void run_timers();

 private:
  [[nodiscard]] bool must_wait_for_output() const;
  [[nodiscard]] bool must_wait_for_earlier_logins() const;
  /// Returns whether `login` would drop the reductions of a client that has left. It delays the
  /// logins behind it too, but only for a bounded time.
  [[nodiscard]] bool must_wait_for_reductions(const PendingLogin& login) const;
  [[nodiscard]] bool is_unanswerable_probe(const PendingLogin& login) const;
  void decide_or_delay_login(LoginIterator login);
  void delay_login(LoginIterator login);
  void decide_login(LoginIterator entry);
  /// Returns true if `login` has to wait for the disconnect that its client has sent.
  bool await_disconnect(LoginIterator login);
  PendingLogin remove_login(LoginIterator login);
  [[nodiscard]] std::list<PendingLogin>& get_queue(const PendingLogin& login) {
    return login.check_time ? delayed_logins_ : waiting_logins_;
  }
  [[nodiscard]] const Login* authenticate_client(const PendingLogin& login);

  ServerContext& context_;
  const ClockReading& now_ = context_.now;
  HealthMonitor& health_;
  ConnectionTable& connections_;
  const SessionTable& sessions_;
  AdmitHandler on_admitted_;
  std::list<PendingLogin> waiting_logins_;  // Ordered by barrier.
  std::list<PendingLogin> delayed_logins_;  // Ordered by check_time.
  std::size_t abandoned_login_count_ = 0;   // Of both lists.
  MonotonicTime admission_time_;            // Of the newest decision by decide_due_logins.
  LoginThrottle login_throttle_;
  FailedLogins failed_logins_;
};

}  // namespace kestrel::gateway
