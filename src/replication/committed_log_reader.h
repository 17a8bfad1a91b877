#pragma once

#include <memory>
#include <optional>

#include "replication/log_entry.h"
#include "storage/journal_reader.h"

namespace kestrel {

/// Tails the committed entries in one replica's data directory, while the replica may be running.
/// An entry becomes visible once a later one records its commit: within a heartbeat interval.
///
///   Bytes commands = entry.get_commands();
///   while (const auto command = consume_command(commands)) { ... entry.header.time ... }
class CommittedLogReader {
 public:
  /// Starts at index 1. `disk` must outlive the reader.
  [[nodiscard]] static Result<CommittedLogReader> open(DiskReader& disk);

  /// Returns the entry at get_next_index(), valid until the next call, or std::nullopt if it is not
  /// known to be committed yet. An error, such as a trimmed entry, does not advance the reader.
  [[nodiscard]] Result<std::optional<LogEntry>> read_next_entry();

  [[nodiscard]] std::uint64_t get_next_index() const { return next_index_; }
  /// Indexes are equal on all replicas of a group, so one reader can continue where another failed.
  void seek_to_index(std::uint64_t index) { next_index_ = index; }
  /// Returns the lowest index that the journal held when it was last read.
  [[nodiscard]] std::uint64_t get_first_index() const { return journal_->get_first_index(); }

 private:
  explicit CommittedLogReader(std::unique_ptr<JournalReader> journal)
      : journal_{std::move(journal)} {}

  [[nodiscard]] Result<> refresh_commit_index();

  std::unique_ptr<JournalReader> journal_;
  std::uint64_t next_index_ = 1;
  std::uint64_t commit_index_ = 0;
};

}  // namespace kestrel
