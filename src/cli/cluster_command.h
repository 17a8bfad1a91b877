#pragma once

#include "cli/command.h"
#include "cluster/cluster_options.h"
#include "cluster/local_cluster.h"

namespace kestrel {

using ClusterAction = std::function<Result<>(const LocalCluster&)>;

/// Adds a subcommand that runs `action` on an existing cluster directory.
CLI::App& add_control_command(CLI::App& parent, const std::string& name,
                              const std::string& description, ClusterAction action);

/// Calls save_applied_config, and prints its error as a warning.
void record_applied_config(const LocalCluster& cluster);

/// Adds `kestrel cluster` and its subcommands.
void add_cluster_command(CLI::App& app);

/// Adds --profile and its overrides to `command`. `options` must outlive parsing.
void add_cluster_options(CLI::App& command, ClusterOptions& options);

}  // namespace kestrel
