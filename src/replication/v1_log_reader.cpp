#include "replication/v1_log_reader.h"

#include <algorithm>
#include <array>

#include "storage/crc32c.h"

namespace kestrel::replication {
namespace {

constexpr std::size_t kRecordAlignment = 8;

struct V1SegmentHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header.
  std::uint32_t version = 0;
  std::array<char, 8> magic{};
  std::uint64_t number = 0;
  std::uint64_t previous_number = 0;  // 0 supersedes every segment with a lower number.
  std::uint64_t first_index = 0;
  std::uint64_t synced_index = 0;
  std::uint32_t previous_checksum = 0;
  std::uint32_t file_size = 0;
};

/// A journal record's header, and the header of the log entry that is its payload.
struct V1RecordHeader {
  std::uint32_t checksum = 0;  // Of the rest of the record.
  std::uint32_t previous_checksum = 0;
  std::uint64_t index = 0;
  std::uint32_t count = 0;
  std::uint32_t payload_size = 0;  // From `prefix` onward.
  V1Prefix prefix;
  std::uint64_t entry_size = 0;
};

bool has_valid_checksum(Bytes block) {
  return load_value<std::uint32_t>(block) == compute_crc32c(block.subspan(sizeof(std::uint32_t)));
}

}  // namespace

Result<std::optional<V1LogReader>> V1LogReader::open(DiskReader& disk, std::uint64_t index) {
  V1LogReader reader{disk};
  KESTREL_RETURN_IF_ERROR(reader.link_segments());
  auto& segments = reader.segments_;
  if (segments.empty()) {
    return std::nullopt;
  }
  while (segments.size() > 1 && segments[1].first_index <= index) {
    segments.pop_front();
  }
  reader.cursor_.index = segments.front().first_index - 1;
  reader.previous_checksum_ = segments.front().previous_checksum;
  return reader;
}

Result<> V1LogReader::link_segments() {
  const auto numbers = kV1SegmentNames.list_numbers(*disk_);
  KESTREL_RETURN_IF_ERROR(numbers);
  for (const std::uint64_t number : *numbers) {
    const auto prefix =
        disk_->read_file_prefix(kV1SegmentNames.format_name(number), sizeof(V1SegmentHeader));
    KESTREL_RETURN_IF_ERROR(prefix);
    Bytes bytes = *prefix;
    const auto header = consume_value<V1SegmentHeader>(bytes);
    if (!header || !has_valid_checksum(*prefix) || header->number != number ||
        header->first_index == 0) {
      continue;
    }
    if (header->previous_number == 0) {
      segments_.clear();
    }
    if (segments_.empty() || header->previous_number == segments_.back().number) {
      segments_.push_back({number, header->first_index, header->previous_checksum});
    }
    synced_index_ = header->synced_index;
  }
  return {};
}

Result<ByteBuffer> V1LogReader::read_segment() {
  ByteBuffer entries;
  while (entries.empty() && !segments_.empty() &&
         segments_.front().first_index == cursor_.index + 1 &&
         segments_.front().previous_checksum == previous_checksum_) {
    const auto content = disk_->read_file(kV1SegmentNames.format_name(segments_.front().number));
    KESTREL_RETURN_IF_ERROR(content);
    segments_.pop_front();
    Bytes records = Bytes{*content}.subspan(std::min(content->size(), sizeof(V1SegmentHeader)));
    while (convert_record(records, entries)) {
    }
  }
  if (entries.empty() && cursor_.index < synced_index_) {
    corruption_ = {fmt::format("the log of format 1 is corrupt at index {}", cursor_.index + 1)};
  }
  return entries;
}

/// Moves the first record of `records` to `entries`. Returns false if it is not the next one.
bool V1LogReader::convert_record(Bytes& records, ByteBuffer& entries) {
  if (records.size() < sizeof(V1RecordHeader)) {
    return false;
  }
  const auto header = load_value<V1RecordHeader>(records);
  const std::size_t size = offsetof(V1RecordHeader, prefix) + header.payload_size;
  if (header.index != cursor_.index + 1 || header.previous_checksum != previous_checksum_ ||
      size < sizeof(header) || size > std::min(records.size(), kMaxEntrySize) ||
      !has_valid_checksum(records.first(size))) {
    return false;
  }
  const std::size_t entry_offset = entries.size();
  append_value(entries, EntryHeader{});
  append_value(entries, header.prefix);
  append_bytes(entries, records.first(size).subspan(sizeof(header)));
  cursor_.advance(
      seal_entry(MutableBytes{entries}.subspan(entry_offset), cursor_.get_position(), kV1Tag, 0));
  previous_checksum_ = header.checksum;
  const std::size_t padded_size =
      (size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
  records = records.subspan(std::min(padded_size, records.size()));
  return true;
}

}  // namespace kestrel::replication
