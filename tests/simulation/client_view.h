#pragma once

#include <deque>
#include <map>
#include <set>

#include "client/client_listener.h"
#include "core/result.h"
#include "simulation/ground_truth.h"

namespace kestrel::simulation {

/// What one client application knows about one account. Each report is compared with the ground
/// truth when it arrives.
class ClientView {
 public:
  /// An open order, or a request that has no outcome yet.
  struct Order {
    ClientOrderId client_order_id = ouch::kBlankClientOrderId;  // Blank for a mass cancel.
    bool is_answered = false;
    Quantity open_quantity = 0;
    Quantity canceled_quantity = 0;
    Quantity requested_quantity = kMaxQuantity;  // The lowest that a cancel has asked for.
  };

  ClientView(GroundTruth& truth, AccountId account_id)
      : truth_{truth},
        checks_{truth.environment.checks},
        account_id_{account_id},
        account_{truth.accounts[account_id]} {}

  void on_request_sent(OrderId order_id, const ClientOrderId& client_order_id);
  void on_cancel_sent(OrderId order_id, Quantity quantity);
  void on_query_sent() { query_times_.push_back(truth_.environment.scheduler.get_time()); }

  void on_accepted(const ouch::Accepted& report);
  void on_replaced(const ouch::Replaced& report);
  void on_canceled(const ouch::Canceled& report);
  void on_modified(const ouch::Modified& report);
  void on_executed(const ouch::Executed& report);
  void on_trade_broken(const ouch::BrokenTrade& report);
  /// The request was rejected, or it was a mass cancel.
  void on_request_closed(OrderId order_id);
  /// `prior_epoch` is that of the session's grant.
  void on_order_resolved(const OrderResolution& resolution, Epoch prior_epoch);
  /// A fenced account is ready in the session whose grant has `epoch`.
  void on_recovered(Epoch epoch);
  void on_balance(const ouch::AccountQueryResponse& report);
  void on_history_unavailable();

  [[nodiscard]] AccountId get_account_id() const { return account_id_; }
  [[nodiscard]] const TrueAccount& get_true_account() const { return account_; }
  [[nodiscard]] const std::map<OrderId, Order>& get_orders() const { return orders_; }
  [[nodiscard]] bool has_pending_query() const { return !query_times_.empty(); }

  /// Succeeds if every request has its outcome, and the open orders and executions are complete.
  [[nodiscard]] Result<> check_converged() const;
  /// Succeeds if a query sent at `min_query_time` or later got the true epoch and amounts.
  [[nodiscard]] Result<> check_balance_exact(Duration min_query_time) const;

 private:
  struct Balance {
    Duration query_time{};
    Epoch epoch{};
    std::int64_t balance = 0;
    std::int64_t reserved = 0;
    std::int64_t filled = 0;
    std::optional<Money> buy_exposure;
    std::optional<Money> sell_exposure;
  };

  void on_acknowledged(const auto& report);
  Order* find_pending_request(OrderId order_id);
  void check_unidentified_order(std::optional<OrderId> open_order_id);
  void reduce_order(OrderId order_id, Quantity quantity);

  GroundTruth& truth_;
  const Checks& checks_;
  AccountId account_id_;
  const TrueAccount& account_;
  std::map<OrderId, Order> orders_;
  std::set<TrueExecution> executions_;
  std::deque<Duration> query_times_;
  std::optional<Balance> last_balance_;
  Epoch recovered_epoch_{};
  std::optional<OrderId> unidentified_order_id_;  // The next resolution must report it as open.
  bool has_lost_history_ = false;
};

}  // namespace kestrel::simulation
