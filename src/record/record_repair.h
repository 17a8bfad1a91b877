#pragma once

#include "record/record_store.h"

namespace kestrel::record {

/// Another replica of the engine, as a source of files.
class RecordPeer {
 public:
  virtual ~RecordPeer() = default;

  /// Returns its live and retained files in ascending order.
  [[nodiscard]] virtual Result<std::vector<FileExtent>> list_files() = 0;
  [[nodiscard]] virtual Result<> copy_file(const FileExtent& extent, File& destination) = 0;
};

/// Copies from `peer` what `store` lacks before its live log, while it has capacity.
[[nodiscard]] Result<> repair_record(RecordStore& store, std::uint64_t readable_index,
                                     RecordPeer& peer);

}  // namespace kestrel::record
