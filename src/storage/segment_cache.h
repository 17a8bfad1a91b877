#pragma once

#include <compare>
#include <map>

#include "storage/segment_chain.h"

namespace kestrel {

/// Bounds a journal's share of the page cache, and reloads evicted segments in the background. It
/// affects only whether a read blocks, never its result.
class SegmentCache {
 public:
  SegmentCache(Disk& disk, SegmentChain& chain, std::uint64_t cached_bytes)
      : disk_{disk}, chain_{chain}, cached_bytes_{cached_bytes} {}

  /// Exempts the recovered segments from eviction: their records are about to be replayed.
  void on_recovery();
  /// Evicts what is more than `cached_bytes` before the end. Call it after submitting a sync.
  void evict_old_pages();
  /// See Journal::prefetch_record.
  [[nodiscard]] bool prefetch_record(std::uint64_t index);

 private:
  struct FilePosition {
    std::uint64_t segment_number = 0;
    std::size_t offset = 0;

    auto operator<=>(const FilePosition&) const = default;
  };

  void evict_through(std::size_t last_ordinal, std::size_t offset);
  [[nodiscard]] bool is_evicted(std::size_t ordinal, std::uint64_t index) const;
  DiskOperation prefetch_segment(std::size_t ordinal);

  Disk& disk_;
  SegmentChain& chain_;
  std::uint64_t cached_bytes_;
  FilePosition eviction_end_;
  std::map<std::uint64_t, DiskOperation> prefetches_;  // By segment number; exempt from eviction.
};

}  // namespace kestrel
