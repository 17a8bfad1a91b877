#pragma once

#include "record/record_files.h"
#include "replication/segment_file.h"

namespace kestrel::record {

/// Reads the committed entries of one segment at a time. Everything here blocks.
class EntryReader {
 public:
  /// Continues in `segment`, which has the entry after `position`. Returns false if the segment is
  /// corrupt or unreadable before that entry, or belongs to another log.
  [[nodiscard]] Result<bool> open_segment(const RecordFile& segment, LogPosition position);

  /// Returns whether the next entry needs open_segment.
  [[nodiscard]] bool is_at_end() const { return cursor_.index >= segment_.last_index; }
  /// Returns the next entry, valid until the next call, or std::nullopt if it is corrupt or
  /// unreadable. Requires !is_at_end().
  [[nodiscard]] std::optional<StoredEntry> read_entry();

  /// After the entries that were read.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }
  [[nodiscard]] const RecordFile& get_segment() const { return segment_; }
  /// Set if a failed read has ended the segment, whose rest may be intact.
  [[nodiscard]] const std::optional<Error>& get_read_error() const { return read_error_; }

 private:
  RecordFile segment_;
  std::optional<replication::SegmentReader> reader_;
  LogCursor cursor_;
  LogCursor buffer_end_;
  ByteBuffer buffer_;
  Bytes unread_entries_;  // In `buffer_`.
  std::optional<Error> read_error_;
};

struct IntactPart {
  /// The index through which a segment is intact, or a checkpoint's index. Unset if no part is.
  std::optional<std::uint64_t> last_index;
  std::optional<Error> read_error;  // The rest may be intact.
};

/// Reads all of `file`.
[[nodiscard]] Result<IntactPart> find_intact_part(const RecordFile& file);

}  // namespace kestrel::record
