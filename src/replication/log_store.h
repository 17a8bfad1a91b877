#pragma once

#include <boost/circular_buffer.hpp>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "replication/group_context.h"
#include "replication/log_segment.h"
#include "replication/marker_allocator.h"

namespace kestrel::replication {

/// The bytes of a replica's log. Appends go to the marker's ring, and a disk thread copies them to
/// segment files. The ring keeps an entry until it is synced, so a failed write or sync loses
/// nothing and is repeated.
class LogStore {
 public:
  struct Recovery {
    std::optional<LogPosition> marked_position;  // The log's end according to the marker.
    std::optional<Error> corruption;
  };
  using ContextVisitor = std::function<void(const LogCursor&)>;

  LogStore(GroupContext& group, Disk& disk, Marker& marker);

  /// Finds the entries that follow `checkpoint`, and visits those that are not commands. Blocks,
  /// writes nothing, and may be repeated. The marker's entries are part of the log only if
  /// `is_marker_current`.
  [[nodiscard]] Result<Recovery> scan(const LogCursor& checkpoint, bool is_marker_current,
                                      const ContextVisitor& visit);
  /// Makes the files equal to what scan found, and syncs them. Blocks. May be repeated.
  [[nodiscard]] Result<> finish_recovery();

  /// Returns room for the next entry, or no bytes while the disk is too far behind.
  [[nodiscard]] MutableBytes reserve_entry(std::size_t size) const {
    const bool has_room = tail_.offset - synced_.offset < max_unsynced_bytes_ &&
                          marker_.reserve_through(tail_.offset + size);
    return has_room ? marker_.get_ring(tail_.offset).first(size) : MutableBytes{};
  }
  /// Appends `entry`, which was written to the reserved room. It survives a process crash at once.
  void commit_entry(const StoredEntry& entry) {
    __builtin_prefetch(marker_.get_ring(tail_.offset + kPrefetchDistance).data(), 1);
    marker_.mirror_write(tail_.offset, entry.bytes.size());
    advance_tail(entry);
    marker_.set_end_offset(tail_.offset);
  }
  void truncate_suffix(const LogCursor& end);
  /// Removes every entry and continues after `checkpoint`. Blocks.
  void reset(const LogCursor& checkpoint);
  void trim_prefix(std::uint64_t index);

  /// Collects and starts writes. Entries through `urgent_index` are synced without delay.
  /// If `can_grow`, the ring grows instead of filling, in replicated mode.
  void poll(std::uint64_t urgent_index, bool can_grow = true);
  [[nodiscard]] Result<> sync_and_wait();
  /// See MarkerAllocator.
  void check_marker() { allocator_.check_file(); }
  static constexpr Duration kMarkerCheckInterval = MarkerAllocator::kCheckInterval;
  void move_marker(MarkerPointer mapping) { allocator_.move_marker(std::move(mapping)); }

  /// Returns how long the last sync took, or the write in progress if that is longer. The writes of
  /// one backlog count as one.
  [[nodiscard]] Duration get_sync_duration() const {
    return std::max(sync_duration_, operation_ ? group_.active_time - write_start_time_ : 0ns);
  }
  /// Returns the most unsynced bytes that the grown ring can hold.
  [[nodiscard]] std::uint64_t get_capacity() const {
    return std::min(max_unsynced_bytes_, (Marker::kMaxSlotCount - 1) * marker_.get_extent_size());
  }
  [[nodiscard]] const LogCursor& get_tail() const { return tail_; }
  [[nodiscard]] const LogCursor& get_synced_cursor() const { return synced_; }
  /// The failure of the last write or of the marker's recreation, until that succeeds.
  [[nodiscard]] const std::optional<Error>& get_write_error() const {
    return write_error_ ? write_error_ : allocator_.get_error();
  }

 private:
  friend class LogIterator;

  static constexpr std::size_t kPrefetchDistance = 512;
  static constexpr std::size_t kIndexStride = 32 << 10;

  /// Shared with the disk thread, which uses it only while a write is in progress.
  struct WriteTask {
    SegmentWriter writer;
    SegmentWrite request;
    MarkerPointer marker;  // Keeps the parts of `request` mapped.
    Result<> result;
  };

  void advance_tail(const StoredEntry& entry) {
    tail_.advance(entry);
    if (tail_.offset >= next_indexed_offset_) [[unlikely]] {
      index_tail();
    }
  }
  void index_tail();
  [[nodiscard]] bool follow_entries(Bytes entries, const LogCursor* stop,
                                    const LogCursor& checkpoint, const ContextVisitor& visit);
  [[nodiscard]] bool match_checkpoint(const LogCursor& checkpoint);
  [[nodiscard]] ByteBuffer read_marked_entries(const Marker::UnsyncedRange& range,
                                               Recovery& recovery) const;
  [[nodiscard]] bool is_drain_due() const;
  [[nodiscard]] LogCursor find_write_end() const;
  void start_write(bool should_sync);
  void finish_write();
  void wait_for_write();

  GroupContext& group_;
  Disk& disk_;
  Marker& marker_;
  MarkerAllocator allocator_{group_, disk_, marker_};
  std::uint64_t max_unsynced_bytes_;
  LogCursor tail_;
  std::uint64_t next_indexed_offset_ = UINT64_MAX;
  std::uint64_t truncation_count_ = 0;
  LogCursor synced_;
  LogCursor written_;
  boost::circular_buffer<LogCursor> index_;  // One for each kIndexStride bytes, from the base on.
  std::deque<LogCursor> segments_;           // Their starts. Only the last has unsynced bytes.
  bool needs_rewind_ = false;

  std::shared_ptr<WriteTask> task_;
  std::optional<DiskOperation> operation_;
  LogCursor task_end_;
  std::uint64_t task_tail_offset_ = 0;  // At `task_start_time_`.
  Duration task_start_time_{};
  std::optional<Error> write_error_;
  bool has_backlog_ = false;  // The last write left more than one write can take.
  Duration write_start_time_{};
  Duration sync_duration_{};
  Duration next_write_time_{};
  Duration next_sync_time_{};
};

}  // namespace kestrel::replication
