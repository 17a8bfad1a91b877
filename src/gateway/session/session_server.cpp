#include "gateway/session/session_server.h"

#include <fmt/core.h>

#include <algorithm>

#include "gateway/scheduling/request_window.h"

namespace kestrel::gateway {
namespace {

// A timer that is later than this shows a pause of the process.
constexpr Duration kMaxTimerDelay = 100ms;

bool is_debug_text(const soup::Packet& packet, std::string_view text) {
  return packet.type == soup::PacketType::kDebug &&
         std::ranges::equal(packet.payload, std::as_bytes(std::span{text}));
}

}  // namespace

SessionServer::SessionServer(const NodeContext& node, const ClockReading& now,
                             StreamSubscriber& stream, const MarketDay& day, HealthMonitor& health,
                             ConnectionTransport& transport, AccountPort& accounts)
    : context_{node.config, node.genesis, now, stream, day, transport, accounts, node.metrics},
      connections_{context_, *this},
      sessions_{context_, connections_, node.nonce},
      admission_{context_, health, connections_, sessions_,
                 [this](const PendingLogin& login, const Login& credentials) {
                   on_login_admitted(login, credentials);
                 }} {}

void SessionServer::on_data(ConnectionId connection_id, Bytes bytes) {
  Connection& connection = *connections_.find_connection(connection_id);
  if (connection.is_accepted) [[likely]] {
    connection.receive_time = context_.now.monotonic;
  } else if (connection.logout_session_name) {
    return;
  } else if (connection.session != nullptr) {
    connection.session->mark_dirty();  // Login Accepted may be waiting for this input.
  }
  bool is_open = true;
  const auto result = connection.reader.read_packets(bytes, [&](const soup::Packet& packet) {
    is_open = on_packet(connection, packet);
    if (is_open && connection.has_previous_day_input && connection.max_previous_day_bytes == 0)
        [[unlikely]] {
      ConnectionTable::end_previous_day_input(connection);
    }
    return is_open;
  });
  if (!result) [[unlikely]] {
    return connections_.close_with_error(connection, soup::get_error_message(result.error()));
  }
  if (is_open && connection.has_previous_day_input) [[unlikely]] {
    connection.max_previous_day_bytes -= std::min(connection.max_previous_day_bytes, bytes.size());
    connections_.update_previous_day_input(connection);
  }
  if (is_open && connection.session != nullptr &&
      connection.session->pending_counts.total > RequestWindow::kMinSize &&
      context_.accounts.is_window_exceeded(connection.session->pending_counts)) [[unlikely]] {
    connections_.pause_connection(connection);
  }
}

void SessionServer::on_writable(ConnectionId connection_id) {
  Connection& connection = *connections_.find_connection(connection_id);
  connection.is_blocked = false;
  if (connection.session != nullptr) {
    connection.session->mark_dirty();
  }
}

void SessionServer::on_disconnect(ConnectionId connection_id) {
  connections_.erase_connection(*connections_.find_connection(connection_id));
}

inline bool SessionServer::on_packet(Connection& connection, const soup::Packet& packet) {
  if (packet.type != soup::PacketType::kUnsequencedData || connection.session == nullptr)
      [[unlikely]] {
    return on_control_packet(connection, packet);
  }
  const auto result = connection.session->on_request(packet.payload);
  if (!result) [[unlikely]] {
    connections_.close_with_error(connection, ouch::get_error_message(result.error()));
  }
  return result.has_value();
}

bool SessionServer::on_control_packet(Connection& connection, const soup::Packet& packet) {
  using enum soup::PacketType;
  Session* const session = connection.session;
  if (is_debug_text(packet, soup::kReportWaitsText)) {
    connection.reports_waits = true;
  } else if (connection.pending_login) {
    admission_.on_early_packet(connection, packet);
  } else if (packet.type == kLoginRequest && session == nullptr) {
    return admission_.on_login_request(connection, packet.payload);
  } else if (packet.type == kLogoutRequest) {
    sessions_.on_logout_request(connection);
    return false;
  } else if (packet.type != kClientHeartbeat && packet.type != kDebug) {
    connections_.close_with_error(connection, fmt::format("unexpected packet type {:#04x} {} login",
                                                          static_cast<std::uint8_t>(packet.type),
                                                          session != nullptr ? "after" : "before"));
    return false;
  } else if (session != nullptr && packet.type == kClientHeartbeat) {
    session->on_heartbeat();
  } else if (session != nullptr && is_debug_text(packet, soup::kReportMovesText)) {
    session->enable_move_reports();
  } else if (session != nullptr && is_debug_text(packet, soup::kReportStatusText)) {
    sessions_.enable_status_reports(*session);
  } else if (session != nullptr) {
    session->on_debug_packet(
        {reinterpret_cast<const char*>(packet.payload.data()), packet.payload.size()});
  }
  return true;
}

// The early requests wait in their accounts, like any request before a takeover is complete.
void SessionServer::on_login_admitted(const PendingLogin& login, const Login& credentials) {
  Connection* const connection = login.connection;
  Session* const session = sessions_.open_session(login, credentials);
  if (session == nullptr) {
    if (connection != nullptr) {
      connections_.reject_login(*connection, soup::LoginRejectReason::kSessionUnavailable);
    }
    return;
  }
  Bytes packets = login.early_packets;
  if (connection != nullptr) {
    if (login.is_full()) {
      context_.transport.set_reading_paused(connection->id, false);
    }
    while (const auto packet = soup::PacketReader::consume_packet(packets)) {
      if (!on_packet(*connection, *packet)) {
        break;
      }
    }
    return;
  }
  while (const auto packet = soup::PacketReader::consume_packet(packets)) {
    if (packet->type == soup::PacketType::kLogoutRequest ||
        (packet->type == soup::PacketType::kUnsequencedData &&
         !session->on_request(packet->payload))) {
      break;
    }
  }
  sessions_.detach_session(*session);
}

void SessionServer::on_connection_closed(Connection& connection) {
  if (connection.pending_login) {
    admission_.on_connection_closed(connection);
  } else if (connection.session != nullptr) {
    sessions_.detach_session(*connection.session);
  }
}

void SessionServer::run_due_timers() {
  const MonotonicTime now = context_.now.monotonic;
  if (const Duration delay = now - context_.next_deadline; delay > kMaxTimerDelay) {
    connections_.skip_pause(delay);
    sessions_.skip_pause(delay);
  }
  context_.next_deadline = MonotonicTime::max();
  connections_.run_timers();
  admission_.run_timers();
  sessions_.run_timers();
  if (sessions_.has_sessions()) {
    // A near deadline lets the next call measure a pause.
    context_.request_timer(now + ConnectionTable::kMaxHeartbeatInterval);
  }
  context_.next_deadline = std::max(context_.next_deadline, now);
}

}  // namespace kestrel::gateway
