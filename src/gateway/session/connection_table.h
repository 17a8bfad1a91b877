#pragma once

#include <memory>
#include <optional>
#include <queue>
#include <string>
#include <string_view>
#include <vector>

#include "gateway/login/pending_login.h"
#include "gateway/session/server_context.h"
#include "gateway/session/session.h"

namespace kestrel::gateway {

struct HeartbeatTag;
struct PausedTag;
struct LogoutTag;

/// One client connection. It has a pending login, then a session, and then gets Login Accepted.
struct Connection : ListHook<HeartbeatTag>, ListHook<PausedTag>, ListHook<LogoutTag> {
  /// Returns whether flow control has stopped its input.
  [[nodiscard]] bool is_paused() const { return ListHook<PausedTag>::is_linked(); }

  ConnectionId id{};
  bool is_accepted = false;             // It has `session`, and Login Accepted is queued or sent.
  bool is_blocked = false;              // Waiting for on_writable.
  bool has_previous_day_input = false;  // Its next packet counts as sent before the market open.
  bool has_client_token = false;        // It limits the heartbeat interval.
  bool reports_waits = false;           // See soup::kReportWaitsText.
  bool is_numbered = false;             // Its client follows `announced_interval`.
  Session* session = nullptr;
  MonotonicTime receive_time;  // Of the newest input after Login Accepted, or else of the accept.
  MonotonicTime send_time;
  soup::PacketReader reader;
  ByteBuffer control_output;  // Unsequenced packets; they precede the session's backlog.
  std::optional<LoginIterator> pending_login;
  /// The session that it left at `receive_time`, while its close waits for that one's answers.
  std::optional<soup::SessionName> logout_session_name;
  bool has_partial_output = false;  // At that logout. A further packet would corrupt a report.
  InputPosition input_position;
  MonotonicTime timer_deadline;   // Identifies the connection's entry among the timers.
  Duration announced_interval{};  // Between its heartbeats; 0 before any announcement.
  std::uint32_t peer_address = 0;
  /// How much more input can count as the previous day's. At 0, only a partly read packet does.
  std::size_t max_previous_day_bytes = 0;
};

/// `address` is a result of ConnectionTransport::get_peer_address.
[[nodiscard]] std::string format_peer_address(std::uint32_t address);

class ConnectionListener {
 public:
  virtual ~ConnectionListener() = default;

  /// `connection` is destroyed directly afterwards.
  virtual void on_connection_closed(Connection& connection) = 0;
  /// `connection` has had a pending login for another heartbeat interval. This may close it.
  virtual void on_login_waiting(Connection& connection) = 0;
};

/// Owns the client connections: their output, flow control, heartbeats, timeouts, and what is known
/// of when their unread input arrived.
class ConnectionTable {
 public:
  /// A client without a cursor gets the heartbeats that SoupBinTCP requires, and more if they are
  /// cheap.
  static constexpr Duration kMaxHeartbeatInterval = 900ms;

  ConnectionTable(ServerContext& context, ConnectionListener& listener);

  void add_connection(ConnectionId connection_id);
  [[nodiscard]] Connection* find_connection(std::optional<ConnectionId> connection_id) const {
    return connection_id ? connections_[to_underlying(*connection_id)].get() : nullptr;
  }

  // Each of these destroys `connection`.
  /// The transport has closed it.
  void erase_connection(Connection& connection);
  /// First writes what the connection takes of its output.
  void close_connection(Connection& connection);
  /// Sends `message` as a debug packet behind the backlog, if the connection takes all of that.
  void close_with_message(Connection& connection, std::string_view message);
  /// As close_with_message, for a fault of the client.
  void close_with_error(Connection& connection, std::string_view message);
  void reject_login(Connection& connection, soup::LoginRejectReason reason);

  /// Writes one contiguous part of the backlog. Returns whether the connection could take more.
  bool write_output(Connection& connection) {
    if (!connection.control_output.empty()) [[unlikely]] {
      write_control_output(connection);
    }
    if (!connection.is_accepted || connection.is_blocked) [[unlikely]] {
      return false;
    }
    ReportLog& reports = connection.session->reports;
    if (reports.has_backlog()) [[likely]] {
      reports.mark_sent(write_bytes(connection, reports.peek_backlog()));
    }
    return reports.has_backlog() && !connection.is_blocked;
  }
  void write_all_output(Connection& connection);
  /// Returns whether the current flush writes to a connection whose output has waited since
  /// `queue_time`. The transport allows one write a round, in which it may read 32 connections, so
  /// a bounded number of overdue ones go beyond that. `overdue_count` counts them.
  [[nodiscard]] bool is_write_due(ConnectionId connection_id, MonotonicTime queue_time,
                                  std::size_t& overdue_count) const {
    return transport_.is_connection_ready(connection_id) ||
           (now_.monotonic - queue_time >= kMaxOutputDelay &&
            ++overdue_count <= kMaxOverdueCountPerFlush);
  }
  /// Returns whether a flush ends, after it has skipped that many connections that are not ready.
  /// After one write to a socket, the transport refuses every other until the next flush.
  [[nodiscard]] static bool should_end_flush(bool has_written, std::size_t skipped_count) {
    return has_written || skipped_count == kMaxSkippedCountPerFlush;
  }
  [[nodiscard]] bool has_due_heartbeats() const { return !due_heartbeats_.is_empty(); }
  void flush_heartbeats(bool has_written);

  /// Stops the input of `connection` until its session's request window has room.
  void pause_connection(Connection& connection);
  [[nodiscard]] bool has_paused_connections() const { return !paused_connections_.is_empty(); }
  void resume_connections();

  /// Advances the input position of the connections that are accepted from now on, unless one waits
  /// in the accept queue. It makes system calls.
  void sample_accept_queue();
  [[nodiscard]] Sequence get_accept_sequence() const { return accept_position_.sequence; }
  /// Returns whether every byte that has arrived is in a packet that was handled.
  [[nodiscard]] bool is_drained(const Connection& connection) const;

  /// Marks all unread input as the previous day's. That ends with the packet at which the transport
  /// first drains, or at which `max_previous_day_bytes` reaches 0.
  void on_market_open();
  void update_previous_day_input(Connection& connection);
  static void end_previous_day_input(Connection& connection);

  /// Applies a shorter heartbeat interval at once.
  void advance_timer(Connection& connection);
  /// Runs a bounded share of the timers that are due.
  void run_timers();
  /// Excludes a pause of this process from the timeouts.
  void skip_pause(Duration duration);

 private:
  static constexpr std::size_t kMaxSkippedCountPerFlush = 32;
  static constexpr std::size_t kMaxOverdueCountPerFlush = 64;
  static constexpr Duration kMaxOutputDelay = 2ms;  // Twice the transport's longest send interval.

  using Timer = std::pair<MonotonicTime, ConnectionId>;

  void write_control_output(Connection& connection);
  std::size_t write_bytes(Connection& connection, Bytes bytes) {
    const std::size_t byte_count = transport_.write(connection.id, bytes);
    connection.is_blocked = byte_count < bytes.size();
    connection.send_time = now_.monotonic;
    return byte_count;
  }
  [[nodiscard]] InputPosition get_current_position() const;
  void on_timer(Connection& connection);
  void send_heartbeat(Connection& connection);
  void append_heartbeat(Connection& connection) const;
  [[nodiscard]] Duration get_heartbeat_interval(const Connection& connection) const;
  void schedule_timer(Connection& connection, MonotonicTime deadline);

  ServerContext& context_;
  const ClockReading& now_ = context_.now;
  ConnectionTransport& transport_ = context_.transport;
  ConnectionListener& listener_;
  WorkList<Connection, HeartbeatTag> due_heartbeats_;
  WorkList<Connection, PausedTag> paused_connections_;
  std::vector<std::unique_ptr<Connection>> connections_;  // Indexed by ConnectionId.
  std::ptrdiff_t connection_count_ = 0;
  std::priority_queue<Timer, std::vector<Timer>, std::greater<>> timers_;
  InputPosition accept_position_;  // Of the newest sample that found the accept queue empty.
  Metric& login_reject_count_;
  Metric& protocol_error_count_;
  Metric& pause_count_;
};

}  // namespace kestrel::gateway
