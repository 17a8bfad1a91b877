#pragma once

#include <deque>

#include "gateway/gateway_context.h"

namespace kestrel::gateway {

/// The orders that a mass cancel selects. The default values select all.
struct OrderFilter {
  InstrumentId instrument_id = kNoInstrument;
  Side side{};

  [[nodiscard]] bool matches_order(const Order& order) const {
    return (instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
           (side == Side{} || side == order.side);
  }
};

/// Sends cancels to engines. It never refuses one, yet an overloaded channel grows by at most two
/// messages for each open order: cancels that can have no further effect are dropped or merged.
class CancelRouter {
 public:
  explicit CancelRouter(GatewayContext& context) : context_{context} {}

  /// Reduces an order to at most `quantity` open. Returns false if the order is unknown.
  bool cancel_order(Account& account, OrderId order_id, Quantity quantity,
                    CancelReason reason = CancelReason::kUser);

  /// Cancels, one by one, the known orders at `engines` that match `filter` and precede
  /// `end_order_id`.
  void cancel_known_orders(Account& account, OrderFilter filter, EngineSet engines,
                           OrderId end_order_id);

  /// Cancels at `engines`, and answers the client once they have committed that.
  void start_mass_cancel(Account& account, const ouch::MassCancel& request, OrderFilter filter,
                         EngineSet engines);

  /// Cancels every order of an account that holds an epoch, for cancel-on-disconnect. If the
  /// account has moved, the cancel waits for `login_timeout`, so that the new owner's fence
  /// precedes it. It then takes effect only at engines that the new owner has failed to fence.
  void cancel_all_orders(Account& account);
  void send_delayed_mass_cancels();

  void on_cancel_answered(Account& account, Order& order);
  void on_mass_cancel_answered(Account& account, OrderId order_id, bool is_stale);

 private:
  struct DelayedMassCancel {
    MonotonicTime send_time;
    MassCancelRequest request;
  };

  void reduce_order(Account& account, Order& order, Quantity quantity, CancelReason reason);
  void send_cancel(Account& account, Order& order, CancelReason reason);
  void confirm_mass_cancel(const Account& account, const ouch::MassCancel& request);
  void send_mass_cancel(Account& account, const MassCancelRequest& request, EngineSet engines);

  GatewayContext& context_;
  std::deque<DelayedMassCancel> delayed_mass_cancels_;  // Ordered by `send_time`.
};

}  // namespace kestrel::gateway
