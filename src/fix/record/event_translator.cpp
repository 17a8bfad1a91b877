#include "fix/record/event_translator.h"

#include "client/execution_attribution.h"
#include "fix/reports.h"

namespace kestrel::fix {
namespace {

using Type = RecordedEvent::Type;

constexpr int kMaxDeletedRowCount = 512;

std::uint64_t make_key(AccountId account_id, OrderId order_id) {
  return std::uint64_t{to_underlying(account_id)} << 32 | to_underlying(order_id);
}

Message execute_order(const RecordedEvent& event, Order& order) {
  order.executed_quantity = event.executed_quantity;
  order.reported_quantity += event.terms.quantity;
  order.reported_notional += compute_notional(event.execution_price, event.terms.quantity);
  order.set_open_quantity(event.open_quantity);
  ouch::Executed execution{.quantity = event.terms.quantity,
                           .price = to_underlying(event.execution_price),
                           .match_number = event.match_number};
  execution.set_sided_liquidity(event.sided_liquidity);
  return make_trade_report(order, execution);
}

/// Returns whether `event` brings the order within the OrderQty of its labeled reduction. An
/// execution that overtakes the first Cancel leaves it above, as in OrderTracker::reduce_order.
bool completes_reduction(const RecordedEvent& event, const Order& order) {
  const OrderTerms& target = order.new_terms;
  return target.quantity != 0 && target.client_order_id != order.terms.client_order_id &&
         (event.reason == "user" || event.type == Type::kModified) &&
         (event.open_quantity == 0
              ? event.executed_quantity >= target.quantity
              : event.executed_quantity + event.open_quantity <= target.quantity);
}

/// The adapter repeats an unanswered rename after a failover.
bool is_repeated_rename(const RecordedEvent& event, const Order& order) {
  return event.type == Type::kModified && order.new_terms.quantity != 0 &&
         order.new_terms.client_order_id == order.terms.client_order_id &&
         event.open_quantity == order.open_quantity && event.side == order.side;
}

/// `label` is the ClOrdID of the cancel request that has caused `event`, if that is known.
Message reduce_order(const RecordedEvent& event, const std::string& label, Order& order) {
  const bool is_replace = completes_reduction(event, order);
  const std::string request_id =
      is_replace ? std::exchange(order.new_terms, {}).client_order_id : label;
  const bool has_request = !request_id.empty() && request_id != order.terms.client_order_id &&
                           (event.reason == "user" || event.type == Type::kModified);
  Message fields{{Tag::kText, event.reason}};
  if (has_request) {
    fields.insert({{Tag::kClOrdId, request_id}, {Tag::kOrigClOrdId, order.terms.client_order_id}});
  }
  order.side = event.side;
  if (event.open_quantity == 0 && !is_replace) {
    order.open_quantity = 0;
    order.status = event.reason == "expired" ? OrderStatus::kExpired : OrderStatus::kCanceled;
    return make_execution_report(order, static_cast<ExecType>(order.status), std::move(fields));
  }
  order.terms.quantity = event.executed_quantity + event.open_quantity;
  order.set_open_quantity(event.open_quantity);
  if (!has_request) {
    return make_restatement(order, event.type == Type::kModified ? "modified" : event.reason);
  }
  order.terms.client_order_id = request_id;
  return make_execution_report(order, ExecType::kReplaced, std::move(fields));
}

EventTranslator::Translation make_translation(const RecordedEvent& event, Message report,
                                              Order order, std::string username = {}) {
  report.insert({{Tag::kExecId, event.id}, {Tag::kTransactTime, format_timestamp(event.time)}});
  order.new_terms = {};
  return {std::move(report), std::move(order), std::move(username)};
}

}  // namespace

// No FIX field can have the separator.
EventTranslator::EventTranslator(Database& database, const std::string& owner,
                                 std::uint64_t run_number)
    : database_{database},
      name_prefix_{owner + '\x01'},
      orders_{database, fmt::format("{}{:010}", name_prefix_, run_number), {}} {}

// The name sorts between those of the base run and the next one.
EventTranslator::EventTranslator(Database& database, const std::string& owner,
                                 std::uint64_t base_run_number, std::uint64_t run_number)
    : database_{database},
      name_prefix_{owner + '\x01'},
      orders_{database, fmt::format("{}{:010}-{}", name_prefix_, base_run_number, run_number), {}},
      base_orders_{{database, fmt::format("{}{:010}", name_prefix_, base_run_number), {}}} {}

void EventTranslator::copy_base_labels() {
  database_.execute_statement(
      "REPLACE INTO record_labels SELECT ?, engine_index, order_key, entry_index, username, text "
      "FROM record_labels WHERE run_name = ?",
      orders_.get_username(), base_orders_.value().get_username());
}

std::optional<EventTranslator::Translation> EventTranslator::translate_event(
    const RecordedEvent& event) {
  const bool answers_order = event.type == Type::kAccepted || event.type == Type::kReplaced ||
                             event.type == Type::kRejected;
  const Label order_label = answers_order ? take_label(event) : Label{};
  Order order;
  Message report;
  switch (event.type) {
    case Type::kOrderLabel:
    case Type::kCancelLabel:
      save_label(event);
      return std::nullopt;
    case Type::kCancelRejected:  // The adapter labels each repeat again.
      if (std::optional<Order> stored = find_order(event, event.terms.order_id);
          stored && stored->is_open()) {
        stored->cancel_client_order_id.clear();
        stored->new_terms = {};
        orders_.save_order(*stored);
      }
      return std::nullopt;
    case Type::kGap:
    case Type::kOther:
      return std::nullopt;
    case Type::kBroken:
      return translate_break(event);
    case Type::kRejected:
      if (event.original_order_id != OrderId{}) {
        return std::nullopt;
      }
      // It is not stored, because a stale gateway's order can have the number of a live one.
      order = make_order(event, order_label);
      order.terms.quantity = event.terms.quantity;
      order.status = OrderStatus::kRejected;
      report = make_order_reject(order, {OrderRejectCode::kOther, event.reason});
      return make_translation(event, std::move(report), std::move(order), order_label.username);
    case Type::kAccepted:
      order = make_order(event, order_label);
      report = make_execution_report(order, ExecType::kNew);
      break;
    case Type::kReplaced:
      order = make_order(event, order_label);
      report = replace_order(event, order);
      break;
    case Type::kExecuted:
    case Type::kCanceled:
    case Type::kModified: {
      std::optional<Order> stored = find_order(event, event.terms.order_id);
      // A gap can hide the order's start.
      order = stored && stored->is_open() ? std::move(*stored) : make_order(event, {});
      const std::string label = std::exchange(order.cancel_client_order_id, {});
      if (is_repeated_rename(event, order)) {
        order.new_terms = {};
        orders_.save_order(order);
        return std::nullopt;
      }
      report = event.type == Type::kExecuted ? execute_order(event, order)
                                             : reduce_order(event, label, order);
    }
  }
  orders_.save_order(order);
  return make_translation(event, std::move(report), std::move(order), order_label.username);
}

void EventTranslator::save_label(const RecordedEvent& event) {
  if (event.type == Type::kOrderLabel) {
    return database_.execute_statement("REPLACE INTO record_labels VALUES (?, ?, ?, ?, ?, ?)",
                                       orders_.get_username(), event.engine_index,
                                       make_key(event.account_id, event.terms.order_id),
                                       event.position.first, event.username, event.label);
  }
  if (std::optional<Order> order = find_order(event, event.terms.order_id);
      order && order->is_open()) {
    if (event.terms.quantity == 0) {
      order->cancel_client_order_id = event.label;
    } else {  // As in the adapter, a reduction stays pending until it is complete.
      order->new_terms = {.client_order_id = event.label, .quantity = event.terms.quantity};
    }
    orders_.save_order(*order);
  }
}

// An ignored Replace has no event, and leaves its number to the account's next client. A label's
// own request follows it in the same log entry, which has one gateway's messages, or starts that
// gateway's next entry. There, only an adapter's OUCH ClOrdID shows that the request had a label.
EventTranslator::Label EventTranslator::take_label(const RecordedEvent& event) {
  Label label;
  std::uint64_t entry_index = 0;
  database_.query_rows(
      "DELETE FROM record_labels WHERE run_name = ? AND engine_index = ? AND order_key = ? "
      "RETURNING entry_index, username, text",
      [&](SQLite::Statement& row) { read_columns(row, entry_index, label.username, label.text); },
      orders_.get_username(), event.engine_index, make_key(event.account_id, event.terms.order_id));
  return entry_index == event.position.first || parse_order_key(event.terms.client_order_id)
             ? label
             : Label{};
}

std::optional<Order> EventTranslator::find_order(const RecordedEvent& event, OrderId order_id) {
  const std::uint64_t key = make_key(event.account_id, order_id);
  std::optional<Order> order = orders_.find_order(key);
  return order || !base_orders_ ? order : base_orders_->find_order(key);
}

Order EventTranslator::make_order(const RecordedEvent& event, const Label& label) {
  Order order{.key = make_key(event.account_id, event.terms.order_id),
              .generation = event.generation,
              .fix_order_id = event.order_reference,
              .ouch_client_order_id = event.terms.client_order_id,
              .symbol = event.symbol,
              .side = event.side,
              .executed_quantity = event.executed_quantity,
              .terms = event.terms};
  order.terms.quantity = event.executed_quantity + event.open_quantity +
                         (event.type == Type::kCanceled ? event.terms.quantity : 0);
  order.terms.request_time = event.time;
  order.set_open_quantity(event.open_quantity);
  if (!label.username.empty()) {
    order.fix_order_id = format_fix_order_id(label.username, event.terms.order_id);
    order.terms.client_order_id = label.text;
  }
  return order;
}

Message EventTranslator::replace_order(const RecordedEvent& event, Order& order) {
  std::optional<Order> original = find_order(event, event.original_order_id);
  if (!original || !original->is_open()) {
    return make_execution_report(order, ExecType::kReplaced);
  }
  order.fix_order_id = original->fix_order_id;
  order.reported_quantity = original->reported_quantity;
  order.reported_notional = original->reported_notional;
  original->open_quantity = 0;
  original->new_terms.order_id = order.terms.order_id;  // A break follows this link.
  orders_.save_order(*original);
  return make_execution_report(order, ExecType::kReplaced,
                               {{Tag::kOrigClOrdId, original->terms.client_order_id}});
}

std::optional<EventTranslator::Translation> EventTranslator::translate_break(
    const RecordedEvent& event) {
  std::optional<Order> order = find_order(event, event.terms.order_id);
  while (order && order->has_pending_replace()) {
    order = find_order(event, order->new_terms.order_id);
  }
  // The first is a label that 0.4.0 has stored. A new generation reuses the day's UserRefNums.
  if (order && (order->status == OrderStatus::kPendingNew ||
                order->generation != get_counter_generation(to_underlying(event.match_number)))) {
    order.reset();
  } else if (order) {
    order->cancel_client_order_id.clear();
  }
  const ouch::BrokenTrade report{.match_number = event.match_number,
                                 .side = event.side,
                                 .symbol = pad_text<Symbol>(event.symbol).value_or(Symbol{}),
                                 .broken_quantity = event.terms.quantity,
                                 .broken_price = to_underlying(event.execution_price),
                                 .sided_liquidity = event.sided_liquidity};
  return make_translation(event, make_trade_cancel(order, report), order.value_or(Order{}));
}

bool EventTranslator::delete_expired_orders() {
  bool has_deleted = false;
  for (const char* sql :
       {"DELETE FROM orders WHERE (username, order_key) IN (SELECT username, order_key FROM orders "
        "WHERE username > ? AND username < ? LIMIT ?) RETURNING 1",
        "DELETE FROM record_labels WHERE (run_name, engine_index, order_key) IN (SELECT run_name, "
        "engine_index, order_key FROM record_labels WHERE run_name > ? AND run_name < ? LIMIT ?) "
        "RETURNING 1"}) {
    database_.query_rows(
        sql, [&](SQLite::Statement&) { has_deleted = true; }, name_prefix_,
        (base_orders_ ? *base_orders_ : orders_).get_username(), kMaxDeletedRowCount);
  }
  return has_deleted;
}

}  // namespace kestrel::fix
