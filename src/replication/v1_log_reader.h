#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "replication/log_entry.h"
#include "storage/disk.h"
#include "storage/file_name.h"

namespace kestrel::replication {

inline constexpr FileNamePattern kV1SegmentNames{"log", "segment"};

/// Reads the valid prefix of a log of format 1 as entries with kV1Tag. They keep their views and
/// indexes, and all replicas convert an entry to the same bytes.
class V1LogReader {
 public:
  /// Starts like LogScanner::open.
  [[nodiscard]] static Result<std::optional<V1LogReader>> open(DiskReader& disk,
                                                               std::uint64_t index);

  /// Returns the next segment's entries, or no bytes at the end.
  [[nodiscard]] Result<ByteBuffer> read_segment();

  /// Before the first entry, the view is unknown and 0.
  [[nodiscard]] const LogCursor& get_cursor() const { return cursor_; }
  /// Set if the log ended before an entry that was synced.
  [[nodiscard]] const std::optional<Error>& get_corruption() const { return corruption_; }

 private:
  struct Segment {
    std::uint64_t number = 0;
    std::uint64_t first_index = 0;
    std::uint32_t previous_checksum = 0;
  };

  explicit V1LogReader(DiskReader& disk) : disk_{&disk} {}

  [[nodiscard]] Result<> link_segments();
  [[nodiscard]] bool convert_record(Bytes& records, ByteBuffer& entries);

  DiskReader* disk_;
  std::deque<Segment> segments_;
  std::uint64_t synced_index_ = 0;
  std::uint32_t previous_checksum_ = 0;
  LogCursor cursor_;
  std::optional<Error> corruption_;
};

}  // namespace kestrel::replication
