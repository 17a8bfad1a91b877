#include "record/record_repair.h"

#include <algorithm>
#include <ranges>

#include "replication/durable_state.h"

namespace kestrel::record {
namespace {

constexpr const char* kFillingFlagName = "record.filling";

/// Returns whether a replay of `files`, which have the `ranges`, gains nothing from `extent`.
bool is_redundant(const FileExtent& extent, const RecordFiles& files,
                  std::span<const IndexRange> ranges) {
  const auto has_index = [&](const IndexRange& range) {
    return range.start_index <= extent.start_index && extent.last_index <= range.last_index;
  };
  return extent.kind == FileKind::kSegment ? has_entries(files, extent)
                                           : std::ranges::any_of(ranges, has_index);
}

// A later generation reads only the archive, so no live or retained file makes a copy redundant.
// The newest file comes first: a reader detects a missing start, but can take the end of a partial
// copy for the end of a day.
Result<> copy_archived_files(RecordStore& store, std::uint8_t generation, std::uint64_t genesis_id,
                             RecordPeer& peer) {
  const auto extents = peer.list_files(generation, genesis_id);
  KESTREL_RETURN_IF_ERROR(extents);
  const std::filesystem::path directory = store.get_catalog().get_directory(generation, genesis_id);
  const auto own_files = store.list_archived_files(directory);
  KESTREL_RETURN_IF_ERROR(own_files);
  const std::vector<IndexRange> ranges = find_replayable_ranges(*own_files);
  for (const FileExtent& extent : *extents | std::views::reverse) {
    if (extent.location != FileLocation::kArchived || is_redundant(extent, *own_files, ranges)) {
      continue;
    }
    KESTREL_RETURN_IF_ERROR(store.check_free_space(directory, 0));
    KESTREL_RETURN_IF_ERROR(store.add_file(directory, extent, [&](File& file) {
      return peer.copy_file(generation, genesis_id, extent, file);
    }));
  }
  return {};
}

// An archive of 0.4.0 is readable only once the operator supplies its genesis, and must outlast its
// hosts until then.
Result<> copy_unidentified_archives(RecordStore& store, std::uint8_t generation, RecordPeer& peer) {
  const auto own = store.get_catalog().find_archive(generation);
  KESTREL_RETURN_IF_ERROR(own);
  const auto genesis_ids = peer.list_candidate_ids(generation);
  KESTREL_RETURN_IF_ERROR(genesis_ids);
  for (const std::uint64_t genesis_id : *genesis_ids) {
    if (!own->archive || own->archive->manifest.genesis_id == genesis_id) {
      KESTREL_RETURN_IF_ERROR(copy_archived_files(store, generation, genesis_id, peer));
    }
  }
  return {};
}

// The peer's manifest is read before its files are listed, and stored after they are copied, so it
// claims no file that the directory lacks.
Result<> copy_archive(RecordStore& store, const Genesis& genesis, std::uint8_t generation,
                      RecordPeer& peer) {
  const auto manifest = peer.fetch_manifest(generation);
  KESTREL_RETURN_IF_ERROR(manifest);
  const bool is_current = generation == genesis.generation;
  if (!is_current && !*manifest) {
    return copy_unidentified_archives(store, generation, peer);
  }
  ArchiveCatalog& catalog = store.get_catalog();
  const std::uint64_t genesis_id = is_current ? genesis.id : (*manifest)->genesis_id;
  const auto own = catalog.find_archive(generation);
  KESTREL_RETURN_IF_ERROR(own);
  if (!is_current && own->archive && own->archive->manifest.genesis_id != genesis_id) {
    return {};  // A second archive of the generation would make both unreadable.
  }
  KESTREL_RETURN_IF_ERROR(copy_archived_files(store, generation, genesis_id, peer));
  if (!*manifest || (*manifest)->genesis_id != genesis_id) {
    return {};
  }
  const auto get_rank = [](const ArchiveManifest& candidate) {
    return std::pair{candidate.is_complete(), candidate.coverage};
  };
  // A derived manifest is stored only once its generation can no longer change.
  const bool is_needed = own->archive ? get_rank(**manifest) > get_rank(own->archive->manifest)
                                      : (*manifest)->is_complete() || !is_current;
  return is_needed ? catalog.store_manifest(catalog.get_directory(generation, genesis_id),
                                            (*manifest)->encode())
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
  for (FileExtent extent : *extents) {
    if (extent.start_index >= ranges.back().start_index || !store.has_capacity()) {
      break;
    }
    if (extent.kind == FileKind::kSegment) {
      // The rest of a live segment may still be growing, and the last range has it.
      extent.last_index = std::min(extent.last_index, ranges.back().start_index);
    }
    if (extent.location == FileLocation::kArchived || is_redundant(extent, *own_files, ranges)) {
      continue;
    }
    FileExtent copy = extent;
    copy.location = FileLocation::kRetained;
    KESTREL_RETURN_IF_ERROR(store.add_file(copy, [&](File& file) {
      return peer.copy_file(genesis.generation, genesis.id, extent, file);
    }));
  }
  return {};
}

Result<> copy_archives(RecordStore& store, const Genesis& genesis, RecordPeer& peer) {
  for (int generation = genesis.generation; generation >= 0; --generation) {
    KESTREL_RETURN_IF_ERROR(
        copy_archive(store, genesis, static_cast<std::uint8_t>(generation), peer));
  }
  return {};
}

Result<bool> initialize_filling_flag(Disk& disk) {
  const auto record = replication::DurableState::read_file_record(disk);
  KESTREL_RETURN_IF_ERROR(record);
  if (!*record) {
    KESTREL_RETURN_IF_ERROR(
        disk.open_writable_file(kFillingFlagName).and_then([](const FilePointer& file) {
          return file->sync();
        }));
  }
  return disk.has_file(kFillingFlagName);
}

Result<> clear_filling_flag(Disk& disk) { return disk.unlink_file(kFillingFlagName); }

bool has_archives_of_old_peer(RecordStore& store, const Genesis& genesis, RecordPeer& peer,
                              bool has_filling_flag) {
  const auto has_archive = [&](std::uint8_t generation) {
    const auto files = store.list_archived_files(generation);
    return files && !files->empty();
  };
  if (peer.fetch_manifest(genesis.generation)) {
    return false;
  }
  const auto size = peer.fetch_archived_size();
  return size && (*size == 0 || has_archive(genesis.generation)) &&
         (!has_filling_flag ||
          std::ranges::all_of(std::views::iota(std::uint8_t{0}, genesis.generation), has_archive));
}

}  // namespace kestrel::record
