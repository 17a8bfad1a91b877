#pragma once

#include <filesystem>
#include <map>
#include <optional>
#include <string>

#include "core/ids.h"
#include "core/result.h"

namespace kestrel {

/// The end of what a standby has reported as synced. A log that ends at a corrupt entry looks like
/// one that a crash has cut, so the standby records this outside the log, before it reports it. The
/// record is absent until the standby has been current once, and never decreases.
struct SyncedPosition {
  std::uint64_t log_index = 0;
  Sequence sequence{};
};

[[nodiscard]] Result<std::optional<SyncedPosition>> read_synced_position(
    const std::filesystem::path& standby_directory);
[[nodiscard]] Result<> write_synced_position(const std::filesystem::path& standby_directory,
                                             SyncedPosition position);

/// The same for the audit record: the highest size that the standby has reported, by file name.
using AuditSizes = std::map<std::string, std::uint64_t>;

[[nodiscard]] Result<AuditSizes> read_synced_audit_sizes(
    const std::filesystem::path& standby_directory);
[[nodiscard]] Result<> write_synced_audit_sizes(const std::filesystem::path& standby_directory,
                                                const AuditSizes& sizes);

}  // namespace kestrel
