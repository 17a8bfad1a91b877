#pragma once

#include <algorithm>
#include <cstring>
#include <span>
#include <vector>

#include "replication/checkpoint_image.h"
#include "replication/durable_state.h"
#include "replication/log_backlog.h"
#include "replication/log_iterator.h"
#include "replication/log_store.h"
#include "replication/read_retry.h"
#include "replication/tail_age.h"

namespace kestrel::replication {

/// One replica's entries in (base index, last index], and how far they are committed and synced.
/// A checkpoint covers everything through the base index.
class ReplicatedLog {
 public:
  ReplicatedLog(GroupContext& group, Disk& disk, Marker& marker, DurableState& state)
      : group_{group}, marker_{marker}, state_{state}, store_{group, disk, marker} {}

  /// Verifies the entries after `checkpoint`, which may be null. Blocks, writes nothing, and may be
  /// repeated until accept_scan.
  [[nodiscard]] Result<> scan(const CheckpointImage* checkpoint);
  [[nodiscard]] bool has_corruption() const { return corruption_.has_value(); }
  /// Makes the last scan final: what it did not find counts as lost.
  void accept_scan();
  /// Records the result, and only then removes invalid entries. Blocks. May be repeated.
  [[nodiscard]] Result<> finish_recovery();
  /// Starts and collects writes.
  void poll();
  /// What remains of poll once the replica has left its group for good.
  void check_marker() { store_.check_marker(); }
  /// Returns whether a commit or a reply waits for this replica's disk.
  [[nodiscard]] bool is_sync_urgent() const {
    return get_synced_index() < std::min(get_urgent_sync_index(), get_last_index());
  }
  [[nodiscard]] Result<> sync_and_wait() { return store_.sync_and_wait(); }

  /// Completes a seek of `iterator`. Blocks. Returns false, and records the error, if a read fails.
  [[nodiscard]] bool seek_and_wait(LogIterator& iterator, std::uint64_t index);
  /// The entry after `index` is needed but unreadable. The replica must stay out of its group while
  /// get_read_error() is set, that is until poll has repeated the read with success.
  void record_read_error(std::uint64_t index, Error error) {
    read_retry_.record_error(index, std::move(error));
  }
  [[nodiscard]] const std::optional<Error>& get_read_error() const {
    return read_retry_.get_error();
  }

  [[nodiscard]] const LogStore& get_store() const { return store_; }
  [[nodiscard]] const LogCursor& get_tail() const { return store_.get_tail(); }
  [[nodiscard]] std::uint64_t get_base_index() const { return base_index_; }
  [[nodiscard]] std::uint64_t get_last_index() const { return get_tail().index; }
  [[nodiscard]] LogPosition get_last_position() const { return get_tail().get_position(); }
  [[nodiscard]] Duration get_min_tail_age() const {
    return tail_age_.get_min_age(get_last_position(), group_.now.monotonic);
  }
  /// `index` is at most the last index. An entry from before a migration has view 0.
  [[nodiscard]] LogPosition get_position(std::uint64_t index) const;
  /// The first entry of each view, also of those that are trimmed.
  [[nodiscard]] std::span<const LogPosition> get_view_starts() const { return view_starts_; }
  /// Returns whether this log and a leader's log that holds `position` are equal through it, unless
  /// the two contradict each other.
  [[nodiscard]] bool has_position(const LogPosition& position) const {
    return position == get_last_position() || position.index <= commit_index_ ||
           (position.index < get_last_index() && get_position(position.index) == position);
  }
  /// Returns whether a committed entry differs from `position`. A leader's or a committed position
  /// then belongs to another history.
  [[nodiscard]] bool contradicts(const LogPosition& position) const {
    return position.index <= commit_index_ &&
           get_position(position.index).history_id != position.history_id;
  }

  [[nodiscard]] std::uint64_t get_synced_index() const {
    return std::max(store_.get_synced_cursor().index, base_index_);
  }
  /// Returns the last index that is stored as the durability mode requires.
  [[nodiscard]] std::uint64_t get_durable_index() const {
    return group_.is_fsync() ? get_synced_index() : get_last_index();
  }
  /// Returns the durable index if this replica counts toward a commit, and otherwise 0.
  [[nodiscard]] std::uint64_t get_quorum_index() const {
    return state_.is_voter() && state_.is_synced() && !group_.failure ? get_durable_index() : 0;
  }
  [[nodiscard]] std::uint64_t get_commit_index() const { return commit_index_; }
  void advance_commit_index(std::uint64_t index) { commit_index_ = std::max(commit_index_, index); }
  /// Two replicas hold the log through `index`. That commits it only if the entry is of the current
  /// view: an older one can still be replaced by a leader with a more recent log.
  void on_quorum(std::uint64_t index) {
    if (view_starts_.back().view == state_.get_view() && index >= view_starts_.back().index) {
      advance_commit_index(index);
    }
  }

  void request_sync(std::uint64_t index) {
    requested_sync_index_ = std::max(requested_sync_index_, index);
  }
  [[nodiscard]] std::uint64_t get_requested_sync_index() const { return requested_sync_index_; }
  /// Two replicas have synced the committed entries through `index`.
  void on_group_synced(std::uint64_t index) {
    group_synced_index_ = std::max(group_synced_index_, index);
  }
  [[nodiscard]] std::uint64_t get_group_synced_index() const {
    return group_.is_fsync() ? commit_index_ : group_synced_index_;
  }

  /// Returns whether no further order may be acknowledged beside the entries after `synced_index`,
  /// which is this replica's or the group's. In fsync mode, none of those is acknowledged.
  [[nodiscard]] bool has_excessive_backlog(std::uint64_t synced_index) const {
    return backlog_ && backlog_->is_excessive(synced_index, group_.get_log_time());
  }

  /// These return false, and append nothing, while the disk is behind.
  [[nodiscard]] bool append_new_entry(CommandTag tag, Bytes header, Bytes body,
                                      Duration time_offset);
  /// `entry` is verified.
  [[nodiscard]] bool append_entry(const StoredEntry& entry);
  /// Returns false, and removes nothing, after a failed read.
  [[nodiscard]] bool truncate_suffix(std::uint64_t last_kept_index);
  /// Removes every entry and continues after `checkpoint`. Blocks.
  void reset_to_checkpoint(const CheckpointImage& checkpoint);
  /// Releases the entries through `index`, which a stored checkpoint covers.
  void trim_prefix(std::uint64_t index);

 private:
  [[nodiscard]] std::uint64_t get_urgent_sync_index() const {
    return group_.is_fsync() ? UINT64_MAX : requested_sync_index_;
  }
  void set_base(const CheckpointImage& checkpoint);
  void commit_entry(const StoredEntry& entry);
  void on_context(const LogCursor& cursor);

  GroupContext& group_;
  Marker& marker_;
  DurableState& state_;
  LogStore store_;
  ReadRetry read_retry_{store_};
  TailAge tail_age_;
  std::optional<LogBacklog> backlog_;  // Only in replicated mode.
  std::optional<Error> corruption_;    // Of the last scan.
  MarkerPointer foreign_marker_;       // Stays unchanged until this replica is a voter.
  std::vector<LogPosition> view_starts_{LogPosition{}};
  std::uint64_t base_index_ = 0;
  std::uint64_t commit_index_ = 0;
  std::uint64_t trimmed_index_ = 0;
  std::uint64_t requested_sync_index_ = 0;
  std::uint64_t group_synced_index_ = 0;
};

}  // namespace kestrel::replication
