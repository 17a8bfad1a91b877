#pragma once

#include <filesystem>
#include <optional>

#include "config/deployment.h"
#include "core/reference_data.h"
#include "replication/messages.h"
#include "storage/disk.h"

// Inspects the files of a replica. Nothing here writes.

namespace kestrel {

/// Returns the replica that `directory` belongs to, if it has a readable replica.state.
[[nodiscard]] std::optional<NodeId> find_stored_node_id(const std::filesystem::path& directory);

/// Unless it is kUnneeded or kStored, a marker may have the only copy of acknowledged entries.
enum class MarkerStatus : std::uint8_t {
  kUnneeded,          // It is missing, or is no voter's.
  kStored,            // A clean stop has superseded it.
  kUnstored,          // It continues the data directory, so a start and a clean stop store it.
  kDirectoryMissing,  // The data directory has no replica.state.
  kForeign,           // It continues another data directory, so no start with this one stores it.
};

/// Accepts a `node` of any role.
[[nodiscard]] MarkerStatus read_marker_status(const NodeConfig& node);

/// Returns the end of the log on `disk`. Fails if the files belong to another genesis.
[[nodiscard]] Result<LogPosition> read_log_position(DiskReader& disk, const Genesis& genesis);

/// Likewise, but also fails unless the files have every entry that the replica has acknowledged.
[[nodiscard]] Result<LogPosition> read_intact_position(const std::filesystem::path& directory,
                                                       const Genesis& genesis);

/// Returns the integrity, the views and the last position of the local replica `node`, which may be
/// running. It is kIntact if it has a current marker; its files can end before that position.
[[nodiscard]] replication::Status read_stored_status(const NodeConfig& node,
                                                     const Genesis& genesis);

}  // namespace kestrel
