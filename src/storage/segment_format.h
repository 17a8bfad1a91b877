#pragma once

#include <array>
#include <cstdint>
#include <optional>

#include "storage/journal_record.h"

// A segment file is a SegmentHeader, records aligned to 8 bytes, zeros, and a footer. The footer
// is a sparse index that is written when the segment is sealed. See docs/storage.md.

namespace kestrel {

inline constexpr std::uint32_t kSegmentVersion = 1;
inline constexpr std::size_t kMinSegmentSize = 256;
inline constexpr std::size_t kMaxSegmentSize = 1 << 30;
/// Entry i of the sparse index locates the record that contains offset i * kSparseIndexStride.
inline constexpr std::size_t kSparseIndexStride = 32 << 10;

/// Written once, when a preallocated file becomes the journal's tail.
struct SegmentHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header.
  std::uint32_t version = kSegmentVersion;
  std::array<char, 8> magic{'K', 'S', 'T', 'R', 'J', 'R', 'N', 'L'};
  std::uint64_t number = 0;
  std::uint64_t previous_number = 0;  // 0 supersedes every segment with a lower number.
  std::uint64_t first_index = 0;
  std::uint64_t synced_index = 0;  // Recovery need not scan the records through this index.
  std::uint32_t previous_checksum = 0;
  std::uint32_t file_size = 0;
};
static_assert(sizeof(SegmentHeader) == 56);

struct RecordHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header and the payload.
  /// Chains the records, so that a torn overwrite cannot join a new record to an old one.
  std::uint32_t previous_checksum = 0;
  std::uint64_t first_index = 0;
  std::uint32_t count = 0;
  std::uint32_t payload_size = 0;
};
static_assert(sizeof(RecordHeader) == 24);

/// The start of a record, or the end of the last one.
struct SegmentPosition {
  std::uint64_t index = 0;
  std::uint32_t offset = 0;  // 0 marks an unused entry.
  std::uint32_t previous_checksum = 0;

  bool operator==(const SegmentPosition&) const = default;
};
static_assert(sizeof(SegmentPosition) == 16);

void write_segment_header(MutableBytes segment, SegmentHeader header);
/// Returns whether any header byte is nonzero, which is false for a spare or an erased segment.
[[nodiscard]] bool has_segment_header(Bytes segment);
/// Returns std::nullopt for an unused, torn or corrupt header. Does not check the version.
[[nodiscard]] std::optional<SegmentHeader> parse_segment_header(Bytes segment);
[[nodiscard]] SegmentPosition get_first_position(const SegmentHeader& header);

[[nodiscard]] std::size_t get_footer_offset(std::size_t segment_size);
[[nodiscard]] std::span<const SegmentPosition> get_footer(Bytes segment);
/// Returns the last used entry that starts at or before `index`, or else the first entry.
[[nodiscard]] SegmentPosition search_sparse_index(std::span<const SegmentPosition> entries,
                                                  std::uint64_t index);
/// Returns `segment` without its footer.
[[nodiscard]] Bytes get_record_area(Bytes segment);
[[nodiscard]] std::size_t get_record_size(std::size_t payload_size);
/// Returns a segment size that is sufficient for one record of `payload_size` bytes.
[[nodiscard]] std::size_t get_required_segment_size(std::size_t payload_size);

/// Writes a record at `position` and returns the position after it.
[[nodiscard]] SegmentPosition write_record(MutableBytes segment, SegmentPosition position,
                                           Bytes payload_header, Bytes payload_body,
                                           std::uint32_t count);
/// Returns the position after the record at `position`, or std::nullopt unless the record's header
/// matches `position` and the record is within `record_area`. Does not verify the checksum.
[[nodiscard]] std::optional<SegmentPosition> skip_record(Bytes record_area,
                                                         SegmentPosition position);
/// Returns the record at the start of `bytes`, or std::nullopt if its checksum is wrong.
[[nodiscard]] std::optional<JournalRecord> parse_record(Bytes bytes);
/// Returns whether a record was completely written at or after `position`. An interrupted append
/// does not count: the checksum is stored last, so it is still 0.
[[nodiscard]] bool has_record_from(Bytes record_area, SegmentPosition position);

}  // namespace kestrel
