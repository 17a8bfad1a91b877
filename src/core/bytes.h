#pragma once

#include <array>
#include <bit>
#include <cstddef>
#include <cstdint>
#include <cstring>
#include <optional>
#include <span>
#include <tuple>
#include <type_traits>
#include <vector>

#include "core/assert.h"

namespace kestrel {

using Bytes = std::span<const std::byte>;
using MutableBytes = std::span<std::byte>;
using ByteBuffer = std::vector<std::byte>;

static_assert(std::endian::native == std::endian::little, "internal formats are little-endian");

template <typename Value>
consteval bool check_any_bytes_are_valid() {
  std::array<std::uint8_t, sizeof(Value)> bytes{};
  bytes.fill(0xff);
  std::ignore = std::bit_cast<Value>(bytes);  // Clang rejects a `bool` member here: use Flag.
  return true;
}

/// A type whose memory layout is its encoding: trivially copyable, without implicit padding, and
/// without an invalid bit pattern.
template <typename Value>
concept WireValue =
    std::has_unique_object_representations_v<Value> && check_any_bytes_are_valid<Value>();

template <WireValue Value>
[[nodiscard]] Bytes to_bytes(const Value& value) {
  return std::as_bytes(std::span{&value, 1});
}

/// Copies a value from the start of `bytes`, whose size the caller has already validated.
template <WireValue Value>
[[nodiscard]] Value load_value(Bytes bytes) {
  KESTREL_ASSERT(bytes.size() >= sizeof(Value), "size {} < {}", bytes.size(), sizeof(Value));
  Value value;
  std::memcpy(static_cast<void*>(&value), bytes.data(), sizeof(Value));
  return value;
}

/// Removes a value from the start of `bytes`. Returns std::nullopt if `bytes` is too short.
template <WireValue Value>
[[nodiscard]] std::optional<Value> consume_value(Bytes& bytes) {
  if (bytes.size() < sizeof(Value)) {
    return std::nullopt;
  }
  const auto value = load_value<Value>(bytes);
  bytes = bytes.subspan(sizeof(Value));
  return value;
}

void append_bytes(ByteBuffer& buffer, Bytes bytes);

template <WireValue Value>
void append_value(ByteBuffer& buffer, const Value& value) {
  append_bytes(buffer, to_bytes(value));
}

}  // namespace kestrel
