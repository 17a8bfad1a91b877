#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds `kestrel doctor`.
void add_doctor_command(CLI::App& app);

}  // namespace kestrel
