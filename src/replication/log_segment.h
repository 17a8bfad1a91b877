#pragma once

#include <array>
#include <optional>
#include <vector>

#include "replication/segment_file.h"
#include "storage/disk.h"
#include "storage/file_name.h"

// A log is a series of segment files, each named by its first index. Everything here blocks.

namespace kestrel::replication {

inline constexpr FileNamePattern kSegmentNames{"log", "entries"};

/// Reads the bytes in [`cursor`.offset, `end_offset`) from the segment that starts at `segment`, up
/// to about 2 MiB. Returns the intact entries among them, and fails if there is none.
[[nodiscard]] Result<ByteBuffer> read_segment_block(DiskReader& disk, const LogCursor& segment,
                                                    const LogCursor& cursor,
                                                    std::uint64_t end_offset);

/// Retires the segments that hold only entries through `index`, oldest first.
[[nodiscard]] Result<> remove_segments_through(Disk& disk, std::uint64_t index);
/// Removes the segments that start after entry `index`, newest first.
[[nodiscard]] Result<> remove_segments_from(Disk& disk, std::uint64_t index);

/// Reads a log's intact entries in order. Another process may be appending to it. A failed read is
/// an error.
class LogScanner {
 public:
  /// Starts with the last segment that starts at or before the end of entry `index`, or else with
  /// the first. Returns std::nullopt if there is no usable segment.
  [[nodiscard]] static Result<std::optional<LogScanner>> open(DiskReader& disk,
                                                              std::uint64_t index);

  /// Returns the next entries, valid until the next call, or no bytes at the log's current end.
  [[nodiscard]] Result<Bytes> read_block();
  /// Returns to an earlier `cursor`, and reopens its file.
  [[nodiscard]] Result<> rewind(const LogCursor& cursor);
  /// Reopens the current file, and returns whether it is known to have the entries that were read.
  /// If it is not, call rewind.
  [[nodiscard]] bool has_read_current_entries();
  /// Fails if the entries ended at corruption, or at anything but the end of the file, zeros or an
  /// entry that is being written.
  [[nodiscard]] Result<> check_end();

  /// After the entries that were returned.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }
  /// The starts of the segments that were read.
  [[nodiscard]] const std::vector<LogCursor>& get_segments() const { return segments_; }
  /// Set if the last read_block ended before the entries of a later segment.
  [[nodiscard]] const std::optional<Error>& get_corruption() const { return corruption_; }

 private:
  explicit LogScanner(DiskReader& disk) : disk_{&disk} {}

  [[nodiscard]] Result<bool> open_segment(std::uint64_t first_index, const LogCursor* expected);
  [[nodiscard]] Result<Bytes> read_entries();

  DiskReader* disk_;
  std::optional<SegmentReader> reader_;
  std::vector<LogCursor> segments_;
  LogCursor cursor_;
  ByteBuffer buffer_;
  std::optional<Error> corruption_;
};

struct SegmentWrite {
  LogCursor segment;  // The start of the last segment.
  LogCursor previous;
  /// Whole entries. If they change during the write, the next one must rewind to `previous` or
  /// before it.
  std::array<Bytes, 2> parts;
  bool is_rewind = false;  // Whatever the files hold after `previous` is removed first.
  bool should_sync = false;
  /// Selects the format of a new segment. An uncommitted entry's version is not active.
  RuleVersion active_version = kOldestRuleVersion;
};

/// Appends to the last segment. One thread at a time uses it.
class SegmentWriter {
 public:
  /// With `should_preallocate` it writes zeros ahead, so that most syncs change no metadata.
  SegmentWriter(Disk& disk, bool should_preallocate)
      : disk_{disk}, should_preallocate_{should_preallocate} {}

  /// After a failure, the next write must rewind to the end of the last successful sync.
  [[nodiscard]] Result<> write(const SegmentWrite& request);

 private:
  [[nodiscard]] Result<> open_segment(const SegmentWrite& request);
  [[nodiscard]] Result<> sync_file();

  Disk& disk_;
  bool should_preallocate_;
  FilePointer file_;
  SegmentAppender appender_;
  std::uint64_t segment_index_ = 0;
  std::uint64_t file_size_ = 0;
  FilePointer previous_file_;  // Stays cached for readers until the next segment is full.
  std::uint64_t previous_file_size_ = 0;
};

}  // namespace kestrel::replication
