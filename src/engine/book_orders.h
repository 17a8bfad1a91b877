#pragma once

#include <algorithm>

#include "client/market_book.h"
#include "engine/engine.h"

namespace kestrel {

/// Returns what MarketBook::list_orders must return after all of the engine's messages so far.
[[nodiscard]] inline std::vector<BookOrder> list_book_orders(const Engine& engine) {
  std::vector<BookOrder> orders;
  for (const Order* const order : engine.list_displayed_orders()) {
    orders.push_back({order->order_reference, order->price, order->open_quantity,
                      itch::to_locate(order->instrument_id), is_buy(order->side)});
  }
  std::ranges::sort(orders, {}, &BookOrder::id);
  return orders;
}

}  // namespace kestrel
