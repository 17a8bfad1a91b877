#include "gateway/order_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

namespace kestrel::gateway {
namespace {

TEST(OrderTableTest, MatchesOrderedMapWhileGrowingAndShrinking) {
  OrderTable table;
  std::map<OrderId, Quantity> expected;
  std::mt19937 random{1};
  for (const unsigned insert_percent : {100, 0, 50, 1}) {
    for (Quantity step = 0; step < 30'000; ++step) {
      const auto order_id = static_cast<OrderId>(1 + random() % 4000 * 987);
      const Order* const order = table.find_order(order_id);
      ASSERT_EQ(order != nullptr, expected.contains(order_id)) << step;
      if (order != nullptr) {
        ASSERT_EQ(order->open_quantity, expected.extract(order_id).mapped());
        table.erase_order(order_id);
      } else if (random() % 100 < insert_percent) {
        table.insert_order({.id = order_id, .open_quantity = step});
        expected.emplace(order_id, step);
      }
    }
    std::map<OrderId, Quantity> visited;
    table.visit_orders([&](const Order& order) { visited.emplace(order.id, order.open_quantity); });
    EXPECT_EQ(visited, expected);
    EXPECT_EQ(table.get_order_count(), expected.size());
    EXPECT_EQ(table.find_order(OrderId{}), nullptr);
  }
}

}  // namespace
}  // namespace kestrel::gateway
