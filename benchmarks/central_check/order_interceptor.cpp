#include "central_check/order_interceptor.h"

#include <algorithm>

namespace kestrel::central_check {
namespace {

constexpr std::size_t kMaxHeldDatagramCount = 8192;  // For each engine.

// A release waits this long for a reservation whose batch it can share.
constexpr Duration kReleaseDelay = 1ms;

bool is_engine_channel(NodeId peer, MessageKind kind) {
  return peer.role == Role::kEngine && kind == MessageKind::kChannel;
}

/// Returns the number of the last of `messages`, which follow `header`.
std::uint32_t find_last_count(const DataHeader& header, Bytes messages) {
  std::uint32_t count = header.previous_count;
  while (!consume_message(messages).empty()) {
    ++count;
  }
  return count;
}

/// Returns those of `messages` that follow the first `count`, and advances `count`.
Bytes filter_new_messages(std::uint32_t& count, const DataHeader& header, Bytes messages) {
  const std::uint32_t last_count = find_last_count(header, messages);
  for (std::uint32_t number = header.previous_count; number < std::min(count, last_count);
       ++number) {
    std::ignore = consume_message(messages);
  }
  count = std::max(count, last_count);
  return messages;
}

/// Returns whether `segment` is a data segment that takes a relayed path.
bool is_relayed_data(Bytes segment) {
  return load_value<SegmentType>(segment) == SegmentType::kRelayed &&
         load_value<SegmentType>(segment.subspan(sizeof(Path))) == SegmentType::kData;
}

void make_ineffective(EnterRequest& request) { request.instrument_id = kNoInstrument; }
void make_ineffective(ReplaceRequest& request) { request.original_order_id = OrderId{}; }

}  // namespace

OrderInterceptor::OrderInterceptor(const NodeContext& context, CheckClient& client)
    : transport_{context.transport},
      client_{client},
      unknown_account_index_{static_cast<AccountIndex>(context.genesis.accounts.size())},
      max_merged_size_{context.config.get_max_payload_size() / 2},
      hold_timeout_{context.config.gateway.hold_timeout},
      links_(context.config.engine_count),
      verdict_count_{context.metrics.add_counter("central_operations_total",
                                                 "Answered reservations and releases")},
      repeat_count_{context.metrics.add_counter("central_repeats_total",
                                                "Reservations that were refused at least once")},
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
  const bool is_intercepted = is_engine_channel(destination, kind);
  if (is_intercepted && load_value<SegmentType>(header) == SegmentType::kProbe) {
    send_probe(links_[destination.index], destination, load_value<Probe>(header));
    return;
  }
  if (!is_intercepted || load_value<SegmentType>(header) != SegmentType::kData) {
    if (!is_intercepted || !is_relayed_data(header)) {
      transport_.send(destination, kind, header, body);
    }
    return;
  }
  EngineLink& link = links_[destination.index];
  HeldDatagram datagram{.destination = destination, .header = load_value<DataHeader>(header)};
  if (std::exchange(link.session, datagram.header.session) != datagram.header.session) {
    link.request_count = 0;
    link.response_count = 0;
  }
  if (link.held_datagrams.full() || datagram.header.previous_count > link.request_count) {
    return;  // The channel retransmits.
  }
  datagram.last_count = find_last_count(datagram.header, body);
  datagram.order_count =
      queue_reservations(filter_new_messages(link.request_count, datagram.header, body));
  if (datagram.order_count == 0 && link.held_datagrams.empty()) {
    transport_.send(destination, kind, header, body);  // Cancels need no verdict.
  } else {
    hold_datagram(std::move(datagram), body);
  }
}

Datagram OrderInterceptor::on_datagram(const Datagram& datagram) {
  if (!is_engine_channel(datagram.source, datagram.kind)) {
    return datagram;
  }
  const Datagram dropped_datagram{datagram.source, datagram.kind, {}};
  if (load_value<SegmentType>(datagram.payload) != SegmentType::kData) {
    return is_relayed_data(datagram.payload) ? dropped_datagram : datagram;
  }
  const auto header = load_value<DataHeader>(datagram.payload);
  EngineLink& link = links_.at(datagram.source.index);
  if (header.session != link.session || header.previous_count > link.response_count) {
    return dropped_datagram;
  }
  Datagram result = datagram;
  if (!refused_orders_.empty()) {
    relabeled_payload_.assign(datagram.payload.begin(), datagram.payload.end());
    result.payload = relabeled_payload_;
  }
  Bytes messages = filter_new_messages(
      link.response_count, header,
      datagram.payload.subspan(sizeof(header) + header.mark_count * sizeof(TimeMark)));
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) != MessageType::kOrderResponse) {
      continue;
    }
    auto response = load_value<OrderResponse>(message);
    if (refused_orders_.empty() ||
        refused_orders_.erase({response.account_id, response.order_id}) == 0) [[likely]] {
      queue_operation({response.account_id, response.order_id}, response.released);
    } else {
      response.outcome = Outcome::kRejected;
      response.code = to_underlying(RejectReason::kInsufficientBalance);
      std::ranges::copy(to_bytes(response),
                        relabeled_payload_.begin() + (message.data() - datagram.payload.data()));
    }
    if (response.completed_request == MessageType::kEnterRequest ||
        response.completed_request == MessageType::kReplaceRequest) {
      --unanswered_order_count_;
    }
  }
  return result;
}

void OrderInterceptor::forward_checked_orders() {
  verdicts_.clear();
  client_.receive_verdicts(verdicts_);
  record_verdicts();
  if (!increments_to_repeat_.empty() || !repeated_orders_.empty()) [[unlikely]] {
    return;
  }
  for (EngineLink& link : links_) {
    while (has_checked_datagram(link)) {
      forward_next_datagrams(link);
    }
  }
}

void OrderInterceptor::flush_operations(MonotonicTime now) {
  repeat_refused_reservations(now);
  if (required_verdict_count_ > sent_count_ || now >= release_deadline_) {
    sent_count_ =
        verdict_count_.get_value() +
        client_.send_operations(std::span{operations_}.subspan(first_pending_index_), now);
    release_deadline_ = now + kReleaseDelay;
  }
}

/// A probe overtakes the held datagrams, so it must not reveal them as a gap.
void OrderInterceptor::send_probe(const EngineLink& link, NodeId destination, Probe probe) {
  if (!link.held_datagrams.empty()) {
    probe.sent_count = std::min<std::uint64_t>(probe.sent_count,
                                               link.held_datagrams.front().header.previous_count);
  }
  transport_.send(destination, MessageKind::kChannel, to_bytes(probe), {});
}

/// Returns the number of enters and replaces in `messages`.
std::size_t OrderInterceptor::queue_reservations(Bytes messages) {
  std::size_t order_count = 0;
  while (!messages.empty()) {
    const Bytes message = consume_message(messages);
    if (get_message_type(message) == MessageType::kEnterRequest) {
      const auto request = load_value<EnterRequest>(message);
      ++order_count;
      queue_operation({request.account_id, request.order_id},
                      Money{} - compute_notional(request.reserve_price, request.quantity));
    } else if (get_message_type(message) == MessageType::kReplaceRequest) {
      const auto request = load_value<ReplaceRequest>(message);
      ++order_count;
      queue_operation({request.account_id, request.order_id},
                      Money{} - request.additional_reserved);
    }
  }
  return order_count;
}

void OrderInterceptor::queue_operation(OrderKey order, Money increment) {
  if (increment == Money{}) {
    return;
  }
  const AccountIndex index =
      std::min(account_indexes_.find_index(order.first), unknown_account_index_);
  operations_.push_back({increment, index});
  operation_orders_.push_back(order);
  ++operation_count_;
  if (increment < Money{}) {
    required_verdict_count_ = operation_count_;
  }
}

void OrderInterceptor::hold_datagram(HeldDatagram datagram, Bytes messages) {
  if (!free_buffers_.empty()) {
    datagram.messages = std::move(free_buffers_.back());
    free_buffers_.pop_back();
  }
  datagram.messages.assign(messages.begin(), messages.end());
  datagram.required_verdict_count = required_verdict_count_;
  links_[datagram.destination.index].held_datagrams.push_back(std::move(datagram));
}

bool OrderInterceptor::has_checked_datagram(const EngineLink& link) const {
  return !link.held_datagrams.empty() &&
         link.held_datagrams.front().required_verdict_count <= verdict_count_.get_value();
}

OrderInterceptor::HeldDatagram OrderInterceptor::take_datagram(EngineLink& link) {
  HeldDatagram datagram = std::move(link.held_datagrams.front());
  link.held_datagrams.pop_front();
  unanswered_order_count_ += datagram.order_count;
  return datagram;
}

template <typename Request>
void OrderInterceptor::invalidate_if_refused(ByteBuffer& messages, Bytes message) const {
  if (get_message_type(message) != Request{}.type) {
    return;
  }
  auto request = load_value<Request>(message);
  if (refused_orders_.contains({request.account_id, request.order_id})) {
    make_ineffective(request);
    std::ranges::copy(to_bytes(request), messages.begin() + (message.data() - messages.data()));
  }
}

/// Sends consecutive checked datagrams as one, as a gateway that was built for a central check
/// would.
void OrderInterceptor::forward_next_datagrams(EngineLink& link) {
  HeldDatagram merged = take_datagram(link);
  while (has_checked_datagram(link)) {
    const HeldDatagram& next = link.held_datagrams.front();
    if (next.destination != merged.destination || next.header.session != merged.header.session ||
        next.header.previous_count != merged.last_count ||
        merged.messages.size() + next.messages.size() > max_merged_size_) {
      break;
    }
    append_bytes(merged.messages, next.messages);
    merged.last_count = next.last_count;
    free_buffers_.push_back(take_datagram(link).messages);
  }
  for (Bytes messages = merged.messages; !refused_orders_.empty() && !messages.empty();) {
    const Bytes message = consume_message(messages);
    invalidate_if_refused<EnterRequest>(merged.messages, message);
    invalidate_if_refused<ReplaceRequest>(merged.messages, message);
  }
  transport_.send(merged.destination, MessageKind::kChannel, to_bytes(merged.header),
                  merged.messages);
  free_buffers_.push_back(std::move(merged.messages));
}

void OrderInterceptor::repeat_refused_reservations(MonotonicTime now) {
  if (increments_to_repeat_.empty()) [[likely]] {
    repeat_deadline_ = now + hold_timeout_;
  } else if (unanswered_order_count_ > 0 && now < repeat_deadline_) {
    return;
  }
  for (const auto& [order, increment] : std::exchange(increments_to_repeat_, {})) {
    repeated_orders_.insert(order);
    queue_operation(order, increment);
  }
}

void OrderInterceptor::record_verdicts() {
  for (const Verdict verdict : verdicts_) {
    const OrderKey order = operation_orders_[first_pending_index_];
    const bool is_repeated = !repeated_orders_.empty() && repeated_orders_.erase(order) > 0;
    if (verdict == Verdict::kRefused && is_repeated) [[unlikely]] {
      refused_orders_.insert(order);
      refusal_count_.add();
    } else if (verdict == Verdict::kRefused) [[unlikely]] {
      increments_to_repeat_[order] = operations_[first_pending_index_].increment;
      repeat_count_.add();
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
