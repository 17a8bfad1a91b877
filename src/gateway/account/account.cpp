#include "gateway/account/account.h"

#include <algorithm>
#include <utility>

#include "core/price_range.h"
#include "wire/stream_messages.h"

namespace kestrel::gateway {
namespace {

bool is_valid_replace(const ClientRequest& request, const Order& original) {
  return request.invalid_reason == RejectReason{} &&
         (request.side == Side{} || request.side == original.get_final_side()) &&
         (original.policy.get_cross() == CrossType::kNone ||
          (!request.policy.is_post_only() && request.minimum_quantity == 0));
}

/// A market order is checked and reserved at the band's highest price, on both sides.
Price select_price(const ClientRequest& request, const Instrument& instrument) {
  if (request.policy.is_market()) [[unlikely]] {
    const PriceRange band{instrument.lower_band, instrument.upper_band};
    return band.round_inward(instrument.tick_size).upper;
  }
  return request.price;
}

Order make_replacement(const Order& original, const ClientRequest& request, Price price,
                       bool is_in_call) {
  const Quantity executed_quantity = std::min(original.executed_quantity, request.quantity);
  const bool is_more_aggressive =
      is_buy(original.side) ? price > original.price : price < original.price;
  return {.id = request.order_id,
          .instrument_id = original.instrument_id,
          .engine_id = original.engine_id,
          .side = original.get_final_side(),
          .price = price,
          .open_quantity = request.quantity - executed_quantity,
          .executed_quantity = executed_quantity,
          .attributes = {request.attributes.client_order_id, request.attributes.display,
                         original.attributes.capacity},
          .minimum_quantity = request.minimum_quantity,
          .policy = request.policy.inherit_cross(original.policy),
          .may_take_liquidity = original.may_take_liquidity || is_more_aggressive ||
                                !request.policy.inherit_cross(original.policy).can_rest() ||
                                is_in_call || original.get_certain_reserve_price() > original.price,
          .is_pending_replacement = true};
}

}  // namespace

Account::Account(const AccountContext& context, HoldTotals& hold_totals, AccountId account_id,
                 ClientAddress client)
    : ownership_{context},
      orders_{context, account_id, client},
      scheduler_{std::make_unique<RequestScheduler>(ownership_, ids_, orders_, hold_totals)} {}

Account::Pointer Account::create_account(const AccountContext& context, HoldTotals& hold_totals,
                                         AccountId account_id, ClientAddress client) {
  static_assert(sizeof(Account) <= sizeof(AccountMemory));
  auto memory = client.sink == nullptr
                    ? std::make_shared<AccountMemory>()
                    : client.sink->get_account_array().acquire_memory(client.account_index);
  Pointer account{new (memory.get()) Account{context, hold_totals, account_id, client}};
  account->memory_ = std::move(memory);
  return account;
}

void Account::Deleter::operator()(Account* account) const {
  const std::shared_ptr<AccountMemory> memory = std::move(account->memory_);
  std::destroy_at(account);
}

void Account::submit_request(const ClientRequest& request) {
  max_received_id_ = std::max(max_received_id_,
                              request.type < RequestType::kCancel ? request.order_id : OrderId{});
  if (has_held_requests_ ||
      decide_request(request, get_context().now.monotonic) != HoldReason::kNone) [[unlikely]] {
    const bool is_full = scheduler_->hold_request(request);
    has_held_requests_ = scheduler_->has_held_requests();
    if (is_full) {
      retry_requests();
    }
  }
}

void Account::retry_requests() {
  orders_.expire_withheld_rejects();
  if (!ownership_.is_active() && ownership_.update_overdue_engines()) [[unlikely]] {
    scheduler_->reindex_held_requests();
  }
  if (has_held_requests_) {
    scheduler_->retry_requests([this](const ClientRequest& request, MonotonicTime arrival_time) {
      return decide_request(request, arrival_time);
    });
    has_held_requests_ = scheduler_->has_held_requests();
  }
}

void Account::abandon_held_orders() {
  scheduler_->abandon_held_orders();
  retry_requests();
}

inline HoldReason Account::decide_request(const ClientRequest& request,
                                          MonotonicTime arrival_time) {
  if (request.type >= RequestType::kCancel) {
    if (!apply_reduction(ownership_, orders_, request, orders_.get_oldest_position()) &&
        !ownership_.is_active() && !ownership_.are_all_restated()) [[unlikely]] {
      scheduler_->get_reductions().defer_reduction(request);
    }
    return HoldReason::kNone;
  }
  if (request.order_id <= ids_.get_highest_sent_id(orders_) && request.order_id != OrderId{})
      [[unlikely]] {
    // OUCH ignores a resend, but an ignored Replace leaves its id free.
    return ids_.is_resend(request) ? HoldReason::kNone : HoldReason::kReleases;
  }
  if (awaits_executed_order_id_ && !ownership_.is_moved()) [[unlikely]] {
    return HoldReason::kLogin;
  }
  if (request.type == RequestType::kUnsupported || request.order_id == OrderId{}) [[unlikely]] {
    return reject_request(request, request.invalid_reason);
  }
  if (request.type == RequestType::kMassCancel) [[unlikely]] {
    return scheduler_->get_reductions().decide_mass_cancel(request) ? HoldReason::kNone
                                                                    : HoldReason::kLogin;
  }
  if (orders_.is_ahead_of_stream() && !ownership_.is_moved()) [[unlikely]] {
    return reject_request(request, RejectReason::kStaleControl);  // It is of the previous day.
  }
  if (const HoldReason reason = check_readiness(); reason != HoldReason::kNone) [[unlikely]] {
    if (ownership_.is_moved()) {
      return reject_request(request, ownership_.get_move_reject_reason());
    }
    // Until every engine has replied, the request may prove to be a resend.
    return ownership_.was_killed_at(arrival_time) && ownership_.are_all_restated()
               ? reject_request(request, RejectReason::kAccountKilled)
               : reason;
  }
  if (!ids_.is_valid_id(request.order_id, orders_)) [[unlikely]] {
    return reject_request(request, RejectReason::kInvalidOrderId);
  }
  return request.type == RequestType::kEnter ? decide_enter(request, arrival_time)
                                             : decide_replace(request, arrival_time);
}

// P2 and P5: nothing is approved before the takeover is complete, or while events may be missing.
inline HoldReason Account::check_readiness() const {
  if (!ownership_.is_active()) [[unlikely]] {
    return ownership_.is_killed() && ownership_.are_all_restated() ? HoldReason::kKillCheck
                                                                   : HoldReason::kLogin;
  }
  if (get_context().stream.must_wait_for_stream()) [[unlikely]] {
    return HoldReason::kStreamGap;
  }
  // The last reports of yesterday's orders, of all the session's accounts, precede System Event S,
  // and that precedes the new day's reports.
  return orders_.has_previous_day_orders() || get_client().sink->get_day().is_start_due()
             ? HoldReason::kReleases
             : HoldReason::kNone;
}

// Returns RejectReason{} instead of an empty optional, which GCC would pass through the stack.
inline RejectReason Account::check_rules(const OrderTerms& terms,
                                         const Instrument& instrument) const {
  if (!get_context().day.get_rules().accepts_orders) {
    return RejectReason::kMarketClosed;
  }
  if (const RiskSettings& settings = get_context().reference_data.get_risk_settings();
      settings.has_order_rules()) [[unlikely]] {
    if (const auto reason = check_risk_settings(terms, instrument.id, get_ledger(), settings)) {
      return *reason;
    }
  }
  if (has_engine_set_ && !orders_.get_allowed_engines()[to_underlying(instrument.engine_id)])
      [[unlikely]] {
    return RejectReason::kEngineNotAllowed;
  }
  if (const RejectReason reason = risk_.check_terms(terms, instrument); reason != RejectReason{}) {
    return reason;
  }
  const auto& pending_counts = get_client().sink->pending_counts.by_engine;
  return get_context()
                     .get_engine(instrument.engine_id)
                     .must_refuse_order(pending_counts[to_underlying(instrument.engine_id)]) ||
                 orders_.has_unsent_reductions(instrument.engine_id)
             ? RejectReason::kOverloaded
             : RejectReason{};
}

inline bool Account::approve_spend(const ClientRequest& request, const Reservation& reservation,
                                   EngineId engine_id, Side side, MonotonicTime arrival_time) {
  if (!risk_.try_spend(reservation, is_buy(side), arrival_time)) {
    reject_request(request, RejectReason::kMessageRateLimit);
    return false;
  }
  if (get_ledger().limits.max_messages_per_second != 0) [[unlikely]] {
    const auto refill_duration = std::chrono::ceil<std::chrono::milliseconds>(
        risk_.get_rate_limiter().get_refill_duration(get_context().now.monotonic));
    get_context().get_engine(engine_id).send_rate_limit_update(
        {.epoch = get_epoch(),
         .account_id = get_id(),
         .refill_milliseconds = static_cast<std::uint32_t>(refill_duration.count()),
         .refill_rate = CompactRate{risk_.get_rate_limiter().get_refill_rate()}});
  }
  get_context().metrics.approved_count.add();
  return true;
}

// A request that fits must not depend on an engine that is down.
bool Account::may_get_release() const {
  const std::optional<Usage> releasable = orders_.get_releasable();
  return ((!releasable || releasable->amount > 0) && orders_.expects_answers()) ||
         risk_.is_exposure_overstated();
}

HoldReason Account::decide_enter(const ClientRequest& request, MonotonicTime arrival_time) {
  if (request.invalid_reason != RejectReason{}) [[unlikely]] {
    return reject_request(request, request.invalid_reason);
  }
  const Instrument* const instrument = get_context().reference_data.find_instrument(request.symbol);
  if (instrument == nullptr) [[unlikely]] {
    return reject_request(request, RejectReason::kUnknownSymbol);
  }
  const OrderTerms terms{request.side, select_price(request, *instrument), request.quantity};
  if (const RejectReason reason = check_rules(terms, *instrument); reason != RejectReason{}) {
    return reject_request(request, reason);
  }
  EngineLink& engine = get_context().get_engine(instrument->engine_id);
  if (!engine.confirm_day(get_context().day.get_number())) [[unlikely]] {
    return engine.is_day_overdue() ? reject_request(request, RejectReason::kUnavailable)
                                   : HoldReason::kMarketOpen;
  }
  if (has_position_check_ || is_renewal_due_) [[unlikely]] {
    if (const auto hold_reason = check_position(request, *instrument, terms.side, terms.quantity)) {
      return *hold_reason;
    }
  }
  const auto reservation = risk_.fit_enter(terms, *instrument, orders_);
  if (!reservation) {
    return hold_or_reject(request, {compute_notional(terms.price, terms.quantity), 1}, terms.side);
  }
  if (reservation->is_truncated && may_get_release()) {
    return HoldReason::kReleases;  // They decide the highest price at which the sell executes.
  }
  if (approve_spend(request, *reservation, instrument->engine_id, terms.side, arrival_time)) {
    ids_.mark_used(request.order_id);
    const Order order{.id = request.order_id,
                      .instrument_id = instrument->id,
                      .engine_id = instrument->engine_id,
                      .side = request.side,
                      .price = terms.price,
                      .open_quantity = request.quantity,
                      .attributes = request.attributes,
                      .arrival_time_us = to_wrapping_microseconds(arrival_time),
                      .minimum_quantity = request.minimum_quantity,
                      .kept_reserve_price = reservation->reserve_price,
                      .policy = request.policy,
                      .may_take_liquidity = true,
                      .requests_commit_time = request.requests_commit_time};
    orders_.send_enter(order, *reservation, get_ledger().limits.self_trade_prevention);
    if (has_position_check_) [[unlikely]] {
      position_check_->add_open_order(&order);
    }
  }
  return HoldReason::kNone;
}

HoldReason Account::decide_replace(const ClientRequest& request, MonotonicTime arrival_time) {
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
  const Instrument& instrument =
      *get_context().reference_data.find_instrument(original->instrument_id);
  Order order =
      make_replacement(*original, request, select_price(request, instrument),
                       get_context().reference_data.get_trading_data().is_in_call(instrument.id));
  const RejectReason reason = check_rules({order.side, order.price, request.quantity}, instrument);
  const OrderTerms old_terms{order.side, original->get_certain_reserve_price(),
                             original->get_uncanceled_quantity()};
  const auto reservation = risk_.fit_replace(old_terms, original->price, order, request.quantity,
                                             instrument, orders_, has_held_requests_);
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
      return hold_or_reject(request, {required, 0}, order.side);
    }
    if (may_get_release()) {
      return HoldReason::kReleases;
    }
  }
  if ((has_position_check_ || is_renewal_due_) && order.open_quantity > old_terms.quantity)
      [[unlikely]] {
    const std::int64_t added_quantity = std::int64_t{order.open_quantity} - original->open_quantity;
    if (const auto hold_reason = check_position(request, instrument, order.side, added_quantity)) {
      return *hold_reason;
    }
  }
  if (approve_spend(request, *reservation, order.engine_id, order.side, arrival_time)) {
    if (has_position_check_) [[unlikely]] {
      position_check_->add_open_order(&order);  // Both orders count until the answer.
    }
    order.kept_reserve_price = reservation->reserve_price;
    orders_.send_replace(order, *original, request.quantity, *reservation,
                         get_ledger().limits.self_trade_prevention);
  }
  return HoldReason::kNone;
}

HoldReason Account::hold_or_reject(const ClientRequest& request, Usage required, Side side) {
  if (risk_.is_exposure_overstated()) {
    return HoldReason::kReleases;
  }
  const std::optional<RejectReason> reason = risk_.check_shortfall(required, is_buy(side), orders_);
  return reason ? reject_request(request, *reason) : HoldReason::kReleases;
}

std::optional<HoldReason> Account::check_position(const ClientRequest& request,
                                                  const Instrument& instrument, Side side,
                                                  std::int64_t added_quantity) {
  const PositionLimit* const limit =
      get_context().reference_data.get_risk_settings().find_position_limit(get_id(), instrument.id);
  if (limit == nullptr) {
    return std::nullopt;
  }
  const std::uint32_t max_quantity = is_buy(side) ? limit->max_long : limit->max_short;
  if (max_quantity == PositionLimit::kUnlimited) {
    return std::nullopt;
  }
  if (!has_position_check_) {
    return HoldReason::kReleases;  // The barriers of request_renewal are unanswered.
  }
  const auto position =
      positions_->find_fenced_position(instrument, get_context().day.get_number());
  if (!position) {
    return positions_->get_state() == DayPositions::State::kUnavailable
               ? reject_request(request, RejectReason::kUnavailable)
               : HoldReason::kLogin;
  }
  position_check_->release_retained_shares(orders_.get_oldest_position());
  if (position_check_->fits_limit(instrument.id, is_buy(side), *position, added_quantity,
                                  max_quantity)) {
    return std::nullopt;
  }
  const std::optional<Usage> releasable = orders_.get_releasable();
  const bool has_earlier_requests =
      !releasable || releasable->amount > 0 || releasable->order_count > 0;
  return has_earlier_requests && orders_.has_pending_requests(instrument.engine_id)
             ? HoldReason::kReleases
             : reject_request(request, RejectReason::kPositionLimit);
}

HoldReason Account::reject_request(const ClientRequest& request, RejectReason reason) {
  ids_.reject_request(request, reason, orders_);
  return HoldReason::kNone;
}

void Account::on_response(Epoch epoch, const EngineResponse& response) {
  const EngineId engine_id = response.engine_id;
  const OrderResponse& message = response.message;
  const bool is_stale = message.outcome == Outcome::kRejected &&
                        message.code == to_underlying(RejectReason::kStaleEpoch);
  if (is_stale && epoch == get_epoch()) [[unlikely]] {
    ownership_.mark_epoch_stale();
  }
  // A release that precedes an engine's fence reply is part of that reply.
  const bool follows_fence =
      epoch == get_epoch() && (ownership_.is_active() || ownership_.has_reply(engine_id, epoch));
  if (follows_fence) [[likely]] {
    risk_.release_amount(message.released);
    if (get_ledger().is_net() || !ownership_.is_active()) [[unlikely]] {
      risk_.apply_to_sides(response);
    }
  }
  if (has_held_requests_ && (has_position_check_ || is_renewal_due_ || !ownership_.is_active()))
      [[unlikely]] {
    retain_released_shares(response);
  }
  ids_.mark_used(has_position_check_ ? apply_counted_response(response, follows_fence)
                                     : orders_.on_response(response));
  if (is_renewal_due_ && !orders_.has_pending_barriers()) [[unlikely]] {
    ownership_.mark_epoch_stale();
  }
  if (is_stale) [[unlikely]] {
    // The engine cannot tell a kill from a move. A later grant proves that it was no move.
    if (ownership_.is_moved()) {
      orders_.send_withheld_rejects(ownership_.get_move_reject_reason());
    } else if (ownership_.is_killed() || epoch != get_epoch()) {
      orders_.send_withheld_rejects(RejectReason::kAccountKilled);
    }
  }
}

// The previous day's orders are marked only at the end of their restatement.
const Order* Account::find_order_of_today(const EngineResponse& response) {
  const FenceReply* const paged_reply = ownership_.find_paged_reply(response.engine_id);
  return paged_reply == nullptr || paged_reply->day_number == orders_.get_day_number()
             ? orders_.find_order(response.message.order_id)
             : nullptr;
}

// The overtaken requests may be decided only under a later epoch, and under a first position limit.
[[gnu::noinline]] void Account::retain_released_shares(const EngineResponse& response) {
  const OrderResponse& message = response.message;
  if (message.outcome != Outcome::kCanceled && message.outcome != Outcome::kModified) {
    return;
  }
  const auto position = orders_.find_later_position(response);
  const Order* const order = position ? find_order_of_today(response) : nullptr;
  if (order == nullptr) {
    return;
  }
  PositionCheck& check = get_or_create_position_check();
  check.release_retained_shares(orders_.get_oldest_position());
  check.retain_shares(*order,
                      message.outcome == Outcome::kCanceled
                          ? message.quantity
                          : order->open_quantity - message.quantity,
                      *position);
}

PositionCheck& Account::get_or_create_position_check() {
  if (!position_check_) {
    position_check_ = std::make_unique<PositionCheck>(get_context().engines.size());
  }
  return *position_check_;
}

// The activation counts the orders that are open then.
[[gnu::noinline]] OrderId Account::apply_counted_response(const EngineResponse& response,
                                                          bool follows_fence) {
  const OrderResponse& message = response.message;
  if (follows_fence && message.outcome == Outcome::kExecuted &&
      find_order_of_today(response) != nullptr) {
    position_check_->add_execution(message);
  }
  if (!ownership_.is_active()) {
    return orders_.on_response(response);
  }
  const Order* const order = orders_.find_order(message.order_id);
  position_check_->remove_open_order(order);
  if (message.outcome == Outcome::kReplaced && order != nullptr) {
    position_check_->remove_open_order(orders_.find_order(message.get_original_order_id()));
  }
  const OrderId used_order_id = orders_.on_response(response);
  position_check_->add_open_order(orders_.find_order(message.order_id));
  return used_order_id;
}

void Account::on_open_order(EngineId engine_id, const OpenOrder& open_order, WallTime entry_time) {
  // After its first fence reply, an engine's responses have kept the orders current.
  if (get_client().sink == nullptr || ownership_.is_restated(engine_id)) {
    return;
  }
  if (get_context().reference_data.find_instrument(open_order.instrument_id) == nullptr) {
    get_client().send_report({.type = ReportType::kAborted});  // The stream lags behind the engine.
    return;
  }
  if (ownership_.may_restate_orders_before(orders_.get_day_number()) &&
      !orders_.is_ahead_of_client()) {
    // The start of day has freed the order's id. It did not wait for a moved account, or a query's
    // answer has forced it.
    if (!ownership_.is_moved()) {
      get_client().send_report({.type = ReportType::kAborted});
    }
    return;
  }
  ownership_.on_order_restated();
  orders_.restate_order(engine_id, open_order, entry_time);
}

void Account::on_broken_execution(EngineId engine_id, const BrokenExecution& execution,
                                  WallTime entry_time) {
  if (get_client().sink == nullptr ||
      (!ownership_.is_restated(engine_id) && ownership_.find_paged_reply(engine_id) == nullptr)) {
    return;  // The fence reply counts it, so it is restated.
  }
  const Instrument* const instrument =
      get_context().reference_data.find_instrument(execution.instrument_id);
  if (instrument == nullptr) {
    return get_client().send_report({.type = ReportType::kAborted});  // As in on_open_order.
  }
  if (ownership_.is_break_count_unverified(engine_id)) {
    // The client's cursor would count it in place of a lost one.
    return get_client().send_report({.type = ReportType::kAborted});
  }
  ownership_.count_break(engine_id);
  if (execution.epoch > get_epoch()) {
    ownership_.get_kill_fence().on_break();
  }
  get_client().send_report({.type = ReportType::kBroken,
                            .side = execution.side,
                            .code = static_cast<std::uint16_t>(execution.liquidity),
                            .time = entry_time,
                            .order_id = execution.order_id,
                            .quantity = execution.quantity,
                            .price = execution.price,
                            .symbol = instrument->symbol,
                            .reference = to_underlying(execution.match_number)});
}

// A channel reset can lose a break, and under kRelease040 no gateway gets a killed account's. A new
// session restates them.
void Account::check_break_count(EngineId engine_id, const FenceReply& reply) {
  ownership_.set_break_count_unverified(engine_id, false);
  if (get_client().sink != nullptr &&
      reply.break_count != get_first_fence_replies()[to_underlying(engine_id)].break_count) {
    get_client().send_report({.type = ReportType::kAborted});
  }
}

void Account::on_fence_reply(EngineId engine_id, const FenceReply& reply, WallTime commit_time) {
  if (!ownership_.is_restated(engine_id)) {
    on_first_fence_reply(engine_id, reply, commit_time);
  }
  check_break_count(engine_id, reply);
  if (reply.epoch == get_epoch()) {
    risk_.add_fence_reply(reply);
    if (position_check_) {
      position_check_->add_fence_reply(engine_id, reply);
    }
    ownership_.mark_fenced(engine_id, reply);
    if (!orders_.get_allowed_engines()[to_underlying(engine_id)] &&
        reply.day_number >= get_context().day.get_number()) {
      ownership_.remove_scope_engine(engine_id);
    }
    activate_if_complete();
  }
}

void Account::on_paged_fence_reply(EngineId engine_id, const FenceReply& reply,
                                   WallTime commit_time) {
  if (ownership_.is_restated(engine_id)) {
    return on_fence_reply(engine_id, reply, commit_time);
  }
  start_day(reply.day_number);
  ownership_.add_paged_reply(engine_id, {reply, commit_time});
}

void Account::on_restatement_end(EngineId engine_id) {
  if (const auto paged = ownership_.take_paged_reply(engine_id)) {
    on_fence_reply(engine_id, paged->reply, paged->commit_time);
  }
}

void Account::on_kill_fence_reply(EngineId engine_id, const FenceReply& reply,
                                  WallTime commit_time) {
  if (reply.epoch == get_epoch()) {  // It is of an engine that is leaving the account's set.
    return on_fence_reply(engine_id, reply, commit_time);
  }
  // Nothing executes between a kill and the next grant, which only this session can get.
  if (ownership_.get_kill_fence().add_reply(engine_id, reply)) {
    if (!ownership_.is_restated(engine_id)) {
      on_first_fence_reply(engine_id, reply, commit_time);
    }
    check_break_count(engine_id, reply);
  }
  adopt_final_ledger();
}

bool Account::on_engine_reset(EngineId engine_id) {
  const bool is_in_scope = get_scope_engines()[to_underlying(engine_id)];
  if (orders_.has_pending_requests(engine_id) || orders_.has_orders(engine_id) ||
      (is_in_scope && (!ownership_.is_restated(engine_id) || orders_.has_pending_barriers()))) {
    get_client().send_report({.type = ReportType::kAborted});
    return false;
  }
  if (!is_in_scope || ownership_.is_moved()) {
    return false;  // The new owner gets a moved account's breaks.
  }
  ownership_.set_break_count_unverified(engine_id, true);
  ownership_.get_kill_fence().discard_replies();
  return true;
}

void Account::on_first_fence_reply(EngineId engine_id, const FenceReply& reply,
                                   WallTime commit_time) {
  start_day(reply.day_number);
  if (reply.day_number == orders_.get_day_number()) {
    ids_.mark_used(reply.highest_order_id);
  } else {
    orders_.mark_previous_day_orders(EngineSet{}.set(to_underlying(engine_id)));
  }
  risk_.get_rate_limiter().take_over_bucket(
      reply.refill_milliseconds * 1ms, reply.refill_rate.to_double(),
      ownership_.add_first_reply(engine_id, reply, commit_time));
  scheduler_->get_reductions().apply_deferred_reductions(engine_id);
  scheduler_->reindex_held_requests();
}

// An engine that has yet to answer an earlier fence of this object may still send orders and
// executions that precede these counters. A new session restates them once.
void Account::add_omitted_replies(const GrantScope& scope, Epoch epoch, const auto& apply_reply) {
  const bool is_first_scope = ownership_.count_scope(scope);
  for (std::size_t index = 0; index < get_context().engines.size(); ++index) {
    const auto engine_id = static_cast<EngineId>(index);
    if (!scope.is_omitted(engine_id)) {
      continue;
    }
    const FenceReply reply = scope.make_reply(engine_id, get_id(), epoch);
    if (!ownership_.is_restated(engine_id)) {
      if (!is_first_scope && get_client().sink != nullptr) {
        return get_client().send_report({.type = ReportType::kAborted});
      }
      start_day(reply.day_number);
      ownership_.add_omitted_reply(engine_id, reply);
    }
    apply_reply(engine_id, reply);
  }
}

bool Account::is_epoch_void() const {
  const RiskSettings& settings = get_context().reference_data.get_risk_settings();
  return settings.has_engine_sets() && get_epoch() <= settings.get_engine_set(get_id()).void_epoch;
}

bool Account::apply_limits_event(const StreamEvent& event) {
  const bool is_applied = risk_.apply_event(event);
  if (ownership_.is_active()) {
    risk_.apply_message_rate(get_context().now.monotonic);
  }
  return is_applied;
}

void Account::apply_break(const TradeBreak& execution) {
  if (ownership_.precedes_fence(execution.break_number)) {
    return;
  }
  risk_.apply_break(execution);
  if (has_position_check_ && !orders_.is_ahead_of_stream()) {
    position_check_->remove_execution(execution);
  }
}

void Account::on_ledger_loaded(const AccountLedger& ledger) {
  risk_.set_ledger(ledger);
  ownership_.on_ledger_loaded();
  activate_if_complete();
}

void Account::on_killed_ledger_loaded(const AccountLedger& ledger, MonotonicTime load_time) {
  ownership_.get_kill_fence().set_ledger(ledger, load_time);
  adopt_final_ledger();
}

// Nothing is reserved then. The exposure says so too, because a repeated kill restarts the fence.
void Account::adopt_final_ledger() {
  if (ownership_.get_kill_fence().has_later_break()) {
    return ownership_.get_kill_fence().on_break();
  }
  const AccountLedger* const ledger = ownership_.get_kill_fence().find_final_ledger();
  if (ledger != nullptr && ledger->last_sequence >= get_ledger().last_sequence) {
    // A ledger of the genesis has no event, and reflects the earlier generations.
    const Sequence base{
        get_generation_base(get_generation(get_context().stream.get_applied_sequence()))};
    ownership_.raise_ledger_sequence(base);
    risk_.set_ledger(*ledger);
    risk_.reset_exposure();
    risk_.add_fence_reply(ownership_.get_kill_fence().get_totals());
  }
}

void Account::activate_if_complete() {
  // The stream can change the set before the grant's reply arrives.
  if (ownership_.has_ledger() && is_epoch_void()) {
    return ownership_.mark_epoch_stale();
  }
  if (!ownership_.activate_if_complete()) {
    return;
  }
  risk_.apply_message_rate(get_context().now.monotonic);
  has_position_check_ =
      get_client().sink != nullptr &&
      get_context().reference_data.get_risk_settings().has_position_limits(get_id());
  if (has_position_check_) {
    orders_.visit_current_orders(
        [this](const Order& order) { position_check_->add_open_order(&order); });
    set_positions(std::make_unique<DayPositions>(position_check_->get_fence_replies()));
  } else {
    position_check_.reset();
  }
}

void Account::request_renewal() {
  if (!is_renewal_due_) {
    is_renewal_due_ = true;
    orders_.send_barriers(orders_.get_allowed_engines());
  }
}

void Account::request_positions() {
  if (ownership_.is_active() && !positions_) {
    set_positions(std::make_unique<DayPositions>());
  }
}

void Account::set_positions(std::unique_ptr<DayPositions> positions) {
  ownership_.set_has_positions(positions != nullptr);
  positions_ = std::move(positions);
}

void Account::start_day(std::uint32_t day_number) {
  if (day_number > orders_.get_day_number()) {
    scheduler_->reject_held_requests(RejectReason::kMarketClosed);  // None crosses a day roll.
    has_held_requests_ = false;
    orders_.send_withheld_rejects(RejectReason::kMarketClosed);
    ids_.start_day();
    if (position_check_) {
      position_check_->start_day();
    }
    orders_.mark_previous_day_orders(~ownership_.get_unrestated_engines());
  }
  orders_.advance_day(day_number);
}

void Account::start_epoch(Epoch epoch, bool cancel_on_disconnect, const GrantScope& scope) {
  orders_.set_epoch(epoch, get_context().get_all_engines() & EngineSet{scope.header.engines});
  has_engine_set_ = orders_.get_allowed_engines() != get_context().get_all_engines();
  orders_.send_withheld_rejects(RejectReason::kAccountKilled);
  risk_.reset_exposure();
  set_positions(nullptr);
  get_or_create_position_check().start_epoch();
  has_position_check_ = true;
  ownership_.start_epoch({.cancel_on_disconnect = cancel_on_disconnect,
                          .is_sessionless = get_client().sink == nullptr,
                          .account_id = get_id(),
                          .epoch = epoch},
                         scope);
  add_omitted_replies(scope, epoch, [this](EngineId engine_id, const FenceReply& reply) {
    on_fence_reply(engine_id, reply, get_context().now.wall);
  });
}

void Account::deactivate(AccountState state) {
  ownership_.deactivate(state, get_ledger_sequence());
  is_renewal_due_ = false;
  set_positions(nullptr);
  if (state == AccountState::kMoved) {
    orders_.stop_reductions();
    scheduler_->get_reductions().discard_deferred_reductions(ownership_.get_move_reject_reason());
    orders_.send_withheld_rejects(ownership_.get_move_reject_reason());
  } else if (state == AccountState::kKilled) {
    orders_.send_withheld_rejects(RejectReason::kAccountKilled);
  }
}

void Account::confirm_kill(Epoch epoch, MonotonicTime time, const GrantScope& scope) {
  ownership_.confirm_kill(time);
  if (get_client().sink != nullptr &&
      ownership_.get_kill_fence().send_requests(get_context(), get_id(), epoch, scope)) {
    add_omitted_replies(scope, epoch, [this](EngineId engine_id, const FenceReply& reply) {
      on_kill_fence_reply(engine_id, reply, get_context().now.wall);
    });
  }
}

std::optional<Money> Account::get_reserved() const {
  if (has_final_ledger()) {
    return Money{};
  }
  // Without a grant, only adopt_final_ledger sets the ledger.
  if ((get_epoch() == Epoch{} && !ownership_.is_killed()) || get_ledger().epoch == Epoch{} ||
      ownership_.get_unfenced_engines().any() || ownership_.is_moved()) {
    return std::nullopt;
  }
  return risk_.get_reserved();
}

}  // namespace kestrel::gateway
