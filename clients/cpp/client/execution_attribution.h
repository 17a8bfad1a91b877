#pragma once

#include <map>

#include "client/client_order_table.h"

namespace kestrel {

/// `counter` is an epoch, a match number or an entry of a cursor.
[[nodiscard]] constexpr std::uint8_t get_counter_generation(std::uint64_t counter) {
  return static_cast<std::uint8_t>(counter / get_generation_base(1));
}

/// Another day, or another client of the account, may have used the id of `known` for `restated`.
[[nodiscard]] bool is_same_order(const ClientOrder& known, const ClientOrder& restated);

/// Adds restated executions to the known orders that they belong to. Another client may have used
/// an order's id: on a later day, in a later generation, or because the request reached no engine.
/// An execution has no ClOrdID, so nothing distinguishes two closed orders with equal terms.
class ExecutionAttribution {
 public:
  /// `trading_day` and `epoch` are the last that the sender of `orders` knew, or 0. `open_orders`
  /// and `end_marker` are of the new session. Every reference must outlive this object.
  ExecutionAttribution(ClientOrderTable& orders, std::uint32_t trading_day, Epoch epoch,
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
  [[nodiscard]] bool may_follow_other_login(const ouch::Executed& report) const;

  ClientOrderTable& orders_;
  std::uint32_t trading_day_;
  Epoch epoch_;
  const std::map<OrderId, ClientOrder>& open_orders_;
  const ouch::AccountQueryResponse& end_marker_;
  OrderId highest_open_order_id_{};  // Of the known orders. No other client can use a lower one.
};

}  // namespace kestrel
