#pragma once

#include <filesystem>
#include <span>

#include "cli/command.h"
#include "cluster/local_cluster.h"

namespace kestrel {

/// Migrates this host's replica directories from format 1, with `sources` as those of other hosts.
/// Returns whether any needed it.
[[nodiscard]] Result<bool> migrate_cluster(const LocalCluster& cluster,
                                           std::span<const std::filesystem::path> sources = {});

void add_migrate_command(CLI::App& app);

}  // namespace kestrel
