#pragma once

#include <algorithm>

#include "gateway/orders/order_tracker.h"

namespace kestrel::gateway {

/// The order ids that one account has used today, and the rejects that use one up. `orders` is
/// always the account's.
class OrderIdSeries {
 public:
  [[nodiscard]] static bool can_follow(OrderId order_id, OrderId highest_order_id) {
    return order_id != OrderId{} &&
           to_underlying(order_id) - 1 <=
               to_underlying(std::max(kMaxSparseOrderId, highest_order_id));
  }

  void start_day() { highest_id_ = {}; }
  void mark_used(OrderId order_id) { highest_id_ = std::max(highest_id_, order_id); }
  /// Does nothing while the client has yet to learn of the new day.
  void use_id(OrderId order_id, const OrderTracker& orders) {
    if (!orders.is_ahead_of_client()) {
      highest_id_ = order_id;
    }
  }

  /// Includes the unanswered Replaces, which an engine may yet ignore.
  [[nodiscard]] OrderId get_highest_sent_id(const OrderTracker& orders) const {
    return std::max(highest_id_, orders.get_highest_replacement_id());
  }
  [[nodiscard]] bool is_valid_id(OrderId order_id, const OrderTracker& orders) const {
    return can_follow(order_id, get_highest_sent_id(orders));
  }
  [[nodiscard]] bool is_resend(const ClientRequest& request) const {
    return request.type < RequestType::kCancel && request.order_id <= highest_id_ &&
           request.order_id != OrderId{};
  }

  /// Uses up a valid order id. A resend gets no answer.
  void reject_request(const ClientRequest& request, RejectReason reason, OrderTracker& orders);
  /// Answers `request` whatever its id.
  static void send_reject(const ClientRequest& request, RejectReason reason,
                          const OrderTracker& orders);

 private:
  OrderId highest_id_{};
};

}  // namespace kestrel::gateway
