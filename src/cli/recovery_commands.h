#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds new-generation, backup and restore to `kestrel cluster`.
void add_recovery_commands(CLI::App& parent);

}  // namespace kestrel
