#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds the subcommands of `kestrel cluster` that change an existing cluster.
void add_operation_commands(CLI::App& parent);

}  // namespace kestrel
