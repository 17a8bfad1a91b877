#include "wire/packed_rows.h"

#include <tmmintrin.h>

#include <algorithm>
#include <array>

namespace kestrel {
namespace {

constexpr std::size_t kVectorSize = sizeof(__m128i);
constexpr std::size_t kVectorCount = RowLayout::kMaxRowSize / kVectorSize;
using VectorBytes = std::array<std::uint8_t, kVectorSize>;

/// The last vectors of a short row overlap the earlier ones, which own the shared bytes.
std::size_t get_vector_offset(std::size_t row_size, std::size_t index) {
  return std::min(index * kVectorSize, row_size - kVectorSize);
}

__m128i load_vector(const void* address) {
  return _mm_loadu_si128(static_cast<const __m128i*>(address));
}

void store_vector(void* address, __m128i vector) {
  _mm_storeu_si128(static_cast<__m128i*>(address), vector);
}

/// Converts between one vector of a row and its varying bytes.
struct Shuffle {
  std::size_t row_offset = 0;
  std::size_t packed_offset = 0;
  VectorBytes packing_indexes{};
  VectorBytes unpacking_indexes{};
};

/// The indexes of a Shuffle for 8 bytes, and how many of those vary.
struct HalfShuffle {
  std::uint64_t packing_indexes = 0;
  std::uint64_t unpacking_indexes = 0;
  std::size_t size = 0;
};

/// Indexed by the mask of the varying bytes.
constexpr auto kHalfShuffles = [] {
  constexpr std::uint64_t kZeroIndex = 0x80;
  std::array<HalfShuffle, 256> shuffles{};
  for (std::size_t mask = 0; mask < shuffles.size(); ++mask) {
    HalfShuffle& shuffle = shuffles[mask];
    for (std::uint64_t offset = 0; offset < 8; ++offset) {
      const bool is_varying = (mask >> offset & 1) != 0;
      shuffle.packing_indexes |= (is_varying ? offset : 0) << (8 * shuffle.size);
      shuffle.unpacking_indexes |= (is_varying ? shuffle.size++ : kZeroIndex) << (8 * offset);
    }
  }
  return shuffles;
}();

std::array<Shuffle, kVectorCount> compute_shuffles(RowLayout layout) {
  constexpr std::uint64_t kOnes = 0x0101'0101'0101'0101;
  const auto store_indexes = [](std::uint8_t* address, std::uint64_t indexes) {
    std::memcpy(address, &indexes, sizeof(indexes));
  };
  std::array<Shuffle, kVectorCount> shuffles;
  std::size_t packed_offset = 0;
  for (std::size_t index = 0; index < kVectorCount; ++index) {
    Shuffle& shuffle = shuffles[index];
    shuffle.row_offset = get_vector_offset(layout.row_size, index);
    shuffle.packed_offset = packed_offset;
    const std::uint64_t mask =
        (layout.varying_mask & UINT64_MAX << (index * kVectorSize)) >> shuffle.row_offset;
    const HalfShuffle& low = kHalfShuffles[mask & 0xFF];
    const HalfShuffle& high = kHalfShuffles[mask >> 8 & 0xFF];
    store_indexes(shuffle.packing_indexes.data(), low.packing_indexes);
    store_indexes(&shuffle.packing_indexes[low.size], high.packing_indexes + 8 * kOnes);
    store_indexes(shuffle.unpacking_indexes.data(), low.unpacking_indexes);
    store_indexes(&shuffle.unpacking_indexes[8], high.unpacking_indexes + low.size * kOnes);
    packed_offset += low.size + high.size;
  }
  return shuffles;
}

std::uint64_t get_constant_mask(RowLayout layout) {
  return ~layout.varying_mask & (UINT64_MAX >> (RowLayout::kMaxRowSize - layout.row_size));
}

/// Overwrites up to kVectorSize bytes after the last packed row.
[[gnu::target("ssse3")]] void shuffle_into_packed(RowLayout layout, Bytes rows, std::byte* output) {
  const auto shuffles = compute_shuffles(layout);
  const std::size_t packed_size = layout.get_packed_row_size();
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size();
       row += layout.row_size, output += packed_size) {
#pragma GCC unroll 4
    for (const Shuffle& shuffle : shuffles) {
      store_vector(output + shuffle.packed_offset,
                   _mm_shuffle_epi8(load_vector(row + shuffle.row_offset),
                                    load_vector(&shuffle.packing_indexes)));
    }
  }
}

/// Reads up to kVectorSize bytes after the last packed row.
[[gnu::target("ssse3")]] void shuffle_into_rows(RowLayout layout,
                                                const std::array<Shuffle, kVectorCount>& shuffles,
                                                const std::byte* constant_row,
                                                const std::byte* input, MutableBytes rows) {
  const std::size_t packed_size = layout.get_packed_row_size();
  const auto local_shuffles = shuffles;  // No store can alias them.
  for (std::byte* row = rows.data(); row != rows.data() + rows.size();
       row += layout.row_size, input += packed_size) {
#pragma GCC unroll 4
    for (std::size_t count = kVectorCount; count > 0; --count) {
      const Shuffle& shuffle = local_shuffles[count - 1];
      const __m128i varying_bytes = _mm_shuffle_epi8(load_vector(input + shuffle.packed_offset),
                                                     load_vector(&shuffle.unpacking_indexes));
      store_vector(row + shuffle.row_offset,
                   _mm_or_si128(varying_bytes, load_vector(constant_row + shuffle.row_offset)));
    }
  }
}

}  // namespace

RowLayout RowLayout::from_rows(Bytes rows, std::size_t row_size) {
  using Vector [[gnu::vector_size(kVectorSize)]] = long long;
  struct Difference {
    Vector bits{};
  };
  std::array<Difference, kVectorCount> differences;
  for (const std::byte* row = rows.data(); row != rows.data() + rows.size(); row += row_size) {
#pragma GCC unroll 4
    for (std::size_t index = 0; index < kVectorCount; ++index) {
      const std::size_t offset = get_vector_offset(row_size, index);
      differences[index].bits |= load_vector(row + offset) ^ load_vector(rows.data() + offset);
    }
  }
  std::uint64_t mask = 0;
  for (std::size_t index = 0; index < kVectorCount; ++index) {
    const std::uint64_t equal_mask =
        _mm_movemask_epi8(_mm_cmpeq_epi8(differences[index].bits, _mm_setzero_si128()));
    mask |= (equal_mask ^ 0xFFFF) << get_vector_offset(row_size, index);
  }
  // The size of the array gives the row count, so a packed row cannot be empty.
  return {row_size, mask != 0 ? mask : std::uint64_t{1} << (row_size - 1)};
}

void pack_rows(RowLayout layout, Bytes rows, ByteBuffer& output) {
  const std::size_t start = output.size();
  const std::size_t end = start + layout.get_frame_size() +
                          rows.size() / layout.row_size * layout.get_packed_row_size();
  output.resize(end + kVectorSize);
  std::byte* position = std::ranges::copy(to_bytes(layout.varying_mask), &output[start]).out;
  for (std::uint64_t bits = get_constant_mask(layout); bits != 0; bits &= bits - 1) {
    *position++ = rows[std::countr_zero(bits)];
  }
  shuffle_into_packed(layout, rows, position);
  output.resize(end);
}

std::optional<PackedRows> PackedRows::parse(Bytes bytes, std::size_t row_size) {
  if (bytes.size() < sizeof(std::uint64_t) + row_size) {
    return std::nullopt;
  }
  const RowLayout layout{row_size, load_value<std::uint64_t>(bytes)};
  const bool is_valid =
      layout.varying_mask != 0 &&
      static_cast<std::size_t>(std::bit_width(layout.varying_mask)) <= row_size &&
      (bytes.size() - layout.get_frame_size()) % layout.get_packed_row_size() == 0;
  return is_valid ? std::optional{PackedRows{layout, bytes}} : std::nullopt;
}

void PackedRows::unpack_rows(MutableBytes output) const {
  std::array<std::byte, RowLayout::kMaxRowSize> constant_row{};
  const std::byte* constant = get_constant_bytes().data();
  for (std::uint64_t bits = get_constant_mask(layout_); bits != 0; bits &= bits - 1) {
    constant_row[std::countr_zero(bits)] = *constant++;
  }
  // The last rows are read from a copy with room for the overrun.
  const std::size_t packed_size = layout_.get_packed_row_size();
  const std::size_t direct_count =
      (std::max(rows_.size(), kVectorSize) - kVectorSize) / packed_size;
  std::array<std::byte, RowLayout::kMaxRowSize + 2 * kVectorSize> last_rows{};
  std::ranges::copy(rows_.subspan(direct_count * packed_size), last_rows.begin());
  const auto shuffles = compute_shuffles(layout_);
  const std::size_t direct_size = direct_count * layout_.row_size;
  shuffle_into_rows(layout_, shuffles, constant_row.data(), rows_.data(),
                    output.first(direct_size));
  shuffle_into_rows(layout_, shuffles, constant_row.data(), last_rows.data(),
                    output.subspan(direct_size));
}

void PackedRows::append_suffix(std::size_t first_index, ByteBuffer& output) const {
  append_bytes(output, frame_);
  append_bytes(output, rows_.subspan(first_index * layout_.get_packed_row_size()));
}

}  // namespace kestrel
