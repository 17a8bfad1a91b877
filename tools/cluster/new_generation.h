#pragma once

#include "cluster/local_cluster.h"
#include "cluster/surviving_state.h"

namespace kestrel {

/// Reads `source_directories`, or those of all three sequencer replicas if it is empty. Fails if
/// any node of the cluster is running. Changes nothing.
[[nodiscard]] Result<SurvivingState> plan_generation(
    const LocalCluster& cluster, const Genesis& genesis,
    std::vector<std::filesystem::path> source_directories);

/// Gives this host's sequencer replicas the surviving trade journals, and calls install_generation.
/// The replicas of other hosts copy them once they run.
[[nodiscard]] Result<> start_generation(const LocalCluster& cluster, const SurvivingState& state);

/// Archives the current genesis and this host's data directories, and installs `next_genesis`.
/// Nothing is deleted. If it is interrupted, no node can start until it has been repeated.
[[nodiscard]] Result<> install_generation(const LocalCluster& cluster, const Genesis& next_genesis);

/// Returns `path` with the suffix ".generation-N".
[[nodiscard]] std::filesystem::path get_archive_path(const std::filesystem::path& path,
                                                     unsigned generation);

}  // namespace kestrel
