#pragma once

#include <bitset>
#include <boost/circular_buffer.hpp>
#include <optional>

#include "channel/channel_client.h"
#include "gateway/account/release_bound.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

using EngineSet = std::bitset<kMaxEngineCount>;

/// What a gateway remembers of a request until its engine has answered it.
struct PendingRequest {
  Usage max_release;
  Epoch epoch{};
  RequestPosition position = 0;
};

/// The outbox to one engine. It stamps requests, and pairs them with their answers, which an engine
/// gives in order.
class EngineLink {
 public:
  EngineLink(const NodeContext& context, EngineId engine_id)
      : channel_{context, make_engine_node(engine_id)} {}

  void send_request(const auto& request, const PendingRequest& pending) {
    channel_.send_message(request);
    push_and_grow(pending_requests_, pending);
  }

  void send_fence(const FenceRequest& request) { channel_.send_message(request); }

  /// Returns the request that `response` completes, if any.
  [[nodiscard]] std::optional<PendingRequest> take_pending_request(const OrderResponse& response) {
    if (response.completed_request == MessageType{} ||
        response.completed_request == MessageType::kFenceRequest || pending_requests_.empty()) {
      return std::nullopt;
    }
    const PendingRequest pending = pending_requests_.front();
    pending_requests_.pop_front();
    return pending;
  }

  [[nodiscard]] ChannelClient::Delivery on_datagram(const Datagram& datagram, MonotonicTime now) {
    const ChannelClient::Delivery delivery = channel_.on_datagram(datagram, now);
    if (delivery.is_reset) [[unlikely]] {
      pending_requests_.clear();
    }
    return delivery;
  }

  void flush(ClockReading now) { channel_.on_poll(now); }

  /// While it is true, new orders for this engine get kOverloaded.
  [[nodiscard]] bool is_overloaded() const {
    return channel_.get_unconfirmed_bytes() > kMaxBacklogBytes || channel_.is_overloaded();
  }
  [[nodiscard]] const ChannelClient& get_channel() const { return channel_; }

 private:
  static constexpr std::size_t kMaxBacklogBytes = 3 << 20;

  boost::circular_buffer<PendingRequest> pending_requests_{256};
  ChannelClient channel_;
};

}  // namespace kestrel::gateway
