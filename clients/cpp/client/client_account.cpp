#include "client/client_account.h"

#include <algorithm>

namespace kestrel {

SubmitResult<OrderId> ClientAccount::submit_request(ouch::EnterOrder request) {
  if (!is_ready()) {
    return tl::unexpected{SubmitError::kNotReady};
  }
  return allocate_order_id(request.order_id).map([&] {
    orders_.insert_order({.terms = request,
                          .state = ClientOrder::State::kPendingEnter,
                          .open_quantity = request.quantity});
    writer_.append_request(request);
    return request.order_id;
  });
}

SubmitResult<OrderId> ClientAccount::submit_request(ouch::ReplaceOrder request) {
  if (!is_ready()) {
    return tl::unexpected{SubmitError::kNotReady};
  }
  const ClientOrder* original = orders_.find_order(request.original_order_id);
  if (original == nullptr) {
    return tl::unexpected{SubmitError::kUnknownOrder};
  }
  return allocate_order_id(request.order_id).map([&] {
    ouch::EnterOrder terms = original->terms;
    terms.order_id = request.order_id;
    terms.side = original->get_final_side();
    terms.quantity = request.quantity;
    terms.price = request.price;
    terms.time_in_force = request.time_in_force;
    terms.display = request.display;
    terms.sweep = request.sweep;
    terms.client_order_id = request.client_order_id;
    terms.post_only = request.post_only;
    terms.minimum_quantity = request.minimum_quantity;
    orders_.insert_order({.terms = terms,
                          .state = ClientOrder::State::kPendingReplace,
                          .open_quantity = request.quantity,
                          .original_order_id = request.original_order_id});
    writer_.append_request(request);
    return request.order_id;
  });
}

SubmitResult<OrderId> ClientAccount::submit_request(ouch::MassCancel request,
                                                    bool is_takeover_pending) {
  if (is_ready()) {
    if (const SubmitResult<> result = allocate_order_id(request.order_id); !result) {
      return tl::unexpected{result.error()};
    }
    const ouch::EnterOrder terms{.order_id = request.order_id,
                                 .side = request.side_filter.value_or(Side{}),
                                 .symbol = request.symbol,
                                 .account_index = account_index_};
    orders_.insert_order({terms, ClientOrder::State::kPendingMassCancel});
    writer_.append_request(request);
  } else {
    request.order_id = OrderId{};
  }
  if (is_moved_ && !is_takeover_pending) {
    has_failed_mass_cancel_ = true;
    if (is_ready()) {
      return request.order_id;  // The gateway rejects it, so it selects no order.
    }
  }
  if (is_takeover_pending || may_have_foreign_orders_) {
    defer_mass_cancel(request, is_takeover_pending);
  }
  // The reply shows receipt, not completion, so each order records its own pending cancel.
  for (ClientOrder* order : orders_.get_sorted_orders()) {
    if (!matches_filter(*order, request)) {
      continue;
    }
    order->cancel_quantity = 0;
    if (!is_ready() && admit_reduction(order)) {
      send_pending_reduction(*order, *order);
    }
  }
  return request.order_id;
}

SubmitResult<> ClientAccount::submit_request(const ouch::CancelOrder& request) {
  ClientOrder* const order = orders_.find_order(request.order_id);
  if (order != nullptr) {
    record_cancel(*order, request.quantity);
  } else if (request.quantity == 0 && cancel_targets_.contains(request.order_id)) {
    return submit_request(
        ouch::CancelOrder{cancel_targets_.at(request.order_id), 0, account_index_});
  } else if (!is_ready()) {
    return tl::unexpected{SubmitError::kNotReady};
  }
  if (admit_reduction(order)) {
    writer_.append_request(request);
  }
  return {};
}

SubmitResult<> ClientAccount::submit_request(const ouch::ModifyOrder& request) {
  ClientOrder* const order = orders_.find_order(request.order_id);
  if (order == nullptr) {
    return tl::unexpected{is_ready() ? SubmitError::kUnknownOrder : SubmitError::kNotReady};
  }
  const bool is_sell = request.side == Side::kSell || request.side == Side::kSellShort ||
                       request.side == Side::kSellShortExempt;
  if (!(is_buy(order->terms.side) ? is_buy(request.side) : is_sell)) {
    return tl::unexpected{SubmitError::kInvalidSide};
  }
  record_cancel(*order, request.quantity);
  order->has_overlapping_modifies |= order->get_final_side() != order->terms.side;
  order->modified_side = request.side;
  if (admit_reduction(order)) {
    order->record_sent_side(request.side);
    writer_.append_request(request);
  }
  return {};
}

SubmitResult<> ClientAccount::query_balance(std::optional<Symbol> symbol) {
  if (!is_ready()) {
    return tl::unexpected{SubmitError::kNotReady};
  }
  pending_query_symbols_.push_back(symbol);
  send_balance_query(symbol);
  return {};
}

bool ClientAccount::matches_filter(const ClientOrder& order, const ouch::MassCancel& filter) {
  return order.state != ClientOrder::State::kPendingMassCancel &&
         (filter.symbol == ouch::kBlankSymbol || filter.symbol == order.terms.symbol) &&
         (!filter.side_filter || filter.side_filter == order.get_final_side());
}

SubmitResult<> ClientAccount::allocate_order_id(OrderId& order_id) {
  if (order_id == OrderId{}) {
    order_id = next_order_id_;
  }
  if (order_id < min_order_id_ || order_id == OrderId{UINT32_MAX} ||
      order_id > std::max(min_order_id_, kFirstDenseOrderId)) {
    return tl::unexpected{SubmitError::kInvalidOrderId};
  }
  next_order_id_ = OrderId{to_underlying(order_id) + 1};
  min_order_id_ = next_order_id_;
  is_id_restart_due_ = false;
  return {};
}

void ClientAccount::record_cancel(ClientOrder& order, Quantity quantity) {
  order.cancel_quantity = std::min(order.cancel_quantity, quantity);
  if (quantity > 0) {
    return;
  }
  for (ClientOrder* original = orders_.find_original_order(order);
       original != nullptr && original->cancel_quantity > 0;
       original = orders_.find_original_order(*original)) {
    original->cancel_quantity = 0;
    if (!is_ready() && admit_reduction(original)) {
      send_pending_reduction(*original, *original);
    }
  }
}

bool ClientAccount::admit_reduction(const ClientOrder* order) {
  if (is_ready() || is_addressable(*order)) [[likely]] {
    return true;
  }
  has_unsent_reductions_ = true;
  return false;
}

void ClientAccount::send_pending_reduction(ClientOrder& order, const ClientOrder& current) {
  const OrderId order_id = order.terms.order_id;
  const Quantity quantity = std::min(order.cancel_quantity, kMaxQuantity);
  // After a resume, the side in `current` may precede an earlier Modify that the gateway has read.
  const bool may_differ = order.modified_side != current.terms.side ||
                          current.has_overlapping_modifies ||
                          current.unanswered_side_change_count > 0;
  if (order.modified_side != Side{} && may_differ && quantity > 0) {
    order.record_sent_side(order.modified_side);
    writer_.append_request(
        ouch::ModifyOrder{order_id, order.modified_side, quantity, account_index_});
  } else if (order.cancel_quantity < current.open_quantity) {
    writer_.append_request(ouch::CancelOrder{order_id, quantity, account_index_});
  }
}

void ClientAccount::send_balance_query(std::optional<Symbol> symbol) {
  writer_.append_request(ouch::AccountQuery{
      .account_index = account_index_, .is_balance_query = true, .position_symbol = symbol});
}

void ClientAccount::on_report(const ouch::AccountQueryResponse& report) {
  if (state_ == State::kRecovering) {
    finish_recovery(report);
  } else if (!pending_query_symbols_.empty()) {
    pending_query_symbols_.pop_front();
    if (is_recovered()) {
      epoch_ = report.epoch.value_or(epoch_);  // A reinstatement raises it within a session.
    }
    listener_.invoke_callback<&ClientListener::on_balance>(report);
  }
}

void ClientAccount::apply_report(const ouch::Accepted& report) {
  if (report.is_restated) [[unlikely]] {
    return;  // A fence reply can follow the marker of a moved account. It answers no request.
  }
  if (ClientOrder* order = orders_.find_order(report.order_id)) {
    order->order_reference = report.order_reference;
    confirm_order(*order, report.state, report.quantity);
  }
  listener_.invoke_callback<&ClientListener::on_accepted>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::Replaced& report) {
  ClientOrder* original = orders_.find_order(report.original_order_id);
  if (ClientOrder* order = orders_.find_order(report.order_id)) {
    order->executed_quantity = original != nullptr ? original->executed_quantity : 0;
    order->order_reference = report.order_reference;
    confirm_order(*order, report.state, report.quantity);
  }
  if (original != nullptr) {
    orders_.erase_order(*original, failed_replaces_);
  }
  listener_.invoke_callback<&ClientListener::on_replaced>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::Modified& report) {
  if (is_unfenced()) {
    return;  // As for Canceled.
  }
  if (ClientOrder* order = orders_.find_order(report.order_id)) {
    order->apply_reported_side(report.side);
    order->clear_confirmed_modify();
    reduce_order(*order, order->open_quantity - std::min(order->open_quantity, report.quantity));
  }
  listener_.invoke_callback<&ClientListener::on_modified>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::Canceled& report) {
  if (is_unfenced()) {
    return;  // The application has not seen the order's restatement. The next session resolves it.
  }
  if (ClientOrder* order = orders_.find_order(report.order_id)) {
    reduce_order(*order, report.quantity);
  }
  listener_.invoke_callback<&ClientListener::on_canceled>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::Executed& report) {
  if (is_unfenced()) {
    return;  // Its offset from the cursor is unknown. The next session restates it.
  }
  count_execution(report.match_number);
  if (ClientOrder* order = orders_.find_order(report.order_id)) {
    order->executed_quantity += report.quantity;
    reduce_order(*order, report.quantity);
  }
  listener_.invoke_callback<&ClientListener::on_executed>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::BrokenTrade& report) {
  if (!is_unfenced()) {  // As for Executed.
    count_execution(report.match_number);
    listener_.invoke_callback<&ClientListener::on_trade_broken>(report);
  }
}

void ClientAccount::apply_report(const ouch::Rejected& report) {
  if (report.order_id == OrderId{} && !pending_query_symbols_.empty()) {
    pending_query_symbols_.pop_front();  // A query has no order id.
  }
  if (is_resolved(report.order_id)) {
    return;  // A replace whose original order closed first already has its outcome.
  }
  erase_pending_request(report.order_id);
  listener_.invoke_callback<&ClientListener::on_rejected>(report);
  resolve_failed_replaces();
}

void ClientAccount::apply_report(const ouch::MassCancelResponse& report) {
  erase_pending_request(report.order_id);
  listener_.invoke_callback<&ClientListener::on_mass_cancel_received>(report);
  resolve_failed_replaces();
}

void ClientAccount::confirm_order(ClientOrder& order, ouch::OrderState state,
                                  Quantity open_quantity) {
  orders_.confirm_order(order);
  order.open_quantity = open_quantity;
  if (state == ouch::OrderState::kDead) {
    orders_.erase_order(order, failed_replaces_);
  }
}

void ClientAccount::reduce_order(ClientOrder& order, Quantity quantity) {
  if (quantity < order.open_quantity) {
    order.open_quantity -= quantity;
    return;
  }
  orders_.erase_order(order, failed_replaces_);
  if (is_id_restart_due_ && orders_.get_order_count() == 0) [[unlikely]] {
    restart_order_ids(OrderId{1});
  }
}

bool ClientAccount::is_resolved(OrderId order_id) {
  return order_id != OrderId{} && order_id < next_order_id_ &&
         orders_.find_order(order_id) == nullptr;
}

void ClientAccount::erase_pending_request(OrderId order_id) {
  ClientOrder* order = orders_.find_order(order_id);
  if (order == nullptr || order->state == ClientOrder::State::kOpen) {
    return;
  }
  ClientOrder* const original = orders_.find_original_order(*order);
  if (original != nullptr && original->cancel_quantity == 0 && order->cancel_quantity == 0) {
    send_pending_reduction(*original, *original);  // See record_cancel.
  }
  orders_.erase_order(*order, failed_replaces_);
  if (original != nullptr) {
    for (const ouch::EnterOrder& terms : failed_replaces_) {
      cancel_targets_[terms.order_id] = original->terms.order_id;
    }
  }
}

void ClientAccount::count_execution(MatchNumber match_number, std::uint64_t generation_base) {
  const std::size_t engine_index = to_underlying(get_engine_id(match_number));
  if (engine_index >= execution_counts_.size()) {
    execution_counts_.resize(engine_index + 1);
  }
  execution_counts_[engine_index] = std::max(execution_counts_[engine_index], generation_base) + 1;
}

void ClientAccount::resolve_failed_replaces() {
  for (const ouch::EnterOrder& terms : failed_replaces_) {
    deliver_resolution({.order = terms, .was_unanswered = true});
  }
  failed_replaces_.clear();
}

void ClientAccount::deliver_resolution(const OrderResolution& resolution) {
  cancel_targets_.erase(resolution.order.order_id);
  listener_.invoke_callback<&ClientListener::on_order_resolved>(resolution);
}

}  // namespace kestrel
