#pragma once

#include "record/record_store.h"

namespace kestrel::record {

/// Another replica of the engine, as a source of files.
class RecordPeer {
 public:
  virtual ~RecordPeer() = default;

  /// Returns its files of one generation in ascending order. Fails if they have another genesis.
  [[nodiscard]] virtual Result<std::vector<FileExtent>> list_files(std::uint8_t generation,
                                                                   std::uint64_t genesis_id) = 0;
  [[nodiscard]] virtual Result<> copy_file(std::uint8_t generation, std::uint64_t genesis_id,
                                           const FileExtent& extent, File& destination) = 0;
  /// Returns std::nullopt if it has no archive of `generation`.
  [[nodiscard]] virtual Result<std::optional<ArchiveManifest>> fetch_manifest(
      std::uint8_t generation) = 0;
  /// See ArchiveCatalog::list_candidate_ids.
  [[nodiscard]] virtual Result<std::vector<std::uint64_t>> list_candidate_ids(
      std::uint8_t generation) = 0;
  /// Returns the size in bytes of its archive of the current generation.
  [[nodiscard]] virtual Result<std::uint64_t> fetch_archived_size() = 0;
};

/// Copies those of the unarchived files of `peer` that `store` lacks before its live log, while it
/// has capacity.
[[nodiscard]] Result<> repair_record(RecordStore& store, const Genesis& genesis,
                                     std::uint64_t readable_index, RecordPeer& peer);

/// Copies what the archive of `store` lacks of that of `peer`, in each generation through
/// `genesis`.
[[nodiscard]] Result<> copy_archives(RecordStore& store, const Genesis& genesis, RecordPeer& peer);

/// Returns whether a release after 0.4.0 has found the data directory empty, and has not yet called
/// clear_filling_flag. Call it before the replica first writes to `disk`.
[[nodiscard]] Result<bool> initialize_filling_flag(Disk& disk);
[[nodiscard]] Result<> clear_filling_flag(Disk& disk);

/// A replica of 0.4.0 offers neither manifests nor archived files. Returns whether `peer` is one,
/// and `store` has an archive of each generation of which `peer` can have one. It does not reveal
/// its earlier generations' archives, which only a replica with the filling flag can have left
/// behind.
[[nodiscard]] bool has_archives_of_old_peer(RecordStore& store, const Genesis& genesis,
                                            RecordPeer& peer, bool has_filling_flag);

}  // namespace kestrel::record
