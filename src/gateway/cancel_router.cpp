#include "gateway/cancel_router.h"

#include "gateway/session.h"

namespace kestrel::gateway {

bool CancelRouter::cancel_order(Account& account, OrderId order_id, Quantity quantity,
                                CancelReason reason) {
  Order* const order = account.orders.find(order_id);
  if (order == nullptr) {
    return false;
  }
  reduce_order(account, *order, quantity, reason);
  return true;
}

void CancelRouter::cancel_known_orders(Account& account, OrderFilter filter, EngineSet engines,
                                       OrderId end_order_id) {
  account.orders.visit_entries([&](Order& order) {
    if (order.id < end_order_id && engines[to_underlying(order.engine_id)] &&
        filter.matches_order(order)) {
      reduce_order(account, order, 0, CancelReason::kUser);
    }
  });
}

void CancelRouter::start_mass_cancel(Account& account, const ouch::MassCancel& request,
                                     OrderFilter filter, EngineSet engines) {
  // Mass cancels have no bound, so an overloaded engine gets individual cancels instead.
  EngineSet overloaded_engines;
  for (std::size_t index = 0; index < context_.engine_channels.size(); ++index) {
    overloaded_engines[index] = context_.is_overloaded(static_cast<EngineId>(index));
  }
  if (overloaded_engines.any()) {
    cancel_known_orders(account, filter, engines & overloaded_engines, request.order_id);
    engines &= ~overloaded_engines;
  }
  if (engines.none()) {
    confirm_mass_cancel(account, request);
    return;
  }
  send_mass_cancel(
      account,
      {.instrument_id = filter.instrument_id, .order_id = request.order_id, .side = filter.side},
      engines);
  account.mass_cancels[request.order_id] = {request, engines.count()};
}

void CancelRouter::cancel_all_orders(Account& account) {
  const MassCancelRequest request{
      .reason = CancelReason::kSystem, .account_id = account.id, .epoch = account.epoch};
  if (account.state == AccountState::kMoved) {
    delayed_mass_cancels_.push_back(
        {context_.now.monotonic + context_.config.login_timeout, request});
  } else {
    send_mass_cancel(account, request, context_.all_engines);
  }
}

void CancelRouter::send_delayed_mass_cancels() {
  for (; !delayed_mass_cancels_.empty() &&
         delayed_mass_cancels_.front().send_time <= context_.now.monotonic;
       delayed_mass_cancels_.pop_front()) {
    const MassCancelRequest& request = delayed_mass_cancels_.front().request;
    // An account whose session still exists receives the responses, so it must count the requests.
    if (Account* const account =
            context_.accounts.find_by_epoch(request.account_id, request.epoch)) {
      send_mass_cancel(*account, request, context_.all_engines);
      continue;
    }
    for (ChannelClient& channel : context_.engine_channels) {
      channel.send_message(request);
    }
  }
}

void CancelRouter::on_cancel_answered(Account& account, Order& order) {
  order.has_pending_cancel = false;
  if (order.has_unsent_cancel) {
    send_cancel(account, order, CancelReason::kUser);
    account.pending_requests.clear_barrier();  // The client may have sent it before a held order.
  }
}

void CancelRouter::on_mass_cancel_answered(Account& account, OrderId order_id, bool is_stale) {
  const auto entry = account.mass_cancels.find(order_id);
  if (entry == account.mass_cancels.end()) {
    return;
  }
  if (is_stale) {
    send_report(account,
                ouch::Rejected{context_.get_timestamp(), order_id, RejectReason::kStaleEpoch});
    account.mass_cancels.erase(entry);
  } else if (--entry->second.unanswered_count == 0) {
    confirm_mass_cancel(account, entry->second.request);
    account.mass_cancels.erase(entry);
  }
}

void CancelRouter::reduce_order(Account& account, Order& order, Quantity quantity,
                                CancelReason reason) {
  if (quantity >= order.get_uncanceled_quantity()) {
    return;
  }
  order.cancel_quantity = quantity;
  if (quantity > 0 && order.has_pending_cancel && context_.is_overloaded(order.engine_id)) {
    order.has_unsent_cancel = true;
    return;
  }
  send_cancel(account, order, reason);
}

void CancelRouter::send_cancel(Account& account, Order& order, CancelReason reason) {
  order.has_pending_cancel = true;
  order.has_unsent_cancel = false;
  context_.send_request(
      account, order.engine_id,
      CancelRequest{.reason = reason, .order_id = order.id, .quantity = order.cancel_quantity});
}

void CancelRouter::confirm_mass_cancel(const Account& account, const ouch::MassCancel& request) {
  send_report(account, ouch::MassCancelResponse{.timestamp = context_.get_timestamp(),
                                                .order_id = request.order_id,
                                                .firm = request.firm,
                                                .symbol = request.symbol,
                                                .side_filter = request.side_filter});
}

void CancelRouter::send_mass_cancel(Account& account, const MassCancelRequest& request,
                                    EngineSet engines) {
  for (std::size_t index = 0; index < context_.engine_channels.size(); ++index) {
    if (engines[index]) {
      context_.send_request(account, static_cast<EngineId>(index), request);
    }
  }
}

}  // namespace kestrel::gateway
