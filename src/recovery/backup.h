#pragma once

#include <filesystem>

#include "cluster/local_cluster.h"
#include "core/ids.h"

// A backup is a directory with the cluster's config, keys and genesis, one sequencer replica's
// files in sequencer/, the audit record in audit/, and a manifest.

namespace kestrel {

struct BackupSummary {
  Sequence last_sequence{};
  std::uint8_t next_generation = 0;  // Of a restore.
  std::vector<std::string> warnings;
};

/// Copies from this host, whose nodes may be running, and verifies the copy. `backup_directory`
/// appears only once it is complete and durable.
[[nodiscard]] Result<BackupSummary> create_backup(const LocalCluster& cluster,
                                                  const std::filesystem::path& backup_directory);

/// Verifies the backup, and creates a cluster in `directory` that continues from it, in a
/// generation of at least `min_generation`. It replaces no other cluster's data.
[[nodiscard]] Result<BackupSummary> restore_backup(const std::filesystem::path& backup_directory,
                                                   const std::filesystem::path& directory,
                                                   const LaunchOptions& options,
                                                   unsigned min_generation);

}  // namespace kestrel
