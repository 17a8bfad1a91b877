#include "client/client.h"

#include <algorithm>
#include <boost/scope_exit.hpp>
#include <utility>

#include "core/reference_data.h"

namespace kestrel {
namespace {

constexpr std::size_t kInputBufferSize = 64 << 10;
/// With one poll a second, a single read would limit a client to 1,700 reports a second.
constexpr std::size_t kMaxReadsPerPoll = 64;

Result<ClientSessionConfig> make_session_config(const ClientOptions& options) {
  const auto username = pad_text<Username>(options.username);
  const auto password = pad_text<Password>(options.password);
  if (!username) {
    return make_error("username '{}' exceeds {} characters", options.username, sizeof(Username));
  }
  if (!password) {
    return make_error("password exceeds {} characters", sizeof(Password));
  }
  if (options.account_count < 1 || options.account_count > kMaxAccountsPerLogin) {
    return make_error("account_count {} is not from 1 to {}", options.account_count,
                      kMaxAccountsPerLogin);
  }
  if (options.gateway_addresses.empty()) {
    return make_error("gateway_addresses is empty");
  }
  return ClientSessionConfig{.username = *username,
                             .password = *password,
                             .account_count = options.account_count,
                             .gateway_count = options.gateway_addresses.size(),
                             .silence_timeout = options.silence_timeout,
                             .login_timeout = options.login_timeout,
                             .max_output_delay = options.max_output_delay,
                             .reports_trading_status = options.reports_trading_status};
}

}  // namespace

const char* get_stop_message(ClientStopReason reason) {
  switch (reason) {
    case ClientStopReason::kLoggedOut:
      return "the client has logged out";
    case ClientStopReason::kNotAuthorized:
      return "the gateway rejected the username or password";
    case ClientStopReason::kSessionEnded:
      return "the gateway ended the session: another login has taken its accounts";
    case ClientStopReason::kLoginDisabled:
      return "the gateway ended the session: the login was disabled";
    case ClientStopReason::kUnsupportedCluster:
      return "the gateway does not support numbered logins: upgrade the cluster to 0.4.0 or later";
    case ClientStopReason::kAccountChanged:
      return "the login's accounts have changed: a UserRefIdx selects another account";
  }
  return "the session has stopped";
}

Result<std::unique_ptr<Client>> Client::create(const ClientOptions& options,
                                               ClientListener& listener, ClientTap* tap) {
  const Result<ClientSessionConfig> config = make_session_config(options);
  KESTREL_RETURN_IF_ERROR(config);
  auto addresses = ClientSocket::resolve_addresses(options.gateway_addresses);
  KESTREL_RETURN_IF_ERROR(addresses);
  std::unique_ptr<GatewayProbe> probe;
  if (options.return_interval > 0s) {
    probe = std::make_unique<GatewayProbe>(*addresses, config->username, config->password,
                                           options.return_interval);
  }
  return std::unique_ptr<Client>{
      new Client{*config, std::make_unique<ClientSocket>(std::move(*addresses)), std::move(probe),
                 options.logout_timeout, listener, tap}};
}

Client::Client(const ClientSessionConfig& config, std::unique_ptr<ClientSocket> socket,
               std::unique_ptr<GatewayProbe> probe, Duration logout_timeout,
               ClientListener& listener, ClientTap* tap)
    : ClientSession{config, *socket, listener, tap},
      socket_{std::move(socket)},
      probe_{std::move(probe)},
      gateway_count_{config.gateway_count},
      input_buffer_(kInputBufferSize),
      logout_timeout_{logout_timeout} {}

void Client::poll(Duration timeout) {
  poll_once(timeout);
  if (is_logout_due_) {
    complete_logout();
  }
}

// Only on_poll writes the login request, because the login's deadline depends on that time.
void Client::flush() {
  if (is_logged_in()) {
    ClientSession::flush();
  }
}

void Client::poll_once(Duration timeout) {
  flush();
  if (process_events() || timeout <= 0s) {
    return;
  }
  const Duration timer_delay = get_poll_deadline() - std::chrono::steady_clock::now();
  socket_->wait_for_event(std::min(timeout, timer_delay), get_output_size() > 0);
  process_events();
}

// Timers and output run between the reads, so that slow callbacks delay no heartbeat for long.
bool Client::process_events() {
  bool has_event = false;
  is_processing_ = true;
  BOOST_SCOPE_EXIT_ALL(this) { is_processing_ = false; };
  for (std::size_t count = 0; count < kMaxReadsPerPoll; ++count) {
    // The clock is read first, so that neither a pause nor a slow callback counts as silence.
    const MonotonicTime now = std::chrono::steady_clock::now();
    const Result<Bytes> input = socket_->read(input_buffer_);
    has_event = has_event || !input || !input->empty();
    if (!input) {
      last_socket_error_ = input.error().message;
      on_disconnect(now, last_socket_error_);
    } else if (!input->empty()) {
      on_data(*input, std::chrono::steady_clock::now());
    }
    if (probe_) {
      return_to_home_gateway(now);
    }
    on_poll(now);
    if (!input || input->size() < kInputBufferSize / 2) {
      break;
    }
  }
  return has_event;
}

void Client::return_to_home_gateway(MonotonicTime now) {
  if (get_gateway_index() == home_gateway_index_ || get_stop_reason() || is_logout_due_) {
    probe_->reset();
  } else if (probe_->poll_gateway(home_gateway_index_, now) && can_move_without_loss()) {
    return_to_gateway(home_gateway_index_);
  }
}

Result<> Client::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  poll(0s);
  while (!condition()) {
    if (const auto reason = get_stop_reason()) {
      return make_error("{}", get_stop_message(*reason));
    }
    const Duration remaining_time = timeout - (std::chrono::steady_clock::now() - start_time);
    if (remaining_time <= 0s) {
      return make_error("timeout of {} ms expired; last socket error: {}", timeout / 1ms,
                        last_socket_error_);
    }
    poll(remaining_time);
  }
  return {};
}

Result<> Client::wait_until_ready(Duration timeout) {
  return wait_until([this] { return are_all_accounts_ready(); }, timeout);
}

Result<> Client::move_to_gateway(std::size_t gateway_index) {
  if (gateway_index >= gateway_count_) {
    return make_error("gateway_index {} is not below {}", gateway_index, gateway_count_);
  }
  home_gateway_index_ = gateway_index;
  is_logout_due_ = false;
  ClientSession::move_to_gateway(gateway_index);
  return {};
}

bool Client::log_out() {
  is_logout_due_ = true;
  return is_processing_ ? are_reductions_complete() : complete_logout();
}

// A close discards unwritten output, and the next login fences the requests that are in flight.
bool Client::complete_logout() {
  const MonotonicTime start_time = std::chrono::steady_clock::now();
  for (Duration remaining_time = logout_timeout_;
       is_logout_due_ && remaining_time > 0s && !get_stop_reason() && has_pending_reductions();
       remaining_time = logout_timeout_ - (std::chrono::steady_clock::now() - start_time)) {
    poll_once(remaining_time);
  }
  if (!std::exchange(is_logout_due_, false)) {  // A callback has requested a move.
    return are_reductions_complete();
  }
  const bool is_complete = ClientSession::log_out();
  process_events();
  return is_complete;
}

}  // namespace kestrel
