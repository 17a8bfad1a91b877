#include "fix/record/drop_copy_server.h"

#include <spdlog/spdlog.h>

namespace kestrel::fix {
namespace {

constexpr Duration kLogonTimeout = 8s;  // Below QuickFIX's default LogonTimeout of 10 s.
constexpr Duration kRecordTimeout = 20s;
constexpr Duration kCloseTimeout = 2s;  // For the remaining output, which a resend also recovers.
constexpr std::ptrdiff_t kMaxInputSize = 1 << 20;

Username get_throttle_key(const Logon& logon) {
  return pad_text<Username>(logon.credentials.username.substr(0, sizeof(Username))).value();
}

}  // namespace

void DropCopyServer::on_connect(ConnectionId connection_id, ClockReading now) {
  sockets_[connection_id] =
      &connections_.emplace_back(transport_.get_peer_address(connection_id),
                                 now.monotonic - transport_.get_connection_age(connection_id));
}

void DropCopyServer::on_data(ConnectionId connection_id, Bytes bytes, ClockReading /*now*/) {
  Connection& connection = *sockets_.at(connection_id);
  if (connection.close_time) {
    return;
  }
  std::vector<InboundMessage> messages;
  const Result<> result = connection.framer.split_messages(
      {reinterpret_cast<const char*>(bytes.data()), bytes.size()}, messages);
  for (InboundMessage& message : messages) {
    message.min_receive_time = connection.socket_empty_time;
    message.read_time = context_.now.monotonic;
    connection.input.push_message(std::move(message));
  }
  if (connection.session && !messages.empty()) {
    connection.session->get_engine().on_client_activity();
  }
  if (!result) {
    close_connection(connection, result.error().message);
  } else if (connection.input.get_byte_count() > kMaxInputSize) {
    close_connection(connection, fmt::format("over {} bytes of input are waiting", kMaxInputSize));
  }
}

void DropCopyServer::on_disconnect(ConnectionId connection_id, ClockReading /*now*/) {
  Connection& connection = *sockets_.extract(connection_id).mapped();
  connection.has_socket = false;
  if (connection.session) {
    connection.session->get_engine().end_output();
  }
  close_connection(connection, "the client has disconnected");
}

bool DropCopyServer::has_pending_work() const {
  return std::ranges::any_of(sockets_, [](const auto& entry) {
    Connection& connection = *entry.second;
    return connection.session &&
           (connection.session->has_pending_work() || can_process_input(connection));
  });
}

Result<> DropCopyServer::finish_round() {
  std::size_t session_count = 0;
  std::size_t unready_count = 0;
  for (Connection& connection : connections_) {
    if (!connection.session && !connection.close_time) {
      authenticate_connection(connection);
    }
    if (connection.session) {
      ++session_count;
      unready_count += connection.session->is_ready() ? 0 : 1;
      serve_session(connection);
    }
  }
  context_.session_count.set(session_count);
  context_.unready_session_count.set(unready_count);
  KESTREL_RETURN_IF_ERROR(context_.database.commit());
  std::erase_if(sockets_,
                [&](const auto& entry) { return !flush_socket(entry.first, *entry.second); });
  connections_.remove_if([](const Connection& connection) {
    return !connection.has_socket && !is_running(connection.access_call) &&
           !is_running(connection.page_call);
  });
  return {};
}

void DropCopyServer::close_connections(const std::string& reason) {
  for (Connection& connection : connections_) {
    close_connection(connection, reason);
  }
}

void DropCopyServer::authenticate_connection(Connection& connection) {
  if (context_.now.monotonic - connection.connect_time >= kLogonTimeout) {
    return close_connection(connection,
                            fmt::format("no authenticated Logon within {} s", kLogonTimeout / 1s));
  }
  if (!connection.logon && !connection.input.is_empty()) {
    const Result<Logon> logon = parse_logon(connection.input.get_first_message(), context_.now);
    if (!logon) {
      return close_connection(connection, logon.error().message);
    }
    connection.logon = *logon;
  }
  if (connection.logon && !connection.client &&
      logon_throttle_.start_attempt(connection.address, get_throttle_key(*connection.logon),
                                    context_.now.monotonic)) {
    const std::string& token = connection.logon->credentials.password;
    if (!std::ranges::all_of(token, [](unsigned char value) { return std::isgraph(value) != 0; })) {
      return close_connection(connection, "Password (554) is not an operator's token");
    }
    connection.client.emplace(admin_urls_, token, kRecordTimeout);
    connection.access_call =
        std::async(std::launch::async, &RecordClient::fetch_access, &*connection.client);
  }
  if (!connection.access_call.valid() || is_running(connection.access_call)) {
    return;
  }
  const RecordResult<RecordAccess> access = connection.access_call.get();
  if (!access) {
    close_connection(connection, access.error().http_status == 0 ? "no admin node answers"
                                                                 : access.error().message);
  } else if (access->operator_name != connection.logon->credentials.username) {
    close_connection(connection,
                     "Password (554) is not the token of the operator in Username (553)");
  } else {
    logon_throttle_.record_success(connection.address, get_throttle_key(*connection.logon));
    start_session(connection, *access);
  }
}

// A valid Logon ends the login's older connection, which may be dead without showing it.
void DropCopyServer::start_session(Connection& connection, const RecordAccess& access) {
  const auto older = std::ranges::find_if(connections_, [&](const Connection& other) {
    return other.session && other.logon->credentials.username == access.operator_name;
  });
  if (older != connections_.end() && older->session->get_firm_name() != access.firm_name) {
    close_connection(*older, "the login now belongs to another firm");
  }
  DropCopySession::reset_foreign_state(context_.database, access);
  if (const Result<> result = SessionEngine::check_logon(context_.database, *connection.logon);
      !result) {
    return close_connection(connection, result.error().message);
  }
  if (older != connections_.end() && older->session) {
    close_connection(*older, "the login has a newer connection");
  }
  spdlog::info("login {} is authenticated", access.operator_name);
  connection.input.pop_message();
  connection.session.emplace(context_, *connection.logon, access, *connection.client,
                             connection.page_call, connection.output);
}

bool DropCopyServer::can_process_input(Connection& connection) {
  const SessionEngine& engine = connection.session->get_engine();
  return !connection.input.is_empty() && engine.get_state() < SessionEngine::State::kDraining &&
         !engine.get_sender().is_resending() && connection.output.size() < 2 * kReportPauseSize;
}

void DropCopyServer::serve_session(Connection& connection) {
  SessionEngine& engine = connection.session->get_engine();
  connection.session->process_slice();
  for (int count = 0; count < context_.slice_size && can_process_input(connection); ++count) {
    connection.input.process_message(engine);
  }
  engine.on_poll();
  connection.session->save_state();
  if (engine.get_state() >= SessionEngine::State::kDraining) {
    close_connection(connection, "");
  }
}

void DropCopyServer::close_connection(Connection& connection, const std::string& reason) {
  if (connection.close_time) {
    return;
  }
  connection.close_time = context_.now.monotonic;
  if (connection.session) {
    connection.session->get_engine().log_out(reason);
    connection.session->save_state();
    connection.session.reset();
  } else if (!connection.input.is_empty()) {
    connection.output += refuse_logon(context_, connection.input.get_first_message().text, reason);
  }
}

bool DropCopyServer::flush_socket(ConnectionId connection_id, Connection& connection) {
  std::string& output = connection.output;
  if (!output.empty()) {
    output.erase(0, transport_.write(connection_id, std::as_bytes(std::span{output})));
  }
  if (!transport_.has_unread_input(connection_id) && !connection.framer.has_partial_message()) {
    connection.socket_empty_time = context_.now.monotonic;
  }
  if (connection.close_time &&
      (output.size() + transport_.get_unacknowledged_size(connection_id) == 0 ||
       context_.now.monotonic - *connection.close_time >= kCloseTimeout)) {
    transport_.close(connection_id);
    connection.has_socket = false;
  }
  return connection.has_socket;
}

}  // namespace kestrel::fix
