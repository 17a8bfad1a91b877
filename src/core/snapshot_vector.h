#pragma once

#include <algorithm>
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

  void push_back(const Value& value) {
    preserve_element(size());
    values_.push_back(value);
  }

  /// Takes constant time. An incomplete snapshot reads the removed elements from the kept memory.
  void clear() { values_.clear(); }

  /// Starts a snapshot, in the format of a std::vector.
  friend void save_field(CheckpointWriter& checkpoint, const SnapshotVector& values) {
    values.assert_no_snapshot();
    save_field(checkpoint, std::uint64_t{values.size()});
    Snapshot& snapshot = values.snapshot_;
    snapshot.writer = &checkpoint;
    snapshot.offset = checkpoint.reserve_range(values, values.size() * sizeof(Value));
    snapshot.size = values.size();
    snapshot.next_index = 0;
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
  /// The first write to an element copies its chunk. A longer one would add cache misses to it.
  static constexpr std::size_t kChunkLength =
      std::bit_floor(std::max<std::size_t>(64 / sizeof(Value), 1));
  static_assert(StableVector<Value>::kBlockLength % kChunkLength == 0);

  struct Snapshot {
    std::size_t size = 0;        // In elements; 0 once all are copied.
    std::size_t next_index = 0;  // The elements below it are copied.
    CheckpointWriter* writer = nullptr;
    std::size_t offset = 0;
    std::vector<bool> copied_flags;  // By chunk.
  };

  void assert_no_snapshot() const {
    KESTREL_ASSERT(snapshot_.size == 0, "a snapshot of {} elements is incomplete", snapshot_.size);
  }

  void preserve_element(std::size_t index) const {
    if (index < snapshot_.size && !snapshot_.copied_flags[index / kChunkLength]) [[unlikely]] {
      copy_chunk(index / kChunkLength);
    }
  }

  bool copy_snapshot_part(std::size_t max_size) const override {
    for (std::size_t size = 0; size <= max_size && snapshot_.next_index < snapshot_.size;
         size += kChunkLength * sizeof(Value)) {
      preserve_element(snapshot_.next_index);
      snapshot_.next_index += kChunkLength;
    }
    if (snapshot_.next_index >= snapshot_.size) {
      snapshot_.size = 0;
    }
    return snapshot_.size == 0;
  }

  [[gnu::noinline]] void copy_chunk(std::size_t chunk_index) const {
    snapshot_.copied_flags[chunk_index] = true;
    const std::size_t first = chunk_index * kChunkLength;
    const std::span chunk{&(*this)[first], std::min(kChunkLength, snapshot_.size - first)};
    snapshot_.writer->fill_range(snapshot_.offset + first * sizeof(Value), std::as_bytes(chunk));
  }

  StableVector<Value> values_;
  mutable Snapshot snapshot_;
};

}  // namespace kestrel
