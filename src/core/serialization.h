#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/checkpoint_writer.h"

// Checkpoint fields. Input has passed a checksum, so a short read violates an invariant.

namespace kestrel {

template <WireValue Value>
void save_field(CheckpointWriter& checkpoint, const Value& value) {
  checkpoint.write_bytes(to_bytes(value));
}

template <WireValue Value>
void save_array(CheckpointWriter& checkpoint, std::span<const Value> values) {
  save_field(checkpoint, std::uint64_t{values.size()});
  checkpoint.write_bytes(std::as_bytes(values));
}

template <WireValue Value>
void save_field(CheckpointWriter& checkpoint, const std::vector<Value>& values) {
  save_array(checkpoint, std::span{values});
}

template <WireValue Value>
void load_field(Bytes& checkpoint, Value& value) {
  value = load_value<Value>(checkpoint);
  checkpoint = checkpoint.subspan(sizeof(Value));
}

template <WireValue Value>
void load_field(Bytes& checkpoint, std::vector<Value>& values) {
  std::uint64_t count = 0;
  load_field(checkpoint, count);
  KESTREL_ASSERT(count <= checkpoint.size() / sizeof(Value), "count {} exceeds the checkpoint",
                 count);
  values.resize(count);
  const MutableBytes destination = std::as_writable_bytes(std::span{values});
  std::copy_n(checkpoint.begin(), destination.size(), destination.begin());
  checkpoint = checkpoint.subspan(destination.size());
}

void save_fields(CheckpointWriter& checkpoint, const auto&... fields) {
  (save_field(checkpoint, fields), ...);
}

void load_fields(Bytes& checkpoint, auto&... fields) { (load_field(checkpoint, fields), ...); }

/// Starts an optional section. An empty one has no bytes, as in the checkpoints of releases that
/// lack it. `marker` must differ from the first 8 bytes of anything that can follow the section.
inline void save_section_header(CheckpointWriter& checkpoint, std::uint64_t marker,
                                std::uint64_t entry_count) {
  if (entry_count != 0) {
    save_fields(checkpoint, marker, entry_count);
  }
}

/// Returns the section's entry count, or 0 without consuming input if the section is absent.
inline std::uint64_t load_section_header(Bytes& checkpoint, std::uint64_t marker) {
  std::uint64_t entry_count = 0;
  if (load_value<std::uint64_t>(checkpoint) == marker) {
    load_fields(checkpoint, marker, entry_count);
  }
  return entry_count;
}

}  // namespace kestrel
