#include <algorithm>

#include "client/client_account.h"
#include "client/execution_attribution.h"

namespace kestrel {
namespace {

ClientOrder make_restated_order(const ouch::Accepted& report) {
  return {.terms = {.order_id = report.order_id,
                    .side = report.side,
                    .quantity = report.quantity + report.executed_quantity,
                    .symbol = report.symbol,
                    .price = report.price,
                    .time_in_force = report.time_in_force,
                    .display = report.display,
                    .capacity = report.capacity,
                    .cross = report.cross,
                    .client_order_id = report.client_order_id,
                    .account_index = report.account_index,
                    .post_only = report.post_only},
          .open_quantity = report.quantity,
          .executed_quantity = report.executed_quantity,
          .order_reference = report.order_reference};
}

OrderResolution resolve_open_order(const ClientOrder& order, bool was_unanswered) {
  return {order.terms, ResolvedState::kOpen, order.open_quantity, order.executed_quantity,
          was_unanswered};
}

}  // namespace

bool ClientAccount::is_other_account(const std::optional<soup::Grant>& grant) const {
  return grant && grant->account_id != kNoAccount && account_id_ != kNoAccount &&
         grant->account_id != account_id_;
}

void ClientAccount::apply_grant(const std::optional<soup::Grant>& grant,
                                bool has_cancel_on_disconnect) {
  grant_ = grant;
  is_moved_ = !grant;
  if (!grant) {
    return;
  }
  account_id_ = account_id_ == kNoAccount ? grant->account_id : account_id_;
  has_failed_mass_cancel_ = false;
  if (grant->prior_epoch > std::exchange(grant_epoch_, grant->epoch)) {
    on_other_client();
  } else if (has_cancel_on_disconnect) {
    // This session's fence may precede the cancel for the previous one, and then prevents it.
    for (ClientOrder* order : orders_.get_sorted_orders()) {
      order->cancel_quantity = 0;
    }
  }
}

/// Another client has had the account since the previous grant. It may have entered an order with
/// any id and terms, and changed the side of any order.
void ClientAccount::on_other_client() {
  may_have_foreign_orders_ = true;
  has_dropped_reductions_ |= erase_deferred_mass_cancels();
  for (ClientOrder* order : orders_.get_sorted_orders()) {
    order->precedes_other_client = true;
  }
}

void ClientAccount::on_takeover_end() {
  for (DeferredMassCancel& deferred : deferred_mass_cancels_) {
    deferred.is_for_pending_takeover = false;
  }
}

void ClientAccount::defer_mass_cancel(ouch::MassCancel filter, bool is_takeover_pending) {
  filter.order_id = OrderId{};
  std::erase_if(deferred_mass_cancels_,
                [&](const DeferredMassCancel& deferred) { return deferred.filter == filter; });
  deferred_mass_cancels_.push_back({filter, is_takeover_pending});
}

bool ClientAccount::erase_deferred_mass_cancels() {
  return std::erase_if(deferred_mass_cancels_, [](const DeferredMassCancel& deferred) {
           return !deferred.is_for_pending_takeover;
         }) > 0;
}

void ClientAccount::on_session_start() {
  state_ = State::kRecovering;
  restatement_ = std::make_unique<Restatement>();
  writer_.append_request(ouch::AccountQuery{.account_index = account_index_,
                                            .is_restated = true,
                                            .execution_cursor = get_execution_cursor(),
                                            .is_of_current_day = needs_day_executions_,
                                            .reports_breaks = true});
}

void ClientAccount::on_session_resume() {
  if (!grant_) {  // The reject of a resend could name a live order.
    return set_ready(RecoveryOutcome::kNotFenced);
  }
  // The gateway drops an order id that it has seen, and a cancel is idempotent.
  for (ClientOrder* order : orders_.get_sorted_orders()) {
    resend_request(*order);
    if (order->unanswered_side_change_count > 0 && order->sent_side != order->modified_side) {
      // It may be lost, and then the next change might get no answer.
      writer_.append_request(ouch::ModifyOrder{order->terms.order_id, order->sent_side,
                                               std::min(order->cancel_quantity, kMaxQuantity),
                                               account_index_});
    }
    send_pending_reduction(*order, *order);
  }
  set_ready(RecoveryOutcome::kComplete);
}

void ClientAccount::on_disconnect() {
  state_ = State::kDisconnected;
  restatement_.reset();
}

void ClientAccount::on_day_start() {
  if (!is_recovered()) {
    return;  // The next end marker has the day.
  }
  trading_day_ += trading_day_ != 0 ? 1 : 0;
  // An unanswered request may have reached the gateway after the open, and used its id today.
  // An open order only occupies its id until its expiry, which a query's answer can overtake.
  is_id_restart_due_ = true;
  for (ClientOrder* order : orders_.get_sorted_orders()) {
    is_id_restart_due_ &= order->state == ClientOrder::State::kOpen;
    order->may_precede_open = true;
  }
  if (orders_.get_order_count() == 0) {
    restart_order_ids(OrderId{1});
  }
}

// Automatic ids keep rising, so that they stay unique for the application, until half are used.
void ClientAccount::restart_order_ids(OrderId first_order_id) {
  is_id_restart_due_ = false;
  min_order_id_ = first_order_id;
  if (next_order_id_ > OrderId{INT32_MAX}) {
    next_order_id_ = first_order_id;
  }
}

bool ClientAccount::is_addressable(const ClientOrder& order) const {
  if (!restatement_) {
    return false;
  }
  const auto entry = restatement_->open_orders.find(order.terms.order_id);
  return entry != restatement_->open_orders.end() && is_same_order(order, entry->second);
}

bool ClientAccount::matches_deferred_cancel(const ClientOrder& order) const {
  return std::ranges::any_of(deferred_mass_cancels_, [&](const auto& deferred) {
    return matches_filter(order, deferred.filter);
  });
}

std::optional<ouch::ExecutionCursor> ClientAccount::get_execution_cursor() const {
  if (execution_counts_.empty()) {
    return std::nullopt;
  }
  ouch::ExecutionCursor cursor{};
  std::copy_n(execution_counts_.begin(), std::min(execution_counts_.size(), cursor.size()),
              cursor.begin());
  return cursor;
}

void ClientAccount::set_execution_cursor(const ouch::ExecutionCursor& cursor) {
  std::size_t engine_count = cursor.size();
  while (engine_count > 1 && cursor[engine_count - 1] == 0) {
    --engine_count;
  }
  execution_counts_.assign(cursor.begin(), cursor.begin() + engine_count);
}

void ClientAccount::resend_request(const ClientOrder& order) {
  const ouch::EnterOrder& terms = order.terms;
  switch (order.state) {
    case ClientOrder::State::kOpen:
      break;
    case ClientOrder::State::kPendingEnter:
      writer_.append_request(terms);
      break;
    case ClientOrder::State::kPendingReplace:
      writer_.append_request(ouch::ReplaceOrder{.original_order_id = order.original_order_id,
                                                .order_id = terms.order_id,
                                                .quantity = terms.quantity,
                                                .price = terms.price,
                                                .time_in_force = terms.time_in_force,
                                                .display = terms.display,
                                                .sweep = terms.sweep,
                                                .client_order_id = terms.client_order_id,
                                                .account_index = account_index_,
                                                .post_only = terms.post_only,
                                                .minimum_quantity = terms.minimum_quantity});
      break;
    case ClientOrder::State::kPendingMassCancel:
      writer_.append_request(
          ouch::MassCancel{terms.order_id, ouch::kBlankFirm, terms.symbol, account_index_,
                           terms.side == Side{} ? std::nullopt : std::optional{terms.side}});
      break;
  }
}

void ClientAccount::set_ready(RecoveryOutcome outcome) {
  state_ = outcome == RecoveryOutcome::kNotFenced ? State::kUnfenced : State::kActive;
  if (is_recovered()) {
    erase_deferred_mass_cancels();
  }
  for (const std::optional<Symbol>& symbol : pending_query_symbols_) {
    send_balance_query(symbol);
  }
  listener_.invoke_callback<&ClientListener::on_account_ready>(account_index_, outcome);
}

void ClientAccount::buffer_report(const OrderReport& report) {
  const auto* accepted = std::get_if<ouch::Accepted>(&report);
  const auto* executed = std::get_if<ouch::Executed>(&report);
  const auto* broken = std::get_if<ouch::BrokenTrade>(&report);
  if (accepted != nullptr && accepted->is_restated) {
    buffer_open_order(*accepted);
  } else if (executed != nullptr && executed->is_restated) {
    restatement_->missed_executions.emplace_back(*executed);
  } else if (broken != nullptr && broken->is_restated) {
    restatement_->missed_executions.emplace_back(*broken);
  } else {
    restatement_->live_reports.push_back(report);
  }
}

/// Sends a pending cancel at once: the end marker waits for every engine, and one may be down.
void ClientAccount::buffer_open_order(const ouch::Accepted& report) {
  ClientOrder restated_order = make_restated_order(report);
  restatement_->open_orders.emplace(report.order_id, restated_order);
  // A known order has its cancel already, or is newer than the deferred mass cancels.
  restated_order.cancel_quantity = matches_deferred_cancel(restated_order) ? 0 : UINT32_MAX;
  restated_order.is_provisional = true;
  orders_.insert_order(restated_order);

  ClientOrder& order = *orders_.find_order(report.order_id);
  if (!is_same_order(order, restated_order)) {
    return;
  }
  if (std::exchange(order.precedes_other_client, false)) {
    if (report.side != order.get_final_side()) {
      // A filter has seen only the side that this client knew.
      order.cancel_quantity = std::min(order.cancel_quantity, restated_order.cancel_quantity);
      has_dropped_reductions_ |= order.has_pending_side_change() && order.cancel_quantity > 0;
    }
    order.terms.side = report.side;
    order.modified_side = Side{};
  }
  order.sent_side = report.side;
  order.unanswered_side_change_count = 0;
  send_pending_reduction(order, restated_order);
}

void ClientAccount::finish_recovery(const ouch::AccountQueryResponse& end_marker) {
  const std::unique_ptr<Restatement> restatement = std::move(restatement_);
  const bool is_new_day = trading_day_ != 0 && trading_day_ != end_marker.trading_day;
  if (end_marker.execution_cursor && (is_new_day || is_id_restart_due_)) {
    restart_order_ids(end_marker.next_order_id);
  }
  // An id that no engine has seen would leave a gap.
  const OrderId max_order_id =
      end_marker.execution_cursor ? kFirstDenseOrderId : OrderId{UINT32_MAX};
  min_order_id_ = std::max(std::min(min_order_id_, max_order_id), end_marker.next_order_id);
  next_order_id_ = std::max(std::min(next_order_id_, max_order_id), end_marker.next_order_id);
  if (!end_marker.execution_cursor) {
    for (const ClientOrder* order : orders_.get_sorted_orders()) {
      if (order->is_provisional) {  // A new request must not share its entry.
        min_order_id_ = std::max(min_order_id_, OrderId{to_underlying(order->terms.order_id) + 1});
      }
    }
    next_order_id_ = std::max(next_order_id_, min_order_id_);
    set_ready(RecoveryOutcome::kNotFenced);
    return;
  }
  has_unsent_reductions_ = false;  // Each was sent when its order was restated.
  deliver_missed_executions(*restatement, end_marker);
  may_have_foreign_orders_ = false;
  epoch_ = end_marker.account_epoch.value_or(Epoch{});
  trading_day_ = end_marker.trading_day;
  set_execution_cursor(*end_marker.execution_cursor);
  for (const OrderResolution& resolution :
       resolve_orders(restatement->open_orders, end_marker.is_history_unavailable)) {
    deliver_resolution(resolution);
  }
  for (const OrderReport& report : restatement->live_reports) {
    std::visit([this](const auto& message) { apply_report(message); }, report);
  }
  if (has_unsent_reductions_) {  // The callbacks above have submitted them.
    for (ClientOrder* order : orders_.get_sorted_orders()) {
      send_pending_reduction(*order, *order);
    }
  }
  set_ready(end_marker.is_history_unavailable ? RecoveryOutcome::kHistoryUnavailable
                                              : RecoveryOutcome::kComplete);
}

void ClientAccount::deliver_missed_executions(const Restatement& restatement,
                                              const ouch::AccountQueryResponse& end_marker) {
  const std::vector<ExecutionReport>& reports = restatement.missed_executions;
  const ouch::ExecutionCursor& fence_cursor = end_marker.execution_cursor.value();
  ExecutionAttribution attribution{orders_,
                                   {trading_day_, epoch_, may_have_foreign_orders_},
                                   restatement.open_orders,
                                   end_marker};
  std::array<std::uint64_t, UINT8_MAX + 1> remaining_counts{};  // By a match number's top byte.
  for (const ExecutionReport& report : reports) {
    ++remaining_counts[to_underlying(get_engine_id(get_match_number(report)))];
  }
  for (const ExecutionReport& report : reports) {
    const std::size_t engine_index = to_underlying(get_engine_id(get_match_number(report)));
    const std::uint64_t fence_count =
        engine_index < kMaxEngineCount ? fence_cursor[engine_index] : 0;
    const std::uint64_t remaining_count = remaining_counts[engine_index]--;
    if (&report == &reports.back()) {
      set_execution_cursor(fence_cursor);
    } else if (remaining_count <=
               fence_count - get_generation_base(get_counter_generation(fence_count))) {
      // The reports are the newest ones, and older ones may no longer be retained.
      count_execution(get_match_number(report), fence_count - remaining_count);
    } else {
      const auto generation =
          std::visit([](const auto& message) { return message.cursor_generation; }, report);
      count_execution(get_match_number(report), get_generation_base(generation.value_or(0)));
    }
    if (const auto* const executed = std::get_if<ouch::Executed>(&report)) {
      attribution.attribute_execution(*executed);
      listener_.invoke_callback<&ClientListener::on_executed>(*executed);
    } else {
      listener_.invoke_callback<&ClientListener::on_trade_broken>(
          std::get<ouch::BrokenTrade>(report));
    }
  }
}

/// Replaces the table's contents with `open_orders`, and returns the outcome of each entry.
std::vector<OrderResolution> ClientAccount::resolve_orders(
    std::map<OrderId, ClientOrder>& open_orders, bool is_history_unavailable) {
  std::vector<OrderResolution> resolutions;
  for (ClientOrder* order : orders_.get_sorted_orders()) {
    const auto entry = open_orders.find(order->terms.order_id);
    const bool is_open = entry != open_orders.end() && is_same_order(*order, entry->second);
    const bool may_be_open = entry != open_orders.end() && may_be_same_order(*order, entry->second);
    order->has_ambiguous_execution |= may_be_open && !is_open;
    OrderResolution resolution{.order = order->terms,
                               .state = is_history_unavailable || order->has_ambiguous_execution
                                            ? ResolvedState::kUnknown
                                            : ResolvedState::kNotLive,
                               .was_unanswered = order->state != ClientOrder::State::kOpen};
    const bool has_executed = order->executed_quantity > 0;
    if (order->state == ClientOrder::State::kPendingReplace) {
      // The original has a lower id, so it already holds the total of its chain.
      const ClientOrder& original = *orders_.find_order(order->original_order_id);
      order->executed_quantity += original.executed_quantity;
      order->has_ambiguous_execution |= original.has_ambiguous_execution;
      const OrderId original_id = order->original_order_id;
      if (open_orders.contains(original_id) &&
          is_same_order(original, open_orders.at(original_id))) {
        cancel_targets_[order->terms.order_id] = original_id;
      } else if (cancel_targets_.contains(original_id)) {
        cancel_targets_[order->terms.order_id] = cancel_targets_.at(original_id);
      }
    }
    if (has_executed) {
      resolution.state =
          order->has_ambiguous_execution ? ResolvedState::kUnknown : ResolvedState::kExecuted;
      resolution.executed_quantity = order->executed_quantity;
    }
    // A provisional order's quantities are of another fence, and the application has not seen it.
    if (!is_open && !order->is_provisional) {
      resolutions.push_back(resolution);
    }
    if (entry == open_orders.end()) {
      continue;
    }
    if (ClientOrder& open_order = entry->second; is_open) {
      open_order.cancel_quantity = order->cancel_quantity;
      open_order.modified_side = order->modified_side;
      open_order.sent_side = order->sent_side;
      open_order.unanswered_side_change_count = order->unanswered_side_change_count;
      open_order.clear_confirmed_modify();
      resolutions.push_back(resolve_open_order(open_order, resolution.was_unanswered));
    } else {
      resolutions.push_back(resolve_open_order(open_order, /*was_unanswered=*/false));
      open_order.cancel_quantity = matches_deferred_cancel(open_order) ? 0 : UINT32_MAX;
      send_pending_reduction(open_order, open_order);
      has_dropped_reductions_ |=
          may_be_open && open_order.cancel_quantity > 0 &&
          (order->cancel_quantity < open_order.open_quantity || order->has_pending_side_change());
    }
  }
  orders_.clear();
  for (const auto& [order_id, open_order] : open_orders) {
    orders_.insert_order(open_order);
  }
  return resolutions;
}

}  // namespace kestrel
