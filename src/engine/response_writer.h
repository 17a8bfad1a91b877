#pragma once

#include <optional>

#include "channel/channel_table.h"
#include "engine/account_table.h"
#include "wire/order_messages.h"

namespace kestrel {

/// What differs between the responses about accepted orders. See OrderResponse.
struct OrderChange {
  Outcome outcome{};
  std::uint16_t code = 0;
  OrderId original_order_id{};
  Quantity quantity = 0;
  Price price{};
  Money released;
  std::uint64_t reference = 0;
};

/// Tags each response with the account's current fence, routes it to that fence's gateway, and
/// applies its release. Engine and gateway therefore subtract the same amounts from net_reserved.
///
/// A request has at least one response, and its last one is for the requesting account.
class ResponseWriter {
 public:
  explicit ResponseWriter(ChannelTable& channels) : channels_{channels} {}

  /// Most responses go to the gateway that sent the command, so its queue is looked up only once.
  /// The lookup also schedules the queue's transmission, so it lasts for one slice at most.
  void select_gateway(GatewayId gateway_id) {
    source_gateway_ = gateway_id;
    source_queue_ = find_queue(gateway_id);
  }

  /// Inlined and copied by field, so that `change` never exists in memory: a block copy of a struct
  /// that was just written cannot use store forwarding, and waits for every earlier store.
  [[gnu::always_inline]] void write_change(EngineAccount& account, OrderId order_id, bool is_buy,
                                           const OrderChange& change) {
    account.release_amount(is_buy, change.released);
    MessageQueue* const queue =
        account.owner == source_gateway_ ? source_queue_ : find_queue(account.owner);
    if (queue == nullptr) [[unlikely]] {
      return;
    }
    last_response_ = new (queue->allocate_message<OrderResponse>())
        OrderResponse{.is_buy = is_buy,
                      .epoch = account.epoch_tag,
                      .account_id = account.account_id,
                      .order_id = order_id,
                      .original_order_id = change.original_order_id,
                      .quantity = change.quantity,
                      .outcome = change.outcome,
                      .code = change.code,
                      .price = change.price,
                      .released = change.released,
                      .reference = change.reference};
  }

  // These two change the newest response, so no slice may end after it is written.

  /// Adds a sell's surplus to the release of the newest response, which is for `account`.
  void release_surplus(EngineAccount& account, Money amount) {
    account.release_amount(false, amount);
    last_response_->released += amount;
  }

  /// Marks the request's last response.
  void complete_request(MessageType request_type) {
    last_response_->completed_request = request_type;
  }

  /// Gives `request` its last response: kRejected with a `reason`, else kIgnored. It releases what
  /// the gateway has reserved, which the engine has not counted. Taking a copy lets the caller
  /// keep `request` in registers.
  [[gnu::noinline]] void write_refusal(GatewayId gateway_id, auto request,
                                       std::optional<RejectReason> reason = {}) {
    OrderResponse response{.completed_request = request.type,
                           .epoch = request.epoch,
                           .account_id = request.account_id,
                           .outcome = reason ? Outcome::kRejected : Outcome::kIgnored,
                           .code = to_underlying(reason.value_or(RejectReason{}))};
    if constexpr (requires { request.order_id; }) {
      response.order_id = request.order_id;
    }
    if constexpr (requires { request.additional_reserved; }) {
      response.original_order_id = request.original_order_id;
      response.released = request.additional_reserved;
    } else if constexpr (requires { request.reserve_price; }) {
      response.released = compute_notional(request.reserve_price, request.quantity);
    }
    channels_.send_message(make_gateway_node(gateway_id), response);
  }

 private:
  MessageQueue* find_queue(GatewayId gateway_id) {
    return gateway_id == kNoGateway ? nullptr
                                    : channels_.prepare_queue(make_gateway_node(gateway_id));
  }

  ChannelTable& channels_;
  GatewayId source_gateway_ = kNoGateway;
  MessageQueue* source_queue_ = nullptr;
  OrderResponse* last_response_ = nullptr;  // Valid until its queue gets another message.
};

}  // namespace kestrel
