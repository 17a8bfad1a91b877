#include "gateway/account/account.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

/// Above it, order ids must be consecutive, so that no single id exhausts the day's series.
constexpr OrderId kMaxSparseOrderId{4'000'000'000};

bool is_valid_order_id(OrderId order_id, OrderId highest_order_id) {
  return order_id != OrderId{} && to_underlying(order_id) - 1 <=
                                      to_underlying(std::max(kMaxSparseOrderId, highest_order_id));
}

bool is_valid_replace(const ClientRequest& request, const Order& original) {
  return request.invalid_reason == RejectReason{} &&
         (request.side == Side{} || request.side == original.get_final_side());
}

Order make_replacement(const Order& original, const ClientRequest& request) {
  const Quantity executed_quantity = std::min(original.executed_quantity, request.quantity);
  const bool is_more_aggressive =
      is_buy(original.side) ? request.price > original.price : request.price < original.price;
  return {.id = request.order_id,
          .instrument_id = original.instrument_id,
          .engine_id = original.engine_id,
          .side = original.get_final_side(),
          .price = request.price,
          .open_quantity = request.quantity - executed_quantity,
          .executed_quantity = executed_quantity,
          .attributes = {request.attributes.client_order_id, request.attributes.display,
                         original.attributes.capacity},
          .time_in_force = request.time_in_force,
          .may_take_liquidity = original.may_take_liquidity || is_more_aggressive ||
                                request.time_in_force != TimeInForce::kDay};
}

}  // namespace

Account::Account(const AccountContext& context, HoldTotals& hold_totals, AccountId account_id,
                 ClientAddress client, RateLimiter rate_limiter)
    : context_{context},
      orders_{context, account_id, client},
      holds_{hold_totals},
      rate_limiter_{rate_limiter},
      day_number_{context.reference_data.get_market_state().day_number},
      unrestated_engines_{context.get_all_engines()},
      first_fence_replies_(context.engines.size()) {}

void Account::submit_request(const ClientRequest& request) {
  if (request.type >= RequestType::kCancel) {
    submit_reduction(request);
  } else if (has_held_requests_ ||
             decide_request(request, context_.now.monotonic) != HoldReason::kNone) [[unlikely]] {
    hold_request(request);
  }
}

inline Account::HoldReason Account::decide_request(const ClientRequest& request,
                                                   MonotonicTime arrival_time) {
  if (request.order_id <= highest_order_id_ && request.order_id != OrderId{}) [[unlikely]] {
    return HoldReason::kNone;  // OUCH ignores a resend.
  }
  if (request.type == RequestType::kUnsupported || request.order_id == OrderId{}) [[unlikely]] {
    return reject_request(request, request.invalid_reason);
  }
  if (request.type == RequestType::kMassCancel) [[unlikely]] {
    return decide_mass_cancel(request);
  }
  if (const HoldReason reason = check_readiness(arrival_time); reason != HoldReason::kNone)
      [[unlikely]] {
    if (state_ == AccountState::kMoved) {
      return reject_request(request, RejectReason::kStaleEpoch);
    }
    // Until every engine has replied, the request may prove to be a resend.
    return was_killed_at(arrival_time) && unrestated_engines_.none()
               ? reject_request(request, RejectReason::kAccountKilled)
               : reason;
  }
  if (!is_valid_order_id(request.order_id, highest_order_id_)) [[unlikely]] {
    return reject_request(request, RejectReason::kInvalidOrderId);
  }
  return request.type == RequestType::kEnter ? decide_enter(request, arrival_time)
                                             : decide_replace(request, arrival_time);
}

// P2 and P5: nothing is approved before the takeover is complete, or while events may be missing.
inline Account::HoldReason Account::check_readiness(MonotonicTime arrival_time) const {
  if (state_ != AccountState::kActive) [[unlikely]] {
    return state_ == AccountState::kKilled && unrestated_engines_.none() ? HoldReason::kKillCheck
                                                                         : HoldReason::kLogin;
  }
  if (context_.stream.must_wait_for_stream(arrival_time)) [[unlikely]] {
    return HoldReason::kStreamGap;
  }
  // The last reports of yesterday's orders precede any reuse of their ids.
  return orders_.has_previous_day_orders() ? HoldReason::kReleases : HoldReason::kNone;
}

// Returns RejectReason{} instead of an empty optional, which GCC would pass through the stack.
inline RejectReason Account::check_rules(const OrderTerms& terms,
                                         const Instrument& instrument) const {
  if (context_.reference_data.get_market_state().phase != MarketPhase::kOpen) {
    return RejectReason::kMarketClosed;
  }
  if (const auto reason = check_instrument_rules(terms, instrument)) {
    return *reason;
  }
  if (const auto reason = check_account_limits(terms, instrument.id, ledger_)) {
    return *reason;
  }
  const auto& pending_counts = get_client().sink->pending_counts.by_engine;
  return context_.get_engine(instrument.engine_id)
                 .must_refuse_order(pending_counts[to_underlying(instrument.engine_id)])
             ? RejectReason::kOverloaded
             : RejectReason{};
}

// P1: the exposure includes an order before any engine can see it.
inline bool Account::approve_spend(const ClientRequest& request, const Reservation& reservation,
                                   MonotonicTime arrival_time) {
  if (!rate_limiter_.try_acquire(ledger_.limits.max_messages_per_second, arrival_time)) {
    reject_request(request, RejectReason::kMessageRateLimit);
    return false;
  }
  exposure_.reserve(reservation.amount);
  highest_order_id_ = request.order_id;
  context_.metrics.approved_count.add();
  return true;
}

Account::HoldReason Account::decide_enter(const ClientRequest& request,
                                          MonotonicTime arrival_time) {
  if (request.invalid_reason != RejectReason{}) [[unlikely]] {
    return reject_request(request, request.invalid_reason);
  }
  const Instrument* const instrument = context_.reference_data.find_instrument(request.symbol);
  if (instrument == nullptr) [[unlikely]] {
    return reject_request(request, RejectReason::kUnknownSymbol);
  }
  const OrderTerms terms{request.side, request.price, request.quantity};
  if (const RejectReason reason = check_rules(terms, *instrument); reason != RejectReason{}) {
    return reject_request(request, reason);
  }
  const AccountLimits& limits = ledger_.limits;
  const auto reservation =
      compute_reservation(terms, compute_max_sell_price(*instrument, terms.quantity, limits),
                          exposure_.get_available(ledger_));
  if (!reservation ||
      (limits.max_open_orders != 0 && orders_.get_order_count() >= limits.max_open_orders)) {
    return hold_or_reject(request, {compute_notional(terms.price, terms.quantity), 1}, true);
  }
  if (approve_spend(request, *reservation, arrival_time)) {
    const Order order{.id = request.order_id,
                      .instrument_id = instrument->id,
                      .engine_id = instrument->engine_id,
                      .side = request.side,
                      .price = request.price,
                      .open_quantity = request.quantity,
                      .attributes = request.attributes,
                      .arrival_time_us = to_wrapping_microseconds(arrival_time),
                      .time_in_force = request.time_in_force,
                      .may_take_liquidity = true};
    orders_.send_enter(order, *reservation, limits.self_trade_prevention);
  }
  return HoldReason::kNone;
}

Account::HoldReason Account::decide_replace(const ClientRequest& request,
                                            MonotonicTime arrival_time) {
  const Order* const original = orders_.find_order(request.original_order_id);
  if (original == nullptr || original->get_uncanceled_quantity() == 0) {
    return HoldReason::kNone;  // OUCH ignores the replace of an order that is gone.
  }
  if (!is_valid_replace(request, *original)) [[unlikely]] {
    orders_.reduce_order({.order_id = original->id,
                          .position = orders_.get_oldest_position(),
                          .reason = CancelReason::kSystem});
    return HoldReason::kNone;
  }
  const Order order = make_replacement(*original, request);
  const Instrument& instrument = *context_.reference_data.find_instrument(order.instrument_id);
  if (const RejectReason reason =
          check_rules({order.side, order.price, request.quantity}, instrument);
      reason != RejectReason{}) {
    return reject_request(request, reason);
  }
  const OrderTerms old_terms{order.side, original->price, original->get_uncanceled_quantity()};
  const auto reservation = compute_replace_reservation(
      old_terms, {order.side, order.price, order.open_quantity},
      order.may_take_liquidity
          ? compute_max_sell_price(instrument, request.quantity, ledger_.limits)
          : order.price,
      exposure_.get_available(ledger_));
  if (!reservation) {
    if (original->may_take_liquidity) {
      return HoldReason::kReleases;  // Its executions decide what the replace requires.
    }
    // A later reduction of the original is in `required`, so it must not count twice.
    const Money required = compute_notional(order.price, order.open_quantity) -
                           compute_notional(old_terms.price, old_terms.quantity);
    return hold_or_reject(request, {required, 0}, original->cancel_quantity == kMaxQuantity);
  }
  if (approve_spend(request, *reservation, arrival_time)) {
    orders_.send_replace(order, *original, request.quantity, *reservation,
                         ledger_.limits.self_trade_prevention, orders_.get_oldest_position());
  }
  return HoldReason::kNone;
}

// The request does not fit now. It is rejected only if it cannot fit in request order: once every
// earlier request has taken effect, and no later one has.
Account::HoldReason Account::hold_or_reject(const ClientRequest& request, Usage required,
                                            bool is_in_order) {
  const std::optional<Usage> releasable = orders_.get_releasable(is_in_order);
  if (required.amount > (ledger_.balance - ledger_.filled).units) {
    return reject_request(request, RejectReason::kInsufficientBalance);
  }
  if (!releasable) {
    return HoldReason::kReleases;
  }
  const std::int64_t max_count = ledger_.limits.max_open_orders;
  if (max_count != 0 && required.order_count > 0 &&
      orders_.get_order_count() - releasable->order_count >= max_count) {
    return reject_request(request, RejectReason::kOpenOrderLimit);
  }
  if (required.amount > exposure_.get_available(ledger_).units + releasable->amount) {
    return reject_request(request, RejectReason::kInsufficientBalance);
  }
  return HoldReason::kReleases;
}

Account::HoldReason Account::decide_mass_cancel(const ClientRequest& request) {
  if (state_ == AccountState::kMoved) {
    return reject_request(request, RejectReason::kStaleEpoch);
  }
  if (unrestated_engines_.any() || orders_.is_ahead_of_stream()) {
    return HoldReason::kLogin;  // It may yet prove to be a resend.
  }
  const auto filter = resolve_filter(request);
  if (!filter || !is_valid_order_id(request.order_id, highest_order_id_)) {
    return reject_request(request, filter ? RejectReason::kInvalidOrderId : filter.error());
  }
  highest_order_id_ = request.order_id;
  orders_.start_mass_cancel(request, *filter);
  return HoldReason::kNone;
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

// Uses up a valid order id. A resend gets no answer.
Account::HoldReason Account::reject_request(const ClientRequest& request, RejectReason reason) {
  if (!is_valid_order_id(request.order_id, highest_order_id_)) {
    reason = RejectReason::kInvalidOrderId;
  } else if (request.order_id <= highest_order_id_) {
    return HoldReason::kNone;
  } else if (!orders_.is_ahead_of_stream()) {
    highest_order_id_ = request.order_id;
  }
  context_.metrics.rejected_count.add();
  context_.metrics.gap_reject_count.add(reason == RejectReason::kStreamGap ? 1 : 0);
  get_client().send_report({.type = ReportType::kRejected,
                            .code = to_underlying(reason),
                            .time = context_.now.wall,
                            .order_id = request.order_id,
                            .reference = to_underlying(context_.stream.get_applied_sequence()),
                            .attributes = request.attributes});
  return HoldReason::kNone;
}

inline void Account::submit_reduction(const ClientRequest& request) {
  if (request.invalid_reason != RejectReason{}) [[unlikely]] {
    return;
  }
  const Reduction reduction{request.order_id, request.quantity, orders_.get_arrival_position(),
                            request.side};
  if (orders_.reduce_order(reduction) || (state_ == AccountState::kActive && !has_held_requests_))
      [[likely]] {
    return;  // OUCH ignores the cancel of an order that is gone.
  }
  const bool follows_held_request =
      request.order_id > highest_order_id_ && request.order_id <= holds_.get_highest_order_id();
  if ((follows_held_request || unrestated_engines_.any()) &&
      !holds_.defer_reduction(reduction, follows_held_request)) {
    get_client().send_report({.type = ReportType::kAborted});  // OUCH cannot reject a cancel.
  }
}

void Account::hold_request(const ClientRequest& request) {
  apply_held_mass_cancel(request, orders_.get_arrival_position());
  holds_.push_request({request, context_.now.monotonic, orders_.get_arrival_position()});
  orders_.on_request_held();
  has_held_requests_ = true;
  context_.metrics.hold_count.add();
  send_reducing_replaces(request.original_order_id);
  if (holds_.is_full()) {
    retry_requests();
  }
}

// The orders that have been sent need not wait for a held mass cancel.
void Account::apply_held_mass_cancel(const ClientRequest& request, RequestPosition position) {
  if (request.type != RequestType::kMassCancel) {
    return;
  }
  if (const auto filter = resolve_filter(request)) {
    orders_.cancel_known_orders(*filter, request.order_id, position);
  }
}

// Like a cancel, a replace that only reduces an order does not wait for held requests. Otherwise
// each one would fund the next order only after a round trip of its own.
void Account::send_reducing_replaces(OrderId order_id) {
  for (HeldRequest* held = holds_.find_replace(order_id);
       held != nullptr && !held->is_sent && try_overtake(*held);
       held = holds_.find_replace(held->request.order_id)) {
    held->is_sent = true;
    apply_deferred_reductions(held->request.order_id);
  }
}

bool Account::try_overtake(const HeldRequest& held) {
  const ClientRequest& request = held.request;
  const Order* const original = orders_.find_order(request.original_order_id);
  if (original == nullptr || !is_valid_replace(request, *original) ||
      request.order_id <= highest_order_id_ || request.order_id > kMaxSparseOrderId ||
      check_readiness(held.arrival_time) != HoldReason::kNone) {
    return false;
  }
  const Order order = make_replacement(*original, request);
  const Quantity old_quantity = original->get_uncanceled_quantity();
  const bool is_reducing = !order.may_take_liquidity && old_quantity > 0 &&
                           order.open_quantity <= old_quantity &&
                           compute_notional(order.price, order.open_quantity) <=
                               compute_notional(original->price, old_quantity);
  if (!is_reducing ||
      check_rules({order.side, order.price, request.quantity},
                  *context_.reference_data.find_instrument(order.instrument_id)) !=
          RejectReason{} ||
      !rate_limiter_.try_acquire(ledger_.limits.max_messages_per_second, held.arrival_time)) {
    return false;
  }
  context_.metrics.approved_count.add();
  orders_.send_replace(order, *original, request.quantity, {order.price},
                       ledger_.limits.self_trade_prevention, held.position);
  return true;
}

void Account::apply_deferred_reductions(OrderId order_id) {
  holds_.take_reductions(order_id,
                         [this](const Reduction& reduction) { orders_.reduce_order(reduction); });
}

void Account::retry_requests() {
  orders_.expire_withheld_rejects();
  while (has_held_requests_) {
    const auto& [request, arrival_time, position, is_sent] = holds_.get_requests().front();
    const HoldReason hold_reason =
        is_sent ? HoldReason::kNone : decide_request(request, arrival_time);
    if (hold_reason != HoldReason::kNone) {
      const auto reject_reason = check_expiry(hold_reason);
      if (!reject_reason) {
        return;
      }
      context_.metrics.expiry_count.add();
      reject_request(request, *reject_reason);
    }
    const OrderId order_id = request.order_id;
    pop_held_request();
    send_reducing_replaces(order_id);
  }
}

void Account::reject_held_requests(RejectReason reason) {
  while (has_held_requests_) {
    if (const HeldRequest& held = holds_.get_requests().front(); !held.is_sent) {
      reject_request(held.request, reason);
    }
    pop_held_request();
  }
  holds_.clear_reductions();
}

void Account::pop_held_request() {
  const OrderId order_id = holds_.get_requests().front().request.order_id;
  if (holds_.get_requests().front().is_sent) {
    highest_order_id_ = std::max(highest_order_id_, order_id);
  }
  // An ignored replace leaves its id, and so the reductions, to a later request.
  if (order_id <= highest_order_id_ && unrestated_engines_.none()) {
    apply_deferred_reductions(order_id);
  }
  holds_.pop_request();
  orders_.on_held_request_decided();
  has_held_requests_ = !holds_.get_requests().empty();
  if (!has_held_requests_ && unrestated_engines_.none()) {
    holds_.clear_reductions();
  }
}

std::optional<RejectReason> Account::check_expiry(HoldReason reason) const {
  const GatewayConfig& config = context_.config;
  const auto gap_start_time = context_.stream.get_gap_start_time();
  const MonotonicTime arrival_time = holds_.get_requests().front().arrival_time;
  // Time spent logging in does not count towards the shorter timeouts.
  const MonotonicTime start_time = std::max(arrival_time, activation_time_);
  MonotonicTime deadline = start_time + config.hold_timeout;
  if (reason == HoldReason::kLogin) {
    deadline = arrival_time + config.login_timeout;
  } else if (reason == HoldReason::kStreamGap) {
    deadline = std::max(start_time, *gap_start_time) + config.gap_timeout;
  }
  if (context_.now.monotonic < deadline && !holds_.is_full()) {
    return std::nullopt;
  }
  if (reason == HoldReason::kKillCheck) {
    return RejectReason::kAccountKilled;
  }
  if (gap_start_time) {
    return RejectReason::kStreamGap;
  }
  return holds_.is_full() ? RejectReason::kOverloaded : RejectReason::kUnavailable;
}

void Account::on_response(EngineId engine_id, Epoch epoch, const EngineResponse& response) {
  const OrderResponse& message = response.message;
  const bool is_stale = message.outcome == Outcome::kRejected &&
                        message.code == to_underlying(RejectReason::kStaleEpoch);
  if (epoch == get_epoch()) [[likely]] {
    is_epoch_stale_ |= is_stale;
    // A release that precedes an engine's fence reply is part of that reply.
    if (state_ == AccountState::kActive || !unfenced_engines_[to_underlying(engine_id)]) {
      exposure_.release(message.released);
    }
  }
  if (response.request) {
    get_client().sink->pending_counts.remove_request(engine_id);
  }
  if (orders_.on_response(response)) [[unlikely]] {
    free_order_id(message.order_id, response.request->position);
  }
  if (is_stale) [[unlikely]] {
    // The engine cannot tell a kill from a move. A later grant proves that it was no move.
    if (state_ == AccountState::kMoved) {
      orders_.send_withheld_rejects(RejectReason::kStaleEpoch);
    } else if (state_ == AccountState::kKilled || epoch != get_epoch()) {
      orders_.send_withheld_rejects(RejectReason::kAccountKilled);
    }
  }
  if (has_held_requests_ && response.request) [[unlikely]] {
    send_reducing_replaces(message.order_id);
  }
}

// OUCH leaves the id of a replace free if the original order was gone.
void Account::free_order_id(OrderId order_id, RequestPosition position) {
  HeldRequest* const held = holds_.find_request(position);
  if (held != nullptr && held->is_sent && held->request.order_id == order_id) {
    held->request.order_id = {};
  } else if (order_id == highest_order_id_) {
    highest_order_id_ = OrderId{to_underlying(order_id) - 1};
  }
}

void Account::on_open_order(EngineId engine_id, const OpenOrder& open_order, WallTime commit_time) {
  // After its first fence reply, an engine's responses have kept the orders current.
  if (get_client().sink == nullptr || !unrestated_engines_[to_underlying(engine_id)]) {
    return;
  }
  if (context_.reference_data.find_instrument(open_order.instrument_id) == nullptr) {
    get_client().send_report({.type = ReportType::kAborted});  // The stream lags behind the engine.
    return;
  }
  orders_.restate_order(engine_id, open_order, commit_time);
}

void Account::on_fence_reply(EngineId engine_id, const FenceReply& reply) {
  if (unrestated_engines_[to_underlying(engine_id)]) {
    on_first_fence_reply(engine_id, reply);
  }
  if (reply.epoch == get_epoch()) {
    exposure_.add_fence_reply(reply.net_reserved);
    unfenced_engines_.reset(to_underlying(engine_id));
    activate_if_complete();
  }
}

void Account::on_kill_fence_reply(EngineId engine_id, const FenceReply& reply) {
  // Nothing executes between a kill and the next grant, which only this session can get.
  if (kill_fence_.add_reply(engine_id, reply) && unrestated_engines_[to_underlying(engine_id)]) {
    on_first_fence_reply(engine_id, reply);
  }
}

void Account::on_first_fence_reply(EngineId engine_id, const FenceReply& reply) {
  start_day(reply.day_number);
  if (reply.day_number == day_number_) {
    highest_order_id_ = std::max(highest_order_id_, reply.highest_order_id);
  } else {
    orders_.mark_previous_day_orders(EngineSet{}.set(to_underlying(engine_id)));
  }
  unrestated_engines_.reset(to_underlying(engine_id));
  first_fence_replies_[to_underlying(engine_id)] = reply;

  holds_.visit_reductions([this](const Reduction& reduction) { orders_.reduce_order(reduction); });
  RequestPosition position = orders_.get_oldest_position();
  for (const HeldRequest& held : holds_.get_requests()) {
    apply_held_mass_cancel(held.request, position++);
  }
  if (!has_held_requests_ && unrestated_engines_.none()) {
    holds_.clear_reductions();
  }
}

void Account::on_ledger_loaded(const AccountLedger& ledger) {
  ledger_ = ledger;
  has_ledger_ = true;
  activate_if_complete();
}

void Account::on_killed_ledger_loaded(const AccountLedger& ledger) {
  if (ledger.epoch == kill_fence_.get_epoch() && ledger.last_sequence >= ledger_.last_sequence) {
    ledger_ = ledger;
  }
}

// P1 and P2: no earlier owner can spend at any engine, and everything that it spent is counted.
void Account::activate_if_complete() {
  if (state_ != AccountState::kFencing || unfenced_engines_.any() || !has_ledger_) {
    return;
  }
  if (activation_time_ == MonotonicTime{}) {
    std::uint64_t request_count = 0;
    for (const FenceReply& reply : first_fence_replies_) {
      request_count += reply.recent_request_count;
    }
    rate_limiter_.deduct_messages(request_count, ledger_.limits.max_messages_per_second,
                                  context_.now.monotonic);
  }
  state_ = AccountState::kActive;
  activation_time_ = context_.now.monotonic;
  context_.metrics.takeover_count.add();
}

void Account::start_day(std::uint32_t day_number) {
  if (day_number > day_number_) {
    reject_held_requests(RejectReason::kMarketClosed);  // No request crosses a day roll.
    orders_.send_withheld_rejects(RejectReason::kMarketClosed);
    day_number_ = day_number;
    highest_order_id_ = {};
    orders_.mark_previous_day_orders(~unrestated_engines_);
  }
  orders_.set_ahead_of_stream(day_number_ > context_.reference_data.get_market_state().day_number);
}

void Account::start_epoch(Epoch epoch, bool cancel_on_disconnect) {
  state_ = AccountState::kFencing;
  first_epoch_ = get_epoch() == Epoch{} ? epoch : first_epoch_;
  orders_.set_epoch(epoch);
  orders_.send_withheld_rejects(RejectReason::kAccountKilled);
  is_epoch_stale_ = false;
  kill_fence_ = {};
  // Each earlier order is in a fence reply. Each earlier withdrawal precedes the grant or has
  // failed.
  exposure_ = {};
  withdrawals_.clear();
  unfenced_engines_ = context_.get_all_engines();
  const FenceRequest request{.cancel_on_disconnect = cancel_on_disconnect,
                             .is_sessionless = get_client().sink == nullptr,
                             .account_id = get_id(),
                             .epoch = epoch};
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    // The cancels of known orders must follow the fence.
    const bool may_wait = unrestated_engines_[index] && first_epoch_ == epoch;
    context_.engines[index].send_fence(request, may_wait);
  }
}

void Account::deactivate(AccountState state) {
  state_ = state;
  deactivation_sequence_ = get_ledger_sequence();
  has_ledger_ = false;
  if (state == AccountState::kMoved) {
    orders_.stop_reductions();
    orders_.send_withheld_rejects(RejectReason::kStaleEpoch);
  } else if (state == AccountState::kKilled) {
    orders_.send_withheld_rejects(RejectReason::kAccountKilled);
  }
}

void Account::confirm_kill(Epoch epoch, MonotonicTime time) {
  kill_confirmation_time_ = time;
  if (get_client().sink != nullptr) {
    kill_fence_.send_requests(context_, get_id(), epoch);
  }
}

bool Account::reserve_withdrawal(const Transfer& withdrawal) {
  if (withdrawal.amount > exposure_.get_available(ledger_)) {
    return false;
  }
  exposure_.reserve_withdrawal(withdrawal.amount);
  withdrawals_.push_back(withdrawal);
  return true;
}

void Account::release_withdrawal(RequestId request_id) {
  const auto withdrawal = std::ranges::find(withdrawals_, request_id, &Transfer::request_id);
  if (withdrawal != withdrawals_.end()) {
    exposure_.release_withdrawal(withdrawal->amount);
    withdrawals_.erase(withdrawal);
  }
}

std::optional<Money> Account::get_reserved() const {
  if (has_final_ledger()) {
    return Money{};
  }
  if (get_epoch() == Epoch{} || ledger_.epoch == Epoch{} || unfenced_engines_.any() ||
      state_ == AccountState::kMoved) {
    return std::nullopt;
  }
  return exposure_.get_reserved(ledger_);
}

}  // namespace kestrel::gateway
