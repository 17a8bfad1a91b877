#include "checker/account_checker.h"
#include "core/decimal.h"

// How an AccountChecker moves its view to a new session.

namespace kestrel::history {

void AccountChecker::on_session_start(std::uint32_t client_id) {
  is_continuous_ &= client_id_.value_or(client_id) == client_id;
  state_.has_all_executions &= is_continuous_;
  client_id_ = client_id;
}

void AccountChecker::unmark_early_order(OrderId order_id) {
  early_order_ids_.erase(early_order_ids_.find(order_id));
  if (const Order* const order = state_.orders.find_order(order_id);
      order != nullptr && order->state == OrderState::kUnanswered &&
      order->session_index != view_session_index_) {
    abandoned_order_ids_.insert(order_id);
  }
}

void AccountChecker::on_restatement(const Restatement& restatement) {
  if (restatement.account_epoch && *restatement.account_epoch < min_restatement_epoch_) {
    return;  // Two logins raced, and the later one was observed first.
  }
  has_omitted_breaks_ |= restatement.omits_breaks;
  if (view_session_index_ == kNoSession) {
    // Restated executions are ignored here, because they may precede the history's stream.
    first_order_id_ = restatement.next_order_id;
  } else {
    is_continuous_ &= restatement.has_all_executions;
    state_.has_all_executions &= is_continuous_;
    for (const ouch::Executed& report : restatement.executions) {
      apply_restated_execution(report, restatement);
    }
    for (const ouch::BrokenTrade& report : restatement.breaks) {
      on_report(restatement.session_index, report);
    }
  }
  for (Order& order : state_.orders.get_orders()) {
    resolve_order(order, restatement);
  }
  for (const auto& [order_id, report] : restatement.open_orders) {
    restate_order(report);
  }
  ++state_.shard.result.counts.restatement_count;
  view_session_index_ = restatement.session_index;
  // A kill can cancel the restated orders before the end marker, which then has a later grant.
  // The session's first grant still follows that of the previous view.
  const Sequence first_grant_sequence = restatement.has_live_cancels && view_epoch_ != Epoch{}
                                            ? balance_check_.find_next_grant_sequence(view_epoch_)
                                            : kMaxSequence;
  view_epoch_ = restatement.epoch.value_or(view_epoch_);
  min_restatement_epoch_ = restatement.account_epoch.value_or(min_restatement_epoch_);
  engine_log_check_.prune_stale_requests(state_);
  // The fences follow the grant, but can precede `start_sequence` if the client reads late.
  const Sequence grant_sequence =
      restatement.epoch ? balance_check_.find_grant_sequence(*restatement.epoch) : kMaxSequence;
  const Sequence sequence =
      std::min({restatement.start_sequence, first_grant_sequence, grant_sequence});
  exposure_check_.check_exposure(state_, {state_.highest_accepted_id, sequence, true, true});
  if (state_.replay.has_net_mode()) {
    exposure_check_.check_exposure(state_, {state_.highest_accepted_id, sequence, false, true});
  }
}

// Order ids are per trading day, so a new day's client may use them again.
void AccountChecker::restart_order_ids(const Restatement& restatement) {
  if (restatement.session_index != view_session_index_) {
    return;
  }
  const bool is_new_day = restatement.day_number > id_day_number_;
  // An early order that no engine has accepted raises only its own session's `next_order_id`.
  if (!restatement.has_early_orders || restatement.next_order_id <= state_.highest_accepted_id) {
    id_day_number_ = std::max(id_day_number_, restatement.day_number);
  }
  view_day_number_ = std::max(view_day_number_, restatement.day_number);
  if (state_.min_series_epoch == kUnknownEpoch ||
      (is_new_day &&
       restatement.next_order_id <= std::max(highest_unacked_id_, state_.highest_accepted_id))) {
    start_id_series(restatement);
  }
  // A request without an ack may be in an engine's log, and an ack may yet reach its session.
  if (is_new_day && restatement.next_order_id <= highest_unacked_id_) {
    state_.highest_reused_id = std::max(state_.highest_reused_id, highest_unacked_id_);
  }
  if (is_new_day && restatement.next_order_id <= state_.highest_accepted_id) {
    state_.highest_reused_id = std::max(state_.highest_reused_id, state_.highest_accepted_id);
    state_.highest_accepted_id = OrderId{to_underlying(restatement.next_order_id) - 1};
    first_order_id_ = std::min(first_order_id_, restatement.next_order_id);
    restart_day_number_ = restatement.day_number;
    exposure_check_.on_order_ids_restarted();
  }
}

void AccountChecker::start_id_series(const Restatement& restatement) {
  if (!restatement.epoch) {  // A killed account's login has none, but trades after reinstatement.
    state_.min_series_epoch = kUnknownEpoch;
    return;
  }
  state_.min_series_epoch = std::min(state_.min_series_epoch, *restatement.epoch);
  std::vector<Epoch>& epochs = state_.id_restart_epochs;
  epochs.push_back(*restatement.epoch);
  if (restatement.has_early_orders) {  // They may be of the earlier day.
    epochs.push_back(Epoch{to_underlying(*restatement.epoch) + 1});
  }
  std::ranges::sort(epochs);
}

void AccountChecker::apply_restated_execution(const ouch::Executed& report,
                                              const Restatement& restatement) {
  // Another client's session may have restarted the ids before this one recovered the earlier day.
  const bool is_id_reused = !is_continuous_ && !report.is_of_current_day &&
                            restatement.day_number == view_day_number_ &&
                            report.order_id <= state_.highest_reused_id;
  Order* order = is_id_reused ? nullptr : state_.orders.find_order(report.order_id);
  const bool is_of_view_day =
      report.is_of_current_day && restatement.day_number == view_day_number_;
  const std::optional<Execution> execution =
      count_execution(report, order, is_of_view_day || report.order_id > state_.highest_reused_id);
  if (!execution) {
    return;
  }
  if (order != nullptr) {
    // The execution may have followed a partial cancel whose report was lost.
    order->cancel_quantity -= std::min(order->cancel_quantity, report.quantity);
  }
  if (order != nullptr && order->state == OrderState::kUnanswered) {
    mark_acked(*order);
    order->executed_quantity += report.quantity;
    if (order->executed_quantity > order->quantity && !order->is_ambiguous) {
      state_.add_violation(Promise::kProtocol, order->id, "executed {} of {}",
                           order->executed_quantity, order->quantity);
    }
  } else if (!is_continuous_) {
    // An earlier restatement may already have removed this quantity from the view.
    on_unapplied_execution(*execution);
    if (order != nullptr) {
      set_open_quantity(*order,
                        order->open_quantity - std::min(order->open_quantity, report.quantity));
    }
  } else if (check_reduction(order, report.order_id, report.quantity, "executed")) {
    set_open_quantity(*order, order->open_quantity - report.quantity);
  }
}

/// Compares `order` with its restatement, and closes it. restate_order reopens it.
void AccountChecker::resolve_order(Order& order, const Restatement& restatement) {
  const auto entry = restatement.open_orders.find(order.id);
  const bool is_restated = entry != restatement.open_orders.end();
  const Quantity restated_quantity = is_restated ? entry->second.quantity : 0;
  const bool is_unanswered = order.state == OrderState::kUnanswered;
  if (is_unanswered && order.session_index == restatement.session_index && !is_restated) {
    return;
  }
  if (is_unanswered) {
    highest_unacked_id_ = std::max(highest_unacked_id_, order.id);
    if (!is_restated && early_order_ids_.contains(order.id)) {
      return;
    }
    refusal_check_.on_request_in_doubt(state_, order.request_index);
  }
  const Quantity highest_quantity = is_unanswered ? order.quantity : order.open_quantity;
  if (is_restated && is_continuous_ && !order.is_ambiguous &&
      (restated_quantity > highest_quantity || convert_price(entry->second.price) != order.price)) {
    state_.add_violation(Promise::kDurableAck, order.id,
                         "restated as {} at {}, but at most {} at {} was open", restated_quantity,
                         format_price(static_cast<Price>(entry->second.price)), highest_quantity,
                         format_price(order.price));
  }
  restatement_check_.compare_order(state_, order, restated_quantity, restatement.next_order_id);
  set_open_quantity(order, 0);
}

void AccountChecker::restate_order(const ouch::Accepted& report) {
  Order* order = state_.orders.find_order(report.order_id);
  if (order == nullptr) {
    if (view_session_index_ != kNoSession && is_continuous_) {
      state_.add_violation(Promise::kDurableAck, report.order_id,
                           "restated with {} open, but closed or never sent", report.quantity);
    }
    order =
        &state_.orders.insert_order({.id = report.order_id, .is_acked = true, .is_logged = true});
  }
  order->price = convert_price(report.price);
  order->symbol_hash = hash_symbol(report.symbol);
  order->side = report.side;
  order->is_immediate = is_immediate_order(report);
  state_.add_order_terms(report);
  order->executed_quantity = report.executed_quantity;
  // A cancel in doubt takes effect only if it is sent again, after all requests so far.
  order->cancel_request_index = order->cancel_quantity < report.quantity ? UINT32_MAX : 0;
  mark_acked(*order);
  set_open_quantity(*order, report.quantity);
}

}  // namespace kestrel::history
