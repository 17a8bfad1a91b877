#pragma once

#include <functional>
#include <vector>

#include "simulation/admin_client.h"

namespace kestrel::simulation {

/// The risk desk: takes random administrative actions of the kinds that the seed enables.
class Administrator {
 public:
  using LoginHandler = std::function<void(const Login&)>;

  /// `on_new_login` gets each login that is created, once it has an account.
  Administrator(GroundTruth& truth, AdminClient& client, LoginHandler on_new_login);

  void schedule_actions(Duration end_time);
  /// Requests the removal of every halt, limit, kill and other trading restriction. Returns false
  /// if there is none.
  bool remove_restrictions();

 private:
  using Action = void (Administrator::*)();

  void deposit_money();
  void withdraw_money();
  void resend_request() { client_.submit_duplicate(); }
  /// `later` will often reach the sequencer first.
  void submit_overtaken_request(const AdminRequest& earlier, const AdminRequest& later);
  void change_limits();
  void restrict_symbol();
  void kill_account();
  void cancel_orders();
  void halt_instrument();
  void change_phase();
  void interrupt_auction();
  void submit_control_burst(const TradingScope& scope);
  void set_trading_rules();
  TradingScope draw_scope();
  void add_trading_lifting_requests(std::vector<AdminRequest>& requests) const;
  void change_bands();
  void change_tick_size();
  void add_instrument();
  void move_instrument();
  void add_account();
  void import_account();
  void disable_login();
  void close_market();
  void set_balance();
  void set_mode();
  void set_position_limit();
  void set_engines();
  void set_instrument_limits();
  void move_credit();
  void change_firm();
  void break_trade();

  [[nodiscard]] std::vector<AdminRequest> list_lifting_requests() const;
  void add_risk_lifting_requests(std::vector<AdminRequest>& requests) const;
  /// Returns a login with one new account, or nothing once there are enough.
  std::optional<Login> make_new_login();
  [[nodiscard]] std::vector<StreamEvent> make_login_events(const Login& login) const;
  AccountLimits draw_limits();
  AccountId draw_account_id() { return random_.draw_element(truth_.accounts).first; }

  GroundTruth& truth_;
  const Scenario& scenario_;
  Random& random_;
  AdminClient& client_;
  LoginHandler on_new_login_;
  std::vector<Action> actions_;  // Each appears as many times as its weight.
  Duration end_time_{};
  std::uint32_t new_account_count_ = 0;
  std::set<AccountId> pending_deposits_;
};

}  // namespace kestrel::simulation
