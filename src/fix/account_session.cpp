#include "fix/account_session.h"

#include "wire/order_rename.h"

namespace kestrel::fix {
namespace {

constexpr Duration kEpochQueryInterval = 100ms;
constexpr Duration kCancelTimeout = 100ms;

}  // namespace

AccountSession::AccountSession(SessionContext& context, std::uint8_t index, AccountScope scope)
    : context_{context},
      client_{context.client},
      index_{index},
      id_{client_.get_grant(index).value().account_id},
      store_{context.adapter.database, context.username, context.adapter.now.wall, scope},
      tracker_{store_, context.adapter.now.wall, *this} {
  if (const auto& cursor = store_.get_execution_cursor()) {
    client_.set_execution_cursor(index_, *cursor);
  } else {
    client_.request_day_executions(index_);
  }
}

void AccountSession::on_session_start() {
  recovery_executed_quantities_.clear();
  tracker_.start_recovery(client_.get_grant(index_).value());
}

void AccountSession::on_session_resume() {
  for (const OrderId order_id : client_.get_orders(index_).list_unanswered_ids()) {
    if (const std::optional<Order> order = store_.find_open_order(order_id)) {
      const OrderTerms& terms = order_id == order->terms.order_id ? order->terms : order->new_terms;
      label_order(order_id, terms);
    }
  }
  for (const Order& order : store_.load_amended_orders()) {
    label_cancel(order, order.terms.order_id);
  }
}

/// The library repeats a pending Cancel, without its label, directly after the order's restatement.
/// For a deferred mass cancel, it also sends one for an order that it has not known.
void AccountSession::label_restated_order(OrderId order_id) {
  const ClientOrder* const live_order = client_.get_orders(index_).find_order(order_id);
  if (live_order != nullptr ? live_order->cancel_quantity >= live_order->open_quantity
                            : !has_deferred_mass_cancel_) {
    return;
  }
  const std::optional<Order> order = store_.find_open_order(order_id);
  if (order && (live_order != nullptr || tracker_.is_restated(*order, order_id))) {
    label_cancel(*order, order_id);
  }
}

void AccountSession::observe_report(const ouch::AccountQueryResponse& report) {
  is_day_requested_ = false;
  has_deferred_mass_cancel_ &= !report.execution_cursor;
  recovery_executed_quantities_.clear();
  tracker_.on_query_answer(report, context_.gateway_read_time);
}

void AccountSession::observe_report(const ouch::Accepted& report) {
  if (report.is_restated) {
    tracker_.on_restated_order(report);
    label_restated_order(report.order_id);
    changed_order_ids_.push_back(report.order_id);
    recovery_executed_quantities_[report.order_id] += report.executed_quantity;
  } else {
    is_epoch_query_due_ = true;
  }
}

void AccountSession::observe_report(const ouch::Executed& report) {
  if (report.is_restated) {
    return;
  }
  if (!tracker_.is_ready()) {
    recovery_executed_quantities_[report.order_id] += report.quantity;
  }
  changed_order_ids_.push_back(report.order_id);
}

void AccountSession::update_overdue_cancels(MonotonicTime now) {
  const auto is_pending = [&](OrderId order_id) {
    const ClientOrder* const live_order = client_.get_orders(index_).find_order(order_id);
    return live_order != nullptr && live_order->has_pending_reduction();
  };
  for (; !recent_cancels_.empty(); recent_cancels_.pop_front()) {
    if (const auto [order_id, deadline] = recent_cancels_.front(); is_pending(order_id)) {
      if (now < deadline) {
        break;
      }
      overdue_cancel_ids_.insert(order_id);
    }
  }
  while (has_overdue_cancel() && !is_pending(*overdue_cancel_ids_.begin())) {
    overdue_cancel_ids_.erase(overdue_cancel_ids_.begin());
  }
}

void AccountSession::on_poll() {
  const MonotonicTime now = context_.adapter.now.monotonic;
  // The tracker applies an earlier connection's filters only once every engine has answered.
  if (std::exchange(is_first_poll_, false) && !client_.is_account_ready(index_)) {
    for (const Message& filter : store_.get_import_filters()) {
      submit_mass_cancel(filter, OrderId{});
    }
  }
  tracker_.repeat_cancels(std::exchange(changed_order_ids_, {}));
  update_overdue_cancels(now);
  if (tracker_.is_awaiting_day() && !is_day_requested_) {
    is_day_requested_ = client_.query_balance(index_).has_value();
  }
  // After a close, the answer would make the next start of day overtake the last reports.
  if (is_epoch_query_due_ && !is_market_closed_ && now >= epoch_query_time_ &&
      client_.query_balance(index_)) {
    is_epoch_query_due_ = false;
    epoch_query_time_ = now + kEpochQueryInterval;
  }
}

MonotonicTime AccountSession::get_poll_deadline() const {
  if (!tracker_.is_current()) {
    return context_.adapter.now.monotonic;
  }
  return std::min(
      is_epoch_query_due_ && !is_market_closed_ ? epoch_query_time_ : MonotonicTime::max(),
      recent_cancels_.empty() ? MonotonicTime::max() : recent_cancels_.front().second);
}

void AccountSession::label_order(OrderId order_id, const OrderTerms& terms) {
  client_.label_request({false, index_, order_id, make_label_text(terms.client_order_id)});
}

void AccountSession::label_cancel(const Order& order, OrderId order_id) {
  if (order.has_pending_cancel()) {
    client_.label_request({true, index_, order_id, make_label_text(order.cancel_client_order_id)});
  } else if (order.has_pending_reduction() && !order.is_mass_canceled) {
    client_.label_request({true, index_, order_id, make_label_text(order.new_terms.client_order_id),
                           order.new_terms.quantity});
  }
}

OrderId AccountSession::submit_mass_cancel(const Message& filter, OrderId order_id) {
  const Symbol symbol = pad_text<Symbol>(get_field(filter, Tag::kSymbol)).value();
  OrderId last_order_id{};
  const auto submit_request = [&](std::optional<Side> side) {
    // During a recovery, the library uses no id and cancels each order as it is restated.
    const auto result = client_.cancel_orders(
        {.order_id = order_id, .symbol = symbol, .account_index = index_, .side_filter = side});
    has_deferred_mass_cancel_ |= result == OrderId{};
    if (result.value_or(OrderId{}) != OrderId{}) {
      last_order_id = *result;
      store_.use_order_id(last_order_id);
      order_id = store_.get_next_order_id();
    }
  };
  if (!filter.contains(Tag::kSide)) {
    submit_request(std::nullopt);
    return last_order_id;
  }
  for (const Side side : {Side::kBuy, Side::kSell, Side::kSellShort, Side::kSellShortExempt}) {
    if (matches_side_filter(side, filter)) {
      submit_request(side);
    }
  }
  return last_order_id;
}

Quantity AccountSession::get_executed_quantity(const ClientOrder& order) const {
  const auto entry = recovery_executed_quantities_.find(order.terms.order_id);
  return std::max(order.executed_quantity,
                  entry == recovery_executed_quantities_.end() ? 0 : entry->second);
}

/// The library's orders are those of the book.
const ClientOrder* AccountSession::find_live_order(const Order& order,
                                                   const OrderTerms& terms) const {
  const ClientOrder* const live_order = client_.get_orders(index_).find_order(terms.order_id);
  return live_order != nullptr &&
                 order.matches_entry(terms, live_order->terms, live_order->order_reference)
             ? live_order
             : nullptr;
}

bool AccountSession::is_order_closing(const Order& order) const {
  const ClientOrder* const live_order = find_live_order(order, order.terms);
  return live_order != nullptr ? live_order->cancel_quantity == 0 : tracker_.is_ready();
}

void AccountSession::send_rename(const Order& order) {
  const ClientOrder* const live_order = find_live_order(order, order.terms);
  if (live_order != nullptr && tracker_.is_ready() && !order.is_mass_canceled) {
    label_cancel(order, order.terms.order_id);
    std::ignore = client_.send_untracked(
        ouch::ModifyOrder{order.terms.order_id, live_order->terms.side, kRenameQuantity, index_});
  }
}

/// The library keeps a cancel pending across failovers.
void AccountSession::send_cancel(const Order& order, Quantity open_quantity) {
  for (const OrderTerms* terms : {&order.terms, &order.new_terms}) {
    const ClientOrder* const live_order = find_live_order(order, *terms);
    if (live_order == nullptr) {
      continue;
    }
    recent_cancels_.emplace_back(terms->order_id, context_.adapter.now.monotonic + kCancelTimeout);
    if (order.has_pending_reduction()) {  // The stored order may lack executions.
      open_quantity = std::min(
          open_quantity,
          subtract_saturating(order.new_terms.quantity, get_executed_quantity(*live_order)));
    }
    if (open_quantity < std::min(live_order->cancel_quantity, live_order->open_quantity)) {
      label_cancel(order, terms->order_id);
      // It refuses only if the session has stopped.
      std::ignore = client_.cancel_order({terms->order_id, open_quantity, index_});
    }
  }
}

/// For a login with several accounts, whatever concerns an order or a trade names its account. A
/// refusal without an order only echoes the request.
void AccountSession::send_report(const Message& report) {
  KESTREL_ASSERT(context_.engine, "login {} has a report without a FIX session", context_.username);
  if (client_.get_account_count() == 1) {
    return context_.engine->send_report(report);
  }
  Message named_report = report;
  const std::string& type = report.at(Tag::kMsgType);
  if (type == message_type::kNews) {
    named_report[Tag::kText] += fmt::format(" (account {})", id_);
  } else if (report.contains(Tag::kOrdStatus) &&
             (report.at(Tag::kOrderId) != kNoOrderId || report.contains(Tag::kExecRefId))) {
    named_report[Tag::kAccount] = format_enum(id_);
  }
  context_.engine->send_report(named_report);
}

}  // namespace kestrel::fix
