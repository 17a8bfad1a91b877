#pragma once

#include "channel/channel_table.h"
#include "engine/account_table.h"

namespace kestrel {

/// Tags each response with the account's current fence, routes it to that fence's gateway, and
/// applies its release. Engine and gateway therefore subtract the same amounts from net_reserved.
class ResponseWriter {
 public:
  explicit ResponseWriter(ChannelTable& channels) : channels_{channels} {}

  /// The channel of `account.owner` is open, because it has just delivered the request.
  void begin_request(EngineAccount& account) {
    requester_ = &account;
    requester_queue_ = &channels_.get_channel(make_gateway_node(account.owner)).state.outbound;
  }

  /// Inlined and copied by field, so that `fields` never exists in memory: a block copy of a struct
  /// that was just written cannot use store forwarding, and waits for every earlier store.
  [[gnu::always_inline]] void write_response(EngineAccount& account, const OrderResponse& fields) {
    account.net_reserved -= fields.released;
    MessageQueue* const queue = account.owner == kNoGateway
                                    ? nullptr
                                    : channels_.prepare_queue(make_gateway_node(account.owner));
    if (queue == nullptr) [[unlikely]] {
      return;
    }
    if (&account == requester_) {
      last_offset_ = queue->get_end_offset();
    }
    new (queue->allocate_message<OrderResponse>())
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

  /// Adds `amount` to the release of the request's newest response.
  void add_release(Money amount) {
    requester_->net_reserved -= amount;
    get_last_response().released += amount;
  }

  /// Marks the last of the request's responses, of which there is at least one.
  void complete_request(MessageType request_type) {
    get_last_response().completed_request = request_type;
    requester_ = nullptr;
  }

 private:
  OrderResponse& get_last_response() {
    return requester_queue_->get_message<OrderResponse>(last_offset_);
  }

  ChannelTable& channels_;
  EngineAccount* requester_ = nullptr;
  MessageQueue* requester_queue_ = nullptr;
  std::uint64_t last_offset_ = 0;  // Of the requester's newest response.
};

}  // namespace kestrel
