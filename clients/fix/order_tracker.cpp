#include "fix/order_tracker.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "core/decimal.h"

namespace kestrel::fix {
namespace {

constexpr std::size_t kSliceSize = 512;
constexpr Duration kMaxClockSkew = 1min;
constexpr const char* kNotLive = "not_live_after_reconnect";
constexpr const char* kHistoryUnavailable = "history_unavailable";

/// OUCH timestamps have no date. Returns the last time up to `bound` that has `timestamp`.
WallTime find_latest_time(ouch::Timestamp timestamp, WallTime bound) {
  const WallTime time = std::chrono::floor<std::chrono::days>(bound) + Duration{timestamp};
  return time > bound ? time - 24h : time;
}

std::optional<WallTime> get_request_time(const OrderTerms& terms) {
  return terms.request_time == WallTime{} ? std::nullopt : std::optional{terms.request_time};
}

/// An ExecutionReport needs a symbol and a side, which OUCH's Executed lacks.
Message make_unknown_execution_news(const ouch::Executed& execution) {
  return make_news(
      "unknown_execution",
      fmt::format("UserRefNum {}, which this adapter did not enter, executed {} at {} "
                  "in match {}",
                  execution.order_id, execution.quantity,
                  format_price(static_cast<Price>(execution.price)), execution.match_number));
}

/// Another client of the account may have used the UserRefNum of `terms` on a later trading day.
bool is_same_order(const Order& order, const OrderTerms& terms, const ouch::EnterOrder& entry) {
  return order.symbol == trim_text(entry.symbol) && order.side == entry.side &&
         terms.price == static_cast<Price>(entry.price);
}

bool matches_filter(const Order& order, const Message& filter) {
  return get_field(filter, Tag::kSymbol, order.symbol) == order.symbol &&
         matches_side_filter(order.side, filter);
}

}  // namespace

bool OrderTracker::has_pending_work() const {
  return !events_.empty() || !store_.get_mass_cancel().report.empty();
}

void OrderTracker::process_slice() {
  if (MassCancel& mass_cancel = store_.get_mass_cancel(); !mass_cancel.report.empty()) {
    apply_mass_cancel_slice(mass_cancel);
    return;
  }
  const auto process_event = [this]<typename Fields>(Fields& fields) {
    if constexpr (std::is_same_v<Fields, std::unique_ptr<Reconciliation>>) {
      return reconcile_slice(*fields);
    } else {
      process_report(fields);
      return true;
    }
  };
  for (std::size_t count = 0; count < kSliceSize && !events_.empty(); ++count) {
    if (!std::visit(process_event, events_.front())) {
      return;
    }
    events_.pop_front();
  }
}

void OrderTracker::send_answer(Message message) { send_report(std::move(message), now_); }

void OrderTracker::update_order(Order& order) {
  event_time_ = now_;
  advance_pending_request(order);
  store_.save_order(order);
}

void OrderTracker::send_report(Message report, std::optional<WallTime> time) {
  if (report.at(Tag::kMsgType) == message_type::kExecutionReport &&
      !report.contains(Tag::kExecId)) {
    // FIX 4.4 reserves the ExecID 0 for Order Status.
    const bool is_status = report.at(Tag::kExecType) == format_enum(ExecType::kOrderStatus);
    report.emplace(Tag::kExecId, is_status ? "0" : store_.allocate_identifier());
  }
  if (time) {
    report.emplace(Tag::kTransactTime, format_timestamp(*time));
  }
  output_.send_report(report);
}

void OrderTracker::on_executed(const ouch::Executed& report) {
  if (recovery_ && report.is_restated) {
    recovery_->missed_executions.push_back(report);
  } else {
    receive_report(report);
  }
}

void OrderTracker::on_system_event(const ouch::SystemEvent& report) {
  is_market_closed_ = report.code == ouch::EventCode::kEndOfDay;
  if (report.code == ouch::EventCode::kStartOfDay) {
    store_.on_start_of_day();
  }
}

void OrderTracker::receive_report(Event report) {
  if (recovery_) {
    recovery_->live_reports.push_back(std::move(report));
  } else {
    events_.push_back(std::move(report));
  }
}

bool OrderTracker::has_day_ended(const Order& order) const {
  return is_market_closed_ || order.day_index < store_.get_day_index();
}

bool OrderTracker::adopt_into_current_day(Order& order) const {
  if (order.status != OrderStatus::kPendingNew && order.day_index < store_.get_day_index()) {
    return false;
  }
  order.day_index = store_.get_day_index();
  return true;
}

template <typename Report>
void OrderTracker::process_report(const Report& report) {
  std::optional<Order> order = store_.find_open_order(report.order_id);
  WallTime time_bound = now_ + kMaxClockSkew;
  if constexpr (std::is_same_v<Report, ouch::Executed>) {
    if (auto& cursor = store_.get_execution_cursor()) {
      ++cursor->at(to_underlying(get_engine_id(report.match_number)));
    }
    if (order && report.is_of_current_day && !adopt_into_current_day(*order)) {
      order.reset();
    }
    if (!order) {
      output_.send_report(make_unknown_execution_news(report));
    } else if (report.is_restated && has_day_ended(*order) && get_request_time(order->terms)) {
      // The login may have been away for days, but the order lived for one.
      time_bound = std::min(time_bound, order->terms.request_time + 24h - kMaxClockSkew);
    }
  }
  if (order) {
    event_time_ = find_latest_time(report.timestamp, time_bound);
    apply_report(*order, report);
    advance_pending_request(*order);
    store_.save_order(*order);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Accepted& /*report*/) {
  if (order.status == OrderStatus::kPendingNew) {
    // The order may have been sent just before a start of day.
    order.day_index = store_.get_day_index() + (store_.is_day_known() ? 0 : 1);
    order.status = OrderStatus::kNew;
    send_report(make_execution_report(order, ExecType::kNew), event_time_);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Replaced& report) {
  if (report.order_id == order.new_terms.order_id && !order.has_pending_reduction()) {
    confirm_replace(order, report.quantity, event_time_);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Canceled& report) {
  const char* reason_name = get_cancel_reason_name(report.reason);
  const bool completes_reduction = report.reason == CancelReason::kUser &&
                                   order.has_pending_reduction() &&
                                   order.executed_quantity >= order.new_terms.quantity;
  if (report.quantity < order.open_quantity || completes_reduction) {
    reduce_order(order, subtract_saturating(order.open_quantity, report.quantity), reason_name);
  } else {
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
  send_report(make_trade_report(order, report), event_time_);
}

void OrderTracker::apply_report(Order& order, const ouch::Rejected& report) {
  const OrderRejection rejection = convert_reject_reason(report.reason);
  if (report.order_id != order.terms.order_id) {
    reject_pending_request(order, {CancelRejectCode::kOther, rejection.text});
  } else if (order.status == OrderStatus::kPendingNew) {
    reject_order(order, rejection);
  }
}

/// The engine's own times were in the reports that were missed. An engine accepts a request only
/// shortly after it was sent.
void OrderTracker::confirm_order(Order& order, OrderId order_id) {
  if (order.status == OrderStatus::kPendingNew) {
    order.status = OrderStatus::kNew;
    send_report(make_execution_report(order, ExecType::kNew), get_request_time(order.terms));
  }
  if (order_id != order.terms.order_id) {
    confirm_replace(order, subtract_saturating(order.new_terms.quantity, order.executed_quantity),
                    get_request_time(order.new_terms));
  }
}

void OrderTracker::confirm_replace(Order& order, Quantity open_quantity,
                                   std::optional<WallTime> time) {
  const OrderTerms old_terms = std::exchange(order.terms, std::exchange(order.new_terms, {}));
  // FIX treats a replace below the executed quantity as one to that quantity.
  order.terms.quantity = std::max(order.terms.quantity, order.executed_quantity);
  order.set_open_quantity(open_quantity);
  send_report(make_execution_report(order, ExecType::kReplaced,
                                    {{Tag::kOrigClOrdId, old_terms.client_order_id}}),
              time);
}

/// A Cancel names an open quantity, so an execution in flight leaves the order above the OrderQty
/// of a pending reduction. That step is restated, and advance_pending_request cancels the rest.
void OrderTracker::reduce_order(Order& order, Quantity open_quantity, const std::string& text) {
  if (order.has_pending_reduction() &&
      open_quantity <= subtract_saturating(order.new_terms.quantity, order.executed_quantity)) {
    confirm_replace(order, open_quantity, event_time_);
    return;
  }
  order.terms.quantity = order.executed_quantity + open_quantity;
  order.set_open_quantity(open_quantity);
  send_report(make_restatement(order, text), event_time_);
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
  send_report(make_execution_report(order, static_cast<ExecType>(status), std::move(fields)),
              event_time_);
}

void OrderTracker::reject_order(Order& order, const OrderRejection& rejection) {
  order.open_quantity = 0;
  order.status = OrderStatus::kRejected;
  send_report(make_order_reject(order, rejection), event_time_.value_or(now_));
}

void OrderTracker::reject_pending_request(Order& order, const CancelRejection& rejection) {
  const bool is_cancel = order.has_pending_cancel();
  const OrderTerms terms = is_cancel ? order.terms : std::exchange(order.new_terms, {});
  const Message request{{Tag::kMsgType, is_cancel ? message_type::kOrderCancelRequest
                                                  : message_type::kOrderCancelReplaceRequest},
                        {Tag::kClOrdId, is_cancel ? std::exchange(order.cancel_client_order_id, {})
                                                  : terms.client_order_id},
                        {Tag::kOrigClOrdId, order.terms.client_order_id}};
  send_report(make_cancel_reject(request, terms.echoed_fields, order, rejection),
              event_time_.value_or(now_));
}

void OrderTracker::advance_pending_request(Order& order) {
  if (!order.is_open()) {  // OUCH answers no request for a closed order.
    while (order.has_pending_cancel() || order.has_pending_replace()) {
      reject_pending_request(order, {CancelRejectCode::kTooLate, "the order is closed"});
    }
    return;
  }
  if (order.has_pending_reduction() && order.status != OrderStatus::kPendingNew &&
      order.executed_quantity + order.open_quantity <= order.new_terms.quantity) {
    confirm_replace(order, order.open_quantity, event_time_);
  }
  if (const auto limit = order.get_open_quantity_limit(); limit && *limit < order.open_quantity) {
    output_.send_cancel(order.terms.order_id, *limit);
  }
}

void OrderTracker::apply_mass_cancel_slice(MassCancel& mass_cancel) {
  std::vector<Order> orders = store_.load_open_orders(mass_cancel.last_order_key, kSliceSize);
  for (Order& order : orders) {
    mass_cancel.last_order_key = order.key;
    if (matches_filter(order, mass_cancel.report)) {
      ++mass_cancel.order_count;
      order.is_mass_canceled = true;
      update_order(order);
    }
  }
  if (orders.size() < kSliceSize) {
    mass_cancel.report.emplace(Tag::kTotalAffectedOrders, std::to_string(mass_cancel.order_count));
    send_answer(std::exchange(mass_cancel, {}).report);
  }
}

// A new OUCH session restates executions and open orders, but no other report. The others are
// derived below from the difference to the stored orders. A FIX logon, an adapter restart and a
// gateway failover all use this path.

void OrderTracker::on_connection_closed(std::size_t gateway_index, std::string_view cause) {
  if (std::exchange(is_ready_, false)) {
    spdlog::warn("login {} lost gateway index {}: {}", store_.get_username(), gateway_index, cause);
  }
}

void OrderTracker::set_fence_cursor(const ouch::ExecutionCursor& cursor) {
  if (recovery_) {
    recovery_->reconciliation.cursor = cursor;
  }
}

void OrderTracker::on_order_resolved(const OrderResolution& resolution) {
  if (recovery_ && resolution.state == ResolvedState::kOpen) {
    auto& open_orders = recovery_->reconciliation.open_orders;
    open_orders.emplace_hint(open_orders.end(), resolution.order.order_id, resolution);
  }
}

void OrderTracker::on_account_ready(std::uint8_t /*account_index*/, RecoveryOutcome outcome) {
  is_ready_ = true;
  std::optional<Recovery> recovery = std::exchange(recovery_, std::nullopt);
  if (!recovery || outcome == RecoveryOutcome::kNotFenced) {
    return;
  }
  if (outcome == RecoveryOutcome::kHistoryUnavailable) {
    recovery->reconciliation.is_history_unavailable = true;
    spdlog::error("missed executions of login {} are no longer retained", store_.get_username());
    output_.send_report(make_news(kHistoryUnavailable,
                                  "executions may be missing; reconcile with the trade export"));
  }
  std::ranges::copy(recovery->missed_executions, std::back_inserter(events_));
  events_.emplace_back(std::make_unique<Reconciliation>(std::move(recovery->reconciliation)));
  std::ranges::move(recovery->live_reports, std::back_inserter(events_));
}

bool OrderTracker::reconcile_slice(Reconciliation& reconciliation) {
  event_time_.reset();
  std::vector<Order> orders = store_.load_open_orders(reconciliation.last_order_key, kSliceSize);
  for (Order& order : orders) {
    reconciliation.last_order_key = order.key;
    reconcile_order(order, reconciliation);
  }
  auto& unknown_orders = reconciliation.open_orders;
  std::size_t count = orders.size();
  for (; count < kSliceSize && !unknown_orders.empty(); ++count) {
    import_order(unknown_orders.extract(unknown_orders.begin()).mapped());
    reconciliation.last_order_key = INT64_MAX;  // Imported orders need no comparison.
  }
  // While executions are missing, the old cursor makes the next session report that again.
  const bool is_complete = count < kSliceSize;
  if (is_complete || !reconciliation.is_history_unavailable) {
    store_.get_execution_cursor() = reconciliation.cursor;
  }
  return is_complete;
}

void OrderTracker::reconcile_order(Order& order, Reconciliation& reconciliation) {
  auto& open_orders = reconciliation.open_orders;
  const auto find_entry = [&](const OrderTerms& terms) {
    const auto entry = open_orders.find(terms.order_id);
    const bool is_found =
        entry != open_orders.end() && is_same_order(order, terms, entry->second.order);
    return is_found ? entry : open_orders.end();
  };
  const Order stored_order = order;
  auto entry = find_entry(order.new_terms);
  if (entry == open_orders.end()) {
    entry = find_entry(order.terms);
  }
  if (entry != open_orders.end() && adopt_into_current_day(order)) {
    reconcile_open_order(order, entry->second);
    open_orders.erase(entry);
  } else {
    reconcile_closed_order(order, reconciliation.is_history_unavailable);
  }
  advance_pending_request(order);
  if (order != stored_order) {
    store_.save_order(order);
  }
}

void OrderTracker::reconcile_open_order(Order& order, const OrderResolution& resolution) {
  confirm_order(order, resolution.order.order_id);
  if (order.has_pending_replace() && !order.has_pending_reduction()) {
    reject_pending_request(order, {CancelRejectCode::kOther, kNotLive});
  }
  if (order.open_quantity != resolution.open_quantity ||
      order.executed_quantity != resolution.executed_quantity) {
    order.executed_quantity = resolution.executed_quantity;
    reduce_order(order, resolution.open_quantity, "quantity_changed");
  }
}

void OrderTracker::reconcile_closed_order(Order& order, bool is_history_unavailable) {
  if (is_history_unavailable) {
    close_order(order, OrderStatus::kDoneForDay, kHistoryUnavailable);  // It may have executed.
  } else if (order.status == OrderStatus::kPendingNew) {
    reject_order(order, {OrderRejectCode::kOther, kNotLive});
  } else if (order.has_pending_reduction() && order.executed_quantity >= order.new_terms.quantity) {
    confirm_replace(order, 0, get_request_time(order.new_terms));
  } else if (has_day_ended(order) && !order.has_pending_cancel() && !order.is_mass_canceled) {
    close_order(order, OrderStatus::kExpired, kNotLive);
  } else {
    close_order(order, OrderStatus::kCanceled, kNotLive);
  }
}

/// Stores an open order that this adapter did not enter, so that the client can cancel it.
void OrderTracker::import_order(const OrderResolution& resolution) {
  const ouch::EnterOrder& entry = resolution.order;
  Order order =
      store_.create_order(entry, make_terms(entry, fmt::format("OUCH-{}", entry.order_id)));
  order.executed_quantity = resolution.executed_quantity;
  order.set_open_quantity(resolution.open_quantity);
  store_.save_order(order);
  store_.save_request(order.terms.client_order_id, order.key);
  send_report(make_restatement(order, "unknown_order"), now_);
}

}  // namespace kestrel::fix
