#pragma once

#include <filesystem>

#include "cluster/local_cluster.h"
#include "core/ids.h"

// A backup is a directory with the cluster's config, keys and genesis, one sequencer replica's
// files in sequencer/, and the audit record in audit/.

namespace kestrel {

/// Copies from this host, whose nodes may be running, and verifies the copy. Returns the last
/// sequence that it holds. `backup_directory` appears only once it is complete and durable.
[[nodiscard]] Result<Sequence> create_backup(const LocalCluster& cluster,
                                             const std::filesystem::path& backup_directory);

/// Creates a cluster in `directory` whose next generation continues from the backup. Returns the
/// last sequence that it keeps.
[[nodiscard]] Result<Sequence> restore_backup(const std::filesystem::path& backup_directory,
                                              const std::filesystem::path& directory,
                                              const LaunchOptions& options);

}  // namespace kestrel
