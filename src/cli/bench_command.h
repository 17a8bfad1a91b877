#pragma once

#include "cli/command.h"

namespace kestrel {

/// Adds `kestrel bench`.
void add_bench_command(CLI::App& app);

}  // namespace kestrel
