#pragma once

#include <filesystem>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "recovery/surviving_state.h"

namespace kestrel {

/// The executions that engines made and the surviving stream lacks.
struct VoidedExecutions {
  std::string csv;                     // Both sides of each, in the columns of the trade export.
  std::vector<std::string> summaries;  // One sentence for each engine, and for each crash.
};

using EngineDirectories = std::multimap<EngineId, std::filesystem::path>;

/// Replays the logs of each engine among `directories`, whose replicas are stopped.
/// Writes nothing. An engine that cannot be read does not block a new generation: its summary says
/// what is unknown.
[[nodiscard]] VoidedExecutions find_voided_executions(const ClusterConfig& config,
                                                      const Genesis& genesis,
                                                      const SurvivingState& state,
                                                      const EngineDirectories& directories);

/// Returns a sentence for each engine with its last match in `state`. It needs no engine's log.
[[nodiscard]] std::vector<std::string> describe_surviving_matches(const ClusterConfig& config,
                                                                  const Genesis& genesis,
                                                                  const SurvivingState& state);

/// One engine's matches since the start of a generation.
struct MatchRange {
  MatchNumber after{};
  MatchNumber last{};
};

/// Replays an engine replica's log in `directory`, at most through `last_index`. Returns its
/// matches, unless it has none or the sequencer has confirmed them all. Fails if an entry
/// crashes the engine.
[[nodiscard]] Result<std::optional<MatchRange>> find_unconfirmed_matches(
    const ClusterConfig& config, const Genesis& genesis, const std::filesystem::path& directory,
    EngineId engine_id, std::uint64_t last_index);

/// Returns how many of `matches` are not in `state`.
[[nodiscard]] Result<std::uint64_t> count_unsequenced_matches(const Genesis& genesis,
                                                              const SurvivingState& state,
                                                              MatchRange matches);

}  // namespace kestrel
