#pragma once

#include <deque>
#include <list>
#include <map>
#include <memory>
#include <queue>
#include <string_view>
#include <vector>

#include "core/connection.h"
#include "core/node_context.h"
#include "gateway/health_monitor.h"
#include "gateway/login/login_history.h"
#include "gateway/session/session.h"
#include "io/login_throttle.h"
#include "stream/client/stream_subscriber.h"

namespace kestrel::gateway {

/// The SoupBinTCP server: authentication, resume, heartbeats, timeouts and flow control. Logins are
/// in session_server_login.cpp.
class SessionServer {
 public:
  /// `now` is the time of the event that is being handled.
  SessionServer(const NodeContext& node, const ClockReading& now, StreamSubscriber& stream,
                HealthMonitor& health, ConnectionTransport& transport, AccountPort& accounts);

  void on_connect(ConnectionId connection_id);
  void on_data(ConnectionId connection_id, Bytes bytes);
  void on_writable(ConnectionId connection_id);
  void on_disconnect(ConnectionId connection_id);

  /// Decides a bounded share of the logins whose read barrier has passed.
  void decide_logins() {
    if (has_due_logins()) [[unlikely]] {
      decide_due_logins();
    }
  }
  [[nodiscard]] bool has_due_logins() const {
    return !waiting_logins_.empty() &&
           stream_.has_passed_read_barrier(waiting_logins_.front().barrier) &&
           !must_wait_for_reductions(waiting_logins_.front());
  }
  /// Call it every few milliseconds.
  void sample_stream_position() {
    clock_steps_.add_reading(now_);
    positions_.add_sample({now_.monotonic, stream_.get_applied_sequence()});
  }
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
  /// The reference events that follow are the newest of a skipped range.
  void on_stream_reset() { rejoin_sequence_ = stream_.get_applied_sequence(); }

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
  [[nodiscard]] bool has_paused_sessions() const {
    return !paused_connections_.is_empty() || !pending_logouts_.is_empty();
  }

 private:
  struct HeartbeatTag;
  struct PausedTag;
  struct LogoutTag;

  struct Connection;

  /// A Login Request. It waits for its read barrier in `waiting_logins_`, so that it is decided
  /// with every credential committed before it, and then possibly in `delayed_logins_`.
  struct PendingLogin {
    soup::LoginRequest request;
    Connection* connection = nullptr;  // Null after a disconnect.
    std::uint32_t peer_address = 0;
    ReadBarrier barrier;
    AppliedPosition arrival;
    MonotonicTime min_arrival_time;  // That of the connection, when the request was read.
    MonotonicTime max_arrival_time;
    MonotonicTime reduction_deadline;           // See must_wait_for_reductions.
    std::optional<MonotonicTime> segment_time;  // The kernel's, unless later input replaced it.
    ByteBuffer early_packets;                   // They followed the request.
    bool has_cancel = false;                    // Among `early_packets`.
    bool has_order_id = false;                  // Likewise: any request but a query.
    bool has_logout_after_cancel = false;       // Likewise.
    bool has_heartbeats = false;                // See soup::kReportWaitsText.
    bool has_throttle_slot = false;             // See LoginThrottle::Entry::begin_wait.
    std::optional<MonotonicTime> check_time;    // Set in `delayed_logins_`.
    MonotonicTime read_time = MonotonicTime::max();  // See admit_resume_early.
    // Each is of the first such debug packet, and outlasts a discard of `early_packets`.
    std::optional<std::uint64_t> client_token;
    std::optional<AccountIndexSet> excluded_indexes;
  };
  using LoginIterator = std::list<PendingLogin>::iterator;

  struct Connection : ListHook<HeartbeatTag>, ListHook<PausedTag>, ListHook<LogoutTag> {
    [[nodiscard]] bool is_paused() const { return ListHook<PausedTag>::is_linked(); }

    ConnectionId id{};
    bool is_blocked = false;              // Waiting for on_writable.
    bool has_previous_day_input = false;  // Its next packet counts as sent before the market open.
    bool has_client_token = false;        // It limits the heartbeat interval.
    Session* session = nullptr;
    MonotonicTime receive_time;
    MonotonicTime send_time;
    soup::PacketReader reader;
    ByteBuffer control_output;  // Unsequenced packets; they precede the session's backlog.
    std::optional<LoginIterator> pending_login;
    /// The session that it left at `receive_time`, while its close waits for that one's answers.
    std::optional<soup::SessionName> logout_session_name;
    bool has_partial_output = false;  // At that logout. A further packet would corrupt a report.
    /// No unread packet is older: the connection began then, or had no unread input.
    MonotonicTime min_arrival_time;
    MonotonicTime accept_time;
    MonotonicTime timer_deadline;  // Identifies the connection's entry in `timers_`.
    std::uint32_t peer_address = 0;
    /// How much more input can count as the previous day's. At 0, only a partly read packet does.
    std::size_t max_previous_day_bytes = 0;
  };

  using Timer = std::pair<MonotonicTime, ConnectionId>;

  /// The previous day's input ends with the packet at which the transport first drains, or at which
  /// `max_previous_day_bytes` reaches 0.
  void update_previous_day_input(Connection& connection);
  static void end_previous_day_input(Connection& connection);

  // Functions that take a connection and return bool return false if they destroyed it.
  bool on_packet(Connection& connection, const soup::Packet& packet);
  bool close_with_error(Connection& connection, std::string_view message);
  void on_logout_request(Connection& connection);
  void continue_logout(Connection& connection);

  bool on_login_request(Connection& connection, Bytes payload);
  [[nodiscard]] AppliedPosition estimate_arrival(const Connection& connection) const;
  [[nodiscard]] MonotonicTime estimate_max_arrival_time(const Connection& connection);
  [[nodiscard]] LoginTerms estimate_request_terms(const Session& session);
  void queue_early_packet(PendingLogin& login, const soup::Packet& packet);
  /// Returns whether `login` would drop the reductions of a client that has left. It delays the
  /// logins behind it too, which keeps their order, but only until its `reduction_deadline`.
  [[nodiscard]] bool must_wait_for_reductions(const PendingLogin& login) const;
  void decide_due_logins();
  void decide_delayed_logins();
  /// Lets a resume proceed before its barrier if its own credential is current, or nothing can be.
  void admit_resume_early(LoginIterator login);
  /// Decides `login` now, unless it has to be delayed.
  void admit_login(LoginIterator login);
  [[nodiscard]] bool is_unanswerable_probe(const PendingLogin& login) const;
  void delay_login(LoginIterator login);
  [[nodiscard]] bool may_precede_day_start(const PendingLogin& login) const;
  void decide_login(LoginIterator entry);
  /// Keeps `login` only for the sake of its cancels.
  void abandon_login(LoginIterator login);
  PendingLogin remove_login(LoginIterator login);
  void run_abandoned_login(const PendingLogin& login, const Login& credentials);
  [[nodiscard]] const Login* authenticate_client(const PendingLogin& login);
  void reject_login(Connection& connection, soup::LoginRejectReason reason);
  /// Returns the requested session, with its backlog at the requested number, or a new one. Returns
  /// null if the request cannot be served.
  Session* select_session(const PendingLogin& login, const Login& credentials);
  /// Starts the session unless `login` resumes it.
  void start_session(Session& session, const PendingLogin& login);
  void attach_session(Connection& connection, Session& session, const soup::LoginRequest& request);
  void on_credential_changed(const StreamEvent& event);

  void flush_connections();
  void flush_session(Session& session);
  void divide_history();
  void end_largest_session();
  void end_session(Session& session);

  void run_due_timers();
  void skip_own_pause(Duration duration);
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
  void detach_session(Session& session);
  [[nodiscard]] Connection* find_connection(std::optional<ConnectionId> connection_id) const;

  const ClusterConfig& config_;
  const ClockReading& now_;
  StreamSubscriber& stream_;
  HealthMonitor& health_;
  ConnectionTransport& transport_;
  AccountPort& accounts_;
  bool is_draining_ = false;
  bool is_isolated_ = false;
  MonotonicTime next_deadline_ = MonotonicTime::max();  // No timer is due before it.
  MonotonicTime memory_check_time_;
  MonotonicTime history_division_time_;
  MonotonicTime drain_time_;  // Of the next session.
  std::uint64_t session_number_;
  ReportMemory report_memory_;
  WorkList<Session, DirtyTag> dirty_sessions_;
  WorkList<Connection, HeartbeatTag> due_heartbeats_;
  WorkList<Connection, PausedTag> paused_connections_;
  WorkList<Connection, LogoutTag> pending_logouts_;
  std::map<soup::SessionName, Session> sessions_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Indexed by ConnectionId.
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  std::deque<std::pair<MonotonicTime, soup::SessionName>> resume_deadlines_;
  std::list<PendingLogin> waiting_logins_;        // Ordered by barrier.
  std::list<PendingLogin> delayed_logins_;        // Ordered by check_time.
  const PendingLogin* replayed_login_ = nullptr;  // While its early packets are handled.
  std::size_t abandoned_login_count_ = 0;         // Of both lists.
  Sequence rejoin_sequence_{};
  Sequence day_start_sequence_{};  // Of the newest market open since the first join.
  ClockSteps clock_steps_;
  AppliedPositions positions_;
  LoginThrottle login_throttle_;
  FailedLogins failed_logins_;

  Metric& session_count_;
  Metric& login_reject_count_;
  Metric& resume_count_;
  Metric& protocol_error_count_;
  Metric& slow_reader_count_;
  Metric& pause_count_;
};

}  // namespace kestrel::gateway
