#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>

#include "core/rule_version.h"
#include "storage/checksummed_file.h"

namespace kestrel {

using SharedBuffer = std::shared_ptr<const ByteBuffer>;
/// Returns a checkpoint's payload. Runs on another thread, so it must own its inputs.
using PayloadProducer = std::function<SharedBuffer()>;

struct Checkpoint {
  std::uint64_t index = 0;  // The last log index or stream sequence that `payload` reflects.
  ByteBuffer payload;
  std::uint32_t version = 0;
};

/// Returns the intact checkpoint of store `name` with the highest index up to `max_index`. Blocks.
[[nodiscard]] Result<std::optional<Checkpoint>> read_newest_checkpoint(
    DiskReader& disk, const std::string& name, VersionRange versions,
    std::uint64_t max_index = UINT64_MAX);

/// Keeps the two most recently saved checkpoints, as files "<name>-<index>.checkpoint".
class CheckpointStore {
 public:
  CheckpointStore(Disk& disk, std::string name, VersionRange versions);

  /// Returns the newest intact checkpoint, skipping corrupt and unreadable ones. Blocks. Call it
  /// before the first save.
  [[nodiscard]] Result<std::optional<Checkpoint>> load_newest();

  /// Starts writing a checkpoint. Returns false, and does nothing, while is_saving().
  bool save(std::uint64_t index, ByteBuffer payload);
  /// As above, but serializes in the background too.
  /// `active_version` selects the file's format.
  bool save(std::uint64_t index, RuleVersion active_version, PayloadProducer producer);

  [[nodiscard]] bool is_saving() const { return !disk_->is_complete(save_operation_); }
  /// Returns the failure of the last save, once that has ended. It leaves the stored checkpoints
  /// as they were, and a later save may succeed.
  [[nodiscard]] std::optional<Error> get_error() const {
    return is_saving() || *save_result_ ? std::nullopt : std::optional{save_result_->error()};
  }

  /// Returns the index of the newest durable checkpoint, or 0.
  [[nodiscard]] std::uint64_t get_newest_index() const { return get_durable_indexes().newest; }
  /// Returns the index of the checkpoint before the newest, or 0. Recovery from a corrupt newest
  /// checkpoint needs the log after this index.
  [[nodiscard]] std::uint64_t get_fallback_index() const { return get_durable_indexes().fallback; }
  /// Returns the number of corrupt checkpoints that the last load_newest skipped.
  [[nodiscard]] std::size_t get_corrupt_count() const { return corrupt_count_; }
  /// Set if one of those was unreadable, and may be intact.
  [[nodiscard]] const std::optional<Error>& get_read_error() const { return read_error_; }

 private:
  struct Indexes {
    std::uint64_t newest = 0;
    std::uint64_t fallback = 0;
  };

  [[nodiscard]] Indexes get_durable_indexes() const {
    return is_saving() || !*save_result_ ? indexes_before_save_ : indexes_;
  }

  Disk* disk_;
  std::string name_;
  VersionRange versions_;
  Indexes indexes_;
  Indexes indexes_before_save_;
  DiskOperation save_operation_;
  std::shared_ptr<Result<>> save_result_ = std::make_shared<Result<>>();
  std::size_t corrupt_count_ = 0;
  std::optional<Error> read_error_;
};

}  // namespace kestrel
