#include "engine/engine.h"

#include <algorithm>

#include "engine/request_prefetch.h"

namespace kestrel {
namespace {

/// Returns what the gateway reserved when it approved `request`.
Money get_reservation(const auto& request) {
  if constexpr (requires { request.additional_reserved; }) {
    return request.additional_reserved;
  } else if constexpr (requires { request.reserve_price; }) {
    return compute_notional(request.reserve_price, request.quantity);
  } else {
    return {};
  }
}

/// Returns the answer to a request that changes nothing: kRejected with a reason, else kIgnored.
OrderResponse make_refusal(const auto& request, std::optional<RejectReason> reason = {}) {
  OrderResponse response{.outcome = reason ? Outcome::kRejected : Outcome::kIgnored,
                         .code = to_underlying(reason.value_or(RejectReason{})),
                         .account_id = request.account_id,
                         .epoch = request.epoch,
                         .released = get_reservation(request)};
  if constexpr (requires { request.order_id; }) {
    response.order_id = request.order_id;
  }
  if constexpr (requires { request.original_order_id; }) {
    response.original_order_id = request.original_order_id;
  }
  return response;
}

TakerTerms make_taker_terms(const auto& request, WallTime time) {
  return {request.reserve_price, request.time_in_force, request.self_trade_prevention, time};
}

}  // namespace

Engine::Engine(const NodeContext& context, ChannelTable& channels)
    : channels_{channels},
      accounts_{context.genesis.accounts},
      responses_{channels},
      matcher_{context, accounts_, orders_, responses_, channels},
      market_phase_{context.genesis.market.phase},
      last_order_reference_{get_engine_base(context)},
      request_count_{context.metrics.add_counter(
          "engine_requests_total", "Order requests admitted under the current epoch")},
      stale_request_count_{context.metrics.add_counter("engine_stale_epoch_rejects_total",
                                                       "Requests and fences rejected by epoch")},
      fence_count_{context.metrics.add_counter("engine_fences_total", "Fences committed")},
      open_order_count_{context.metrics.add_gauge("engine_open_orders", "Resting orders")} {
  for (const Instrument& instrument : context.genesis.instruments) {
    set_halted(instrument);
  }
  orders_.reserve_accounts(accounts_.get_account_count());
}

void Engine::on_messages(NodeId peer, Bytes messages, WallTime time) {
  command_time_ = time;
  for (Bytes batch = prefetch_requests(messages, accounts_, orders_); !batch.empty();
       batch = prefetch_requests(messages, accounts_, orders_)) {
    apply_batch(peer, batch);
  }
  open_order_count_.set(orders_.get_order_count());
}

void Engine::apply_batch(NodeId peer, Bytes messages) {
  for (Bytes message = consume_message(messages); !message.empty();
       message = consume_message(messages)) {
    if (peer.role == Role::kGateway) {
      on_gateway_message(GatewayId{peer.index}, message);
    } else if (peer.role == Role::kSequencer &&
               get_message_type(message) == MessageType::kEngineCommand) {
      on_command(load_value<EngineCommand>(message).event);
    }
  }
}

void Engine::on_channel_closed(NodeId peer) {
  for (AccountIndex index = 0; index < accounts_.get_account_count(); ++index) {
    if (accounts_[index].cancel_on_disconnect &&
        make_gateway_node(accounts_[index].owner) == peer) {
      matcher_.cancel_orders(index, CancelReason::kSystem);
    }
  }
}

void Engine::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, halt_flags_, market_phase_, last_order_reference_);
  matcher_.save_state(checkpoint);
  accounts_.save_state(checkpoint);
  orders_.save_state(checkpoint);
}

void Engine::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, halt_flags_, market_phase_, last_order_reference_);
  matcher_.load_state(checkpoint);
  accounts_.load_state(checkpoint);
  orders_.load_state(checkpoint);
}

void Engine::reject_stale_request(GatewayId gateway_id, const auto& request) {
  stale_request_count_.add();
  OrderResponse response = make_refusal(request, RejectReason::kStaleEpoch);
  response.completed_request = request.type;
  channels_.send_message(make_gateway_node(gateway_id), response);
}

// P2: every order request passes this check, after it is committed and in log order.
void Engine::admit_request(GatewayId gateway_id, const auto& request) {
  const AccountIndex account_index = accounts_.get_index(request.account_id);
  EngineAccount& account = accounts_[account_index];
  if (request.epoch != account.epoch || gateway_id != account.owner) [[unlikely]] {
    reject_stale_request(gateway_id, request);
    return;
  }
  request_count_.add();
  account.net_reserved += get_reservation(request);
  responses_.begin_request(account);
  on_request(account_index, request);
  responses_.complete_request(request.type);
}

void Engine::on_gateway_message(GatewayId gateway_id, Bytes message) {
  switch (get_message_type(message)) {
    case MessageType::kEnterRequest:
      return admit_request(gateway_id, load_value<EnterRequest>(message));
    case MessageType::kReplaceRequest:
      return admit_request(gateway_id, load_value<ReplaceRequest>(message));
    case MessageType::kCancelRequest:
      return admit_request(gateway_id, load_value<CancelRequest>(message));
    case MessageType::kMassCancelRequest:
      return admit_request(gateway_id, load_value<MassCancelRequest>(message));
    case MessageType::kFenceRequest:
      return on_fence(gateway_id, load_value<FenceRequest>(message));
    default:
      return;
  }
}

void Engine::on_fence(GatewayId gateway_id, const FenceRequest& request) {
  const AccountIndex account_index = accounts_.get_index(request.account_id);
  EngineAccount& account = accounts_[account_index];
  // An epoch is granted once and a channel delivers once, so a valid fence is strictly higher.
  if (request.epoch <= account.epoch) {
    reject_stale_request(gateway_id, request);
    return;
  }
  fence_count_.add();
  // No session inherits the orders, and the previous owner's channel can no longer cancel them.
  if (request.is_sessionless && account.cancel_on_disconnect) {
    matcher_.cancel_orders(account_index, CancelReason::kSystem);
  }
  account.epoch = request.epoch;
  account.owner = gateway_id;
  account.cancel_on_disconnect = request.cancel_on_disconnect;
  send_fence_reply(account_index);
}

void Engine::send_fence_reply(AccountIndex account_index) {
  const EngineAccount& account = accounts_[account_index];
  const NodeId gateway = make_gateway_node(account.owner);
  orders_.visit_account_orders(account_index, [&](OrderIndex index) {
    const Order& order = orders_.get_order(index);
    channels_.send_message(gateway, OpenOrder{.side = order.side,
                                              .instrument_id = order.instrument_id,
                                              .account_id = account.account_id,
                                              .epoch = account.epoch,
                                              .order_id = order.order_id,
                                              .open_quantity = order.open_quantity,
                                              .executed_quantity = order.executed_quantity,
                                              .price = order.price,
                                              .order_reference = order.order_reference,
                                              .attributes = order.attributes});
  });
  channels_.send_message(gateway, FenceReply{.account_id = account.account_id,
                                             .epoch = account.epoch,
                                             .net_reserved = account.net_reserved,
                                             .execution_count = account.execution_count,
                                             .last_match_number = account.last_match_number,
                                             .highest_order_id = account.highest_order_id});
}

void Engine::on_request(AccountIndex account_index, const EnterRequest& request) {
  EngineAccount& account = accounts_[account_index];
  // A mass cancel may overtake held orders, so a lower id alone does not make a duplicate.
  if (request.order_id <= account.highest_order_id &&
      !orders_.is_id_available(account_index, request.order_id)) {
    return responses_.write_response(account, make_refusal(request));
  }
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  if (const auto reason = check_trading_state(request.instrument_id)) {
    return responses_.write_response(account, make_refusal(request, reason));
  }
  Order order{.account_index = account_index,
              .order_id = request.order_id,
              .open_quantity = request.quantity,
              .price = request.price,
              .instrument_id = request.instrument_id,
              .side = request.side,
              .order_reference = ++last_order_reference_,
              .attributes = request.attributes};
  responses_.write_response(account, {.outcome = Outcome::kAccepted,
                                      .order_id = order.order_id,
                                      .quantity = order.open_quantity,
                                      .reference = order.order_reference});
  matcher_.match_order(order, make_taker_terms(request, command_time_));
}

void Engine::on_request(AccountIndex account_index, const ReplaceRequest& request) {
  EngineAccount& account = accounts_[account_index];
  const OrderIndex index = orders_.find_order(account_index, request.original_order_id);
  if (index == kNoOrder || !orders_.is_id_available(account_index, request.order_id)) {
    return responses_.write_response(account, make_refusal(request));
  }
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  if (const auto reason = check_trading_state(orders_.get_order(index).instrument_id)) {
    return responses_.write_response(account, make_refusal(request, reason));
  }
  replace_order(account, index, request);
}

void Engine::replace_order(EngineAccount& account, OrderIndex index,
                           const ReplaceRequest& request) {
  Order order = orders_.get_order(index);
  const Money available =
      compute_notional(order.price, order.open_quantity) + request.additional_reserved;
  order.open_quantity = request.quantity - std::min(request.quantity, order.executed_quantity);
  const Money required = compute_notional(request.reserve_price, order.open_quantity);
  // P1: the gateway sized `additional_reserved` from a view that may predate fills and cancels.
  if (required > available) {
    return responses_.write_response(account,
                                     make_refusal(request, RejectReason::kReplaceNotAllowed));
  }
  orders_.erase_order(index);
  order.order_id = request.order_id;
  order.price = request.price;
  order.order_reference = ++last_order_reference_;
  order.attributes = request.attributes;
  responses_.write_response(account, {.outcome = Outcome::kReplaced,
                                      .order_id = order.order_id,
                                      .original_order_id = request.original_order_id,
                                      .quantity = order.open_quantity,
                                      .released = available - required,
                                      .reference = order.order_reference});
  matcher_.match_order(order, make_taker_terms(request, command_time_));
}

void Engine::on_request(AccountIndex account_index, const CancelRequest& request) {
  const OrderIndex index = orders_.find_order(account_index, request.order_id);
  if (index == kNoOrder || request.quantity >= orders_.get_order(index).open_quantity) {
    return responses_.write_response(accounts_[account_index], make_refusal(request));
  }
  matcher_.reduce_order(index, request.quantity, request.reason);
}

void Engine::on_request(AccountIndex account_index, const MassCancelRequest& request) {
  EngineAccount& account = accounts_[account_index];
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  matcher_.cancel_orders(account_index, request.reason, request.instrument_id, request.side);
  responses_.write_response(account, {.outcome = Outcome::kIgnored, .order_id = request.order_id});
}

// Inlined because GCC returns a small optional through the stack, which defeats store forwarding.
[[gnu::always_inline]] inline std::optional<RejectReason> Engine::check_trading_state(
    InstrumentId instrument_id) {
  if (market_phase_ != MarketPhase::kOpen) {
    return RejectReason::kMarketClosed;
  }
  // A gateway can learn of a new instrument before its engine does.
  if (to_underlying(instrument_id) >= halt_flags_.size()) {
    return RejectReason::kUnknownSymbol;
  }
  if (halt_flags_[to_underlying(instrument_id)] != 0) {
    return RejectReason::kHalted;
  }
  if (channels_.is_congested(make_sequencer_node())) {
    return RejectReason::kOverloaded;
  }
  return std::nullopt;
}

void Engine::on_command(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      set_halted(event.get_body<Instrument>());
      break;
    case EventType::kMarketChanged:
      set_market_phase(event.get_body<MarketState>().phase);
      break;
    case EventType::kAccountKilled:
      kill_account(accounts_.get_index(event.account_id), event.get_body<EpochChange>().epoch);
      break;
    case EventType::kMassCancelOrdered:
      matcher_.cancel_orders(accounts_.get_index(event.account_id), CancelReason::kSupervisory,
                             event.get_body<MassCancelOrder>().instrument_id);
      break;
    default:
      break;
  }
  channels_.send_message(make_sequencer_node(), CommandApplied{.sequence = event.sequence});
}

void Engine::set_halted(const Instrument& instrument) {
  const std::size_t index = to_underlying(instrument.id);
  halt_flags_.resize(std::max(halt_flags_.size(), index + 1));
  halt_flags_[index] = instrument.is_halted ? 1 : 0;
}

// Cancels first, so that the previous owner can report the cancels to its client.
void Engine::kill_account(AccountIndex account_index, Epoch epoch) {
  matcher_.cancel_orders(account_index, CancelReason::kSupervisory);
  EngineAccount& account = accounts_[account_index];
  if (epoch > account.epoch) {
    account.epoch = epoch;
    account.owner = kNoGateway;
  }
}

void Engine::set_market_phase(MarketPhase phase) {
  market_phase_ = phase;
  if (phase == MarketPhase::kOpen) {
    return;
  }
  for (AccountIndex index = 0; index < accounts_.get_account_count(); ++index) {
    matcher_.cancel_orders(index, CancelReason::kExpired);
  }
}

}  // namespace kestrel
