#include "core/probing_table.h"

#include <gtest/gtest.h>

#include <map>
#include <random>

#include "core/ids.h"
#include "core/money.h"

namespace kestrel {
namespace {

struct Order {
  OrderId id{};
  Quantity open_quantity = 0;
};

TEST(ProbingTableTest, MatchesOrderedMapWhileGrowingAndShrinking) {
  ProbingTable<Order> table;
  std::map<OrderId, Quantity> expected;
  std::mt19937 random{1};
  for (const unsigned insert_percent : {100, 0, 50, 1}) {
    for (Quantity step = 0; step < 30'000; ++step) {
      const auto order_id = static_cast<OrderId>(1 + random() % 4000 * 987);
      const Order* const order = table.find(order_id);
      ASSERT_EQ(order != nullptr, expected.contains(order_id)) << step;
      if (order != nullptr) {
        ASSERT_EQ(order->open_quantity, expected.extract(order_id).mapped());
        table.erase(order_id);
      } else if (random() % 100 < insert_percent) {
        table.insert({.id = order_id, .open_quantity = step});
        expected.emplace(order_id, step);
      }
    }
    std::map<OrderId, Quantity> visited;
    table.visit_entries(
        [&](const Order& order) { visited.emplace(order.id, order.open_quantity); });
    EXPECT_EQ(visited, expected);
    EXPECT_EQ(table.size(), expected.size());
    EXPECT_EQ(table.find(OrderId{}), nullptr);
  }
}

}  // namespace
}  // namespace kestrel
