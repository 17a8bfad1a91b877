#pragma once

#include <deque>
#include <map>
#include <memory>
#include <queue>
#include <string_view>
#include <vector>

#include "core/connection.h"
#include "gateway/gateway_context.h"
#include "gateway/session.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

/// Receives what happens to sessions. No method may destroy a session; see Session::request_close.
class SessionListener {
 public:
  virtual ~SessionListener() = default;

  virtual void on_session_started(Session& session, const Login& login) = 0;
  /// `message` is one OUCH request. An error closes the connection.
  virtual ouch::DecodeResult<> on_request(Session& session, Bytes message) = 0;
  /// Follows the requests of one read, which the listener may have buffered until now.
  virtual void flush_requests() = 0;
  virtual void on_session_disconnected(Session& session) = 0;
  /// The session and its accounts are destroyed after this call.
  virtual void on_session_ended(Session& session) = 0;
};

/// The SoupBinTCP server: authentication, resume, heartbeats, timeouts and socket writes.
class SessionServer {
 public:
  SessionServer(GatewayContext& context, const ReferenceData& reference_data,
                ConnectionTransport& transport, SessionListener& listener);

  void on_connect(ConnectionId connection_id);
  void on_data(ConnectionId connection_id, Bytes bytes);
  void on_writable(ConnectionId connection_id);
  void on_disconnect(ConnectionId connection_id);

  /// Input is buffered until this call, because the credentials are not known before it.
  void start_accepting_logins();
  /// While draining, a login closes its connection and sessions are ended one at a time, so
  /// that their clients move to other gateways.
  void set_draining(bool is_draining) { is_draining_ = is_draining; }
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  /// As a drain, but all sessions end at once, because none of them can trade.
  void set_isolated(bool is_isolated);
  void abort_sessions();
  [[nodiscard]] bool has_sessions() const { return !sessions_.empty(); }
  /// Runs at most `max_count` connection timers, each of which may queue a heartbeat.
  void run_timers(std::size_t max_count);
  /// Makes every dirty session due.
  void release_sessions() { due_sessions_.take_all(dirty_sessions_); }
  /// Writes the backlog of up to `max_count` due sessions, and closes those that requested it.
  void flush_sessions(std::size_t max_count = SIZE_MAX);
  [[nodiscard]] bool has_due_sessions() const { return !due_sessions_.is_empty(); }

  void visit_sessions(auto&& visitor) {
    for (auto& [name, session] : sessions_) {
      visitor(session);
    }
  }

 private:
  struct Connection {
    ConnectionId id{};
    bool is_blocked = false;  // Waiting for on_writable.
    Session* session = nullptr;
    soup::PacketReader reader;
    ByteBuffer early_input;
    ByteBuffer control_output;  // Unsequenced packets; they precede the session's backlog.
    MonotonicTime receive_time;
    MonotonicTime send_time;
    MonotonicTime timer_deadline;  // Identifies the connection's entry in `timers_`.
  };

  using Timer = std::pair<MonotonicTime, ConnectionId>;

  // Functions that take a connection and return bool return false if they destroyed it.
  bool on_packet(Connection& connection, const soup::Packet& packet);
  bool on_login_request(Connection& connection, Bytes payload);
  bool resume_session(Connection& connection, const soup::LoginRequest& request,
                      const Login& login);
  bool reject_login(Connection& connection, soup::LoginRejectReason reason);
  bool close_with_error(Connection& connection, std::string_view message);

  [[nodiscard]] const Login* authenticate_client(const soup::LoginRequest& request) const;
  void start_session(Connection& connection, const Login& login);
  void attach_session(Connection& connection, Session& session, std::uint64_t sequence_number);
  void flush_session(Session& session);
  void end_session(Session& session);

  void on_timer(Connection& connection);
  void schedule_timer(Connection& connection, MonotonicTime deadline);
  void expire_sessions();
  void drain_next_session();

  void write_output(Connection& connection);
  std::size_t write_bytes(Connection& connection, Bytes bytes);
  void close_connection(Connection& connection);
  void erase_connection(Connection& connection);
  [[nodiscard]] Connection* find_connection(std::optional<ConnectionId> connection_id) const;

  GatewayContext& context_;
  const ReferenceData& reference_data_;
  ConnectionTransport& transport_;
  SessionListener& listener_;
  bool is_accepting_logins_ = false;
  bool is_draining_ = false;
  bool is_isolated_ = false;
  MonotonicTime drain_time_;  // Of the next session.
  std::uint64_t session_number_;
  ReportMemory report_memory_;
  WorkList<Session, DirtyTag> dirty_sessions_;
  WorkList<Session, DirtyTag> due_sessions_;
  std::map<soup::SessionName, Session> sessions_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Indexed by ConnectionId.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::deque<std::pair<MonotonicTime, soup::SessionName>> resume_deadlines_;

  Metric& session_count_;
  Metric& login_reject_count_;
  Metric& resume_count_;
  Metric& protocol_error_count_;
  Metric& slow_reader_count_;
};

}  // namespace kestrel::gateway
