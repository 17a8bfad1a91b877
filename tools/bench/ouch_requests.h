#pragma once

#include "bench/request_source.h"
#include "wire/ouch_messages.h"

namespace kestrel::bench {

[[nodiscard]] inline ouch::EnterOrder make_enter_order(
    const ScheduledRequest& request, std::uint8_t account_index,
    const ClientOrderId& tag = ouch::kBlankClientOrderId) {
  return {.order_id = request.order_id,
          .side = request.side,
          .quantity = request.quantity,
          .symbol = request.symbol,
          .price = to_underlying(request.price),
          .time_in_force = request.time_in_force,
          .client_order_id = tag,
          .account_index = account_index,
          .requests_commit_time = true};
}

[[nodiscard]] inline ouch::ReplaceOrder make_replace_order(
    const ScheduledRequest& request, std::uint8_t account_index,
    const ClientOrderId& tag = ouch::kBlankClientOrderId) {
  return {.original_order_id = request.original_order_id,
          .order_id = request.order_id,
          .quantity = request.quantity,
          .price = to_underlying(request.price),
          .time_in_force = request.time_in_force,
          .client_order_id = tag,
          .account_index = account_index};
}

}  // namespace kestrel::bench
