#include "gateway/orders/order_tracker.h"

#include <algorithm>
#include <utility>

#include "wire/order_rename.h"

namespace kestrel::gateway {
namespace {

constexpr std::size_t kMaxDeferredRejectCount = 1024;  // Each answer to a Replace visits them all.

constexpr std::uint8_t kSellMask = 0xF & ~(1 << to_underlying(pack_side(Side::kBuy)));

/// Side{} selects every side.
std::uint8_t get_side_mask(Side side) {
  return side == Side{} ? 0xF : 1 << to_underlying(pack_side(side));
}

/// Returns the instrument indexes below `count` that `filter` selects, as a half-open range.
std::pair<std::size_t, std::size_t> select_instruments(OrderFilter filter, std::size_t count) {
  if (filter.instrument_id == kNoInstrument) {
    return {0, count};
  }
  const std::size_t index = to_underlying(filter.instrument_id);
  return {index, std::min(index + 1, count)};
}

bool is_reduction(MessageType type) {
  return type == MessageType::kCancelRequest || type == MessageType::kModifyRequest;
}

}  // namespace

inline void OrderTracker::send_request(EngineId engine_id, auto request, PendingRequest pending) {
  request.account_id = account_id_;
  request.epoch = pending.epoch = epoch_;
  ++get_engine_counts(engine_id).pending_count;
  client_.sink->pending_counts.add_request(engine_id);
  unbounded_count_ += pending.may_cancel_orders ? 1 : 0;
  bound_.on_request_sent(pending.position, pending.max_release);
  if (is_ahead_of_stream_) [[unlikely]] {
    context_.get_engine(engine_id).send_ahead_of_stream(this, request, pending);
  } else {
    context_.get_engine(engine_id).send_request(this, request, pending);
  }
}

template <typename Extended>
inline void OrderTracker::send_order(const Order& order, const auto& request,
                                     const PendingRequest& pending) {
  if (order.minimum_quantity != 0 &&
      order.policy.get_lifetime() != ExecutionPolicy::Lifetime::kFillOrKill) [[unlikely]] {
    return send_request(order.engine_id, Extended{request, order.minimum_quantity}, pending);
  }
  send_request(order.engine_id, request, pending);
}

inline PendingRequest OrderTracker::add_pending_order(const Order& order, Usage max_release,
                                                      SelfTradePrevention mode) {
  get_engine_counts(order.engine_id).taker_count += order.may_take_liquidity ? 1 : 0;
  return {
      .max_release = max_release,
      .position = get_oldest_position(),
      .taker_order_id = order.may_take_liquidity ? order.id : OrderId{},
      .may_cancel_orders = order.may_take_liquidity && mode == SelfTradePrevention::kCancelOldest,
      .is_buy = is_buy(order.side)};
}

inline void OrderTracker::insert_order(const Order& order) {
  orders_.insert(order);
  if (has_side_masks_) [[unlikely]] {
    count_order(order);
  } else if (orders_.is_large()) [[unlikely]] {
    build_side_masks();  // Its first mass cancel would scan a larger book.
  }
}

inline void OrderTracker::erase_order(const Order& order) {
  previous_day_count_ -= order.is_of_previous_day ? 1 : 0;
  if (order.has_unsent_reduction) [[unlikely]] {
    --unbounded_count_;
    --rare_state_->reduction_counts[to_underlying(order.engine_id)].unsent_count;
  }
  if (has_side_masks_) [[unlikely]] {
    uncount_order(order);
  }
  orders_.erase(order.id);
}

void OrderTracker::send_enter(const Order& order, const Reservation& reservation,
                              SelfTradePrevention mode) {
  send_order<ExtendedEnterRequest>(order,
                                   EnterRequest{.quantity = order.open_quantity,
                                                .side = pack_side(order.side),
                                                .self_trade_prevention = mode,
                                                .order_id = order.id,
                                                .instrument_id = order.instrument_id,
                                                .price = order.price,
                                                .reserve_price = reservation.reserve_price,
                                                .attributes = order.attributes,
                                                .policy = order.policy},
                                   add_pending_order(order, {reservation.amount, 1}, mode));
  insert_order(order);
}

void OrderTracker::send_replace(const Order& order, const Order& original, Quantity chain_quantity,
                                const Reservation& reservation, SelfTradePrevention mode) {
  Usage max_release{
      compute_notional(original.get_reserve_price(), original.get_uncanceled_quantity()), 2};
  // Each share of a passive replacement rests, or has executed at the original's price meanwhile.
  // After a reduction that share may be one that the reduction's own bound counts.
  if (!order.may_take_liquidity && original.cancel_quantity == kMaxQuantity) {
    const Money kept_amount =
        compute_notional(std::min(order.price, original.price), order.open_quantity);
    max_release.amount -= std::min<WideAmount>(max_release.amount, kept_amount.units);
    max_release.order_count = order.open_quantity > 0 ? 1 : 2;
  }
  max_release.amount += reservation.amount.units;
  PendingRequest pending = add_pending_order(order, max_release, mode);
  pending.reuses_surplus = reservation.reuses_surplus;
  send_order<ExtendedReplaceRequest>(order,
                                     ReplaceRequest{.policy = order.policy,
                                                    .order_id = order.id,
                                                    .original_order_id = original.id,
                                                    .quantity = chain_quantity,
                                                    .price = order.price,
                                                    .reserve_price = reservation.reserve_price,
                                                    .self_trade_prevention = mode,
                                                    .reports_chain = true,
                                                    .assumes_no_call = reservation.assumes_no_call,
                                                    .additional_reserved = reservation.amount,
                                                    .attributes = order.attributes},
                                     pending);
  ++orders_.find(original.id)->pending_replace_count;
  ++pending_replace_count_;
  highest_replacement_id_ = order.id;
  insert_order(order);
}

bool OrderTracker::reduce_order(const Reduction& reduction) {
  Order* const order = orders_.find(reduction.order_id);
  if (order == nullptr || order->is_of_previous_day) {
    return false;
  }
  reduce_order(*order, reduction);
  return true;
}

void OrderTracker::reduce_order(Order& order, const Reduction& reduction) {
  const Quantity old_quantity = order.get_uncanceled_quantity();
  bool has_effect = reduction.quantity < old_quantity;
  if (reduction.side != Side{}) [[unlikely]] {
    if (is_buy(reduction.side) != is_buy(order.side) || old_quantity == 0) {
      return;
    }
    has_effect |= reduction.side != order.get_final_side();
    if (!has_effect && reduction.quantity == kRenameQuantity && !are_reductions_stopped_) {
      const ModifyRequest request{
          .side = reduction.side, .order_id = order.id, .quantity = kRenameQuantity};
      return send_request(order.engine_id, request,
                          {.position = reduction.position, .is_rename = true});
    }
    order.modified_side = reduction.side;
    index_order(order);
  }
  if (!has_effect || are_reductions_stopped_) {
    return;
  }
  order.cancel_quantity = std::min(old_quantity, reduction.quantity);
  if (reduction.quantity > 0 && order.has_pending_reduction &&
      (order.has_unsent_reduction ||
       context_.get_engine(order.engine_id)
           .must_refuse_order(
               client_.sink->pending_counts.by_engine[to_underlying(order.engine_id)])))
      [[unlikely]] {
    postpone_reduction(order);
  } else if (order.has_unsent_reduction) [[unlikely]] {
    send_merged_reduction(order);
  } else {
    send_reduction(order, reduction, old_quantity - order.cancel_quantity);
  }
}

void OrderTracker::postpone_reduction(Order& order) {
  if (!std::exchange(order.has_unsent_reduction, true)) {
    ++unbounded_count_;
    ++rare_state_->reduction_counts[to_underlying(order.engine_id)].unsent_count;
  }
}

void OrderTracker::send_merged_reduction(Order& order) {
  order.has_unsent_reduction = false;
  --unbounded_count_;
  --rare_state_->reduction_counts[to_underlying(order.engine_id)].unsent_count;
  if (!are_reductions_stopped_ && !order.is_of_previous_day && order.open_quantity > 0) {
    const bool is_modify = order.cancel_quantity > 0 && order.get_final_side() != order.side;
    // The client may have sent its first part before any of the held requests.
    send_reduction(
        order,
        {.position = get_oldest_position(), .side = is_modify ? order.modified_side : Side{}},
        order.open_quantity - order.get_uncanceled_quantity());
  }
}

inline void OrderTracker::send_reduction(Order& order, const Reduction& reduction,
                                         Quantity max_removed_quantity) {
  order.has_pending_reduction = true;
  const Quantity quantity = order.cancel_quantity;
  const Usage max_release{compute_notional(order.get_reserve_price(), max_removed_quantity),
                          quantity == 0 ? 1 : 0};
  if (reduction.side == Side{}) [[likely]] {
    const CancelRequest request{
        .reason = reduction.reason, .order_id = order.id, .quantity = quantity};
    send_request(order.engine_id, request,
                 {.max_release = max_release, .position = reduction.position});
  } else {
    const ModifyRequest request{.side = reduction.side, .order_id = order.id, .quantity = quantity};
    send_request(order.engine_id, request,
                 {.max_release = max_release, .position = reduction.position});
  }
}

void OrderTracker::send_unrestated_reduction(EngineId engine_id, const ClientRequest& request) {
  const auto send_message = [&](auto message) {
    message.order_id = request.order_id;
    message.quantity = request.quantity;
    ++broadcast_count_;
    // The order's price is unknown, so the release has no bound.
    send_request(
        engine_id, message,
        {.position = get_oldest_position(), .may_cancel_orders = true, .is_broadcast = true});
  };
  if (request.type == RequestType::kCancel) {
    send_message(CancelRequest{});
  } else {
    send_message(ModifyRequest{.side = request.side});
  }
}

void OrderTracker::start_mass_cancel(const ClientRequest& request, OrderFilter filter) {
  // An engine with any sell must see the id, or a resend could select what a later Modify changes.
  const bool has_sell_filter = filter.side != Side{} && !is_buy(filter.side);
  const EngineSet engines = find_matching_engines(
      filter.instrument_id, has_sell_filter ? kSellMask : get_side_mask(filter.side));
  // cancel_known_orders scans the book, but sends a request only for a newly canceled order, which
  // bounds an overloaded engine's backlog. It also omits an id that would be of the wrong day.
  bool requires_scan = is_ahead_of_client();
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    requires_scan |= engines[index] && (context_.engines[index].is_overloaded() ||
                                        rare_state_->reduction_counts[index].unsent_count > 0);
  }
  if (requires_scan) {
    cancel_known_orders(request.order_id, filter, get_oldest_position(), engines);
    return confirm_mass_cancel(request);
  }
  const auto [begin, end] = select_instruments(filter, rare_state_->side_masks.size());
  for (std::size_t index = begin; index < end; ++index) {
    rare_state_->side_masks[index] &= ~get_side_mask(filter.side);
  }
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (const auto engine_id = static_cast<EngineId>(index); engines[index]) {
      send_mass_cancel(engine_id,
                       {.instrument_id = filter.instrument_id,
                        .order_id = request.order_id,
                        .side = filter.side},
                       {.position = get_oldest_position(),
                        .mass_cancel_number = rare_state_->mass_cancels.add_request(
                            request.order_id, engine_id, get_oldest_position()),
                        .may_cancel_orders = true});
    }
  }
  confirm_mass_cancel(request);
}

void OrderTracker::cancel_known_orders(OrderId order_id, OrderFilter filter,
                                       RequestPosition position, EngineSet engines) {
  engines &= find_matching_engines(filter.instrument_id, get_side_mask(filter.side));
  if (engines.none() || are_reductions_stopped_) {
    return;
  }
  std::vector<Usage> max_releases(context_.engines.size());
  std::vector<Order*> unsent_orders;
  std::ranges::fill(rare_state_->side_masks, 0);
  orders_.visit_entries([&](Order& order) {
    if (engines[to_underlying(order.engine_id)] && !order.is_of_previous_day &&
        filter.may_select(order)) {
      const Quantity quantity = order.get_uncanceled_quantity();
      if (filter.selects(order) && quantity > 0) {
        if (order.has_unsent_reduction) {
          send_merged_reduction(order);
        }
        max_releases[to_underlying(order.engine_id)] +=
            {compute_notional(order.get_reserve_price(), quantity), 1};
        order.cancel_quantity = 0;
      } else if (order.has_unsent_reduction) {
        unsent_orders.push_back(&order);
      }
    }
    index_order(order);
  });
  // Such a Modify can take its order out of the filter.
  for (Order* const order : unsent_orders) {
    if (max_releases[to_underlying(order->engine_id)].order_count > 0) {
      send_merged_reduction(*order);
    }
  }
  for (std::size_t index = 0; index < max_releases.size(); ++index) {
    if (const auto engine_id = static_cast<EngineId>(index); max_releases[index].order_count > 0) {
      send_mass_cancel(engine_id, {.instrument_id = filter.instrument_id, .side = filter.side},
                       {.max_release = max_releases[index],
                        .position = position,
                        .mass_cancel_number =
                            rare_state_->mass_cancels.add_request(order_id, engine_id, position)});
    }
  }
}

bool OrderTracker::may_have_orders(OrderFilter filter) {
  return find_matching_engines(filter.instrument_id, get_side_mask(filter.side)).any();
}

void OrderTracker::cancel_all_orders() {
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (allowed_engines_[index]) {
      context_.engines[index].send_waiting_fence(account_id_);
      send_mass_cancel(static_cast<EngineId>(index), {.reason = CancelReason::kSystem},
                       {.position = get_oldest_position(), .may_cancel_orders = true});
    }
  }
}

void OrderTracker::send_mass_cancel(EngineId engine_id, const MassCancelRequest& request,
                                    const PendingRequest& pending) {
  ++rare_state_->reduction_counts[to_underlying(engine_id)].mass_cancel_count;
  send_request(engine_id, request, pending);
}

void OrderTracker::send_barriers(EngineSet engines) {
  // No order is restated without a session.
  engines |= client_.sink == nullptr ? allowed_engines_ : EngineSet{};
  orders_.visit_entries([&](const Order& order) { engines.set(to_underlying(order.engine_id)); });
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (engines[index]) {
      ++barrier_count_;
      context_.engines[index].send_request(
          this, CancelRequest{.epoch = epoch_, .account_id = account_id_},
          {.epoch = epoch_, .is_barrier = true});
    }
  }
}

EngineSet OrderTracker::find_matching_engines(InstrumentId instrument_id, std::uint8_t side_mask) {
  if (!has_side_masks_) {
    build_side_masks();
  }
  EngineSet engines;
  const auto [begin, end] = select_instruments({instrument_id}, rare_state_->side_masks.size());
  for (std::size_t index = begin; index < end; ++index) {
    if ((rare_state_->side_masks[index] & side_mask) != 0) {
      engines |= rare_state_->instrument_orders[index].engines;
    }
  }
  return engines;
}

void OrderTracker::build_side_masks() {
  has_side_masks_ = true;
  rare_state_->side_masks.clear();
  rare_state_->instrument_orders.clear();
  orders_.visit_entries([this](const Order& order) { count_order(order); });
}

void OrderTracker::count_order(const Order& order) {
  const std::size_t index = to_underlying(order.instrument_id);
  if (index >= rare_state_->instrument_orders.size()) {
    rare_state_->instrument_orders.resize(index + 1);
    rare_state_->side_masks.resize(index + 1);
  }
  InstrumentOrders& instrument = rare_state_->instrument_orders[index];
  if (instrument.side_counts[0] == 0 && instrument.side_counts[1] == 0) {
    instrument.engines.reset();
  }
  instrument.engines.set(to_underlying(order.engine_id));
  ++instrument.side_counts[is_buy(order.side)];
  index_order(order);
}

void OrderTracker::uncount_order(const Order& order) {
  const std::size_t index = to_underlying(order.instrument_id);
  if (--rare_state_->instrument_orders[index].side_counts[is_buy(order.side)] == 0) {
    rare_state_->side_masks[index] &= is_buy(order.side) ? kSellMask : ~kSellMask;
  }
}

void OrderTracker::index_order(const Order& order) {
  if (has_side_masks_ && order.get_uncanceled_quantity() > 0) {
    rare_state_->side_masks[to_underlying(order.instrument_id)] |=
        get_side_mask(order.get_final_side());
  }
}

inline void OrderTracker::send_or_withhold_report(ClientReport& report) {
  if (report.type != ReportType::kRejected ||
      report.code != to_underlying(RejectReason::kStaleEpoch)) [[likely]] {
    return client_.send_report(report);
  }
  if (rare_state_->withheld_rejects.empty()) {
    rare_state_->withheld_reject_deadline = context_.now.monotonic + context_.config.hold_timeout;
  }
  rare_state_->withheld_rejects.push_back(report);
  if (has_previous_day_orders()) {
    send_withheld_rejects(RejectReason::kMarketClosed);  // It must precede the start of day.
  }
}

void OrderTracker::send_withheld_rejects(RejectReason reason) {
  for (ClientReport& report : std::exchange(rare_state_->withheld_rejects, {})) {
    report.code = to_underlying(reason);
    client_.send_report(report);
  }
}

void OrderTracker::expire_withheld_rejects() {
  if (has_withheld_rejects() && context_.now.monotonic >= rare_state_->withheld_reject_deadline) {
    send_withheld_rejects(RejectReason::kUnavailable);
  }
}

void OrderTracker::defer_reject(const ClientReport& report) {
  if (rare_state_->deferred_rejects.size() < kMaxDeferredRejectCount) {
    rare_state_->deferred_rejects.push_back(
        {report, highest_replacement_id_, pending_replace_count_});
    has_deferred_rejects_ = true;
  } else {
    client_.send_report({.type = ReportType::kAborted});
  }
}

void OrderTracker::resolve_deferred_rejects(OrderId replacement_id, bool is_ignored) {
  for (DeferredReject& reject : std::exchange(rare_state_->deferred_rejects, {})) {
    const bool is_earlier = replacement_id <= reject.max_replacement_id;
    if (is_earlier && !is_ignored && replacement_id >= reject.report.order_id) {
      continue;
    }
    if (is_earlier && --reject.unanswered_count == 0) {
      context_.metrics.rejected_count.add();
      reject.report.time = context_.now.wall;
      client_.send_report(reject.report);
    } else {
      rare_state_->deferred_rejects.push_back(reject);
    }
  }
  has_deferred_rejects_ = !rare_state_->deferred_rejects.empty();
}

void OrderTracker::on_mass_cancel_answered(const EngineResponse& response) {
  --rare_state_->reduction_counts[to_underlying(response.engine_id)].mass_cancel_count;
  if (response.request->mass_cancel_number == 0) {
    return;
  }
  const bool is_rejected = response.message.outcome == Outcome::kRejected;
  has_side_masks_ &= !is_rejected;  // They omit the orders that it would have canceled.
  const auto answer = rare_state_->mass_cancels.remove_request(
      response.engine_id, response.request->mass_cancel_number, is_rejected);
  if (!answer) {
    return;
  }
  if (is_rejected) {
    ClientReport report{.type = ReportType::kRejected,
                        .code = response.message.code,
                        .time = context_.now.wall,
                        .order_id = answer->request.order_id,
                        .attributes = answer->request.attributes};
    send_or_withhold_report(report);
  } else {
    send_mass_cancel_report(answer->request);
  }
  previous_day_count_ -= answer->is_of_previous_day ? 1 : 0;
}

// What a Mass Cancel releases must not fund a held request that it has overtaken.
void OrderTracker::on_mass_cancel_release(const EngineResponse& response, Usage released) {
  if (const auto position = rare_state_->mass_cancels.find_oldest_position(response.engine_id)) {
    bound_.on_request_answered(*position, {}, released, response.message.is_buy);
  }
}

void OrderTracker::confirm_mass_cancel(const ClientRequest& request) {
  // The start of day must follow the answer, because it frees the id.
  if (rare_state_->mass_cancels.defer_answer({request, is_ahead_of_client()})) {
    previous_day_count_ += is_ahead_of_client() ? 1 : 0;
  } else {
    send_mass_cancel_report(request);
  }
}

void OrderTracker::send_mass_cancel_report(const ClientRequest& request) const {
  client_.send_report({.type = ReportType::kMassCanceled,
                       .side = request.side,
                       .time = context_.now.wall,
                       .order_id = request.order_id,
                       .firm = request.firm,
                       .symbol = request.symbol});
}

inline Order* OrderTracker::find_responding_order(const OrderResponse& response) {
  Order* const order = orders_.find(response.order_id);
  // Such a reduction was of an ignored Replace, whose id this one has reused.
  return order != nullptr && order->is_pending_replacement &&
                 is_reduction(response.completed_request)
             ? nullptr
             : order;
}

OrderId OrderTracker::on_response(const EngineResponse& response) {
  const OrderResponse& message = response.message;
  Usage released{message.released, 0};
  OrderId used_order_id{};
  if (message.completed_request == MessageType::kMassCancelRequest) [[unlikely]] {
    if (response.request) {
      on_mass_cancel_answered(response);
    }
  } else if (Order* const order = find_responding_order(message)) {
    if (order->is_pending_replacement && on_replace_answered(*order, message)) {
      used_order_id = order->id;
    }
    update_order(*order, response);
    if (order->open_quantity == 0) {
      released.order_count = 1;
      erase_order(*order);
    }
    if (message.outcome == Outcome::kReplaced) {
      if (const Order* const original = orders_.find(message.get_original_order_id())) {
        erase_order(*original);
      }
    }
  }
  if (response.request) {
    on_request_answered(response, released);
  } else if (message.outcome == Outcome::kCanceled &&
             message.code == to_underlying(CancelReason::kUser)) [[unlikely]] {
    on_mass_cancel_release(response, released);
  }
  return used_order_id;
}

inline void OrderTracker::on_request_answered(const EngineResponse& response, Usage released) {
  const PendingRequest& request = *response.request;
  if (request.is_barrier) [[unlikely]] {
    --barrier_count_;
    return;
  }
  if (request.is_broadcast) [[unlikely]] {
    --broadcast_count_;
  }
  --get_engine_counts(response.engine_id).pending_count;
  client_.sink->pending_counts.remove_request(response.engine_id);
  unbounded_count_ -= request.may_cancel_orders ? 1 : 0;
  bound_.on_request_answered(request.position, request.max_release, released,
                             response.message.is_buy);
  if (request.taker_order_id != OrderId{}) {
    --get_engine_counts(response.engine_id).taker_count;
    // The last response may be for another order, which self-trade prevention has canceled.
    if (Order* const taker = orders_.find(request.taker_order_id)) {
      taker->may_take_liquidity = false;
      if (response.message.outcome != Outcome::kReserved) {
        taker->kept_reserve_price = {};
      }
    }
  }
}

// A replacement's first response is kReplaced, kRejected or kIgnored.
inline bool OrderTracker::on_replace_answered(Order& order, const OrderResponse& response) {
  order.is_pending_replacement = false;
  if (Order* const original = orders_.find(response.get_original_order_id())) {
    --original->pending_replace_count;
  }
  if (--pending_replace_count_ == 0) {
    highest_replacement_id_ = {};
  }
  if (has_deferred_rejects_) [[unlikely]] {
    resolve_deferred_rejects(order.id, response.outcome == Outcome::kIgnored);
  }
  return response.outcome != Outcome::kIgnored && !order.is_of_previous_day;
}

inline Symbol OrderTracker::get_symbol(const Order& order) const {
  return context_.reference_data.find_instrument(order.instrument_id)->symbol;
}

// It omits the symbol, whose lookup would cost an execution or a cancel a cache miss.
inline ClientReport OrderTracker::describe_order(ReportType type, const Order& order,
                                                 std::uint64_t reference, WallTime time) const {
  return {.type = type,
          .side = order.side,
          .policy = order.policy,
          .time = time,
          .order_id = order.id,
          .quantity = order.open_quantity,
          .price = order.price,
          .minimum_quantity = order.minimum_quantity,
          .reference = reference,
          .attributes = order.attributes};
}

// P4: every acknowledgement that a client gets comes from here, for a committed response.
inline void OrderTracker::update_order(Order& order, const EngineResponse& response) {
  const OrderResponse& message = response.message;
  const bool is_reduction_answer = is_reduction(message.completed_request);
  ClientReport report = describe_order({}, order, message.reference, response.entry_time);
  report.code = message.code;
  report.quantity = message.quantity;
  bool has_report = true;
  switch (message.outcome) {
    case Outcome::kAccepted:
      report.type = ReportType::kAccepted;
      report.symbol = get_symbol(order);
      report.commit_time = order.requests_commit_time ? response.commit_time : WallTime{};
      context_.metrics.latency_histogram.record_value(
          to_wrapping_microseconds(context_.now.monotonic) - order.arrival_time_us);
      break;
    case Outcome::kReplaced:
      report.type = ReportType::kReplaced;
      report.symbol = get_symbol(order);
      if (message.completed_request != MessageType{}) {
        order.kept_reserve_price = {};
      }
      report.original_order_id = message.get_original_order_id();
      order.executed_quantity += order.open_quantity - message.quantity;  // Raced the replace.
      order.open_quantity = message.quantity;
      break;
    case Outcome::kModified:
      report.type = ReportType::kModified;
      report.side = order.side = static_cast<Side>(message.code);
      order.open_quantity = message.quantity;
      break;
    case Outcome::kExecuted:
      report.type = ReportType::kExecuted;
      report.price = message.get_price();
      order.open_quantity -= message.quantity;
      order.executed_quantity += message.quantity;
      break;
    case Outcome::kCanceled:
      report.type = ReportType::kCanceled;
      order.open_quantity -= message.quantity;
      break;
    case Outcome::kReserved:
      order.kept_reserve_price = message.get_price();
      has_report = false;
      break;
    case Outcome::kRejected:
    case Outcome::kIgnored:
      report.type = ReportType::kRejected;
      report.quantity = order.open_quantity;
      report.symbol = get_symbol(order);
      has_report = message.outcome == Outcome::kRejected && !is_reduction_answer;
      order.open_quantity = is_reduction_answer ? order.open_quantity : 0;
      if (message.outcome == Outcome::kIgnored && response.request && response.request->is_rename) {
        report.type = ReportType::kModified;
        has_report = true;
      }
      if (message.code == to_underlying(RejectReason::kReplaceNotAllowed) && response.request &&
          response.request->reuses_surplus) {
        report.code = to_underlying(RejectReason::kStaleControl);  // A repeat may fit.
      }
      break;
  }
  if (has_report) {
    send_or_withhold_report(report);
  }
  if (is_reduction_answer) {
    order.has_pending_reduction = false;
    if (order.has_unsent_reduction) [[unlikely]] {
      send_merged_reduction(order);
    }
  }
}

void OrderTracker::restate_order(EngineId engine_id, const OpenOrder& open_order,
                                 WallTime entry_time) {
  const Order order{.id = open_order.order_id,
                    .instrument_id = open_order.instrument_id,
                    .engine_id = engine_id,
                    .side = open_order.side,
                    .price = open_order.price,
                    .open_quantity = open_order.open_quantity,
                    .executed_quantity = open_order.executed_quantity,
                    .attributes = open_order.attributes,
                    .policy = ExecutionPolicy::from_bits(open_order.policy_bits)};
  insert_order(order);
  ClientReport report =
      describe_order(ReportType::kAccepted, order, open_order.order_reference, entry_time);
  report.symbol = get_symbol(order);
  report.is_restated = true;
  report.executed_quantity = order.executed_quantity;
  client_.send_report(report);
}

void OrderTracker::mark_previous_day_orders(EngineSet engines) {
  highest_replacement_id_ = {};
  orders_.visit_entries([&](Order& order) {
    if (engines[to_underlying(order.engine_id)] && !std::exchange(order.is_of_previous_day, true)) {
      ++previous_day_count_;
    }
  });
  previous_day_count_ += rare_state_->mass_cancels.mark_previous_day();
}

std::optional<Usage> OrderTracker::get_releasable() const {
  return unbounded_count_ > 0 ? std::nullopt : std::optional{bound_.get_releasable()};
}

std::optional<RequestPosition> OrderTracker::find_later_position(
    const EngineResponse& response) const {
  std::optional<RequestPosition> position;
  if (response.request) {
    position = response.request->position;
  } else if (response.message.outcome == Outcome::kCanceled &&
             response.message.code == to_underlying(CancelReason::kUser)) {
    position = rare_state_->mass_cancels.find_oldest_position(response.engine_id);
  }
  return position && bound_.follows_held_request(*position) ? position : std::nullopt;
}

bool OrderTracker::may_change_order(const Order& order) const {
  const std::size_t index = to_underlying(order.engine_id);
  return order.is_pending_replacement || order.pending_replace_count > 0 ||
         get_engine_counts(order.engine_id).taker_count > 0 ||
         rare_state_->reduction_counts[index].mass_cancel_count > 0;
}

bool OrderTracker::expects_answers() const {
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (has_pending_requests(static_cast<EngineId>(index)) &&
        !context_.engines[index].is_stalled()) {
      return true;
    }
  }
  return false;
}

bool OrderTracker::has_pending_takers() const { return sum_engine_counts().taker_count > 0; }

bool OrderTracker::has_pending_requests() const {
  return sum_engine_counts().pending_count > broadcast_count_;
}

OrderTracker::EngineCounts OrderTracker::sum_engine_counts() const {
  EngineCounts sums;
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    const EngineCounts& counts = get_engine_counts(static_cast<EngineId>(index));
    sums.pending_count += counts.pending_count;
    sums.taker_count += counts.taker_count;
  }
  return sums;
}

}  // namespace kestrel::gateway
