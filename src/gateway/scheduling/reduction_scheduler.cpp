#include "gateway/scheduling/reduction_scheduler.h"

#include <set>

#include "gateway/scheduling/waiting_reductions.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxBroadcastReductionCount = 1024;  // Each goes to every engine.

}  // namespace

ReductionScheduler::ReductionScheduler(const OwnershipState& ownership, OrderIdSeries& ids,
                                       OrderTracker& orders, HoldQueue& holds,
                                       ConflictIndex& conflicts)
    : context_{orders.get_context()},
      ownership_{ownership},
      ids_{ids},
      orders_{orders},
      holds_{holds},
      conflicts_{conflicts} {}

void ReductionScheduler::defer_reduction(const ClientRequest& request) {
  if (!holds_.defer_reduction(request)) {
    orders_.get_client().send_report(
        {.type = ReportType::kAborted});  // OUCH cannot reject a cancel.
  }
}

void ReductionScheduler::apply_deferred_reductions(EngineId engine_id) {
  holds_.apply_deferred_reductions([&](const ClientRequest& request) {
    if (request.type == RequestType::kMassCancel) {
      return continue_mass_cancel(request, EngineSet{}.set(to_underlying(engine_id)));
    }
    return apply_reduction(ownership_, orders_, request, orders_.get_oldest_position()) ||
           ownership_.are_all_restated();
  });
}

// The reductions stay deferred, so that their orders record them; the second copy has no effect.
// That is false for two Modifys of one order, and a Mass Cancel may yet prove to be a resend.
void ReductionScheduler::broadcast_deferred_reductions() {
  if (ownership_.get_state() != AccountState::kFencing) {
    return;
  }
  std::set<OrderId> modified_ids;
  for (std::size_t count = 0; const ClientRequest& request : holds_.get_deferred_reductions()) {
    if (++count > kMaxBroadcastReductionCount || request.type == RequestType::kMassCancel ||
        (request.type == RequestType::kModify && !modified_ids.insert(request.order_id).second)) {
      return;
    }
    for (std::size_t index = 0; index < context_.engines.size(); ++index) {
      if (request.invalid_reason == RejectReason{} && ownership_.get_unrestated_engines()[index] &&
          !context_.engines[index].has_waiting_fence(orders_.get_account_id())) {
        orders_.send_unrestated_reduction(static_cast<EngineId>(index), request);
      }
    }
  }
}

void ReductionScheduler::discard_deferred_reductions(RejectReason reason) {
  holds_.apply_deferred_reductions([&](const ClientRequest& request) {
    if (request.type == RequestType::kMassCancel) {
      OrderIdSeries::send_reject(request, reason, orders_);
    }
    return true;
  });
}

bool ReductionScheduler::try_early_reduction(const ClientRequest& request,
                                             RequestPosition position) {
  const Order* const order = find_restated_order(ownership_, orders_, request.order_id);
  if (order == nullptr) {
    return ownership_.are_all_restated() && !conflicts_.is_order_named(request.order_id);
  }
  if (has_conflict(*order) && order->get_uncanceled_quantity() > 0) {
    holds_.add_blocked_reduction(position, context_.now.monotonic);
    return false;
  }
  if (order->is_pending_replacement && conflicts_.is_order_named(order->id)) {
    return false;  // If the Replace is ignored, a held request can reuse its id.
  }
  return apply_reduction(ownership_, orders_, request, position);
}

void ReductionScheduler::retry_reductions(OrderId order_id) {
  for (HeldRequest* held = conflicts_.find_first_reduction(order_id);
       held != nullptr && try_early_reduction(held->request, held->position);
       held = conflicts_.find_first_reduction(order_id)) {
    conflicts_.remove_request(*held);
    held->is_done = true;
  }
}

void ReductionScheduler::expire_blocking_requests(RejectReason reason) {
  WaitingReductions reductions;
  holds_.visit_requests_backwards([&](HeldRequest& held) {
    const ClientRequest& request = held.request;
    if (held.is_done) {
      return;
    }
    if (request.type >= RequestType::kCancel) {
      const Order* const order = find_restated_order(ownership_, orders_, request.order_id);
      if (order != nullptr && order->get_uncanceled_quantity() > 0) {
        reductions.add_order(order->id, get_book_side(*order), order->price);
      }
    } else if (request.type == RequestType::kMassCancel) {
      if (const auto filter = resolve_filter(request); filter && orders_.may_have_orders(*filter)) {
        reductions.add_mass_cancel(request);
      }
    } else if (held.may_send_order() && reductions.is_blocked_by(held)) {
      held.expiry_reason = reason;
      context_.metrics.expiry_count.add();
    }
  });
}

bool ReductionScheduler::has_conflict(const Order& order) const {
  return conflicts_.has_conflict(order.id, get_book_side(order), order.price);
}

BookSide ReductionScheduler::get_book_side(const Order& order) const {
  return {context_.reference_data.find_instrument(order.instrument_id)->symbol, is_buy(order.side)};
}

bool ReductionScheduler::decide_mass_cancel(const ClientRequest& request) {
  if (ownership_.is_moved()) {
    ids_.reject_request(request, ownership_.get_move_reject_reason(), orders_);
    return true;
  }
  if (!ownership_.are_all_restated() && !ownership_.are_engines_overdue()) {
    return false;  // It may yet prove to be a resend.
  }
  const auto filter = resolve_filter(request);
  if (!filter || !ids_.is_valid_id(request.order_id, orders_)) {
    ids_.reject_request(request, filter ? RejectReason::kInvalidOrderId : filter.error(), orders_);
    return true;
  }
  ids_.use_id(request.order_id, orders_);
  if (ownership_.are_all_restated()) {
    orders_.start_mass_cancel(request, *filter);
  } else {
    finish_or_defer_mass_cancel(request);
  }
  return true;
}

void ReductionScheduler::finish_or_defer_mass_cancel(const ClientRequest& request) {
  if (!continue_mass_cancel(request, context_.get_all_engines())) {
    defer_reduction(request);
  }
}

// It has taken effect at some engine, so it is confirmed even if another has seen its id.
bool ReductionScheduler::continue_mass_cancel(const ClientRequest& request, EngineSet engines) {
  // Its symbol may have been delisted since, which follows the close of all its orders.
  if (const auto filter = resolve_filter(request)) {
    orders_.cancel_known_orders(request.order_id, *filter, orders_.get_oldest_position(),
                                engines & select_mass_cancel_engines(request.order_id));
  }
  if (!ownership_.are_all_restated()) {
    return false;
  }
  orders_.confirm_mass_cancel(request);
  return true;
}

void ReductionScheduler::start_early_mass_cancel(HeldRequest& held) {
  const ClientRequest& request = held.request;
  const auto filter = resolve_filter(request);
  const bool is_id_unused = request.order_id > std::max(ids_.get_highest_sent_id(orders_),
                                                        conflicts_.get_highest_order_id()) &&
                            ids_.is_valid_id(request.order_id, orders_) &&
                            (ownership_.are_all_restated() || ownership_.are_engines_overdue());
  if (!filter || !(is_id_unused || held.has_started) || ownership_.is_moved()) {
    return;
  }
  if (conflicts_.is_mass_cancel_covered(request)) {  // A scan could cancel nothing.
    if (orders_.may_have_orders(*filter)) {
      holds_.add_blocked_reduction(held.position, context_.now.monotonic);
    }
    return;
  }
  held.has_started = true;
  if (!orders_.may_have_orders(*filter)) {
    return;
  }
  // An engine gets the Mass Cancel for all of its selected orders, or else in its turn.
  EngineSet blocked_engines = find_held_order_engines(request);
  EngineSet matching_engines;
  orders_.visit_current_orders([&](const Order& order) {
    if (order.get_uncanceled_quantity() == 0 || !filter->may_select(order)) {
      return;
    }
    const std::size_t index = to_underlying(order.engine_id);
    matching_engines[index] = matching_engines[index] || filter->selects(order);
    blocked_engines[index] = blocked_engines[index] ||
                             conflicts_.find_first_reduction(order.id) != nullptr ||
                             (filter->selects(order) && has_conflict(order));
  });
  matching_engines &= select_mass_cancel_engines(request.order_id);
  if ((matching_engines & blocked_engines).any()) {
    holds_.add_blocked_reduction(held.position, context_.now.monotonic);
  }
  orders_.cancel_known_orders(request.order_id, *filter, held.position,
                              matching_engines & ~blocked_engines);
}

EngineSet ReductionScheduler::find_held_order_engines(const ClientRequest& mass_cancel) const {
  if (conflicts_.has_ambiguous_request()) {
    return context_.get_all_engines();
  }
  EngineSet engines;
  for (const Symbol& symbol : conflicts_.list_selected_symbols(mass_cancel)) {
    const Instrument* const instrument = context_.reference_data.find_instrument(symbol);
    if (instrument == nullptr) {
      return context_.get_all_engines();  // The stream may yet list it, at any engine.
    }
    engines.set(to_underlying(instrument->engine_id));
  }
  return engines;
}

EngineSet ReductionScheduler::select_mass_cancel_engines(OrderId order_id) const {
  EngineSet engines;
  for (std::size_t index = 0; const FenceReply& reply : ownership_.get_first_replies()) {
    engines[index++] =
        reply.day_number != orders_.get_day_number() || reply.highest_order_id < order_id;
  }
  return engines & ~ownership_.get_unrestated_engines();
}

tl::expected<OrderFilter, RejectReason> ReductionScheduler::resolve_filter(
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
