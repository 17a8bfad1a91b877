#pragma once

#include <cstdint>
#include <functional>
#include <set>
#include <string>

#include "simulation/simulation.h"

namespace kestrel::simulation {

struct SweepOptions {
  std::uint64_t first_seed = 1;
  std::uint64_t last_seed = 1;  // Inclusive.
  std::size_t job_count = 1;
  std::size_t max_failure_count = 10;  // No further seed starts after this many failures.
  RunOptions run;
  /// Called as soon as a seed fails, on one thread at a time.
  std::function<void(std::uint64_t seed, const std::string& failure)> on_failure;
};

struct SweepResult {
  std::uint64_t seed_count = 0;
  std::set<std::uint64_t> failed_seeds;
  std::uint64_t traffic_digest = 0;  // The sum over all runs.
  Coverage coverage;
};

/// Runs the seeds on `job_count` threads. If one crashes the process, its seed is written to
/// standard error first.
SweepResult run_sweep(const SweepOptions& options);

}  // namespace kestrel::simulation
