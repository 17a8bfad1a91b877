#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string>

#include "simulation/environment.h"

namespace kestrel::simulation {

struct RunOptions {
  bool is_large = false;               // 100 gateways and 32 engines.
  bool is_fix = false;                 // The clients use the FIX adapter.
  bool starts_with_old_rules = false;  // Half of the runs then activate the current ones.
  bool is_tracing = false;             // Logs each event with its simulated time. Not thread-safe.
  std::optional<Check> only_check;
  std::filesystem::path history_directory;  // If set, the history checker records its input there.
};

struct RunResult {
  std::optional<std::string> failure;  // Of the first check that failed.
  std::uint64_t traffic_digest = 0;    // Of every transmitted byte and its time.
  Coverage coverage;
};

/// Runs a whole cluster through a phase with faults and a phase without. The result is a function
/// of the arguments.
RunResult run_simulation(std::uint64_t seed, const RunOptions& options = {});

}  // namespace kestrel::simulation
