#pragma once

#include <filesystem>
#include <optional>

#include "core/ids.h"
#include "core/result.h"

// A backup's manifest.json has its last sequence and a hash of each file. Backups of version 1 have
// none, so a first line in the backup's config tells them from a copy that lost its manifest. File
// system errors are exceptions.

namespace kestrel {

inline constexpr const char* kManifestName = "manifest.json";

/// Copies the config, with that first line. It precedes the other files, so that no interrupted
/// backup passes as one of version 1.
[[nodiscard]] Result<> write_marked_config(const std::filesystem::path& config_path,
                                           const std::filesystem::path& backup_directory);

/// Describes the files in `backup_directory`.
[[nodiscard]] Result<> write_manifest(const std::filesystem::path& backup_directory,
                                      Sequence last_sequence);

/// Reads every file that the manifest lists, and fails if one differs. Returns the last sequence,
/// or std::nullopt for a backup of version 1.
[[nodiscard]] Result<std::optional<Sequence>> verify_manifest(
    const std::filesystem::path& backup_directory);

/// Returns the backup's config as the cluster had it.
[[nodiscard]] Result<std::string> read_original_config(
    const std::filesystem::path& backup_directory);

}  // namespace kestrel
