#pragma once

#include <algorithm>
#include <array>
#include <atomic>
#include <cstring>
#include <optional>

#include "replication/log_entry.h"
#include "storage/disk.h"

namespace kestrel::replication {

/// What survives a process crash and no power loss, in a tmpfs file: a copy of the replica's state
/// record, and a ring with the newest log entries. The ring holds every entry that is not synced.
/// Each change is one store, so SIGKILL cannot tear it.
class Marker {
 public:
  static constexpr std::size_t kMaxRecordSize = 120;

  /// The part of the log that the files may lack.
  struct UnsyncedRange {
    LogCursor start;
    std::uint64_t end_offset = 0;
  };

  explicit Marker(Disk& disk) : disk_{disk} {}

  /// Maps the file, with room for a ring of `capacity` bytes, a power of two. Blocks.
  [[nodiscard]] Result<> open(std::size_t capacity);
  /// Empties the ring and makes the marker valid. Follows the first write_record.
  void restart_ring(const LogCursor& start);
  /// Makes the marker read as missing, until restart_ring.
  void invalidate() { header_->version = 0; }
  /// Leaves the file unchanged from now on, and continues as a missing marker in private memory.
  /// Returns the file's mapping.
  [[nodiscard]] MarkerPointer detach_file();
  /// Continues in the file of `mapping`. Returns the previous mapping.
  MarkerPointer move_to(MarkerPointer mapping);
  [[nodiscard]] const MarkerPointer& get_mapping() const { return mapping_; }

  /// Returns the record in either format version, or no bytes if the marker is not valid.
  [[nodiscard]] Bytes read_record() const;
  /// Likewise, from a copy of the first kMarkerHeaderSize bytes of a marker's `file`.
  [[nodiscard]] static Bytes read_record(Bytes file);
  void write_record(Bytes record);

  /// Returns std::nullopt if the marker is not valid, or of format 1.
  [[nodiscard]] std::optional<UnsyncedRange> read_unsynced_range() const;
  /// Returns the end of the log from a copy of a marker's whole `file`, or std::nullopt if the
  /// marker is not valid, corrupt, or of format 1.
  [[nodiscard]] static std::optional<LogPosition> read_last_position(Bytes file);
  void set_synced_cursor(const LogCursor& cursor) { header_->synced_cursor.write(cursor); }
  void set_end_offset(std::uint64_t offset) {
    header_->end_offset.store(offset, std::memory_order_release);
  }

  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  /// Returns the ring from `offset` to its end, extended by a copy of its first kMaxEntrySize
  /// bytes, so that no entry is split.
  [[nodiscard]] MutableBytes get_ring(std::uint64_t offset) const {
    const std::size_t position = offset & (capacity_ - 1);
    return {ring_ + position, capacity_ - position + kMaxEntrySize};
  }
  /// Updates that copy after a write of `size` bytes to get_ring(`offset`).
  void mirror_write(std::uint64_t offset, std::size_t size) {
    const std::size_t position = offset & (capacity_ - 1);
    if (position < kMaxEntrySize) [[unlikely]] {
      std::memcpy(ring_ + capacity_ + position, ring_ + position,
                  std::min(size, kMaxEntrySize - position));
    } else if (position + size > capacity_) [[unlikely]] {
      std::memcpy(ring_, ring_ + capacity_, position + size - capacity_);
    }
  }
  /// Returns the bytes in [`offset`, `end_offset`), which fit the ring.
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
    std::uint32_t v1_write_count;
    std::array<std::byte, 56> boot_id;  // Belongs to Disk::map_marker.
    std::array<RecordSlot, 2> v1_records;
    std::atomic<std::uint64_t> end_offset;
    std::uint64_t capacity;
    DoubleBuffer<LogCursor> synced_cursor;
    DoubleBuffer<RecordSlot> record;
  };

  void attach_mapping(MarkerPointer mapping);

  Disk& disk_;
  MarkerPointer mapping_;
  Header* header_ = nullptr;
  std::byte* ring_ = nullptr;
  std::size_t capacity_ = 0;  // Until restart_ring, that of the previous process.
  std::size_t configured_capacity_ = 0;
};

}  // namespace kestrel::replication
