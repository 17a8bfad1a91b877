#include "replication/marker.h"

#include <bit>
#include <utility>

namespace kestrel::replication {
namespace {

class PrivateMapping final : public MarkerMapping {
 public:
  explicit PrivateMapping(std::size_t size) : bytes_(size) {}

  MutableBytes get_bytes() override { return bytes_; }
  bool is_unlinked() override { return false; }

 private:
  ByteBuffer bytes_;
};

}  // namespace

Result<> Marker::open(std::size_t capacity) {
  static_assert(sizeof(Header) <= kMarkerHeaderSize && offsetof(Header, v1_records) == 64);
  auto mapping = disk_.map_marker(kMarkerHeaderSize + capacity + kMaxEntrySize);
  KESTREL_RETURN_IF_ERROR(mapping);
  attach_mapping(std::move(*mapping));
  configured_capacity_ = capacity;
  capacity_ = capacity;
  if (header_->version != kReplicationFormatVersion) {
    return {};
  }
  const std::size_t max_capacity = mapping_->get_bytes().size() - kMarkerHeaderSize - kMaxEntrySize;
  if (std::has_single_bit(header_->capacity) && header_->capacity <= max_capacity) {
    capacity_ = header_->capacity;
  } else {
    header_->version = 0;
  }
  return {};
}

void Marker::attach_mapping(MarkerPointer mapping) {
  mapping_ = std::move(mapping);
  header_ = reinterpret_cast<Header*>(mapping_->get_bytes().data());
  ring_ = mapping_->get_bytes().data() + kMarkerHeaderSize;
}

void Marker::restart_ring(const LogCursor& start) {
  set_end_offset(0);  // An end before the start is an empty range.
  set_synced_cursor(start);
  set_end_offset(start.offset);
  capacity_ = configured_capacity_;
  header_->capacity = capacity_;
  header_->version = kReplicationFormatVersion;
}

MarkerPointer Marker::detach_file() {
  MarkerPointer file = mapping_;
  attach_mapping(std::make_shared<PrivateMapping>(file->get_bytes().size()));
  return file;
}

MarkerPointer Marker::move_to(MarkerPointer mapping) {
  const UnsyncedRange range = *read_unsynced_range();
  const auto parts = get_parts(range.start.offset, range.end_offset);
  const Bytes record = read_record();
  MarkerPointer previous_mapping = mapping_;
  attach_mapping(std::move(mapping));
  header_->version = 0;
  std::memcpy(get_ring(range.start.offset).data(), parts[0].data(), parts[0].size());
  std::memcpy(ring_, parts[1].data(), parts[1].size());
  mirror_write(0, kMaxEntrySize);
  write_record(record);
  set_synced_cursor(range.start);
  set_end_offset(range.end_offset);
  header_->capacity = capacity_;
  header_->version = kReplicationFormatVersion;
  return previous_mapping;
}

Bytes Marker::read_record() const { return read_record(mapping_->get_bytes()); }

Bytes Marker::read_record(Bytes file) {
  if (file.size() < sizeof(Header)) {
    return {};
  }
  const Header& header = *reinterpret_cast<const Header*>(file.data());
  const bool is_v1 = header.version == 1;
  const RecordSlot& slot =
      is_v1 ? header.v1_records[header.v1_write_count % 2] : header.record.read();
  const bool is_valid = is_v1 || header.version == kReplicationFormatVersion;
  return is_valid && slot.size <= kMaxRecordSize ? Bytes{slot.bytes}.first(slot.size) : Bytes{};
}

void Marker::write_record(Bytes record) {
  KESTREL_ASSERT(record.size() <= kMaxRecordSize, "record has {} bytes", record.size());
  RecordSlot slot{.size = record.size()};
  std::ranges::copy(record, slot.bytes.begin());
  header_->record.write(slot);
}

std::optional<Marker::UnsyncedRange> Marker::read_unsynced_range() const {
  if (header_->version != kReplicationFormatVersion) {
    return std::nullopt;
  }
  const LogCursor& start = header_->synced_cursor.read();
  const std::uint64_t end_offset = std::max(header_->end_offset.load(), start.offset);
  return UnsyncedRange{start, start.offset + std::min(end_offset - start.offset, capacity_)};
}

std::optional<LogPosition> Marker::read_last_position(Bytes file) {
  if (file.size() < kMarkerHeaderSize) {
    return std::nullopt;
  }
  const Header& header = *reinterpret_cast<const Header*>(file.data());
  if (header.version != kReplicationFormatVersion || !std::has_single_bit(header.capacity) ||
      header.capacity > file.size() - kMarkerHeaderSize) {
    return std::nullopt;
  }
  LogCursor cursor = header.synced_cursor.read();
  const std::uint64_t end_offset = std::max(header.end_offset.load(), cursor.offset);
  const Bytes ring = file.subspan(kMarkerHeaderSize, header.capacity);
  ByteBuffer entries;
  append_bytes(entries, ring.subspan(cursor.offset % ring.size()));
  append_bytes(entries, ring.first(cursor.offset % ring.size()));
  entries.resize(std::min(entries.size(), end_offset - cursor.offset));
  take_intact_entries(entries, cursor);
  return cursor.offset == end_offset ? std::optional{cursor.get_position()} : std::nullopt;
}

std::array<Bytes, 2> Marker::get_parts(std::uint64_t offset, std::uint64_t end_offset) const {
  const Bytes ring = get_ring(offset);
  const std::size_t first_size = std::min(end_offset - offset, ring.size() - kMaxEntrySize);
  return {ring.first(first_size), Bytes{ring_, end_offset - offset - first_size}};
}

}  // namespace kestrel::replication
