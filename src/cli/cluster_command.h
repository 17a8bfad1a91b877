#pragma once

#include "cli/command.h"
#include "cluster/cluster_options.h"

namespace kestrel {

/// Adds `kestrel cluster init|up|status|down`.
void add_cluster_command(CLI::App& app);

/// Adds --profile and its overrides to `command`. `options` must outlive parsing.
void add_cluster_options(CLI::App& command, ClusterOptions& options);

}  // namespace kestrel
