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
  [[nodiscard]] virtual Result<> copy_file(std::uint8_t generation, const FileExtent& extent,
                                           File& destination) = 0;
  /// Returns std::nullopt if it has no archive of `generation`.
  [[nodiscard]] virtual Result<std::optional<ArchiveManifest>> fetch_manifest(
      std::uint8_t generation) = 0;
};

/// Copies from `peer` what `store` lacks before its live log, while it has capacity. A file that
/// `peer` has archived goes to the archive, which then is not the same one.
[[nodiscard]] Result<> repair_record(RecordStore& store, const Genesis& genesis,
                                     std::uint64_t readable_index, RecordPeer& peer);

/// Copies the archive of each generation before `genesis` that only `peer` has.
[[nodiscard]] Result<> copy_earlier_archives(RecordStore& store, const Genesis& genesis,
                                             RecordPeer& peer);

}  // namespace kestrel::record
