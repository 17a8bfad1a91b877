#pragma once

#include <cstdint>
#include <span>

#include "core/bytes.h"

// Compresses rows of one size by omitting each bit position that no row of a group changes. It
// needs no schema, and has no branch that depends on a single row. See README.md.

namespace kestrel {

/// The functions below read and write rows in units of this size.
inline constexpr std::size_t kRowChunkSize = 16;

/// Returns the distance between two rows in the output of decode_bit_planes.
[[nodiscard]] constexpr std::size_t get_row_stride(std::size_t row_size) {
  return (row_size + kRowChunkSize - 1) / kRowChunkSize * kRowChunkSize;
}

/// Appends the encoding of the rows that start at `offsets` in `source`, which has
/// get_row_stride(`row_size`) bytes after each offset. `row_size` is from 1 to 255.
void encode_bit_planes(Bytes source, std::span<const std::uint32_t> offsets, std::size_t row_size,
                       ByteBuffer& output);

/// Removes an encoding from the start of `input`, and fills `rows`, whose size is a multiple of the
/// stride. Returns false if `input` is too short.
[[nodiscard]] bool decode_bit_planes(Bytes& input, std::size_t row_size, MutableBytes rows);

}  // namespace kestrel
