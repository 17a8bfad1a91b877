// Disks that are slow for longer than any timeout, which the random faults never are.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/liveness.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kSyncInterval = 6s;

std::uint64_t sum_metric(const SimulatedCluster& cluster, const std::string& name) {
  std::uint64_t sum = 0;
  for (const Host& host : cluster.hosts) {
    sum += host.has_metric(name) ? host.get_metric_value(name) : 0;
  }
  return sum;
}

std::size_t count_orders(const GroundTruth& truth) {
  std::size_t count = 0;
  for (const auto& [account_id, account] : truth.accounts) {
    count += account.orders.size();
  }
  return count;
}

/// After a second, the kill has applied or trading has stopped.
void check_kill(SimulatedCluster& cluster) {
  Scheduler& scheduler = cluster.environment.scheduler;
  const auto& [account_id, account] =
      cluster.environment.random.draw_element(cluster.truth.accounts);
  cluster.admin.submit_request(
      {.event = {.account_id = account_id, .type = EventType::kAccountKilled}});
  scheduler.run_for(1s);
  const std::size_t own_order_count = account.orders.size();
  const std::size_t order_count = count_orders(cluster.truth);
  for (int count = 0; count < 600 && !account.get_ledger().is_killed; ++count) {
    ASSERT_EQ(count_orders(cluster.truth), order_count);
    scheduler.run_for(10ms);
  }
  scheduler.run_for(kSyncInterval);
  EXPECT_EQ(account.orders.size(), own_order_count);
}

TEST(SlowDiskTest, CausesNoElectionOrClosedChannelAndDelaysNoKill) {
  spdlog::set_level(spdlog::level::off);
  std::uint64_t stall_count = 0;
  for (std::uint64_t seed = 1, run_count = 0; run_count < 3 || stall_count == 0; ++seed) {
    ASSERT_LT(run_count, 20U) << "no run has filled a log";
    Environment environment{seed, /*is_large=*/false, std::nullopt};
    if (environment.scenario.config.replication.durability != Durability::kReplicated ||
        environment.scenario.request_interval > 2ms) {
      continue;
    }
    SCOPED_TRACE(fmt::format("seed {}", seed));
    ++run_count;
    SimulatedCluster cluster{environment};
    environment.scheduler.run_for(1s);
    std::deque<OrderGenerator> generators;
    for (TradingClient& client : cluster.primary_clients) {
      generators.emplace_back(cluster.truth, client, 45s);
    }
    const std::uint64_t view_count = sum_metric(cluster, "replication_view_changes_total");
    for (Host& host : cluster.hosts) {
      host.set_slow_disk_interval(kSyncInterval);
    }
    const std::size_t initial_order_count = count_orders(cluster.truth);
    environment.scheduler.run_for(30s);
    EXPECT_GT(count_orders(cluster.truth), initial_order_count);
    check_kill(cluster);
    environment.scheduler.run_for(2 * kSyncInterval);
    EXPECT_EQ(sum_metric(cluster, "replication_view_changes_total"), view_count);
    EXPECT_EQ(sum_metric(cluster, "channel_sessions_closed_total"), 0U);
    stall_count += sum_metric(cluster, "replication_append_stalls_total");
    for (Host& host : cluster.hosts) {
      host.set_slow_disk_interval({});
    }
    Administrator administrator{cluster.truth, cluster.admin, {}};
    EXPECT_TRUE(check_liveness(cluster, administrator, /*has_permanent_fault=*/false));
  }
}

}  // namespace
}  // namespace kestrel::simulation
