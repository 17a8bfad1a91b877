#pragma once

#include <vector>

#include "checker/account_state.h"

namespace kestrel::history {

/// P4: a restatement contains each acked order, less what was executed or may have been canceled.
/// The stream may explain a difference later, so the verdict waits as in ExposureCheck.
class RestatementCheck {
 public:
  void allow_automatic_cancels() { has_automatic_cancels_ = true; }

  void on_ack(const AccountState& account, OrderId order_id, std::uint64_t order_reference);

  /// `order` is open in the previous session's view, less the restated executions.
  void compare_order(const AccountState& account, const Order& order, Quantity restated_quantity,
                     OrderId next_order_id);

  /// `execution` is not part of any session's view.
  void on_unapplied_execution(const Execution& execution);

  void on_control_event(const StreamEvent& event);

  void on_trade_report(const AccountState& account, OrderId order_id) {
    if (!missing_orders_.empty()) {
      check_missing_orders(account, order_id);
    }
  }

  void finish_checks(const AccountState& account);

 private:
  struct MissingOrder {
    OrderId order_id{};
    OrderId next_order_id{};  // Orders from this id on were approved after the restatement.
    Quantity missing_quantity = 0;
    Quantity restated_quantity = 0;
    Sequence send_sequence{};
    SymbolHash symbol_hash{};
    Side side{};
    Price price{};
    bool is_cancel_excluded = false;
  };

  void check_missing_orders(const AccountState& account, OrderId traded_order_id);

  EngineVector<OrderId> last_acked_ids_;
  std::vector<MissingOrder> missing_orders_;
  bool has_automatic_cancels_ = false;
  Sequence kill_end_sequence_{};  // An order sent before it may have been canceled by a kill.
};

}  // namespace kestrel::history
