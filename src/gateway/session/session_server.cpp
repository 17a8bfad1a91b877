#include "gateway/session/session_server.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "gateway/scheduling/request_window.h"

namespace kestrel::gateway {
namespace {

/// Exceeds a TCP backlog in a send buffer of 4 MiB and a receive buffer of 6 MiB.
constexpr std::size_t kMaxPreviousDayBytes = 16 << 20;

constexpr std::size_t kMaxTimersPerPoll = 16;
// Limits the logins that a drain causes elsewhere to 10,000 accounts a second.
constexpr Duration kDrainIntervalPerAccount = 100us;
// A timer that is later than this shows a pause of the process.
constexpr Duration kMaxTimerDelay = 100ms;
// A client without a cursor gets the heartbeats that SoupBinTCP requires, and more if they are
// cheap.
constexpr Duration kMaxHeartbeatInterval = 900ms;
constexpr Duration kHeartbeatIntervalPerSession = 500us;
// The FIX adapter, which sends a client token, has no setting for its silence_timeout of 300 ms.
constexpr Duration kMaxTokenHeartbeatInterval = 100ms;
constexpr std::size_t kMaxSkippedSessionsPerFlush = 32;
constexpr Duration kMemoryCheckInterval = 1ms;
constexpr Duration kHistoryDivisionInterval = 10ms;  // While the histories exceed their limit.
constexpr Duration kHistoryShareLifetime = 1s;
constexpr std::size_t kSmallBacklogBytes = 2 << 10;  // Ending its session would free nothing.

bool is_debug_text(const soup::Packet& packet, std::string_view text) {
  return packet.type == soup::PacketType::kDebug &&
         std::ranges::equal(packet.payload, std::as_bytes(std::span{text}));
}

}  // namespace

SessionServer::SessionServer(const NodeContext& node, const ClockReading& now,
                             StreamSubscriber& stream, HealthMonitor& health,
                             ConnectionTransport& transport, AccountPort& accounts)
    : config_{node.config},
      now_{now},
      stream_{stream},
      health_{health},
      transport_{transport},
      accounts_{accounts},
      session_number_{node.nonce * 0x9E37'79B9'7F4A'7C15 >> 24},  // Fibonacci hash.
      session_count_{
          node.metrics.add_gauge("gateway_sessions", "Sessions that are connected or resumable")},
      login_reject_count_{
          node.metrics.add_counter("gateway_login_rejects_total", "Logins rejected")},
      resume_count_{node.metrics.add_counter("gateway_resumes_total", "Sessions resumed")},
      protocol_error_count_{node.metrics.add_counter(
          "gateway_protocol_errors_total", "Connections closed for malformed input or silence")},
      slow_reader_count_{node.metrics.add_counter(
          "gateway_slow_readers_total", "Sessions ended because their backlog overflowed")},
      pause_count_{node.metrics.add_counter(
          "gateway_session_pauses_total", "Times that a session's input waited for its answers")} {}

void SessionServer::on_connect(ConnectionId connection_id) {
  const std::size_t index = to_underlying(connection_id);
  connections_.resize(std::max(connections_.size(), index + 1));
  connections_[index] = std::make_unique<Connection>();
  Connection& connection = *connections_[index];
  connection.id = connection_id;
  connection.accept_time = connection.receive_time = now_.monotonic;
  if (!transport_.has_unread_input(connection_id)) {
    connection.min_arrival_time = now_.monotonic;
  }
  connection.peer_address = transport_.get_peer_address(connection_id);
  schedule_timer(connection, now_.monotonic + config_.gateway.heartbeat_interval);
}

void SessionServer::on_data(ConnectionId connection_id, Bytes bytes) {
  Connection& connection = *find_connection(connection_id);
  if (connection.session != nullptr) [[likely]] {
    connection.receive_time = now_.monotonic;
  } else if (connection.logout_session_name) {
    return;
  }
  bool is_open = true;
  const auto result = connection.reader.read_packets(bytes, [&](const soup::Packet& packet) {
    is_open = on_packet(connection, packet);
    if (is_open && connection.has_previous_day_input && connection.max_previous_day_bytes == 0)
        [[unlikely]] {
      end_previous_day_input(connection);
    }
    return is_open;
  });
  if (!result) [[unlikely]] {
    is_open = close_with_error(connection, soup::get_error_message(result.error()));
  }
  if (is_open && connection.has_previous_day_input) [[unlikely]] {
    connection.max_previous_day_bytes -= std::min(connection.max_previous_day_bytes, bytes.size());
    update_previous_day_input(connection);
  }
  if (is_open && connection.session != nullptr &&
      connection.session->pending_counts.total > RequestWindow::kMinSize &&
      accounts_.is_window_exceeded(connection.session->pending_counts)) [[unlikely]] {
    pause_count_.add();
    paused_connections_.add(connection);
    transport_.set_reading_paused(connection_id, true);
  }
}

void SessionServer::on_writable(ConnectionId connection_id) {
  Connection& connection = *find_connection(connection_id);
  connection.is_blocked = false;
  if (connection.session != nullptr) {
    connection.session->mark_dirty();
  }
}

void SessionServer::on_disconnect(ConnectionId connection_id) {
  erase_connection(*find_connection(connection_id));
}

void SessionServer::set_isolated(bool is_isolated) {
  if (!std::exchange(is_isolated_, is_isolated) && is_isolated) {
    spdlog::warn("this gateway is isolated: closing {} sessions", sessions_.size());
    abort_sessions();
  }
}

void SessionServer::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  next_deadline_ = std::min(next_deadline_, now_.monotonic);
}

void SessionServer::abort_sessions() {
  for (auto& [name, session] : sessions_) {
    session.request_close(SessionState::kAborted);
  }
  flush_sessions();
}

void SessionServer::on_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kCredentialChanged) {
    on_credential_changed(event);
  } else if (event.type == EventType::kMarketChanged) {
    const MarketPhase phase = event.get_body<MarketState>().phase;
    day_start_sequence_ = phase == MarketPhase::kOpen ? event.sequence : day_start_sequence_;
    for (const auto& connection : connections_) {
      if (connection && phase == MarketPhase::kOpen) {
        connection->max_previous_day_bytes = kMaxPreviousDayBytes;
        update_previous_day_input(*connection);
      }
    }
    for (auto& [name, session] : sessions_) {
      session.on_market_changed(event.get_body<MarketState>());
      const Connection* const connection = find_connection(session.connection_id);
      if (phase == MarketPhase::kOpen && connection != nullptr && connection->is_paused()) {
        session.abort("the trading day changed while requests were unread");
      }
    }
  }
}

// The transport's byte count at the open would omit a backlog in the client's send buffer.
void SessionServer::update_previous_day_input(Connection& connection) {
  if (!transport_.has_unread_input(connection.id)) {
    connection.max_previous_day_bytes = 0;
  }
  if (connection.max_previous_day_bytes == 0 && !connection.reader.has_partial_packet()) {
    return end_previous_day_input(connection);
  }
  connection.has_previous_day_input = true;
  if (connection.session != nullptr) {
    connection.session->has_previous_day_input = true;
  }
}

void SessionServer::end_previous_day_input(Connection& connection) {
  connection.has_previous_day_input = false;
  if (connection.session != nullptr) {
    connection.session->end_previous_day_input();
    connection.session->mark_dirty();
  }
}

void SessionServer::run_due_timers() {
  const MonotonicTime now = now_.monotonic;
  if (now - next_deadline_ > kMaxTimerDelay) {
    skip_own_pause(now - next_deadline_);
  }
  for (std::size_t count = 0; count < kMaxTimersPerPoll && !timers_.empty(); ++count) {
    const auto [deadline, connection_id] = timers_.top();
    if (deadline > now) {
      break;
    }
    timers_.pop();
    Connection* const connection = find_connection(connection_id);
    if (connection != nullptr && connection->timer_deadline == deadline) {
      on_timer(*connection);
    }
  }
  expire_sessions();
  decide_delayed_logins();
  if (is_draining_) [[unlikely]] {
    drain_next_session();
  }
  // While a session exists, a near deadline lets the next call measure a pause.
  constexpr MonotonicTime kNever = MonotonicTime::max();
  next_deadline_ = std::max(
      now, std::min({timers_.empty() ? kNever : timers_.top().first,
                     resume_deadlines_.empty() ? kNever : resume_deadlines_.front().first,
                     delayed_logins_.empty() ? kNever : *delayed_logins_.front().check_time,
                     has_sessions() ? now + kMaxHeartbeatInterval : kNever,
                     is_draining_ && has_sessions() ? drain_time_ : kNever}));
}

// What a client sent meanwhile may still be unread, or the whole host may have been paused.
void SessionServer::skip_own_pause(Duration duration) {
  for (const auto& connection : connections_) {
    if (connection) {
      connection->receive_time = std::min(connection->receive_time + duration, now_.monotonic);
    }
  }
  for (auto& [name, session] : sessions_) {
    session.resume_deadline += duration;
  }
  for (auto& [deadline, name] : resume_deadlines_) {
    deadline += duration;
  }
}

// After one write to a socket, the transport refuses every other until the next flush. Reports
// precede heartbeats, so that idle sessions delay no order by more than one write.
void SessionServer::flush_connections() {
  bool has_written = false;
  const auto should_stop = [&](std::size_t skipped_count) {
    return has_written || skipped_count == kMaxSkippedSessionsPerFlush;
  };
  dirty_sessions_.drain_ready(
      [this](const Session& session) {
        return !session.connection_id || session.state == SessionState::kAborted ||
               transport_.is_connection_ready(*session.connection_id);
      },
      [&](Session& session) {
        has_written = true;
        flush_session(session);
      },
      should_stop);
  if (!due_heartbeats_.is_empty()) [[unlikely]] {
    due_heartbeats_.drain_ready(
        [this](const Connection& connection) {
          return transport_.is_connection_ready(connection.id);
        },
        [&](const Connection& connection) {
          has_written = true;
          flush_session(*connection.session);
        },
        should_stop);
  }
  paused_connections_.drain([this](Connection& connection) {
    if (accounts_.is_window_exceeded(connection.session->pending_counts)) {
      paused_connections_.add(connection);
    } else {
      transport_.set_reading_paused(connection.id, false);
    }
  });
  pending_logouts_.drain([this](Connection& connection) { continue_logout(connection); });
  if (const Duration age = now_.monotonic - history_division_time_;
      report_memory_.is_history_above_limit() ? age >= kHistoryDivisionInterval
                                              : report_memory_.history_share_bytes != SIZE_MAX &&
                                                    age >= kHistoryShareLifetime) [[unlikely]] {
    divide_history();
  }
  if (report_memory_.is_exhausted()) [[unlikely]] {
    end_largest_session();
  }
}

void SessionServer::divide_history() {
  history_division_time_ = now_.monotonic;
  std::vector<std::size_t> history_sizes;
  std::size_t charged_bytes = 0;
  for (const auto& [name, session] : sessions_) {
    history_sizes.push_back(session.reports.get_history_size());
    charged_bytes += session.reports.get_charged_size();
  }
  report_memory_.divide_history(std::move(history_sizes), charged_bytes);
  for (auto& [name, session] : sessions_) {
    session.reports.trim_history();
  }
}

void SessionServer::end_largest_session() {
  if (now_.monotonic < memory_check_time_) {
    return;
  }
  memory_check_time_ = now_.monotonic + kMemoryCheckInterval;
  const auto get_size = [](const auto& entry) { return entry.second.reports.get_charged_size(); };
  const auto largest = std::ranges::max_element(sessions_, {}, get_size);
  if (get_size(*largest) > kSmallBacklogBytes) {
    slow_reader_count_.add();
    largest->second.abort("the gateway is out of report memory, and this backlog is the largest");
  }
}

bool SessionServer::on_packet(Connection& connection, const soup::Packet& packet) {
  using enum soup::PacketType;
  const bool is_logged_in = connection.session != nullptr;
  if (packet.type == kUnsequencedData && is_logged_in) [[likely]] {
    const auto result = connection.session->on_request(packet.payload);
    return result || close_with_error(connection, ouch::get_error_message(result.error()));
  }
  if (connection.pending_login) {
    if (is_debug_text(packet, soup::kReportWaitsText)) {
      (*connection.pending_login)->has_heartbeats = true;
    } else {
      queue_early_packet(**connection.pending_login, packet);
      connection.has_client_token = (*connection.pending_login)->client_token.value_or(0) != 0;
      if (const MonotonicTime deadline = now_.monotonic + get_heartbeat_interval(connection);
          deadline < connection.timer_deadline) {
        schedule_timer(connection, deadline);
      }
    }
    return true;
  }
  if (packet.type == kLoginRequest && !is_logged_in) {
    return on_login_request(connection, packet.payload);
  }
  if (packet.type == kClientHeartbeat && is_logged_in) {
    connection.session->on_heartbeat();
  }
  if (is_logged_in && is_debug_text(packet, soup::kReportMovesText)) {
    connection.session->enable_move_reports();
  }
  if (packet.type == kClientHeartbeat || packet.type == kDebug) {
    return true;
  }
  if (packet.type == kLogoutRequest) {
    on_logout_request(connection);
    return false;
  }
  return close_with_error(connection, fmt::format("unexpected packet type {:#04x} {} login",
                                                  static_cast<std::uint8_t>(packet.type),
                                                  is_logged_in ? "after" : "before"));
}

// The session is detached at once. The close waits for its answers, because the client's next login
// would fence the requests that are still on their way.
void SessionServer::on_logout_request(Connection& connection) {
  if (connection.session != nullptr) {
    connection.session->submit_deferred_queries();
  }
  if (connection.session == nullptr || (!connection.session->has_unanswered_requests() &&
                                        !connection.session->has_moved_account())) {
    return close_connection(connection);
  }
  while (write_output(connection)) {
  }
  Session& session = *std::exchange(connection.session, nullptr);
  connection.logout_session_name = session.name;
  connection.receive_time = now_.monotonic;
  connection.has_partial_output = session.reports.has_backlog();
  connection.ListHook<HeartbeatTag>::unlink();
  connection.ListHook<PausedTag>::unlink();
  transport_.set_reading_paused(connection.id, true);  // The end of its input would close it.
  pending_logouts_.add(connection);
  detach_session(session);
}

void SessionServer::continue_logout(Connection& connection) {
  const auto entry = sessions_.find(*connection.logout_session_name);
  const bool has_accounts = entry != sessions_.end() && !entry->second.has_moved_account();
  const bool is_answered = has_accounts && !entry->second.has_unanswered_requests();
  if (has_accounts && !is_answered &&
      now_.monotonic - connection.receive_time < config_.gateway.login_timeout) {
    return pending_logouts_.add(connection);
  }
  if (!is_answered && !connection.has_partial_output) {
    append_last_packet(connection, "a request before the logout may have had no effect");
  }
  close_connection(connection);
}

bool SessionServer::close_with_error(Connection& connection, std::string_view message) {
  if (connection.session != nullptr) {
    connection.session->submit_deferred_queries();
  }
  protocol_error_count_.add();
  append_last_packet(connection, message);
  close_connection(connection);
  return false;
}

inline void SessionServer::flush_session(Session& session) {
  Connection* const connection = find_connection(session.connection_id);
  if (connection != nullptr) {
    if (write_output(*connection)) [[unlikely]] {
      session.mark_dirty();
    }
    session.on_output_written();
  }
  if (session.reports.is_overflowing()) [[unlikely]] {
    slow_reader_count_.add();
    session.abort("the unread reports exceed resume_window_bytes");
  }
  if (session.state == SessionState::kOpen) [[likely]] {
    return;
  }
  if (session.state == SessionState::kEnding && connection != nullptr) {
    if (connection->is_blocked || session.reports.has_backlog()) {
      return;
    }
    soup::append_packet(connection->control_output, soup::PacketType::kEndOfSession);
  }
  end_session(session);
}

void SessionServer::end_session(Session& session) {
  const char* const cause = session.get_abort_cause();
  if (cause != nullptr || session.state == SessionState::kEnding) {
    spdlog::info(
        "session {} of login {} ended: {}", trim_text(session.name), trim_text(session.username),
        cause != nullptr ? cause : "another session took its accounts, or it was disabled");
  }
  if (Connection* const connection = find_connection(session.connection_id)) {
    if (cause != nullptr) {
      append_last_packet(*connection, cause);
    }
    close_connection(*connection);
  }
  session.close_accounts();
  sessions_.erase(sessions_.find(session.name));
  session_count_.set(sessions_.size());
}

void SessionServer::on_timer(Connection& connection) {
  const MonotonicTime now = now_.monotonic;
  const Duration interval = get_heartbeat_interval(connection);
  if (connection.is_paused()) {
    connection.receive_time = now;
  }
  if (!connection.reader.has_partial_packet() && !transport_.has_unread_input(connection.id)) {
    connection.min_arrival_time = now;
  }
  if (now - connection.receive_time >= config_.gateway.client_timeout) {
    close_with_error(connection,
                     connection.pending_login
                         ? "client_timeout expired before the gateway could confirm the credentials"
                         : "client_timeout expired");
  } else if (connection.session == nullptr || connection.is_blocked) {
    schedule_timer(connection, now + interval);
    if (connection.pending_login) {
      // It tells a client that gives up that this gateway is running, and will drop the login.
      if ((*connection.pending_login)->has_heartbeats && !connection.is_blocked) {
        soup::append_packet(connection.control_output, soup::PacketType::kServerHeartbeat);
        write_output(connection);
      }
      admit_resume_early(*connection.pending_login);
    }
  } else {
    if (now - connection.send_time >= interval) {
      send_heartbeat(connection);
    }
    schedule_timer(connection, connection.send_time + interval);
  }
}

void SessionServer::send_heartbeat(Connection& connection) {
  connection.send_time = now_.monotonic;
  if (connection.session->reports.has_backlog() || !connection.control_output.empty()) {
    connection.session->mark_dirty();  // Also if other sessions' reports delayed the last one.
  } else {
    soup::append_packet(connection.control_output, soup::PacketType::kServerHeartbeat);
    due_heartbeats_.add(connection);
  }
}

// Kestrel's clients fail over after a short silence. Their first packet may still be on its way.
Duration SessionServer::get_heartbeat_interval(const Connection& connection) const {
  const Duration interval =
      std::min(config_.gateway.heartbeat_interval,
               connection.has_client_token ? kMaxTokenHeartbeatInterval : Duration::max());
  if (connection.session == nullptr || connection.session->get_mode() == RecoveryMode::kCursor ||
      (connection.session->get_mode() == RecoveryMode::kUndecided &&
       now_.monotonic - connection.receive_time < kMaxHeartbeatInterval)) {
    return interval;
  }
  return std::max(interval, std::min(kHeartbeatIntervalPerSession * std::ssize(sessions_),
                                     kMaxHeartbeatInterval));
}

void SessionServer::schedule_timer(Connection& connection, MonotonicTime deadline) {
  connection.timer_deadline = deadline;
  timers_.emplace(deadline, connection.id);
  next_deadline_ = std::min(next_deadline_, deadline);
}

void SessionServer::expire_sessions() {
  const MonotonicTime now = now_.monotonic;
  for (; !resume_deadlines_.empty() && resume_deadlines_.front().first <= now;
       resume_deadlines_.pop_front()) {
    const auto entry = sessions_.find(resume_deadlines_.front().second);
    if (entry != sessions_.end() && !entry->second.connection_id &&
        entry->second.resume_deadline <= now) {
      entry->second.request_close(SessionState::kAborted);
    }
  }
}

void SessionServer::drain_next_session() {
  if (sessions_.empty() || now_.monotonic < drain_time_) {
    return;
  }
  Session& session = sessions_.begin()->second;
  drain_time_ = now_.monotonic + kDrainIntervalPerAccount * session.get_account_count();
  session.request_close(SessionState::kAborted);
}

bool SessionServer::write_output(Connection& connection) {
  ByteBuffer& control_output = connection.control_output;
  if (!control_output.empty() && !connection.is_blocked) [[unlikely]] {
    const std::size_t byte_count = write_bytes(connection, control_output);
    control_output.erase(control_output.begin(), control_output.begin() + byte_count);
  }
  if (connection.session == nullptr || connection.is_blocked) [[unlikely]] {
    return false;
  }
  ReportLog& reports = connection.session->reports;
  if (reports.has_backlog()) [[likely]] {
    reports.mark_sent(write_bytes(connection, reports.peek_backlog()));
  }
  return reports.has_backlog() && !connection.is_blocked;
}

std::size_t SessionServer::write_bytes(Connection& connection, Bytes bytes) {
  const std::size_t byte_count = transport_.write(connection.id, bytes);
  connection.is_blocked = byte_count < bytes.size();
  connection.send_time = now_.monotonic;
  return byte_count;
}

// A packet inside a partly written report would corrupt the stream.
void SessionServer::append_last_packet(Connection& connection, std::string_view message) {
  while (write_output(connection)) {
  }
  if (connection.session == nullptr || !connection.session->reports.has_backlog()) {
    soup::append_debug(connection.control_output, message);
  }
}

void SessionServer::close_connection(Connection& connection) {
  while (write_output(connection)) {
  }
  transport_.close(connection.id);
  erase_connection(connection);
}

void SessionServer::erase_connection(Connection& connection) {
  Session* const session = connection.session;
  if (connection.pending_login) {
    abandon_login(*connection.pending_login);
  }
  connections_[to_underlying(connection.id)].reset();
  if (session != nullptr) {
    detach_session(*session);
  }
}

void SessionServer::detach_session(Session& session) {
  session.connection_id.reset();
  session.has_previous_day_input = false;
  session.resume_deadline = now_.monotonic + config_.gateway.resume_timeout;
  resume_deadlines_.emplace_back(session.resume_deadline, session.name);
  next_deadline_ = std::min(next_deadline_, session.resume_deadline);
  session.mark_dirty();
  session.on_disconnect();
}

SessionServer::Connection* SessionServer::find_connection(
    std::optional<ConnectionId> connection_id) const {
  return connection_id ? connections_[to_underlying(*connection_id)].get() : nullptr;
}

}  // namespace kestrel::gateway
