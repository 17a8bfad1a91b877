#pragma once

#include <deque>
#include <map>
#include <memory>
#include <queue>
#include <string_view>
#include <vector>

#include "core/connection.h"
#include "core/node_context.h"
#include "gateway/session/session.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

/// The SoupBinTCP server: authentication, resume, heartbeats, timeouts and socket writes.
class SessionServer {
 public:
  /// `now` is the time of the event that is being handled.
  SessionServer(const NodeContext& node, const ClockReading& now,
                const ReferenceData& reference_data, ConnectionTransport& transport,
                AccountPort& accounts);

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
  /// Ends the sessions of a disabled login, and reports the market's close and open.
  void on_reference_event(const StreamEvent& event);

  /// Runs a bounded share of the timers that are due.
  void run_timers();
  [[nodiscard]] MonotonicTime get_next_deadline() const;
  /// Writes the backlogs whose connections are ready, and closes the sessions that requested it.
  void flush_sessions();
  [[nodiscard]] bool has_dirty_sessions() const { return !dirty_sessions_.is_empty(); }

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

  const ClusterConfig& config_;
  const ClockReading& now_;
  const ReferenceData& reference_data_;
  ConnectionTransport& transport_;
  AccountPort& accounts_;
  bool is_accepting_logins_ = false;
  bool is_draining_ = false;
  bool is_isolated_ = false;
  MonotonicTime drain_time_;  // Of the next session.
  std::uint64_t session_number_;
  ReportMemory report_memory_;
  WorkList<Session, DirtyTag> dirty_sessions_;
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
