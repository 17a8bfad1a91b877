#pragma once

#include "record/record_files.h"
#include "replication/segment_file.h"

namespace kestrel::record {

/// Reads the committed entries of one segment at a time. Everything here blocks.
class EntryReader {
 public:
  /// Continues in `segment`, which has the entry after `position`. Returns false if the segment is
  /// corrupt before that entry, or belongs to another log.
  [[nodiscard]] Result<bool> open_segment(const RecordFile& segment, LogPosition position);

  /// Returns whether the next entry needs open_segment.
  [[nodiscard]] bool is_at_end() const { return cursor_.index >= segment_.last_index; }
  /// Returns the next entry, valid until the next call, or std::nullopt if it is corrupt. Requires
  /// !is_at_end().
  [[nodiscard]] std::optional<StoredEntry> read_entry();

  /// After the entries that were read.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] const RecordFile& get_segment() const { return segment_; }

 private:
  RecordFile segment_;
  std::optional<replication::SegmentReader> reader_;
  LogCursor cursor_;
  LogCursor buffer_end_;
  ByteBuffer buffer_;
  Bytes unread_entries_;  // In `buffer_`.
};

/// Reads all of `file`. Returns the index through which a segment is intact, or for a checkpoint
/// its index; and std::nullopt if no part is.
[[nodiscard]] Result<std::optional<std::uint64_t>> find_last_intact_index(const RecordFile& file);

}  // namespace kestrel::record
