#pragma once

#include <atomic>
#include <cstdint>

#include "core/bytes.h"

namespace kestrel {

/// One end of a single-producer, single-consumer queue of packets in shared memory. Zeroed memory
/// is an empty ring, and each operation takes effect in one store, so either process may be killed
/// at any instruction and attach again.
class PacketRing {
 public:
  static constexpr std::size_t kHeaderSize = 4096;

  /// `memory` is kHeaderSize bytes plus a capacity, which is a power of two and over twice the
  /// largest packet.
  explicit PacketRing(MutableBytes memory);

  /// Producer: returns space for a packet of `size` > 0 bytes, or an empty span if the ring is
  /// full.
  [[nodiscard]] MutableBytes reserve(std::size_t size);
  /// Producer: makes the reserved packet visible.
  void publish() { header_->write_position.store(next_position_, std::memory_order_release); }
  /// Producer, after `publish`: returns true once for each sleep of the consumer.
  [[nodiscard]] bool take_wakeup_request();

  [[nodiscard]] bool is_empty() const {
    return header_->write_position.load() == header_->read_position.load(std::memory_order_relaxed);
  }
  /// Consumer: returns the oldest packet, which is valid until `pop`. The ring must not be empty.
  [[nodiscard]] Bytes peek();
  void pop() { header_->read_position.store(next_position_, std::memory_order_release); }
  void discard_all() { header_->read_position.store(header_->write_position.load()); }
  /// Consumer: it may sleep if `is_empty` holds after it has set the request.
  void set_wakeup_request(bool is_requested) { header_->is_wakeup_requested.store(is_requested); }

 private:
  /// Positions count bytes and never wrap. 128 bytes keep adjacent-line prefetch from pairing them.
  struct Header {
    alignas(128) std::atomic<std::uint64_t> write_position;
    alignas(128) std::atomic<std::uint64_t> read_position;
    alignas(128) std::atomic<bool> is_wakeup_requested;
  };

  /// Returns the bytes from `position` to the end of the buffer.
  [[nodiscard]] MutableBytes get_suffix(std::uint64_t position) const {
    return records_.subspan(position & (records_.size() - 1));
  }

  Header* header_;
  MutableBytes records_;
  std::uint64_t next_position_ = 0;         // The end of the reserved or peeked record.
  std::uint64_t cached_read_position_ = 0;  // Reloaded only when the ring appears full.
};

}  // namespace kestrel
