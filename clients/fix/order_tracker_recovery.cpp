#include <spdlog/spdlog.h>

#include "fix/order_tracker.h"

// A new OUCH session restates executions and open orders, but no other report. The others are
// derived here from the difference to the stored orders. A FIX logon, an adapter restart and a
// gateway failover all use this path.

namespace kestrel::fix {
namespace {

constexpr const char* kNotLive = "not_live_after_reconnect";
constexpr const char* kHistoryUnavailable = "history_unavailable";

}  // namespace

void OrderTracker::on_connection_closed(std::size_t gateway_index, std::string_view cause) {
  if (std::exchange(is_ready_, false)) {
    spdlog::warn("login {} lost gateway index {}: {}", store_.get_username(), gateway_index, cause);
  }
}

void OrderTracker::on_order_resolved(const OrderResolution& resolution) {
  if (recovery_ && resolution.state == ResolvedState::kOpen) {
    recovery_->open_orders.emplace(resolution.order.order_id, resolution);
  }
}

void OrderTracker::on_account_ready(std::uint8_t /*account_index*/, RecoveryOutcome outcome) {
  is_ready_ = true;
  std::optional<Recovery> recovery = std::exchange(recovery_, std::nullopt);
  if (!recovery || outcome == RecoveryOutcome::kNotFenced) {
    return;
  }
  if (outcome == RecoveryOutcome::kHistoryUnavailable) {
    spdlog::error("missed executions of login {} are no longer retained", store_.get_username());
    send_message(make_news(kHistoryUnavailable,
                           "executions may be missing; reconcile with the trade export"));
  }
  for (const Report& report : recovery->missed_executions) {
    process_report(report);
  }
  reconcile_orders(recovery->open_orders, outcome);
  for (const Report& report : recovery->live_reports) {
    process_report(report);
  }
}

void OrderTracker::reconcile_orders(OpenOrders& open_orders, RecoveryOutcome outcome) {
  for (Order& order : store_.load_open_orders()) {
    const bool is_replaced = open_orders.contains(order.new_terms.order_id);
    const OrderId order_id = is_replaced ? order.new_terms.order_id : order.terms.order_id;
    if (const auto entry = open_orders.extract(order_id)) {
      reconcile_open_order(order, entry.mapped());
    } else {
      reconcile_closed_order(order, outcome);
    }
    finish_update(order);
  }
  for (const auto& [order_id, resolution] : open_orders) {
    import_order(resolution);
  }
}

void OrderTracker::reconcile_open_order(Order& order, const OrderResolution& resolution) {
  confirm_order(order, resolution.order.order_id);
  if (order.has_pending_replace()) {
    reject_pending_request(order, {CancelRejectCode::kOther, kNotLive});
  }
  if (order.open_quantity != resolution.open_quantity ||
      order.executed_quantity != resolution.executed_quantity) {
    order.executed_quantity = resolution.executed_quantity;
    order.set_open_quantity(resolution.open_quantity);
    send_message(make_restatement(order, "quantity_changed"));
  }
}

void OrderTracker::reconcile_closed_order(Order& order, RecoveryOutcome outcome) {
  if (outcome == RecoveryOutcome::kHistoryUnavailable) {
    close_order(order, OrderStatus::kDoneForDay, kHistoryUnavailable);  // It may have executed.
  } else if (order.status == OrderStatus::kPendingNew) {
    reject_order(order, {OrderRejectCode::kOther, kNotLive});
  } else {
    close_order(order, OrderStatus::kCanceled, kNotLive);
  }
}

/// Stores an open order that this adapter did not enter, so that the client can cancel it.
void OrderTracker::import_order(const OrderResolution& resolution) {
  Order order = make_order(resolution.order, fmt::format("OUCH-{}", resolution.order.order_id));
  order.executed_quantity = resolution.executed_quantity;
  order.set_open_quantity(resolution.open_quantity);
  store_.save_order(order);
  store_.save_request(order, order.terms.client_order_id, order.chain_id);
  send_message(make_restatement(order, "unknown_order"));
}

}  // namespace kestrel::fix
