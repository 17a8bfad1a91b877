#include "storage/segment_cache.h"

namespace kestrel {

void SegmentCache::on_recovery() {
  eviction_end_ = {chain_.get_tail().header.number, 0};
  prefetches_.try_emplace(eviction_end_.segment_number);  // Recovery has read the tail.
}

void SegmentCache::evict_old_pages() {
  if (chain_.get_size_bytes() <= cached_bytes_) {
    return;
  }
  const auto& segments = chain_.get_segments();
  prefetches_.erase(prefetches_.begin(), prefetches_.lower_bound(segments[0].header.number));
  std::size_t ordinal = segments.size() - 1;
  std::uint64_t suffix_bytes = chain_.get_end().offset;  // From the start of segment `ordinal`.
  while (suffix_bytes < cached_bytes_ && ordinal > 0) {
    --ordinal;
    suffix_bytes += segments[ordinal].header.file_size;
  }
  if (suffix_bytes >= cached_bytes_) {
    evict_through(ordinal, (suffix_bytes - cached_bytes_) / kHugePageSize * kHugePageSize);
  }
}

void SegmentCache::evict_through(std::size_t last_ordinal, std::size_t offset) {
  const auto& segments = chain_.get_segments();
  const FilePosition end{segments[last_ordinal].header.number, offset};
  if (end <= eviction_end_) {
    return;
  }
  for (std::size_t ordinal = 0; ordinal <= last_ordinal; ++ordinal) {
    const auto& [header, file] = segments[ordinal];
    const std::size_t size = ordinal == last_ordinal ? offset : header.file_size;
    if (header.number >= eviction_end_.segment_number && file && size > kHugePageSize &&
        !prefetches_.contains(header.number)) {
      disk_.evict_file_prefix(file, std::min(size, file->get_bytes().size()));
    }
  }
  eviction_end_ = end;
}

bool SegmentCache::prefetch_record(std::uint64_t index) {
  const std::size_t ordinal = chain_.find_segment(index);
  if (!is_evicted(ordinal, index)) [[likely]] {
    return true;
  }
  const DiskOperation operation = prefetch_segment(ordinal);
  if (ordinal + 1 < chain_.get_segments().size()) {
    prefetch_segment(ordinal + 1);  // Reads are sequential.
  }
  return disk_.is_complete(operation);
}

bool SegmentCache::is_evicted(std::size_t ordinal, std::uint64_t index) const {
  const SegmentChain::Segment& segment = chain_.get_segments()[ordinal];
  if (segment.header.number != eviction_end_.segment_number || !segment.file) {
    return segment.header.number <= eviction_end_.segment_number;
  }
  const bool is_tail = &segment == &chain_.get_tail();
  const auto entries = is_tail ? chain_.get_tail_index() : get_footer(segment.file->get_bytes());
  const std::size_t entry_index = eviction_end_.offset / kSparseIndexStride;
  return entry_index > 0 && (entry_index >= entries.size() || index <= entries[entry_index].index);
}

DiskOperation SegmentCache::prefetch_segment(std::size_t ordinal) {
  const SegmentChain::Segment& segment = chain_.get_segments()[ordinal];
  const auto [prefetch, is_new] = prefetches_.try_emplace(segment.header.number);
  // If the mapping fails, the caller's read reports the error.
  if (is_new && chain_.map_segment(ordinal)) {
    prefetch->second = disk_.prefetch_file(segment.file);
  }
  return prefetch->second;
}

}  // namespace kestrel
