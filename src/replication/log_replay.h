#pragma once

#include <functional>

#include "replication/log_entry.h"
#include "storage/disk.h"

// For tools that rebuild the state of a stopped replica. They use its newest intact checkpoint and
// every entry that follows it without a hole, committed or not. A failed read of the log is an
// error, and never its end.

namespace kestrel {

[[nodiscard]] Result<LogCursor> find_last_stored_cursor(DiskReader& disk);
[[nodiscard]] Result<LogPosition> find_last_stored_position(DiskReader& disk);
/// Returns the lowest `max_checkpoint_index` with which a replay still reaches that position.
[[nodiscard]] Result<std::uint64_t> find_oldest_replay_index(DiskReader& disk);

/// Applies all of `entry`, which lies between `previous` and `cursor`.
[[nodiscard]] Result<> replay_entry(StateMachine& state_machine, const LogCursor& previous,
                                    const LogCursor& cursor, const StoredEntry& entry);

/// Returns the position of `state_machine`, which has no unfinished command. If `should_apply` is
/// set, the replay ends before the first index that it refuses.
[[nodiscard]] Result<LogCursor> replay_stored_log(
    DiskReader& disk, StateMachine& state_machine,
    const std::function<bool(std::uint64_t)>& should_apply = {},
    std::uint64_t max_checkpoint_index = UINT64_MAX);

}  // namespace kestrel
