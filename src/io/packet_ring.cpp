#include "io/packet_ring.h"

namespace kestrel {
namespace {

/// A record is a size prefix and a packet, padded to whole cache lines.
using SizePrefix = std::uint64_t;
constexpr SizePrefix kWrapMarker = 0;  // The record is at the start of the buffer instead.
constexpr std::size_t kRecordAlignment = 64;

constexpr std::size_t get_record_size(std::size_t packet_size) {
  return (sizeof(SizePrefix) + packet_size + kRecordAlignment - 1) & ~(kRecordAlignment - 1);
}

void store_prefix(MutableBytes record, SizePrefix prefix) {
  std::memcpy(record.data(), &prefix, sizeof(prefix));
}

}  // namespace

PacketRing::PacketRing(MutableBytes memory)
    : header_{reinterpret_cast<Header*>(memory.data())}, records_{memory.subspan(kHeaderSize)} {
  KESTREL_ASSERT(std::has_single_bit(records_.size()), "capacity is {}", records_.size());
}

MutableBytes PacketRing::reserve(std::size_t size) {
  const std::uint64_t position = header_->write_position.load(std::memory_order_relaxed);
  const std::size_t record_size = get_record_size(size);
  MutableBytes record = get_suffix(position);
  const bool must_wrap = record.size() < record_size;
  next_position_ = position + (must_wrap ? record.size() : 0) + record_size;
  if (next_position_ - cached_read_position_ > records_.size()) {
    cached_read_position_ = header_->read_position.load(std::memory_order_acquire);
    if (next_position_ - cached_read_position_ > records_.size()) {
      return {};
    }
  }
  if (must_wrap) {
    store_prefix(record, kWrapMarker);
    record = records_;
  }
  store_prefix(record, size);
  return record.subspan(sizeof(SizePrefix), size);
}

bool PacketRing::take_wakeup_request() {
  // Sequentially consistent on both ends: either the consumer sees the packet, or this load sees
  // the request.
  header_->write_position.store(next_position_);
  return header_->is_wakeup_requested.load() && header_->is_wakeup_requested.exchange(false);
}

Bytes PacketRing::peek() {
  std::uint64_t position = header_->read_position.load(std::memory_order_relaxed);
  Bytes record = get_suffix(position);
  if (load_value<SizePrefix>(record) == kWrapMarker) {
    position += record.size();
    record = records_;
  }
  const auto size = load_value<SizePrefix>(record);
  KESTREL_ASSERT(size <= record.size() - sizeof(SizePrefix), "size {} at position {}", size,
                 position);
  next_position_ = position + get_record_size(size);
  return record.subspan(sizeof(SizePrefix), size);
}

}  // namespace kestrel
