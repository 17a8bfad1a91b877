#pragma once

#include <filesystem>
#include <optional>

#include "config/deployment.h"
#include "core/reference_data.h"
#include "replication/log_entry.h"
#include "storage/disk.h"

// Inspects the files of a replica that is not running. Nothing here writes.

namespace kestrel {

/// Returns the replica that `directory` belongs to, if it has a readable replica.state.
[[nodiscard]] std::optional<NodeId> find_stored_node_id(const std::filesystem::path& directory);

/// Returns whether the marker is the only proof that the replica has every entry that it has
/// acknowledged, because the data directory has no record of a clean stop.
[[nodiscard]] bool is_marker_needed(const NodeConfig& node);

/// Returns the end of the log on `disk`. Fails if the files belong to another genesis.
[[nodiscard]] Result<LogPosition> read_log_position(DiskReader& disk, const Genesis& genesis);

/// Likewise, but also fails unless the files have every entry that the replica has acknowledged.
[[nodiscard]] Result<LogPosition> read_intact_position(const std::filesystem::path& directory,
                                                       const Genesis& genesis);

}  // namespace kestrel
