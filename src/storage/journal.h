#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "storage/journal_record.h"

namespace kestrel {

class JournalReader;
class SegmentCache;
class SegmentChain;
struct SegmentHeader;

struct JournalOptions {
  std::string name = "log";                // Files are "<name>-<number>.segment".
  std::uint64_t segment_bytes = 64 << 20;  // Segments start at 4 MiB or less and grow to this.
  std::uint64_t initial_index = 1;         // First index if the disk holds no journal; at least 1.
  /// Synced records further than this from the end leave the page cache, so that appends reuse
  /// their memory. See Journal::prefetch_record.
  std::uint64_t cached_bytes = UINT64_MAX;
};

/// A segmented, checksummed log with contiguous indexes. Every change survives a process crash as
/// soon as its call returns, and power loss once a later request_sync has completed.
class Journal {
 public:
  /// Recovers the valid prefix, discards what follows it and syncs the result. Blocks. Scans only
  /// the newest segments: corruption in older ones is reported by read.
  [[nodiscard]] static Result<std::unique_ptr<Journal>> open(Disk& disk, JournalOptions options);
  ~Journal();

  /// The journal holds [first index, last index]. When it is empty, last = first - 1.
  [[nodiscard]] std::uint64_t get_first_index() const;
  [[nodiscard]] std::uint64_t get_last_index() const { return get_next_index() - 1; }
  [[nodiscard]] std::uint64_t get_next_index() const;
  /// Returns the total size of the segments in use.
  [[nodiscard]] std::uint64_t get_size_bytes() const;

  /// Appends `header` followed by `body` as one record that spans `count` indexes. Returns false,
  /// and appends nothing, if the next segment is not allocated yet: retry later or call
  /// wait_for_space. A full disk shows in Disk::get_error.
  [[nodiscard]] bool append(Bytes header, Bytes body, std::uint32_t count = 1);
  [[nodiscard]] bool append(Bytes payload, std::uint32_t count = 1) {
    return append({}, payload, count);
  }
  /// Blocks until an append of `payload_size` bytes will succeed. For callers that cannot retry.
  [[nodiscard]] Result<> wait_for_space(std::size_t payload_size);

  /// Returns the record that spans `index`, or an error if it is out of range or corrupt. The
  /// payload is not copied. It is valid until truncate_suffix, drop_prefix or reset, or until 32
  /// other segments have been used.
  [[nodiscard]] Result<JournalRecord> read(std::uint64_t index) const;
  /// Returns false while the record that spans `index` is being loaded in the background because
  /// it may have been evicted. A caller that must not block polls this before read.
  [[nodiscard]] bool prefetch_record(std::uint64_t index);
  /// Returns a reader of the records appended so far, for use on another thread. This reads no
  /// file. The reader must not be refreshed or verified.
  [[nodiscard]] std::unique_ptr<JournalReader> make_snapshot_reader() const;

  /// Removes the records after `last_kept_index`, which must end a record or be first index - 1.
  /// Blocks for one sync in the rare case that this removes a whole segment.
  [[nodiscard]] Result<> truncate_suffix(std::uint64_t last_kept_index);
  /// Removes whole segments before `first_kept_index`, oldest first, as long as at least
  /// `retained_bytes` remain. get_first_index can therefore stay below `first_kept_index`, and a
  /// crash can restore dropped segments.
  void drop_prefix(std::uint64_t first_kept_index, std::uint64_t retained_bytes = 0);
  /// Removes every record and continues at `next_index`. Blocks only if the next segment is not
  /// allocated yet.
  [[nodiscard]] Result<> reset(std::uint64_t next_index);

  /// Requests a sync of every change so far. The next append may then take a page fault.
  void request_sync();
  /// Requests a sync that never stalls an append, because it omits the last 64 to 128 KiB and any
  /// huge page that they touch. Call it every 10 to 100 ms, and request_sync once the journal is
  /// idle.
  void request_background_sync();
  /// Collects a completed sync and starts one that was requested meanwhile. Call on every poll.
  void poll();
  /// Records through this index survive power loss. Advances in poll and in the requests.
  [[nodiscard]] std::uint64_t get_synced_index() const { return synced_index_; }
  /// Returns whether every change, including truncate_suffix and reset, survives power loss.
  [[nodiscard]] bool is_synced() const { return unsynced_ranges_.empty() && !active_sync_; }
  /// Blocks until is_synced(). For a clean stop.
  [[nodiscard]] Result<> sync_and_wait();

 private:
  struct UnsyncedRange {
    MappedFilePointer file;
    std::size_t begin = 0;
    std::size_t end = 0;
  };
  struct ActiveSync {
    DiskOperation operation;
    std::uint64_t last_index = 0;
  };

  Journal(Disk& disk, JournalOptions options);

  Result<> recover();
  Result<> sync_recovered_segments();
  Result<> remove_unused_files();
  Result<> remove_segments_after(std::size_t ordinal);
  DiskOperation remove_segment_file(std::uint64_t number, DiskOperation prerequisite);
  bool prepare_space(std::size_t payload_size);
  void allocate_spare(std::size_t payload_size);
  void seal_tail();
  void start_segment(SegmentHeader header);
  void mark_unsynced(const MappedFilePointer& file, std::size_t begin, std::size_t end);
  void start_sync(SyncMode mode);
  void collect_sync();
  [[nodiscard]] std::size_t get_background_sync_limit() const;

  Disk& disk_;
  JournalOptions options_;
  std::unique_ptr<SegmentChain> chain_;
  std::unique_ptr<SegmentCache> cache_;
  Disk::PendingFile spare_;  // The next segment.
  std::uint64_t spare_number_ = 0;
  std::size_t spare_size_ = 0;
  std::vector<UnsyncedRange> unsynced_ranges_;  // In the order of the writes.
  std::optional<ActiveSync> active_sync_;
  std::optional<SyncMode> requested_sync_;
  std::uint64_t synced_index_ = 0;
};

}  // namespace kestrel
