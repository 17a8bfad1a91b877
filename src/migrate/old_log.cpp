#include "migrate/old_log.h"

#include <algorithm>
#include <array>
#include <deque>

#include "core/ids.h"
#include "core/serialization.h"
#include "storage/crc32c.h"

namespace kestrel::migrate {
namespace {

using replication::CheckpointImage;

constexpr FileNamePattern kV2SegmentNames{"log", "entries"};
constexpr VersionRange kOldCheckpointVersions{1, replication::kCheckpointVersions.newest};
constexpr CommandTag kV1Tag = kFirstReservedTag + 1;  // The body is a V1Prefix and its commands.
constexpr std::size_t kRecordAlignment = 8;

struct V1Prefix {
  std::uint64_t view = 0;
  std::uint64_t commit_index = 0;
  WallTime time;
};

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

struct V1CheckpointHeader {
  std::uint64_t view = 0;
  std::uint64_t index = 0;
  std::uint64_t interval_bytes = 0;
};

struct V2SegmentHeader {
  std::uint32_t checksum = 0;  // Of the rest of the header.
  std::uint32_t version = 0;
  std::array<char, 8> magic{};
  LogCursor start;
};
static_assert(sizeof(V2SegmentHeader) == 104);

bool has_valid_checksum(Bytes block) {
  return load_value<std::uint32_t>(block) == compute_crc32c(block.subspan(sizeof(std::uint32_t)));
}

template <typename Header>
std::optional<Header> consume_header(Bytes& bytes) {
  const bool is_intact =
      bytes.size() >= sizeof(Header) && has_valid_checksum(bytes.first(sizeof(Header)));
  return is_intact ? consume_value<Header>(bytes) : std::nullopt;
}

OldEntry make_v1_entry(std::uint64_t index, const V1Prefix& prefix, Bytes commands) {
  const LogContext context{
      .view = prefix.view, .base_time = {prefix.time}, .commit_index = prefix.commit_index};
  return {.cursor = {.index = index, .context = context}, .v1_commands = commands};
}

/// Removes the first entry from `entries`, if it is intact and follows `previous`.
std::optional<OldEntry> consume_v2_entry(Bytes& entries, const LogCursor& previous) {
  const auto entry = consume_entry(entries);
  const std::array<std::uint64_t, 2> seed{to_underlying(previous.context.history_id),
                                          previous.index};
  if (!entry ||
      entry->header.checksum != compute_crc32c(entry->bytes.subspan(sizeof(std::uint32_t)),
                                               compute_crc32c(to_bytes(seed)))) {
    return std::nullopt;
  }
  if (Bytes body = entry->get_body(); entry->header.tag == kV1Tag) {
    const auto prefix = consume_value<V1Prefix>(body);
    return prefix ? std::optional{make_v1_entry(previous.index + 1, *prefix, body)} : std::nullopt;
  }
  OldEntry result{previous, *entry};
  result.cursor.advance(*entry);
  return result;
}

/// Passes on the entries that continue one log, and ignores those through its start.
class LogFollower {
 public:
  LogFollower(const LogCursor& start, const EntryVisitor& visitor)
      : end_{start}, visitor_{visitor} {}

  [[nodiscard]] Result<> add_entry(const OldEntry& entry) {
    if (entry.cursor.index <= end_.index) {
      has_ended_ |=
          entry.cursor.index == end_.index && entry.cursor.get_position() != end_.get_position();
    } else if (has_ended_ || entry.cursor.index > end_.index + 1) {
      has_ended_ = true;
    } else {
      const Result<bool> is_accepted = visitor_(entry);
      KESTREL_RETURN_IF_ERROR(is_accepted);
      has_ended_ = !*is_accepted;
      end_ = has_ended_ ? end_ : entry.cursor;
    }
    return {};
  }

  [[nodiscard]] const LogCursor& get_end() const { return end_; }

 private:
  LogCursor end_;
  const EntryVisitor& visitor_;
  bool has_ended_ = false;
};

struct V1Segments {
  std::deque<V1SegmentHeader> chain;
  std::uint64_t synced_index = 0;
};

/// Returns the segments from the one that has the end of entry `index`.
Result<V1Segments> link_v1_segments(DiskReader& disk, std::uint64_t index) {
  const auto numbers = kV1SegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(numbers);
  V1Segments segments;
  auto& chain = segments.chain;
  for (const std::uint64_t number : *numbers) {
    const auto prefix =
        disk.read_file_prefix(kV1SegmentNames.format_name(number), sizeof(V1SegmentHeader));
    KESTREL_RETURN_IF_ERROR(prefix);
    Bytes bytes = *prefix;
    const auto header = consume_header<V1SegmentHeader>(bytes);
    if (!header || header->number != number || header->first_index == 0) {
      continue;
    }
    if (header->previous_number == 0) {
      chain.clear();
    }
    if (chain.empty() || header->previous_number == chain.back().number) {
      chain.push_back(*header);
    }
    segments.synced_index = header->synced_index;
  }
  while (chain.size() > 1 && chain[1].first_index <= index) {
    chain.pop_front();
  }
  return segments;
}

/// Removes the first record from `records`, if it is intact and follows `previous`, which it then
/// replaces.
std::optional<OldEntry> consume_v1_record(Bytes& records, V1RecordHeader& previous) {
  if (records.size() < sizeof(V1RecordHeader)) {
    return std::nullopt;
  }
  const auto header = load_value<V1RecordHeader>(records);
  const std::size_t size = offsetof(V1RecordHeader, prefix) + header.payload_size;
  if (header.index != previous.index + 1 || header.previous_checksum != previous.checksum ||
      size < sizeof(header) || size > records.size() || !has_valid_checksum(records.first(size))) {
    return std::nullopt;
  }
  const Bytes commands = records.first(size).subspan(sizeof(header));
  const std::size_t padded_size =
      (size + kRecordAlignment - 1) / kRecordAlignment * kRecordAlignment;
  records = records.subspan(std::min(padded_size, records.size()));
  previous = header;
  return make_v1_entry(header.index, header.prefix, commands);
}

/// Returns the index through which the log was synced.
Result<std::uint64_t> read_v1_segments(DiskReader& disk, LogFollower& follower) {
  const auto segments = link_v1_segments(disk, follower.get_end().index);
  KESTREL_RETURN_IF_ERROR(segments);
  std::optional<V1RecordHeader> previous;
  for (const V1SegmentHeader& segment : segments->chain) {
    previous = previous.value_or(
        V1RecordHeader{.checksum = segment.previous_checksum, .index = segment.first_index - 1});
    const auto content = disk.read_file(kV1SegmentNames.format_name(segment.number));
    KESTREL_RETURN_IF_ERROR(content);
    Bytes records = Bytes{*content}.subspan(std::min(content->size(), sizeof(V1SegmentHeader)));
    while (const auto entry = consume_v1_record(records, *previous)) {
      KESTREL_RETURN_IF_ERROR(follower.add_entry(*entry));
    }
  }
  return segments->synced_index;
}

/// Likewise. A segment was synced before the next one began.
Result<std::uint64_t> read_v2_segments(DiskReader& disk, LogFollower& follower) {
  const auto first_indexes = kV2SegmentNames.list_numbers(disk);
  KESTREL_RETURN_IF_ERROR(first_indexes);
  for (const std::uint64_t first_index : *first_indexes) {
    const auto content = disk.read_file(kV2SegmentNames.format_name(first_index));
    KESTREL_RETURN_IF_ERROR(content);
    Bytes entries = *content;
    const auto header = consume_header<V2SegmentHeader>(entries);
    if (!header || header->version != 2) {
      continue;
    }
    for (auto entry = consume_v2_entry(entries, header->start); entry;
         entry = consume_v2_entry(entries, entry->cursor)) {
      KESTREL_RETURN_IF_ERROR(follower.add_entry(*entry));
    }
  }
  return first_indexes->empty() ? 0 : first_indexes->back() - 1;
}

CheckpointImage make_image(Checkpoint checkpoint) {
  if (checkpoint.version > 1) {
    return {std::move(checkpoint.payload)};
  }
  Bytes state = checkpoint.payload;
  V1CheckpointHeader header;
  load_field(state, header);
  CheckpointWriter writer;
  CheckpointImage::write_header(writer, {.index = header.index, .context = {.view = header.view}},
                                {});
  writer.write_bytes(state);
  return {writer.take_bytes()};
}

bool is_v1_checkpoint(DiskReader& disk, std::uint64_t index) {
  auto file =
      read_checksummed_file(disk, kCheckpointNames.format_name(index), kOldCheckpointVersions);
  return file && file->status == FileStatus::kValid &&
         is_v1(make_image({index, std::move(file->payload), file->version}).get_cursor());
}

bool starts_with_v1_entry(DiskReader& disk, std::uint64_t first_index) {
  const auto prefix = disk.read_file_prefix(kV2SegmentNames.format_name(first_index),
                                            sizeof(V2SegmentHeader) + kMaxEntrySize);
  Bytes entries = prefix ? Bytes{*prefix} : Bytes{};
  const auto header = consume_header<V2SegmentHeader>(entries);
  if (!header || header->version != 2) {
    return false;
  }
  const auto entry = consume_v2_entry(entries, header->start);
  return is_v1(header->start) || (entry && is_v1(entry->cursor));
}

}  // namespace

bool has_v1_entries(DiskReader& disk) {
  const auto has_file = [&](const FileNamePattern& names, auto is_selected) {
    return std::ranges::any_of(names.list_numbers(disk).value_or(std::vector<std::uint64_t>{}),
                               [&](std::uint64_t number) { return is_selected(disk, number); });
  };
  return has_file(kV2SegmentNames, starts_with_v1_entry) ||
         has_file(kCheckpointNames, is_v1_checkpoint);
}

Result<std::optional<CheckpointImage>> read_old_checkpoint(DiskReader& disk) {
  auto checkpoint =
      read_newest_checkpoint(disk, replication::kStateCheckpointName, kOldCheckpointVersions);
  KESTREL_RETURN_IF_ERROR(checkpoint);
  return *checkpoint ? std::optional{make_image(std::move(**checkpoint))} : std::nullopt;
}

Result<OldLogEnd> visit_old_log(DiskReader& disk, bool has_v1_segments, const LogCursor& start,
                                const EntryVisitor& visitor) {
  LogFollower follower{start, visitor};
  return (has_v1_segments ? read_v1_segments : read_v2_segments)(disk, follower)
      .map([&](std::uint64_t synced_index) {
        return OldLogEnd{follower.get_end(), follower.get_end().index < synced_index};
      });
}

}  // namespace kestrel::migrate
