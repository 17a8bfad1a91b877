#include "record/record_repair.h"

#include <algorithm>

namespace kestrel::record {
namespace {

Result<> copy_current_manifest(ArchiveCatalog& catalog, const Genesis& genesis, RecordPeer& peer) {
  const auto manifest = peer.fetch_manifest(genesis.generation);
  KESTREL_RETURN_IF_ERROR(manifest);
  const auto own = catalog.find_archive(genesis.generation);
  KESTREL_RETURN_IF_ERROR(own);
  const bool is_needed = *manifest && (*manifest)->is_complete() &&
                         !(own->archive && own->archive->manifest.is_complete());
  return is_needed ? catalog.store_manifest(catalog.get_directory(), (*manifest)->encode())
                   : Result<>{};
}

}  // namespace

Result<> repair_record(RecordStore& store, const Genesis& genesis, std::uint64_t readable_index,
                       RecordPeer& peer) {
  if (!store.has_capacity()) {
    return {};
  }
  auto own_files = store.list_files(readable_index);
  KESTREL_RETURN_IF_ERROR(own_files);
  const std::vector<IndexRange> ranges = find_replayable_ranges(*own_files);
  if (ranges.size() == 1) {
    return {};
  }
  const auto extents = peer.list_files(genesis.generation, genesis.id);
  KESTREL_RETURN_IF_ERROR(extents);
  if (std::ranges::count(*extents, FileLocation::kArchived, &FileExtent::location) > 0) {
    KESTREL_RETURN_IF_ERROR(copy_current_manifest(store.get_catalog(), genesis, peer));
  }
  for (FileExtent extent : *extents) {
    const auto has_index = [&](const IndexRange& range) {
      return range.start_index <= extent.start_index && extent.last_index <= range.last_index;
    };
    if (extent.start_index >= ranges.back().start_index || !store.has_capacity()) {
      break;
    }
    if (extent.kind == FileKind::kSegment && extent.location != FileLocation::kArchived) {
      // The rest of a live segment may still be growing, and the last range has it.
      extent.last_index = std::min(extent.last_index, ranges.back().start_index);
    }
    const bool is_archived = extent.location == FileLocation::kArchived;
    // A later generation replays an archive without the genesis, which is the local checkpoint 0.
    const auto is_archived_genesis = [](const FileExtent& file) {
      return file.location == FileLocation::kArchived && file.last_index == 0;
    };
    const bool lacks_genesis =
        is_archived_genesis(extent) && std::ranges::none_of(*own_files, is_archived_genesis);
    if (extent.kind == FileKind::kSegment
            ? has_entries(*own_files, extent)
            : !lacks_genesis && std::ranges::any_of(ranges, has_index)) {
      continue;
    }
    FileExtent copy = extent;
    copy.location = is_archived ? FileLocation::kArchived : FileLocation::kRetained;
    KESTREL_RETURN_IF_ERROR(store.add_file(
        copy, [&](File& file) { return peer.copy_file(genesis.generation, extent, file); }));
  }
  return {};
}

// The manifest comes last, so an interrupted copy is repeated.
Result<> copy_earlier_archives(RecordStore& store, const Genesis& genesis, RecordPeer& peer) {
  ArchiveCatalog& catalog = store.get_catalog();
  for (std::uint8_t generation = 0; generation < genesis.generation; ++generation) {
    const auto own = catalog.find_archive(generation);
    KESTREL_RETURN_IF_ERROR(own);
    const auto manifest = own->archive ? std::nullopt : peer.fetch_manifest(generation);
    KESTREL_RETURN_IF_ERROR(manifest);
    if (!*manifest) {
      continue;
    }
    const auto extents = peer.list_files(generation, (*manifest)->genesis_id);
    KESTREL_RETURN_IF_ERROR(extents);
    const std::filesystem::path directory =
        catalog.get_directory(generation, (*manifest)->genesis_id);
    for (const FileExtent& extent : *extents) {
      KESTREL_RETURN_IF_ERROR(store.add_file(
          directory, extent, [&](File& file) { return peer.copy_file(generation, extent, file); }));
    }
    KESTREL_RETURN_IF_ERROR(catalog.store_manifest(directory, (*manifest)->encode()));
  }
  return {};
}

}  // namespace kestrel::record
