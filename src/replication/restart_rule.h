#pragma once

#include <array>

#include "core/result.h"
#include "replication/messages.h"

namespace kestrel::replication {

/// Indexed by replica index.
using GroupStatus = std::array<Status, kReplicaCount>;

/// Decides whether a group without two intact replicas may continue from its most recent log.
/// Succeeds only if that log holds every committed entry, given any number of power losses and at
/// most one old, empty or corrupt disk. The error names the entries that may be lost.
[[nodiscard]] Result<> check_group_restart(const GroupStatus& statuses);

/// Returns a description such as "empty" for log messages.
[[nodiscard]] const char* describe_integrity(Integrity integrity);

}  // namespace kestrel::replication
