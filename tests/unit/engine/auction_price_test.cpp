#include "engine/auction_price.h"

#include <gtest/gtest.h>

#include <random>

#include "support/naive_auction.h"

namespace kestrel {
namespace {

using Orders = std::vector<NaiveAuction::Order>;

constexpr std::int64_t kLowerBand = 90;
constexpr std::int64_t kUpperBand = 110;

NaiveAuction::Order make_buy(std::int64_t quantity, std::int64_t limit) {
  return {true, limit == 0, limit, kUpperBand, quantity};
}

/// A `limit` of 0 makes a market order.
NaiveAuction::Order make_sell(std::int64_t quantity, std::int64_t limit,
                              std::int64_t reserve_price = kUpperBand) {
  return {false, limit == 0, limit, reserve_price, quantity};
}

/// Spreads `orders` over two depths.
CrossPlan plan_orders(const Orders& orders, std::uint32_t reference_price,
                      std::uint32_t tick_size = 1) {
  std::array<AuctionDepth, 2> depths;
  for (std::size_t index = 0; const NaiveAuction::Order& order : orders) {
    const Price limit =
        order.is_buy && order.is_market ? kMarketBuyLimit : static_cast<Price>(order.limit);
    const auto reserve_price = static_cast<Price>(order.is_buy ? 0 : order.reserve_price);
    depths[index++ % 2].sides[order.is_buy][{limit, reserve_price}] += order.quantity;
  }
  const std::array<const AuctionDepth*, 2> pointers{&depths.front(), &depths.back()};
  CrossPlanner planner{
      pointers, {{Price{kLowerBand}, Price{kUpperBand}}, Price{tick_size}, Price{reference_price}}};
  while (!planner.advance_plan(1)) {
  }
  return planner.get_plan();
}

TEST(AuctionPriceTest, EachRuleBreaksTheTiesOfThePreviousOne) {
  struct Case {
    const char* rule;
    Orders orders;
    std::uint32_t expected_price;
    std::uint64_t expected_quantity;
  };
  for (const Case& test_case : std::vector<Case>{
           {"most quantity", {make_buy(5, 103), make_sell(2, 95), make_sell(3, 103)}, 103, 5},
           {"least imbalance", {make_buy(5, 104), make_buy(3, 103), make_sell(5, 95)}, 104, 5},
           {"surplus of buys", {make_buy(6, 104), make_sell(5, 95)}, 104, 5},
           {"surplus of sells", {make_buy(5, 104), make_sell(6, 95)}, 95, 5},
           {"reference price", {make_buy(5, 104), make_sell(5, 95)}, 100, 5},
           {"nearest to the reference price", {make_buy(5, 104), make_sell(5, 102)}, 102, 5},
           {"surplus of market orders", {make_buy(9, 0), make_sell(5, 0)}, 100, 5},
           {"uncovered sell", {make_buy(9, 104), make_sell(5, 95, 95), make_sell(2, 96)}, 104, 2},
           {"no overlap", {make_buy(5, 99), make_sell(5, 100)}, 0, 0}}) {
    const CrossPlan plan = plan_orders(test_case.orders, 100);
    EXPECT_EQ(plan.price, Price{test_case.expected_price}) << test_case.rule;
    EXPECT_EQ(plan.quantity, test_case.expected_quantity) << test_case.rule;
  }
}

Orders draw_orders(std::mt19937& random, std::int64_t tick_size) {
  const auto draw_price = [&] {
    return kLowerBand + tick_size * static_cast<std::int64_t>(
                                        random() % ((kUpperBand - kLowerBand) / tick_size + 1));
  };
  Orders orders(random() % 12);
  for (NaiveAuction::Order& order : orders) {
    const auto quantity = static_cast<std::int64_t>(1 + random() % 4);
    const std::int64_t limit = random() % 8 == 0 ? 0 : draw_price();
    const std::int64_t reserve_price =
        limit == 0 || random() % 2 == 0 ? kUpperBand : std::max(limit, draw_price());
    order =
        random() % 2 == 0 ? make_buy(quantity, limit) : make_sell(quantity, limit, reserve_price);
  }
  return orders;
}

TEST(AuctionPriceTest, RandomBooksEqualTheNaiveAuctionAndEndUncrossed) {
  std::mt19937 random{1};
  int canceled_count = 0;
  for (int round = 0; round < 50'000; ++round) {
    SCOPED_TRACE(round);
    const std::uint32_t tick_size = std::array{1, 2, 5}[random() % 3];
    const auto reference_price = static_cast<std::uint32_t>(kLowerBand + random() % 21);
    NaiveAuction auction{draw_orders(random, tick_size), kLowerBand, kUpperBand, tick_size,
                         reference_price};
    const CrossPlan plan = plan_orders(auction.orders, reference_price, tick_size);
    auction.run_auction();
    ASSERT_EQ(plan.quantity, auction.quantity);
    ASSERT_TRUE(plan.quantity == 0 || to_underlying(plan.price) == auction.price);

    std::int64_t best_bid = 0;
    std::int64_t best_offer = INT64_MAX;
    for (const NaiveAuction::Order& order : auction.orders) {
      ASSERT_EQ(order.is_canceled,
                !order.is_buy && order.reserve_price < to_underlying(plan.price));
      canceled_count += order.is_canceled ? 1 : 0;
      if (!order.is_canceled && !order.is_market && order.executed_quantity < order.quantity) {
        best_bid = order.is_buy ? std::max(best_bid, order.limit) : best_bid;
        best_offer = order.is_buy ? best_offer : std::min(best_offer, order.limit);
      }
    }
    ASSERT_LT(best_bid, best_offer);
  }
  EXPECT_GT(canceled_count, 1000);
}

}  // namespace
}  // namespace kestrel
