#pragma once

#include <filesystem>
#include <map>

#include "cluster/local_cluster.h"
#include "recovery/surviving_state.h"
#include "wire/stream_messages.h"

// A backup is a directory with the cluster's config, keys, TLS files and genesis, one sequencer
// replica's files in sequencer/, the audit record in audit/, and a manifest.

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

// A restore shares the following steps.

/// Does nothing without that file, which operators may delete once its passwords are distributed.
void copy_credentials(const std::filesystem::path& source,
                      const std::filesystem::path& destination);

/// Returns the path of each TLS file that the config names, by the file's name in a backup.
[[nodiscard]] std::map<std::string, std::filesystem::path> list_tls_files(
    const Deployment& deployment);

[[nodiscard]] BackupSummary make_summary(const SurvivingState& state,
                                         std::span<const SequenceRange> lost_ranges);

/// Calls `fill_directory` on `directory`. If that fails, removes the directory if it is new, and
/// otherwise the files that would make it a cluster directory.
[[nodiscard]] Result<BackupSummary> create_directory_with(
    const std::filesystem::path& directory,
    const std::function<Result<BackupSummary>()>& fill_directory);

}  // namespace kestrel
