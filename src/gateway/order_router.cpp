#include "gateway/order_router.h"

#include "gateway/request_validation.h"
#include "gateway/session.h"

namespace kestrel::gateway {
namespace {

Order make_replacement(const Order& original, const ouch::ReplaceOrder& request) {
  const Quantity executed_quantity = std::min(original.executed_quantity, request.quantity);
  return {.id = request.order_id,
          .instrument_id = original.instrument_id,
          .engine_id = original.engine_id,
          .side = original.side,
          .time_in_force = request.time_in_force,
          .price = static_cast<Price>(request.price),
          .open_quantity = request.quantity - executed_quantity,
          .executed_quantity = executed_quantity,
          .attributes = {request.client_order_id, request.display, original.attributes.capacity}};
}

}  // namespace

OrderRouter::OrderRouter(GatewayContext& context, const ReferenceData& reference_data,
                         CancelRouter& cancels)
    : context_{context},
      reference_data_{reference_data},
      cancels_{cancels},
      approved_count_{context.node.metrics.add_counter("gateway_orders_approved_total",
                                                       "New orders and replaces sent to engines")},
      rejected_count_{context.node.metrics.add_counter("gateway_orders_rejected_total",
                                                       "Requests that the gateway rejected")},
      gap_reject_count_{context.node.metrics.add_counter(
          "gateway_stream_gap_rejects_total", "Requests rejected because of a stream gap")} {}

std::optional<HoldReason> OrderRouter::check_availability(Account& account, const auto& request,
                                                          MonotonicTime arrival_time) {
  if (request.order_id <= account.highest_order_id) [[unlikely]] {
    return HoldReason::kNone;  // OUCH ignores a resend.
  }
  if (account.state == AccountState::kActive) [[likely]] {
    // P5: nothing is approved while the ledger may be missing events.
    return context_.must_wait_for_stream(arrival_time) ? std::optional{HoldReason::kStreamGap}
                                                       : std::nullopt;
  }
  if (account.state == AccountState::kKilled) {
    return account.was_killed_at(arrival_time)
               ? reject_request(account, request, RejectReason::kAccountKilled)
               : HoldReason::kKillCheck;
  }
  if (account.state == AccountState::kMoved) {
    return reject_request(account, request, RejectReason::kStaleEpoch);
  }
  return HoldReason::kLogin;
}

inline std::optional<RejectReason> OrderRouter::check_rules(const Account& account,
                                                            const OrderTerms& terms,
                                                            const Instrument& instrument) const {
  if (reference_data_.get_market_state().phase != MarketPhase::kOpen) {
    return RejectReason::kMarketClosed;
  }
  if (const auto reason = check_instrument_rules(terms, instrument)) {
    return reason;
  }
  if (const auto reason = check_account_limits(terms, instrument.id, account.ledger)) {
    return reason;
  }
  if (context_.is_overloaded(instrument.engine_id)) {
    return RejectReason::kOverloaded;
  }
  return std::nullopt;
}

HoldReason OrderRouter::hold_or_reject(Account& account, const auto& request, RejectReason reason) {
  return account.pending_requests.has_requests_before_barrier()
             ? HoldReason::kReleases
             : reject_request(account, request, reason);
}

// Flattened because GCC returns each small optional through the stack, which defeats store
// forwarding.
[[gnu::flatten]] HoldReason OrderRouter::route_request(Account& account,
                                                       const ouch::EnterOrder& request,
                                                       MonotonicTime arrival_time) {
  if (const auto result = check_availability(account, request, arrival_time)) {
    return *result;
  }
  if (const auto reason = validate_enter(request)) {
    return reject_request(account, request, *reason);
  }
  const Instrument* const instrument = reference_data_.find_instrument(request.symbol);
  if (instrument == nullptr) {
    return reject_request(account, request, RejectReason::kUnknownSymbol);
  }
  const OrderTerms terms{request.side, static_cast<Price>(request.price), request.quantity};
  if (const auto reason = check_rules(account, terms, *instrument)) {
    return reject_request(account, request, *reason);
  }
  const AccountLedger& ledger = account.ledger;
  if (compute_notional(terms.price, terms.quantity) > ledger.balance - ledger.filled) {
    return reject_request(account, request,
                          RejectReason::kInsufficientBalance);  // No release suffices.
  }
  if (ledger.limits.max_open_orders != 0 &&
      account.orders.size() >= ledger.limits.max_open_orders) {
    return hold_or_reject(account, request, RejectReason::kOpenOrderLimit);
  }
  const auto reservation = compute_reservation(terms, instrument->highest_upper_band,
                                               account.exposure.get_available(ledger));
  if (!reservation) {
    return hold_or_reject(account, request, RejectReason::kInsufficientBalance);
  }
  if (!account.rate_limiter.try_acquire(ledger.limits.max_messages_per_second, arrival_time)) {
    return reject_request(account, request, RejectReason::kMessageRateLimit);
  }
  approve_enter(account, request, *instrument, *reservation, arrival_time);
  return HoldReason::kNone;
}

HoldReason OrderRouter::route_request(Account& account, const ouch::ReplaceOrder& request,
                                      MonotonicTime arrival_time) {
  if (const auto result = check_availability(account, request, arrival_time)) {
    return *result;
  }
  const Order* const original = account.orders.find(request.original_order_id);
  if (original == nullptr || original->get_uncanceled_quantity() == 0) {
    return HoldReason::kNone;  // OUCH ignores the replace of an order that is gone.
  }
  if (validate_terms(request)) {
    cancels_.cancel_order(account, request.original_order_id, 0, CancelReason::kSystem);
    return HoldReason::kNone;
  }
  const Order order = make_replacement(*original, request);
  const Instrument& instrument = *reference_data_.find_instrument(order.instrument_id);
  if (const auto reason =
          check_rules(account, {order.side, order.price, request.quantity}, instrument)) {
    return reject_request(account, request, *reason);
  }
  const AccountLedger& ledger = account.ledger;
  const auto reservation = compute_replace_reservation(
      {original->side, original->price, original->get_uncanceled_quantity()},
      {order.side, order.price, order.open_quantity}, instrument.highest_upper_band,
      account.exposure.get_available(ledger));
  if (!reservation) {
    return hold_or_reject(account, request, RejectReason::kInsufficientBalance);
  }
  if (!account.rate_limiter.try_acquire(ledger.limits.max_messages_per_second, arrival_time)) {
    return reject_request(account, request, RejectReason::kMessageRateLimit);
  }
  approve_replace(account, request, order, *reservation);
  return HoldReason::kNone;
}

HoldReason OrderRouter::route_request(Account& account, const ouch::MassCancel& request,
                                      MonotonicTime /*arrival_time*/) {
  if (request.order_id <= account.highest_order_id) {
    return HoldReason::kNone;
  }
  if (account.state == AccountState::kMoved) {
    return reject_request(account, request, RejectReason::kStaleEpoch);
  }
  const bool is_killed = account.state == AccountState::kKilled;
  if (account.unrestated_engines.any() && !is_killed) {
    return HoldReason::kLogin;  // It may yet prove to be a resend.
  }
  const auto filter = resolve_mass_cancel(request);
  if (!filter) {
    return reject_request(account, request, filter.error());
  }
  EngineSet engines = is_killed ? EngineSet{} : context_.all_engines;  // A kill cancels everything.
  if (filter->instrument_id != kNoInstrument) {
    const EngineId engine_id = reference_data_.find_instrument(filter->instrument_id)->engine_id;
    engines &= EngineSet{}.set(to_underlying(engine_id));
  }
  account.highest_order_id = request.order_id;
  cancels_.start_mass_cancel(account, request, *filter, engines);
  return HoldReason::kNone;
}

HoldReason OrderRouter::route_request(Account& account, const UnsupportedRequest& request,
                                      MonotonicTime /*arrival_time*/) {
  return reject_request(account, request, RejectReason::kUnsupportedRequest);
}

void OrderRouter::apply_held_mass_cancel(Account& account, const ouch::MassCancel& request) {
  if (const auto filter = resolve_mass_cancel(request)) {
    cancels_.cancel_known_orders(account, *filter, context_.all_engines, request.order_id);
  }
}

void OrderRouter::approve_enter(Account& account, const ouch::EnterOrder& request,
                                const Instrument& instrument, const Reservation& reservation,
                                MonotonicTime arrival_time) {
  const Order order{.id = request.order_id,
                    .instrument_id = instrument.id,
                    .engine_id = instrument.engine_id,
                    .side = request.side,
                    .time_in_force = request.time_in_force,
                    .price = static_cast<Price>(request.price),
                    .open_quantity = request.quantity,
                    .attributes = {request.client_order_id, request.display, request.capacity},
                    .arrival_time_us = to_wrapping_microseconds(arrival_time)};
  record_approval(account, order, reservation.amount);
  const EnterRequest message{.quantity = request.quantity,
                             .side = pack_side(order.side),
                             .self_trade_prevention = account.ledger.limits.self_trade_prevention,
                             .order_id = request.order_id,
                             .instrument_id = order.instrument_id,
                             .price = order.price,
                             .is_immediate_or_cancel = order.time_in_force != TimeInForce::kDay,
                             .reserve_price = reservation.reserve_price,
                             .attributes = order.attributes};
  context_.send_request(account, order.engine_id, message);
}

void OrderRouter::approve_replace(Account& account, const ouch::ReplaceOrder& request,
                                  const Order& order, const Reservation& reservation) {
  record_approval(account, order, reservation.amount);
  const ReplaceRequest message{.is_immediate_or_cancel = order.time_in_force != TimeInForce::kDay,
                               .order_id = request.order_id,
                               .original_order_id = request.original_order_id,
                               .quantity = request.quantity,
                               .price = order.price,
                               .reserve_price = reservation.reserve_price,
                               .self_trade_prevention = account.ledger.limits.self_trade_prevention,
                               .additional_reserved = reservation.amount,
                               .attributes = order.attributes};
  context_.send_request(account, order.engine_id, message);
}

// P1: the exposure includes an order before any engine can see it.
inline void OrderRouter::record_approval(Account& account, const Order& order, Money amount) {
  account.exposure.reserve(amount);
  account.highest_order_id = order.id;
  account.orders.insert(order);
  approved_count_.add();
}

void OrderRouter::send_reject(Account& account, OrderId order_id,
                              const ClientOrderId& client_order_id, RejectReason reason) {
  if (order_id <= account.highest_order_id) {
    return;
  }
  account.highest_order_id = order_id;
  rejected_count_.add();
  gap_reject_count_.add(reason == RejectReason::kStreamGap ? 1 : 0);
  ouch::Rejected report{context_.get_timestamp(), order_id, reason, client_order_id};
  if (reason == RejectReason::kInsufficientBalance) {
    report.stream_sequence = context_.applied_sequence;
  }
  send_report(account, report);
}

tl::expected<OrderFilter, RejectReason> OrderRouter::resolve_mass_cancel(
    const ouch::MassCancel& request) const {
  if (request.unsupported_option) {
    return tl::unexpected{RejectReason::kUnsupportedOption};
  }
  if (request.side_filter && !is_valid_side(*request.side_filter)) {
    return tl::unexpected{RejectReason::kInvalidSide};
  }
  const Side side = request.side_filter.value_or(Side{});
  if (request.symbol == ouch::kBlankSymbol) {
    return OrderFilter{kNoInstrument, side};
  }
  const Instrument* const instrument = reference_data_.find_instrument(request.symbol);
  if (instrument == nullptr) {
    return tl::unexpected{RejectReason::kUnknownSymbol};
  }
  return OrderFilter{instrument->id, side};
}

}  // namespace kestrel::gateway
