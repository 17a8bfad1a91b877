#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <bit>
#include <bitset>
#include <cstring>
#include <optional>

#include "replication/log_entry.h"
#include "storage/disk.h"

namespace kestrel::replication {

/// What survives a process crash and no power loss, in a tmpfs file: a copy of the replica's state
/// record, and a ring with the newest log entries. The ring holds every entry that is not synced.
/// Each change is one store, so SIGKILL cannot tear it.
///
/// The ring is a list of slots, so that it can grow without moving an entry. A slot holds one
/// extent, which is an aligned range of log offsets, and a copy of the next kMaxEntrySize bytes, so
/// that no entry is split.
class Marker {
 public:
  static constexpr std::size_t kMaxRecordSize = 120;
  static constexpr std::size_t kMinSlotCount = 4;
  static constexpr std::size_t kMaxSlotCount = 256;
  static constexpr std::size_t kMinExtentSize = 2 * kMaxEntrySize;
  static constexpr std::size_t kMaxExtentSize = 8 << 20;

  /// The part of the log that the files may lack.
  struct UnsyncedRange {
    LogCursor start;
    std::uint64_t end_offset = 0;
  };

  explicit Marker(Disk& disk) : disk_{disk} {}

  /// Maps the file, with kMinSlotCount slots for extents of `extent_size` bytes, a power of two.
  /// Blocks.
  [[nodiscard]] Result<> open(std::size_t extent_size);
  /// Empties the ring and makes the marker valid. Follows the first write_record.
  void restart_ring(const LogCursor& start);
  /// Makes the marker read as missing, until restart_ring.
  void invalidate() { header_->version = 0; }
  /// Leaves the file unchanged from now on, and continues as a missing marker in private memory.
  /// Returns the file's mapping.
  [[nodiscard]] MarkerPointer detach_file();
  /// Continues in the file of `mapping`, which has room for every slot. Returns the previous
  /// mapping.
  MarkerPointer move_to(MarkerPointer mapping);
  [[nodiscard]] const MarkerPointer& get_mapping() const { return mapping_; }

  /// Returns the record in either format version, or no bytes if the marker is not valid.
  [[nodiscard]] Bytes read_record() const;
  /// Likewise, from a copy of the first kMarkerHeaderSize bytes of a marker's `file`.
  [[nodiscard]] static Bytes read_record(Bytes file);
  void write_record(Bytes record);

  /// Returns std::nullopt if the marker is not valid.
  [[nodiscard]] std::optional<UnsyncedRange> read_unsynced_range() const {
    return read_unsynced_range(mapping_->get_bytes());
  }
  /// Copies that range, or the part before a corrupt slot number.
  [[nodiscard]] ByteBuffer copy_unsynced_bytes() const {
    return copy_unsynced_bytes(mapping_->get_bytes());
  }
  /// Returns the end of the log from a copy of a marker's whole `file`, or std::nullopt if the
  /// marker is not valid, or corrupt.
  [[nodiscard]] static std::optional<LogPosition> read_last_position(Bytes file);
  void set_synced_cursor(const LogCursor& cursor) { header_->synced_cursor.write(cursor); }
  void set_end_offset(std::uint64_t offset) {
    header_->end_offset.store(offset, std::memory_order_release);
  }

  [[nodiscard]] std::size_t get_extent_size() const { return extent_size_; }
  /// The ring lacks the bytes before this offset.
  [[nodiscard]] std::uint64_t get_start_offset() const { return start_offset_; }
  /// Assigns slots through `end_offset`. Returns false if every slot has unsynced bytes.
  [[nodiscard]] bool reserve_through(std::uint64_t end_offset) {
    return end_offset <= reserved_offset_ || assign_next_slot();
  }
  /// Returns the slot of `offset`, from that offset on.
  [[nodiscard]] MutableBytes get_ring(std::uint64_t offset) const {
    return find_in_ring(*header_, ring_, extent_size_, offset);
  }
  /// Updates the other copy of `size` bytes that were written to get_ring(`offset`).
  void mirror_write(std::uint64_t offset, std::size_t size) {
    const std::size_t position = offset & (extent_size_ - 1);
    if (position < kMaxEntrySize || position + size > extent_size_) [[unlikely]] {
      copy_between_slots(offset, size);
    }
  }

  [[nodiscard]] std::size_t get_slot_count() const { return slot_count_; }
  [[nodiscard]] std::size_t count_unsynced_slots() const {
    return (reserved_offset_ + extent_size_ - 1 - get_synced_offset()) / extent_size_;
  }
  [[nodiscard]] std::size_t compute_file_size(std::size_t slot_count) const {
    return kMarkerHeaderSize + slot_count * (extent_size_ + kMaxEntrySize);
  }
  /// The file has been extended by one slot.
  void add_slot() { free_slots_.set(slot_count_++); }
  /// Stops using the file's last slot. Returns false while that has unsynced bytes.
  [[nodiscard]] bool remove_slot();

  /// Returns the bytes in [`offset`, `end_offset`), which are at most one extent's size.
  [[nodiscard]] std::array<Bytes, 2> get_parts(std::uint64_t offset,
                                               std::uint64_t end_offset) const;

 private:
  template <typename Value>
  struct DoubleBuffer {
    void write(const Value& value) {
      const std::uint64_t count = write_count.load(std::memory_order_relaxed) + 1;
      slots[count % 2] = value;
      write_count.store(count, std::memory_order_release);
      // Keeps the compiler from moving the next call's stores into the slot that is selected.
      std::atomic_signal_fence(std::memory_order_seq_cst);
    }
    [[nodiscard]] const Value& read() const { return slots[write_count % 2]; }

    std::atomic<std::uint64_t> write_count;
    std::array<Value, 2> slots;
  };

  struct RecordSlot {
    std::uint64_t size;
    std::array<std::byte, kMaxRecordSize> bytes;
  };

  struct Header {
    std::atomic<std::uint32_t> version;  // 0 until the marker is valid.
    std::uint32_t padding;
    std::array<std::byte, 56> boot_id;  // Belongs to Disk::map_marker.
    std::array<RecordSlot, 2> reserved_records;
    std::atomic<std::uint64_t> end_offset;
    std::uint64_t extent_size;
    DoubleBuffer<LogCursor> synced_cursor;
    DoubleBuffer<RecordSlot> record;
    /// By extent number. All are 0 in a marker of release 0.3.1, whose ring is one slot.
    std::array<std::uint8_t, kMaxSlotCount> slot_numbers;
  };

  [[nodiscard]] static std::size_t get_extent_index(std::size_t extent_size, std::uint64_t offset) {
    return (offset >> std::countr_zero(extent_size)) % kMaxSlotCount;
  }
  template <typename Byte>
  [[nodiscard]] static std::span<Byte> find_in_ring(const Header& header, Byte* ring,
                                                    std::size_t extent_size, std::uint64_t offset) {
    const std::size_t slot_size = extent_size + kMaxEntrySize;
    const std::size_t position = offset & (extent_size - 1);
    return {
        ring + header.slot_numbers[get_extent_index(extent_size, offset)] * slot_size + position,
        slot_size - position};
  }
  [[nodiscard]] static std::optional<UnsyncedRange> read_unsynced_range(Bytes file);
  [[nodiscard]] static ByteBuffer copy_unsynced_bytes(Bytes file);
  [[nodiscard]] std::uint64_t get_synced_offset() const {
    return header_->synced_cursor.read().offset;
  }
  void attach_mapping(MarkerPointer mapping);
  void copy_between_slots(std::uint64_t offset, std::size_t size);
  [[nodiscard]] bool assign_next_slot();
  [[nodiscard]] bool free_oldest_slot();

  Disk& disk_;
  MarkerPointer mapping_;
  Header* header_ = nullptr;
  std::byte* ring_ = nullptr;
  std::size_t extent_size_ = 0;  // Until restart_ring, that of the previous process.
  std::size_t configured_extent_size_ = 0;
  std::size_t slot_count_ = kMinSlotCount;
  std::bitset<kMaxSlotCount> free_slots_;
  std::uint64_t start_offset_ = 0;
  std::uint64_t reserved_offset_ = 0;  // The extents from `start_offset_` to here have slots.
};

}  // namespace kestrel::replication
