#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds `kestrel standby` and its subcommands.
void add_standby_command(CLI::App& app);

}  // namespace kestrel
