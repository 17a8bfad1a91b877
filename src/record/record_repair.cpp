#include "record/record_repair.h"

#include <algorithm>

namespace kestrel::record {

Result<> repair_record(RecordStore& store, std::uint64_t readable_index, RecordPeer& peer) {
  if (!store.has_capacity()) {
    return {};
  }
  auto own_files = store.list_files(readable_index);
  KESTREL_RETURN_IF_ERROR(own_files);
  const std::vector<IndexRange> ranges = find_replayable_ranges(*own_files);
  if (ranges.size() == 1) {
    return {};
  }
  const auto extents = peer.list_files();
  KESTREL_RETURN_IF_ERROR(extents);
  for (FileExtent extent : *extents) {
    const auto has_index = [&](const IndexRange& range) {
      return range.start_index <= extent.start_index && extent.last_index <= range.last_index;
    };
    if (extent.start_index >= ranges.back().start_index || !store.has_capacity()) {
      break;
    }
    if (extent.kind == FileKind::kSegment) {
      // The rest of a live segment may still be growing, and the last range has it.
      extent.last_index = std::min(extent.last_index, ranges.back().start_index);
    }
    if (extent.kind == FileKind::kSegment ? has_entries(*own_files, extent)
                                          : std::ranges::any_of(ranges, has_index)) {
      continue;
    }
    FileExtent copy = extent;
    copy.location = FileLocation::kRetained;
    KESTREL_RETURN_IF_ERROR(
        store.add_file(copy, [&](File& file) { return peer.copy_file(extent, file); }));
  }
  return {};
}

}  // namespace kestrel::record
