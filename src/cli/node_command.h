#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds one subcommand for each role, which runs a node of that role in the foreground.
void add_node_commands(CLI::App& app);

}  // namespace kestrel
