#include "fix/order_tracker.h"

#include <algorithm>

#include "core/decimal.h"

namespace kestrel::fix {
namespace {

Quantity subtract_saturating(Quantity left, Quantity right) { return left - std::min(left, right); }

/// An ExecutionReport needs a symbol and a side, which OUCH's Executed lacks.
Message make_unknown_execution_news(const ouch::Executed& execution) {
  return make_news(
      "unknown_execution",
      fmt::format("UserRefNum {}, which this adapter did not enter, executed {} at {} "
                  "in match {}",
                  execution.order_id, execution.quantity,
                  format_price(static_cast<Price>(execution.price)), execution.match_number));
}

}  // namespace

void OrderTracker::send_message(Message message) {
  if (message.at(Tag::kMsgType) == message_type::kExecutionReport &&
      !message.contains(Tag::kExecId)) {
    message.emplace(Tag::kExecId, std::to_string(store_.allocate_report_number()));
    message.emplace(Tag::kTransactTime, format_timestamp(now_));
  }
  sink_(message);
}

void OrderTracker::on_executed(const ouch::Executed& report) {
  if (recovery_ && report.is_restated) {
    recovery_->missed_executions.emplace_back(report);
  } else {
    receive_report(report);
  }
}

void OrderTracker::receive_report(const Report& report) {
  if (recovery_) {
    recovery_->live_reports.push_back(report);
  } else {
    process_report(report);
  }
}

void OrderTracker::process_report(const Report& report) {
  const OrderId order_id = std::visit([](const auto& fields) { return fields.order_id; }, report);
  if (std::optional<Order> order = store_.find_order(order_id)) {
    std::visit([&](const auto& fields) { apply_report(*order, fields); }, report);
    finish_update(*order);
  } else if (const auto* execution = std::get_if<ouch::Executed>(&report)) {
    send_message(make_unknown_execution_news(*execution));
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Accepted& report) {
  confirm_order(order, report.order_id);
}

void OrderTracker::apply_report(Order& order, const ouch::Replaced& report) {
  if (report.order_id == order.new_terms.order_id) {
    confirm_replace(order, report.quantity);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Canceled& report) {
  const char* reason_name = get_cancel_reason_name(report.reason);
  if (report.quantity < order.open_quantity) {
    order.set_open_quantity(order.open_quantity - report.quantity);
    send_message(make_restatement(order, reason_name));
  } else if (order.is_open()) {
    const bool is_expired = report.reason == CancelReason::kExpired;
    close_order(order, is_expired ? OrderStatus::kExpired : OrderStatus::kCanceled, reason_name);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Executed& report) {
  confirm_order(order, report.order_id);
  order.executed_quantity += report.quantity;
  order.reported_quantity += report.quantity;
  order.reported_notional += compute_notional(static_cast<Price>(report.price), report.quantity);
  order.set_open_quantity(subtract_saturating(order.open_quantity, report.quantity));
  send_message(make_trade_report(order, report, now_));
}

void OrderTracker::apply_report(Order& order, const ouch::Rejected& report) {
  const OrderRejection rejection = convert_reject_reason(report.reason);
  if (report.order_id == order.new_terms.order_id) {
    reject_pending_request(order, {CancelRejectCode::kOther, rejection.text});
  } else if (order.status == OrderStatus::kPendingNew) {
    reject_order(order, rejection);
  }
}

void OrderTracker::confirm_order(Order& order, OrderId order_id) {
  if (order.status == OrderStatus::kPendingNew) {
    order.status = OrderStatus::kNew;
    send_message(make_execution_report(order, ExecType::kNew));
  }
  if (order_id == order.new_terms.order_id) {
    confirm_replace(order, subtract_saturating(order.new_terms.quantity, order.executed_quantity));
  }
}

void OrderTracker::confirm_replace(Order& order, Quantity open_quantity) {
  const OrderTerms old_terms = std::exchange(order.terms, std::exchange(order.new_terms, {}));
  order.set_open_quantity(open_quantity);
  send_message(make_execution_report(order, ExecType::kReplaced,
                                     {{Tag::kOrigClOrdId, old_terms.client_order_id}}));
}

void OrderTracker::close_order(Order& order, OrderStatus status, const std::string& text) {
  order.open_quantity = 0;
  order.status = status;
  Message fields{{Tag::kText, text}};
  if (status == OrderStatus::kCanceled && order.has_pending_cancel()) {
    fields.emplace(Tag::kClOrdId, std::exchange(order.cancel_client_order_id, {}));
    fields.emplace(Tag::kOrigClOrdId, order.terms.client_order_id);
  }
  // Canceled, Expired and DoneForDay have the same value in both enumerations.
  send_message(make_execution_report(order, static_cast<ExecType>(status), std::move(fields)));
}

void OrderTracker::reject_order(Order& order, const OrderRejection& rejection) {
  order.open_quantity = 0;
  order.status = OrderStatus::kRejected;
  send_message(make_order_reject(order, rejection));
}

void OrderTracker::reject_pending_request(Order& order, const CancelRejection& rejection) {
  Message request{{Tag::kOrigClOrdId, order.terms.client_order_id}};
  if (order.has_pending_cancel()) {
    request.emplace(Tag::kMsgType, message_type::kOrderCancelRequest);
    request.emplace(Tag::kClOrdId, std::exchange(order.cancel_client_order_id, {}));
  } else {
    request.emplace(Tag::kMsgType, message_type::kOrderCancelReplaceRequest);
    request.emplace(Tag::kClOrdId, std::exchange(order.new_terms, {}).client_order_id);
  }
  send_message(make_cancel_reject(request, order, rejection));
}

void OrderTracker::finish_update(Order& order) {
  if (!order.is_open() && (order.has_pending_cancel() || order.has_pending_replace())) {
    reject_pending_request(order, {CancelRejectCode::kTooLate, "the order is closed"});
  }
  store_.save_order(order);
}

}  // namespace kestrel::fix
