#include "fix/adapter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kestrel::fix {
namespace {

constexpr Duration kTimerInterval = 10ms;
constexpr const char* kAlreadyLoggedOn = "the login has another FIX connection";

}  // namespace

void Adapter::on_connect(ConnectionId connection_id, ClockReading /*now*/) {
  connections_.try_emplace(connection_id, context_, get_peer_address_(connection_id));
}

void Adapter::on_data(ConnectionId connection_id, Bytes bytes, ClockReading /*now*/) {
  connections_.at(connection_id).on_data(bytes);
}

void Adapter::on_disconnect(ConnectionId connection_id, ClockReading /*now*/) {
  if (Session* session = connections_.at(connection_id).get_session()) {
    spdlog::info("login {} disconnected", session->get_username());
    session->save_state();
  }
  connections_.erase(connection_id);
}

void Adapter::wait_for_event(int server_descriptor) {
  std::vector<pollfd> entries{{server_descriptor, POLLIN}};
  Duration timeout = kTimerInterval;
  for (auto& [connection_id, connection] : connections_) {
    timeout = connection.has_pending_work() ? 0ms : timeout;
    if (const Session* session = connection.get_session()) {
      entries.push_back(session->get_poll_entry());
    }
  }
  ::poll(entries.data(), entries.size(), timeout / 1ms);  // A failure is an early return.
  const ClockReading previous_time = std::exchange(context_.now, read_clocks());
  if (context_.now.monotonic - previous_time.monotonic >= kMinPause) {
    for (auto& [connection_id, connection] : connections_) {
      connection.on_adapter_pause();
    }
  }
}

Result<> Adapter::finish_round() {
  for (auto& [connection_id, connection] : connections_) {
    poll_connection(connection);
  }
  KESTREL_RETURN_IF_ERROR(context_.database.commit());
  for (auto& [connection_id, connection] : connections_) {
    flush_connection(connection_id, connection);
  }
  std::erase_if(connections_, [](const auto& entry) { return entry.second.is_closed(); });
  update_metrics();
  return {};
}

void Adapter::close_connections(const std::string& reason) {
  for (auto& [connection_id, connection] : connections_) {
    connection.close(reason);
  }
}

void Adapter::poll_connection(Connection& connection) {
  if (const auto credentials = connection.read_logon()) {
    start_session(connection, *credentials);
  }
  Session* const session = connection.get_session();
  if (session != nullptr && !connection.is_closed()) {
    session->poll_gateway();
    if (session->is_authenticated() && session->get_engine() == nullptr) {
      activate_session(connection);
    }
  }
  connection.on_poll();
  if (session != nullptr) {
    session->save_state();
  }
}

void Adapter::start_session(Connection& connection, const LogonCredentials& credentials) {
  if (std::ranges::any_of(find_connections(trim_text(credentials.username)),
                          [](Connection* other) { return other->get_engine() != nullptr; })) {
    connection.close(kAlreadyLoggedOn);
  } else if (logon_throttle_.start_attempt(connection.get_address(), credentials.username,
                                           context_.now.monotonic)) {
    connection.start_session();
  }
}

/// Unauthenticated logons do not exclude each other, so a wrong password cannot block a login. The
/// first to be authenticated closes the others, whose copies of the stored state become stale.
void Adapter::activate_session(Connection& connection) {
  Session& session = *connection.get_session();
  logon_throttle_.record_success(connection.get_address(),
                                 pad_text<Username>(session.get_username()).value());
  for (Connection* other : find_connections(session.get_username())) {
    if (other->get_session() != &session) {
      other->close(kAlreadyLoggedOn);
    }
  }
  session.start_engine();
  spdlog::info("login {} is authenticated", session.get_username());
}

void Adapter::flush_connection(ConnectionId connection_id, Connection& connection) {
  Session* const session = connection.get_session();
  if (session != nullptr) {
    session->flush_gateway_output();
  }
  if (std::string& output = connection.get_output(); !output.empty()) {
    output.erase(0, transport_.write(connection_id, std::as_bytes(std::span{output})));
  }
  if (connection.is_closed()) {
    transport_.close(connection_id);
  }
}

void Adapter::update_metrics() {
  std::size_t session_count = 0;
  std::size_t unready_count = 0;
  for (auto& [connection_id, connection] : connections_) {
    if (connection.get_engine() != nullptr) {
      ++session_count;
      unready_count += connection.get_session()->is_ready() ? 0 : 1;
    }
  }
  context_.session_count.set(session_count);
  context_.unready_session_count.set(unready_count);
}

std::vector<Connection*> Adapter::find_connections(std::string_view username) {
  std::vector<Connection*> matches;
  for (auto& [connection_id, connection] : connections_) {
    const Session* session = connection.get_session();
    if (session != nullptr && session->get_username() == username) {
      matches.push_back(&connection);
    }
  }
  return matches;
}

}  // namespace kestrel::fix
