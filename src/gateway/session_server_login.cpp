// SessionServer's handling of a Login Request: authentication, then a new or resumed session.

#include <fmt/core.h>

#include <algorithm>
#include <cctype>

#include "core/password.h"
#include "gateway/session_server.h"

namespace kestrel::gateway {
namespace {

constexpr std::uint64_t kSessionNumberMask = 0xFF'FFFF'FFFF;  // Ten hexadecimal digits.

}  // namespace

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
  if (entry == sessions_.end() || entry->second.username != login.credential.username ||
      entry->second.state != SessionState::kOpen) {
    return reject_login(connection, soup::LoginRejectReason::kSessionUnavailable);
  }
  Session& session = entry->second;
  const std::uint64_t sequence_number = request.sequence_number != 0
                                            ? request.sequence_number
                                            : session.reports.get_next_sequence_number();
  if (!session.reports.seek_to(sequence_number)) {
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
      verify_password(context_.node.config.password_key, login->credential, request.password);
  return is_authorized ? login : nullptr;
}

void SessionServer::start_session(Connection& connection, const Login& login) {
  soup::SessionName name{};
  fmt::format_to(name.data(), "{:010X}", ++session_number_ & kSessionNumberMask);
  const auto [entry, is_new] = sessions_.try_emplace(
      name, dirty_sessions_, context_.config.resume_window_bytes, report_memory_);
  KESTREL_ASSERT(is_new, "session number {} is in use", session_number_);
  session_count_.set(sessions_.size());

  Session& session = entry->second;
  session.name = name;
  session.username = login.credential.username;
  session.cancel_on_disconnect = login.credential.cancel_on_disconnect;
  attach_session(connection, session, session.reports.get_next_sequence_number());
  listener_.on_session_started(session, login);
}

void SessionServer::attach_session(Connection& connection, Session& session,
                                   std::uint64_t sequence_number) {
  connection.session = &session;
  connection.receive_time = context_.now.monotonic;
  soup::append_login_accepted(connection.control_output, {session.name, sequence_number});
  session.connection_id = connection.id;
  session.mark_dirty();
}

}  // namespace kestrel::gateway
