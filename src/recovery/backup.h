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

struct RestoreOptions {
  std::filesystem::path directory;  // Of the cluster to create.
  LaunchOptions launch;
  unsigned min_generation = 0;
  std::vector<std::string> host_entries;  // If not empty, the argument of replace_hosts.
};

/// Verifies the backup, and creates a cluster that continues from it, with a market halt. It
/// replaces no other cluster's data.
[[nodiscard]] Result<BackupSummary> restore_backup(const std::filesystem::path& backup_directory,
                                                   const RestoreOptions& options);

}  // namespace kestrel
