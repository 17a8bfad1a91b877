#include "storage/segment_format.h"

#include <algorithm>

#include "core/prefetch.h"
#include "storage/crc32c.h"

namespace kestrel {
namespace {

constexpr std::size_t kAlignment = 8;

/// Returns the value that the leading checksum field of `block` must have.
std::uint32_t compute_block_checksum(Bytes block) {
  return compute_crc32c(block.subspan(sizeof(std::uint32_t)));
}

}  // namespace

void write_segment_header(MutableBytes segment, SegmentHeader header) {
  header.checksum = compute_block_checksum(to_bytes(header));
  std::ranges::copy(to_bytes(header), segment.begin());
}

bool has_segment_header(Bytes segment) {
  return std::ranges::any_of(segment.first(std::min(segment.size(), sizeof(SegmentHeader))),
                             [](std::byte value) { return value != std::byte{0}; });
}

std::optional<SegmentHeader> parse_segment_header(Bytes segment) {
  if (segment.size() < kMinSegmentSize) {
    return std::nullopt;
  }
  const auto header = load_value<SegmentHeader>(segment);
  if (header.magic != SegmentHeader{}.magic ||
      header.checksum != compute_block_checksum(to_bytes(header))) {
    return std::nullopt;
  }
  return header;
}

SegmentPosition get_first_position(const SegmentHeader& header) {
  return {header.first_index, sizeof(SegmentHeader), header.previous_checksum};
}

std::size_t get_footer_offset(std::size_t segment_size) {
  const std::size_t entry_count = segment_size / kSparseIndexStride + 1;
  return segment_size / kAlignment * kAlignment - entry_count * sizeof(SegmentPosition);
}

std::span<const SegmentPosition> get_footer(Bytes segment) {
  const Bytes footer = segment.subspan(get_footer_offset(segment.size()));
  return {reinterpret_cast<const SegmentPosition*>(footer.data()),
          footer.size() / sizeof(SegmentPosition)};
}

SegmentPosition search_sparse_index(std::span<const SegmentPosition> entries, std::uint64_t index) {
  const auto is_candidate = [index](SegmentPosition entry) {
    return entry.offset != 0 && entry.index <= index;
  };
  return *std::prev(std::partition_point(entries.begin() + 1, entries.end(), is_candidate));
}

Bytes get_record_area(Bytes segment) { return segment.first(get_footer_offset(segment.size())); }

std::size_t get_record_size(std::size_t payload_size) {
  return sizeof(RecordHeader) + (payload_size + kAlignment - 1) / kAlignment * kAlignment;
}

std::size_t get_required_segment_size(std::size_t payload_size) {
  // Twice the entries for the record alone, because the footer's own size adds entries.
  const std::size_t record_size = get_record_size(payload_size);
  const std::size_t entry_count = 2 * (record_size / kSparseIndexStride + 1);
  return sizeof(SegmentHeader) + record_size + entry_count * sizeof(SegmentPosition);
}

SegmentPosition write_record(MutableBytes segment, SegmentPosition position, Bytes payload_header,
                             Bytes payload_body, std::uint32_t count) {
  const auto payload_size = static_cast<std::uint32_t>(payload_header.size() + payload_body.size());
  const RecordHeader header{0, position.previous_checksum, position.index, count, payload_size};
  const MutableBytes record = segment.subspan(position.offset, sizeof(header) + payload_size);
  auto output = record.data();
  for (const Bytes part : {to_bytes(header), payload_header, payload_body}) {
    output = std::copy_n(part.data(), part.size(), output);
  }
  const std::uint32_t checksum = compute_block_checksum(record);
  std::memcpy(record.data(), &checksum, sizeof(checksum));
  const auto record_size = static_cast<std::uint32_t>(get_record_size(payload_size));
  // Stays this far ahead of the appends, which would otherwise wait for memory.
  constexpr std::size_t kPrefetchDistance = 2048;
  if (position.offset + record_size + kPrefetchDistance <= segment.size()) {
    const std::size_t size = std::min<std::size_t>(record_size, kPrefetchDistance);
    prefetch_bytes(record.data() + record_size + kPrefetchDistance - size, size);
  }
  return {position.index + count, position.offset + record_size, checksum};
}

std::optional<SegmentPosition> skip_record(Bytes record_area, SegmentPosition position) {
  if (position.offset + sizeof(RecordHeader) > record_area.size()) {
    return std::nullopt;
  }
  const auto header = load_value<RecordHeader>(record_area.subspan(position.offset));
  const std::size_t end_offset = position.offset + get_record_size(header.payload_size);
  if (header.first_index != position.index || header.count == 0 ||
      header.previous_checksum != position.previous_checksum || end_offset > record_area.size()) {
    return std::nullopt;
  }
  return SegmentPosition{position.index + header.count, static_cast<std::uint32_t>(end_offset),
                         header.checksum};
}

std::optional<JournalRecord> parse_record(Bytes bytes) {
  Bytes payload = bytes;
  const auto header = consume_value<RecordHeader>(payload);
  if (!header || header->payload_size > payload.size()) {
    return std::nullopt;
  }
  const Bytes record = bytes.first(sizeof(RecordHeader) + header->payload_size);
  if (header->checksum != compute_block_checksum(record)) {
    return std::nullopt;
  }
  return JournalRecord{header->first_index, header->count, payload.first(header->payload_size)};
}

bool has_record_from(Bytes record_area, SegmentPosition position) {
  for (std::size_t offset = position.offset; offset + sizeof(RecordHeader) <= record_area.size();
       offset += kAlignment) {
    const Bytes bytes = record_area.subspan(offset);
    const auto header = load_value<RecordHeader>(bytes);
    // Avoids computing a checksum at most offsets inside a payload.
    const bool is_index_in_range =
        header.first_index > position.index && header.first_index - position.index <= UINT32_MAX;
    if (offset == position.offset ? header.checksum != 0
                                  : is_index_in_range && parse_record(bytes)) {
      return true;
    }
  }
  return false;
}

}  // namespace kestrel
