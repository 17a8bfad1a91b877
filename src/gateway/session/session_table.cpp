#include "gateway/session/session_table.h"

#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

constexpr std::uint64_t kSessionNumberMask = 0xFF'FFFF'FFFF;  // Ten hexadecimal digits.
// Limits the logins that a drain causes elsewhere to 10,000 accounts a second.
constexpr Duration kDrainIntervalPerAccount = 100us;
constexpr Duration kMemoryCheckInterval = 1ms;
constexpr Duration kHistoryDivisionInterval = 10ms;  // While the histories exceed their limit.
constexpr Duration kHistoryShareLifetime = 1s;
constexpr std::size_t kSmallBacklogBytes = 2 << 10;  // Ending its session would free nothing.
constexpr const char* kUnconfirmedLogoutText = "a request before the logout may have had no effect";

}  // namespace

SessionTable::SessionTable(ServerContext& context, ConnectionTable& connections,
                           std::uint64_t nonce)
    : context_{context},
      connections_{connections},
      session_number_{nonce * 0x9E37'79B9'7F4A'7C15 >> 24},  // Fibonacci hash.
      session_count_{context.metrics.add_gauge("gateway_sessions",
                                               "Sessions that are connected or resumable")},
      resume_count_{context.metrics.add_counter("gateway_resumes_total", "Sessions resumed")},
      slow_reader_count_{context.metrics.add_counter(
          "gateway_slow_readers_total", "Sessions ended because their backlog overflowed")},
      notification_count_{
          context.metrics.add_counter("gateway_session_notifications_total",
                                      "Sessions visited for changed logins and statuses")} {}

Session* SessionTable::open_session(const PendingLogin& login, const Login& credentials) {
  Session* const session =
      login.is_resume() ? resume_session(login) : start_session(login, credentials);
  if (session != nullptr) {
    session->login_barrier = login.barrier;
  }
  return session;
}

Session* SessionTable::start_session(const PendingLogin& login, const Login& credentials) {
  const LoginTerms terms = login.make_terms();
  if (login.is_conditional() &&
      (terms.expected_epoch == Epoch{} || credentials.account_ids.empty() ||
       context_.accounts.has_other_owner(credentials.account_ids.front(), terms.expected_epoch))) {
    return nullptr;
  }
  soup::SessionName name{};
  fmt::format_to(name.data(), "{:010X}", ++session_number_ & kSessionNumberMask);
  const SessionContext context{now_,
                               context_.stream.get_reference_data(),
                               context_.day,
                               context_.accounts,
                               context_.transport,
                               dirty_sessions_,
                               report_memory_,
                               rejects_,
                               context_.config.gateway.resume_window_bytes};
  const auto [entry, is_new] = sessions_.try_emplace(name, context, name, credentials.credential);
  KESTREL_ASSERT(is_new, "session number {} is in use", session_number_);
  session_count_.set(sessions_.size());
  Session& session = entry->second;
  sessions_by_login_.emplace(std::pair{session.username, name}, &session);
  if (login.connection != nullptr) {
    attach_session(*login.connection, session);
    // A client that gave up now would repeat every request, and so prolong an overload.
    login.connection->reports_waits |= login.numbering.has_value();
  }
  session.start(terms, login.select_excluded_accounts(credentials.account_ids, context_.genesis));
  return &session;
}

Session* SessionTable::resume_session(const PendingLogin& login) {
  const auto entry = sessions_.find(login.request.session_name);
  if (entry == sessions_.end() || entry->second.username != login.request.username) {
    return nullptr;
  }
  Session& session = entry->second;
  if (login.connection == nullptr && session.connection_id) {
    return nullptr;  // A later connection resends the cancels that it still means.
  }
  const std::uint64_t sequence_number = login.request.sequence_number != 0
                                            ? login.request.sequence_number
                                            : session.reports.get_next_sequence_number();
  if (!session.can_resume_at(sequence_number) || !session.reports.seek_to(sequence_number)) {
    return nullptr;
  }
  if (Connection* const previous = connections_.find_connection(session.connection_id)) {
    previous->session = nullptr;
    previous->is_accepted = false;
    connections_.close_connection(*previous);
    session.on_disconnect();
  }
  resume_count_.add();
  session.on_resume(login.input_position);
  if (login.connection != nullptr) {
    attach_session(*login.connection, session);
    accept_login(*login.connection, sequence_number);
  }
  return &session;
}

void SessionTable::attach_session(Connection& connection, Session& session) {
  connection.session = &session;
  session.connection_id = connection.id;
  session.set_previous_day_input(connection.has_previous_day_input);
  session.mark_dirty();
}

void SessionTable::accept_login(Connection& connection, std::uint64_t sequence_number) {
  Session& session = *connection.session;
  session.accept_login(connection.control_output, sequence_number);
  connection.is_accepted = true;
  connection.is_numbered = session.is_numbered();
  connection.receive_time = now_.monotonic;
  spdlog::info("login {} from {} has session {} at sequence number {}", trim_text(session.username),
               format_peer_address(connection.peer_address), trim_text(session.name),
               sequence_number);
}

// After a conflict, the orders that precede Login Accepted are refused. It therefore waits for the
// unread input, in which the gateway could not tell those orders from the ones that follow it.
bool SessionTable::continue_login(Connection& connection) {
  const Session& session = *connection.session;
  if (session.is_login_disabled()) {
    connections_.reject_login(connection, soup::LoginRejectReason::kNotAuthorized);
    return false;
  }
  const bool has_logout = connection.logout_session_name.has_value();
  if (session.state == SessionState::kAborted || session.has_pending_grants() ||
      (session.has_login_conflict() && !has_logout && !connections_.is_drained(connection))) {
    return true;
  }
  accept_login(connection, 1);
  if (has_logout) {
    leave_session(connection);
  }
  return !has_logout;
}

void SessionTable::detach_session(Session& session) {
  session.connection_id.reset();
  session.set_previous_day_input(false);
  session.resume_deadline = now_.monotonic + context_.config.gateway.resume_timeout;
  resume_deadlines_.emplace_back(session.resume_deadline, session.name);
  context_.request_timer(session.resume_deadline);
  session.mark_dirty();
  session.on_disconnect();
}

// The close waits for the session's answers, because the client's next login would fence the
// requests that are still on their way.
void SessionTable::on_logout_request(Connection& connection) {
  if (connection.session == nullptr) {
    return connections_.close_connection(connection);
  }
  connection.session->submit_deferred_queries();
  connection.logout_session_name = connection.session->name;
  connection.receive_time = now_.monotonic;
  connection.ListHook<PausedTag>::unlink();
  context_.transport.set_reading_paused(connection.id, true);  // Its end of input would close it.
  pending_logouts_.add(connection);
  if (connection.is_accepted) {
    leave_session(connection);
  } else {
    connection.session->on_disconnect();
    connection.session->mark_dirty();
  }
}

void SessionTable::leave_session(Connection& connection) {
  Session& session = *connection.session;
  if (!session.has_unanswered_requests() && !session.has_moved_account()) {
    return connections_.close_connection(connection);
  }
  connections_.write_all_output(connection);
  connection.session = nullptr;
  connection.is_accepted = false;
  connection.has_partial_output = session.reports.has_backlog();
  connection.ListHook<HeartbeatTag>::unlink();
  detach_session(session);
}

void SessionTable::continue_logout(Connection& connection) {
  const auto entry = sessions_.find(*connection.logout_session_name);
  const bool has_accounts = entry != sessions_.end() && !entry->second.has_moved_account();
  const bool awaits_login = connection.session != nullptr;
  if (!awaits_login && has_accounts && !entry->second.has_unanswered_requests()) {
    connections_.close_connection(connection);
  } else if ((awaits_login || has_accounts) &&
             now_.monotonic - connection.receive_time < context_.config.gateway.login_timeout) {
    pending_logouts_.add(connection);
  } else {
    connections_.close_with_message(connection, kUnconfirmedLogoutText);
  }
}

std::vector<SessionSummary> SessionTable::list_sessions() const {
  std::vector<SessionSummary> summaries;
  summaries.reserve(sessions_.size());
  for (const auto& [name, session] : sessions_) {
    const Connection* const connection = connections_.find_connection(session.connection_id);
    summaries.push_back(
        {session.username, name, connection == nullptr ? 0 : connection->peer_address,
         static_cast<std::uint16_t>(session.get_account_count()), connection != nullptr});
  }
  return summaries;
}

void SessionTable::set_draining(bool is_draining) {
  is_draining_ = is_draining;
  context_.request_timer(now_.monotonic);
}

void SessionTable::abort_sessions() {
  for (auto& [name, session] : sessions_) {
    session.request_close(SessionState::kAborted);
  }
  end_aborted_sessions();
}

void SessionTable::end_aborted_sessions() {
  const std::size_t session_count = sessions_.size();
  for (auto entry = sessions_.begin(); entry != sessions_.end();) {
    if (Session& session = (entry++)->second; session.state == SessionState::kAborted) {
      flush_session(session);
    }
  }
  if (sessions_.size() < session_count) {
    spdlog::warn("closed {} of {} sessions", session_count - sessions_.size(), session_count);
  }
}

// A rejoin gets only a login's newest change, which may follow its disabling.
void SessionTable::on_credential_changed(const StreamEvent& event) {
  const auto credential = event.get_body<Credential>();
  for (auto entry = sessions_by_login_.lower_bound({credential.username, {}});
       entry != sessions_by_login_.end() && entry->first.first == credential.username; ++entry) {
    notification_count_.add();
    Session& session = *entry->second;
    if (!credential.is_enabled) {
      session.on_login_disabled();
    } else if (event.sequence <= rejoin_sequence_ ||
               !context_.stream.has_passed_read_barrier(session.login_barrier)) {
      session.reject_held_orders();
      session.abort("the login changed while the gateway lacked the trade stream");
    }
  }
}

void SessionTable::on_market_changed(const StreamEvent& event) {
  const bool is_open = is_day_start(event);
  if (is_open) {
    connections_.on_market_open();
  }
  for (auto& [name, session] : sessions_) {
    session.on_market_changed(event);
    const Connection* const connection = connections_.find_connection(session.connection_id);
    if (is_open && connection != nullptr && connection->is_paused()) {
      session.abort("the trading day changed while requests were unread");
    }
  }
}

// Reports precede heartbeats, so that idle sessions delay no order by more than one write.
void SessionTable::flush_sessions() {
  bool has_written = false;
  std::size_t overdue_count = 0;
  dirty_sessions_.drain_ready(
      [&](const Session& session) {
        return !session.connection_id || session.state == SessionState::kAborted ||
               connections_.is_write_due(*session.connection_id, session.dirty_time, overdue_count);
      },
      [&](Session& session) {
        has_written = true;
        flush_session(session);
      },
      [&](std::size_t skipped_count) {
        return ConnectionTable::should_end_flush(has_written, skipped_count);
      });
  if (connections_.has_due_heartbeats()) [[unlikely]] {
    connections_.flush_heartbeats(has_written);
  }
  if (connections_.has_paused_connections()) [[unlikely]] {
    connections_.resume_connections();
  }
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

inline void SessionTable::flush_session(Session& session) {
  Connection* const connection = connections_.find_connection(session.connection_id);
  if (connection != nullptr) {
    if (!connection->is_accepted && !continue_login(*connection)) [[unlikely]] {
      return;  // The detach has marked the session dirty again.
    }
    if (connections_.write_output(*connection)) [[unlikely]] {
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
    session.append_end_of_session(connection->control_output);
  }
  end_session(session);
}

void SessionTable::end_session(Session& session) {
  const char* const cause = session.get_abort_cause();
  if (cause != nullptr || session.state == SessionState::kEnding) {
    spdlog::info("session {} of login {} ended: {}", trim_text(session.name),
                 trim_text(session.username),
                 cause != nullptr              ? cause
                 : session.is_login_disabled() ? "the login was disabled"
                                               : "another session has its accounts");
  }
  if (Connection* const connection = connections_.find_connection(session.connection_id)) {
    if (connection->logout_session_name) {
      connections_.close_with_message(*connection, kUnconfirmedLogoutText);
    } else if (cause != nullptr) {
      connections_.close_with_message(*connection, cause);
    } else {
      connections_.close_connection(*connection);
    }
  }
  session.close_accounts();
  sessions_by_login_.erase({session.username, session.name});
  statuses_.remove_subscriber(session);
  sessions_.erase(sessions_.find(session.name));
  session_count_.set(sessions_.size());
}

void SessionTable::divide_history() {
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

void SessionTable::end_largest_session() {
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

void SessionTable::run_timers() {
  expire_sessions();
  statuses_.run_timers(get_output_delay());
  if (!resume_deadlines_.empty()) {
    context_.request_timer(resume_deadlines_.front().first);
  }
  if (is_draining_ && has_sessions()) [[unlikely]] {
    drain_next_session();
    context_.request_timer(drain_time_);
  }
}

void SessionTable::skip_pause(Duration duration) {
  for (auto& [name, session] : sessions_) {
    session.resume_deadline += duration;
  }
  for (auto& [deadline, name] : resume_deadlines_) {
    deadline += duration;
  }
}

void SessionTable::expire_sessions() {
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

void SessionTable::drain_next_session() {
  if (now_.monotonic < drain_time_) {
    return;
  }
  Session& session = sessions_.begin()->second;
  drain_time_ = now_.monotonic + kDrainIntervalPerAccount * session.get_account_count();
  session.request_close(SessionState::kAborted);
}

}  // namespace kestrel::gateway
