#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "client/client_session.h"
#include "client/client_socket.h"
#include "client/gateway_probe.h"
#include "core/result.h"

namespace kestrel {

struct ClientOptions {
  std::vector<std::string> gateway_addresses;  // "host:port", in failover order.
  std::string username;
  std::string password;
  std::size_t account_count = 1;
  Duration silence_timeout = ClientSessionConfig{}.silence_timeout;
  Duration login_timeout = ClientSessionConfig{}.login_timeout;
  /// After a failover, the least time between attempts to return to the first gateway; 0 for never.
  Duration return_interval = 30s;
  Duration logout_timeout = 5s;  // The longest wait of log_out for pending cancels.
  Duration max_output_delay = ClientSessionConfig{}.max_output_delay;
  bool reports_trading_status = false;  // See ClientListener::on_trading_status.
};

/// A ClientSession that owns its socket. It has no thread: all I/O and every callback happens
/// inside poll and the wait functions, so call one of them at least once a second.
class Client : private ClientSession {
 public:
  /// Validates `options` and resolves the addresses. The first poll connects.
  [[nodiscard]] static Result<std::unique_ptr<Client>> create(const ClientOptions& options,
                                                              ClientListener& listener,
                                                              ClientTap* tap = nullptr);

  /// Sends queued requests, waits at most `timeout` for input, and delivers it to the listener.
  void poll(Duration timeout);

  /// Sends queued requests.
  void flush();

  /// Polls until `condition` holds. Fails if `timeout` expires or the session stops first.
  [[nodiscard]] Result<> wait_until(const std::function<bool()>& condition, Duration timeout);
  [[nodiscard]] Result<> wait_until_ready(Duration timeout);

  /// Ends a stop, and makes the next poll start a new session at
  /// `gateway_addresses[gateway_index]`. It takes every account, also from another client.
  [[nodiscard]] Result<> move_to_gateway(std::size_t gateway_index);

  /// Polls until the pending cancels and modifies have taken effect, for at most `logout_timeout`,
  /// and logs out. Returns false if some have not, or were dropped because another client had
  /// the account. In a callback, that happens before poll returns, and the result says whether all
  /// have taken effect yet.
  bool log_out();

  using ClientSession::cancel_order;
  using ClientSession::cancel_orders;
  using ClientSession::enter_order;
  using ClientSession::modify_order;
  using ClientSession::query_balance;
  using ClientSession::replace_order;

  using ClientSession::are_all_accounts_ready;
  using ClientSession::get_execution_cursor;
  using ClientSession::get_gateway_index;
  using ClientSession::get_next_order_id;
  using ClientSession::get_order_count;
  using ClientSession::get_stop_reason;
  using ClientSession::has_pending_reductions;
  using ClientSession::is_account_ready;
  using ClientSession::set_execution_cursor;

 private:
  Client(const ClientSessionConfig& config, std::unique_ptr<ClientSocket> socket,
         std::unique_ptr<GatewayProbe> probe, Duration logout_timeout, ClientListener& listener,
         ClientTap* tap);

  void poll_once(Duration timeout);
  bool complete_logout();
  /// Reads the available input, then runs the session's timers. Returns whether the socket had an
  /// event.
  bool process_events();
  void return_to_home_gateway(MonotonicTime now);

  std::unique_ptr<ClientSocket> socket_;
  std::unique_ptr<GatewayProbe> probe_;  // Null if the client never returns.
  std::size_t gateway_count_;
  std::size_t home_gateway_index_ = 0;  // The application's choice.
  ByteBuffer input_buffer_;
  std::string last_socket_error_ = "none";
  Duration logout_timeout_;
  bool is_processing_ = false;
  bool is_logout_due_ = false;
};

}  // namespace kestrel
