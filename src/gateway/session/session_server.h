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
#include "io/login_throttle.h"
#include "stream/reference_data.h"

namespace kestrel::gateway {

/// The SoupBinTCP server: authentication, resume, heartbeats, timeouts and flow control.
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
  void set_draining(bool is_draining);
  [[nodiscard]] bool is_draining() const { return is_draining_; }
  /// As a drain, but all sessions end at once, because none of them can trade.
  void set_isolated(bool is_isolated);
  void abort_sessions();
  [[nodiscard]] bool has_sessions() const { return !sessions_.empty(); }
  /// Ends the sessions of a disabled login, and reports the market's close and open.
  void on_reference_event(const StreamEvent& event);

  /// Runs a bounded share of the timers that are due.
  void run_timers() {
    if (now_.monotonic >= next_deadline_) {
      run_due_timers();
    }
  }
  [[nodiscard]] MonotonicTime get_next_deadline() const { return next_deadline_; }
  /// Writes the backlogs whose connections are ready, and closes the sessions that requested it.
  void flush_sessions() {
    if (has_dirty_sessions() || has_paused_sessions()) {
      flush_connections();
    }
  }
  [[nodiscard]] bool has_dirty_sessions() const {
    return !dirty_sessions_.is_empty() || !due_heartbeats_.is_empty();
  }
  /// Such a session needs a flush within RequestWindow::kStallTimeout.
  [[nodiscard]] bool has_paused_sessions() const { return !paused_connections_.is_empty(); }

 private:
  struct HeartbeatTag;
  struct PausedTag;

  enum class LoginDelay : std::uint8_t { kNone, kWaiting, kElapsed };

  struct Connection : ListHook<HeartbeatTag>, ListHook<PausedTag> {
    [[nodiscard]] bool is_paused() const { return ListHook<PausedTag>::is_linked(); }

    ConnectionId id{};
    bool is_blocked = false;  // Waiting for on_writable.
    LoginDelay login_delay = LoginDelay::kNone;
    Session* session = nullptr;
    MonotonicTime receive_time;
    MonotonicTime send_time;
    soup::PacketReader reader;
    ByteBuffer control_output;  // Unsequenced packets; they precede the session's backlog.
    ByteBuffer early_input;
    MonotonicTime timer_deadline;  // Identifies the connection's entry in `timers_`.
    std::uint32_t peer_address = 0;
  };

  using Timer = std::pair<MonotonicTime, ConnectionId>;

  /// Returns false if the input has to wait for credentials, or for the login throttle.
  [[nodiscard]] bool can_check_login(Connection& connection);
  // Functions that take a connection and return bool return false if they destroyed it.
  bool on_packet(Connection& connection, const soup::Packet& packet);
  bool on_login_request(Connection& connection, Bytes payload);
  bool resume_session(Connection& connection, const soup::LoginRequest& request,
                      const Login& login);
  bool reject_login(Connection& connection, soup::LoginRejectReason reason);
  bool close_with_error(Connection& connection, std::string_view message);

  [[nodiscard]] const Login* authenticate_client(const Connection& connection,
                                                 const soup::LoginRequest& request);
  void start_session(Connection& connection, const Login& login);
  void attach_session(Connection& connection, Session& session, std::uint64_t sequence_number);
  void flush_connections();
  void flush_session(Session& session);
  void end_largest_session();
  void end_session(Session& session);

  void run_due_timers();
  void skip_own_pause(Duration duration);
  /// Returns whether the connection was waiting.
  bool end_login_delay(Connection& connection);
  void on_timer(Connection& connection);
  void send_heartbeat(Connection& connection);
  [[nodiscard]] Duration get_heartbeat_interval(const Connection& connection) const;
  void schedule_timer(Connection& connection, MonotonicTime deadline);
  void expire_sessions();
  void drain_next_session();

  /// Writes one contiguous part of the backlog. Returns whether the connection could take more.
  bool write_output(Connection& connection);
  std::size_t write_bytes(Connection& connection, Bytes bytes);
  /// Queues a debug packet behind the backlog, if the connection takes all of that.
  void append_last_packet(Connection& connection, std::string_view message);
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
  MonotonicTime next_deadline_ = MonotonicTime::max();  // No timer is due before it.
  MonotonicTime memory_check_time_;
  MonotonicTime drain_time_;  // Of the next session.
  std::uint64_t session_number_;
  ReportMemory report_memory_;
  WorkList<Session, DirtyTag> dirty_sessions_;
  WorkList<Connection, HeartbeatTag> due_heartbeats_;
  WorkList<Connection, PausedTag> paused_connections_;
  std::map<soup::SessionName, Session> sessions_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Indexed by ConnectionId.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::deque<std::pair<MonotonicTime, soup::SessionName>> resume_deadlines_;
  LoginThrottle login_throttle_;

  Metric& session_count_;
  Metric& login_reject_count_;
  Metric& resume_count_;
  Metric& protocol_error_count_;
  Metric& slow_reader_count_;
  Metric& pause_count_;
};

}  // namespace kestrel::gateway
