#include "gateway/account/account.h"

#include <algorithm>
#include <utility>

#include "wire/stream_messages.h"

namespace kestrel::gateway {
namespace {

/// A Mass Cancel waits for every fence reply, because any engine may have seen its id. This long
/// after the first reply, it goes ahead at the engines that have replied.
constexpr Duration kFenceReplyTimeout = 250ms;

/// An outage must not keep a live order from being reduced. The requests that such a reduction
/// waits for time out this soon, which gives the outcomes of a shorter timeout.
constexpr Duration kBlockedReductionTimeout = 50ms;

/// The requests that precede a fence reply count as one burst, after the previous session's. If the
/// reply takes longer than this, those that follow the fence keep their arrival times instead.
constexpr Duration kMaxTakeoverBurstDuration = 100ms;

bool can_follow_order_id(OrderId order_id, OrderId highest_order_id) {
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
          .policy = request.policy,
          .may_take_liquidity =
              original.may_take_liquidity || is_more_aggressive || !request.policy.can_rest(),
          .is_pending_replacement = true};
}

}  // namespace

Account::Account(const AccountContext& context, HoldTotals& hold_totals, AccountId account_id,
                 ClientAddress client)
    : context_{context},
      orders_{context, account_id, client},
      holds_{hold_totals},
      day_number_{context.reference_data.get_market_state().day_number},
      fence_time_{context.now.monotonic},
      login_progress_time_{context.now.monotonic},
      unrestated_engines_{context.get_all_engines()},
      first_fence_replies_(context.engines.size()) {}

void Account::submit_request(const ClientRequest& request) {
  if (has_held_requests_ || decide_request(request, context_.now.monotonic) != HoldReason::kNone)
      [[unlikely]] {
    hold_request(request);
  }
}

inline bool Account::is_resend(const ClientRequest& request) const {
  return request.type < RequestType::kCancel && request.order_id <= highest_order_id_ &&
         request.order_id != OrderId{};
}

bool Account::is_valid_order_id(OrderId order_id) const {
  return can_follow_order_id(order_id, get_highest_sent_id());
}

void Account::use_order_id(OrderId order_id) {
  if (!orders_.is_ahead_of_client()) {
    highest_order_id_ = order_id;
  }
}

inline Account::HoldReason Account::decide_request(const ClientRequest& request,
                                                   MonotonicTime arrival_time) {
  if (request.type >= RequestType::kCancel) {
    decide_reduction(request);
    return HoldReason::kNone;
  }
  if (request.order_id <= get_highest_sent_id() && request.order_id != OrderId{}) [[unlikely]] {
    // OUCH ignores a resend, but an ignored Replace leaves its id free.
    return is_resend(request) ? HoldReason::kNone : HoldReason::kReleases;
  }
  if (awaits_executed_order_id_ && state_ != AccountState::kMoved) [[unlikely]] {
    return HoldReason::kLogin;
  }
  if (request.type == RequestType::kUnsupported || request.order_id == OrderId{}) [[unlikely]] {
    return reject_request(request, request.invalid_reason);
  }
  if (request.type == RequestType::kMassCancel) [[unlikely]] {
    return decide_mass_cancel(request);
  }
  if (orders_.is_ahead_of_stream() && state_ != AccountState::kMoved) [[unlikely]] {
    return reject_request(request, RejectReason::kStaleControl);  // It is of the previous day.
  }
  if (const HoldReason reason = check_readiness(); reason != HoldReason::kNone) [[unlikely]] {
    if (state_ == AccountState::kMoved) {
      return reject_request(request, move_reject_reason_);
    }
    // Until every engine has replied, the request may prove to be a resend.
    return was_killed_at(arrival_time) && unrestated_engines_.none()
               ? reject_request(request, RejectReason::kAccountKilled)
               : reason;
  }
  if (!is_valid_order_id(request.order_id)) [[unlikely]] {
    return reject_request(request, RejectReason::kInvalidOrderId);
  }
  return request.type == RequestType::kEnter ? decide_enter(request, arrival_time)
                                             : decide_replace(request, arrival_time);
}

// P2 and P5: nothing is approved before the takeover is complete, or while events may be missing.
inline Account::HoldReason Account::check_readiness() const {
  if (state_ != AccountState::kActive) [[unlikely]] {
    return state_ == AccountState::kKilled && unrestated_engines_.none() ? HoldReason::kKillCheck
                                                                         : HoldReason::kLogin;
  }
  if (context_.stream.must_wait_for_stream()) [[unlikely]] {
    return HoldReason::kStreamGap;
  }
  // The last reports of yesterday's orders, of all the session's accounts, precede System Event S,
  // and that precedes the new day's reports.
  return orders_.has_previous_day_orders() || get_client().sink->is_day_start_due
             ? HoldReason::kReleases
             : HoldReason::kNone;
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
                     .must_refuse_order(pending_counts[to_underlying(instrument.engine_id)]) ||
                 orders_.has_unsent_reductions(instrument.engine_id)
             ? RejectReason::kOverloaded
             : RejectReason{};
}

// P1: the exposure includes an order before any engine can see it.
inline bool Account::approve_spend(const ClientRequest& request, const Reservation& reservation,
                                   EngineId engine_id, MonotonicTime arrival_time) {
  if (!rate_limiter_.try_acquire(ledger_.limits.max_messages_per_second, arrival_time)) {
    reject_request(request, RejectReason::kMessageRateLimit);
    return false;
  }
  if (ledger_.limits.max_messages_per_second != 0) [[unlikely]] {
    const auto refill_duration = std::chrono::ceil<std::chrono::milliseconds>(
        rate_limiter_.get_refill_duration(context_.now.monotonic));
    context_.get_engine(engine_id).send_rate_limit_update(
        {.epoch = get_epoch(),
         .account_id = get_id(),
         .refill_milliseconds = static_cast<std::uint32_t>(refill_duration.count()),
         .refill_rate = CompactRate{rate_limiter_.get_refill_rate()}});
  }
  exposure_.reserve(reservation.amount);
  context_.metrics.approved_count.add();
  return true;
}

inline Money Account::get_available_in_order() const {
  return exposure_.get_available(ledger_) -
         Money{static_cast<std::int64_t>(orders_.get_later_released().amount)};
}

inline std::int64_t Account::get_order_count_in_order() const {
  return orders_.get_order_count() + orders_.get_later_released().order_count;
}

// A request that fits must not depend on an engine that is down.
bool Account::may_get_release() const {
  const std::optional<Usage> releasable = orders_.get_releasable();
  return (!releasable || releasable->amount > 0) && orders_.expects_answers();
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
  EngineLink& engine = context_.get_engine(instrument->engine_id);
  if (!engine.confirm_day(context_.reference_data.get_market_state().day_number)) [[unlikely]] {
    return engine.is_day_overdue() ? reject_request(request, RejectReason::kUnavailable)
                                   : HoldReason::kMarketOpen;
  }
  const AccountLimits& limits = ledger_.limits;
  const auto reservation = compute_reservation(
      terms, compute_max_sell_price(*instrument, terms.quantity, limits), get_available_in_order());
  if (!reservation ||
      (limits.max_open_orders != 0 && get_order_count_in_order() >= limits.max_open_orders)) {
    return hold_or_reject(request, {compute_notional(terms.price, terms.quantity), 1});
  }
  if (reservation->is_truncated && may_get_release()) {
    return HoldReason::kReleases;  // They decide the highest price at which the sell executes.
  }
  if (approve_spend(request, *reservation, instrument->engine_id, arrival_time)) {
    highest_order_id_ = request.order_id;
    const Order order{.id = request.order_id,
                      .instrument_id = instrument->id,
                      .engine_id = instrument->engine_id,
                      .side = request.side,
                      .price = request.price,
                      .open_quantity = request.quantity,
                      .attributes = request.attributes,
                      .arrival_time_us = to_wrapping_microseconds(arrival_time),
                      .policy = request.policy,
                      .may_take_liquidity = true,
                      .requests_commit_time = request.requests_commit_time};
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
    if (request.is_refused()) {
      return reject_request(request, request.invalid_reason);
    }
    orders_.reduce_order({.order_id = original->id,
                          .position = orders_.get_oldest_position(),
                          .reason = CancelReason::kSystem});
    return HoldReason::kNone;
  }
  const Order order = make_replacement(*original, request);
  const Instrument& instrument = *context_.reference_data.find_instrument(order.instrument_id);
  const RejectReason reason = check_rules({order.side, order.price, request.quantity}, instrument);
  const OrderTerms old_terms{order.side, original->price, original->get_uncanceled_quantity()};
  const auto reservation = compute_replace_reservation(
      old_terms, {order.side, order.price, order.open_quantity},
      order.may_take_liquidity
          ? compute_max_sell_price(instrument, request.quantity, ledger_.limits)
          : order.price,
      get_available_in_order());
  if (reason != RejectReason{} || !reservation || reservation->is_truncated) [[unlikely]] {
    if (reason != RejectReason::kOverloaded && orders_.may_change_order(*original)) {
      return HoldReason::kReleases;  // They decide whether it is ignored, and what it requires.
    }
    if (reason != RejectReason{}) {
      return reject_request(request, reason);
    }
    if (!reservation) {
      const Money required = compute_notional(order.price, order.open_quantity) -
                             compute_notional(old_terms.price, old_terms.quantity);
      return hold_or_reject(request, {required, 0});
    }
    if (may_get_release()) {
      return HoldReason::kReleases;
    }
  }
  if (approve_spend(request, *reservation, order.engine_id, arrival_time)) {
    orders_.send_replace(order, *original, request.quantity, *reservation,
                         ledger_.limits.self_trade_prevention);
  }
  return HoldReason::kNone;
}

// The request does not fit now. It is rejected only if it cannot fit in request order: once every
// earlier request has taken effect, and no later one has.
Account::HoldReason Account::hold_or_reject(const ClientRequest& request, Usage required) {
  const std::optional<Usage> releasable = orders_.get_releasable();
  const std::int64_t max_count = required.order_count > 0 ? ledger_.limits.max_open_orders : 0;
  const bool is_count_exceeded = max_count != 0 && get_order_count_in_order() >= max_count;
  if (is_count_exceeded) {
    // A taker may also fill the account's own orders.
    const bool may_fit = !releasable || orders_.has_pending_takers() ||
                         get_order_count_in_order() - releasable->order_count < max_count;
    return may_fit ? HoldReason::kReleases : reject_request(request, RejectReason::kOpenOrderLimit);
  }
  if (required.amount > (ledger_.balance - ledger_.filled).units ||
      (releasable && required.amount > get_available_in_order().units + releasable->amount)) {
    return reject_request(request, RejectReason::kInsufficientBalance);
  }
  return HoldReason::kReleases;
}

// Uses up a valid order id. A resend gets no answer.
Account::HoldReason Account::reject_request(const ClientRequest& request, RejectReason reason) {
  if (!is_valid_order_id(request.order_id)) {
    send_reject(request, RejectReason::kInvalidOrderId);
  } else if (request.order_id > get_highest_sent_id()) {
    use_order_id(request.order_id);
    send_reject(request, reason);
  } else if (!is_resend(request)) {
    use_order_id(request.order_id);
    orders_.defer_reject(make_reject(request, reason));
  }
  return HoldReason::kNone;
}

ClientReport Account::make_reject(const ClientRequest& request, RejectReason reason) const {
  return {.type = ReportType::kRejected,
          .code = to_underlying(reason),
          .time = context_.now.wall,
          .order_id = request.order_id,
          .reference = to_underlying(context_.stream.get_applied_sequence()),
          .attributes = request.attributes};
}

void Account::send_reject(const ClientRequest& request, RejectReason reason) const {
  context_.metrics.rejected_count.add();
  context_.metrics.gap_reject_count.add(reason == RejectReason::kStreamGap ? 1 : 0);
  get_client().send_report(make_reject(request, reason));
}

void Account::hold_request(const ClientRequest& request) {
  const RequestPosition position = orders_.get_arrival_position();
  if (try_skip_hold(request, position)) {
    return;
  }
  if (request.type < RequestType::kCancel &&
      can_follow_order_id(request.order_id, get_highest_order_id())) {
    holds_.add_order_id(request.order_id);
  }
  orders_.on_request_held();
  index_held_request(holds_.push_request({request, context_.now.monotonic, position}));
  has_held_requests_ = true;
  get_client().sink->pending_counts.add_held_request();
  context_.metrics.hold_count.add();
  if (holds_.is_full()) {
    retry_requests();
  }
}

bool Account::try_skip_hold(const ClientRequest& request, RequestPosition position) {
  if (request.type < RequestType::kCancel) {
    return is_resend(request);
  }
  return conflicts_.find_first_reduction(request.order_id) == nullptr &&
         try_early_reduction(request, position);
}

void Account::index_held_request(HeldRequest& held) {
  if (held.request.type == RequestType::kMassCancel) {
    start_early_mass_cancel(held);
  }
  const Order* const original = held.request.type == RequestType::kReplace
                                    ? find_restated_order(held.request.original_order_id)
                                    : nullptr;
  conflicts_.add_request(
      held, original == nullptr ? std::nullopt : std::optional{get_book_side(*original)});
}

void Account::reindex_held_requests() {
  conflicts_.clear();
  holds_.visit_requests([this](HeldRequest& held) {
    held.is_done =
        held.is_done || (!held.has_started && try_skip_hold(held.request, held.position));
    if (!held.is_done) {
      index_held_request(held);
    }
  });
}

void Account::retry_requests() {
  orders_.expire_withheld_rejects();
  if (context_.now.monotonic >= overdue_time_ && unrestated_engines_.any() &&
      !std::exchange(are_engines_overdue_, true)) [[unlikely]] {
    reindex_held_requests();
  }
  for (bool is_first = true; has_held_requests_; is_first = false) {
    const HeldRequest& held = holds_.get_requests().front();
    if (const HoldReason hold_reason = decide_held_request(held);
        hold_reason != HoldReason::kNone) {
      const auto reject_reason = check_expiry(hold_reason);
      if (!reject_reason) {
        return;
      }
      context_.metrics.expiry_count.add();
      reject_request(held.request, *reject_reason);
    } else if (is_first) {
      hold_progress_time_ = get_client().sink->pending_counts.hold_progress_time =
          context_.now.monotonic;
    }
    pop_held_request();
  }
}

Account::HoldReason Account::decide_held_request(const HeldRequest& held) {
  if (held.is_done) {
    return HoldReason::kNone;
  }
  if (held.is_abandoned) {
    return reject_request(held.request, RejectReason::kUnavailable);
  }
  if (held.has_started && is_resend(held.request)) {
    finish_or_defer_mass_cancel(held.request);
    return HoldReason::kNone;
  }
  return decide_request(held.request, held.arrival_time);
}

void Account::abandon_held_orders() {
  holds_.visit_requests(
      [](HeldRequest& held) { held.is_abandoned = held.request.type <= RequestType::kReplace; });
  retry_requests();
}

void Account::refuse_held_orders() {
  holds_.visit_requests([](HeldRequest& held) { held.request.refuse_order(); });
}

void Account::reject_held_requests(RejectReason reason) {
  discard_deferred_reductions(reason);
  conflicts_.clear();
  holds_.visit_requests([&](HeldRequest& held) {
    if (!std::exchange(held.is_done, true) && held.request.type < RequestType::kCancel) {
      reject_request(held.request, reason);
    }
  });
  while (has_held_requests_) {
    pop_held_request();
  }
}

void Account::pop_held_request() {
  const HeldRequest held = holds_.get_requests().front();
  if (!held.is_done) {
    conflicts_.remove_request(held);
  }
  holds_.pop_request();
  orders_.on_held_request_decided();
  get_client().sink->pending_counts.remove_held_request();
  has_held_requests_ = !holds_.get_requests().empty();
  if (!has_held_requests_) {
    return conflicts_.clear();
  }
  retry_reductions(held.request.order_id);
  retry_reductions(held.request.original_order_id);
}

// The wait for the open has the stall timeout of its own.
bool Account::is_outage(HoldReason reason) const {
  if (reason == HoldReason::kLogin) {
    return context_.now.monotonic - login_progress_time_ >= context_.engines[0].get_stall_timeout();
  }
  return reason == HoldReason::kReleases ? !orders_.expects_answers()
                                         : reason == HoldReason::kStreamGap;
}

std::optional<RejectReason> Account::check_expiry(HoldReason reason) {
  const GatewayConfig& config = context_.config;
  const auto gap_start_time = context_.stream.get_gap_start_time();
  const MonotonicTime arrival_time = holds_.get_requests().front().arrival_time;
  // Time spent logging in does not count towards the shorter timeouts.
  const MonotonicTime start_time = std::max(arrival_time, activation_time_);
  // A long queue is no reason to refuse, as long as it advances.
  MonotonicTime deadline = std::max(start_time, hold_progress_time_) + config.hold_timeout;
  if (reason == HoldReason::kLogin) {
    deadline = arrival_time + config.login_timeout;
  } else if (reason == HoldReason::kStreamGap) {
    deadline = std::max(start_time, *gap_start_time) + config.gap_timeout;
  }
  const auto blocking_time = holds_.find_blocking_time();
  if (blocking_time && is_outage(reason) &&
      holds_.get_requests().front().request.type != RequestType::kMassCancel) {
    deadline =
        std::min(deadline, std::max(*blocking_time, gap_start_time.value_or(*blocking_time)) +
                               kBlockedReductionTimeout);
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

void Account::on_response(Epoch epoch, const EngineResponse& response) {
  const EngineId engine_id = response.engine_id;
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
  highest_order_id_ = std::max(highest_order_id_, orders_.on_response(response));
  if (is_stale) [[unlikely]] {
    // The engine cannot tell a kill from a move. A later grant proves that it was no move.
    if (state_ == AccountState::kMoved) {
      orders_.send_withheld_rejects(move_reject_reason_);
    } else if (state_ == AccountState::kKilled || epoch != get_epoch()) {
      orders_.send_withheld_rejects(RejectReason::kAccountKilled);
    }
  }
}

void Account::on_open_order(EngineId engine_id, const OpenOrder& open_order, WallTime entry_time) {
  // After its first fence reply, an engine's responses have kept the orders current.
  if (get_client().sink == nullptr || !unrestated_engines_[to_underlying(engine_id)]) {
    return;
  }
  if (context_.reference_data.find_instrument(open_order.instrument_id) == nullptr) {
    get_client().send_report({.type = ReportType::kAborted});  // The stream lags behind the engine.
    return;
  }
  login_progress_time_ = context_.now.monotonic;
  orders_.restate_order(engine_id, open_order, entry_time);
}

void Account::on_fence_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time) {
  if (unrestated_engines_[to_underlying(engine_id)]) {
    on_first_fence_reply(engine_id, reply, commit_time);
  }
  if (reply.epoch == get_epoch()) {
    exposure_.add_fence_reply(reply.net_reserved);
    unfenced_engines_.reset(to_underlying(engine_id));
    activate_if_complete();
  }
}

void Account::on_kill_fence_reply(EngineId engine_id, const FenceReply& reply,
                                  WallTime commit_time) {
  // Nothing executes between a kill and the next grant, which only this session can get.
  if (kill_fence_.add_reply(engine_id, reply) && unrestated_engines_[to_underlying(engine_id)]) {
    on_first_fence_reply(engine_id, reply, commit_time);
  }
  adopt_final_ledger();
}

void Account::on_first_fence_reply(EngineId engine_id, const FenceReply& reply,
                                   WallTime commit_time) {
  start_day(reply.day_number);
  if (reply.day_number == day_number_) {
    highest_order_id_ = std::max(highest_order_id_, reply.highest_order_id);
  } else {
    orders_.mark_previous_day_orders(EngineSet{}.set(to_underlying(engine_id)));
  }
  unrestated_engines_.reset(to_underlying(engine_id));
  first_fence_replies_[to_underlying(engine_id)] = reply;
  // The engine measured the bucket at `commit_time`. Its clock is trusted only within the round
  // trip.
  const Duration round_trip = context_.now.monotonic - fence_time_;
  const Duration age = round_trip > kMaxTakeoverBurstDuration
                           ? std::clamp<Duration>(context_.now.wall - commit_time, 0s, round_trip)
                           : Duration{};
  rate_limiter_.take_over_bucket(reply.refill_milliseconds * 1ms, reply.refill_rate.to_double(),
                                 context_.now.monotonic - age);
  overdue_time_ = std::min(overdue_time_, context_.now.monotonic + kFenceReplyTimeout);
  apply_deferred_reductions(engine_id);
  reindex_held_requests();
}

bool Account::apply_limits_event(const StreamEvent& event) {
  const bool is_applied = kestrel::apply_event(ledger_, event);
  if (state_ == AccountState::kActive) {
    apply_message_rate();
  }
  return is_applied;
}

void Account::apply_message_rate() {
  rate_limiter_.change_rate(ledger_.limits.max_messages_per_second, context_.now.monotonic);
}

void Account::on_ledger_loaded(const AccountLedger& ledger) {
  ledger_ = ledger;
  has_ledger_ = true;
  activate_if_complete();
}

void Account::on_killed_ledger_loaded(const AccountLedger& ledger, MonotonicTime load_time) {
  kill_fence_.set_ledger(ledger, load_time);
  adopt_final_ledger();
}

// Nothing is reserved then. The exposure says so too, because a repeated kill restarts the fence.
void Account::adopt_final_ledger() {
  const AccountLedger* const ledger = kill_fence_.find_final_ledger();
  if (ledger != nullptr && ledger->last_sequence >= ledger_.last_sequence) {
    ledger_ = *ledger;
    // A ledger of the genesis has no event, and reflects the earlier generations.
    const Sequence base{
        get_generation_base(get_generation(context_.stream.get_applied_sequence()))};
    deactivation_sequence_ = std::max(deactivation_sequence_, base);
    exposure_ = {};
    exposure_.add_fence_reply(ledger_.consumed);
    withdrawals_.clear();
  }
}

// P1 and P2: no earlier owner can spend at any engine, and everything that it spent is counted.
void Account::activate_if_complete() {
  if (state_ != AccountState::kFencing || unfenced_engines_.any() || !has_ledger_) {
    return;
  }
  state_ = AccountState::kActive;
  activation_time_ = context_.now.monotonic;
  apply_message_rate();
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
  login_progress_time_ = fence_time_ = context_.now.monotonic;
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
  login_progress_time_ = context_.now.monotonic;
  deactivation_sequence_ = get_ledger_sequence();
  has_ledger_ = false;
  if (state == AccountState::kMoved) {
    orders_.stop_reductions();
    discard_deferred_reductions(move_reject_reason_);
    orders_.send_withheld_rejects(move_reject_reason_);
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
  if (withdrawal.amount > get_available_in_order()) {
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
