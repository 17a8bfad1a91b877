#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds `verify DIR...`, which checks recorded histories against the promises.
void add_verify_command(CLI::App& app);

}  // namespace kestrel
