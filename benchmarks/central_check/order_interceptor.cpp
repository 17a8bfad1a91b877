#include "central_check/order_interceptor.h"

#include <algorithm>

namespace kestrel::central_check {
namespace {

constexpr std::size_t kMaxHeldDatagramCount = 8192;  // For each engine.

// Releases and fills wait this long for a reservation whose batch they can share.
constexpr Duration kSettlementDelay = 200us;

bool is_engine_channel(NodeId peer, MessageKind kind) {
  return peer.role == Role::kEngine && kind == MessageKind::kChannel;
}

Bytes filter_new_messages(ChannelState& state, const SegmentHeader& segment, Bytes messages) {
  return state.apply_segment({.session = segment.session, .offset = segment.offset}, messages);
}

void make_ineffective(EnterRequest& request) { request.instrument_id = kNoInstrument; }
void make_ineffective(ReplaceRequest& request) { request.original_order_id = OrderId{}; }

}  // namespace

OrderInterceptor::OrderInterceptor(const NodeContext& context, CheckClient& client)
    : transport_{context.transport},
      client_{client},
      unknown_account_index_{static_cast<AccountIndex>(context.genesis.accounts.size())},
      links_(context.config.engine_count),
      verdict_count_{context.metrics.add_counter("central_operations_total",
                                                 "Answered reservations, releases and fills")},
      refusal_count_{context.metrics.add_counter("central_refusals_total",
                                                 "Orders that the central service refused")} {
  for (const GenesisAccount& account : context.genesis.accounts) {
    account_indexes_.add_account(account.id);
  }
  for (EngineLink& link : links_) {
    link.held_datagrams.set_capacity(kMaxHeldDatagramCount);
  }
}

void OrderInterceptor::send(NodeId destination, MessageKind kind, Bytes header, Bytes body) {
  if (!is_engine_channel(destination, kind)) {
    transport_.send(destination, kind, header, body);
    return;
  }
  EngineLink& link = links_[destination.index];
  if (link.held_datagrams.full()) {
    return;  // The channel retransmits.
  }
  const std::uint64_t previous_operation_count = operation_count_;
  if (!body.empty()) {
    const auto segment = load_value<ChannelDatagramHeader>(header).segment;
    if (segment.session != link.requests.session) {
      link.requests = {.session = segment.session, .nonce = 1};
      link.responses = {.session = segment.session, .nonce = 1};
    }
    queue_reservations(link, filter_new_messages(link.requests, segment, body));
  }
  if (operation_count_ == previous_operation_count && link.held_datagrams.empty()) {
    transport_.send(destination, kind, header, body);  // Cancels need no verdict.
  } else {
    hold_datagram(destination, header, body);
  }
}

Datagram OrderInterceptor::on_datagram(const Datagram& datagram) {
  const auto decoded = is_engine_channel(datagram.source, datagram.kind)
                           ? decode_channel_datagram(datagram.payload)
                           : std::nullopt;
  if (!decoded) {
    return datagram;
  }
  Datagram result = datagram;
  if (!refused_orders_.empty()) {
    relabeled_payload_.assign(datagram.payload.begin(), datagram.payload.end());
    result.payload = relabeled_payload_;
  }
  EngineLink& link = links_.at(datagram.source.index);
  Bytes messages = filter_new_messages(link.responses, decoded->header.segment, decoded->messages);
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) != MessageType::kOrderResponse) {
      continue;
    }
    auto response = load_value<OrderResponse>(message);
    if (refused_orders_.empty() ||
        refused_orders_.erase({response.account_id, response.order_id}) == 0) [[likely]] {
      queue_settlement(link, response);
    } else {
      response.outcome = Outcome::kRejected;
      response.code = to_underlying(RejectReason::kInsufficientBalance);
      std::ranges::copy(to_bytes(response),
                        relabeled_payload_.begin() + (message.data() - datagram.payload.data()));
    }
    if (response.completed_request == MessageType::kEnterRequest ||
        response.completed_request == MessageType::kReplaceRequest) {
      link.reserve_prices.pop_front();
    }
  }
  return result;
}

void OrderInterceptor::forward_checked_orders() {
  verdicts_.clear();
  client_.receive_verdicts(verdicts_);
  if (verdicts_.empty()) {
    return;
  }
  record_verdicts();
  for (EngineLink& link : links_) {
    auto& datagrams = link.held_datagrams;
    while (!datagrams.empty() &&
           datagrams.front().required_verdict_count <= verdict_count_.get_value()) {
      forward_datagram(datagrams.front());
      free_buffers_.push_back(std::move(datagrams.front().payload));
      datagrams.pop_front();
    }
  }
}

void OrderInterceptor::flush_operations(MonotonicTime now) {
  if (required_verdict_count_ > sent_count_ || now >= settlement_deadline_) {
    sent_count_ =
        verdict_count_.get_value() +
        client_.send_operations(std::span{operations_}.subspan(first_pending_index_), now);
    settlement_deadline_ = now + kSettlementDelay;
  }
}

void OrderInterceptor::queue_reservations(EngineLink& link, Bytes messages) {
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) == MessageType::kEnterRequest) {
      const auto request = load_value<EnterRequest>(message);
      link.reserve_prices.push_back(request.reserve_price);
      queue_operation(OperationType::kReserve, {request.account_id, request.order_id},
                      compute_notional(request.reserve_price, request.quantity));
    } else if (get_message_type(message) == MessageType::kReplaceRequest) {
      const auto request = load_value<ReplaceRequest>(message);
      link.reserve_prices.push_back(request.reserve_price);
      queue_operation(OperationType::kReserve, {request.account_id, request.order_id},
                      request.additional_reserved);
    }
  }
}

void OrderInterceptor::queue_settlement(const EngineLink& link, const OrderResponse& response) {
  const OrderKey order{response.account_id, response.order_id};
  Money released = response.released;
  if (response.outcome == Outcome::kExecuted) {
    const Money notional = compute_notional(response.price, response.quantity);
    queue_operation(OperationType::kFill, order, notional);
    // A resting order executes at its reserve price. An incoming one may execute below it.
    if (response.code == to_underlying(Liquidity::kRemoved)) {
      released += compute_notional(link.reserve_prices.front(), response.quantity) - notional;
    }
  }
  queue_operation(OperationType::kRelease, order, released);
}

void OrderInterceptor::queue_operation(OperationType type, OrderKey order, Money amount) {
  if (amount == Money{}) {
    return;
  }
  const AccountIndex index =
      std::min(account_indexes_.find_index(order.first), unknown_account_index_);
  operations_.push_back({amount, index, type});
  operation_orders_.push_back(order);
  ++operation_count_;
  if (type == OperationType::kReserve) {
    required_verdict_count_ = operation_count_;
  }
}

void OrderInterceptor::hold_datagram(NodeId destination, Bytes header, Bytes body) {
  ByteBuffer payload;
  if (!free_buffers_.empty()) {
    payload = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }
  payload.assign(header.begin(), header.end());
  append_bytes(payload, body);
  links_[destination.index].held_datagrams.push_back(
      {destination, required_verdict_count_, header.size(), std::move(payload)});
}

template <typename Request>
void OrderInterceptor::invalidate_if_refused(ByteBuffer& payload, Bytes message) const {
  if (get_message_type(message) != Request{}.type) {
    return;
  }
  auto request = load_value<Request>(message);
  if (refused_orders_.contains({request.account_id, request.order_id})) {
    make_ineffective(request);
    std::ranges::copy(to_bytes(request), payload.begin() + (message.data() - payload.data()));
  }
}

void OrderInterceptor::forward_datagram(HeldDatagram& datagram) {
  const Bytes payload = datagram.payload;
  const Bytes body = payload.subspan(datagram.header_size);
  for (Bytes messages = body; !refused_orders_.empty() && !messages.empty();) {
    const Bytes message = consume_message(messages);
    invalidate_if_refused<EnterRequest>(datagram.payload, message);
    invalidate_if_refused<ReplaceRequest>(datagram.payload, message);
  }
  transport_.send(datagram.destination, MessageKind::kChannel, payload.first(datagram.header_size),
                  body);
}

void OrderInterceptor::record_verdicts() {
  for (const Verdict verdict : verdicts_) {
    if (verdict == Verdict::kRefused) [[unlikely]] {
      refused_orders_.insert(operation_orders_[first_pending_index_]);
      refusal_count_.add();
    }
    ++first_pending_index_;
  }
  verdict_count_.add(verdicts_.size());
  if (2 * first_pending_index_ >= operations_.size()) {
    const auto count = static_cast<std::ptrdiff_t>(std::exchange(first_pending_index_, 0));
    operations_.erase(operations_.begin(), operations_.begin() + count);
    operation_orders_.erase(operation_orders_.begin(), operation_orders_.begin() + count);
  }
}

}  // namespace kestrel::central_check
