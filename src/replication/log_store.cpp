#include "replication/log_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <utility>

#include "storage/tolerant_reader.h"

namespace kestrel::replication {
namespace {

constexpr Duration kWriteInterval = 5ms;
constexpr Duration kSyncInterval = 50ms;
constexpr Duration kRetryInterval = 100ms;
constexpr std::size_t kMaxInitialIndexSize = 32'768;
/// A backlog is written at 1.5 times the rate of the appends, plus one byte per this time (8 MB/s).
constexpr Duration kDrainTimePerByte = 125ns;
/// Limits of the unsynced log, in segments. In fsync mode, commits wait for the disk anyway.
constexpr std::size_t kMaxUnsyncedSegmentCount = 32;
constexpr std::size_t kMaxFsyncSegmentCount = 2;

}  // namespace

LogStore::LogStore(GroupContext& group, Disk& disk, Marker& marker)
    : group_{group},
      disk_{disk},
      marker_{marker},
      max_unsynced_bytes_{group.config.segment_bytes *
                          (group.is_fsync() ? kMaxFsyncSegmentCount : kMaxUnsyncedSegmentCount)},
      index_{std::min(group.config.checkpoint_interval_bytes / kIndexStride * 5 + 16,
                      kMaxInitialIndexSize)},
      task_{std::make_shared<WriteTask>(WriteTask{{disk, group.is_fsync()}})} {}

Result<LogStore::Recovery> LogStore::scan(const LogCursor& checkpoint, bool is_marker_current,
                                          const ContextVisitor& visit) {
  Recovery recovery;
  index_.clear();
  next_indexed_offset_ = UINT64_MAX;
  TolerantReader reader{disk_};
  bool has_reached_marker = false;
  const auto range = marker_.read_unsynced_range();
  const ByteBuffer marked_entries = range ? read_marked_entries(*range, recovery) : ByteBuffer{};
  const LogCursor* const stop = range && is_marker_current ? &range->start : nullptr;
  auto scanner =
      LogScanner::open(reader, std::min(checkpoint.index, stop ? stop->index : UINT64_MAX));
  if (!scanner) {
    group_.record_read_error(reader.get_error());
    return tl::unexpected{scanner.error()};
  }
  if (*scanner) {
    tail_ = (*scanner)->get_cursor();
    KESTREL_RETURN_IF_ERROR(group_.check_genesis_id(tail_));
    if (tail_.index > checkpoint.index) {
      recovery.corruption = {fmt::format("the log starts after index {}", tail_.index)};
    }
    // The files may hold truncated entries after `stop`, so the ring continues from there.
    bool can_continue = tail_.index <= checkpoint.index && match_checkpoint(checkpoint);
    while (can_continue && !(stop && tail_.is_at(*stop))) {
      const auto entries = (*scanner)->read_block();
      if (!entries) {
        group_.record_read_error(reader.get_error());
        return tl::unexpected{entries.error()};
      }
      can_continue = !entries->empty() && follow_entries(*entries, stop, checkpoint, visit);
    }
    if (!can_continue && (*scanner)->get_corruption()) {
      recovery.corruption = (*scanner)->get_corruption();
    }
    segments_.assign((*scanner)->get_segments().begin(), (*scanner)->get_segments().end());
    synced_ = tail_;
    if (can_continue && stop != nullptr) {
      has_reached_marker = true;
      std::ignore = follow_entries(marked_entries, nullptr, checkpoint, visit);
    }
  }
  // Unreadable sectors look like a torn end. After a failed write, those past `stop` are no loss.
  if (reader.get_error() && !has_reached_marker) {
    recovery.corruption = reader.get_error();
    group_.record_read_error(reader.get_error());
  }
  // As after a crash during a checkpoint's installation, the log may end before it or conflict.
  if (index_.empty()) {
    tail_ = checkpoint;
  }
  return recovery;
}

ByteBuffer LogStore::read_marked_entries(const Marker::UnsyncedRange& range,
                                         Recovery& recovery) const {
  ByteBuffer entries = marker_.copy_unsynced_bytes();
  LogCursor end = range.start;
  entries.resize(take_intact_entries(entries, end).size());
  recovery.marked_position = end.get_position();
  if (end.offset != range.end_offset) {
    recovery.corruption = {fmt::format("the marker is corrupt at index {}", end.index + 1)};
  }
  return entries;
}

/// Advances the tail, at most to `stop`. Returns false if the entries conflict with `checkpoint`.
bool LogStore::follow_entries(Bytes entries, const LogCursor* stop, const LogCursor& checkpoint,
                              const ContextVisitor& visit) {
  while (!entries.empty() && !(stop && tail_.is_at(*stop))) {
    const StoredEntry entry = *consume_entry(entries);
    advance_tail(entry);
    if (!index_.empty() && !entry.is_command()) {
      visit(tail_);
    }
    if (!match_checkpoint(checkpoint)) {
      return false;
    }
  }
  return true;
}

/// Starts the index when the tail reaches `checkpoint`. Returns false if they differ there.
bool LogStore::match_checkpoint(const LogCursor& checkpoint) {
  if (tail_.index != checkpoint.index) {
    return true;
  }
  if (tail_.get_position() != checkpoint.get_position()) {
    return false;
  }
  index_tail();
  return true;
}

Result<> LogStore::finish_recovery() {
  if (index_.empty()) {
    reset(LogCursor{tail_});
  }
  written_ = synced_;
  needs_rewind_ = true;
  KESTREL_RETURN_IF_ERROR(sync_and_wait());
  marker_.restart_ring(tail_);
  return {};
}

void LogStore::index_tail() {
  if (index_.full()) {
    index_.set_capacity(2 * index_.capacity());
  }
  index_.push_back(tail_);
  next_indexed_offset_ = tail_.offset + kIndexStride;
}

void LogStore::truncate_suffix(const LogCursor& end) {
  tail_ = end;
  ++truncation_count_;
  marker_.set_end_offset(end.offset);
  for (LogCursor* const cursor : {&synced_, &written_}) {
    if (cursor->offset > end.offset) {
      *cursor = end;
      needs_rewind_ = true;
    }
  }
  // New entries can overwrite what the write in progress encodes, which damages its whole block.
  if (task_end_.offset > end.offset) {
    task_end_ = written_;
    needs_rewind_ = true;
  }
  marker_.set_synced_cursor(synced_);
  if (end.offset < marker_.get_start_offset()) {
    marker_.restart_ring(end);
  }
  while (index_.back().offset > end.offset) {
    index_.pop_back();
  }
  next_indexed_offset_ = index_.back().offset + kIndexStride;
  while (segments_.back().offset > end.offset) {
    segments_.pop_back();
  }
}

void LogStore::reset(const LogCursor& checkpoint) {
  wait_for_write();
  tail_ = checkpoint;
  synced_ = checkpoint;
  written_ = checkpoint;
  ++truncation_count_;
  segments_ = {checkpoint};
  index_.clear();
  index_tail();
  const Result<> result = remove_segments_from(disk_, 0).and_then([&] {
    return task_->writer.write({.segment = checkpoint,
                                .previous = checkpoint,
                                .is_rewind = true,
                                .active_version = group_.node.versions->get_active_version()});
  });
  if (!result) {
    write_error_ = result.error();
    needs_rewind_ = true;
  }
  marker_.restart_ring(checkpoint);
}

void LogStore::trim_prefix(std::uint64_t index) {
  while (index_.size() > 1 && index_[1].index <= std::min(index, synced_.index)) {
    index_.pop_front();
  }
  // A segment is removed only once the header of its successor is synced.
  const std::uint64_t last_index =
      std::min(index_.front().index, std::max<std::uint64_t>(synced_.index, 1) - 1);
  while (segments_.size() > 1 && segments_[1].index <= last_index) {
    segments_.pop_front();
  }
  disk_.run_task(
      [&disk = disk_, last_index] {
        if (const Result<> result = remove_segments_through(disk, last_index); !result) {
          spdlog::warn("cannot trim the log: {}", result.error().message);
        }
      },
      DiskQueue::kBulk);
}

void LogStore::poll(std::uint64_t urgent_index, bool can_grow) {
  allocator_.check_file();
  // After a truncation, the write in progress may still read any slot.
  if (!needs_rewind_) {
    allocator_.resize_ring(can_grow && !group_.is_fsync());
  }
  group_.metrics.unsynced_bytes.set(tail_.offset - synced_.offset);
  if (operation_) {
    if (!disk_.is_complete(*operation_)) {
      return;
    }
    finish_write();
  }
  const Duration now = group_.active_time;
  if (has_backlog_ && synced_.index >= urgent_index && !is_drain_due()) {
    return;
  }
  const bool is_dirty = synced_.offset != tail_.offset || needs_rewind_;
  const bool is_filling = tail_.offset - synced_.offset >=
                          std::min(marker_.get_extent_size(), group_.config.segment_bytes / 2);
  if (is_dirty && (synced_.index < urgent_index || is_filling) && !write_error_) {
    start_write(true);
    disk_.wake_queue(DiskQueue::kSync);
    return;
  }
  if (now < next_write_time_) {
    return;
  }
  const bool is_sync_due = now >= next_sync_time_ || needs_rewind_ ||
                           tail_.offset - segments_.back().offset >= group_.config.segment_bytes;
  const bool should_sync = is_dirty && is_sync_due;
  if (should_sync || written_.offset != tail_.offset) {
    start_write(should_sync);
  }
}

/// Every replica's backlog at full speed would take the CPUs and the disk from the nodes' other
/// work.
bool LogStore::is_drain_due() const {
  const std::uint64_t appended_bytes = tail_.offset - std::min(tail_.offset, task_tail_offset_);
  const std::uint64_t extra_bytes = (group_.active_time - task_start_time_) / kDrainTimePerByte;
  return appended_bytes * 3 / 2 + extra_bytes >= marker_.get_extent_size() || needs_rewind_ ||
         reserve_entry(kMaxEntrySize).empty();
}

/// A backlog is written one extent at a time, so that each sync frees a slot.
LogCursor LogStore::find_write_end() const {
  const std::uint64_t max_offset = written_.offset + marker_.get_extent_size();
  if (tail_.offset <= max_offset) {
    return tail_;
  }
  const auto next =
      std::partition_point(index_.begin(), index_.end(),
                           [=](const LogCursor& cursor) { return cursor.offset <= max_offset; });
  if (next != index_.begin()) {
    return *std::prev(next);
  }
  // At startup, the index lacks the marker's entries before the checkpoint.
  LogCursor end = written_;
  while (end.offset + kMaxEntrySize <= max_offset) {
    Bytes entries = marker_.get_ring(end.offset);
    end.advance(*consume_entry(entries));
  }
  return end;
}

void LogStore::start_write(bool should_sync) {
  const Duration now = group_.active_time;
  if (written_.offset == synced_.offset && written_.offset != tail_.offset && !needs_rewind_ &&
      written_.offset - segments_.back().offset >= group_.config.segment_bytes) {
    segments_.push_back(written_);
  }
  task_end_ = find_write_end();
  task_->request = {segments_.back(),
                    written_,
                    marker_.get_parts(written_.offset, task_end_.offset),
                    std::exchange(needs_rewind_, false),
                    should_sync,
                    group_.node.versions->get_active_version()};
  task_->marker = marker_.get_mapping();
  task_tail_offset_ = tail_.offset;
  task_start_time_ = now;
  write_start_time_ = has_backlog_ ? write_start_time_ : now;
  next_write_time_ = now + kWriteInterval;
  if (should_sync) {
    next_sync_time_ = now + kSyncInterval;
  }
  const auto run_write = [task = task_] { task->result = task->writer.write(task->request); };
  operation_ = disk_.run_task(run_write, DiskQueue::kSync);
  if (sync_duration_ >= group_.config.leader_timeout) {
    disk_.wake_queue(DiskQueue::kSync);  // Handovers depend on this time, so it omits the queue's.
  }
}

void LogStore::finish_write() {
  operation_.reset();
  task_->marker = nullptr;
  has_backlog_ = task_->result && tail_.offset - task_end_.offset > marker_.get_extent_size();
  if (!task_->result) {
    write_error_ = task_->result.error();
    written_ = synced_;
    needs_rewind_ = true;
    next_write_time_ = group_.active_time + kRetryInterval;
    return;
  }
  written_ = task_end_;
  if (task_->request.should_sync || has_backlog_) {
    sync_duration_ = group_.active_time - write_start_time_;
  }
  if (task_->request.should_sync) {
    write_error_.reset();
    synced_ = written_;
    marker_.set_synced_cursor(synced_);
  }
}

void LogStore::wait_for_write() {
  if (operation_) {
    disk_.wait_for(*operation_);
    finish_write();
  }
}

Result<> LogStore::sync_and_wait() {
  wait_for_write();
  do {
    start_write(true);
    wait_for_write();
  } while (task_->result && synced_.offset != tail_.offset);
  return task_->result;
}

}  // namespace kestrel::replication
