#include "storage/bit_planes.h"

#include <emmintrin.h>

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

using Vector [[gnu::vector_size(kRowChunkSize)]] = long long;

constexpr std::size_t kPlaneCount = 8;
constexpr std::size_t kLaneCount = sizeof(Vector);
constexpr std::size_t kGroupRowCount = kPlaneCount * kLaneCount;
constexpr std::size_t kMaxGroupSize = UINT8_MAX * (1 + kGroupRowCount);

/// One byte of each row of a group: lane `j` of element `i` belongs to row 8 `j` + `i`. After
/// transpose_bits, element `i` is the plane of bit `i`, with the rows in order.
using Column = std::array<Vector, kPlaneCount>;
using Matrix = std::array<Vector, kLaneCount>;

Vector load_vector(const std::byte* address) {
  Vector vector;
  std::memcpy(&vector, address, sizeof(vector));
  return vector;
}

void store_vector(std::byte* address, Vector vector) {
  std::memcpy(address, &vector, sizeof(vector));
}

bool is_zero(Vector vector) {
  return _mm_movemask_epi8(_mm_cmpeq_epi8(vector, Vector{})) == 0xFFFF;
}

[[gnu::always_inline]] inline void transpose_bytes(Matrix& matrix) {
#pragma GCC unroll 4
  for (int round = 0; round < 4; ++round) {
    Matrix result;
#pragma GCC unroll 8
    for (std::size_t index = 0; index < kLaneCount / 2; ++index) {
      result[2 * index] = _mm_unpacklo_epi8(matrix[index], matrix[index + kLaneCount / 2]);
      result[2 * index + 1] = _mm_unpackhi_epi8(matrix[index], matrix[index + kLaneCount / 2]);
    }
    matrix = result;
  }
}

/// Transposes the 8 by 8 bits of each lane. It is its own inverse.
[[gnu::always_inline]] inline void transpose_bits(Column& column) {
  constexpr std::array<char, 3> kMasks{0x55, 0x33, 0x0F};
#pragma GCC unroll 3
  for (std::size_t round = 0; round < kMasks.size(); ++round) {
    const int distance = 1 << round;
#pragma GCC unroll 8
    for (std::size_t low = 0; low < kPlaneCount; ++low) {
      if ((low & distance) == 0) {
        const Vector difference = (_mm_srli_epi64(column[low], distance) ^ column[low + distance]) &
                                  _mm_set1_epi8(kMasks[round]);
        column[low] ^= _mm_slli_epi64(difference, distance);
        column[low + distance] ^= difference;
      }
    }
  }
}

std::size_t get_plane_size(std::size_t row_count) { return (row_count + 7) / 8; }

/// Writes the mask of the planes that are not zero, and those planes. Returns the end.
std::byte* encode_column(Column column, std::size_t plane_size, std::byte* output) {
  std::byte& mask = *output++;
  mask = {};
  if (is_zero(column[0] | column[1] | column[2] | column[3] | column[4] | column[5] | column[6] |
              column[7])) {
    return output;
  }
  transpose_bits(column);
  unsigned bits = 0;
#pragma GCC unroll 8
  for (std::size_t bit = 0; bit < kPlaneCount; ++bit) {
    const unsigned is_stored = is_zero(column[bit]) ? 0 : 1;
    store_vector(output, column[bit]);
    output += is_stored * plane_size;
    bits |= is_stored << bit;
  }
  mask = static_cast<std::byte>(bits);
  return output;
}

/// `rows` starts with the row before the group. Returns the end of the output.
std::byte* encode_group(const std::array<const std::byte*, kGroupRowCount + 1>& rows,
                        std::size_t row_size, std::size_t plane_size, std::byte* output) {
  for (std::size_t start = 0; start < row_size; start += kRowChunkSize) {
    std::array<Column, kRowChunkSize> columns;
    for (std::size_t element = 0; element < kPlaneCount; ++element) {
      Matrix matrix;
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        const std::size_t index = kPlaneCount * lane + element;
        matrix[lane] = load_vector(rows[index] + start) ^ load_vector(rows[index + 1] + start);
      }
      transpose_bytes(matrix);
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kRowChunkSize; ++index) {
        columns[index][element] = matrix[index];
      }
    }
    for (std::size_t index = 0; index < std::min(kRowChunkSize, row_size - start); ++index) {
      output = encode_column(columns[index], plane_size, output);
    }
  }
  return output;
}

/// Lanes past `plane_size` get arbitrary values.
bool decode_column(Bytes& input, std::size_t plane_size, Column& result) {
  const auto mask = consume_value<std::uint8_t>(input);
  if (mask == 0) {
    result = {};
    return true;
  }
  if (!mask) {
    return false;
  }
  std::array<std::byte, sizeof(Column)> padded_input;
  const std::byte* planes = input.data();
  if (input.size() < sizeof(Column)) [[unlikely]] {
    std::ranges::fill(std::ranges::copy(input, padded_input.begin()).out, padded_input.end(),
                      std::byte{});
    planes = padded_input.data();
  }
  Column column;
  std::size_t size = 0;
#pragma GCC unroll 8
  for (std::size_t bit = 0; bit < kPlaneCount; ++bit) {
    const long long is_stored = (*mask >> bit) & 1;
    column[bit] = load_vector(planes + size) & -is_stored;
    size += is_stored * plane_size;
  }
  if (size > input.size()) {
    return false;
  }
  input = input.subspan(size);
  transpose_bits(column);
  result = column;
  return true;
}

bool decode_group(Bytes& input, std::size_t row_size, const std::byte* previous_row,
                  MutableBytes rows) {
  const std::size_t stride = get_row_stride(row_size);
  const std::size_t row_count = rows.size() / stride;
  for (std::size_t start = 0; start < row_size; start += kRowChunkSize) {
    std::array<Column, kRowChunkSize> columns;
    for (std::size_t index = 0; index < kRowChunkSize; ++index) {
      if (start + index >= row_size) {
        columns[index] = {};
      } else if (!decode_column(input, get_plane_size(row_count), columns[index])) {
        return false;
      }
    }
    std::array<Vector, kGroupRowCount> differences;
    for (std::size_t element = 0; element < kPlaneCount; ++element) {
      Matrix matrix;
#pragma GCC unroll 16
      for (std::size_t index = 0; index < kRowChunkSize; ++index) {
        matrix[index] = columns[index][element];
      }
      transpose_bytes(matrix);
#pragma GCC unroll 16
      for (std::size_t lane = 0; lane < kLaneCount; ++lane) {
        differences[kPlaneCount * lane + element] = matrix[lane];
      }
    }
    Vector chunk = load_vector(previous_row + start);
#pragma GCC unroll 4
    for (std::size_t index = 0; index < row_count; ++index) {
      chunk ^= differences[index];
      store_vector(rows.data() + index * stride + start, chunk);
    }
  }
  return true;
}

}  // namespace

void encode_bit_planes(Bytes source, std::span<const std::uint32_t> offsets, std::size_t row_size,
                       ByteBuffer& output) {
  if (offsets.empty()) {
    return;
  }
  append_bytes(output, source.subspan(offsets.front(), row_size));
  std::array<const std::byte*, kGroupRowCount + 1> rows;
  std::array<std::byte, kMaxGroupSize> group;
  for (std::size_t first = 1; first < offsets.size(); first += kGroupRowCount) {
    // A short group repeats its last row, which changes no bit.
    for (std::size_t index = 0; index < rows.size(); ++index) {
      rows[index] = source.data() + offsets[std::min(first - 1 + index, offsets.size() - 1)];
    }
    const std::size_t plane_size = get_plane_size(std::min(offsets.size() - first, kGroupRowCount));
    append_bytes(output, {group.data(), encode_group(rows, row_size, plane_size, group.data())});
  }
}

bool decode_bit_planes(Bytes& input, std::size_t row_size, MutableBytes rows) {
  if (rows.empty()) {
    return true;
  }
  if (input.size() < row_size) {
    return false;
  }
  std::ranges::copy(input.first(row_size), rows.begin());
  input = input.subspan(row_size);
  const std::size_t stride = get_row_stride(row_size);
  for (std::size_t offset = stride; offset < rows.size(); offset += kGroupRowCount * stride) {
    const std::size_t size = std::min(rows.size() - offset, kGroupRowCount * stride);
    if (!decode_group(input, row_size, &rows[offset - stride], rows.subspan(offset, size))) {
      return false;
    }
  }
  return true;
}

}  // namespace kestrel
