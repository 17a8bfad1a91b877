#pragma once

#include "recovery/backup.h"
#include "recovery/journal_carryover.h"

namespace kestrel {

/// An empty file that tells a standby's directory from a backup of version 1.
inline constexpr const char* kStandbyMarkName = "standby";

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

// A promotion shares the following steps. Their `source` is a backup or a standby's directory.

/// As create_directory_with, but fails if `directory` has any file.
[[nodiscard]] Result<BackupSummary> create_cluster_directory(
    const std::filesystem::path& directory,
    const std::function<Result<BackupSummary>()>& fill_directory);

struct RestorePlan {
  LocalCluster cluster;
  Genesis genesis;  // Of the source.
  SurvivingState state;
};

/// `directory` has the new cluster's config. Changes nothing.
[[nodiscard]] Result<RestorePlan> plan_restore(const std::filesystem::path& source,
                                               const std::filesystem::path& directory,
                                               const LaunchOptions& options,
                                               unsigned min_generation);

struct StagedRestore {
  BackupSummary summary;
  std::filesystem::path journal_directory;  // See stage_generation.
};

/// Writes everything but the genesis, without which no node starts.
[[nodiscard]] Result<StagedRestore> stage_restore(const RestorePlan& plan,
                                                  const std::filesystem::path& source,
                                                  const std::filesystem::path& audit_directory,
                                                  JournalTransfer transfer,
                                                  std::span<const SequenceRange> lost_ranges = {});
[[nodiscard]] Result<> install_restore(const RestorePlan& plan);

}  // namespace kestrel
