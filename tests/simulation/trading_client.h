#pragma once

#include <span>
#include <vector>

#include "checker/session_tap.h"
#include "client/client_session.h"
#include "simulation/client_view.h"
#include "simulation/tcp_listener.h"

namespace kestrel::simulation {

/// A client application: drives a production ClientSession over simulated TCP, and passes each
/// request and report to the ClientView of its account.
class TradingClient final : private ClientTransport, private ClientListener {
 public:
  TradingClient(GroundTruth& truth, std::span<TcpListener> gateways, history::CheckerShard& history,
                std::uint32_t client_id, const Login& login);

  /// Starts a new session at a random gateway. Until log_out, the client does so again whenever it
  /// has lost an account.
  void log_in();
  void log_out();

  // These do nothing if the session refuses the request. They set `order_id` and `client_order_id`.
  void enter_order(ouch::EnterOrder request);
  void replace_order(ouch::ReplaceOrder request);
  void cancel_order(const ouch::CancelOrder& request);
  void modify_order(const ouch::ModifyOrder& request);
  void cancel_orders(const ouch::MassCancel& request);
  void query_balance(std::uint8_t account_index);

  [[nodiscard]] bool is_ready() const { return session_.are_all_accounts_ready() && !login_time_; }
  [[nodiscard]] bool has_cancel_on_disconnect() const { return has_cancel_on_disconnect_; }
  /// Indexed by account index.
  [[nodiscard]] const std::vector<ClientView>& get_views() const { return views_; }
  /// Returns the instruments that this client was last told are not trading.
  [[nodiscard]] const std::set<Symbol>& get_untraded_symbols() const { return untraded_symbols_; }
  Poller& get_poller() { return poller_; }

 private:
  void run_step();
  void read_connection(MonotonicTime now);
  void schedule_login();
  void check_login_request(Bytes bytes);
  ClientOrderId allocate_client_order_id();
  void record_request(const char* type, std::uint8_t account_index, SubmitResult<OrderId> result,
                      const ClientOrderId& client_order_id);
  /// Logs `event` and returns the account's view.
  ClientView& trace_event(const char* event, std::uint8_t account_index, OrderId order_id,
                          std::uint64_t value = 0);

  void connect(std::size_t gateway_index) override;
  std::size_t write(Bytes bytes) override;
  void close() override;

  void on_accepted(const ouch::Accepted& report) override;
  void on_replaced(const ouch::Replaced& report) override;
  void on_canceled(const ouch::Canceled& report) override;
  void on_modified(const ouch::Modified& report) override;
  void on_executed(const ouch::Executed& report) override;
  void on_trade_broken(const ouch::BrokenTrade& report) override;
  void on_rejected(const ouch::Rejected& report) override;
  void on_mass_cancel_received(const ouch::MassCancelResponse& report) override;
  void on_trading_status(const ouch::TradingStatus& report) override;
  void on_balance(const ouch::AccountQueryResponse& report) override;
  void on_order_resolved(const OrderResolution& resolution) override;
  void on_account_ready(std::uint8_t account_index, RecoveryOutcome outcome) override;
  void on_connection_closed(std::size_t gateway_index, std::string_view cause) override;
  void on_stopped(ClientStopReason /*reason*/) override { schedule_login(); }

  Environment& environment_;
  std::span<TcpListener> gateways_;
  std::uint32_t client_id_;
  bool has_cancel_on_disconnect_;
  bool should_hold_accounts_ = false;
  bool is_takeover_requested_ = false;  // And no session has resulted yet.
  bool has_written_login_ = false;      // On this connection.
  bool is_takeover_sent_ = false;       // That login is the requested takeover.
  std::optional<Duration> login_time_;
  std::uint32_t order_count_ = 0;
  std::vector<ClientView> views_;
  std::set<Symbol> untraded_symbols_;
  TcpConnectionPointer connection_;
  history::SessionTap tap_;
  ClientSession session_;
  Poller poller_;
};

}  // namespace kestrel::simulation
