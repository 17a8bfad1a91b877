#include "gateway/login/login_admission.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <cctype>
#include <utility>

#include "core/password.h"
#include "stream/held_credentials.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxAccountsPerPoll = 16;  // The last login of a poll may exceed it.
// While output waits for longer, one login passes in each kMaxAdmissionInterval.
constexpr Duration kMaxOutputDelay = 10ms;
constexpr Duration kMaxAdmissionInterval = 1ms;
// The replies for more accounts can arrive together, and delay the heartbeats until clients leave.
constexpr std::size_t kMaxAcquiringAccountCount = 1'024;
constexpr Duration kMaxAcquisitionWait = 100ms;
constexpr std::size_t kMaxAbandonedLoginCount = 1024;
constexpr Duration kReductionTimeout = 50ms;
// The client libraries request this session before they leave a working one for this gateway.
constexpr soup::SessionName kProbeSessionName = *pad_text<soup::SessionName>("PROBE");

}  // namespace

LoginAdmission::LoginAdmission(ServerContext& context, HealthMonitor& health,
                               ConnectionTable& connections, const SessionTable& sessions,
                               AdmitHandler on_admitted)
    : context_{context},
      health_{health},
      connections_{connections},
      sessions_{sessions},
      on_admitted_{std::move(on_admitted)} {}

bool LoginAdmission::on_login_request(Connection& connection, Bytes payload) {
  auto request = soup::decode_login_request(payload);
  if (!request) {
    connections_.close_with_error(connection, soup::get_error_message(request.error()));
    return false;
  }
  const auto numbering = soup::decode_numbered_login(*request);
  if (numbering && numbering->run == 0) {
    connections_.close_with_error(connection, "the run of a numbered login must not be 0");
    return false;
  }
  if (!sessions_.is_accepting_logins()) {
    // Login Rejected would not make a client try another gateway.
    connections_.close_connection(connection);
    return false;
  }
  std::ranges::transform(request->username, request->username.begin(),
                         [](unsigned char character) { return std::toupper(character); });
  if (request->session_name == kProbeSessionName) {
    health_.probe_account_services(now_.monotonic);
  }
  connection.is_numbered = numbering.has_value();
  connection.pending_login = waiting_logins_.insert(
      waiting_logins_.end(), {.request = *request,
                              .numbering = numbering,
                              .connection = &connection,
                              .peer_address = connection.peer_address,
                              .input_position = connection.input_position,
                              .barrier = context_.stream.request_read_barrier(),
                              .read_time = now_.monotonic});
  if (sessions_.has_session(request->session_name)) {
    health_.request_credential_changes(context_.stream.get_applied_sequence());
  }
  return true;
}

void LoginAdmission::on_early_packet(Connection& connection, const soup::Packet& packet) {
  PendingLogin& login = **connection.pending_login;
  login.add_early_packet(packet);
  // The end of input would close the connection before the Logout has waited for the cancel.
  if (login.has_logout_after_cancel || login.is_full()) {
    context_.transport.set_reading_paused(connection.id, true);
  }
  connection.has_client_token = login.client_token.value_or(0) != 0;
  connections_.advance_timer(connection);
}

// Logged-in accounts can cancel during a gap, and without the sequencer. In the latter case an
// engine has every confirmed change of the login, and SessionTable handles the others.
void LoginAdmission::on_login_waiting(Connection& connection) {
  const auto login = *connection.pending_login;
  // Only its turn is missing. A client that gave up now would queue again, here or elsewhere.
  connection.reports_waits |=
      connection.is_numbered && context_.stream.has_passed_read_barrier(login->barrier);
  if (login->check_time || !sessions_.has_session(login->request.session_name)) {
    return;
  }
  const StreamSubscriber& stream = context_.stream;
  const Username& username = login->request.username;
  if (stream.has_current_credential(login->barrier, username) ||
      (health_.is_sequencer_down() &&
       health_.is_credential_confirmed(username, login->read_time,
                                       stream.get_reference_data().get_market_state()))) {
    return decide_or_delay_login(login);
  }
  health_.request_credential_changes(stream.get_applied_sequence());
}

// The client may have logged in elsewhere, and this login would take the accounts from that one.
void LoginAdmission::on_connection_closed(Connection& connection) {
  const auto login = *connection.pending_login;
  if (login->has_cancel && abandoned_login_count_ < kMaxAbandonedLoginCount) {
    login->connection = nullptr;
    ++abandoned_login_count_;
  } else {
    remove_login(login);
  }
}

void LoginAdmission::decide_due_logins() {
  for (std::size_t account_count = 0; account_count < kMaxAccountsPerPoll && has_due_logins();) {
    const Login* const credentials =
        context_.stream.get_reference_data().find_login(waiting_logins_.front().request.username);
    account_count += credentials == nullptr ? 1 : std::max(credentials->account_ids.size(), 1UL);
    admission_time_ = now_.monotonic;
    decide_or_delay_login(waiting_logins_.begin());
  }
}

void LoginAdmission::run_timers() {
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
  if (!delayed_logins_.empty()) {
    context_.request_timer(*delayed_logins_.front().check_time);
  }
}

bool LoginAdmission::must_wait_for_output() const {
  return sessions_.get_output_delay() >= kMaxOutputDelay &&
         now_.monotonic - admission_time_ < kMaxAdmissionInterval;
}

bool LoginAdmission::must_wait_for_earlier_logins() const {
  return now_.monotonic - admission_time_ < kMaxAcquisitionWait &&
         context_.accounts.count_acquiring_accounts() >= kMaxAcquiringAccountCount;
}

bool LoginAdmission::must_wait_for_reductions(const PendingLogin& login) const {
  const Login* const credentials =
      context_.stream.get_reference_data().find_login(login.request.username);
  return credentials != nullptr && !login.is_resume() &&
         now_.monotonic < login.read_time + kReductionTimeout &&
         std::ranges::any_of(
             credentials->account_ids,
             [this](AccountId account_id) {
               return context_.accounts.has_detached_reductions(account_id);
             });
}

bool LoginAdmission::is_unanswerable_probe(const PendingLogin& login) const {
  return login.request.session_name == kProbeSessionName &&
         (context_.accounts.has_stream_gap() || !health_.can_complete_login(login.read_time));
}

void LoginAdmission::decide_or_delay_login(LoginIterator login) {
  if (is_unanswerable_probe(*login) ||
      login_throttle_.get_entry(login->peer_address).is_throttled(now_.monotonic)) {
    delay_login(login);
  } else {
    decide_login(login);
  }
}

void LoginAdmission::delay_login(LoginIterator login) {
  delayed_logins_.splice(delayed_logins_.end(), get_queue(*login), login);
  login->check_time = now_.monotonic + LoginThrottle::kCheckDelay;
  if (!login->has_throttle_slot && !failed_logins_.has_request(login->request)) {
    login->has_throttle_slot = login_throttle_.get_entry(login->peer_address).begin_wait();
  }
  context_.request_timer(*login->check_time);
}

void LoginAdmission::decide_login(LoginIterator entry) {
  if (await_disconnect(entry)) {
    return;
  }
  const PendingLogin login = remove_login(entry);
  Connection* const connection = login.connection;
  // A client that has left may have had the accounts at another gateway for long.
  const bool is_expired =
      (connection == nullptr ||
       (login.has_logout_after_cancel && context_.transport.has_peer_closed(connection->id))) &&
      now_.monotonic - login.input_position.time >= context_.config.gateway.client_timeout;
  // Its requests may be of the previous day, whose order ids now mean other orders.
  const bool precedes_day_start =
      login.has_order_id && context_.day.starts_after(login.input_position.sequence);
  const bool can_serve = !is_expired && !precedes_day_start && sessions_.is_accepting_logins() &&
                         !is_unanswerable_probe(login);
  const Login* const credentials = can_serve ? authenticate_client(login) : nullptr;
  const bool is_held = credentials != nullptr &&
                       is_password_held(credentials->credential,
                                        context_.stream.get_reference_data(), context_.genesis);
  if (credentials != nullptr && !is_held) {
    return on_admitted_(login, *credentials);
  }
  if (connection == nullptr) {
    return;
  }
  if (precedes_day_start) {
    connections_.close_with_message(*connection,
                                    "the trading day changed while requests followed the login");
  } else if (is_held) {  // A client library would stop for good at a rejection.
    connections_.close_with_message(*connection, "the exchange was restored, and has not resumed");
  } else if (can_serve &&
             context_.stream.has_current_credential(login.barrier, login.request.username)) {
    connections_.reject_login(*connection, soup::LoginRejectReason::kNotAuthorized);
  } else {
    connections_.close_connection(*connection);
  }
}

bool LoginAdmission::await_disconnect(LoginIterator login) {
  Connection* const connection = login->connection;
  ConnectionTransport& transport = context_.transport;
  // A resume's orders can take effect, so none of them may be discarded ahead of a later one.
  const bool can_discard_packets = !login->has_cancel && !login->is_resume();
  if (connection == nullptr || login->has_logout_after_cancel ||
      (login->is_full() && !can_discard_packets) || !transport.has_peer_closed(connection->id)) {
    return false;
  }
  if (login->has_cancel && !transport.has_unread_input(connection->id)) {
    connections_.close_connection(*connection);  // `login` stays ahead of the later logins.
    return true;
  }
  // Its remaining input and its disconnect come first. Only a cancel in it can take effect.
  if (login->is_full()) {
    login->early_packets.clear();
    transport.set_reading_paused(connection->id, false);
  }
  waiting_logins_.splice(waiting_logins_.end(), get_queue(*login), login);
  login->check_time.reset();
  login->barrier = context_.stream.request_read_barrier();
  return true;
}

PendingLogin LoginAdmission::remove_login(LoginIterator login) {
  PendingLogin result = std::move(*login);
  get_queue(result).erase(login);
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

const Login* LoginAdmission::authenticate_client(const PendingLogin& login) {
  const soup::LoginRequest& request = login.request;
  const Login* const credentials =
      context_.stream.get_reference_data().find_login(request.username);
  const auto is_valid_under = [&](const SecretKey& key) {
    return verify_password(key, credentials->credential, request.password);
  };
  const bool is_authentic =
      credentials != nullptr &&
      (is_valid_under(context_.config.password_key) ||
       std::ranges::any_of(context_.config.alternate_password_keys, is_valid_under));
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
               format_peer_address(login.peer_address),
               is_authentic ? "it is disabled" : "wrong username or password");
  return nullptr;
}

}  // namespace kestrel::gateway
