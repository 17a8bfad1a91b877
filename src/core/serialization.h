#pragma once

#include <algorithm>
#include <cstdint>
#include <map>
#include <span>
#include <vector>

#include "core/checkpoint_writer.h"

// Checkpoint fields. Input has passed a checksum, so a short read violates an invariant.

namespace kestrel {

/// A class that encodes itself, with save_state and load_state.
template <typename Part>
concept CheckpointPart =
    requires(CheckpointWriter& checkpoint, const Part& part) { part.save_state(checkpoint); };

template <typename Value>
  requires(!CheckpointPart<Value> && WireValue<Value>)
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

template <typename Value>
  requires(!CheckpointPart<Value> && WireValue<Value>)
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

template <CheckpointPart Part>
void save_field(CheckpointWriter& checkpoint, const Part& part) {
  part.save_state(checkpoint);
}

template <CheckpointPart Part>
void load_field(Bytes& checkpoint, Part& part) {
  part.load_state(checkpoint);
}

template <WireValue Key, typename Value>
void save_field(CheckpointWriter& checkpoint, const std::map<Key, Value>& entries) {
  save_field(checkpoint, std::uint64_t{entries.size()});
  for (const auto& [key, value] : entries) {
    save_field(checkpoint, key);
    save_field(checkpoint, value);
  }
}

template <WireValue Key, typename Value>
void load_field(Bytes& checkpoint, std::map<Key, Value>& entries) {
  std::uint64_t count = 0;
  load_field(checkpoint, count);
  entries.clear();
  for (; count > 0; --count) {
    Key key{};
    load_field(checkpoint, key);
    load_field(checkpoint, entries[key]);
  }
}

void save_fields(CheckpointWriter& checkpoint, const auto&... fields) {
  (save_field(checkpoint, fields), ...);
}

void load_fields(Bytes& checkpoint, auto&... fields) { (load_field(checkpoint, fields), ...); }

}  // namespace kestrel
