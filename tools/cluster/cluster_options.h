#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "core/reference_data.h"

namespace kestrel {

/// Above this many orders a second, two CPUs cannot run the standbys, nor one the sequencer's
/// replicas. See journal/capacity.md.
inline constexpr double kMaxNormalRate = 4e6;

/// A profile and the overrides of it. An empty member keeps the profile's value.
struct ClusterOptions {
  std::string profile = "small";
  std::optional<std::size_t> gateway_count;
  std::optional<std::size_t> engine_count;
  std::optional<std::size_t> account_service_count;
  std::optional<std::size_t> admin_count;
  std::optional<std::size_t> account_count;
  std::optional<std::size_t> instrument_count;
  std::vector<std::string> hosts;  // Each is an entry for add_host.
  std::optional<std::uint16_t> base_port;
  /// Without `hosts`: uses a random address in 127.0.0.0/8 instead of 127.0.0.1, so that ports
  /// cannot collide with those of another cluster.
  bool use_random_loopback = false;
  /// Config assignments, applied in order: "transport=shm", "gateway.gap_timeout=1s".
  std::vector<std::string> settings;
  std::filesystem::path accounts_path;
  std::filesystem::path instruments_path;
  /// For callers that generate their own reference data.
  std::vector<GenesisAccount> accounts;
  std::vector<Instrument> instruments;
  bool has_ring_clients = false;    // Clients use shared memory, which changes the best layout.
  double expected_rate = 0;         // Orders a second; 0 if unknown.
  bool is_benchmark = false;        // Then the accounts of `accounts_path` are test data too.
  bool has_deferred_check = false;  // The bench's checker needs no CPU during the load.

  /// Returns whether no checker needs CPUs during the load. They then go to more engines, each with
  /// a shorter backlog after a stall. See journal/backlog-cost.md.
  [[nodiscard]] bool has_spare_engine_cpus() const {
    return has_ring_clients && (!is_benchmark || has_deferred_check) && !is_high_rate();
  }
  [[nodiscard]] bool is_high_rate() const {
    return has_ring_clients && expected_rate > kMaxNormalRate;
  }
  /// Only test accounts get broker logins, each of which spans unrelated accounts.
  [[nodiscard]] bool has_test_accounts() const { return is_benchmark || accounts_path.empty(); }
};

}  // namespace kestrel
