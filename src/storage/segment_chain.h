#pragma once

#include <array>
#include <deque>
#include <functional>
#include <string>
#include <vector>

#include "storage/disk.h"
#include "storage/file_name.h"
#include "storage/segment_format.h"

namespace kestrel {

/// The segments of a journal's valid prefix: finds them, and finds records in them. It never
/// writes to a file, so Journal and JournalReader share it.
class SegmentChain {
 public:
  using FileMapper = std::function<Result<MappedFilePointer>(const std::string& name)>;

  struct Segment {
    SegmentHeader header;
    MappedFilePointer file;  // Null while unmapped. The tail is always mapped.
  };

  SegmentChain(std::string name, FileMapper map_file);

  /// Replaces the chain with the one on `disk`, which may have no segment.
  [[nodiscard]] Result<> load(DiskReader& disk);
  /// Makes this new chain locate the records of `source`, with mappings of its own. It supports
  /// find_record, but no scan.
  void copy_layout(const SegmentChain& source);
  /// Extends the end over the valid records that follow it.
  void scan_tail();
  /// Returns whether another writer has sealed, truncated or removed the tail.
  [[nodiscard]] bool is_tail_stale() const;
  /// Continues a sealed tail with its successor, without rescanning pages that the writer may have
  /// evicted. Returns false if the tail has changed in any other way.
  [[nodiscard]] bool follow_rollover(DiskReader& disk);
  /// Returns an error if a segment header is corrupt, or if a completely written record or header
  /// follows the end. A concurrent writer can cause a transient error.
  [[nodiscard]] Result<> verify_range(DiskReader& disk) const;

  /// Adds an empty tail.
  void push_segment(Segment segment);
  /// Extends the tail by one record that ends at `record_end`.
  void push_record(SegmentPosition record_end);
  void pop_first_segment();
  /// Makes segment `ordinal` the tail, and `end` its end.
  [[nodiscard]] Result<> truncate(std::size_t ordinal, SegmentPosition end);

  /// Returns the ordinal of the last segment that starts at or before `index`, or else 0.
  [[nodiscard]] std::size_t find_segment(std::uint64_t index) const;
  /// Maps segment `ordinal` if necessary, and unmaps the least recently used one over the limit.
  [[nodiscard]] Result<MutableBytes> map_segment(std::size_t ordinal);
  /// Replaces the mapping of segment `ordinal` with one that has no pages, if the file still
  /// exists.
  void remap_segment(std::size_t ordinal);

  struct RecordLocation {
    SegmentPosition position;
    Bytes bytes;  // Header and payload; not verified.
  };
  /// Locates the record that spans `index`.
  [[nodiscard]] Result<RecordLocation> find_record(std::uint64_t index);
  /// Verifies that `bytes` hold an intact record that spans `index`.
  [[nodiscard]] Result<JournalRecord> verify_record(Bytes bytes, std::uint64_t index) const;

  [[nodiscard]] const std::deque<Segment>& get_segments() const { return segments_; }
  [[nodiscard]] const Segment& get_tail() const { return segments_.back(); }
  [[nodiscard]] std::span<const SegmentPosition> get_tail_index() const { return tail_index_; }
  [[nodiscard]] SegmentPosition get_end() const { return end_; }
  [[nodiscard]] std::uint64_t get_first_index() const {
    return segments_.empty() ? end_.index : segments_.front().header.first_index;
  }
  [[nodiscard]] std::uint64_t get_size_bytes() const { return size_bytes_; }
  [[nodiscard]] FileNamePattern get_name_pattern() const { return {name_, "segment"}; }

 private:
  static constexpr std::size_t kMaxMappedSegmentCount = 64;
  static constexpr std::size_t kPositionCacheSize = 1024;

  Result<> link_segments(DiskReader& disk);
  Result<> scan_unsynced_segments();
  void scan_records(Bytes segment, std::uint32_t end_offset);
  [[nodiscard]] bool is_tail_overwritten() const;
  [[nodiscard]] bool is_continued_by(const SegmentHeader& next) const {
    return next.first_index == end_.index && next.previous_checksum == end_.previous_checksum;
  }
  void rewind_tail(const SegmentHeader& header);
  void pop_segments_after(std::uint64_t number);
  void mark_used(Segment& segment);
  std::optional<RecordLocation> search_from(Bytes segment, SegmentPosition position,
                                            std::uint64_t index);
  [[nodiscard]] tl::unexpected<Error> make_corruption_error(std::uint64_t index) const;

  std::string name_;
  FileMapper map_file_;
  std::deque<Segment> segments_;
  std::vector<Segment*> mapped_segments_;  // Least recently used first.
  std::uint64_t size_bytes_ = 0;
  std::vector<SegmentPosition> tail_index_;  // The sparse index of the tail.
  SegmentPosition last_record_;              // Equals `end_` while the tail is empty.
  SegmentPosition end_{.index = 1};
  /// Direct-mapped by index. Makes reads of recent records, and sequential reads, O(1).
  std::array<SegmentPosition, kPositionCacheSize> position_cache_{};
};

}  // namespace kestrel
