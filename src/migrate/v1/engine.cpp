#include "migrate/v1/engine.h"

#include <algorithm>

namespace kestrel::v1 {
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

Engine::Engine(const Context& context, ChannelTable& channels)
    : channels_{channels},
      accounts_{context.genesis.accounts},
      orders_{context.nonce},
      responses_{channels},
      matcher_{context, accounts_, orders_, responses_, channels},
      market_phase_{context.genesis.market.phase},
      last_order_reference_{get_engine_base(context)} {
  for (const Instrument& instrument : context.genesis.instruments) {
    set_instrument(instrument);
  }
  orders_.reserve_accounts(accounts_.get_account_count());
}

void Engine::on_messages(NodeId peer, Bytes messages, WallTime time) {
  command_time_ = time;
  if (peer.role == Role::kGateway) {
    on_gateway_messages(GatewayId{peer.index}, messages);
  } else if (peer.role == Role::kSequencer) {
    on_sequencer_messages(messages);
  }
}

[[gnu::flatten]] void Engine::on_gateway_messages(GatewayId gateway_id, Bytes messages) {
  responses_.begin_command(gateway_id);
  for (Bytes message = consume_message(messages); !message.empty();
       message = consume_message(messages)) {
    on_gateway_message(gateway_id, message);
  }
  responses_.end_command();
}

void Engine::on_sequencer_messages(Bytes messages) {
  for (Bytes message = consume_message(messages); !message.empty();
       message = consume_message(messages)) {
    if (get_message_type(message) == MessageType::kEngineCommand) {
      on_command(load_value<EngineCommand>(message).event);
    }
  }
}

inline AccountIndex Engine::get_account_index(AccountId account_id) {
  AccountIndex index = accounts_.find_index(account_id);
  if (index == kNoAccountIndex) [[unlikely]] {
    index = add_account(account_id);
  }
  return index;
}

[[gnu::noinline]] AccountIndex Engine::add_account(AccountId account_id) {
  orders_.reserve_accounts(accounts_.get_account_count() + 1);
  return accounts_.add_account(account_id);
}

void Engine::on_channel_closed(NodeId peer) {
  for (AccountIndex index = 0; index < accounts_.get_account_count(); ++index) {
    const EngineAccount& account = accounts_.read_account(index);
    if (account.cancel_on_disconnect && make_gateway_node(account.owner) == peer) {
      matcher_.cancel_orders(index, CancelReason::kSystem);
    }
  }
}

void Engine::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, instruments_, market_phase_, last_order_reference_);
  matcher_.save_state(checkpoint);
  accounts_.save_state(checkpoint);
  orders_.save_state(checkpoint);
}

void Engine::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, instruments_, market_phase_, last_order_reference_);
  matcher_.load_state(checkpoint);
  accounts_.load_state(checkpoint);
  orders_.load_state(checkpoint);
  orders_.reserve_accounts(accounts_.get_account_count());
  for (std::size_t index = 0; index < instruments_.size(); ++index) {
    if (instruments_[index].tick_size != Price{}) {
      orders_.add_instrument(static_cast<InstrumentId>(index), instruments_[index].tick_size);
    }
  }
  orders_.rebuild_indexes();
}

void Engine::reject_stale_request(GatewayId gateway_id, const auto& request) {
  OrderResponse response = make_refusal(request, RejectReason::kStaleEpoch);
  response.completed_request = request.type;
  channels_.send_message(make_gateway_node(gateway_id), response);
}

// P2: every order request passes this check, after it is committed and in log order.
void Engine::admit_request(GatewayId gateway_id, const auto& request) {
  const AccountIndex account_index = get_account_index(request.account_id);
  EngineAccount& account = accounts_[account_index];
  if (request.epoch != account.epoch || gateway_id != account.owner) [[unlikely]] {
    reject_stale_request(gateway_id, request);
    return;
  }
  account.net_reserved += get_reservation(request);
  on_request(account, account_index, request);
  responses_.complete_request(request.type);
}

void Engine::on_gateway_message(GatewayId gateway_id, Bytes message) {
  // Conditional branches are predicted better than a jump table.
  const auto type = load_value<MessageType>(message);
  if (type == MessageType::kEnterRequest) {
    admit_request(gateway_id, load_value<EnterRequest>(message));
  } else if (type == MessageType::kCancelRequest) {
    admit_request(gateway_id, load_value<CancelRequest>(message));
  } else if (type == MessageType::kReplaceRequest) {
    admit_request(gateway_id, load_value<ReplaceRequest>(message));
  } else {
    on_account_message(gateway_id, message);
  }
}

[[gnu::noinline]] void Engine::on_account_message(GatewayId gateway_id, Bytes message) {
  const auto type = load_value<MessageType>(message);
  if (type == MessageType::kMassCancelRequest) {
    admit_request(gateway_id, load_value<MassCancelRequest>(message));
  } else if (type == MessageType::kFenceRequest) {
    on_fence(gateway_id, load_value<FenceRequest>(message));
  }
}

void Engine::on_fence(GatewayId gateway_id, const FenceRequest& request) {
  const AccountIndex account_index = get_account_index(request.account_id);
  EngineAccount& account = accounts_[account_index];
  // An epoch is granted once and a channel delivers once, so a valid fence is strictly higher.
  if (request.epoch <= account.epoch) {
    reject_stale_request(gateway_id, request);
    return;
  }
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
    const Order& order = orders_.read_order(index);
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

void Engine::on_request(EngineAccount& account, AccountIndex account_index,
                        const EnterRequest& request) {
  if (!is_id_available(account, account_index, request.order_id)) {
    return responses_.write_response(account, make_refusal(request));
  }
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  if (const auto reason = check_order(request.instrument_id, request.price)) {
    return responses_.write_response(account, make_refusal(request, reason));
  }
  const OrderIndex index = orders_.allocate_slot();
  Order& order = *new (&orders_.get_order(index)) Order{.account_index = account_index,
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
  matcher_.match_order(account, order, index, make_taker_terms(request, command_time_));
}

void Engine::on_request(EngineAccount& account, AccountIndex account_index,
                        const ReplaceRequest& request) {
  const OrderIndex index = orders_.get_ids().find_order(account_index, request.original_order_id);
  if (index == kNoOrder || !is_id_available(account, account_index, request.order_id)) {
    return responses_.write_response(account, make_refusal(request));
  }
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  if (const auto reason = check_order(orders_.read_order(index).instrument_id, request.price)) {
    return responses_.write_response(account, make_refusal(request, reason));
  }
  replace_order(account, index, request);
}

void Engine::replace_order(EngineAccount& account, OrderIndex index,
                           const ReplaceRequest& request) {
  Order& order = orders_.get_order(index);
  const Money available =
      compute_notional(order.price, order.open_quantity) + request.additional_reserved;
  const Quantity quantity = request.quantity - std::min(request.quantity, order.executed_quantity);
  const Money required = compute_notional(request.reserve_price, quantity);
  // P1: the gateway sized `additional_reserved` from a view that may predate fills and cancels.
  if (required > available) {
    return responses_.write_response(account,
                                     make_refusal(request, RejectReason::kReplaceNotAllowed));
  }
  orders_.unlink_order(index);
  order.open_quantity = quantity;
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
  matcher_.match_order(account, order, index, make_taker_terms(request, command_time_));
}

void Engine::on_request(EngineAccount& account, AccountIndex account_index,
                        const CancelRequest& request) {
  const OrderIndex index = orders_.get_ids().find_order(account_index, request.order_id);
  if (index == kNoOrder || request.quantity >= orders_.read_order(index).open_quantity) {
    return responses_.write_response(account, make_refusal(request));
  }
  matcher_.reduce_order(account, index, request.quantity, request.reason);
}

void Engine::on_request(EngineAccount& account, AccountIndex account_index,
                        const MassCancelRequest& request) {
  account.highest_order_id = std::max(account.highest_order_id, request.order_id);
  matcher_.cancel_orders(account_index, request.reason, request.instrument_id, request.side);
  responses_.write_response(account, {.outcome = Outcome::kIgnored, .order_id = request.order_id});
}

// A mass cancel may overtake held orders, so a lower id alone does not make a duplicate.
inline bool Engine::is_id_available(const EngineAccount& account, AccountIndex account_index,
                                    OrderId order_id) const {
  return order_id > account.highest_order_id ||
         (order_id != OrderId{} &&
          orders_.get_ids().find_order(account_index, order_id) == kNoOrder);
}

// Inlined because GCC returns a small optional through the stack, which defeats store forwarding.
[[gnu::always_inline]] inline std::optional<RejectReason> Engine::check_order(
    InstrumentId instrument_id, Price price) {
  if (market_phase_ != MarketPhase::kOpen) {
    return RejectReason::kMarketClosed;
  }
  // A gateway can learn of a new instrument before its engine does.
  const std::size_t index = to_underlying(instrument_id);
  if (index >= instruments_.size() || instruments_[index].tick_size == Price{}) {
    return RejectReason::kUnknownSymbol;
  }
  if (instruments_[index].is_halted) {
    return RejectReason::kHalted;
  }
  if (to_underlying(price) % to_underlying(instruments_[index].tick_size) != 0) {
    return RejectReason::kInvalidTick;
  }
  if (channels_.is_congested(make_sequencer_node())) {
    return RejectReason::kOverloaded;
  }
  return std::nullopt;
}

void Engine::on_command(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      set_instrument(event.get_body<Instrument>());
      break;
    case EventType::kMarketChanged:
      set_market_phase(event.get_body<MarketState>().phase);
      break;
    case EventType::kAccountKilled:
      kill_account(get_account_index(event.account_id), event.get_body<EpochChange>().epoch);
      break;
    case EventType::kMassCancelOrdered:
      matcher_.cancel_orders(get_account_index(event.account_id), CancelReason::kSupervisory,
                             event.get_body<MassCancelOrder>().instrument_id);
      break;
    default:
      break;
  }
  channels_.send_message(make_sequencer_node(), CommandApplied{.sequence = event.sequence});
}

void Engine::set_instrument(const Instrument& instrument) {
  KESTREL_ASSERT(instrument.tick_size != Price{}, "instrument {} has tick_size 0", instrument.id);
  const std::size_t index = to_underlying(instrument.id);
  instruments_.resize(std::max(instruments_.size(), index + 1));
  instruments_[index] = {instrument.tick_size, instrument.is_halted};
  orders_.add_instrument(instrument.id, instrument.tick_size);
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

}  // namespace kestrel::v1
