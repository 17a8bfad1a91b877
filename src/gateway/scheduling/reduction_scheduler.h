#pragma once

#include <tl/expected.hpp>

#include "gateway/orders/order_id_series.h"
#include "gateway/ownership/ownership_state.h"
#include "gateway/scheduling/conflict_index.h"
#include "gateway/scheduling/hold_queue.h"

namespace kestrel::gateway {

/// Returns null unless the order is open and its engine has replied to a fence.
[[nodiscard]] inline const Order* find_restated_order(const OwnershipState& ownership,
                                                      const OrderTracker& orders,
                                                      OrderId order_id) {
  const Order* const order = orders.find_order(order_id);
  return order != nullptr && ownership.is_restated(order->engine_id) ? order : nullptr;
}

/// Sends a Cancel or Modify. Returns false if its order is unknown. OUCH ignores a malformed
/// reduction, and that of an order that is gone.
inline bool apply_reduction(const OwnershipState& ownership, OrderTracker& orders,
                            const ClientRequest& request, RequestPosition position) {
  if (request.invalid_reason != RejectReason{}) [[unlikely]] {
    return true;
  }
  // Earlier reductions of a restated order are applied with its engine's fence reply.
  if (!ownership.is_active() && find_restated_order(ownership, orders, request.order_id) == nullptr)
      [[unlikely]] {
    return false;
  }
  return orders.reduce_order({request.order_id, request.quantity, position, request.side});
}

/// Applies one account's Cancels, Modifys and Mass Cancels outside their turn: ahead of held
/// requests whose outcomes they cannot change, or deferred until an engine has restated its orders.
class ReductionScheduler {
 public:
  ReductionScheduler(const OwnershipState& ownership, OrderIdSeries& ids, OrderTracker& orders,
                     HoldQueue& holds, ConflictIndex& conflicts);

  /// `request` has had its turn, but an engine may yet restate its order.
  void defer_reduction(const ClientRequest& request);
  /// `engine_id` has restated its orders.
  void apply_deferred_reductions(EngineId engine_id);
  /// Sends the deferred Cancels and Modifys without waiting for the fence replies, so that they
  /// precede the next login's fence. Does nothing unless the state is kFencing.
  void broadcast_deferred_reductions();
  void discard_deferred_reductions(RejectReason reason);

  /// No earlier reduction of the order is held. Returns false if this one has to wait.
  [[nodiscard]] bool try_early_reduction(const ClientRequest& request, RequestPosition position);
  /// Follows the decision of a held request that names `order_id`.
  void retry_reductions(OrderId order_id);
  /// Sets the `expiry_reason` of each Enter and Replace that a live order's reduction waits for.
  /// ConflictIndex is invalid until it is rebuilt.
  void expire_blocking_requests(RejectReason reason);

  /// `request` has its turn. Returns false if it has to wait for the fence replies.
  [[nodiscard]] bool decide_mass_cancel(const ClientRequest& request);
  void start_early_mass_cancel(HeldRequest& held);
  void finish_or_defer_mass_cancel(const ClientRequest& request);

  [[nodiscard]] BookSide get_book_side(const Order& order) const;

 private:
  [[nodiscard]] bool has_conflict(const Order& order) const;
  /// Returns the engines at which a held Enter or Replace may add an order to those selected.
  [[nodiscard]] EngineSet find_held_order_engines(const ClientRequest& mass_cancel) const;
  /// Applies a valid Mass Cancel at `engines`. Returns whether every engine has had it.
  bool continue_mass_cancel(const ClientRequest& request, EngineSet engines);
  /// Returns the restated engines at which no earlier session has used `order_id` or a higher id.
  [[nodiscard]] EngineSet select_mass_cancel_engines(OrderId order_id) const;
  [[nodiscard]] tl::expected<OrderFilter, RejectReason> resolve_filter(
      const ClientRequest& request) const;

  const AccountContext& context_;
  const OwnershipState& ownership_;
  OrderIdSeries& ids_;
  OrderTracker& orders_;
  HoldQueue& holds_;
  ConflictIndex& conflicts_;
};

}  // namespace kestrel::gateway
