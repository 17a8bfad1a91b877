#pragma once

#include <functional>

#include "replication/checkpoint_image.h"
#include "storage/disk.h"
#include "storage/file_name.h"

// Reads a log with entries of format 1. They are in that format's segments or, if a release from
// 0.1.0 to 0.3.1 has run since, at the start of segments of format 2.

namespace kestrel::migrate {

inline constexpr FileNamePattern kV1SegmentNames{"log", "segment"};
inline constexpr FileNamePattern kCheckpointNames{replication::kStateCheckpointName, "checkpoint"};

/// Format 1 has no history ids.
[[nodiscard]] inline bool is_v1(const LogCursor& cursor) {
  return cursor.index > 0 && cursor.context.history_id == HistoryId{};
}

struct OldEntry {
  LogCursor cursor;    // Just past the entry.
  StoredEntry stored;  // Unless is_v1(cursor).
  Bytes v1_commands;   // Otherwise. Each has its size in 4 bytes before it.
};

/// Returns false to end the log before `entry`.
using EntryVisitor = std::function<Result<bool>(const OldEntry& entry)>;

struct OldLogEnd {
  LogCursor cursor;
  bool is_corrupt = false;  // The files show that later entries were synced.
};

/// Returns whether a checkpoint or a segment of format 2 on `disk` has anything of format 1.
[[nodiscard]] bool has_v1_entries(DiskReader& disk);

/// Returns the newest intact checkpoint. Its state has format 1 if its cursor does.
[[nodiscard]] Result<std::optional<replication::CheckpointImage>> read_old_checkpoint(
    DiskReader& disk);

/// Visits the entries that follow `start` without a hole. `has_v1_segments` selects the files.
[[nodiscard]] Result<OldLogEnd> visit_old_log(DiskReader& disk, bool has_v1_segments,
                                              const LogCursor& start, const EntryVisitor& visitor);

}  // namespace kestrel::migrate
