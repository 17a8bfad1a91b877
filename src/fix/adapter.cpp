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

Adapter::Adapter(AdapterContext& context, ConnectionTransport& transport)
    : context_{context}, transport_{transport} {
  const auto resume_pursuit = [this](SQLite::Statement& row) {
    const std::string username = row.getColumn(0).getString();
    if (const std::optional<SavedLogin> login = context_.keyring->find_login(username)) {
      spdlog::info("pursuing the cancels that login {} had pending at the crash", username);
      const ConnectionKey key{++accept_count_};
      Entry& entry =
          entries_.try_emplace(key, key, ConnectionId{}, context_, 0U, context_.now.monotonic)
              .first->second;
      entry.connection.resume_pursuit(username, *login);
      entry.username = username;
      keys_by_username_.emplace(username, key);
      ready_keys_.insert(key);
    }
  };
  if (context_.keyring) {
    context_.database.query_rows("SELECT username FROM sessions", resume_pursuit);
  }
}

void Adapter::on_connect(ConnectionId connection_id, ClockReading now) {
  const ConnectionKey key{++accept_count_};
  const MonotonicTime connect_time = now.monotonic - transport_.get_connection_age(connection_id);
  const auto result = entries_.try_emplace(
      key, key, connection_id, context_, transport_.get_peer_address(connection_id), connect_time);
  sockets_[connection_id] = &result.first->second;
  ready_keys_.insert(key);
}

void Adapter::on_data(ConnectionId connection_id, Bytes bytes, ClockReading /*now*/) {
  wake_connection(*sockets_.at(connection_id)).on_data(bytes);
}

void Adapter::on_writable(ConnectionId connection_id) {
  wake_connection(*sockets_.at(connection_id));
}

void Adapter::on_disconnect(ConnectionId connection_id, ClockReading /*now*/) {
  wake_connection(*sockets_.extract(connection_id).mapped()).on_disconnect();
}

Connection& Adapter::wake_connection(Entry& entry) {
  if (ready_keys_.insert(entry.key).second && timers_.erase({entry.poll_time, entry.key}) > 0) {
    entry.connection.on_idle_period(drain_time_);
  }
  return entry.connection;
}

void Adapter::start_round() {
  const ClockReading previous_time = std::exchange(context_.now, context_.runtime.read_clocks());
  if (context_.now.monotonic - previous_time.monotonic >= kMinPause) {
    for (auto& [key, entry] : entries_) {
      wake_connection(entry).on_adapter_pause();
    }
  }
  while (!timers_.empty() && timers_.begin()->first <= context_.now.monotonic) {
    wake_connection(entries_.at(timers_.begin()->second));
  }
}

Result<> Adapter::finish_round() {
  for (const ConnectionKey key : context_.runtime.list_ready_keys()) {
    wake_connection(entries_.at(key));
  }
  std::vector<Entry*> batch;
  for (const ConnectionKey key : std::exchange(ready_keys_, {})) {
    Entry& entry = *batch.emplace_back(&entries_.at(key));
    if (entry.connection.has_socket()) {
      entry.connection.on_socket_checked(transport_.has_unread_input(entry.connection_id));
    }
  }
  activation_time_ = {};
  int busy_count = 0;
  for (Entry* entry : batch) {
    poll_gateway(*entry);
    busy_count += entry->connection.is_busy() ? 1 : 0;
  }
  context_.slice_size =
      std::clamp(kRoundSize / std::max(busy_count, 1), kMinSliceSize, kMaxSliceSize);
  for (Entry* entry : batch) {
    entry->connection.on_poll();
    if (Session* session = entry->connection.get_session()) {
      session->save_state();
    }
  }
  KESTREL_RETURN_IF_ERROR(context_.database.commit());
  for (Entry* entry : batch) {
    if (Session* session = entry->connection.get_session()) {
      session->flush_gateway_output();
      if (entry->connection.is_finished()) {
        session->close_gateway();  // Cancel on disconnect must not wait for the FIX output.
      } else {
        session->watch_gateway(entry->key);
      }
    }
  }
  for (Entry* entry : batch) {
    if (entry->connection.has_socket()) {
      flush_socket(entry->connection_id, entry->connection);
    }
    update_metrics(*entry);
    schedule_connection(*entry);
  }
  return {};
}

void Adapter::schedule_connection(Entry& entry) {
  const Connection& connection = entry.connection;
  const ConnectionKey key = entry.key;
  if (connection.is_finished() && !connection.has_socket()) {
    keys_by_username_.erase({entry.username, key});
    ready_keys_.erase(key);
    entries_.erase(key);
  } else if (connection.has_pending_work()) {
    ready_keys_.insert(key);
  } else if (!ready_keys_.contains(key)) {
    entry.poll_time =
        std::max(connection.get_poll_deadline(), context_.now.monotonic + kTimerInterval);
    timers_.emplace(entry.poll_time, key);
  }
}

void Adapter::close_connections(const std::string& reason) {
  for (auto& [key, entry] : entries_) {
    if (!entry.connection.is_closed()) {
      wake_connection(entry).close(reason);
    }
  }
}

void Adapter::poll_gateway(Entry& entry) {
  Connection& connection = entry.connection;
  if (const Logon* logon = connection.read_logon()) {
    start_session(entry, logon->credentials);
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
void Adapter::start_session(Entry& entry, const LogonCredentials& credentials) {
  Connection& connection = entry.connection;
  for (Entry* other_entry : find_sessions(credentials.username)) {
    Connection* const other = &other_entry->connection;
    if (other->is_serving()) {
      if (timers_.contains({other_entry->poll_time, other_entry->key})) {
        other->on_idle_period(drain_time_);
      }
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
  entry.username = credentials.username;
  keys_by_username_.emplace(entry.username, entry.key);
  connection.start_session();
}

/// The first logon to be authenticated ends the others, whose copies of the stored state become
/// stale.
void Adapter::activate_session(Connection& connection) {
  Session& session = *connection.get_session();
  logon_throttle_.record_success(connection.get_address(),
                                 pad_text<Username>(session.get_username()).value());
  for (Entry* other : find_sessions(session.get_username())) {
    if (&other->connection != &connection) {
      wake_connection(*other).close(kAlreadyLoggedOn);
      other->connection.discard_session();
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
    sockets_.erase(connection_id);
  } else if (const auto is_paused = connection.update_reading_pause()) {
    transport_.set_reading_paused(connection_id, *is_paused);
  }
}

void Adapter::update_metrics(Entry& entry) {
  const auto update_count = [](Metric& count, bool& is_counted, bool is_member) {
    count.set(count.get_value() + (is_member ? 1 : 0) - (is_counted ? 1 : 0));
    is_counted = is_member;
  };
  update_count(context_.session_count, entry.is_serving, entry.connection.is_serving());
  update_count(context_.unready_session_count, entry.is_unready,
               entry.is_serving && !entry.connection.get_session()->is_ready());
}

std::vector<Adapter::Entry*> Adapter::find_sessions(const std::string& username) {
  std::vector<Entry*> matches;
  for (auto position = keys_by_username_.lower_bound({username, ConnectionKey{}});
       position != keys_by_username_.end() && position->first == username; ++position) {
    if (Entry& entry = entries_.at(position->second); entry.connection.get_session() != nullptr) {
      matches.push_back(&entry);
    }
  }
  return matches;
}

}  // namespace kestrel::fix
