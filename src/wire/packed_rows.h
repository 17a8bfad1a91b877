#pragma once

#include <bit>
#include <cstddef>
#include <cstdint>
#include <optional>

#include "core/bytes.h"

// Packs an array of structs into the bytes that differ between them. A packed array is a 64-bit
// mask of the varying bytes, the other bytes once, and then the varying bytes of each row.

namespace kestrel {

struct RowLayout {
  static constexpr std::size_t kMinRowSize = 16;
  static constexpr std::size_t kMaxRowSize = 64;
  /// Fewer rows are not worth the fixed cost of packing.
  static constexpr std::size_t kMinRowCount = 8;

  std::size_t row_size = 0;
  std::uint64_t varying_mask = 0;  // Bit i is set if byte i is stored for each row. Never 0.

  /// `rows` has at least one row of `row_size` bytes.
  [[nodiscard]] static RowLayout from_rows(Bytes rows, std::size_t row_size);

  [[nodiscard]] std::size_t get_packed_row_size() const { return std::popcount(varying_mask); }
  /// Returns the size of what precedes the packed rows.
  [[nodiscard]] std::size_t get_frame_size() const {
    return sizeof(varying_mask) + row_size - get_packed_row_size();
  }
  /// Returns how many rows fit a packed array of `size` bytes, which has room for the frame.
  [[nodiscard]] std::size_t get_capacity(std::size_t size) const {
    return (size - get_frame_size()) / get_packed_row_size();
  }
};

/// Appends the packed array of `rows` to `output`. `layout` is that of these rows, or of more.
void pack_rows(RowLayout layout, Bytes rows, ByteBuffer& output);

/// A view of a valid packed array, which has at least one row.
class PackedRows {
 public:
  /// Returns std::nullopt if `bytes` is malformed.
  [[nodiscard]] static std::optional<PackedRows> parse(Bytes bytes, std::size_t row_size);

  [[nodiscard]] RowLayout get_layout() const { return layout_; }
  [[nodiscard]] std::size_t get_row_count() const {
    return rows_.size() / layout_.get_packed_row_size();
  }
  /// Returns the bytes that all rows share, in their order.
  [[nodiscard]] Bytes get_constant_bytes() const { return frame_.subspan(sizeof(std::uint64_t)); }
  /// `output` has the size of all rows.
  void unpack_rows(MutableBytes output) const;
  /// Appends the packed array of the rows from `first_index`, which is below the row count.
  void append_suffix(std::size_t first_index, ByteBuffer& output) const;

 private:
  PackedRows(RowLayout layout, Bytes bytes)
      : layout_{layout},
        frame_{bytes.first(layout.get_frame_size())},
        rows_{bytes.subspan(frame_.size())} {}

  RowLayout layout_;
  Bytes frame_;
  Bytes rows_;
};

}  // namespace kestrel
