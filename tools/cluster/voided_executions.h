#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "cluster/surviving_state.h"

namespace kestrel {

/// The executions that engines made and the surviving stream lacks.
struct VoidedExecutions {
  std::string csv;                     // Both sides of each, in the columns of the trade export.
  std::vector<std::string> summaries;  // One sentence for each engine.
};

using EngineDirectories = std::multimap<EngineId, std::filesystem::path>;

/// Replays the most recent log of each engine among `directories`, whose replicas are stopped.
/// Writes nothing. An engine that cannot be read does not block a new generation: its summary says
/// what is unknown.
[[nodiscard]] VoidedExecutions find_voided_executions(const ClusterConfig& config,
                                                      const Genesis& genesis,
                                                      const SurvivingState& state,
                                                      const EngineDirectories& directories);

/// Likewise, but returns how many matches of `engine_id` are not in `state`, which must have all
/// that the sequencer has confirmed.
[[nodiscard]] Result<std::uint64_t> count_unsequenced_matches(const ClusterConfig& config,
                                                              const Genesis& genesis,
                                                              const SurvivingState& state,
                                                              const EngineDirectories& directories,
                                                              EngineId engine_id);

}  // namespace kestrel
