#pragma once

#include "cli/command.h"

namespace kestrel {

class NodeRuntime;
struct NodeOptions;

/// Adds the subcommand of `defaults.role`, which opens the runtime and calls `run_node`.
void add_node_command(CLI::App& app, const NodeOptions& defaults,
                      const std::function<Result<>(NodeRuntime&)>& run_node);

/// Adds one subcommand for each role, which runs a node of that role in the foreground.
void add_node_commands(CLI::App& app);

}  // namespace kestrel
