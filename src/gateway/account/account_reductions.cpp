// The part of Account that applies Cancels, Modifys and Mass Cancels: in their turn, or ahead of
// held requests whose outcomes they cannot change.

#include <set>

#include "gateway/account/account.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxBroadcastReductionCount = 1024;  // Each goes to every engine.

}  // namespace

void Account::decide_reduction(const ClientRequest& request) {
  if (!apply_reduction(request, orders_.get_oldest_position()) && unrestated_engines_.any())
      [[unlikely]] {
    defer_reduction(request);
  }
}

// OUCH ignores a malformed reduction, and that of an order that is gone.
bool Account::apply_reduction(const ClientRequest& request, RequestPosition position) {
  if (request.invalid_reason != RejectReason{}) [[unlikely]] {
    return true;
  }
  // Earlier reductions of a restated order are applied with its engine's fence reply.
  if (state_ != AccountState::kActive && find_restated_order(request.order_id) == nullptr)
      [[unlikely]] {
    return false;
  }
  return orders_.reduce_order({request.order_id, request.quantity, position, request.side});
}

void Account::defer_reduction(const ClientRequest& request) {
  if (!holds_.defer_reduction(request)) {
    get_client().send_report({.type = ReportType::kAborted});  // OUCH cannot reject a cancel.
  }
}

void Account::apply_deferred_reductions(EngineId engine_id) {
  holds_.apply_deferred_reductions([&](const ClientRequest& request) {
    if (request.type == RequestType::kMassCancel) {
      return continue_mass_cancel(request, EngineSet{}.set(to_underlying(engine_id)));
    }
    return apply_reduction(request, orders_.get_oldest_position()) || unrestated_engines_.none();
  });
}

// The reductions stay deferred, so that their orders record them; the second copy has no effect.
// That is false for two Modifys of one order, and a Mass Cancel may yet prove to be a resend.
void Account::broadcast_deferred_reductions() {
  if (state_ != AccountState::kFencing) {
    return;
  }
  std::set<OrderId> modified_ids;
  for (std::size_t count = 0; const ClientRequest& request : holds_.get_deferred_reductions()) {
    if (++count > kMaxBroadcastReductionCount || request.type == RequestType::kMassCancel ||
        (request.type == RequestType::kModify && !modified_ids.insert(request.order_id).second)) {
      return;
    }
    for (std::size_t index = 0; index < context_.engines.size(); ++index) {
      if (request.invalid_reason == RejectReason{} && unrestated_engines_[index] &&
          !context_.engines[index].has_waiting_fence(get_id())) {
        orders_.send_unrestated_reduction(static_cast<EngineId>(index), request);
      }
    }
  }
}

void Account::discard_deferred_reductions(RejectReason reason) {
  holds_.apply_deferred_reductions([&](const ClientRequest& request) {
    if (request.type == RequestType::kMassCancel) {
      send_reject(request, reason);
    }
    return true;
  });
}

bool Account::try_early_reduction(const ClientRequest& request, RequestPosition position) {
  const Order* const order = find_restated_order(request.order_id);
  if (order == nullptr) {
    return unrestated_engines_.none() && !conflicts_.is_order_named(request.order_id);
  }
  if (has_conflict(*order) && order->get_uncanceled_quantity() > 0) {
    holds_.add_blocked_reduction(position, context_.now.monotonic);
    return false;
  }
  if (order->is_pending_replacement && conflicts_.is_order_named(order->id)) {
    return false;  // If the Replace is ignored, a held request can reuse its id.
  }
  return apply_reduction(request, position);
}

void Account::retry_reductions(OrderId order_id) {
  for (HeldRequest* held = conflicts_.find_first_reduction(order_id);
       held != nullptr && try_early_reduction(held->request, held->position);
       held = conflicts_.find_first_reduction(order_id)) {
    conflicts_.remove_request(*held);
    held->is_done = true;
  }
}

bool Account::has_conflict(const Order& order) const {
  return conflicts_.has_conflict(order.id, get_book_side(order), order.price);
}

const Order* Account::find_restated_order(OrderId order_id) const {
  const Order* const order = orders_.find_order(order_id);
  return order != nullptr && !unrestated_engines_[to_underlying(order->engine_id)] ? order
                                                                                   : nullptr;
}

BookSide Account::get_book_side(const Order& order) const {
  return {context_.reference_data.find_instrument(order.instrument_id)->symbol, is_buy(order.side)};
}

Account::HoldReason Account::decide_mass_cancel(const ClientRequest& request) {
  if (state_ == AccountState::kMoved) {
    return reject_request(request, move_reject_reason_);
  }
  if (unrestated_engines_.any() && !are_engines_overdue_) {
    return HoldReason::kLogin;  // It may yet prove to be a resend.
  }
  const auto filter = resolve_filter(request);
  if (!filter || !is_valid_order_id(request.order_id)) {
    return reject_request(request, filter ? RejectReason::kInvalidOrderId : filter.error());
  }
  use_order_id(request.order_id);
  if (unrestated_engines_.none()) {
    orders_.start_mass_cancel(request, *filter);
  } else {
    finish_or_defer_mass_cancel(request);
  }
  return HoldReason::kNone;
}

void Account::finish_or_defer_mass_cancel(const ClientRequest& request) {
  if (!continue_mass_cancel(request, context_.get_all_engines())) {
    defer_reduction(request);
  }
}

// It has taken effect at some engine, so it is confirmed even if another has seen its id.
bool Account::continue_mass_cancel(const ClientRequest& request, EngineSet engines) {
  engines &= select_mass_cancel_engines(request.order_id);
  orders_.cancel_known_orders(
      resolve_filter(request).value(), orders_.get_oldest_position(),
      [&](const Order& order) { return engines[to_underlying(order.engine_id)]; });
  if (unrestated_engines_.any()) {
    return false;
  }
  orders_.confirm_mass_cancel(request);
  return true;
}

void Account::start_early_mass_cancel(HeldRequest& held) {
  const ClientRequest& request = held.request;
  const auto filter = resolve_filter(request);
  const bool is_id_unused =
      request.order_id > std::max(get_highest_sent_id(), conflicts_.get_highest_order_id()) &&
      is_valid_order_id(request.order_id) && (unrestated_engines_.none() || are_engines_overdue_);
  if (!filter || !(is_id_unused || held.has_started) || state_ == AccountState::kMoved) {
    return;
  }
  if (conflicts_.is_mass_cancel_covered(request)) {  // A scan could cancel nothing.
    if (orders_.may_have_orders(*filter)) {
      holds_.add_blocked_reduction(held.position, context_.now.monotonic);
    }
    return;
  }
  held.has_started = true;
  const EngineSet engines = select_mass_cancel_engines(request.order_id);
  orders_.cancel_known_orders(*filter, held.position, [&](const Order& order) {
    if (!engines[to_underlying(order.engine_id)] || order.get_uncanceled_quantity() == 0) {
      return false;
    }
    const bool is_blocked =
        has_conflict(order) || conflicts_.find_first_reduction(order.id) != nullptr;
    if (is_blocked) {
      holds_.add_blocked_reduction(held.position, context_.now.monotonic);
    }
    return !is_blocked;
  });
}

EngineSet Account::select_mass_cancel_engines(OrderId order_id) const {
  EngineSet engines;
  for (std::size_t index = 0; const FenceReply& reply : first_fence_replies_) {
    engines[index++] = reply.day_number != day_number_ || reply.highest_order_id < order_id;
  }
  return engines & ~unrestated_engines_;
}

tl::expected<OrderFilter, RejectReason> Account::resolve_filter(
    const ClientRequest& request) const {
  if (request.invalid_reason != RejectReason{}) {
    return tl::unexpected{request.invalid_reason};
  }
  if (!request.has_symbol) {
    return OrderFilter{kNoInstrument, request.side};
  }
  const Instrument* const instrument = context_.reference_data.find_instrument(request.symbol);
  if (instrument == nullptr) {
    return tl::unexpected{RejectReason::kUnknownSymbol};
  }
  return OrderFilter{instrument->id, request.side};
}

}  // namespace kestrel::gateway
