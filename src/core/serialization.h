#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/bytes.h"

// Checkpoint fields. Input has passed a checksum, so a short read violates an invariant.

namespace kestrel {

template <WireValue Value>
void save_field(ByteBuffer& checkpoint, const Value& value) {
  append_value(checkpoint, value);
}

template <WireValue Value>
void save_array(ByteBuffer& checkpoint, std::span<const Value> values) {
  append_value(checkpoint, std::uint64_t{values.size()});
  append_bytes(checkpoint, std::as_bytes(values));
}

template <WireValue Value>
void save_field(ByteBuffer& checkpoint, const std::vector<Value>& values) {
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

void save_fields(ByteBuffer& checkpoint, const auto&... fields) {
  (save_field(checkpoint, fields), ...);
}

void load_fields(Bytes& checkpoint, auto&... fields) { (load_field(checkpoint, fields), ...); }

}  // namespace kestrel
