#include "gateway/orders/order_id_series.h"

namespace kestrel::gateway {
namespace {

ClientReport make_reject(const ClientRequest& request, RejectReason reason,
                         const AccountContext& context) {
  return {.type = ReportType::kRejected,
          .side = request.side,
          .policy = request.policy,
          .code = to_underlying(reason),
          .time = context.now.wall,
          .order_id = request.order_id,
          .quantity = request.quantity,
          .price = request.price,
          .symbol = request.symbol,
          .reference = to_underlying(context.stream.get_applied_sequence()),
          .attributes = request.attributes};
}

}  // namespace

void OrderIdSeries::reject_request(const ClientRequest& request, RejectReason reason,
                                   OrderTracker& orders) {
  if (!is_valid_id(request.order_id, orders)) {
    send_reject(request, RejectReason::kInvalidOrderId, orders);
  } else if (request.order_id > get_highest_sent_id(orders)) {
    use_id(request.order_id, orders);
    send_reject(request, reason, orders);
  } else if (!is_resend(request)) {
    use_id(request.order_id, orders);
    orders.defer_reject(make_reject(request, reason, orders.get_context()));
  }
}

void OrderIdSeries::send_reject(const ClientRequest& request, RejectReason reason,
                                const OrderTracker& orders) {
  const AccountContext& context = orders.get_context();
  context.metrics.rejected_count.add();
  context.metrics.gap_reject_count.add(reason == RejectReason::kStreamGap ? 1 : 0);
  orders.get_client().send_report(make_reject(request, reason, context));
}

}  // namespace kestrel::gateway
