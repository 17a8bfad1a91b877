#include <spdlog/spdlog.h>

#include <algorithm>
#include <tuple>
#include <utility>

#include "client/execution_attribution.h"
#include "fix/order_tracker.h"
#include "fix/session_store.h"
#include "wire/expiry_checksum.h"

// A new OUCH session restates executions and open orders, but no other report. The others are
// derived below from the difference to the stored orders. A FIX logon, an adapter restart and a
// gateway failover all use this path.

namespace kestrel::fix {
namespace {

constexpr const char* kNotLive = "not_live_after_reconnect";
constexpr const char* kOutcomeUnknown = "outcome_unknown";

bool is_of_generation(const Order& order, int generation) {
  return order.generation == kUnknownGeneration || order.generation == generation;
}

/// Returns the day's age by the gateway's clock, whose offset from `now` is below 12 hours.
Duration compute_day_age(const ouch::AccountQueryResponse& answer, WallTime now) {
  const WallTime answer_time = find_latest_time(answer.timestamp, now + 12h);
  return std::max(answer_time - WallTime{Duration{answer.day_start_time}}, Duration{});
}

/// Returns the cursor before `executions`, which end at `marker`, unless they span generations.
std::optional<ouch::ExecutionCursor> find_start_cursor(
    const std::deque<ExecutionReport>& executions, const ouch::AccountQueryResponse& marker,
    int generation) {
  std::optional<ouch::ExecutionCursor> cursor = marker.execution_cursor;
  for (const ExecutionReport& execution : executions) {
    const MatchNumber match_number = get_match_number(execution);
    if (!cursor || get_counter_generation(to_underlying(match_number)) != generation) {
      return std::nullopt;
    }
    --cursor->at(to_underlying(get_engine_id(match_number)));
  }
  return cursor;
}

/// Both return the ExecID of the report.
std::string get_report_id(const ouch::Executed& report) {
  return format_execution_id(report.match_number, report.get_sided_liquidity());
}
std::string get_report_id(const ouch::BrokenTrade& report) {
  return make_trade_cancel(std::nullopt, report).at(Tag::kExecId);
}

/// Returns whether an order with `terms` could have had the execution `report`.
bool is_possible_execution(const Order& order, const OrderTerms& terms,
                           const ouch::Executed& report) {
  const Quantity open_quantity = &terms == &order.terms
                                     ? order.open_quantity
                                     : subtract_saturating(terms.quantity, order.executed_quantity);
  return report.quantity <= open_quantity &&
         ouch::is_within_limit(report.price, order.side, to_underlying(terms.price)) &&
         is_buy(report.order_side.value_or(order.side)) == is_buy(order.side) &&
         (!report.order_symbol || trim_text(*report.order_symbol) == order.symbol);
}

}  // namespace

void OrderTracker::start_recovery(const soup::Grant& grant) {
  recovery_ = Recovery{{.is_first = !std::exchange(has_session_, true)}};
  // This session's fence may precede the gateway's cancel for the previous connection, and so
  // prevent it. Orders that another client has taken since then stay open.
  const Epoch previous_epoch = std::max(std::exchange(store_.get_granted_epoch(), grant.epoch),
                                        store_.get_exclusive_epoch());
  must_cancel_stored_orders_ =
      !has_reconciled_ && store_.has_cancel_on_disconnect() && grant.prior_epoch <= previous_epoch;
  if (grant.prior_epoch > previous_epoch) {
    store_.get_import_filters().clear();  // They could select that client's later orders.
  }
}

void OrderTracker::on_query_answer(const ouch::AccountQueryResponse& answer, ClockReading now) {
  has_cancel_on_disconnect_ = answer.has_cancel_on_disconnect;
  DayStart day_start{.time = now.wall};
  if (answer.day_start_time != 0) {
    const WallTime gateway_time{Duration{answer.day_start_time}};
    const Duration age = compute_day_age(answer, now.wall);
    day_start = {std::min(gateway_time, now.wall - age), now.monotonic - age,
                 Duration{answer.close_duration}};
  }
  if (recovery_) {
    recovery_->reconciliation.end_marker = answer;
    recovery_->reconciliation.day_start = day_start;
  } else if (std::exchange(is_awaiting_day_, false)) {
    events_.emplace_back(DayNumber{answer.trading_day, day_start});
    ++barrier_count_;
  } else if (answer.epoch && is_current()) {
    store_.get_exclusive_epoch() = *answer.epoch;  // A gateway may renew it within a session.
  }
}

void OrderTracker::repeat_cancels(std::span<const OrderId> order_ids) {
  if (order_ids.empty() || (!must_cancel_stored_orders_ && !store_.has_pending_cancels())) {
    return;
  }
  for (const OrderId order_id : order_ids) {
    const std::optional<Order> order = store_.find_open_order(order_id);
    if (!order) {
      continue;
    }
    if (const auto limit = must_cancel_stored_orders_ ? 0 : order->get_open_quantity_limit()) {
      output_.send_cancel(*order, *limit);
    }
  }
}

void OrderTracker::on_restated_order(const ouch::Accepted& report) {
  if (!recovery_) {
    return;
  }
  unsent_cancel_ids_.erase(report.order_id);
  const ouch::EnterOrder entry{.order_id = report.order_id,
                               .side = report.side,
                               .quantity = report.quantity + report.executed_quantity,
                               .symbol = report.symbol,
                               .price = report.price,
                               .time_in_force = report.time_in_force,
                               .capacity = report.capacity,
                               .cross = report.cross,
                               .client_order_id = report.client_order_id,
                               .post_only = report.post_only};
  recovery_->reconciliation.open_orders.emplace(
      report.order_id,
      RestatedOrder{entry, report.quantity, report.executed_quantity, report.order_reference});
}

bool OrderTracker::is_restated(const Order& order, OrderId order_id) const {
  if (!recovery_) {
    return false;
  }
  const auto& open_orders = recovery_->reconciliation.open_orders;
  const auto entry = open_orders.find(order_id);
  return entry != open_orders.end() &&
         is_restated_order(order, order_id == order.terms.order_id ? order.terms : order.new_terms,
                           entry->second);
}

void OrderTracker::on_account_ready(std::uint8_t /*account_index*/, RecoveryOutcome outcome) {
  is_ready_ = outcome != RecoveryOutcome::kNotFenced;
  if (!is_ready_) {
    return;
  }
  if (!recovery_) {  // After a resume, the client library repeats only the other requests.
    unsent_cancel_ids_.clear();
    for (const std::uint64_t key : renamed_keys_) {
      if (const std::optional<Order> order = store_.find_order(key)) {
        output_.send_rename(*order);
      }
    }
    return;
  }
  Reconciliation& reconciliation = recovery_->reconciliation;
  reconciliation.is_history_unavailable = outcome == RecoveryOutcome::kHistoryUnavailable;
  events_.emplace_back(std::make_unique<Reconciliation>(std::move(reconciliation)));
  std::ranges::move(recovery_->live_reports, std::back_inserter(events_));
  recovery_.reset();
  is_awaiting_day_ = false;
  ++barrier_count_;
}

void OrderTracker::start_reconciliation(Reconciliation& reconciliation) {
  renamed_keys_.clear();
  symbol_check_id_ = {};
  const ouch::AccountQueryResponse& marker = reconciliation.end_marker;
  const auto get_generation = [](const std::optional<ouch::ExecutionCursor>& cursor) {
    return cursor ? get_counter_generation(std::ranges::max(*cursor)) : 0;
  };
  auto& cursor = store_.get_execution_cursor();
  const DayOrigin origin{
      .generation = get_counter_generation(to_underlying(marker.account_epoch.value_or(Epoch{}))),
      .has_new_cursor_generation =
          cursor && get_generation(cursor) != get_generation(marker.execution_cursor),
      .was_start_observed = marker.day_start_time != 0,
      .start_generation =
          get_counter_generation(to_underlying(marker.day_start_sequence.value_or(Sequence{}))),
      .start_time = reconciliation.day_start.time};
  day_start_ = reconciliation.day_start;
  // Only rebuild_state stores an account without a cursor. Its rows have every execution up to
  // some time of their day, and this session restates only the current day's.
  const bool is_rebuilt = !cursor && store_.has_account_id();
  const bool is_rebuilt_today = is_rebuilt && store_.get_trading_day() == marker.trading_day &&
                                store_.get_generation() == origin.generation;
  reconciliation.is_history_unavailable |=
      is_rebuilt && !is_rebuilt_today && !store_.load_open_orders(0, 1).empty();
  if (marker.account_id) {
    store_.set_account_id(*marker.account_id);
  }
  store_.set_cancel_on_disconnect(marker.has_cancel_on_disconnect);
  const std::uint32_t new_expiries = marker.expiry_checksum - store_.get_expiry_checksum();
  reconciliation.expiry_check = {.remainder = new_expiries, .is_done = new_expiries == 0};
  reconciliation.first_unused_order_id = store_.get_next_order_id();
  is_market_closed_ = reconciliation.is_market_closed;
  store_.set_trading_day(marker.trading_day, marker.next_order_id, origin);
  if (reconciliation.is_first && reconciliation.day_start_count == 1) {
    login_day_ = {marker.trading_day, origin.generation};
  }
  reconciliation.highest_own_order_id = find_highest_own_order_id(reconciliation);
  bool may_lack_earlier_days = false;
  if (!cursor) {  // Only today's executions are restated. A cursor's generation hides earlier ones.
    cursor = find_start_cursor(reconciliation.missed_executions, marker, origin.generation);
    may_lack_earlier_days =
        !is_rebuilt_today && marker.trading_day > 1 && cursor != ouch::ExecutionCursor{};
  }
  reconciliation.is_cursor_contiguous =
      cursor && !origin.has_new_cursor_generation && !reconciliation.is_history_unavailable;
  if (reconciliation.is_history_unavailable) {
    spdlog::error("missed executions of login {} are no longer retained", store_.get_username());
    output_.send_report(make_news(kHistoryUnavailable,
                                  "executions may be missing; reconcile with the trade export"));
  } else if (may_lack_earlier_days) {
    output_.send_report(make_news(kHistoryUnavailable,
                                  "this adapter has no record of the login, and reports no "
                                  "execution of an earlier day; reconcile with the trade export"));
  }
}

OrderId OrderTracker::find_highest_own_order_id(const Reconciliation& reconciliation) {
  const auto& open_orders = reconciliation.open_orders;
  auto entry = open_orders.lower_bound(reconciliation.first_unused_order_id);
  for (std::size_t count = 0; count < kMaxSliceSize && entry != open_orders.begin(); ++count) {
    const auto& [order_id, restated] = *--entry;
    const std::optional<Order> order = store_.find_open_order(order_id);
    if (order && is_restated_order(
                     *order, order_id == order->terms.order_id ? order->terms : order->new_terms,
                     restated)) {
      return order_id;
    }
  }
  return OrderId{};
}

bool OrderTracker::may_be_of_current_day(const Order& order) const {
  // An unanswered order may have reached its gateway after the next start of day.
  return is_of_generation(order, store_.get_generation()) &&
         (order.status == OrderStatus::kPendingNew || order.day_index >= store_.get_day_index());
}

bool OrderTracker::is_restated_order(const Order& order, const OrderTerms& terms,
                                     const RestatedOrder& restated) const {
  return order.matches_entry(terms, restated.entry, restated.reference) &&
         (order.has_unique_identity() || may_be_of_current_day(order));
}

bool OrderTracker::may_follow_other_login(const ouch::Executed& report,
                                          const Reconciliation& reconciliation) const {
  const ouch::AccountQueryResponse& marker = reconciliation.end_marker;
  const Epoch epoch = marker.account_epoch.value_or(Epoch{UINT64_MAX});
  return std::min(marker.prior_epoch.value_or(epoch), report.account_epoch.value_or(epoch)) >
         store_.get_exclusive_epoch();
}

/// Another client may have used the UserRefNum of `order`: on a later day, in a later generation,
/// or because the order or its replace never reached an engine. An execution has no ClOrdID, so
/// nothing tells two closed orders with equal terms apart.
OrderTracker::Attribution OrderTracker::attribute_execution(
    const Order& order, const ouch::Executed& report, const Reconciliation& reconciliation) const {
  using enum Attribution;
  const bool is_of_replace = report.order_id != order.terms.order_id;
  const OrderTerms& terms = is_of_replace ? order.new_terms : order.terms;
  const int generation = get_counter_generation(to_underlying(report.match_number));
  const auto find_entry = [&](OrderId order_id) {
    const auto entry = reconciliation.open_orders.find(order_id);
    return entry == reconciliation.open_orders.end() ? nullptr : &entry->second;
  };
  const RestatedOrder* const original = is_of_replace ? find_entry(order.terms.order_id) : nullptr;
  if (!is_possible_execution(order, terms, report) || !is_of_generation(order, generation) ||
      (original != nullptr && is_restated_order(order, order.terms, *original))) {
    return kOtherOrder;
  }
  const bool is_unanswered = order.status == OrderStatus::kPendingNew;
  const bool is_of_current_generation = generation == store_.get_generation();
  bool is_certain = !is_unanswered && !is_of_replace;
  if (!report.is_of_current_day) {
    const std::uint32_t last_day = order.trading_day + (is_unanswered ? 1 : 0);
    if (order.trading_day != 0 && report.execution_day > last_day) {
      return kOtherOrder;
    }
    // An order from database version 1 has no day, but none precedes day 1.
    const std::uint32_t order_day = std::max(order.trading_day, 1U);
    is_certain &= report.execution_day != 0
                      ? report.execution_day <= order_day
                      : is_of_current_generation && store_.get_trading_day() == order_day + 1;
  } else if (const RestatedOrder* const entry = find_entry(report.order_id);
             entry != nullptr && is_of_current_generation) {  // An earlier one has no open orders.
    return is_restated_order(order, terms, *entry) ? kStoredOrder : kOtherOrder;
  } else if (!is_unanswered && order.day_index < store_.get_day_index()) {
    return kOtherOrder;
  } else {
    is_certain |= is_of_current_generation && report.order_id < reconciliation.highest_own_order_id;
  }
  return is_certain || !may_follow_other_login(report, reconciliation) ? kStoredOrder : kAmbiguous;
}

void OrderTracker::process_missed_execution(const ouch::Executed& report,
                                            Reconciliation& reconciliation) {
  std::optional<Order> order = store_.find_open_order(report.order_id);
  const Attribution attribution =
      order ? attribute_execution(*order, report, reconciliation) : Attribution::kOtherOrder;
  if (attribution == Attribution::kAmbiguous) {
    order.value().has_ambiguous_execution = true;
    store_.save_order(*order);
  }
  if (attribution != Attribution::kStoredOrder) {
    order.reset();
  }
  const int generation = get_counter_generation(to_underlying(report.match_number));
  if (report.is_of_current_day && order) {
    store_.assign_current_day(*order);
    order->generation = generation;
  } else if (report.is_of_current_day) {
    store_.record_unknown_order();
    if (generation == store_.get_generation()) {  // An earlier one has no open orders.
      auto& [quantity, notional] = reconciliation.unknown_executions[report.order_id];
      quantity += report.quantity;
      notional += compute_notional(static_cast<Price>(report.price), report.quantity);
    }
  }
  process_execution(std::move(order), report);
}

bool OrderTracker::process_event(const std::unique_ptr<Reconciliation>& event) {
  Reconciliation& reconciliation = *event;
  if (!std::exchange(reconciliation.is_started, true)) {
    start_reconciliation(reconciliation);
  }
  auto& executions = reconciliation.missed_executions;
  // A commit may follow any slice, and the next session continues from the stored cursor. So the
  // executions are one slice if it cannot name a position among them, and the orders join that
  // slice if the next session would not know that executions are missing.
  for (std::size_t count = 0;
       (count < slice_size_ || !reconciliation.is_cursor_contiguous) && !executions.empty();
       ++count) {
    if (store_.is_execution_rebuilt(std::visit(
            [](const auto& report) { return get_report_id(report); }, executions.front()))) {
      count_execution(get_match_number(executions.front()));
    } else if (const auto* const report = std::get_if<ouch::Executed>(&executions.front())) {
      process_missed_execution(*report, reconciliation);
    } else {
      process_event(std::get<ouch::BrokenTrade>(executions.front()));
    }
    executions.pop_front();
  }
  if (!executions.empty()) {
    return false;
  }
  store_.get_execution_cursor() = reconciliation.end_marker.execution_cursor;
  while (!reconcile_slice(reconciliation)) {
    if (!reconciliation.is_history_unavailable) {
      return false;
    }
  }
  store_.get_exclusive_epoch() = reconciliation.end_marker.account_epoch.value_or(Epoch{});
  store_.get_expiry_checksum() = reconciliation.end_marker.expiry_checksum;
  store_.delete_confirmed_cancels();
  unsent_cancel_ids_.clear();
  has_reconciled_ = true;
  must_cancel_stored_orders_ = false;  // After a failover, the client library does that.
  --barrier_count_;
  return true;
}

// A day uses each UserRefNum once, so no other client's order has the term of an accepted one. An
// order that was canceled instead, or any other that has expired, leaves a remainder.
void OrderTracker::check_expiry_slice(Reconciliation& reconciliation) {
  ExpiryCheck& check = reconciliation.expiry_check;
  const std::vector<Order> orders = store_.load_open_orders(check.last_order_key, slice_size_);
  for (const Order& order : orders) {
    check.last_order_key = order.key;
    const auto is_open = [&](const OrderTerms& terms) {
      const auto entry = reconciliation.open_orders.find(terms.order_id);
      return entry != reconciliation.open_orders.end() &&
             is_restated_order(order, terms, entry->second);
    };
    if (order.status != OrderStatus::kPendingNew && order.generation == store_.get_generation() &&
        !is_open(order.terms) && !is_open(order.new_terms) &&
        find_cancel_state(order) == CancelState::kIneffective) {
      check.remainder -= compute_expiry_term(order.trading_day, order.terms.order_id);
      check.order_keys.push_back(order.key);
    }
  }
  check.is_done = orders.size() < slice_size_;
  if (check.is_done && check.remainder != 0) {
    check.order_keys.clear();
  }
}

bool OrderTracker::reconcile_slice(Reconciliation& reconciliation) {
  if (!reconciliation.expiry_check.is_done) {
    check_expiry_slice(reconciliation);
    return false;
  }
  event_time_.reset();
  std::vector<Order> orders = store_.load_open_orders(reconciliation.last_order_key, slice_size_);
  for (Order& order : orders) {
    reconciliation.last_order_key = order.key;
    reconcile_order(order, reconciliation);
  }
  auto& unknown_orders = reconciliation.open_orders;
  std::size_t count = orders.size();
  for (; count < slice_size_ && !unknown_orders.empty(); ++count) {
    import_order(unknown_orders.extract(unknown_orders.begin()).mapped(), reconciliation);
    reconciliation.last_order_key = INT64_MAX;  // Imported orders need no comparison.
  }
  return count < slice_size_;
}

void OrderTracker::reconcile_order(Order& order, Reconciliation& reconciliation) {
  auto& open_orders = reconciliation.open_orders;
  const auto find_entry = [&](const OrderTerms& terms) {
    const auto entry = open_orders.find(terms.order_id);
    const bool is_found =
        entry != open_orders.end() && is_restated_order(order, terms, entry->second);
    return is_found ? entry : open_orders.end();
  };
  const Order stored_order = order;
  auto entry = find_entry(order.new_terms);
  if (entry == open_orders.end()) {
    entry = find_entry(order.terms);
  }
  if (entry != open_orders.end()) {
    store_.assign_current_day(order);
    order.has_ambiguous_execution = false;
    order.side = entry->second.entry.side;  // An OUCH client may have modified a sell.
    reconcile_open_order(order, entry->second);
    open_orders.erase(entry);
  } else {
    reconcile_closed_order(order, reconciliation);
  }
  advance_pending_request(order);
  if (order != stored_order) {
    store_.save_order(order);
  }
}

void OrderTracker::reconcile_open_order(Order& order, const RestatedOrder& restated) {
  confirm_order(order, restated.entry.order_id);
  if (order.has_pending_replace() && !order.has_pending_reduction()) {
    reject_pending_request(order, {CancelRejectCode::kOther, kNotLive});
  }
  if (order.open_quantity != restated.open_quantity ||
      order.executed_quantity != restated.executed_quantity) {
    order.executed_quantity = restated.executed_quantity;
    const bool is_requested = order.get_open_quantity_limit() == restated.open_quantity;
    reduce_order(order, restated.open_quantity, "quantity_changed", is_requested);
  }
}

// A gateway restates no closed order. So only the ExpiryCheck justifies Expired: the desk, a halt
// or another client may have canceled the order before its day ended.
void OrderTracker::reconcile_closed_order(Order& order, const Reconciliation& reconciliation) {
  const CancelState state = find_cancel_state(order);
  const bool may_have_expired = has_day_ended(order) || reconciliation.end_marker.is_market_closing;
  const bool is_outcome_known = order.status != OrderStatus::kPendingNew &&
                                (!may_have_expired || state == CancelState::kConfirmed);
  if (reconciliation.is_history_unavailable) {
    end_unobserved_order(order, kHistoryUnavailable, reconciliation);  // It may have executed.
  } else if (order.has_ambiguous_execution) {
    end_unobserved_order(order, kOutcomeUnknown, reconciliation);
  } else if (std::ranges::binary_search(reconciliation.expiry_check.order_keys, order.key) &&
             !(order.has_pending_reduction() && may_have_applied_request(order, reconciliation))) {
    close_order(order, OrderStatus::kExpired, ouch::get_cancel_reason_name(CancelReason::kExpired));
  } else if (order.status == OrderStatus::kPendingNew &&
             has_reached_no_engine(order, order.terms.order_id, reconciliation)) {
    reject_order(order, {OrderRejectCode::kOther, kNotLive});
  } else if (is_outcome_known && state == CancelState::kConfirmed &&
             order.has_pending_reduction() && order.executed_quantity >= order.new_terms.quantity) {
    confirm_replace(order, 0, order.new_terms.get_request_time());
  } else if (!is_outcome_known ||
             (order.has_pending_replace() && may_have_applied_request(order, reconciliation))) {
    end_unobserved_order(order, kNotLive, reconciliation);
  } else {
    close_order(order, OrderStatus::kCanceled, kNotLive);
  }
}

// An OrderCancelReject would deny a request that may have been applied, so this report answers it.
void OrderTracker::end_unobserved_order(Order& order, const std::string& text,
                                        const Reconciliation& reconciliation) {
  std::string request_id;
  if (may_have_applied_request(order, reconciliation)) {
    request_id = order.has_pending_cancel() ? std::exchange(order.cancel_client_order_id, {})
                                            : std::exchange(order.new_terms, {}).client_order_id;
  }
  close_order(order, OrderStatus::kDoneForDay, text, request_id);
}

bool OrderTracker::may_have_applied_request(const Order& order,
                                            const Reconciliation& reconciliation) const {
  if (order.has_pending_cancel() || order.has_pending_reduction()) {
    return !unsent_cancel_ids_.contains(order.terms.order_id);
  }
  return order.has_pending_replace() &&
         !has_reached_no_engine(order, order.new_terms.order_id, reconciliation);
}

// A day uses each UserRefNum once, and the end marker counts only its own day and generation.
bool OrderTracker::has_reached_no_engine(const Order& order, OrderId order_id,
                                         const Reconciliation& reconciliation) const {
  const ouch::AccountQueryResponse& marker = reconciliation.end_marker;
  return order.generation == store_.get_generation() && order.trading_day == marker.trading_day &&
         (order_id >= marker.next_order_id || reconciliation.open_orders.contains(order_id) ||
          reconciliation.unknown_executions.contains(order_id));
}

OrderTracker::CancelState OrderTracker::find_cancel_state(const Order& order) {
  if (order.get_open_quantity_limit() != 0 || unsent_cancel_ids_.contains(order.terms.order_id)) {
    return CancelState::kIneffective;
  }
  return store_.has_confirmed_cancel(order.key) ? CancelState::kConfirmed : CancelState::kUnknown;
}

/// Stores an open order that this adapter did not enter, so that the client can cancel it.
void OrderTracker::import_order(const RestatedOrder& restated, Reconciliation& reconciliation) {
  const ouch::EnterOrder& entry = restated.entry;
  const AccountScope& scope = store_.get_scope();
  const std::string client_order_id =
      scope.qualifier ? fmt::format("OUCH-{}-{}", *scope.qualifier, entry.order_id)
                      : fmt::format("OUCH-{}", entry.order_id);
  Order order = store_.create_order(entry, make_terms(entry, client_order_id));
  order.executed_quantity = restated.executed_quantity;
  order.set_open_quantity(restated.open_quantity);
  order.imported_reference = restated.reference;
  if (entry.order_id < reconciliation.first_unused_order_id || scope.has_other_accounts) {
    order.fix_order_id = store_.allocate_identifier();  // Another order may have had the number.
  }
  std::tie(order.reported_quantity, order.reported_notional) =
      reconciliation.unknown_executions[entry.order_id];
  order.is_mass_canceled =
      std::ranges::any_of(store_.get_import_filters(),
                          [&](const Message& filter) { return matches_filter(order, filter); });
  advance_pending_request(order);
  store_.record_unknown_order();
  store_.save_order(order);
  store_.save_request(order.terms.client_order_id, order.key);
  send_report(make_restatement(order, "unknown_order"), now_);
}

}  // namespace kestrel::fix
