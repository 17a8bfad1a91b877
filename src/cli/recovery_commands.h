#pragma once

#include <span>

#include "cli/command.h"

namespace kestrel {

struct RestoreOptions;

void print_warnings(std::span<const std::string> warnings);
/// Tells the operator how a restored or promoted cluster starts.
void print_restored_generation(const std::filesystem::path& directory, unsigned generation);

/// Adds the argument DIR and the options. `options` must outlive parsing.
void add_restore_options(CLI::App& command, RestoreOptions& options);

/// Adds new-generation, backup and restore to `kestrel cluster`.
void add_recovery_commands(CLI::App& parent);

}  // namespace kestrel
