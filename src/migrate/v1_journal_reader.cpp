#include "migrate/v1_journal_reader.h"

#include <algorithm>
#include <charconv>
#include <memory>
#include <optional>
#include <utility>

#include "storage/crc32c.h"
#include "stream/journal/event_block.h"

namespace kestrel {
namespace {

constexpr std::size_t kSegmentHeaderSize = 56;
constexpr std::size_t kPatchHeaderSize = 24;  // Starts with the checksum of the rest of the file.
constexpr std::size_t kRecordAlignment = 8;
constexpr std::size_t kMaxRecordSize = 17 << 10;
constexpr std::uint64_t kPatchEventCount = 2048;

struct V1RecordHeader {
  std::uint32_t checksum = 0;  // Of the rest of the record.
  std::uint32_t previous_checksum = 0;
  Sequence first{};
  std::uint32_t event_count = 0;
  std::uint32_t payload_size = 0;
};

bool is_patch(const std::string& name) { return name.ends_with(".patch"); }

bool has_valid_checksum(Bytes bytes) {
  const auto checksum = consume_value<std::uint32_t>(bytes);
  return checksum == compute_crc32c(bytes);
}

std::optional<V1RecordHeader> parse_record(Bytes bytes) {
  Bytes payload = bytes;
  const auto header = consume_value<V1RecordHeader>(payload);
  const bool is_valid = header && header->first != Sequence{} && header->event_count > 0 &&
                        header->event_count <= kBlockEventCount &&
                        header->payload_size <= std::min(payload.size(), kMaxRecordSize) &&
                        has_valid_checksum(bytes.first(sizeof(*header) + header->payload_size));
  return is_valid ? header : std::nullopt;
}

}  // namespace

std::optional<std::uint8_t> parse_v1_generation(std::string_view name) {
  constexpr std::string_view kPrefix = "trades.v1.g";
  std::uint8_t generation = 0;
  const bool is_valid =
      name.starts_with(kPrefix) &&
      std::from_chars(name.begin() + kPrefix.size(), name.end(), generation).ec == std::errc{};
  return is_valid ? std::optional{generation} : std::nullopt;
}

V1JournalReader::V1JournalReader(DiskReader& disk, const std::vector<std::string>& names)
    : disk_{&disk} {
  for (const std::string& name : names) {
    if (!parse_v1_generation(name)) {
      continue;
    }
    const Sequence first = read_first_sequence(name);
    files_.emplace(first, name);
    if (first != Sequence{}) {
      (is_patch(name) ? patches_ : segments_).insert_or_assign(first, name);
    }
  }
  loaded_name_.clear();
  loaded_bytes_.reset();
  records_.clear();
}

/// Loads the segment and then the patch that can have `sequence`, until `should_stop` is true.
void V1JournalReader::load_candidate_files(Sequence sequence, auto&& should_stop) {
  if (const auto next = segments_.upper_bound(sequence); next != segments_.begin()) {
    load_file(std::prev(next)->second);
    if (should_stop()) {
      return;
    }
  }
  const auto next = patches_.upper_bound(sequence);
  if (next != patches_.begin() && sequence - std::prev(next)->first < kPatchEventCount) {
    load_file(std::prev(next)->second);
    should_stop();
  }
}

bool V1JournalReader::read_events(Sequence first, std::size_t max_count,
                                  std::vector<StreamEvent>& events) {
  const auto read_loaded_events = [&] {
    const auto record = std::ranges::partition_point(
        records_, [&](const Record& candidate) { return candidate.range.last < first; });
    return record != records_.end() && record->range.contains(first) &&
           decode_events(record->payload, record->range.get_count(),
                         first - record->range.after - 1, max_count, events) &&
           events.front().sequence == first;
  };
  bool is_read = read_loaded_events();
  if (!is_read) {
    load_candidate_files(first, [&] { return is_read = read_loaded_events(); });
  }
  return is_read;
}

Sequence V1JournalReader::find_next_sequence(Sequence sequence) {
  const auto next_file = files_.upper_bound(sequence);
  Sequence next = next_file == files_.end() ? kMaxSequence : next_file->first;
  load_candidate_files(sequence, [&] {
    const auto record = std::ranges::partition_point(
        records_, [&](const Record& candidate) { return candidate.range.after < sequence; });
    next = record == records_.end() ? next : std::min(next, record->range.after + 1);
    return false;
  });
  return next;
}

Sequence V1JournalReader::find_last_sequence(SequenceRange range) {
  Sequence last = range.after;
  load_candidate_files(range.last, [&] {
    last = records_.empty() ? last : std::max(last, records_.back().range.last);
    return true;
  });
  return last;
}

Sequence V1JournalReader::read_first_sequence(const std::string& name) {
  const auto prefix = disk_->read_file_prefix(name, kSegmentHeaderSize + kMaxRecordSize);
  if (!is_patch(name) && prefix && prefix->size() > kSegmentHeaderSize) {
    if (const auto header = parse_record(Bytes{*prefix}.subspan(kSegmentHeaderSize))) {
      return header->first;
    }
  }
  load_file(name);
  return records_.empty() ? Sequence{} : records_.front().range.after + 1;
}

void V1JournalReader::load_file(const std::string& name) {
  if (std::exchange(loaded_name_, name) == name) {
    return;
  }
  records_.clear();
  const auto file = disk_->open_file(name);
  loaded_bytes_ =
      std::make_shared<ByteBuffer>(file ? read_surviving_bytes(**file, 0) : ByteBuffer{});
  const Bytes bytes{*loaded_bytes_};
  if (is_patch(name)) {
    if (bytes.size() >= kPatchHeaderSize + sizeof(StreamEvent) && has_valid_checksum(bytes)) {
      const Bytes payload = bytes.subspan(kPatchHeaderSize);
      const Sequence after = load_value<StreamEvent>(payload).sequence - 1;
      records_.push_back({{after, after + payload.size() / sizeof(StreamEvent)}, payload});
    }
    return;
  }
  for (std::size_t offset = kSegmentHeaderSize; offset < bytes.size(); offset += kRecordAlignment) {
    if (const auto header = parse_record(bytes.subspan(offset))) {
      records_.push_back({{header->first - 1, header->first + (header->event_count - 1)},
                          bytes.subspan(offset + sizeof(*header), header->payload_size)});
      offset += (sizeof(*header) + header->payload_size - 1) / kRecordAlignment * kRecordAlignment;
    }
  }
}

}  // namespace kestrel
