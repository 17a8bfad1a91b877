#pragma once

#include "migrate/v1/account_table.h"
#include "migrate/v1/channel_table.h"
#include "migrate/v1/order_messages.h"

namespace kestrel::v1 {

/// Tags each response with the account's current fence, routes it to that fence's gateway, and
/// applies its release. Engine and gateway therefore subtract the same amounts from net_reserved.
///
/// A request has at least one response, and its last one is for the requesting account.
class ResponseWriter {
 public:
  explicit ResponseWriter(ChannelTable& channels) : channels_{channels} {}

  /// Most responses go to the gateway that sent the command, so its queue is looked up only once.
  void begin_command(GatewayId gateway_id) {
    source_gateway_ = gateway_id;
    source_queue_ = find_queue(gateway_id);
  }
  void end_command() { begin_command(kNoGateway); }

  /// Inlined and copied by field, so that `fields` never exists in memory: a block copy of a struct
  /// that was just written cannot use store forwarding, and waits for every earlier store.
  [[gnu::always_inline]] void write_response(EngineAccount& account, const OrderResponse& fields) {
    account.net_reserved -= fields.released;
    MessageQueue* const queue =
        account.owner == source_gateway_ ? source_queue_ : find_queue(account.owner);
    if (queue == nullptr) [[unlikely]] {
      return;
    }
    last_response_ = new (queue->allocate_message<OrderResponse>())
        OrderResponse{.outcome = fields.outcome,
                      .code = fields.code,
                      .account_id = account.account_id,
                      .epoch = account.epoch,
                      .order_id = fields.order_id,
                      .original_order_id = fields.original_order_id,
                      .quantity = fields.quantity,
                      .price = fields.price,
                      .released = fields.released,
                      .reference = fields.reference};
  }

  /// Adds `amount` to the release of the newest response, which is for the requesting `account`.
  void add_release(EngineAccount& account, Money amount) {
    account.net_reserved -= amount;
    last_response_->released += amount;
  }

  /// Marks the request's last response.
  void complete_request(MessageType request_type) {
    last_response_->completed_request = request_type;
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

}  // namespace kestrel::v1
