#pragma once

#include <filesystem>

#include "cluster/surviving_state.h"

namespace kestrel {

/// Fills the new `directory` with the trade journals of all generations that precede
/// `state.next_genesis`, through their surviving sequences. Closed files come from the source at
/// `source_index` if it has them, so that replicas do not all inherit one disk's damage.
[[nodiscard]] Result<> carry_over_journals(const ClusterConfig& config, const SurvivingState& state,
                                           std::size_t source_index,
                                           const std::filesystem::path& directory);

}  // namespace kestrel
