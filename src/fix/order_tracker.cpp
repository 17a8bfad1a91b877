#include "fix/order_tracker.h"

#include <algorithm>
#include <utility>

#include "core/decimal.h"

#include "wire/expiry_checksum.h"
#include "wire/ouch.h"

namespace kestrel::fix {
namespace {

constexpr Duration kMaxGatewayClockSkew = 1min;

/// An ExecutionReport needs the order's terms, which OUCH's Executed lacks.
Message make_unknown_execution_news(const ouch::Executed& execution) {
  std::string text =
      fmt::format("UserRefNum {}, which this adapter has not stored, executed {} at {} in match {}",
                  execution.order_id, execution.quantity,
                  format_price(static_cast<Price>(execution.price)), execution.match_number);
  if (execution.order_side && execution.order_symbol) {
    text += fmt::format(", as a {} of {}", is_buy(*execution.order_side) ? "buy" : "sell",
                        trim_text(*execution.order_symbol));
  }
  return make_news("unknown_execution", text);
}

}  // namespace

void OrderTracker::process_slice(std::size_t slice_size) {
  slice_size_ = slice_size;
  if (MassCancel& mass_cancel = store_.get_mass_cancel(); !mass_cancel.report.empty()) {
    apply_mass_cancel_slice(mass_cancel);
    return;
  }
  constexpr std::size_t kEventsPerStatus = 4;
  for (status_budget_ = (slice_size_ + kEventsPerStatus - 1) / kEventsPerStatus;
       status_budget_ > 0 && !delayed_statuses_.empty(); delayed_statuses_.pop_front()) {
    send_status(delayed_statuses_.front());
  }
  for (std::size_t count = 0; count < slice_size_ && !events_.empty();) {
    count += std::holds_alternative<ouch::TradingStatus>(events_.front()) ? 0 : 1;
    if (!std::visit([this](const auto& event) { return process_event(event); }, events_.front())) {
      return;
    }
    events_.pop_front();
  }
  if (is_current()) {
    store_.get_import_filters().clear();
  }
}

void OrderTracker::send_answer(Message message) { send_report(std::move(message), now_); }

void OrderTracker::update_order(Order& order) {
  event_time_ = now_;
  // The library sends a cancel only in a recovered session, or for an order that is restated.
  if (const OrderId order_id = order.terms.order_id;
      !is_ready_ && !(recovery_ && recovery_->reconciliation.open_orders.contains(order_id))) {
    const std::optional<Order> stored = store_.find_order(order.key);
    if (stored && !stored->get_open_quantity_limit() && !stored->has_pending_replace()) {
      unsent_cancel_ids_.insert(order_id);
    }
  }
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
  if (time && report.at(Tag::kMsgType) != message_type::kBusinessMessageReject) {
    report.emplace(Tag::kTransactTime, format_timestamp(*time));
  }
  output_.send_report(report);
}

void OrderTracker::stop_reports() {
  are_reports_stopped_ = true;
  for (const Event& event : events_) {
    if (const auto* const report = std::get_if<ouch::Canceled>(&event)) {
      save_confirmed_cancel(*report);
    }
  }
}

void OrderTracker::on_canceled(const ouch::Canceled& report) {
  are_reports_stopped_ ? save_confirmed_cancel(report) : receive_report(report);
}

void OrderTracker::save_confirmed_cancel(const ouch::Canceled& report) {
  if (report.reason != CancelReason::kUser) {
    return;
  }
  if (const auto order = store_.find_open_order(report.order_id);
      order && order->get_open_quantity_limit()) {
    store_.save_confirmed_cancel(order->key);
  }
}

void OrderTracker::on_executed(const ouch::Executed& report) {
  if (recovery_ && report.is_restated) {
    recovery_->reconciliation.missed_executions.emplace_back(report);
  } else {
    receive_report(report);
  }
}

void OrderTracker::on_trade_broken(const ouch::BrokenTrade& report) {
  if (recovery_ && report.is_restated) {
    recovery_->reconciliation.missed_executions.emplace_back(report);
  } else {
    receive_report(report);
  }
}

void OrderTracker::on_system_event(const ouch::SystemEvent& report) {
  if (recovery_) {  // The end marker will have the day.
    recovery_->reconciliation.is_market_closed = report.code == ouch::EventCode::kEndOfDay;
    recovery_->reconciliation.day_start_count +=
        report.code == ouch::EventCode::kStartOfDay ? 1 : 0;
    return;
  }
  if (report.code == ouch::EventCode::kStartOfDay) {
    is_awaiting_day_ = true;
  }
  events_.emplace_back(report);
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

template <typename Report>
bool OrderTracker::process_event(const Report& report) {
  if (std::optional<Order> order = store_.find_open_order(report.order_id)) {
    event_time_ = find_latest_time(report.timestamp, now_ + kMaxGatewayClockSkew);
    apply_report(*order, report);
    advance_pending_request(*order);
    store_.save_order(*order);
  }
  return true;
}

bool OrderTracker::process_event(const ouch::Rejected& report) {
  if (symbol_check_id_ != OrderId{} && report.order_id == symbol_check_id_) {
    answer_mass_cancel(report.reason == RejectReason::kUnknownSymbol);
    return true;
  }
  return process_event<ouch::Rejected>(report);
}

bool OrderTracker::process_event(const ouch::MassCancelResponse& report) {
  if (symbol_check_id_ != OrderId{} && report.order_id == symbol_check_id_) {
    answer_mass_cancel(/*is_symbol_unknown=*/false);
  }
  return true;
}

bool OrderTracker::process_event(const ouch::Executed& report) {
  process_execution(store_.find_open_order(report.order_id), report);
  return true;
}

// The engine does not reinstate the order, and its Replace still counts the broken quantity.
bool OrderTracker::process_event(const ouch::BrokenTrade& report) {
  count_execution(report.match_number);
  const std::optional<Order> order =
      store_.find_executed_order(format_execution_id(report.match_number, report.sided_liquidity));
  const bool has_date = !report.is_restated;
  send_report(make_trade_cancel(order, report),
              has_date
                  ? std::optional{find_latest_time(report.timestamp, now_ + kMaxGatewayClockSkew)}
                  : std::nullopt);
  return true;
}

bool OrderTracker::process_event(const ouch::SystemEvent& report) {
  is_market_closed_ = report.code == ouch::EventCode::kEndOfDay;
  if (report.code == ouch::EventCode::kStartOfDay) {
    store_.on_start_of_day();
  }
  return true;
}

bool OrderTracker::process_event(const ouch::TradingStatus& report) {
  status_budget_ > 0 ? send_status(report) : delayed_statuses_.push_back(report);
  return true;
}

void OrderTracker::send_status(const ouch::TradingStatus& status) {
  --status_budget_;
  store_.set_symbol_suspended(std::string{trim_text(status.symbol)},
                              status.state != ouch::TradingState::kTrading);
  send_report(make_security_status(status),
              find_latest_time(status.timestamp, now_ + kMaxGatewayClockSkew));
}

bool OrderTracker::process_event(const DayNumber& day) {
  store_.set_trading_day(day.trading_day, std::nullopt,
                         {.generation = store_.get_generation(), .start_time = day.start.time});
  day_start_ = day.start;
  --barrier_count_;
  return true;
}

void OrderTracker::count_execution(MatchNumber match_number) {
  if (auto& cursor = store_.get_execution_cursor()) {
    ++cursor->at(to_underlying(get_engine_id(match_number)));
  }
}

void OrderTracker::process_execution(std::optional<Order> order, const ouch::Executed& report) {
  count_execution(report.match_number);
  if (!order) {
    output_.send_report(make_unknown_execution_news(report));
    return;
  }
  WallTime time_bound = now_ + kMaxGatewayClockSkew;
  if (report.execution_time != 0) {
    time_bound = WallTime{Duration{report.execution_time}};
  } else if (report.is_restated && has_day_ended(*order) && order->terms.get_request_time()) {
    // The login may have been away for days, but the order lived for one.
    time_bound = std::min(time_bound, order->terms.request_time + 24h - kMaxGatewayClockSkew);
  }
  event_time_ = find_latest_time(report.timestamp, time_bound);
  apply_report(*order, report);
  advance_pending_request(*order);
  store_.save_order(*order);
}

void OrderTracker::apply_report(Order& order, const ouch::Accepted& report) {
  store_.record_accepted_order_id(report.order_id);
  if (order.status == OrderStatus::kPendingNew) {
    store_.assign_current_day(order);  // It may have been sent just before a start of day.
    order.status = OrderStatus::kNew;
    send_report(make_execution_report(order, ExecType::kNew), event_time_);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Replaced& report) {
  store_.record_accepted_order_id(report.order_id);
  if (report.order_id == order.new_terms.order_id && !order.has_pending_reduction()) {
    confirm_replace(order, report.quantity, event_time_);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Canceled& report) {
  // No request has asked for such a Cancel: this adapter or its client library has sent it.
  const std::optional<Quantity> limit = order.get_open_quantity_limit();
  const bool is_disconnect_cancel =
      report.reason == CancelReason::kUser &&
      (!limit || (*limit > 0 && report.quantity >= order.open_quantity));
  const bool is_collared = report.reason == CancelReason::kReservePrice && order.terms.is_market();
  const char* reason_name =
      is_collared ? "market_collar"
                  : ouch::get_cancel_reason_name(is_disconnect_cancel ? CancelReason::kSystem
                                                                      : report.reason);
  const bool completes_reduction = report.reason == CancelReason::kUser &&
                                   order.has_pending_reduction() &&
                                   order.executed_quantity >= order.new_terms.quantity;
  if (report.quantity < order.open_quantity || completes_reduction) {
    reduce_order(order, subtract_saturating(order.open_quantity, report.quantity), reason_name,
                 report.reason == CancelReason::kUser);
  } else {
    const bool is_expired = report.reason == CancelReason::kExpired;
    close_order(order, is_expired ? OrderStatus::kExpired : OrderStatus::kCanceled, reason_name);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Modified& /*report*/) {
  if (renamed_keys_.erase(order.key) > 0 && order.has_pending_rename()) {
    order.new_terms.quantity = order.executed_quantity + order.open_quantity;
    confirm_replace(order, order.open_quantity, event_time_);
  }
}

void OrderTracker::apply_report(Order& order, const ouch::Executed& report) {
  confirm_order(order, report.order_id);
  order.executed_quantity += report.quantity;
  order.reported_quantity += report.quantity;
  order.reported_notional += compute_notional(static_cast<Price>(report.price), report.quantity);
  order.set_open_quantity(subtract_saturating(order.open_quantity, report.quantity));
  store_.save_execution(format_execution_id(report.match_number, report.get_sided_liquidity()),
                        order.key);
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
    send_report(make_execution_report(order, ExecType::kNew), order.terms.get_request_time());
  }
  if (order_id != order.terms.order_id) {
    confirm_replace(order, subtract_saturating(order.new_terms.quantity, order.executed_quantity),
                    order.new_terms.get_request_time());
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
void OrderTracker::reduce_order(Order& order, Quantity open_quantity, const std::string& text,
                                bool is_requested) {
  if (is_requested && order.has_pending_reduction() &&
      open_quantity <= subtract_saturating(order.new_terms.quantity, order.executed_quantity)) {
    confirm_replace(order, open_quantity, event_time_);
    return;
  }
  order.terms.quantity = order.executed_quantity + open_quantity;
  order.set_open_quantity(open_quantity);
  send_report(make_restatement(order, text), event_time_);
}

void OrderTracker::close_order(Order& order, OrderStatus status, const std::string& text,
                               std::string request_id) {
  order.open_quantity = 0;
  order.status = status;
  if (status == OrderStatus::kExpired) {
    store_.get_expiry_checksum() += compute_expiry_term(order.trading_day, order.terms.order_id);
  }
  Message fields{{Tag::kText, text}};
  if (status == OrderStatus::kCanceled && order.has_pending_cancel()) {
    request_id = std::exchange(order.cancel_client_order_id, {});
  }
  if (!request_id.empty()) {
    fields.emplace(Tag::kClOrdId, std::move(request_id));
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
    renamed_keys_.erase(order.key);
    while (order.has_pending_cancel() || order.has_pending_replace()) {
      reject_pending_request(order, {CancelRejectCode::kTooLate, "the order is closed"});
    }
    return;
  }
  if (order.has_pending_rename() && order.status != OrderStatus::kPendingNew &&
      renamed_keys_.insert(order.key).second) {
    output_.send_rename(order);
  }
  if (const auto limit = order.get_open_quantity_limit(); limit && *limit < order.open_quantity) {
    output_.send_cancel(order, *limit);
  }
}

void OrderTracker::apply_mass_cancel_slice(MassCancel& mass_cancel) {
  std::vector<Order> orders = store_.load_open_orders(mass_cancel.last_order_key, slice_size_);
  for (Order& order : orders) {
    mass_cancel.last_order_key = order.key;
    if (matches_filter(order, mass_cancel.report)) {
      ++mass_cancel.order_count;
      order.is_mass_canceled = true;
      update_order(order);
    }
  }
  if (orders.size() < slice_size_) {
    Message filter;
    copy_fields(mass_cancel.report, {Tag::kSymbol, Tag::kSide}, filter);
    if (auto& filters = store_.get_import_filters();
        !is_current() && std::ranges::count(filters, filter) == 0) {
      filters.push_back(std::move(filter));
    }
    MassCancel applied = std::exchange(mass_cancel, {});
    applied.report.emplace(Tag::kTotalAffectedOrders, std::to_string(applied.order_count));
    if (applied.order_count == 0 && applied.report.contains(Tag::kSymbol)) {
      store_.push_unanswered_mass_cancel(applied);
    } else {
      send_answer(std::move(applied.report));
    }
  }
}

std::optional<Message> OrderTracker::find_symbol_check() {
  if (!is_current() || symbol_check_id_ != OrderId{}) {
    return std::nullopt;
  }
  while (std::optional<MassCancel> mass_cancel = store_.find_unanswered_mass_cancel()) {
    if (!store_.has_open_order(mass_cancel->report.at(Tag::kSymbol), mass_cancel->last_order_key)) {
      return std::move(mass_cancel->report);
    }
    answer_mass_cancel(/*is_symbol_unknown=*/false);  // A repeat could cancel that later order.
  }
  return std::nullopt;
}

void OrderTracker::answer_mass_cancel(bool is_symbol_unknown) {
  symbol_check_id_ = {};
  if (const std::optional<MassCancel> mass_cancel = store_.find_unanswered_mass_cancel()) {
    store_.pop_unanswered_mass_cancel();
    const MassCancelRejection rejection{MassCancelRejectCode::kInvalidSecurity,
                                        convert_reject_reason(RejectReason::kUnknownSymbol).text};
    send_answer(is_symbol_unknown ? convert_to_reject(mass_cancel->report, rejection)
                                  : mass_cancel->report);
  }
}

}  // namespace kestrel::fix
