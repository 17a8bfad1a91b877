#include <absl/cleanup/cleanup.h>
#include <fmt/core.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <charconv>
#include <string>
#include <utility>

#include "core/password.h"
#include "gateway/session/session_server.h"
#include "wire/sequencer_messages.h"

// How a SessionServer turns a Login Request into a session.

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxEarlyPacketBytes = 4 << 10;  // Above it, the connection is not read.
constexpr std::size_t kMaxLoginsPerPoll = 16;
constexpr std::size_t kMaxAbandonedLoginCount = 1024;
constexpr std::uint64_t kSessionNumberMask = 0xFF'FFFF'FFFF;  // Ten hexadecimal digits.
// Input that is younger counts as having arrived at the current stream position.
constexpr Duration kMaxCurrentInputAge = 50ms;
constexpr Duration kMaxBacklogDuration = 1s;  // Input of a pause is read within it.
constexpr Duration kMaxJiffy = 10ms;          // The resolution of a connection's age.
constexpr Duration kMaxStartDuration = 100ms;
constexpr Duration kReductionTimeout = kLateGrantDelay / 2;  // The wait alone makes no login late.
// The client libraries request this session before they leave a working one for this gateway.
constexpr soup::SessionName kProbeSessionName = *pad_text<soup::SessionName>("PROBE");

std::string format_address(std::uint32_t address) {
  return address == 0 ? "this host"
                      : fmt::format("{}.{}.{}.{}", address >> 24, address >> 16 & 0xFF,
                                    address >> 8 & 0xFF, address & 0xFF);
}

bool is_cancel(const ouch::Request& request) {
  return std::holds_alternative<ouch::CancelOrder>(request) ||
         std::holds_alternative<ouch::ModifyOrder>(request) ||
         std::holds_alternative<ouch::MassCancel>(request);
}

/// Returns 0 unless `text` is a hexadecimal number.
std::uint64_t parse_client_token(std::string_view text) {
  std::uint64_t token = 0;
  return std::from_chars(text.begin(), text.end(), token, 16).ptr == text.end() ? token : 0;
}

/// Skips each list item that is not a UserRefIdx.
AccountIndexSet parse_account_indexes(std::string_view text) {
  AccountIndexSet indexes;
  while (!text.empty()) {
    const std::string_view item = text.substr(0, text.find(','));
    text.remove_prefix(std::min(item.size() + 1, text.size()));
    std::uint8_t index = 0;
    const auto result = std::from_chars(item.begin(), item.end(), index);
    if (result.ec == std::errc{} && result.ptr == item.end()) {
      indexes.set(index);
    }
  }
  return indexes;
}

LoginTerms make_request_terms(AppliedPosition arrival, MonotonicTime min_arrival_time,
                              MonotonicTime max_arrival_time) {
  return {.arrival_time = arrival.time,
          .max_arrival_time = std::max(max_arrival_time, arrival.time),
          .early_request_sequence = arrival.sequence,
          .min_request_time = min_arrival_time - kMaxJiffy};
}

}  // namespace

bool SessionServer::on_login_request(Connection& connection, Bytes payload) {
  auto request = soup::decode_login_request(payload);
  if (!request) {
    return close_with_error(connection, soup::get_error_message(request.error()));
  }
  if (is_draining_ || is_isolated_) {
    close_connection(connection);  // Login Rejected would not make a client try another gateway.
    return false;
  }
  std::ranges::transform(request->username, request->username.begin(),
                         [](unsigned char character) { return std::toupper(character); });
  // The first write resets the connection's age.
  connection.min_arrival_time = std::max(
      connection.min_arrival_time, now_.monotonic - transport_.get_connection_age(connection.id));
  const AppliedPosition arrival = estimate_arrival(connection);
  if (request->session_name == kProbeSessionName) {
    health_.probe_account_services(now_.monotonic);
  }
  connection.pending_login = waiting_logins_.insert(
      waiting_logins_.end(),
      {*request, &connection, connection.peer_address, stream_.request_read_barrier(), arrival,
       connection.min_arrival_time, estimate_max_arrival_time(connection),
       now_.monotonic + kReductionTimeout});
  if (transport_.has_single_input_segment(connection.id)) {
    (*connection.pending_login)->segment_time =
        now_.monotonic - transport_.get_input_age(connection.id);
  }
  if (sessions_.contains(request->session_name)) {
    health_.request_credential_changes(stream_.get_applied_sequence());
    (*connection.pending_login)->read_time = now_.monotonic;
  }
  return true;
}

// The kernel keeps only the time of the newest input. A login that was unread during a pause of
// this process can be as old as that pause, but no older than `min_arrival_time`. A wait in the
// accept queue is such a pause, even if the process served other connections meanwhile.
AppliedPosition SessionServer::estimate_arrival(const Connection& connection) const {
  const MonotonicTime now = now_.monotonic;
  MonotonicTime time = now - transport_.get_input_age(connection.id);
  if (connection.accept_time - connection.min_arrival_time > kMaxCurrentInputAge) {
    time = std::min(time, connection.min_arrival_time);
  } else if (const auto pause_start = positions_.find_pause_start(
                 std::max(connection.min_arrival_time, now - kMaxBacklogDuration), now)) {
    time = std::min(time, std::max(connection.min_arrival_time, *pause_start));
  }
  return {time, now - time > kMaxCurrentInputAge ? positions_.find_sequence(time)
                                                 : stream_.get_applied_sequence()};
}

// The kernel's timestamp is a wall time, so a later forward step of that clock overstates the age.
MonotonicTime SessionServer::estimate_max_arrival_time(const Connection& connection) {
  clock_steps_.add_reading(now_);
  const MonotonicTime time =
      now_.monotonic - transport_.get_input_age(connection.id) + ClockSteps::kMinStep;
  return std::min(std::max(time, clock_steps_.get_last_step_time()), now_.monotonic);
}

LoginTerms SessionServer::estimate_request_terms(const Session& session) {
  if (replayed_login_ != nullptr) {
    return make_request_terms(replayed_login_->arrival, replayed_login_->min_arrival_time,
                              replayed_login_->max_arrival_time);
  }
  const Connection& connection = *find_connection(session.connection_id);
  return make_request_terms(estimate_arrival(connection), connection.min_arrival_time,
                            estimate_max_arrival_time(connection));
}

void SessionServer::queue_early_packet(PendingLogin& login, const soup::Packet& packet) {
  const bool was_paused = login.early_packets.size() > kMaxEarlyPacketBytes;
  soup::append_packet(login.early_packets, packet.type, packet.payload);
  if (packet.type == soup::PacketType::kUnsequencedData) {
    if (const auto request = ouch::decode_request(packet.payload)) {
      login.has_cancel |= is_cancel(*request);
      login.has_order_id |= !std::holds_alternative<ouch::AccountQuery>(*request);
    }
  } else if (packet.type == soup::PacketType::kLogoutRequest) {
    login.has_logout_after_cancel = login.has_cancel;
  } else if (packet.type == soup::PacketType::kDebug) {
    const std::string_view text{reinterpret_cast<const char*>(packet.payload.data()),
                                packet.payload.size()};
    if (text.starts_with(soup::kClientTokenPrefix) && !login.client_token) {
      login.client_token = parse_client_token(text.substr(soup::kClientTokenPrefix.size()));
    } else if (text.starts_with(soup::kExcludeAccountsPrefix) && !login.excluded_indexes) {
      login.excluded_indexes =
          parse_account_indexes(text.substr(soup::kExcludeAccountsPrefix.size()));
    }
  }
  // The end of input would close the connection before the Logout has waited for the cancel.
  if (login.has_logout_after_cancel ||
      (!was_paused && login.early_packets.size() > kMaxEarlyPacketBytes)) {
    transport_.set_reading_paused(login.connection->id, true);
  }
}

bool SessionServer::must_wait_for_reductions(const PendingLogin& login) const {
  const Login* const credentials = stream_.get_reference_data().find_login(login.request.username);
  return credentials != nullptr && !login.request.is_resume() &&
         now_.monotonic < login.reduction_deadline &&
         std::ranges::any_of(
             credentials->account_ids,
             [this](AccountId account_id) {
               return accounts_.has_detached_reductions(account_id);
             });
}

void SessionServer::decide_due_logins() {
  for (std::size_t count = 0; count < kMaxLoginsPerPoll && has_due_logins(); ++count) {
    admit_login(waiting_logins_.begin());
  }
}

void SessionServer::decide_delayed_logins() {
  while (!delayed_logins_.empty() && *delayed_logins_.front().check_time <= now_.monotonic) {
    const auto login = delayed_logins_.begin();
    LoginThrottle::Entry& throttle = login_throttle_.get_entry(login->peer_address);
    if (login->has_throttle_slot) {
      throttle.add_check_credit();
    }
    // A repeated guess reveals nothing, so stale clients leave the slots to the others.
    if (throttle.has_check_credit() || failed_logins_.has_request(login->request)) {
      decide_login(login);
    } else {
      delay_login(login);
    }
  }
}

// Logged-in accounts can cancel during a gap, and without the sequencer. In the latter case an
// engine has every confirmed change of the login, and on_credential_changed handles the others.
void SessionServer::admit_resume_early(LoginIterator login) {
  if (login->check_time || !sessions_.contains(login->request.session_name)) {
    return;
  }
  const Username& username = login->request.username;
  if (stream_.has_current_credential(login->barrier, username) ||
      (health_.is_sequencer_down() &&
       health_.is_credential_confirmed(username, login->read_time,
                                       stream_.get_reference_data().get_market_state()))) {
    return admit_login(login);
  }
  health_.request_credential_changes(stream_.get_applied_sequence());
}

void SessionServer::admit_login(LoginIterator login) {
  if (is_unanswerable_probe(*login) ||
      login_throttle_.get_entry(login->peer_address).is_throttled(now_.monotonic)) {
    delay_login(login);
  } else {
    decide_login(login);
  }
}

bool SessionServer::is_unanswerable_probe(const PendingLogin& login) const {
  return login.request.session_name == kProbeSessionName &&
         (accounts_.has_stream_gap() || !health_.can_complete_login(login.arrival.time));
}

void SessionServer::delay_login(LoginIterator login) {
  delayed_logins_.splice(delayed_logins_.end(),
                         login->check_time ? delayed_logins_ : waiting_logins_, login);
  login->check_time = now_.monotonic + LoginThrottle::kCheckDelay;
  if (!login->has_throttle_slot && !failed_logins_.has_request(login->request)) {
    login->has_throttle_slot = login_throttle_.get_entry(login->peer_address).begin_wait();
  }
  next_deadline_ = std::min(next_deadline_, *login->check_time);
}

// A gateway's first join does not show when the day started. Within kMaxStartDuration, a login is
// as one that the network has delayed.
bool SessionServer::may_precede_day_start(const PendingLogin& login) const {
  return login.arrival.sequence < day_start_sequence_ ||
         (now_.monotonic - login.arrival.time > kMaxStartDuration &&
          login.arrival.sequence < stream_.get_trading_day().start_sequence);
}

void SessionServer::decide_login(LoginIterator entry) {
  const bool is_paused = entry->early_packets.size() > kMaxEarlyPacketBytes;
  // A resume's orders can take effect, so none of them may be discarded ahead of a later one.
  const bool can_discard_packets = !entry->has_cancel && !entry->request.is_resume();
  if (entry->connection != nullptr && !entry->has_logout_after_cancel &&
      (!is_paused || can_discard_packets) && transport_.has_peer_closed(entry->connection->id)) {
    if (entry->has_cancel && !transport_.has_unread_input(entry->connection->id)) {
      return close_connection(*entry->connection);  // `entry` stays ahead of the later logins.
    }
    // Its remaining input and its disconnect come first. Only a cancel in it can take effect.
    if (is_paused) {
      entry->early_packets.clear();
      transport_.set_reading_paused(entry->connection->id, false);
    }
    waiting_logins_.splice(waiting_logins_.end(),
                           entry->check_time ? delayed_logins_ : waiting_logins_, entry);
    entry->check_time.reset();
    entry->barrier = stream_.request_read_barrier();
    return;
  }
  const PendingLogin login = remove_login(entry);
  Connection* const connection = login.connection;
  if ((connection == nullptr ||
       (login.has_logout_after_cancel && transport_.has_peer_closed(connection->id))) &&
      now_.monotonic - login.arrival.time >= config_.gateway.client_timeout) {
    // Its client has left, and may have had the accounts at another gateway for long.
    if (connection != nullptr) {
      close_connection(*connection);
    }
    return;
  }
  if (login.has_order_id && may_precede_day_start(login)) {
    // Its requests may be of the previous day, whose order ids now mean other orders.
    if (connection != nullptr) {
      append_last_packet(*connection, "the trading day changed while requests followed the login");
      close_connection(*connection);
    }
    return;
  }
  const bool can_serve = !is_draining_ && !is_isolated_ && !is_unanswerable_probe(login);
  const Login* const credentials = can_serve ? authenticate_client(login) : nullptr;
  if (connection == nullptr) {
    if (credentials != nullptr) {
      run_abandoned_login(login, *credentials);
    }
    return;
  }
  if (credentials == nullptr) {
    return can_serve && stream_.has_current_credential(login.barrier, login.request.username)
               ? reject_login(*connection, soup::LoginRejectReason::kNotAuthorized)
               : close_connection(*connection);
  }
  Session* const session = select_session(login, *credentials);
  if (session == nullptr) {
    return reject_login(*connection, soup::LoginRejectReason::kSessionUnavailable);
  }
  attach_session(*connection, *session, login.request);
  start_session(*session, login);
  if (is_paused) {
    transport_.set_reading_paused(connection->id, false);
  }
  replayed_login_ = &login;
  const absl::Cleanup end_replay = [this] { replayed_login_ = nullptr; };
  Bytes packets = login.early_packets;
  while (const auto packet = soup::PacketReader::consume_packet(packets)) {
    if (!on_packet(*connection, *packet)) {
      return;
    }
  }
}

// The client may have logged in elsewhere, and this login would take the accounts from that one.
void SessionServer::abandon_login(LoginIterator login) {
  if (login->has_cancel && abandoned_login_count_ < kMaxAbandonedLoginCount) {
    login->connection = nullptr;
    ++abandoned_login_count_;
  } else {
    remove_login(login);
  }
}

SessionServer::PendingLogin SessionServer::remove_login(LoginIterator login) {
  PendingLogin result = std::move(*login);
  (result.check_time ? delayed_logins_ : waiting_logins_).erase(login);
  if (result.has_throttle_slot) {
    login_throttle_.get_entry(result.peer_address).end_wait();
  }
  if (result.connection != nullptr) {
    result.connection->pending_login.reset();
  } else {
    --abandoned_login_count_;
  }
  return result;
}

void SessionServer::run_abandoned_login(const PendingLogin& login, const Login& credentials) {
  const auto entry = sessions_.find(login.request.session_name);
  if (entry != sessions_.end() && entry->second.connection_id) {
    return;  // A later connection resends the cancels that it still means.
  }
  Session* const session = select_session(login, credentials);
  if (session == nullptr) {
    return;
  }
  start_session(*session, login);
  replayed_login_ = &login;
  const absl::Cleanup end_replay = [this] { replayed_login_ = nullptr; };
  Bytes packets = login.early_packets;
  while (const auto packet = soup::PacketReader::consume_packet(packets)) {
    if (packet->type == soup::PacketType::kLogoutRequest ||
        (packet->type == soup::PacketType::kUnsequencedData &&
         !session->on_request(packet->payload))) {
      break;
    }
  }
  detach_session(*session);
}

const Login* SessionServer::authenticate_client(const PendingLogin& login) {
  const soup::LoginRequest& request = login.request;
  const Login* const credentials = stream_.get_reference_data().find_login(request.username);
  const bool is_authentic =
      credentials != nullptr &&
      verify_password(config_.password_key, credentials->credential, request.password);
  if (is_authentic && credentials->credential.is_enabled) {
    return credentials;
  }
  if (!is_authentic) {
    login_throttle_.get_entry(login.peer_address).record_failure(now_.monotonic);
    failed_logins_.add_request(request);
  }
  // An unknown username may be a mistyped password.
  spdlog::warn("login {} from {} failed: {}",
               credentials != nullptr ? trim_text(request.username) : "(unknown)",
               format_address(login.peer_address),
               is_authentic ? "it is disabled" : "wrong username or password");
  return nullptr;
}

void SessionServer::reject_login(Connection& connection, soup::LoginRejectReason reason) {
  login_reject_count_.add();
  soup::append_login_rejected(connection.control_output, reason);
  close_connection(connection);
}

Session* SessionServer::select_session(const PendingLogin& login, const Login& credentials) {
  const soup::LoginRequest& request = login.request;
  if (request.session_name == soup::kConditionalSessionName &&
      (request.sequence_number == 0 || credentials.account_ids.empty() ||
       accounts_.has_other_owner(credentials.account_ids.front(),
                                 Epoch{request.sequence_number}))) {
    return nullptr;
  }
  if (!request.is_resume()) {
    soup::SessionName name{};
    fmt::format_to(name.data(), "{:010X}", ++session_number_ & kSessionNumberMask);
    const SessionContext context{
        now_,
        stream_.get_reference_data(),
        accounts_,
        dirty_sessions_,
        report_memory_,
        config_.gateway.resume_window_bytes,
        [this](const Session& session) { return estimate_request_terms(session); }};
    const auto [entry, is_new] = sessions_.try_emplace(name, context, name, credentials.credential);
    KESTREL_ASSERT(is_new, "session number {} is in use", session_number_);
    session_count_.set(sessions_.size());
    return &entry->second;
  }
  const auto entry = sessions_.find(request.session_name);
  if (entry == sessions_.end() || entry->second.username != request.username) {
    return nullptr;
  }
  Session& session = entry->second;
  const std::uint64_t sequence_number = request.sequence_number != 0
                                            ? request.sequence_number
                                            : session.reports.get_next_sequence_number();
  return session.can_resume_at(sequence_number) && session.reports.seek_to(sequence_number)
             ? &session
             : nullptr;
}

void SessionServer::start_session(Session& session, const PendingLogin& login) {
  session.login_barrier = login.barrier;
  if (login.request.is_resume()) {
    resume_count_.add();
    return session.on_resume();
  }
  const bool is_conditional = login.request.session_name == soup::kConditionalSessionName;
  LoginTerms terms{
      .expected_epoch = is_conditional ? Epoch{login.request.sequence_number} : Epoch{},
      .arrival_time = login.arrival.time,
      .max_arrival_time = std::max(login.max_arrival_time, login.arrival.time),
      .is_abandoned = login.connection == nullptr || login.has_logout_after_cancel,
      .is_resumable = login.connection != nullptr};
  // A client that sent requests before Login Accepted may since have been told that they are dead.
  // The unread input of a paused connection can hold some too.
  if (!terms.is_abandoned &&
      (login.has_order_id || login.early_packets.size() > kMaxEarlyPacketBytes)) {
    terms.early_request_sequence = login.arrival.sequence;
    terms.min_request_time = login.min_arrival_time - kMaxJiffy;
  } else if (login.segment_time) {
    // A pause of the whole host delays that timestamp too, so it is not trusted with orders.
    terms.arrival_time = *login.segment_time;
  }
  terms.client_token = login.client_token.value_or(0);
  session.start(terms, login.excluded_indexes.value_or(AccountIndexSet{}));
}

void SessionServer::attach_session(Connection& connection, Session& session,
                                   const soup::LoginRequest& request) {
  if (Connection* const previous = find_connection(session.connection_id)) {
    previous->session = nullptr;
    close_connection(*previous);
    session.on_disconnect();
  }
  const std::uint64_t sequence_number = request.is_resume() && request.sequence_number != 0
                                            ? request.sequence_number
                                            : session.reports.get_next_sequence_number();
  connection.session = &session;
  connection.receive_time = now_.monotonic;
  soup::append_login_accepted(connection.control_output, {session.name, sequence_number});
  session.connection_id = connection.id;
  session.has_previous_day_input = connection.has_previous_day_input;
  session.mark_dirty();
  spdlog::info("login {} from {} has session {} at sequence number {}", trim_text(session.username),
               format_address(connection.peer_address), trim_text(session.name), sequence_number);
}

// A rejoin gets only a login's newest change, which may follow its disabling.
void SessionServer::on_credential_changed(const StreamEvent& event) {
  const auto credential = event.get_body<Credential>();
  for (auto& [name, session] : sessions_) {
    if (session.username != credential.username) {
      continue;
    }
    if (!credential.is_enabled) {
      session.on_login_disabled();
    } else if (event.sequence <= rejoin_sequence_ ||
               !stream_.has_passed_read_barrier(session.login_barrier)) {
      session.on_login_disabled();
      session.abort("the login changed while the gateway lacked the trade stream");
    }
  }
}

}  // namespace kestrel::gateway
