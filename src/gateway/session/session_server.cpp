#include "gateway/session/session_server.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <utility>

#include "core/password.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxEarlyInputBytes = 4 << 10;
constexpr std::size_t kMaxTimersPerPoll = 16;
constexpr std::uint64_t kSessionNumberMask = 0xFF'FFFF'FFFF;  // Ten hexadecimal digits.
// Limits the logins that a drain causes elsewhere to 10,000 accounts a second.
constexpr Duration kDrainIntervalPerAccount = 100us;

}  // namespace

SessionServer::SessionServer(const NodeContext& node, const ClockReading& now,
                             const ReferenceData& reference_data, ConnectionTransport& transport,
                             AccountPort& accounts)
    : config_{node.config},
      now_{now},
      reference_data_{reference_data},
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
          "gateway_slow_readers_total", "Sessions ended because their backlog overflowed")} {}

void SessionServer::on_connect(ConnectionId connection_id) {
  const std::size_t index = to_underlying(connection_id);
  connections_.resize(std::max(connections_.size(), index + 1));
  connections_[index] =
      std::make_unique<Connection>(Connection{.id = connection_id, .receive_time = now_.monotonic});
  schedule_timer(*connections_[index], now_.monotonic + config_.gateway.heartbeat_interval);
}

void SessionServer::on_data(ConnectionId connection_id, Bytes bytes) {
  Connection& connection = *find_connection(connection_id);
  if (!is_accepting_logins_) [[unlikely]] {
    append_bytes(connection.early_input, bytes);
    if (connection.early_input.size() > kMaxEarlyInputBytes) {
      close_with_error(connection, "too much data before Login Accepted");
    }
    return;
  }
  if (connection.session != nullptr) {
    connection.receive_time = now_.monotonic;
  }
  const auto result = connection.reader.read_packets(
      bytes, [&](const soup::Packet& packet) { return on_packet(connection, packet); });
  if (!result) [[unlikely]] {
    close_with_error(connection, soup::get_error_message(result.error()));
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

void SessionServer::start_accepting_logins() {
  if (std::exchange(is_accepting_logins_, true)) {
    return;
  }
  for (const auto& connection : connections_) {
    if (connection) {
      on_data(connection->id, std::exchange(connection->early_input, {}));
    }
  }
}

void SessionServer::set_isolated(bool is_isolated) {
  if (!std::exchange(is_isolated_, is_isolated) && is_isolated) {
    spdlog::warn("this gateway is isolated: closing {} sessions", sessions_.size());
    abort_sessions();
  }
}

void SessionServer::abort_sessions() {
  for (auto& [name, session] : sessions_) {
    session.request_close(SessionState::kAborted);
  }
  flush_sessions();
}

void SessionServer::on_reference_event(const StreamEvent& event) {
  if (event.type == EventType::kCredentialChanged && !event.get_body<Credential>().is_enabled) {
    for (auto& [name, session] : sessions_) {
      if (session.username == event.get_body<Credential>().username) {
        session.on_login_disabled();
      }
    }
  } else if (event.type == EventType::kMarketChanged) {
    for (auto& [name, session] : sessions_) {
      session.on_market_changed(event.get_body<MarketState>().phase);
    }
  }
}

void SessionServer::run_timers() {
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
  expire_sessions();
  if (is_draining_) [[unlikely]] {
    drain_next_session();
  }
}

MonotonicTime SessionServer::get_next_deadline() const {
  constexpr MonotonicTime kNever = MonotonicTime::max();
  return std::min({timers_.empty() ? kNever : timers_.top().first,
                   resume_deadlines_.empty() ? kNever : resume_deadlines_.front().first,
                   is_draining_ && has_sessions() ? drain_time_ : kNever});
}

void SessionServer::flush_sessions() {
  dirty_sessions_.drain([this](Session& session) { flush_session(session); });
}

bool SessionServer::on_packet(Connection& connection, const soup::Packet& packet) {
  using enum soup::PacketType;
  const bool is_logged_in = connection.session != nullptr;
  if (packet.type == kUnsequencedData && is_logged_in) [[likely]] {
    const auto result = connection.session->on_request(packet.payload);
    return result || close_with_error(connection, ouch::get_error_message(result.error()));
  }
  if (packet.type == kLoginRequest && !is_logged_in) {
    return on_login_request(connection, packet.payload);
  }
  if (packet.type == kClientHeartbeat || packet.type == kDebug) {
    return true;
  }
  if (packet.type == kLogoutRequest) {
    close_connection(connection);
    return false;
  }
  return close_with_error(connection, fmt::format("unexpected packet type {:#04x} {} login",
                                                  static_cast<std::uint8_t>(packet.type),
                                                  is_logged_in ? "after" : "before"));
}

bool SessionServer::on_login_request(Connection& connection, Bytes payload) {
  const auto request = soup::decode_login_request(payload);
  if (!request) {
    return close_with_error(connection, soup::get_error_message(request.error()));
  }
  if (is_draining_ || is_isolated_) {
    close_connection(connection);  // Login Rejected would not make a client try another gateway.
    return false;
  }
  const Login* const login = authenticate_client(*request);
  if (login == nullptr) {
    return reject_login(connection, soup::LoginRejectReason::kNotAuthorized);
  }
  if (request->session_name != soup::kBlankSessionName) {
    return resume_session(connection, *request, *login);
  }
  start_session(connection, *login);
  return true;
}

bool SessionServer::resume_session(Connection& connection, const soup::LoginRequest& request,
                                   const Login& login) {
  const auto entry = sessions_.find(request.session_name);
  if (entry == sessions_.end() || entry->second.username != login.credential.username) {
    return reject_login(connection, soup::LoginRejectReason::kSessionUnavailable);
  }
  Session& session = entry->second;
  const std::uint64_t sequence_number = request.sequence_number != 0
                                            ? request.sequence_number
                                            : session.reports.get_next_sequence_number();
  if (!session.can_resume_at(sequence_number) || !session.reports.seek_to(sequence_number)) {
    return reject_login(connection, soup::LoginRejectReason::kSessionUnavailable);
  }
  if (Connection* const previous = find_connection(session.connection_id)) {
    previous->session = nullptr;
    close_connection(*previous);
  }
  resume_count_.add();
  attach_session(connection, session, sequence_number);
  return true;
}

bool SessionServer::reject_login(Connection& connection, soup::LoginRejectReason reason) {
  login_reject_count_.add();
  soup::append_login_rejected(connection.control_output, reason);
  close_connection(connection);
  return false;
}

const Login* SessionServer::authenticate_client(const soup::LoginRequest& request) const {
  Username username{};
  std::ranges::transform(request.username, username.begin(),
                         [](unsigned char character) { return std::toupper(character); });
  const Login* const login = reference_data_.find_login(username);
  const bool is_authorized =
      login != nullptr && login->credential.is_enabled &&
      verify_password(config_.password_key, login->credential, request.password);
  return is_authorized ? login : nullptr;
}

void SessionServer::start_session(Connection& connection, const Login& login) {
  soup::SessionName name{};
  fmt::format_to(name.data(), "{:010X}", ++session_number_ & kSessionNumberMask);
  const SessionContext context{now_,           reference_data_,
                               accounts_,      dirty_sessions_,
                               report_memory_, config_.gateway.resume_window_bytes};
  const auto [entry, is_new] = sessions_.try_emplace(name, context, name, login.credential);
  KESTREL_ASSERT(is_new, "session number {} is in use", session_number_);
  session_count_.set(sessions_.size());

  Session& session = entry->second;
  attach_session(connection, session, session.reports.get_next_sequence_number());
  session.start();
}

void SessionServer::attach_session(Connection& connection, Session& session,
                                   std::uint64_t sequence_number) {
  connection.session = &session;
  connection.receive_time = now_.monotonic;
  soup::append_login_accepted(connection.control_output, {session.name, sequence_number});
  session.connection_id = connection.id;
  session.mark_dirty();
}

bool SessionServer::close_with_error(Connection& connection, std::string_view message) {
  protocol_error_count_.add();
  write_output(connection);  // Completes a partly written report.
  soup::append_debug(connection.control_output, message);
  close_connection(connection);
  return false;
}

void SessionServer::flush_session(Session& session) {
  Connection* const connection = find_connection(session.connection_id);
  if (connection != nullptr) {
    if (session.state == SessionState::kOpen && !transport_.is_connection_ready(connection->id)) {
      session.mark_dirty();
      return;
    }
    write_output(*connection);
  }
  if (session.reports.is_overflowing()) [[unlikely]] {
    slow_reader_count_.add();
    session.state = SessionState::kAborted;
  }
  if (session.state == SessionState::kOpen) [[likely]] {
    return;
  }
  if (session.state == SessionState::kEnding && connection != nullptr) {
    if (connection->is_blocked) {
      return;
    }
    soup::append_packet(connection->control_output, soup::PacketType::kEndOfSession);
  }
  end_session(session);
}

void SessionServer::end_session(Session& session) {
  if (Connection* const connection = find_connection(session.connection_id)) {
    close_connection(*connection);
  }
  session.close_accounts();
  sessions_.erase(sessions_.find(session.name));
  session_count_.set(sessions_.size());
}

void SessionServer::on_timer(Connection& connection) {
  const MonotonicTime now = now_.monotonic;
  const Duration interval = config_.gateway.heartbeat_interval;
  if (now - connection.receive_time >= config_.gateway.client_timeout) {
    close_with_error(connection, "client_timeout expired");
    return;
  }
  if (connection.session == nullptr || connection.is_blocked) {
    schedule_timer(connection, now + interval);
    return;
  }
  if (now - connection.send_time >= interval) {
    if (!connection.session->reports.has_backlog()) {
      soup::append_packet(connection.control_output, soup::PacketType::kServerHeartbeat);
    }
    connection.session->mark_dirty();
    connection.send_time = now;
  }
  schedule_timer(connection, connection.send_time + interval);
}

void SessionServer::schedule_timer(Connection& connection, MonotonicTime deadline) {
  connection.timer_deadline = deadline;
  timers_.emplace(deadline, connection.id);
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

void SessionServer::write_output(Connection& connection) {
  ByteBuffer& control_output = connection.control_output;
  if (!control_output.empty() && !connection.is_blocked) [[unlikely]] {
    const std::size_t byte_count = write_bytes(connection, control_output);
    control_output.erase(control_output.begin(), control_output.begin() + byte_count);
  }
  Session* const session = connection.session;
  while (session != nullptr && session->reports.has_backlog() && !connection.is_blocked) {
    session->reports.mark_sent(write_bytes(connection, session->reports.peek_backlog()));
  }
}

std::size_t SessionServer::write_bytes(Connection& connection, Bytes bytes) {
  const std::size_t byte_count = transport_.write(connection.id, bytes);
  connection.is_blocked = byte_count < bytes.size();
  connection.send_time = now_.monotonic;
  return byte_count;
}

void SessionServer::close_connection(Connection& connection) {
  write_output(connection);
  transport_.close(connection.id);
  erase_connection(connection);
}

void SessionServer::erase_connection(Connection& connection) {
  Session* const session = connection.session;
  connections_[to_underlying(connection.id)].reset();
  if (session == nullptr) {
    return;
  }
  session->connection_id.reset();
  session->resume_deadline = now_.monotonic + config_.gateway.resume_timeout;
  resume_deadlines_.emplace_back(session->resume_deadline, session->name);
  session->mark_dirty();
  session->on_disconnect();
}

SessionServer::Connection* SessionServer::find_connection(
    std::optional<ConnectionId> connection_id) const {
  return connection_id ? connections_[to_underlying(*connection_id)].get() : nullptr;
}

}  // namespace kestrel::gateway
