#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds `kestrel journal summary|log|trades`.
void add_journal_command(CLI::App& app);

}  // namespace kestrel
