// The feedback loop of a starved host: logins delay the gateways, whose silence causes logins.

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "simulation/simulated_cluster.h"

namespace kestrel::simulation {
namespace {

constexpr Duration kBurstDuration = 500ms;

/// Gateways that share a CPU, on which each burst of logins takes longer than `silence_timeout`.
class StarvedGateways {
 public:
  explicit StarvedGateways(SimulatedCluster& cluster) : scheduler_{cluster.environment.scheduler} {
    for (Host& host : cluster.hosts) {
      if (host.get_node_id().role == Role::kGateway) {
        hosts_.push_back(&host);
      }
    }
  }

  /// Returns the number of bursts.
  int run_for(Duration duration) {
    int burst_count = 0;
    for (const Duration end_time = scheduler_.get_time() + duration;
         scheduler_.get_time() < end_time;) {
      scheduler_.run_for(20ms);
      if (std::exchange(takeover_count_, count_takeovers()) != count_takeovers()) {
        ++burst_count;
        set_paused(true);
        scheduler_.run_for(kBurstDuration);
        set_paused(false);
      }
    }
    return burst_count;
  }

 private:
  [[nodiscard]] std::uint64_t count_takeovers() const {
    std::uint64_t count = 0;
    for (const Host* host : hosts_) {
      count += host->get_metric_value("gateway_takeovers_total");
    }
    return count;
  }

  void set_paused(bool is_paused) {
    for (Host* host : hosts_) {
      host->get_poller().set_paused(is_paused);
    }
  }

  Scheduler& scheduler_;
  std::vector<Host*> hosts_;
  std::uint64_t takeover_count_ = 0;
};

TEST(FailoverStormTest, EndsAlthoughEachBurstOfLoginsSilencesTheGateways) {
  spdlog::set_level(spdlog::level::off);
  for (std::uint64_t seed = 1; seed <= 12; ++seed) {
    Environment environment{seed, /*is_large=*/false, std::nullopt};
    if (environment.scenario.config.channel.timeout <= kBurstDuration) {
      continue;  // The engines would then end the sessions, whatever their clients do.
    }
    SimulatedCluster cluster{environment};
    StarvedGateways gateways{cluster};
    EXPECT_GT(gateways.run_for(8s), 0) << "seed " << seed;
    EXPECT_EQ(gateways.run_for(4s), 0) << "seed " << seed;
    EXPECT_TRUE(std::ranges::all_of(cluster.primary_clients, &TradingClient::is_ready));
  }
}

}  // namespace
}  // namespace kestrel::simulation
