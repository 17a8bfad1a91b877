#pragma once

#include <functional>

#include "engine/order_store.h"
#include "wire/order_record.h"

// What the order record derives from an engine's responses. Only a replay has a sink.

namespace kestrel {

/// What differs between the responses about accepted orders. See OrderResponse.
struct OrderChange {
  Outcome outcome{};
  std::uint16_t code = 0;
  Quantity quantity = 0;
  std::uint32_t operand = 0;
  Money released;
  std::uint64_t reference = 0;
};

/// The events have no position, time or day.
using OrderEventSink = std::function<void(const OrderEvent&)>;

/// Returns a kAccepted event with the current state of `order`.
[[nodiscard]] OrderEvent describe_order(AccountId account_id, const Order& order);

/// `order` is as ResponseWriter::write_change gets it.
[[gnu::cold]] void report_change(const OrderEventSink& sink, AccountId account_id,
                                 const Order& order, OrderChange change);

[[gnu::cold]] void report_rejection(const OrderEventSink& sink, const auto& request,
                                    RejectReason reason) {
  if constexpr (requires { request.order_id; }) {
    OrderEvent event{.account_id = request.account_id,
                     .order_id = request.order_id,
                     .code = to_underlying(reason),
                     .type = OrderEventType::kCancelRejected};
    if constexpr (requires { request.price; }) {
      event.type = OrderEventType::kRejected;
      event.price = request.price;
      event.quantity = request.quantity;
      event.policy = request.policy;
    }
    if constexpr (requires { request.original_order_id; }) {
      event.original_order_id = request.original_order_id;
      event.attributes = request.attributes;
    } else if constexpr (requires { request.price; }) {
      event.instrument_id = request.instrument_id;
      event.side = unpack_side(request.side);
      event.attributes = request.attributes.unpack();
    }
    sink(event);
  }
}

}  // namespace kestrel
