#pragma once

#include <functional>
#include <optional>

#include "admin/event_json.h"
#include "storage/disk.h"

// Reads a replica's data directory without changing it. The replica may be running.

namespace kestrel {

struct JournalSelection {
  std::optional<std::uint64_t> first;  // A log index or a sequence. Default: the oldest retained.
  std::uint64_t last = UINT64_MAX;
  std::optional<AccountId> account_id;
};

/// An error stops the traversal.
using RowVisitor = std::function<Result<>(const Json& row)>;

/// The oldest retained log index or sequence, if a selection without `first` omits earlier ones.
using TrimPoint = std::optional<std::uint64_t>;

/// Returns each journal's range and size. With `should_verify`, a corrupt record is an error.
[[nodiscard]] Result<Json> summarize_journals(DiskReader& disk, bool should_verify);

/// Visits each message of the replicated log's committed entries.
[[nodiscard]] Result<TrimPoint> visit_log_messages(DiskReader& disk,
                                                   const JournalSelection& selection,
                                                   const RowVisitor& visit_row);

/// Visits each event of the newest generation's trade journal.
[[nodiscard]] Result<TrimPoint> visit_stream_events(DiskReader& disk,
                                                    const JournalSelection& selection,
                                                    const RowVisitor& visit_row);

}  // namespace kestrel
