#pragma once

#include <map>

#include "client/client_order_table.h"

namespace kestrel {

/// `counter` is an epoch, a match number or an entry of a cursor.
[[nodiscard]] constexpr std::uint8_t get_counter_generation(std::uint64_t counter) {
  return static_cast<std::uint8_t>(counter / get_generation_base(1));
}

/// Another day, or another client of the account, may have used the id of `known` for `restated`.
/// Returns whether their terms and any known reference are equal.
[[nodiscard]] bool may_be_same_order(const ClientOrder& known, const ClientOrder& restated);
/// As may_be_same_order, but after another client only a reference identifies an order.
[[nodiscard]] bool is_same_order(const ClientOrder& known, const ClientOrder& restated);

/// Adds restated executions to the known orders that they belong to. Another client may have used
/// an order's id: on a later day, in a later generation, or because the request reached no engine.
/// An execution has no ClOrdID, so nothing distinguishes two closed orders with equal terms.
class ExecutionAttribution {
 public:
  /// What the sender of the orders knows about its last recovered session.
  struct PreviousSession {
    std::uint32_t trading_day = 0;  // 0 if unknown.
    Epoch epoch{};                  // 0 if unknown.
    bool precedes_other_client = false;
  };

  /// `open_orders` and `end_marker` are of the new session. Every reference must outlive this
  /// object.
  ExecutionAttribution(ClientOrderTable& orders, const PreviousSession& previous_session,
                       const std::map<OrderId, ClientOrder>& open_orders,
                       const ouch::AccountQueryResponse& end_marker);

  /// Raises the order's `executed_quantity`, or sets `has_ambiguous_execution`, or neither.
  void attribute_execution(const ouch::Executed& report);

 private:
  [[nodiscard]] bool is_still_open(OrderId order_id) const;
  [[nodiscard]] bool is_of_current_generation(const ouch::Executed& report) const;
  [[nodiscard]] bool is_of_other_order(const ClientOrder& order,
                                       const ouch::Executed& report) const;
  [[nodiscard]] bool may_have_reused_id(const ClientOrder& order,
                                        const ouch::Executed& report) const;
  [[nodiscard]] bool may_follow_other_client(const ouch::Executed& report) const;

  ClientOrderTable& orders_;
  PreviousSession previous_session_;
  const std::map<OrderId, ClientOrder>& open_orders_;
  const ouch::AccountQueryResponse& end_marker_;
  OrderId highest_open_order_id_{};  // Of the known orders. No other client can use a lower one.
};

}  // namespace kestrel
