#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "config/deployment.h"

// Converts data of format 1, which no role reads. One replica cannot know which of its entries are
// committed, so a group's three directories are converted together. See src/storage/README.md.

namespace kestrel::migrate {

/// The data directory of each replica, or a copy of it.
using ReplicaDirectories = std::map<NodeId, std::filesystem::path>;

/// Fails, with the remedy, unless a replica can start on `directory`.
[[nodiscard]] Result<> check_is_migrated(const std::filesystem::path& directory);

/// Migrates each group of which one of `directories` needs it, and resumes an interrupted
/// migration. Fails if such a group has a replica without an entry, a running replica, or possibly
/// lost entries. Returns what to tell the operator. File system errors are exceptions.
[[nodiscard]] Result<std::vector<std::string>> migrate_groups(
    const Deployment& deployment, const ReplicaDirectories& directories);

/// Converts the ledger checkpoints in an account service's `directory`, which needs no peer.
[[nodiscard]] Result<> migrate_ledgers(const std::filesystem::path& directory);

}  // namespace kestrel::migrate
