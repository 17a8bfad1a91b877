#pragma once

#include <string>
#include <vector>

#include "bench/fault_catalog.h"
#include "bench/load_generator.h"
#include "cluster/local_cluster.h"

namespace kestrel::bench {

using FaultRound = std::vector<Fault>;  // Injected concurrently.

/// Each of `names` is "random", or fault names joined by '+'.
[[nodiscard]] Result<std::vector<FaultRound>> plan_faults(std::span<const std::string> names,
                                                          std::uint64_t seed);

struct FaultOutcome {
  std::string_view name;
  RunTime start_time{};  // Both times are those of the fault's round.
  RunTime end_time{};
  std::vector<std::string> evidence;
  std::vector<std::string> errors;
  std::vector<std::string> violations;  // Broken promises that only the fault could observe.
  bool is_recovered = false;            // Every node became healthy and every account ready.

  [[nodiscard]] bool has_fired() const { return errors.empty() && !evidence.empty(); }
};

/// Starts each round after the cluster has recovered from the previous one.
[[nodiscard]] std::vector<FaultOutcome> run_faults(std::span<const FaultRound> rounds,
                                                   const LocalCluster& cluster, LoadGenerator& load,
                                                   std::uint64_t seed);

}  // namespace kestrel::bench
