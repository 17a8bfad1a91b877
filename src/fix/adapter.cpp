#include "fix/adapter.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kestrel::fix {
namespace {

constexpr Duration kMinPause = 1s;  // A round that takes this long is the adapter's own pause.
// A Logon with a reset copies its undelivered reports. After this much, Logons wait for a round.
constexpr Duration kMaxActivationTimePerRound = 10ms;
// Output is written at a round's end, so the busy connections share this many units of work.
constexpr int kRoundSize = 16384;
constexpr int kMinSliceSize = 8;
// A close can reach the adapter this much later than the same client's next Logon.
constexpr Duration kCloseDelay = 250ms;
constexpr const char* kAlreadyLoggedOn = "the login has another FIX connection";

}  // namespace

void Adapter::on_connect(ConnectionId connection_id, ClockReading now) {
  sockets_[connection_id] =
      &connections_.emplace_back(context_, transport_.get_peer_address(connection_id),
                                 now.monotonic - transport_.get_connection_age(connection_id));
}

void Adapter::on_data(ConnectionId connection_id, Bytes bytes, ClockReading /*now*/) {
  sockets_.at(connection_id)->on_data(bytes);
}

void Adapter::on_disconnect(ConnectionId connection_id, ClockReading /*now*/) {
  sockets_.extract(connection_id).mapped()->on_disconnect();
}

std::vector<pollfd> Adapter::list_gateway_poll_entries() {
  std::vector<pollfd> entries;
  for (Connection& connection : connections_) {
    if (const Session* session = connection.get_session(); session && !connection.is_finished()) {
      entries.push_back(session->get_poll_entry());
    }
  }
  return entries;
}

bool Adapter::has_pending_work() const {
  return std::ranges::any_of(connections_, &Connection::has_pending_work);
}

void Adapter::start_round() {
  const ClockReading previous_time = std::exchange(context_.now, context_.runtime.read_clocks());
  if (context_.now.monotonic - previous_time.monotonic >= kMinPause) {
    for (Connection& connection : connections_) {
      connection.on_adapter_pause();
    }
  }
}

Result<> Adapter::finish_round() {
  for (const auto& [connection_id, connection] : sockets_) {
    connection->on_socket_checked(transport_.has_unread_input(connection_id));
  }
  activation_time_ = {};
  for (Connection& connection : connections_) {
    poll_gateway(connection);
  }
  const auto busy_count =
      static_cast<int>(std::ranges::count_if(connections_, &Connection::is_busy));
  context_.slice_size =
      std::clamp(kRoundSize / std::max(busy_count, 1), kMinSliceSize, kMaxSliceSize);
  for (Connection& connection : connections_) {
    connection.on_poll();
    if (Session* session = connection.get_session()) {
      session->save_state();
    }
  }
  KESTREL_RETURN_IF_ERROR(context_.database.commit());
  for (Connection& connection : connections_) {
    if (Session* session = connection.get_session()) {
      session->flush_gateway_output();
      if (connection.is_finished()) {
        session->close_gateway();  // Cancel on disconnect must not wait for the FIX output.
      }
    }
  }
  for (const auto& [connection_id, connection] : sockets_) {
    flush_socket(connection_id, *connection);
  }
  std::erase_if(sockets_, [](const auto& entry) { return !entry.second->has_socket(); });
  connections_.remove_if([](const Connection& connection) {
    return connection.is_finished() && !connection.has_socket();
  });
  update_metrics();
  return {};
}

void Adapter::close_connections(const std::string& reason) {
  for (Connection& connection : connections_) {
    connection.close(reason);
  }
}

void Adapter::poll_gateway(Connection& connection) {
  if (const Logon* logon = connection.read_logon()) {
    start_session(connection, logon->credentials);
  }
  Session* const session = connection.get_session();
  if (session != nullptr && !connection.is_finished()) {
    session->poll_gateway();
    if (session->is_authenticated() && connection.is_authenticating() &&
        activation_time_ < kMaxActivationTimePerRound) {
      const MonotonicTime start_time = context_.runtime.read_clocks().monotonic;
      activate_session(connection);
      activation_time_ += context_.runtime.read_clocks().monotonic - start_time;
    }
  }
}

/// A login at a gateway takes the account, so it must not start for a Logon that will be refused.
/// Logons with different passwords do not wait for each other: a wrong one cannot block a login.
void Adapter::start_session(Connection& connection, const LogonCredentials& credentials) {
  for (Connection* other : find_connections(credentials.username)) {
    if (other->is_serving()) {
      // The client may have closed that connection, behind input that is yet to be read.
      return other->get_socket_empty_time() >= connection.get_logon_time() + kCloseDelay
                 ? connection.close(kAlreadyLoggedOn)
                 : connection.postpone_logon(kAlreadyLoggedOn);
    }
    if (other->get_engine() != nullptr ||
        (other->is_authenticating() && other->has_same_credentials(connection))) {
      return connection.postpone_logon("another connection of the login is in progress");
    }
  }
  if (!logon_throttle_.start_attempt(connection.get_address(),
                                     pad_text<Username>(credentials.username).value(),
                                     context_.now.monotonic)) {
    return connection.postpone_logon("too many failed logons");
  }
  connection.start_session();
}

/// The first logon to be authenticated ends the others, whose copies of the stored state become
/// stale.
void Adapter::activate_session(Connection& connection) {
  Session& session = *connection.get_session();
  logon_throttle_.record_success(connection.get_address(),
                                 pad_text<Username>(session.get_username()).value());
  for (Connection* other : find_connections(session.get_username())) {
    if (other != &connection) {
      other->close(kAlreadyLoggedOn);
      other->discard_session();
    }
  }
  connection.start_engine();
  spdlog::info("login {} is authenticated", session.get_username());
}

void Adapter::flush_socket(ConnectionId connection_id, Connection& connection) {
  if (const std::string& output = connection.get_output(); !output.empty()) {
    connection.on_output_written(transport_.write(connection_id, std::as_bytes(std::span{output})));
  }
  if (connection.is_closed() &&
      connection.can_close_socket(transport_.get_unacknowledged_size(connection_id))) {
    transport_.close(connection_id);
    connection.on_socket_closed();
  } else if (const auto is_paused = connection.update_reading_pause()) {
    transport_.set_reading_paused(connection_id, *is_paused);
  }
}

void Adapter::update_metrics() {
  std::size_t session_count = 0;
  std::size_t unready_count = 0;
  for (Connection& connection : connections_) {
    if (connection.is_serving()) {
      ++session_count;
      unready_count += connection.get_session()->is_ready() ? 0 : 1;
    }
  }
  context_.session_count.set(session_count);
  context_.unready_session_count.set(unready_count);
}

std::vector<Connection*> Adapter::find_connections(std::string_view username) {
  std::vector<Connection*> matches;
  for (Connection& connection : connections_) {
    const Session* session = connection.get_session();
    if (session != nullptr && session->get_username() == username) {
      matches.push_back(&connection);
    }
  }
  return matches;
}

}  // namespace kestrel::fix
