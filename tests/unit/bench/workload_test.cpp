#include "bench/workload.h"

#include <gtest/gtest.h>

#include <set>

namespace kestrel::bench {
namespace {

/// An exchange without executions that rejects every replace.
class OpenOrders final : public OrderView {
 public:
  [[nodiscard]] OrderId get_next_order_id(AccountSlot /*slot*/) const override {
    return OrderId{50};
  }
  [[nodiscard]] bool is_order_closed(AccountSlot slot, OrderId order_id) const override {
    return !orders_.contains({slot, order_id});
  }
  [[nodiscard]] std::size_t get_count() const { return orders_.size(); }

  void apply_request(const ScheduledRequest& request) {
    if (request.action == Action::kNew && request.time_in_force == TimeInForce::kDay) {
      EXPECT_TRUE(orders_.emplace(request.account_slot, request.order_id).second);
    } else if (request.action == Action::kCancel) {
      EXPECT_EQ(orders_.erase({request.account_slot, request.order_id}), 1);
    }
  }

 private:
  std::set<std::pair<AccountSlot, OrderId>> orders_;
};

WorkloadConfig make_config(std::string_view name, std::uint64_t seed = 1) {
  return {*find_workload_shape(name), {100'000}, 10s, seed};
}

TEST(AliasTableTest, DrawsInProportionToTheWeights) {
  const std::vector<double> weights{5, 0, 1, 4};
  const AliasTable table{weights};
  Random random{1};
  std::vector<double> counts(weights.size());
  for (int count = 0; count < 100'000; ++count) {
    ++counts[table.draw_index(random)];
  }
  for (std::size_t index = 0; index < weights.size(); ++index) {
    EXPECT_NEAR(counts[index], weights[index] * 10'000, weights[index] * 300) << index;
  }
}

TEST(ArrivalScheduleTest, HasTheMeanRateWithBurstsAndASurge) {
  ArrivalSchedule schedule{{1e6, Surge{2e6, 1s, 2s}}, 0.5, 1};
  Random random{1};
  std::array<double, 3> second_counts{};
  std::array<int, 4'000> window_counts{};  // 250 us each, in the first second.
  for (RunTime time = schedule.draw_next_time(random); time < 3s;
       time = schedule.draw_next_time(random)) {
    ++second_counts[time / 1s];
    if (time < 1s) {
      ++window_counts[time / 250us];
    }
  }
  EXPECT_NEAR(second_counts[0], 500'000, 2'500);
  EXPECT_NEAR(second_counts[1], 1'000'000, 5'000);
  EXPECT_NEAR(second_counts[2], 500'000, 2'500);
  EXPECT_GE(std::ranges::count_if(window_counts, [](int count) { return count > 2 * 125; }), 20);
}

TEST(WorkloadTest, KeepsTheBooksBoundedWhenReplacesAreRejected) {
  const WorkloadConfig config = make_config("standard");
  Workload workload{config, generate_instruments(4, 1), std::vector{0.5, 0.5}, 0};
  OpenOrders orders;
  workload.on_start(orders);
  for (int count = 0; count < 100'000; ++count) {
    const ScheduledRequest request = workload.take_request(orders);
    ASSERT_GE(request.order_id, OrderId{50});
    orders.apply_request(request);
    ASSERT_LE(orders.get_count(), 4 * config.shape.orders_per_book);
  }
  EXPECT_GE(orders.get_count(), 3 * config.shape.orders_per_book);
}

TEST(WorkloadTest, PricesAreValidInANarrowBand) {
  const Instrument instrument{
      .tick_size = Price{100}, .lower_band = Price{950}, .upper_band = Price{1'420}};
  Workload workload{make_config("deep-book"), std::span{&instrument, 1}, std::vector{1.0}, 0};
  std::set<std::uint32_t> prices;
  for (int count = 0; count < 1'000; ++count) {
    prices.insert(to_underlying(workload.take_request(OpenOrders{}).price));
  }
  EXPECT_EQ(prices, (std::set<std::uint32_t>{1'000, 1'200}));
}

TEST(WorkloadShapeTest, HotKeyGetsAThirdAndDependsOnTheSeed) {
  const auto shares = draw_instrument_shares(make_config("hot-instrument"), 600);
  EXPECT_NEAR(std::ranges::max(shares), 1.0 / 3, 1e-9);
  EXPECT_EQ(shares, draw_instrument_shares(make_config("hot-instrument"), 600));
  EXPECT_NE(shares, draw_instrument_shares(make_config("hot-instrument", 2), 600));
}

TEST(WorkloadShapeTest, OnlyInsufficientBalancesLowerTheSkew) {
  const WorkloadConfig config = make_config("hot-account");
  const auto instruments = generate_instruments(8, 1);
  std::vector<Money> balances;
  for (const GenesisAccount& account : generate_accounts(config, 1'000, instruments)) {
    balances.push_back(account.balance);
  }
  EXPECT_NEAR(std::ranges::max(draw_account_shares(config, balances, instruments)), 1.0 / 3, 1e-9);
  std::ranges::fill(balances, Money{1'000'000 * kUnitsPerCurrency});
  EXPECT_LT(std::ranges::max(draw_account_shares(config, balances, instruments)), 0.05);
}

}  // namespace
}  // namespace kestrel::bench
