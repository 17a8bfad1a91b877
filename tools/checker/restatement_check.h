#pragma once

#include <array>
#include <map>
#include <optional>
#include <vector>

#include "checker/account_state.h"
#include "wire/ouch_messages.h"

namespace kestrel::history {

/// P4: a restatement contains each acked order, less what was executed or may have been canceled.
/// The stream may explain a difference later, so the verdict waits as in ExposureCheck.
class RestatementCheck {
 public:
  void allow_automatic_cancels() { has_automatic_cancels_ = true; }
  /// A trade break may have put the account's buys, or its sells, above a limit.
  void allow_break_cancel(bool is_buy) { may_have_break_cancel_[is_buy] = true; }

  void on_ack(const AccountState& account, OrderId order_id, std::uint64_t order_reference);

  void on_mass_cancel(const ouch::MassCancel& request, RequestIndex request_index);

  /// `order` is open in the previous session's view, less the restated executions.
  void compare_order(const AccountState& account, const Order& order, Quantity restated_quantity,
                     OrderId next_order_id);

  /// `execution` is not part of any session's view.
  void on_unapplied_execution(const Execution& execution);

  void on_control_event(const StreamEvent& event);

  void on_engine_record(const AccountState& account, OrderId order_id) {
    if (!missing_orders_.empty()) {
      update_log_position(account, order_id);
    }
  }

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
    RequestIndex request_index = 0;  // A later day's request may reuse `order_id`.
    bool is_logged = false;
    CommandIndex command_index{};  // As in Order.
    Sequence cancel_sequence{};    // Of the last band or mass cancel that applies to its terms.
    bool may_have_break_cancel = false;
    bool is_cancel_excluded = false;
  };

  /// An empty member selects every order. A Modify can change a sell's side, but not to a buy.
  struct MassCancelFilter {
    std::optional<SymbolHash> symbol_hash;
    std::optional<bool> is_buy;

    auto operator<=>(const MassCancelFilter&) const = default;
  };

  [[nodiscard]] bool has_later_mass_cancel(const Order& order) const;
  void update_log_position(const AccountState& account, OrderId order_id);
  /// Returns whether the engine may have logged a command that cancels `order` after it.
  [[nodiscard]] static bool may_precede_cancel(const AccountState& account,
                                               const MissingOrder& order);
  void check_missing_orders(const AccountState& account, OrderId traded_order_id);

  std::vector<MissingOrder> missing_orders_;
  EngineVector<OrderId> last_acked_ids_;
  bool has_automatic_cancels_ = false;
  std::array<bool, 2> may_have_break_cancel_{};  // For sells, and for buys.

  Sequence kill_end_sequence_{};     // An order sent before it may have been canceled by a kill.
  Sequence mass_cancel_sequence_{};  // Of the risk desk's latest.
  std::map<MassCancelFilter, RequestIndex> mass_cancel_indexes_;  // The latest of each filter.
};

}  // namespace kestrel::history
