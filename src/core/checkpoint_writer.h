#pragma once

#include <memory>
#include <vector>

#include "core/bytes.h"

namespace kestrel {

/// State that is too large to copy into a checkpoint at once.
class SnapshotSource {
 public:
  /// Copies about `max_size` more bytes of the snapshot, and always some. Returns whether all of
  /// it is copied.
  virtual bool copy_snapshot_part(std::size_t max_size) const = 0;

 protected:
  ~SnapshotSource() = default;
};

/// Builds a checkpoint of one instant. Small fields are copied at once, and a SnapshotSource fills
/// its range later. Until is_complete(), neither may be used after the other is destroyed.
class CheckpointWriter {
 public:
  /// Overwrites `buffer`. Only a checkpoint larger than its size needs an allocation.
  explicit CheckpointWriter(ByteBuffer buffer = {}) : buffer_{std::move(buffer)} {}
  CheckpointWriter(const CheckpointWriter&) = delete;
  CheckpointWriter& operator=(const CheckpointWriter&) = delete;

  void write_bytes(Bytes bytes) { fill_range(extend_size(bytes.size()), bytes); }
  /// Appends `bytes`, and copies them later. They do not change while a copy of `owner` exists.
  void write_shared_bytes(Bytes bytes, std::shared_ptr<const void> owner);
  /// Reserves the next `size` bytes for `source`, and returns their offset.
  [[nodiscard]] std::size_t reserve_range(const SnapshotSource& source, std::size_t size);
  void fill_range(std::size_t offset, Bytes bytes);

  /// Fills about `max_size` more bytes of the reserved ranges.
  void copy_next_part(std::size_t max_size);
  [[nodiscard]] bool is_complete() const { return sources_.empty() && shared_ranges_.empty(); }
  [[nodiscard]] std::size_t get_size() const { return size_; }
  /// Fills what remains of the reserved ranges, and returns the checkpoint.
  [[nodiscard]] ByteBuffer take_bytes();

 private:
  struct SharedRange {
    std::size_t offset = 0;
    Bytes bytes;  // Not yet copied.
    std::shared_ptr<const void> owner;
  };

  std::size_t extend_size(std::size_t added_size);
  void copy_shared_ranges(std::size_t max_size);

  ByteBuffer buffer_;
  std::size_t size_ = 0;
  std::vector<const SnapshotSource*> sources_;  // Those with an incomplete range.
  std::vector<SharedRange> shared_ranges_;
};

/// Returns the complete result of `state.save_state`.
[[nodiscard]] ByteBuffer serialize_state(const auto& state) {
  CheckpointWriter checkpoint;
  state.save_state(checkpoint);
  return checkpoint.take_bytes();
}

}  // namespace kestrel
