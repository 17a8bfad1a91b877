#include "engine/order_events.h"

namespace kestrel {

OrderEvent describe_order(AccountId account_id, const Order& order) {
  return {.order_reference = order.order_reference,
          .account_id = account_id,
          .order_id = order.order_id,
          .price = order.price,
          .quantity = order.open_quantity,
          .open_quantity = order.open_quantity,
          .executed_quantity = order.executed_quantity,
          .instrument_id = order.instrument_id,
          .type = OrderEventType::kAccepted,
          .side = order.side,
          .policy = order.flags.get_policy(),
          .attributes = order.attributes};
}

void report_change(const OrderEventSink& sink, AccountId account_id, const Order& order,
                   OrderChange change) {
  OrderEvent event = describe_order(account_id, order);
  event.quantity = change.quantity;
  event.code = change.code;
  switch (change.outcome) {
    case Outcome::kAccepted:
      break;
    case Outcome::kReplaced:
      event.type = OrderEventType::kReplaced;
      event.original_order_id = OrderId{change.operand};
      break;
    case Outcome::kExecuted:
      event.type = OrderEventType::kExecuted;
      event.price = Price{change.operand};
      event.match_number = MatchNumber{change.reference};
      break;
    case Outcome::kCanceled:
      event.type = OrderEventType::kCanceled;
      event.open_quantity -= change.quantity;
      break;
    case Outcome::kModified:
      event.type = OrderEventType::kModified;
      event.open_quantity = change.quantity;
      break;
    case Outcome::kRejected:
    case Outcome::kIgnored:
    case Outcome::kReserved:
      return;
  }
  sink(event);
}

}  // namespace kestrel
