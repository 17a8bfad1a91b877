#include "checker/account_checker.h"
#include "core/decimal.h"

// How an AccountChecker applies the live reports of a session.

namespace kestrel::history {

Order* AccountChecker::acknowledge_order(std::uint32_t session_index, const auto& report) {
  Order* order = state_.orders.find_order(report.order_id);
  if (session_index != view_session_index_) {
    // A later session may have sent a different request under the same id.
    if (order != nullptr && order->session_index == session_index) {
      mark_acked(*order, is_current_order_id(session_index, order->id));
    }
    return nullptr;
  }
  if (order == nullptr || order->state != OrderState::kUnanswered) {
    state_.add_violation(Promise::kProtocol, report.order_id,
                         "acked with reference {}, but already answered or never sent",
                         report.order_reference);
    return nullptr;
  }
  const Price price = convert_price(report.price);
  order->symbol_hash = hash_symbol(report.symbol);
  // A Modify may change a sell's side while a replace of it is in flight.
  const bool has_other_side = order->original_id == OrderId{}
                                  ? report.side != order->side
                                  : is_buy(report.side) != is_buy(order->side);
  if (!order->is_ambiguous && (price != order->price || has_other_side)) {
    state_.add_violation(Promise::kProtocol, order->id,
                         "acked as a {} at {}, but sent as a {} at {}",
                         is_buy(report.side) ? "buy" : "sell", format_price(price),
                         is_buy(order->side) ? "buy" : "sell", format_price(order->price));
  }
  order->price = price;
  order->side = report.side;
  state_.add_order_terms(report);
  order->is_immediate = is_immediate_order(report);
  order->is_post_only = report.post_only == ouch::kPostOnly;
  mark_acked(*order);
  restatement_check_.on_ack(state_, order->id, report.order_reference);
  return order;
}

void AccountChecker::mark_acked(Order& order, bool is_of_current_day) {
  state_.shard.result.counts.logged_ack_count += order.is_logged && !order.is_acked ? 1 : 0;
  order.is_acked = true;
  if (is_of_current_day) {
    state_.highest_accepted_id = std::max(state_.highest_accepted_id, order.id);
  }
}

Exposure AccountChecker::set_open_quantity(Order& order, Quantity quantity) {
  if (quantity > order.open_quantity && !state_.check_sum_range(state_.open_value.gross)) {
    quantity = order.open_quantity;
  }
  const auto change = Exposure::from_open_value(
      is_buy(order.side), compute_notional(order.price, quantity) - order.get_open_value());
  state_.open_value += change;
  order.open_quantity = quantity;
  order.state = quantity > 0 ? OrderState::kOpen : OrderState::kClosed;
  return change;
}

void AccountChecker::open_order(Order& order, Quantity quantity, ouch::OrderState state,
                                Money replaced_value) {
  const Quantity expected_quantity =
      order.quantity - std::min(order.quantity, order.executed_quantity);
  if (quantity != expected_quantity && !order.is_ambiguous) {
    state_.add_violation(Promise::kProtocol, order.id,
                         "acked with quantity {}, but {} was requested and {} executed", quantity,
                         order.quantity, order.executed_quantity);
  }
  const Exposure change = set_open_quantity(order, state == ouch::OrderState::kLive ? quantity : 0);
  refusal_check_.on_exposure_change(order.request_index, change);
  const bool may_reuse_reservation =
      change.gross <= replaced_value ||
      (order.original_id != OrderId{} &&
       state_.may_have_hidden_reservation(state_.shard.has_had_call));
  exposure_check_.check_exposure(state_, {order.id, order.send_sequence, is_buy(order.side),
                                          may_reuse_reservation, order.request_index});
}

void AccountChecker::check_limits(const Order& order, const auto& report,
                                  Quantity replaced_quantity) {
  if (LimitCheck::is_enabled(state_)) [[unlikely]] {
    limit_check_.on_ack(
        state_, order,
        {report.symbol, report.timestamp, report.quantity, replaced_quantity, view_epoch_});
  }
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Accepted& report) {
  if (Order* order = acknowledge_order(session_index, report)) {
    open_order(*order, report.quantity, report.state);
    check_limits(*order, report);
  }
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Replaced& report) {
  Order* order = acknowledge_order(session_index, report);
  if (order == nullptr) {
    return;
  }
  Order* original = state_.orders.find_order(report.original_order_id);
  const Money replaced_value = original != nullptr ? original->get_open_value() : Money{};
  const Quantity replaced_quantity = original != nullptr ? original->open_quantity : 0;
  if (original != nullptr && original->state == OrderState::kOpen) {
    order->executed_quantity = original->executed_quantity;
    if (!is_buy(order->side)) {
      exposure_check_.on_sell_replaced(order->id);
    }
    // Like a cancel's, its release funds no earlier request, even one that is answered later.
    const Exposure removed = set_open_quantity(*original, 0);
    const auto reduction = Exposure::from_open_value(
        is_buy(order->side),
        std::min(Money{}, removed.gross + compute_notional(order->price, report.quantity)));
    refusal_check_.on_exposure_change(order->request_index, removed - reduction);
    if (reduction.gross != Money{}) {
      refusal_check_.on_cancel(state_, order->request_index, reduction);
    }
  } else {
    state_.add_violation(Promise::kProtocol, order->id, "replaces order {}, which is not open",
                         report.original_order_id);
  }
  open_order(*order, report.quantity, report.state, replaced_value);
  check_limits(*order, report, replaced_quantity);
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Canceled& report) {
  Order* order = state_.orders.find_order(report.order_id);
  if (session_index != view_session_index_ ||
      !check_reduction(order, report.order_id, report.quantity, "canceled")) {
    return;
  }
  const Exposure change = set_open_quantity(*order, order->open_quantity - report.quantity);
  if (report.reason == CancelReason::kUser) {
    // The report does not name its request. The latest candidate favors the gateway.
    refusal_check_.on_cancel(state_,
                             std::max({order->request_index, order->cancel_request_index,
                                       state_.mass_cancel_request_index}),
                             change);
  } else if (report.reason == CancelReason::kImmediateOrCancel ||
             report.reason == CancelReason::kPostOnly ||
             report.reason == CancelReason::kReservePrice) {
    refusal_check_.on_exposure_change(order->request_index, change);
  }
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Modified& report) {
  Order* order = state_.orders.find_order(report.order_id);
  if (session_index != view_session_index_) {
    return;
  }
  if (order == nullptr || order->state != OrderState::kOpen ||
      report.quantity > order->open_quantity || is_buy(report.side) != is_buy(order->side)) {
    state_.add_violation(Promise::kProtocol, report.order_id,
                         "modified to side {} and quantity {}, which is no reduction",
                         to_underlying(report.side), report.quantity);
    return;
  }
  order->side = report.side;
  if (report.quantity < order->open_quantity) {
    on_report(session_index, ouch::Canceled{.order_id = report.order_id,
                                            .quantity = order->open_quantity - report.quantity});
  }
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Executed& report) {
  Order* order = state_.orders.find_order(report.order_id);
  const std::optional<Execution> execution =
      count_execution(report, order, is_current_order_id(session_index, report.order_id));
  if (!execution) {
    return;
  }
  if (session_index != view_session_index_) {
    on_unapplied_execution(*execution);
  } else if (check_reduction(order, report.order_id, report.quantity, "executed")) {
    order->executed_quantity += report.quantity;
    const Exposure change =
        Exposure::from_executed_value(is_buy(order->side), execution->get_value()) +
        set_open_quantity(*order, order->open_quantity - report.quantity);
    // The fill of a resting order is concurrent with the requests that follow that order.
    if (change.gross != Money{} || report.liquidity == Liquidity::kRemoved) {
      refusal_check_.on_exposure_change(order->request_index, change);
    }
    if (change.gross > Money{}) {
      exposure_check_.check_exposure(state_,
                                     {order->id, order->send_sequence, is_buy(order->side),
                                      order->original_id != OrderId{}, order->request_index});
    }
  }
}

bool AccountChecker::check_reduction(const Order* order, OrderId order_id, Quantity quantity,
                                     const char* action) const {
  const Quantity open_quantity = order != nullptr ? order->open_quantity : 0;
  if (quantity == 0 || quantity > open_quantity) {
    state_.add_violation(Promise::kProtocol, order_id, "{} {} with {} open", action, quantity,
                         open_quantity);
    return false;
  }
  return true;
}

std::optional<Execution> AccountChecker::count_execution(const ouch::Executed& report,
                                                         const Order* order,
                                                         bool is_of_current_day) {
  const bool has_terms = is_of_current_day && order != nullptr && !order->is_market() &&
                         (!order->is_ambiguous || order->state == OrderState::kOpen);
  const Execution execution{
      .match_number = report.match_number,
      .account_id = state_.id,
      .order_id = report.order_id,
      .quantity = report.quantity,
      .price = static_cast<Price>(report.price),
      .liquidity = report.get_sided_liquidity(),
      .reserve_price = has_terms && is_buy(order->side) ? order->price : Price{}};
  if (has_terms &&
      (is_buy(order->side) ? execution.price > order->price : execution.price < order->price)) {
    state_.add_violation(Promise::kProtocol, order->id, "executed at {}, through its limit {}",
                         format_price(execution.price), format_price(order->price));
  }
  if (has_terms && order->is_post_only && report.liquidity == Liquidity::kRemoved) {
    state_.add_violation(Promise::kProtocol, order->id,
                         "is post-only, but took liquidity in match {}", report.match_number);
  }
  if (!state_.check_sum_range(state_.executed_value.gross)) {
    return std::nullopt;
  }
  if (state_.shard.has_stream() && !pair_execution(execution)) {
    if (is_continuous_) {
      state_.add_violation(Promise::kExactBalance, report.order_id,
                           "match {} reached the client more often than the stream",
                           report.match_number);
    }
    return std::nullopt;
  }
  const std::optional<Side> side =
      has_terms && order->side != Side{} ? order->side : report.order_side;
  state_.has_all_executions &= side.has_value();
  state_.executed_value += Exposure::from_executed_value(side == Side::kBuy, execution.get_value());
  if (is_of_current_day) {
    state_.highest_accepted_id = std::max(state_.highest_accepted_id, report.order_id);
  }
  return execution;
}

void AccountChecker::on_unapplied_execution(const Execution& execution) {
  const Money value = execution.get_value();
  refusal_check_.on_exposure_change(0, {value, {value, value}});
  restatement_check_.on_unapplied_execution(execution);
}

void AccountChecker::on_report(std::uint32_t session_index, const ouch::Rejected& report) {
  const bool is_balance_reject = report.reason == RejectReason::kInsufficientBalance;
  state_.shard.result.counts.balance_reject_count += is_balance_reject ? 1 : 0;
  Order* order = state_.orders.find_order(report.order_id);
  if (order == nullptr || order->is_ambiguous || order->session_index != session_index) {
    return;
  }
  if (order->is_acked) {
    state_.add_violation(Promise::kProtocol, order->id, "rejected with reason {:#x} after its ack",
                         to_underlying(report.reason));
    return;
  }
  order->state = OrderState::kClosed;
  if (!is_balance_reject && report.reason != RejectReason::kInvalidOrderId) {
    // The reject may come from an engine, whose log then has the request.
    highest_unacked_id_ = std::max(highest_unacked_id_, order->id);
  }
  if (is_balance_reject && !report.stream_sequence) {
    state_.add_violation(Promise::kProtocol, order->id,
                         "the balance reject names no stream sequence");
  } else if (is_balance_reject && session_index == view_session_index_) {
    refusal_check_.on_balance_reject(state_, *order, *report.stream_sequence);
    exposure_check_.on_gateway_sequence(state_, *report.stream_sequence);
  } else if (report.reason == RejectReason::kStaleEpoch ||
             report.reason == RejectReason::kAccountKilled) {
    refusal_check_.on_request_in_doubt(state_, order->request_index);
  }
  // An engine may have ignored a replace, which frees its id for the resend that is refused here.
  const bool is_resent_replace = order->is_resent && order->original_id != OrderId{};
  order->is_refused_for_gap = report.reason == RejectReason::kStreamGap && !is_resent_replace;
  check_gap_refusal(state_, *order);
}

void AccountChecker::on_report(std::uint32_t session_index, const BalanceAnswer& answer) {
  balance_check_.on_answer(state_, answer);
  if (session_index != view_session_index_) {
    return;
  }
  // A reinstatement gives the session an epoch without another restatement.
  min_restatement_epoch_ = std::max(min_restatement_epoch_, answer.epoch);
  if (answer.epoch >= view_epoch_) {
    exposure_check_.on_balance_answer(answer.sequence);
    exposure_check_.on_gateway_sequence(state_, answer.sequence);
  }
  if (answer.reserved == state_.open_value.gross) {
    refusal_check_.on_withdrawals_settled(answer.sequence);
  }
  if (state_.shard.is_quiescent) {
    balance_check_.set_final_answer(state_, answer);
  }
}

}  // namespace kestrel::history
