#include "client/client.h"

#include <algorithm>

#include "core/reference_data.h"

namespace kestrel {
namespace {

constexpr std::size_t kInputBufferSize = 64 << 10;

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
                             .login_timeout = options.login_timeout};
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
  return std::unique_ptr<Client>{new Client{*config,
                                            std::make_unique<ClientSocket>(std::move(*addresses)),
                                            std::move(probe), listener, tap}};
}

Client::Client(const ClientSessionConfig& config, std::unique_ptr<ClientSocket> socket,
               std::unique_ptr<GatewayProbe> probe, ClientListener& listener, ClientTap* tap)
    : ClientSession{config, *socket, listener, tap},
      socket_{std::move(socket)},
      probe_{std::move(probe)},
      gateway_count_{config.gateway_count},
      input_buffer_(kInputBufferSize) {}

void Client::poll(Duration timeout) {
  flush();
  if (process_events() || timeout <= 0s) {
    return;
  }
  const Duration timer_delay = get_poll_deadline() - std::chrono::steady_clock::now();
  socket_->wait_for_event(std::min(timeout, timer_delay), get_output_size() > 0);
  process_events();
}

bool Client::process_events() {
  // The clock is read first, so that neither a pause nor a slow callback counts as silence.
  const MonotonicTime now = std::chrono::steady_clock::now();
  const Result<Bytes> input = socket_->read(input_buffer_);
  is_processing_ = true;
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
  is_processing_ = false;
  return !input || !input->empty();
}

void Client::return_to_home_gateway(MonotonicTime now) {
  if (get_gateway_index() == home_gateway_index_ || get_stop_reason()) {
    probe_->reset();
  } else if (probe_->poll_gateway(home_gateway_index_, now) && can_move_without_loss()) {
    ClientSession::move_to_gateway(home_gateway_index_);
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
  ClientSession::move_to_gateway(gateway_index);
  return {};
}

void Client::log_out() {
  ClientSession::log_out();
  if (!is_processing_) {
    process_events();
  }
}

}  // namespace kestrel
