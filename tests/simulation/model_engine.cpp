#include "simulation/model_engine.h"

#include <spdlog/spdlog.h>
#include <algorithm>

#include "wire/sequencer_messages.h"

namespace kestrel::simulation {
namespace {

bool is_canceled_by(const TrueOrder& order, AccountId account_id, const BreakCancel& cancel) {
  return order.account_id == account_id && is_buy(order.side) == cancel.is_buy &&
         (cancel.instrument_id == kNoInstrument || cancel.instrument_id == order.instrument_id);
}

}  // namespace

ModelEngine::ModelEngine(GroundTruth& truth, EngineId engine_id)
    : truth_{truth},
      engine_id_{engine_id},
      last_match_number_{
          get_engine_base(engine_id, truth.environment.scenario.genesis.generation)} {
  for (const Instrument& instrument : truth.instruments) {
    instruments_[instrument.id] = instrument;
  }
}

template <typename Request>
void ModelEngine::admit_request(GatewayId gateway_id, Bytes message) {
  const auto request = load_value<Request>(message);
  const Fence& fence = fences_[request.account_id];
  spdlog::debug("engine {} commits request type {}: account {} order {} tag {} (fence {})",
                engine_id_, request.type, request.account_id, request.order_id,
                EpochTag{request.epoch}.get_bits(), fence.epoch);
  if (request.epoch != fence.epoch || gateway_id != fence.owner) {
    return;
  }
  const bool is_disconnect =
      std::same_as<Request, MassCancelRequest> && request.order_id == OrderId{};
  if (stamps_[gateway_id].sequence < open_sequence_ && !is_disconnect) {
    ++truth_.environment.coverage["sim_requests_of_earlier_days"];
    return;
  }
  on_request(request);
}

// Only an uncross has an effect that precedes the steps of auctions.
void ModelEngine::on_message(NodeId peer, Bytes message, const AuctionProgress& progress) {
  const StreamEvent event = get_message_type(message) == MessageType::kEngineCommand
                                ? load_value<EngineCommand>(message).event
                                : StreamEvent{};
  if (event.type == EventType::kTradingAction &&
      event.get_body<TradingAction>().kind == TradingAction::Kind::kUncross) {
    apply_message(peer, message);
    return on_timer(progress);
  }
  follow_auctions(progress, event.type != EventType::kTradingAction &&
                                event.type != EventType::kInstrumentChanged &&
                                event.type != EventType::kMarketChanged);
  apply_message(peer, message);
}

void ModelEngine::on_timer(const AuctionProgress& progress) {
  follow_auctions(progress, /*is_reduction=*/false);
  truth_.environment.checks.require(progress.has_due_work || !phases_.has_due_auction(),
                                    Check::kLiveness, "engine {} has no timer for a due auction",
                                    engine_id_);
  truth_.environment.checks.require(
      truth_.environment.scenario.has_long_auctions || !phases_.has_due_auction(), Check::kLiveness,
      "a small auction of engine {} outlasts its log entry", engine_id_);
}

void ModelEngine::apply_message(NodeId peer, Bytes message) {
  const GatewayId gateway_id{peer.index};
  switch (get_message_type(message)) {
    case MessageType::kEnterRequest:
      return admit_request<EnterRequest>(gateway_id, message);
    case MessageType::kReplaceRequest:
      return admit_request<ReplaceRequest>(gateway_id, message);
    case MessageType::kExtendedEnterRequest:
      return admit_request<ExtendedEnterRequest>(gateway_id, message);
    case MessageType::kExtendedReplaceRequest:
      return admit_request<ExtendedReplaceRequest>(gateway_id, message);
    case MessageType::kCancelRequest:
      return admit_request<CancelRequest>(gateway_id, message);
    case MessageType::kModifyRequest:
      return admit_request<ModifyRequest>(gateway_id, message);
    case MessageType::kStamp:
      stamps_[gateway_id] = load_value<Stamp>(message);
      return;
    case MessageType::kMassCancelRequest:
      return admit_request<MassCancelRequest>(gateway_id, message);
    case MessageType::kFenceRequest:
      return on_fence(gateway_id, load_value<FenceRequest>(message));
    case MessageType::kRateLimitUpdate:
    case MessageType::kOrderLabel:
    case MessageType::kDayRequest:
    case MessageType::kCredentialRequest:
    case MessageType::kOrderIdRequest:
      return;
    case MessageType::kEngineCommand:
      return on_command(load_value<EngineCommand>(message).event);
    case MessageType::kInstrumentHandover:
      return on_handover(load_value<InstrumentHandover>(message).instrument);
    case MessageType::kFirmControl:
      return on_firm_control(load_value<FirmControl>(message));
    default:
      KESTREL_ASSERT(false, "the model lacks message type {}", get_message_type(message));
  }
}

void ModelEngine::on_fence(GatewayId gateway_id, const FenceRequest& request) {
  const Fence& previous = fences_[request.account_id];
  if (request.is_kill) {
    if (request.epoch > previous.epoch) {
      const bool is_granted =
          truth_.accounts[request.account_id].granted_engines.contains(request.epoch);
      ++truth_.environment
            .coverage[is_granted ? "sim_fences_at_leaving_engines" : "sim_kills_applied_by_fences"];
      cancel_account_orders(request.account_id, kNoInstrument);
    }
    return raise_fence(request.account_id, {request.epoch});
  }
  if (request.is_sessionless && previous.cancel_on_disconnect && request.epoch > previous.epoch) {
    const std::size_t order_count = resting_orders_.size();
    cancel_orders([&](const TrueOrder& order) { return order.account_id == request.account_id; });
    truth_.environment.coverage["sim_orders_canceled_by_withdrawal_fence"] +=
        order_count - resting_orders_.size();
  }
  raise_fence(request.account_id, {request.epoch, gateway_id, request.cancel_on_disconnect});
}

void ModelEngine::on_channel_closed(NodeId peer, const AuctionProgress& progress) {
  spdlog::debug("engine {} closes the channel of {}", engine_id_, format_node_name(peer));
  if (peer.role == Role::kGateway) {
    stamps_.erase(GatewayId{peer.index});
  }
  on_peer_silent(peer, progress);
}

void ModelEngine::on_peer_silent(NodeId peer, const AuctionProgress& progress) {
  follow_auctions(progress, /*is_reduction=*/true);
  const std::size_t order_count = resting_orders_.size();
  cancel_orders([&](const TrueOrder& order) {
    const Fence& fence = fences_[order.account_id];
    return fence.cancel_on_disconnect && make_gateway_node(fence.owner) == peer;
  });
  truth_.environment.coverage["sim_orders_canceled_by_channel_close"] +=
      order_count - resting_orders_.size();
}

bool ModelEngine::is_acceptable(const auto& request, InstrumentId instrument_id) {
  auto& coverage = truth_.environment.coverage;
  const Stamp& stamp = stamps_[fences_[request.account_id].owner];
  if (std::chrono::abs(entry_time_.log - stamp.log_time) > 1s) {
    ++coverage["sim_expired_orders"];
    return false;
  }
  if (stamp.sequence < std::max(control_sequences_[request.account_id],
                                instrument_control_sequences_[instrument_id])) {
    ++coverage["sim_orders_behind_controls"];
    return false;
  }
  const auto entry = instruments_.find(instrument_id);
  if (!is_market_open_ || entry == instruments_.end() || entry->second.is_halted ||
      !phases_.accepts_order(instrument_id, request.price, request.policy)) {
    return false;
  }
  return request.policy.is_market() ||
         (entry->second.lower_band <= request.price && request.price <= entry->second.upper_band);
}

/// Does not trust the stamp: the order must obey this engine's newest control, or a later one.
void ModelEngine::check_controls(const TrueOrder& order, std::int64_t reserve_price) {
  const auto permits_order = [&](const TrueLedger& ledger) {
    const std::int64_t max_notional = ledger.get_max_notional(order.instrument_id);
    const std::int64_t max_quantity = ledger.get_max_quantity(order.instrument_id);
    return !ledger.is_firm_blocked &&
           !ledger.restricted_instruments.contains(order.instrument_id) &&
           (max_quantity == 0 || order.accepted_quantity <= max_quantity) &&
           (max_notional == 0 || reserve_price * order.accepted_quantity <= max_notional);
  };
  const TrueAccount& account = truth_.accounts[order.account_id];
  const Sequence sequence = std::max(control_sequences_[order.account_id],
                                     instrument_control_sequences_[order.instrument_id]);
  truth_.environment.checks.require(
      sequence > truth_.get_last_sequence() ||
          std::any_of(&account.find_ledger_at(sequence), &account.get_ledger() + 1, permits_order),
      Check::kAccountLimit,
      "order {} of account {} was accepted despite the control at sequence {}", order.order_id,
      order.account_id, sequence);
}

void ModelEngine::check_position(const TrueOrder& order) {
  const TrueAccount& account = truth_.accounts[order.account_id];
  const Sequence sequence = control_sequences_[order.account_id];
  if (sequence > truth_.get_last_sequence()) {
    return;
  }
  std::int64_t limit = 0;
  std::for_each(
      &account.find_ledger_at(sequence), &account.get_ledger() + 1, [&](const TrueLedger& ledger) {
        limit = std::max(limit, ledger.get_max_position(order.instrument_id, is_buy(order.side)));
      });
  if (limit != PositionLimit::kUnlimited) {
    std::int64_t position =
        account.count_position(order.instrument_id, is_buy(order.side), day_number_);
    for (const TrueBreak& later : account.breaks) {
      position -= later.sequence > sequence && later.instrument_id == order.instrument_id &&
                          later.is_buy != is_buy(order.side)
                      ? later.quantity
                      : 0;
    }
    truth_.environment.coverage["sim_orders_at_position_limit"] += position == limit ? 1 : 0;
    truth_.environment.checks.require(position <= limit, Check::kAccountLimit,
                                      "order {} raises the position of account {} to {} > limit {}",
                                      order.order_id, order.account_id, position, limit);
  }
}

void ModelEngine::accept_order(TrueOrder terms, const auto& request, Quantity minimum_quantity,
                               const TrueOrder& original) {
  terms.policy = request.policy;
  terms.account_id = request.account_id;
  terms.order_id = request.order_id;
  terms.client_order_id = request.attributes.client_order_id;
  terms.day_number = day_number_;
  terms.entry_time = entry_time_.wall;
  terms.price = to_underlying(request.price);
  const Checks& checks = truth_.environment.checks;
  TrueAccount& account = truth_.accounts[terms.account_id];
  const TrueOrder* const earlier = account.find_order(terms.order_id);
  const bool is_new = account.find_order(terms.order_id, terms.client_order_id) == nullptr &&
                      (earlier == nullptr || earlier->day_number != day_number_);
  truth_.environment.coverage["sim_order_ids_reused"] += earlier != nullptr ? 1 : 0;
  if (!checks.require(is_new, Check::kProtocol, "order {} of account {} was accepted twice",
                      terms.order_id, terms.account_id)) {
    return;
  }
  checks.require(!truth_.closed_orders.contains(terms.client_order_id), Check::kProtocol,
                 "order {} of account {} was accepted after it was reported as not live",
                 terms.order_id, terms.account_id);
  checks.require((account.get_ledger().engines & make_engine_mask(engine_id_)) != 0,
                 Check::kAccountLimit, "engine {} accepted order {} of account {}, outside its set",
                 engine_id_, terms.order_id, terms.account_id);
  truth_.controls.check_acceptance(terms);
  truth_.check_single_owner(terms.account_id, fences_[terms.account_id].epoch,
                            fences_[terms.account_id].owner);

  TrueOrder& order = account.orders.emplace(terms.order_id, terms)->second;
  const std::int64_t reserve_price = to_underlying(request.reserve_price);
  check_controls(order, reserve_price);
  set_open_quantity(order, order.accepted_quantity);
  if (reserve_price * order.open_quantity > original.get_reserve_price() * original.open_quantity) {
    unapproved_sequences_.erase({order.account_id, is_buy(order.side)});
    truth_.check_increase(order, (reserve_price - order.price) * order.open_quantity,
                          control_sequences_[order.account_id]);
  }
  if (order.open_quantity > original.open_quantity) {
    check_position(order);
  }
  const auto is_in_call = [&] {
    return phases_.get_cross(order.instrument_id) != CrossType::kNone;
  };
  bool may_rest = true;
  if (request.policy.get_cross() == CrossType::kNone && !is_in_call()) {
    may_rest = match_order(order, plan_sweep(order, reserve_price, request.self_trade_prevention),
                           minimum_quantity) &&
               !request.policy.is_market() &&
               request.policy.get_time_in_force() == TimeInForce::kDay;
  }
  if (!may_rest) {
    cancel_order(order);
  } else if (order.open_quantity > 0) {
    resting_orders_.push_back(&order);
    if (request.policy.get_cross() != CrossType::kNone || is_in_call()) {
      set_kept_price(order, reserve_price);
    }
  }
}

void ModelEngine::on_request(const EnterRequest& request, Quantity minimum_quantity) {
  if (is_acceptable(request, request.instrument_id)) {
    accept_order({.instrument_id = request.instrument_id,
                  .side = unpack_side(request.side),
                  .accepted_quantity = request.quantity},
                 request, minimum_quantity);
  }
}

void ModelEngine::on_request(const ReplaceRequest& request, Quantity minimum_quantity) {
  TrueOrder* const original = find_resting_order(request.account_id, request.original_order_id);
  if (original == nullptr || !is_acceptable(request, original->instrument_id)) {
    return;
  }
  if (request.assumes_no_call && phases_.get_cross(original->instrument_id) != CrossType::kNone) {
    ++truth_.environment.coverage["sim_replaces_behind_calls"];
    return;
  }
  const Quantity quantity =
      request.quantity - std::min(request.quantity, original->chain_executed_quantity);
  const std::int64_t required = std::int64_t{to_underlying(request.reserve_price)} * quantity;
  if (required >
      original->get_reserve_price() * original->open_quantity + request.additional_reserved.units) {
    ++truth_.environment.coverage["sim_uncovered_replaces"];
    return;
  }
  const TrueOrder replaced_order = *original;
  set_open_quantity(*original, 0);
  accept_order({.instrument_id = original->instrument_id,
                .side = original->side,
                .accepted_quantity = quantity,
                .chain_executed_quantity = original->chain_executed_quantity},
               request, minimum_quantity, replaced_order);
}

void ModelEngine::on_request(const CancelRequest& request) {
  if (TrueOrder* const order = find_resting_order(request.account_id, request.order_id)) {
    cancel_order(*order, std::min(request.quantity, order->open_quantity));
  }
}

void ModelEngine::on_request(const ModifyRequest& request) {
  TrueOrder* const order = find_resting_order(request.account_id, request.order_id);
  if (order != nullptr && is_buy(order->side) == is_buy(request.side)) {
    order->side = request.side;
    cancel_order(*order, std::min(request.quantity, order->open_quantity));
  }
}

void ModelEngine::on_request(const MassCancelRequest& request) {
  cancel_account_orders(request.account_id, request.instrument_id, request.side);
}

void ModelEngine::on_command(const StreamEvent& event) {
  if (event.sequence != Sequence{}) {
    truth_.command_sequences[to_underlying(engine_id_)] = event.sequence;
  }
  if (event.type == EventType::kInstrumentChanged) {
    const auto listing = event.get_body<PhasedListing>();
    truth_.environment.checks.require(
        instruments_.contains(listing.id) || !phases_.has_market_call() ||
            listing.phase == TradingPhase::kCall,
        Check::kProtocol, "instrument {} skips the market's call", listing.id);
    set_instrument(listing);
    phases_.apply_listing_phase(listing);
  } else if (event.type == EventType::kMarketChanged) {
    is_market_open_ = event.get_body<MarketState>().phase == MarketPhase::kOpen;
    day_number_ = event.get_body<MarketState>().day_number;
    open_sequence_ = is_market_open_ ? event.sequence : open_sequence_;
    cancel_orders([this](const TrueOrder&) { return !is_market_open_; });
    phases_.set_market_open(is_market_open_);
  } else if (event.type == EventType::kTradingAction) {
    apply_action(event.get_body<TradingAction>());
  } else if (event.type == EventType::kTradingRulesChanged) {
    phases_.change_rules(event.get_body<TradingRulesChange>());
  } else if (event.type == EventType::kBreakOrdered && event.sequence != Sequence{}) {
    break_trade(event.get_body<BreakOrder>());
    phases_.on_break(event.get_body<BreakOrder>().instrument_id);
  } else if (event.type == EventType::kLastPriceSet) {
    if (const auto change = event.get_body<LastPriceChange>(); phases_.apply_price_change(change)) {
      truth_.last_prices[change.scope.instrument_id] = to_underlying(change.price);
    }
  } else if (event.type == EventType::kAccountKilled) {
    cancel_account_orders(event.account_id, kNoInstrument);
    raise_fence(event.account_id, {event.get_body<EpochChange>().epoch});
  } else if (event.type == EventType::kEngineSetChanged) {
    remove_account(event.get_body<EngineSetChange>());
  } else if (event.type == EventType::kMassCancelOrdered && event.sequence == Sequence{}) {
    cancel_after_break(event.account_id, event.get_body<BreakCancel>());
  } else if (event.type == EventType::kMassCancelOrdered) {
    cancel_account_orders(event.account_id, event.get_body<MassCancelOrder>().instrument_id);
  } else if (event.type == EventType::kPositionLimitSet) {
    control_sequences_[event.get_body<PositionLimit>().account_id] = event.sequence;
  } else if (event.type == EventType::kInstrumentLimitsSet) {
    instrument_control_sequences_[event.get_body<InstrumentLimits>().instrument_id] =
        event.sequence;
  } else if (event.account_id != kNoAccount) {
    control_sequences_[event.account_id] = event.sequence;
  }
  phases_.update_instruments();
}

void ModelEngine::apply_action(const TradingAction& action) {
  phases_.apply_action(action);
  phases_.update_instruments();
  const std::size_t order_count = resting_orders_.size();
  cancel_orders([&](const TrueOrder& order) {
    return action.cancels_orders &&
           (action.scope.is_market() || action.scope.instrument_id == order.instrument_id);
  });
  truth_.environment.coverage["sim_orders_canceled_by_halts"] +=
      order_count - resting_orders_.size();
  cancel_orders([&](const TrueOrder& order) {
    const CrossType cross = order.policy.get_cross();
    return cross != CrossType::kNone && cross != CrossType::kClosing &&
           cross != phases_.get_cross(order.instrument_id);
  });
}

void ModelEngine::follow_auctions(const AuctionProgress& progress, bool is_reduction) {
  auto& coverage = truth_.environment.coverage;
  for (const InstrumentStatus& status : progress.statuses) {
    if (status.phase == TradingPhase::kCrossing) {
      truth_.environment.checks.require(
          phases_.try_start_crossing(status.instrument_id), Check::kExactBalance,
          "the call of instrument {} ends early", status.instrument_id);
    }
  }
  for (auto event = progress.events.begin(); event != progress.events.end(); ++event) {
    if (is_reduction) {
      ++coverage["sim_auction_steps_for_controls"];
      get_auction(event->instrument_id).on_reduction();
    }
    if (event->type == OrderEventType::kExecuted) {
      follow_match(event[0], event[1]);
      ++event;
    } else {
      follow_cancel(*event);
    }
  }
  for (const InstrumentId instrument_id : progress.priced_ids) {
    ++coverage["sim_inputs_during_auctions"];
    for (TrueOrder* const order : get_auction(instrument_id).get_orders()) {
      if (progress.displayed_ids.contains(order->client_order_id)) {
        set_kept_price(*order, 0);
      }
    }
  }
  for (const InstrumentStatus& status : progress.statuses) {
    if (status.phase != TradingPhase::kCrossing && phases_.is_crossing(status.instrument_id)) {
      complete_auction(status.instrument_id);
    }
  }
}

ModelAuction& ModelEngine::get_auction(InstrumentId instrument_id) {
  if (const auto entry = auctions_.find(instrument_id); entry != auctions_.end()) {
    return entry->second;
  }
  const Instrument& instrument = instruments_.at(instrument_id);
  const bool is_closing = phases_.get_cross(instrument_id) == CrossType::kClosing;
  const std::int64_t tick = to_underlying(instrument.tick_size);
  const NaiveAuction terms{
      .lower_price = (to_underlying(instrument.lower_band) + tick - 1) / tick * tick,
      .upper_price = to_underlying(instrument.upper_band),
      .tick_size = tick,
      .reference_price = phases_.get_reference_price(instrument_id)};
  std::vector<TrueOrder*> orders;
  std::ranges::copy_if(resting_orders_, std::back_inserter(orders), [&](const TrueOrder* order) {
    return order->instrument_id == instrument_id &&
           (is_closing || order->policy.get_cross() != CrossType::kClosing);
  });
  return auctions_.try_emplace(instrument_id, truth_.environment.checks, terms, orders)
      .first->second;
}

void ModelEngine::follow_match(const OrderEvent& sell_event, const OrderEvent& buy_event) {
  ModelAuction& auction = get_auction(sell_event.instrument_id);
  TrueOrder* const sell = auction.find_order(sell_event.account_id, sell_event.order_id);
  TrueOrder* const buy = auction.find_order(buy_event.account_id, buy_event.order_id);
  const std::int64_t price = to_underlying(sell_event.price);
  if (sell == nullptr || buy == nullptr ||
      !auction.try_add_match(*sell, *buy, sell_event.quantity, price)) {
    truth_.environment.checks.require(
        false, Check::kExactBalance,
        "auction match {} of orders {} and {}, {} at {}, is not allowed", sell_event.match_number,
        sell_event.order_id, buy_event.order_id, sell_event.quantity, price);
    return;
  }
  auto& coverage = truth_.environment.coverage;
  const bool is_closing = phases_.get_cross(sell->instrument_id) == CrossType::kClosing;
  ++coverage[is_closing ? "sim_closing_auction_matches" : "sim_auction_matches"];
  coverage["sim_auction_sells_above_limit"] += price > sell->price ? 1 : 0;
  execute_match(*sell, *buy, sell_event.quantity, price);
}

void ModelEngine::follow_cancel(const OrderEvent& event) {
  const ModelAuction& auction = get_auction(event.instrument_id);
  TrueOrder* const order = auction.find_order(event.account_id, event.order_id);
  if (order == nullptr || !auction.cancels_remainder(*order)) {
    truth_.environment.checks.require(false, Check::kExactBalance,
                                      "an auction cancels order {} of account {}", event.order_id,
                                      event.account_id);
    return;
  }
  truth_.environment.coverage["sim_uncovered_auction_sells"] +=
      auction.is_uncovered(*order) ? 1 : 0;
  order->canceled_quantity += order->open_quantity;
  set_open_quantity(*order, 0);
}

void ModelEngine::complete_auction(InstrumentId instrument_id) {
  const ModelAuction& auction = get_auction(instrument_id);
  auction.check_result();
  for (TrueOrder* const order : auction.get_orders()) {
    if (auction.cancels_remainder(*order)) {
      cancel_order(*order);
    }
    set_kept_price(*order, 0);
  }
  auctions_.erase(instrument_id);
  phases_.end_call(instrument_id);
}

void ModelEngine::set_kept_price(TrueOrder& order, std::int64_t price) {
  const std::int64_t old_price = order.get_reserve_price();
  order.kept_price = price;
  truth_.accounts[order.account_id].open_value +=
      (order.get_reserve_price() - old_price) * order.open_quantity;
  truth_.check_exposure(order.account_id);
}

void ModelEngine::on_firm_control(const FirmControl& control) {
  const std::size_t order_count = resting_orders_.size();
  for (const AccountId account_id : control.get_account_ids()) {
    control_sequences_[account_id] = control.sequence;
    if (control.cancels_orders) {
      cancel_account_orders(account_id, kNoInstrument);
    }
  }
  truth_.environment.coverage["sim_orders_canceled_by_firm_kills"] +=
      order_count - resting_orders_.size();
}

/// The last price comes from the model, so that a wrong one in the message shows.
void ModelEngine::on_handover(const Instrument& instrument) {
  instruments_[instrument.id] = instrument;
  phases_.adopt_instrument(instrument.id, truth_.last_prices[instrument.id]);
}

void ModelEngine::set_instrument(const Instrument& instrument) {
  const Instrument previous = std::exchange(instruments_[instrument.id], instrument);
  const bool is_changed =
      previous.lower_band != instrument.lower_band || previous.upper_band != instrument.upper_band;
  const std::size_t order_count = resting_orders_.size();
  cancel_orders([&](const TrueOrder& order) {
    if (order.policy.is_market()) {
      return order.instrument_id == instrument.id && is_changed;
    }
    return order.instrument_id == instrument.id &&
           (is_buy(order.side) ? order.price > to_underlying(instrument.upper_band)
                               : order.price < to_underlying(instrument.lower_band));
  });
  truth_.environment.coverage["sim_orders_canceled_by_bands"] +=
      order_count - resting_orders_.size();
}

void ModelEngine::remove_account(const EngineSetChange& change) {
  truth_.environment.checks.require(
      std::ranges::count(resting_orders_, change.account_id, &TrueOrder::account_id) == 0,
      Check::kExposure, "engine {} left the set of account {}, which has an open order there",
      engine_id_, change.account_id);
  raise_fence(change.account_id, {change.void_epoch});
  if (Fence& fence = fences_[change.account_id]; fence.epoch == change.void_epoch) {
    fence = {change.void_epoch};
  }
  truth_.accounts[change.account_id].void_epochs[engine_id_] = change.void_epoch;
}

void ModelEngine::raise_fence(AccountId account_id, const Fence& fence) {
  spdlog::debug("engine {} commits a fence: account {} epoch {} gateway {}", engine_id_, account_id,
                fence.epoch, fence.owner);
  if (fence.epoch > fences_[account_id].epoch) {
    fences_[account_id] = fence;
    truth_.accounts[account_id].fence_epochs[engine_id_] = fence.epoch;
  }
}

ModelEngine::Sweep ModelEngine::plan_sweep(const TrueOrder& taker, std::int64_t reserve_price,
                                           SelfTradePrevention prevention) {
  Sweep sweep;
  for (TrueOrder* const maker : list_makers(taker)) {
    if (sweep.quantity == taker.open_quantity) {
      break;
    }
    sweep.has_maker = true;
    if (taker.policy.is_post_only()) {
      break;
    }
    const auto [lower, upper] = phases_.update_volatility_band(taker.instrument_id);
    const bool is_outside_band = maker->price < lower || maker->price > upper;
    if (is_outside_band && phases_.has_040_rules()) {  // Even if the match would be prevented.
      sweep.is_interrupted = true;
      break;
    }
    const bool is_self_trade = maker->account_id == taker.account_id;
    if (is_self_trade && prevention == SelfTradePrevention::kCancelOldest) {
      sweep.matches.emplace_back(maker, 0);
      continue;
    }
    if ((is_self_trade && prevention == SelfTradePrevention::kCancelNewest) ||
        maker->price > reserve_price) {
      sweep.may_rest = false;
      break;
    }
    if (is_outside_band) {
      sweep.is_interrupted = true;
      break;
    }
    const Quantity quantity = std::min(maker->open_quantity, taker.open_quantity - sweep.quantity);
    sweep.matches.emplace_back(maker, quantity);
    sweep.quantity += quantity;
  }
  return sweep;
}

bool ModelEngine::match_order(TrueOrder& taker, const Sweep& sweep, Quantity minimum_quantity) {
  auto& coverage = truth_.environment.coverage;
  if (taker.policy.is_post_only() && sweep.has_maker) {
    ++coverage["sim_post_only_cancels"];
    return false;
  }
  if (taker.policy.get_lifetime() == ExecutionPolicy::Lifetime::kFillOrKill) {
    minimum_quantity = kMaxQuantity;
  }
  if (sweep.quantity < std::min(minimum_quantity, taker.open_quantity)) {
    coverage["sim_sweeps_below_minimum"] += sweep.quantity > 0 ? 1 : 0;
    return false;
  }
  for (const auto& [maker, quantity] : sweep.matches) {
    if (quantity == 0) {
      cancel_order(*maker);
      continue;
    }
    coverage["sim_sells_above_limit"] += maker->price > taker.price ? 1 : 0;
    coverage["sim_market_order_matches"] += taker.policy.is_market() ? 1 : 0;
    execute_match(*maker, taker, quantity, maker->price);
  }
  if (sweep.is_interrupted) {
    ++coverage["sim_volatility_calls"];
    phases_.start_volatility_call(taker.instrument_id);
  }
  return sweep.may_rest;
}

void ModelEngine::execute_match(TrueOrder& maker, TrueOrder& taker, Quantity quantity,
                                std::int64_t price) {
  const Instrument& instrument = instruments_.at(taker.instrument_id);
  truth_.environment.checks.require(to_underlying(instrument.lower_band) <= price &&
                                        price <= to_underlying(instrument.upper_band),
                                    Check::kAccountLimit,
                                    "a trade at {} is outside the band of instrument {}", price,
                                    instrument.id);
  ++last_match_number_;
  execute_order(maker, quantity, price);
  execute_order(taker, quantity, price);
  truth_.environment.checks.require(instrument.engine_id == engine_id_, Check::kProtocol,
                                    "engine {} trades instrument {} of engine {}", engine_id_,
                                    instrument.id, instrument.engine_id);
  truth_.last_prices[instrument.id] = price;
  phases_.record_trade(instrument.id, price);
}

void ModelEngine::execute_order(TrueOrder& order, Quantity quantity, std::int64_t price) {
  const TrueExecution execution{order.account_id, order.order_id, MatchNumber{last_match_number_},
                                quantity, price};
  TrueAccount& account = truth_.accounts[order.account_id];
  account.executions.insert(execution);
  account.executed_value += price * quantity;
  account.net_executed_value += (is_buy(order.side) ? 1 : -1) * price * quantity;
  order.executed_quantity += quantity;
  truth_.unreported_executions[to_underlying(engine_id_)].push_back(execution);
  order.chain_executed_quantity += quantity;
  set_open_quantity(order, order.open_quantity - quantity);
}

void ModelEngine::break_trade(const BreakOrder& order) {
  ++last_match_number_;
  ++truth_.environment.coverage[is_market_open_ ? "sim_breaks" : "sim_breaks_after_close"];
  const std::int64_t price = to_underlying(order.price);
  const bool is_maker_buy = is_maker_report(order.buy_liquidity);
  for (const bool is_buy : {is_maker_buy, !is_maker_buy}) {
    const auto [account_id, order_id] = is_buy ? order.buyer : order.seller;
    TrueAccount& account = truth_.accounts[account_id];
    const auto last = account.orders.upper_bound(order_id);
    TrueExecution execution{account_id, order_id, order.match_number, order.quantity, price};
    const bool is_valid =
        account.executions.contains(execution) && std::prev(last)->second.day_number == day_number_;
    execution.is_break = true;
    if (!truth_.environment.checks.require(
            is_valid && account.executions.insert(execution).second, Check::kExactBalance,
            "match {} of account {} is broken twice, or is not of the day", order.match_number,
            account_id)) {
      return;
    }
    std::prev(last)->second.broken_quantity += order.quantity;
    break_positions_[{account_id, order.match_number}] =
        account.count_position(order.instrument_id, !is_buy, day_number_) -
        sum_open_quantity(account_id, {.instrument_id = order.instrument_id, .is_buy = !is_buy});
    account.executed_value -= price * order.quantity;
    account.net_executed_value -= (is_buy ? 1 : -1) * price * order.quantity;
    account.breaks.push_back({.match_number = order.match_number,
                              .instrument_id = order.instrument_id,
                              .is_buy = is_buy,
                              .quantity = order.quantity,
                              .price = price});
    truth_.unreported_executions[to_underlying(engine_id_)].push_back(execution);
    truth_.environment.coverage["sim_breaks_above_balance"] += account.get_available() < 0 ? 1 : 0;
    truth_.environment.coverage["sim_breaks_while_killed"] +=
        account.get_ledger().is_killed ? 1 : 0;
    truth_.check_exposure(account_id);
  }
}

std::int64_t ModelEngine::sum_open_quantity(AccountId account_id, const BreakCancel& cancel) const {
  std::int64_t quantity = 0;
  for (const TrueOrder* const order : resting_orders_) {
    quantity += is_canceled_by(*order, account_id, cancel) ? order->open_quantity : 0;
  }
  return quantity;
}

// The true position decides, so a wrong count makes the engine differ from this model.
bool ModelEngine::exceeds_position_limit(AccountId account_id, const BreakCancel& cancel) const {
  const TrueAccount& account = truth_.accounts.at(account_id);
  const std::int64_t max_position =
      cancel.max_quantity + break_positions_.at({account_id, cancel.match_number});
  const std::int64_t true_max_position =
      account.find_ledger_at(cancel.sequence).get_max_position(cancel.instrument_id, cancel.is_buy);
  truth_.environment.checks.require(
      truth_.get_last_sequence() < cancel.sequence || max_position == true_max_position,
      Check::kAccountLimit, "the break of match {} limits account {} to {} shares; expected {}",
      cancel.match_number, account_id, max_position, true_max_position);
  return account.count_position(cancel.instrument_id, cancel.is_buy, day_number_) > max_position;
}

void ModelEngine::cancel_after_break(AccountId account_id, const BreakCancel& cancel) {
  std::set<Sequence>& sequences = unapproved_sequences_[{account_id, cancel.is_buy}];
  if (cancel.step == BreakCancel::Step::kStartWatch) {
    sequences.insert(cancel.event_sequence);
  }
  if (cancel.step == BreakCancel::Step::kCancel && sum_open_quantity(account_id, cancel) > 0 &&
      (cancel.instrument_id == kNoInstrument ? sequences.contains(cancel.event_sequence)
                                             : exceeds_position_limit(account_id, cancel))) {
    ++truth_.environment
          .coverage[cancel.instrument_id == kNoInstrument ? "sim_net_cancels_after_breaks"
                                                          : "sim_position_cancels_after_breaks"];
    cancel_orders(
        [&](const TrueOrder& order) { return is_canceled_by(order, account_id, cancel); });
  }
}

void ModelEngine::cancel_order(TrueOrder& order, Quantity remaining_quantity) {
  if (const auto entry = auctions_.find(order.instrument_id); entry != auctions_.end()) {
    entry->second.on_reduction();
  }
  order.canceled_quantity += order.open_quantity - remaining_quantity;
  set_open_quantity(order, remaining_quantity);
}

void ModelEngine::cancel_orders(const std::function<bool(const TrueOrder&)>& is_selected) {
  const std::vector<TrueOrder*> orders = resting_orders_;  // A cancel erases from the original.
  for (TrueOrder* const order : orders) {
    if (is_selected(*order)) {
      cancel_order(*order);
    }
  }
}

void ModelEngine::cancel_account_orders(AccountId account_id, InstrumentId instrument_id,
                                        Side side) {
  cancel_orders([&](const TrueOrder& order) {
    return order.account_id == account_id &&
           (instrument_id == kNoInstrument || instrument_id == order.instrument_id) &&
           (side == Side{} || side == order.side);
  });
}

void ModelEngine::set_open_quantity(TrueOrder& order, Quantity quantity) {
  TrueAccount& account = truth_.accounts[order.account_id];
  const std::int64_t change =
      order.get_reserve_price() * (std::int64_t{quantity} - order.open_quantity);
  account.open_value += change;
  account.open_buy_value += is_buy(order.side) ? change : 0;
  order.open_quantity = quantity;
  if (quantity == 0) {
    std::erase(resting_orders_, &order);
  }
  truth_.check_exposure(order.account_id);
}

TrueOrder* ModelEngine::find_resting_order(AccountId account_id, OrderId order_id) const {
  const auto entry = std::ranges::find_if(resting_orders_, [&](const TrueOrder* order) {
    return order->account_id == account_id && order->order_id == order_id;
  });
  return entry == resting_orders_.end() ? nullptr : *entry;
}

std::vector<TrueOrder*> ModelEngine::list_makers(const TrueOrder& taker) const {
  const std::int64_t sign = is_buy(taker.side) ? 1 : -1;  // Makes a worse price higher.
  const auto get_rank = [&](const TrueOrder* maker) { return sign * maker->price; };
  std::vector<TrueOrder*> makers;
  for (TrueOrder* const maker : resting_orders_) {
    if (maker->instrument_id == taker.instrument_id && is_buy(maker->side) != is_buy(taker.side) &&
        maker->kept_price == 0) {
      makers.insert(std::ranges::upper_bound(makers, get_rank(maker), {}, get_rank), maker);
    }
  }
  std::int64_t limit = sign * taker.price;
  if (taker.policy.is_market() && !makers.empty()) {
    const Instrument& instrument = instruments_.at(taker.instrument_id);
    const std::int64_t best_price = makers.front()->price;
    limit = std::min(
        sign * best_price + best_price * phases_.get_collar_bps(taker.instrument_id) / 10'000,
        sign * to_underlying(sign > 0 ? instrument.upper_band : instrument.lower_band));
  }
  std::erase_if(makers, [&](const TrueOrder* maker) { return sign * maker->price > limit; });
  return makers;
}

}  // namespace kestrel::simulation
