#pragma once

#include <bit>
#include <ranges>
#include <vector>

#include "core/serialization.h"
#include "core/stable_vector.h"

namespace kestrel {

/// A vector for large replicated state. Growth never moves an element, and a checkpoint is
/// copy-on-write: an element is copied by CheckpointWriter::copy_next_part or before its first
/// mutable access, whichever comes first. A mutable reference must not be kept across save_field.
template <WireValue Value>
class SnapshotVector final : private SnapshotSource {
 public:
  [[nodiscard]] std::size_t size() const { return values_.size(); }

  const Value& operator[](std::size_t index) const { return values_[index]; }

  Value& operator[](std::size_t index) {
    preserve_element(index);
    return values_[index];
  }

  /// Returns a read-only range of the elements.
  [[nodiscard]] auto get_view() const {
    return std::views::iota(std::size_t{0}, size()) |
           std::views::transform([this](std::size_t index) -> auto& { return (*this)[index]; });
  }

  void push_back(const Value& value) { values_.push_back(value); }

  /// Starts a snapshot, in the format of a std::vector.
  friend void save_field(CheckpointWriter& checkpoint, const SnapshotVector& values) {
    values.assert_no_snapshot();
    save_field(checkpoint, std::uint64_t{values.size()});
    Snapshot& snapshot = values.snapshot_;
    snapshot.writer = &checkpoint;
    snapshot.offset = checkpoint.reserve_range(values, values.size() * sizeof(Value));
    snapshot.pending_count = values.size();
    snapshot.copied_flags.assign(values.size() / kChunkLength + 1, false);
  }

  friend void load_field(Bytes& checkpoint, SnapshotVector& values) {
    values.assert_no_snapshot();
    values.values_.clear();
    std::uint64_t count = 0;
    load_field(checkpoint, count);
    while (values.size() < count) {
      Value value{};
      load_field(checkpoint, value);
      values.push_back(value);
    }
  }

 private:
  static constexpr std::size_t kChunkBytes = 512;  // At most this much is copied on a write.
  static constexpr std::size_t kChunkLength = std::bit_floor(kChunkBytes / sizeof(Value));
  static_assert(kChunkLength > 0 && StableVector<Value>::kBlockLength % kChunkLength == 0);

  struct Snapshot {
    std::size_t pending_count = 0;  // The elements from this index on are copied.
    CheckpointWriter* writer = nullptr;
    std::size_t offset = 0;
    std::vector<bool> copied_flags;  // By chunk.
  };

  void assert_no_snapshot() const {
    KESTREL_ASSERT(snapshot_.pending_count == 0, "a snapshot has pending_count {}",
                   snapshot_.pending_count);
  }

  void preserve_element(std::size_t index) {
    if (index < snapshot_.pending_count) [[unlikely]] {
      copy_chunk(index / kChunkLength);
    }
  }

  bool copy_snapshot_part(std::size_t max_size) const override {
    for (std::size_t size = 0; size <= max_size && snapshot_.pending_count > 0;
         size += kChunkLength * sizeof(Value)) {
      const std::size_t chunk_index = (snapshot_.pending_count - 1) / kChunkLength;
      copy_chunk(chunk_index);
      snapshot_.pending_count = chunk_index * kChunkLength;
    }
    return snapshot_.pending_count == 0;
  }

  [[gnu::noinline]] void copy_chunk(std::size_t chunk_index) const {
    if (snapshot_.copied_flags[chunk_index]) {
      return;
    }
    snapshot_.copied_flags[chunk_index] = true;
    const std::size_t first = chunk_index * kChunkLength;
    const std::span chunk{&(*this)[first], std::min(kChunkLength, snapshot_.pending_count - first)};
    snapshot_.writer->fill_range(snapshot_.offset + first * sizeof(Value), std::as_bytes(chunk));
  }

  StableVector<Value> values_;
  mutable Snapshot snapshot_;
};

}  // namespace kestrel
