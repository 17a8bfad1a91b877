#pragma once

#include <algorithm>
#include <deque>
#include <memory>

#include "replication/durable_state.h"
#include "storage/journal.h"

namespace kestrel::replication {

/// One replica's entries in (base index, last index], and how far they are committed and synced.
/// A checkpoint covers everything through the base index.
class ReplicatedLog {
 public:
  ReplicatedLog(GroupContext& group, DurableState& state) : group_{group}, state_{state} {}

  /// Verifies the entries after `checkpoint`, opens the DurableState with the result, and only
  /// then removes invalid entries. Blocks.
  [[nodiscard]] Result<> open(Disk& disk, LogPosition checkpoint);
  /// Starts and collects syncs.
  void poll();
  /// Syncs the log and records a clean stop. Blocks.
  [[nodiscard]] Result<> close();

  [[nodiscard]] std::uint64_t get_base_index() const { return view_starts_.front().index; }
  [[nodiscard]] std::uint64_t get_last_index() const { return last_index_; }
  [[nodiscard]] LogPosition get_last_position() const { return get_position(last_index_); }
  /// `index` is in [base index, last index].
  [[nodiscard]] LogPosition get_position(std::uint64_t index) const;
  /// Returns whether this log and a leader's log that holds `position` are equal through it.
  [[nodiscard]] bool has_position(LogPosition position) const;

  /// Returns the last index that is stored as the durability mode requires.
  [[nodiscard]] std::uint64_t get_durable_index() const;
  /// Returns the durable index if this replica counts toward a commit, and otherwise 0.
  [[nodiscard]] std::uint64_t get_quorum_index() const;
  [[nodiscard]] std::uint64_t get_commit_index() const { return commit_index_; }
  void advance_commit_index(std::uint64_t index) { commit_index_ = std::max(commit_index_, index); }
  /// Two replicas hold the log through `index`. That commits it only if the entry is of the current
  /// view: an older one can still be replaced by a leader with a more recent log.
  void on_quorum(std::uint64_t index);

  /// The entry is valid until the next call that changes the log.
  [[nodiscard]] Result<LogEntry> read_entry(std::uint64_t index) const;
  /// See Journal::prefetch_record.
  [[nodiscard]] bool prefetch_entry(std::uint64_t index) {
    return journal_->prefetch_record(index);
  }
  /// Returns false, and appends nothing, while the disk is behind.
  [[nodiscard]] bool append_entry(const LogEntry& entry);
  [[nodiscard]] Result<> truncate_suffix(std::uint64_t last_kept_index);
  /// Removes every entry and continues after `checkpoint`.
  [[nodiscard]] Result<> reset_to_checkpoint(LogPosition checkpoint);
  /// Releases the entries through `index`, which a stored checkpoint covers.
  void trim_prefix(std::uint64_t index);

 private:
  /// A sample of the log's end, for measuring how far the sync lags.
  struct Watermark {
    std::uint64_t index = 0;
    std::uint64_t appended_bytes = 0;
  };

  [[nodiscard]] Result<bool> scan_journal(LogPosition checkpoint);
  void set_base(LogPosition checkpoint);
  void index_entry(const EntryHeader& header);

  GroupContext& group_;
  DurableState& state_;
  std::unique_ptr<Journal> journal_;
  std::deque<LogPosition> view_starts_{LogPosition{}};  // The base, then each view's first entry.
  std::uint64_t last_index_ = 0;
  std::uint64_t commit_index_ = 0;
  std::uint64_t trimmed_index_ = 0;
  std::uint64_t appended_bytes_ = 0;
  std::uint64_t sync_requested_bytes_ = 0;
  Watermark unsynced_watermark_;
  Duration next_sync_time_{};
};

}  // namespace kestrel::replication
