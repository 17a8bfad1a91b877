#pragma once

#include <optional>

#include "replication/log_segment.h"

namespace kestrel {

/// Tails the committed entries in one replica's data directory, while the replica may be running.
/// An entry becomes visible once a later one records its commit, and both are written to a file:
/// within about 30 ms under load.
class CommittedLogReader {
 public:
  /// Starts at index 1. `disk` must outlive the reader.
  [[nodiscard]] static Result<CommittedLogReader> open(DiskReader& disk);

  /// Returns the entry at get_next_index(), valid until the next call, or std::nullopt if it is not
  /// known to be committed yet. An error, such as a trimmed entry, does not advance the reader.
  [[nodiscard]] Result<std::optional<LogEntry>> read_next_entry();

  /// Returns the entry that read_next_entry has just returned, as the log stores it.
  [[nodiscard]] Bytes get_entry_bytes() const { return entry_bytes_; }
  [[nodiscard]] std::uint64_t get_next_index() const { return next_index_; }
  /// Indexes are equal on all replicas of a group, so one reader can continue where another failed.
  void seek_to_index(std::uint64_t index) { next_index_ = index; }
  /// Returns the lowest index that the log held when its files were last listed.
  [[nodiscard]] std::uint64_t get_first_index() const { return first_index_; }

 private:
  explicit CommittedLogReader(DiskReader& disk) : disk_{&disk} {}

  [[nodiscard]] Result<> read_ahead();
  [[nodiscard]] Result<> restart_scan();

  DiskReader* disk_;
  std::optional<replication::LogScanner> scanner_;
  std::uint64_t first_index_ = 1;
  std::uint64_t next_index_ = 1;
  /// Verified entries that the scanner has passed. Those through `commit_index_` can be returned.
  ByteBuffer entries_;
  std::size_t consumed_size_ = 0;
  Bytes entry_bytes_;
  LogCursor cursor_;  // After the consumed entries.
  std::uint64_t commit_index_ = 0;
  bool is_at_end_ = false;
};

/// The valid entries in a data directory, whether or not they are committed.
struct LogSummary {
  std::uint64_t first_index = 1;
  std::uint64_t last_index = 0;
  std::uint64_t size_bytes = 0;
};

/// Returns std::nullopt if `disk` holds no log. With `should_verify` it reads every entry, and
/// fails if one is corrupt.
[[nodiscard]] Result<std::optional<LogSummary>> summarize_log(DiskReader& disk, bool should_verify);

}  // namespace kestrel
