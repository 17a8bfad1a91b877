#include "gateway/account/order_tracker.h"

#include <algorithm>
#include <utility>

namespace kestrel::gateway {
namespace {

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

inline void OrderTracker::send_request(EngineId engine_id, auto request, RequestPosition position,
                                       Usage max_release) {
  request.account_id = account_id_;
  request.epoch = epoch_;
  ++pending_count_;
  client_.sink->pending_counts.add_request(engine_id);
  bound_.on_request_sent(position, max_release);
  context_.get_engine(engine_id).send_request(request, {max_release, epoch_, position});
}

inline void OrderTracker::insert_order(const Order& order) {
  orders_.insert(order);
  if (has_side_masks_) [[unlikely]] {
    index_order(order);
  } else if (orders_.size() >= OrderTable::kMaxPrimarySize) [[unlikely]] {
    build_side_masks();  // Its first mass cancel would scan a larger book.
  }
}

inline void OrderTracker::erase_order(const Order& order) {
  previous_day_count_ -= order.is_of_previous_day ? 1 : 0;
  if (order.has_unsent_reduction) [[unlikely]] {
    --unbounded_count_;
  }
  orders_.erase(order.id);
}

void OrderTracker::send_enter(const Order& order, const Reservation& reservation,
                              SelfTradePrevention mode) {
  send_request(order.engine_id,
               EnterRequest{.quantity = order.open_quantity,
                            .side = pack_side(order.side),
                            .self_trade_prevention = mode,
                            .order_id = order.id,
                            .instrument_id = order.instrument_id,
                            .price = order.price,
                            .is_immediate_or_cancel = order.time_in_force != TimeInForce::kDay,
                            .reserve_price = reservation.reserve_price,
                            .attributes = order.attributes},
               get_oldest_position(), {reservation.amount, 1});
  insert_order(order);
}

void OrderTracker::send_replace(const Order& order, const Order& original, Quantity chain_quantity,
                                const Reservation& reservation, SelfTradePrevention mode,
                                RequestPosition position) {
  Usage max_release{compute_notional(original.price, original.get_uncanceled_quantity()), 2};
  // Each share of a passive replacement rests, or has executed at the original's price meanwhile.
  // After a reduction that share may be one that the reduction's own bound counts.
  if (!order.may_take_liquidity && original.cancel_quantity == kMaxQuantity) {
    const Money kept_amount =
        compute_notional(std::min(order.price, original.price), order.open_quantity);
    max_release.amount -= std::min<WideAmount>(max_release.amount, kept_amount.units);
    max_release.order_count = order.open_quantity > 0 ? 1 : 2;
  }
  max_release.amount += reservation.amount.units;
  send_request(order.engine_id,
               ReplaceRequest{.is_immediate_or_cancel = order.time_in_force != TimeInForce::kDay,
                              .order_id = order.id,
                              .original_order_id = original.id,
                              .quantity = chain_quantity,
                              .price = order.price,
                              .reserve_price = reservation.reserve_price,
                              .self_trade_prevention = mode,
                              .additional_reserved = reservation.amount,
                              .attributes = order.attributes},
               position, max_release);
  bound_.on_replacement_added(position);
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
    order.modified_side = reduction.side;
    index_order(order);
  }
  if (!has_effect || are_reductions_stopped_) {
    return;
  }
  order.cancel_quantity = std::min(old_quantity, reduction.quantity);
  if (reduction.quantity > 0 && order.has_pending_reduction &&
      (order.has_unsent_reduction || context_.get_engine(order.engine_id).is_overloaded()))
      [[unlikely]] {
    postpone_reduction(order);
  } else if (order.has_unsent_reduction) [[unlikely]] {
    send_merged_reduction(order);
  } else {
    send_reduction(order, reduction, old_quantity - order.cancel_quantity);
  }
}

void OrderTracker::postpone_reduction(Order& order) {
  unbounded_count_ += std::exchange(order.has_unsent_reduction, true) ? 0 : 1;
}

void OrderTracker::send_merged_reduction(Order& order) {
  order.has_unsent_reduction = false;
  --unbounded_count_;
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
  const Usage max_release{compute_notional(order.price, max_removed_quantity),
                          quantity == 0 ? 1 : 0};
  if (reduction.side == Side{}) [[likely]] {
    const CancelRequest request{
        .reason = reduction.reason, .order_id = order.id, .quantity = quantity};
    send_request(order.engine_id, request, reduction.position, max_release);
  } else {
    const ModifyRequest request{.side = reduction.side, .order_id = order.id, .quantity = quantity};
    send_request(order.engine_id, request, reduction.position, max_release);
  }
}

void OrderTracker::start_mass_cancel(const ClientRequest& request, OrderFilter filter) {
  EngineSet engines = find_matching_engines(filter);
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    // Mass cancels have no bound, so an overloaded engine gets individual cancels instead.
    if (engines[index] && context_.engines[index].is_overloaded()) {
      cancel_known_orders(filter, request.order_id, get_oldest_position());
      engines.reset();
    }
  }
  bound_.clear_overtaken();
  if (engines.none()) {
    confirm_mass_cancel(request);
    return;
  }
  const auto [begin, end] = select_instruments(filter, side_masks_.size());
  for (std::size_t index = begin; index < end; ++index) {
    side_masks_[index] &= ~get_side_mask(filter.side);
  }
  send_mass_cancel(
      {.instrument_id = filter.instrument_id, .order_id = request.order_id, .side = filter.side},
      engines);
  mass_cancels_[request.order_id] = {request, engines.count()};
}

void OrderTracker::cancel_known_orders(OrderFilter filter, OrderId end_order_id,
                                       RequestPosition position) {
  if (find_matching_engines(filter).none()) {
    return;
  }
  side_masks_.clear();
  orders_.visit_entries([&](Order& order) {
    const bool is_selected =
        (filter.instrument_id == kNoInstrument || filter.instrument_id == order.instrument_id) &&
        (filter.side == Side{} || filter.side == order.get_final_side());
    if (is_selected && order.id < end_order_id && !order.is_of_previous_day) {
      reduce_order(order, {.position = position});
    }
    index_order(order);
  });
}

void OrderTracker::cancel_all_orders() {
  for (EngineLink& engine : context_.engines) {
    engine.send_waiting_fence(account_id_);
  }
  bound_.clear_overtaken();
  send_mass_cancel({.reason = CancelReason::kSystem}, context_.get_all_engines());
}

void OrderTracker::send_mass_cancel(const MassCancelRequest& request, EngineSet engines) {
  for (std::size_t index = 0; index < context_.engines.size(); ++index) {
    if (engines[index]) {
      ++unbounded_count_;
      send_request(static_cast<EngineId>(index), request, get_oldest_position(), {});
    }
  }
}

EngineSet OrderTracker::find_matching_engines(OrderFilter filter) {
  if (!has_side_masks_) {
    build_side_masks();
  }
  EngineSet engines;
  const auto [begin, end] = select_instruments(filter, side_masks_.size());
  for (std::size_t index = begin; index < end; ++index) {
    if ((side_masks_[index] & get_side_mask(filter.side)) != 0) {
      engines.set(to_underlying(context_.reference_data.get_instruments()[index].engine_id));
    }
  }
  return engines;
}

void OrderTracker::build_side_masks() {
  has_side_masks_ = true;
  orders_.visit_entries([this](const Order& order) { index_order(order); });
}

void OrderTracker::index_order(const Order& order) {
  if (has_side_masks_ && order.get_uncanceled_quantity() > 0) {
    const std::size_t index = to_underlying(order.instrument_id);
    side_masks_.resize(std::max(side_masks_.size(), index + 1));
    side_masks_[index] |= get_side_mask(order.get_final_side());
  }
}

inline void OrderTracker::send_or_withhold_report(ClientReport& report) {
  if (report.type != ReportType::kRejected ||
      report.code != to_underlying(RejectReason::kStaleEpoch)) [[likely]] {
    return client_.send_report(report);
  }
  if (withheld_rejects_.empty()) {
    withheld_reject_deadline_ = context_.now.monotonic + context_.config.hold_timeout;
  }
  withheld_rejects_.push_back(report);
}

void OrderTracker::send_withheld_rejects(RejectReason reason) {
  for (ClientReport& report : std::exchange(withheld_rejects_, {})) {
    report.code = to_underlying(reason);
    client_.send_report(report);
  }
}

void OrderTracker::expire_withheld_rejects() {
  if (has_withheld_rejects() && context_.now.monotonic >= withheld_reject_deadline_) {
    send_withheld_rejects(RejectReason::kUnavailable);
  }
}

void OrderTracker::on_mass_cancel_answered(const OrderResponse& response) {
  --unbounded_count_;
  const auto entry = mass_cancels_.find(response.order_id);
  if (entry == mass_cancels_.end()) {
    return;
  }
  if (response.outcome == Outcome::kRejected) {
    has_side_masks_ = false;  // They omit the orders that it would have canceled.
    ClientReport report{.type = ReportType::kRejected,
                        .code = response.code,
                        .time = context_.now.wall,
                        .order_id = response.order_id,
                        .attributes = entry->second.request.attributes};
    send_or_withhold_report(report);
    mass_cancels_.erase(entry);
  } else if (--entry->second.unanswered_count == 0) {
    confirm_mass_cancel(entry->second.request);
    mass_cancels_.erase(entry);
  }
}

void OrderTracker::confirm_mass_cancel(const ClientRequest& request) const {
  client_.send_report({.type = ReportType::kMassCanceled,
                       .side = request.side,
                       .time = context_.now.wall,
                       .order_id = request.order_id,
                       .firm = request.firm,
                       .symbol = request.symbol});
}

bool OrderTracker::on_response(const EngineResponse& response) {
  const OrderResponse& message = response.message;
  const MessageType completed_type = message.completed_request;
  Usage released{message.released, 0};
  bool is_id_free = false;
  if (completed_type == MessageType::kMassCancelRequest) [[unlikely]] {
    if (response.request) {
      on_mass_cancel_answered(message);
    }
  } else if (Order* const order = orders_.find(message.order_id)) {
    is_id_free = response.request && completed_type == MessageType::kReplaceRequest &&
                 message.outcome == Outcome::kIgnored && !order->is_of_previous_day;
    update_order(*order, response);
    if (order->open_quantity == 0) {
      released.order_count = 1;
      erase_order(*order);
    }
    if (message.outcome == Outcome::kReplaced) {
      if (const Order* const original = orders_.find(message.original_order_id)) {
        ++released.order_count;
        erase_order(*original);
      }
    }
  }
  if (response.request) {
    --pending_count_;
    bound_.on_request_answered(response.request->position, response.request->max_release, released);
  }
  return is_id_free;
}

inline ClientReport OrderTracker::describe_order(ReportType type, const Order& order,
                                                 std::uint64_t reference, WallTime time) const {
  return {.type = type,
          .side = order.side,
          .time_in_force = order.time_in_force,
          .time = time,
          .order_id = order.id,
          .quantity = order.open_quantity,
          .price = order.price,
          .symbol = context_.reference_data.find_instrument(order.instrument_id)->symbol,
          .reference = reference,
          .attributes = order.attributes};
}

// P4: every acknowledgement that a client gets comes from here, for a committed response.
inline void OrderTracker::update_order(Order& order, const EngineResponse& response) {
  const OrderResponse& message = response.message;
  const bool is_reduction_answer = is_reduction(message.completed_request);
  ClientReport report = describe_order({}, order, message.reference, response.commit_time);
  report.code = message.code;
  report.quantity = message.quantity;
  bool has_report = true;
  switch (message.outcome) {
    case Outcome::kAccepted:
      report.type = ReportType::kAccepted;
      context_.metrics.latency_histogram.record_value(
          to_wrapping_microseconds(context_.now.monotonic) - order.arrival_time_us);
      break;
    case Outcome::kReplaced:
      report.type = ReportType::kReplaced;
      report.original_order_id = message.original_order_id;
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
      report.price = message.price;
      order.open_quantity -= message.quantity;
      order.executed_quantity += message.quantity;
      break;
    case Outcome::kCanceled:
      report.type = ReportType::kCanceled;
      order.open_quantity -= message.quantity;
      break;
    case Outcome::kRejected:
    case Outcome::kIgnored:
      report.type = ReportType::kRejected;
      has_report = message.outcome == Outcome::kRejected && !is_reduction_answer;
      order.open_quantity = is_reduction_answer ? order.open_quantity : 0;
      break;
  }
  if (has_report) {
    send_or_withhold_report(report);
  }
  order.may_take_liquidity &= message.completed_request == MessageType{};
  if (is_reduction_answer) {
    order.has_pending_reduction = false;
    if (message.outcome == Outcome::kRejected &&
        message.code == to_underlying(RejectReason::kStaleControl)) [[unlikely]] {
      postpone_reduction(order);
    }
    if (order.has_unsent_reduction && !is_ahead_of_stream_) [[unlikely]] {
      send_merged_reduction(order);
    }
  }
}

void OrderTracker::restate_order(EngineId engine_id, const OpenOrder& open_order,
                                 WallTime commit_time) {
  const Order order{.id = open_order.order_id,
                    .instrument_id = open_order.instrument_id,
                    .engine_id = engine_id,
                    .side = open_order.side,
                    .price = open_order.price,
                    .open_quantity = open_order.open_quantity,
                    .executed_quantity = open_order.executed_quantity,
                    .attributes = open_order.attributes};
  insert_order(order);
  ClientReport report =
      describe_order(ReportType::kAccepted, order, open_order.order_reference, commit_time);
  report.is_restated = true;
  report.executed_quantity = order.executed_quantity;
  client_.send_report(report);
}

void OrderTracker::mark_previous_day_orders(EngineSet engines) {
  orders_.visit_entries([&](Order& order) {
    if (engines[to_underlying(order.engine_id)] && !std::exchange(order.is_of_previous_day, true)) {
      ++previous_day_count_;
    }
  });
}

void OrderTracker::set_ahead_of_stream(bool is_ahead) {
  if (std::exchange(is_ahead_of_stream_, is_ahead) && !is_ahead) {
    orders_.visit_entries([this](Order& order) {
      if (order.has_unsent_reduction) {
        send_merged_reduction(order);
      }
    });
  }
}

std::optional<Usage> OrderTracker::get_releasable(bool is_in_order) const {
  if (unbounded_count_ > 0) {
    return std::nullopt;
  }
  return is_in_order ? bound_.get_releasable_in_order() : bound_.get_releasable();
}

}  // namespace kestrel::gateway
