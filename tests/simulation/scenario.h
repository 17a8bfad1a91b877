#pragma once

#include <string>

#include "core/cluster_config.h"
#include "core/reference_data.h"
#include "simulation/random.h"

namespace kestrel::simulation {

/// Every instrument trades in a narrow range around this price, so that orders often match.
inline constexpr std::uint32_t kMidPrice = 2000;
inline constexpr std::uint32_t kTickSize = 100;
inline constexpr Quantity kMaxOrderQuantity = 10;
inline constexpr Password kPassword = *pad_text<Password>("SIMULATED");

/// The configuration, topology and load that a seed selects.
struct Scenario {
  ClusterConfig config;
  Genesis genesis;
  std::size_t gateway_count = 0;
  /// The first logins partition the accounts. The others compete for some of them.
  std::size_t primary_login_count = 0;

  Duration network_delay{};  // One way, without faults.
  Duration network_jitter{};
  double busy_link_probability = 0;  // That a send is deferred, as the driver does to batch.
  Duration disk_delay{};
  std::size_t tcp_window_bytes = 0;

  Duration fault_phase_duration{};
  Duration fault_interval{};
  Duration max_fault_duration{};
  Duration request_interval{};  // Per client.
  Duration admin_interval{};
  std::int64_t typical_balance = 0;  // Covers only a few orders.
  bool may_exceed_failure_model = false;
  std::uint32_t page_size = 0;     // See BookJobs.
  bool has_auctions = false;       // And market halts and price controls.
  int auction_unit_count = 0;      // Of one log entry. See Auctioneer.
  bool has_long_auctions = false;  // They span many entries, and get bursts of controls.
  bool has_breaks = false;
  bool has_engine_sets = false;
};

/// `is_large` selects 100 gateways and 32 engines. `rule_version` is that of the genesis.
Scenario draw_scenario(Random& random, bool is_large,
                       RuleVersion rule_version = kCurrentRuleVersion);

Instrument make_instrument(std::size_t index, std::size_t engine_count);
Credential make_credential(const ClusterConfig& config, std::size_t index,
                           bool cancel_on_disconnect);
std::string format_scenario(const Scenario& scenario);

}  // namespace kestrel::simulation
