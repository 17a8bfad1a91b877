#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds a subcommand for each endpoint of the admin API, and `kestrel console`.
void add_admin_commands(CLI::App& app);

}  // namespace kestrel
