#pragma once

#include <deque>
#include <map>

#include "gateway/session/connection_table.h"
#include "gateway/session/status_publisher.h"
#include "wire/session_summary.h"

namespace kestrel::gateway {

/// Owns the sessions, from the admission of their login to their end: Login Accepted, resume,
/// logout, expiry and drain, and the memory of their reports.
class SessionTable {
 public:
  SessionTable(ServerContext& context, ConnectionTable& connections, std::uint64_t nonce);

  /// Starts the session that `login` requests, or resumes it, and attaches the login's connection.
  /// Returns null if the request cannot be served.
  Session* open_session(const PendingLogin& login, const Login& credentials);
  /// `session` has lost its client. It can be resumed until `resume_timeout`.
  void detach_session(Session& session);
  /// May destroy `connection`, whose further input is to be ignored.
  void on_logout_request(Connection& connection);

  [[nodiscard]] bool has_session(const soup::SessionName& name) const {
    return sessions_.contains(name);
  }
  [[nodiscard]] bool has_sessions() const { return !sessions_.empty(); }
  [[nodiscard]] std::vector<SessionSummary> list_sessions() const;
  [[nodiscard]] bool is_accepting_logins() const { return !is_draining_ && !is_isolated_; }
  /// While draining, a login closes its connection and sessions are ended one at a time, so
  /// that their clients move to other gateways.
  void set_draining(bool is_draining);
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  /// While isolated, a login closes its connection.
  void set_isolated(bool is_isolated) { is_isolated_ = is_isolated; }
  void abort_sessions();
  /// Ends them at once, whatever other sessions wait for a flush.
  void end_aborted_sessions();

  /// Ends the sessions of a disabled login, and reports the market's close and open.
  void on_credential_changed(const StreamEvent& event);
  void on_market_changed(const StreamEvent& event);
  // See StatusPublisher.
  void on_reference_event(const StreamEvent& event) { statuses_.on_reference_event(event); }
  void enable_status_reports(Session& session) { statuses_.add_subscriber(session); }
  /// The reference events that follow are the newest of a skipped range.
  void on_stream_reset() { rejoin_sequence_ = context_.stream.get_applied_sequence(); }

  /// Writes the backlogs whose connections are ready, and closes the sessions that requested it.
  void flush_sessions();
  [[nodiscard]] bool has_dirty_sessions() const { return !dirty_sessions_.is_empty(); }
  /// Returns how long the oldest output has waited for a flush.
  [[nodiscard]] Duration get_output_delay() const {
    return has_dirty_sessions() ? now_.monotonic - dirty_sessions_.get_first().dirty_time : 0s;
  }
  [[nodiscard]] bool has_pending_logouts() const { return !pending_logouts_.is_empty(); }

  [[nodiscard]] RejectLog& get_rejects() { return rejects_; }

  void run_timers();
  /// Excludes a pause of this process from the resume windows.
  void skip_pause(Duration duration);

 private:
  Session* start_session(const PendingLogin& login, const Login& credentials);
  Session* resume_session(const PendingLogin& login);
  static void attach_session(Connection& connection, Session& session);
  void accept_login(Connection& connection, std::uint64_t sequence_number);
  /// Accepts the login of `connection` if it is complete. Returns false if it has destroyed the
  /// connection or detached it.
  bool continue_login(Connection& connection);
  void leave_session(Connection& connection);
  void continue_logout(Connection& connection);

  void flush_session(Session& session);
  void end_session(Session& session);
  void divide_history();
  void end_largest_session();
  void expire_sessions();
  void drain_next_session();

  ServerContext& context_;
  const ClockReading& now_ = context_.now;
  ConnectionTable& connections_;
  bool is_draining_ = false;
  bool is_isolated_ = false;
  MonotonicTime memory_check_time_;
  MonotonicTime history_division_time_;
  MonotonicTime drain_time_;  // Of the next session.
  std::uint64_t session_number_;
  Sequence rejoin_sequence_{};
  ReportMemory report_memory_;
  WorkList<Session, DirtyTag> dirty_sessions_;
  WorkList<Connection, LogoutTag> pending_logouts_;
  std::map<soup::SessionName, Session> sessions_;
  // An action can have an event for each login, so none may visit `sessions_`.
  std::map<std::pair<Username, soup::SessionName>, Session*> sessions_by_login_;
  std::deque<std::pair<MonotonicTime, soup::SessionName>> resume_deadlines_;
  Metric& session_count_;
  Metric& resume_count_;
  Metric& slow_reader_count_;
  Metric& notification_count_;
  StatusPublisher statuses_{context_, notification_count_};
  RejectLog rejects_;
};

}  // namespace kestrel::gateway
