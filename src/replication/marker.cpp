#include "replication/marker.h"

#include <bit>
#include <utility>

namespace kestrel::replication {
namespace {

class PrivateMapping final : public MarkerMapping {
 public:
  explicit PrivateMapping(std::size_t size) : bytes_(size) {}

  MutableBytes get_bytes() override { return bytes_; }
  Result<> resize(std::size_t /*size*/) override { return make_error("the marker has no file"); }
  bool is_unlinked() override { return false; }

 private:
  ByteBuffer bytes_;
};

}  // namespace

Result<> Marker::open(std::size_t extent_size) {
  static_assert(sizeof(Header) <= kMarkerHeaderSize && offsetof(Header, reserved_records) == 64);
  static_assert(kMarkerHeaderSize + kMaxSlotCount * (kMaxExtentSize + kMaxEntrySize) <=
                kMaxMarkerSize);
  configured_extent_size_ = extent_size;
  extent_size_ = extent_size;
  auto mapping = disk_.map_marker(compute_file_size(kMinSlotCount));
  KESTREL_RETURN_IF_ERROR(mapping);
  attach_mapping(std::move(*mapping));
  if (read_unsynced_range()) {
    extent_size_ = header_->extent_size;
  } else if (header_->version == kReplicationFormatVersion) {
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
  extent_size_ = configured_extent_size_;
  header_->extent_size = extent_size_;
  header_->version = kReplicationFormatVersion;
  free_slots_ = ~std::bitset<kMaxSlotCount>{} >> (kMaxSlotCount - slot_count_);
  start_offset_ = start.offset;
  reserved_offset_ = start.offset - start.offset % extent_size_;
  std::ignore = assign_next_slot();
}

/// Takes the lowest slot, so that the last one becomes free for remove_slot.
bool Marker::assign_next_slot() {
  if (free_slots_.none() && !free_oldest_slot()) {
    return false;
  }
  std::uint8_t number = 0;
  while (!free_slots_.test(number)) {
    ++number;
  }
  free_slots_.reset(number);
  header_->slot_numbers[get_extent_index(extent_size_, reserved_offset_)] = number;
  reserved_offset_ += extent_size_;
  return true;
}

bool Marker::free_oldest_slot() {
  const std::uint64_t end_offset = start_offset_ - start_offset_ % extent_size_ + extent_size_;
  if (end_offset > get_synced_offset()) {
    return false;
  }
  free_slots_.set(header_->slot_numbers[get_extent_index(extent_size_, start_offset_)]);
  start_offset_ = end_offset;
  return true;
}

bool Marker::remove_slot() {
  while (!free_slots_.test(slot_count_ - 1)) {
    if (!free_oldest_slot()) {
      return false;
    }
  }
  free_slots_.reset(--slot_count_);
  return true;
}

void Marker::copy_between_slots(std::uint64_t offset, std::size_t size) {
  const std::size_t position = offset % extent_size_;
  const std::uint64_t extent_offset = offset - position;
  if (position >= kMaxEntrySize) {
    std::memcpy(get_ring(extent_offset + extent_size_).data(),
                &get_ring(extent_offset)[extent_size_], position + size - extent_size_);
  } else if (extent_offset > start_offset_) {
    std::memcpy(&get_ring(extent_offset - extent_size_)[extent_size_ + position],
                get_ring(offset).data(), std::min(size, kMaxEntrySize - position));
  }
}

MarkerPointer Marker::detach_file() {
  MarkerPointer file = mapping_;
  extent_size_ = configured_extent_size_;
  attach_mapping(std::make_shared<PrivateMapping>(compute_file_size(slot_count_)));
  return file;
}

MarkerPointer Marker::move_to(MarkerPointer mapping) {
  const UnsyncedRange range = *read_unsynced_range();
  const ByteBuffer unsynced_bytes = copy_unsynced_bytes();
  const Bytes record = read_record();
  const Header& previous_header = *header_;
  MarkerPointer previous_mapping = mapping_;
  attach_mapping(std::move(mapping));
  header_->version = 0;
  header_->slot_numbers = previous_header.slot_numbers;
  for (std::size_t size = 0; size < unsynced_bytes.size();) {
    const MutableBytes slot = get_ring(range.start.offset + size);
    std::memcpy(slot.data(), &unsynced_bytes[size],
                std::min(slot.size(), unsynced_bytes.size() - size));
    size += slot.size() - kMaxEntrySize;
  }
  write_record(record);
  set_synced_cursor(range.start);
  set_end_offset(range.end_offset);
  header_->extent_size = extent_size_;
  header_->version = kReplicationFormatVersion;
  while (reserved_offset_ > 0 && free_oldest_slot()) {  // It is 0 until restart_ring.
  }
  start_offset_ = range.start.offset;
  return previous_mapping;
}

Bytes Marker::read_record() const { return read_record(mapping_->get_bytes()); }

Bytes Marker::read_record(Bytes file) {
  if (file.size() < sizeof(Header)) {
    return {};
  }
  const Header& header = *reinterpret_cast<const Header*>(file.data());
  const RecordSlot& slot = header.record.read();
  const bool is_valid = header.version == kReplicationFormatVersion;
  return is_valid && slot.size <= kMaxRecordSize ? Bytes{slot.bytes}.first(slot.size) : Bytes{};
}

void Marker::write_record(Bytes record) {
  KESTREL_ASSERT(record.size() <= kMaxRecordSize, "record has {} bytes", record.size());
  RecordSlot slot{.size = record.size()};
  std::ranges::copy(record, slot.bytes.begin());
  header_->record.write(slot);
}

std::optional<Marker::UnsyncedRange> Marker::read_unsynced_range(Bytes file) {
  if (file.size() < kMarkerHeaderSize + kMaxEntrySize) {
    return std::nullopt;
  }
  const Header& header = *reinterpret_cast<const Header*>(file.data());
  const std::size_t ring_size = file.size() - kMarkerHeaderSize - kMaxEntrySize;
  if (header.version != kReplicationFormatVersion || !std::has_single_bit(header.extent_size) ||
      header.extent_size < kMinExtentSize || header.extent_size > ring_size) {
    return std::nullopt;
  }
  const LogCursor& start = header.synced_cursor.read();
  const std::uint64_t end_offset = std::max(header.end_offset.load(), start.offset);
  return UnsyncedRange{start, start.offset + std::min(end_offset - start.offset, ring_size)};
}

ByteBuffer Marker::copy_unsynced_bytes(Bytes file) {
  const Header& header = *reinterpret_cast<const Header*>(file.data());
  const UnsyncedRange range = *read_unsynced_range(file);
  ByteBuffer bytes;
  bytes.reserve(range.end_offset - range.start.offset);
  for (std::uint64_t offset = range.start.offset; offset < range.end_offset;
       offset = range.start.offset + bytes.size()) {
    const Bytes slot = find_in_ring(header, &file[kMarkerHeaderSize], header.extent_size, offset);
    if (slot.data() + slot.size() > file.data() + file.size()) {
      break;
    }
    append_bytes(bytes,
                 slot.first(std::min(slot.size() - kMaxEntrySize, range.end_offset - offset)));
  }
  return bytes;
}

std::optional<LogPosition> Marker::read_last_position(Bytes file) {
  const auto range = read_unsynced_range(file);
  if (!range) {
    return std::nullopt;
  }
  LogCursor cursor = range->start;
  take_intact_entries(copy_unsynced_bytes(file), cursor);
  return cursor.offset == range->end_offset ? std::optional{cursor.get_position()} : std::nullopt;
}

std::array<Bytes, 2> Marker::get_parts(std::uint64_t offset, std::uint64_t end_offset) const {
  const Bytes ring = get_ring(offset);
  const std::size_t first_size = std::min(end_offset - offset, ring.size() - kMaxEntrySize);
  return {ring.first(first_size),
          get_ring(offset + first_size).first(end_offset - offset - first_size)};
}

}  // namespace kestrel::replication
