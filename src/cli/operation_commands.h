#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds add-gateway, move, reload, drain, restart and new-generation to `kestrel cluster`.
void add_operation_commands(CLI::App& parent);

}  // namespace kestrel
