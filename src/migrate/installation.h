#pragma once

#include <filesystem>
#include <span>

#include "core/result.h"

// Replaces the files of a group's data directories, in all of them or in none. A directory may be a
// mount point, so everything happens inside it, in a subdirectory whose name shows the progress:
//
// 1. `migration.new` is being filled. An interrupted migration discards it.
// 2. `migration.verified`: every directory of the group has its new files. The old ones move to
//    `format-1`.
// 3. `migration.installing`: the new files move to the data directory.
//
// File system errors are exceptions.

namespace kestrel::migrate {

inline constexpr const char* kOriginalsName = "format-1";

/// Returns whether `directory` is in step 2 or 3, so that no replica may start on it.
[[nodiscard]] bool is_being_installed(const std::filesystem::path& directory);

/// Returns the empty subdirectory of step 1.
[[nodiscard]] Result<std::filesystem::path> create_staging_directory(
    const std::filesystem::path& directory);

/// Runs or resumes steps 2 and 3 in those of a group's `directories` that are staged. Requires that
/// step 1 is complete in all of them. Fails if a replica has run since that step.
[[nodiscard]] Result<> install_staged_files(std::span<const std::filesystem::path> directories);

}  // namespace kestrel::migrate
