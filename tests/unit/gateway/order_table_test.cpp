#include "gateway/orders/order_table.h"

#include <gtest/gtest.h>

#include <random>
#include <set>

namespace kestrel::gateway {
namespace {

TEST(OrderTableTest, MatchesASetOnBothSidesOfThePrimarySize) {
  OrderPool pool;
  OrderTable table{pool};
  std::set<OrderId> expected_ids;
  std::mt19937 random{1};
  for (int step = 0; step < 40'000; ++step) {
    const auto id = static_cast<OrderId>(1 + random() % (3 * OrderTable::kMaxPrimarySize));
    const bool is_new = expected_ids.insert(id).second;
    ASSERT_EQ(table.find(id) == nullptr, is_new);
    if (is_new) {
      table.insert({.id = id});
    } else {
      table.erase(id);
      expected_ids.erase(id);
    }
    ASSERT_EQ(table.size(), expected_ids.size());
  }
  EXPECT_GT(table.size(), OrderTable::kMaxPrimarySize);
  std::set<OrderId> ids;
  table.visit_entries([&](const Order& order) { ids.insert(order.id); });
  EXPECT_EQ(ids, expected_ids);
}

TEST(OrderTableTest, AccountsReuseTheMemoryOfErasedOrdersAndOfClosedAccounts) {
  OrderPool pool;
  std::set<const Order*> addresses;
  constexpr std::uint32_t kOpenCount = 20;
  for (int account_index = 0; account_index < 100; ++account_index) {
    OrderTable table{pool};
    for (std::uint32_t id = 1; id <= 100; ++id) {
      if (id > kOpenCount) {
        table.erase(OrderId{id - kOpenCount});
      }
      table.insert({.id = OrderId{id}});
      addresses.insert(table.find(OrderId{id}));
    }
    EXPECT_EQ(table.find(OrderId{}), nullptr);
  }
  EXPECT_EQ(addresses.size(), kOpenCount);
}

}  // namespace
}  // namespace kestrel::gateway
