#include "gateway/session/connection_table.h"

#include <fmt/core.h>

#include <algorithm>

#include "wire/heartbeat_interval.h"

namespace kestrel::gateway {
namespace {

/// Exceeds a TCP backlog in a send buffer of 4 MiB and a receive buffer of 6 MiB.
constexpr std::size_t kMaxPreviousDayBytes = 16 << 20;

constexpr std::size_t kMaxTimersPerPoll = 16;
constexpr Duration kHeartbeatIntervalPerConnection = 500us;
// The FIX adapter, which sends a client token, has no setting for its silence_timeout of 300 ms.
constexpr Duration kMaxTokenHeartbeatInterval = 100ms;
// Each further group of this size adds 100 ms to the interval of numbered logins. That limits their
// heartbeats to 20,000 a second, or about an eighth of a CPU.
constexpr std::ptrdiff_t kConnectionsPerIntervalStep = 2000;

}  // namespace

std::string format_peer_address(std::uint32_t address) {
  return address == 0 ? "this host"
                      : fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xFF,
                                    address >> 8 & 0xFF, address & 0xFF);
}

ConnectionTable::ConnectionTable(ServerContext& context, ConnectionListener& listener)
    : context_{context},
      listener_{listener},
      login_reject_count_{
          context.metrics.add_counter("gateway_login_rejects_total", "Logins rejected")},
      protocol_error_count_{context.metrics.add_counter(
          "gateway_protocol_errors_total", "Connections closed for malformed input or silence")},
      pause_count_{context.metrics.add_counter(
          "gateway_session_pauses_total", "Times that a session's input waited for its answers")} {}

void ConnectionTable::add_connection(ConnectionId connection_id) {
  const std::size_t index = to_underlying(connection_id);
  connections_.resize(std::max(connections_.size(), index + 1));
  connections_[index] = std::make_unique<Connection>();
  ++connection_count_;
  Connection& connection = *connections_[index];
  connection.id = connection_id;
  connection.receive_time = now_.monotonic;
  connection.input_position = is_drained(connection) ? get_current_position() : accept_position_;
  connection.peer_address = transport_.get_peer_address(connection_id);
  schedule_timer(connection, now_.monotonic + context_.config.gateway.heartbeat_interval);
}

void ConnectionTable::erase_connection(Connection& connection) {
  listener_.on_connection_closed(connection);
  connections_[to_underlying(connection.id)].reset();
  --connection_count_;
}

void ConnectionTable::close_connection(Connection& connection) {
  write_all_output(connection);
  transport_.close(connection.id);
  erase_connection(connection);
}

// A packet inside a partly written report would corrupt the stream.
void ConnectionTable::close_with_message(Connection& connection, std::string_view message) {
  write_all_output(connection);
  if (connection.is_accepted ? !connection.session->reports.has_backlog()
                             : !connection.has_partial_output) {
    soup::append_debug(connection.control_output, message);
  }
  close_connection(connection);
}

void ConnectionTable::close_with_error(Connection& connection, std::string_view message) {
  if (connection.session != nullptr) {
    connection.session->submit_deferred_queries();
  }
  protocol_error_count_.add();
  close_with_message(connection, message);
}

void ConnectionTable::reject_login(Connection& connection, soup::LoginRejectReason reason) {
  login_reject_count_.add();
  soup::append_login_rejected(connection.control_output, reason);
  close_connection(connection);
}

void ConnectionTable::write_all_output(Connection& connection) {
  while (write_output(connection)) {
  }
}

void ConnectionTable::write_control_output(Connection& connection) {
  if (!connection.is_blocked) {
    ByteBuffer& output = connection.control_output;
    const std::size_t byte_count = write_bytes(connection, output);
    output.erase(output.begin(), output.begin() + byte_count);
  }
}

void ConnectionTable::flush_heartbeats(bool has_written) {
  std::size_t overdue_count = 0;
  due_heartbeats_.drain_ready(
      [&](const Connection& connection) {
        return is_write_due(connection.id, connection.send_time, overdue_count);
      },
      [&](Connection& connection) {
        has_written = true;
        write_control_output(connection);
      },
      [&](std::size_t skipped_count) { return should_end_flush(has_written, skipped_count); });
}

void ConnectionTable::pause_connection(Connection& connection) {
  pause_count_.add();
  paused_connections_.add(connection);
  transport_.set_reading_paused(connection.id, true);
}

void ConnectionTable::resume_connections() {
  paused_connections_.drain([this](Connection& connection) {
    if (context_.accounts.is_window_exceeded(connection.session->pending_counts)) {
      paused_connections_.add(connection);
    } else {
      transport_.set_reading_paused(connection.id, false);
    }
  });
}

void ConnectionTable::sample_accept_queue() {
  if (!transport_.has_pending_connections()) {
    accept_position_ = get_current_position();
  }
}

bool ConnectionTable::is_drained(const Connection& connection) const {
  return !connection.reader.has_partial_packet() && !transport_.has_unread_input(connection.id);
}

InputPosition ConnectionTable::get_current_position() const {
  return {context_.stream.get_applied_sequence(), now_.monotonic};
}

void ConnectionTable::on_market_open() {
  for (const auto& connection : connections_) {
    if (connection) {
      connection->max_previous_day_bytes = kMaxPreviousDayBytes;
      update_previous_day_input(*connection);
    }
  }
}

// The transport's byte count at the open would omit a backlog in the client's send buffer.
void ConnectionTable::update_previous_day_input(Connection& connection) {
  if (!transport_.has_unread_input(connection.id)) {
    connection.max_previous_day_bytes = 0;
  }
  if (connection.max_previous_day_bytes == 0 && !connection.reader.has_partial_packet()) {
    return end_previous_day_input(connection);
  }
  connection.has_previous_day_input = true;
  if (connection.session != nullptr) {
    connection.session->set_previous_day_input(true);
  }
}

void ConnectionTable::end_previous_day_input(Connection& connection) {
  connection.has_previous_day_input = false;
  if (connection.session != nullptr) {
    connection.session->end_previous_day_input();
    connection.session->mark_dirty();
  }
}

void ConnectionTable::advance_timer(Connection& connection) {
  const MonotonicTime deadline = now_.monotonic + get_heartbeat_interval(connection);
  if (deadline < connection.timer_deadline) {
    schedule_timer(connection, deadline);
  }
}

void ConnectionTable::run_timers() {
  for (std::size_t count = 0; count < kMaxTimersPerPoll && !timers_.empty(); ++count) {
    const auto [deadline, connection_id] = timers_.top();
    if (deadline > now_.monotonic) {
      break;
    }
    timers_.pop();
    Connection* const connection = find_connection(connection_id);
    if (connection != nullptr && connection->timer_deadline == deadline) {
      on_timer(*connection);
    }
  }
  if (!timers_.empty()) {
    context_.request_timer(timers_.top().first);
  }
}

// What a client sent meanwhile may still be unread, or the whole host may have been paused.
void ConnectionTable::skip_pause(Duration duration) {
  for (const auto& connection : connections_) {
    if (connection) {
      connection->receive_time = std::min(connection->receive_time + duration, now_.monotonic);
    }
  }
}

void ConnectionTable::on_timer(Connection& connection) {
  const MonotonicTime now = now_.monotonic;
  const Duration interval = get_heartbeat_interval(connection);
  if (connection.is_paused()) {
    connection.receive_time = now;
  }
  if (is_drained(connection)) {
    connection.input_position = get_current_position();
    if (connection.is_accepted) {
      connection.session->set_input_position(connection.input_position);
    }
  }
  const bool is_logging_in =
      connection.pending_login || (connection.session != nullptr && !connection.is_accepted);
  if (now - connection.receive_time >= context_.config.gateway.client_timeout) {
    return close_with_error(
        connection, connection.pending_login
                        ? "client_timeout expired before the gateway could confirm the credentials"
                    : is_logging_in ? "client_timeout expired before the accounts were granted"
                                    : "client_timeout expired");
  }
  if (connection.is_accepted && !connection.is_blocked) {
    if (now - connection.send_time >= interval) {
      send_heartbeat(connection);
    }
    return schedule_timer(connection, connection.send_time + get_heartbeat_interval(connection));
  }
  if (is_logging_in && connection.reports_waits && !connection.is_blocked) {
    append_heartbeat(connection);
    write_control_output(connection);
  }
  schedule_timer(connection, now + get_heartbeat_interval(connection));
  if (connection.pending_login) {
    listener_.on_login_waiting(connection);
  }
}

void ConnectionTable::send_heartbeat(Connection& connection) {
  connection.send_time = now_.monotonic;
  if (connection.session->reports.has_backlog() || !connection.control_output.empty()) {
    connection.session->mark_dirty();  // Also if other sessions' reports delayed the last one.
  } else {
    append_heartbeat(connection);
    due_heartbeats_.add(connection);
  }
}

void ConnectionTable::append_heartbeat(Connection& connection) const {
  const Duration interval =
      std::min(kMaxTokenHeartbeatInterval * (1 + connection_count_ / kConnectionsPerIntervalStep),
               kMaxHeartbeatInterval);
  if (connection.is_numbered &&
      interval != std::max(connection.announced_interval, kMaxTokenHeartbeatInterval)) {
    connection.announced_interval = interval;
    soup::append_debug(connection.control_output, soup::encode_heartbeat_interval(interval));
  }
  soup::append_packet(connection.control_output, soup::PacketType::kServerHeartbeat);
}

// Kestrel's clients fail over after a short silence. Their first packet may still be on its way.
Duration ConnectionTable::get_heartbeat_interval(const Connection& connection) const {
  const Duration interval = std::max(
      connection.announced_interval,
      std::min(context_.config.gateway.heartbeat_interval,
               connection.has_client_token ? kMaxTokenHeartbeatInterval : Duration::max()));
  if (!connection.is_accepted || connection.session->get_mode() == RecoveryMode::kCursor ||
      (connection.session->get_mode() == RecoveryMode::kUndecided &&
       now_.monotonic - connection.receive_time < kMaxHeartbeatInterval)) {
    return interval;
  }
  return std::max(interval, std::min(kHeartbeatIntervalPerConnection * connection_count_,
                                     kMaxHeartbeatInterval));
}

void ConnectionTable::schedule_timer(Connection& connection, MonotonicTime deadline) {
  connection.timer_deadline = deadline;
  timers_.emplace(deadline, connection.id);
  context_.request_timer(deadline);
}

}  // namespace kestrel::gateway
