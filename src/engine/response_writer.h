#pragma once

#include <vector>

#include "channel/channel_table.h"
#include "engine/account_table.h"

namespace kestrel {

/// Tags each response with the account's current fence, routes it to that fence's gateway, and
/// applies its release. Engine and gateway therefore subtract the same amounts from net_reserved.
class ResponseWriter {
 public:
  explicit ResponseWriter(ChannelTable& channels) : channels_{channels} {}

  /// Buffers the responses for `account` until complete_request.
  void begin_request(EngineAccount& account) { requester_ = &account; }

  void write_response(EngineAccount& account, OrderResponse response) {
    response.account_id = account.account_id;
    response.epoch = account.epoch;
    account.net_reserved -= response.released;
    if (&account == requester_) {
      responses_.push_back(response);
    } else if (account.owner != kNoGateway) {
      channels_.send_message(make_gateway_node(account.owner), response);
    }
  }

  /// Adds `amount` to the release of the request's newest response.
  void add_release(Money amount) {
    requester_->net_reserved -= amount;
    responses_.back().released += amount;
  }

  /// Sends the buffered responses, of which there is at least one, and marks the last.
  void complete_request(MessageType request_type) {
    responses_.back().completed_request = request_type;
    for (const OrderResponse& response : responses_) {
      channels_.send_message(make_gateway_node(requester_->owner), response);
    }
    responses_.clear();
    requester_ = nullptr;
  }

 private:
  ChannelTable& channels_;
  EngineAccount* requester_ = nullptr;
  std::vector<OrderResponse> responses_;
};

}  // namespace kestrel
