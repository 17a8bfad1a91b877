#pragma once

#include <cstdint>
#include <memory>
#include <span>
#include <utility>

#include "core/assert.h"
#include "core/prefetch.h"

namespace kestrel {

/// A hash table with linear probing, keyed by the integer or enumeration `Entry::id`, whose value 0
/// marks an empty slot. Unlike a library table, it has no separate metadata array, so a lookup
/// costs one cache miss, and that miss can be prefetched. Insertion and erasure invalidate
/// references to all entries.
template <typename Entry, std::uint32_t InitialSlotCount = 8>
class ProbingTable {
 public:
  using Id = decltype(Entry::id);

  /// Returns null if there is no such entry.
  [[nodiscard]] const Entry* find(Id id) const {
    const Entry& slot = slots_[find_index(id)];
    return slot.id == Id{} ? nullptr : &slot;
  }
  [[nodiscard]] Entry* find(Id id) { return const_cast<Entry*>(std::as_const(*this).find(id)); }

  void prefetch(Id id) const {
    const std::uint32_t index = get_home_index(id);
    prefetch_line(&slots_[index]);
    prefetch_line(&slots_[wrap_index(index + 1)]);  // Erasure reads the next slot.
  }

  /// `entry.id` is neither 0 nor in the table.
  void insert(const Entry& entry) {
    if (++size_ > slot_count_ / 2) [[unlikely]] {
      resize_slots(2 * slot_count_);
    }
    Entry& slot = slots_[find_index(entry.id)];
    KESTREL_ASSERT(slot.id != entry.id, "id {} is 0 or in use", entry.id);
    slot = entry;
  }

  /// `id` is in the table.
  void erase(Id id) {
    std::uint32_t free_index = find_index(id);
    KESTREL_ASSERT(slots_[free_index].id != Id{}, "id {} is not in the table", id);
    // Moves back each following entry whose probe sequence passes through the free slot.
    for (std::uint32_t index = wrap_index(free_index + 1); slots_[index].id != Id{};
         index = wrap_index(index + 1)) {
      if (wrap_index(index - get_home_index(slots_[index].id)) >= wrap_index(index - free_index)) {
        slots_[free_index] = slots_[index];
        free_index = index;
      }
    }
    slots_[free_index].id = {};
    --size_;
    if (slot_count_ >= kMinShrinkableSlotCount && size_ < slot_count_ / 32) [[unlikely]] {
      resize_slots(slot_count_ / 4);
    }
  }

  /// `visitor` must not insert or erase.
  void visit_entries(auto&& visitor) {
    std::as_const(*this).visit_entries(
        [&](const Entry& entry) { visitor(const_cast<Entry&>(entry)); });
  }
  void visit_entries(auto&& visitor) const {
    for (const Entry& slot : std::span{slots_.get(), size_ == 0 ? 0 : slot_count_}) {
      if (slot.id != Id{}) {
        visitor(slot);
      }
    }
  }

  [[nodiscard]] std::uint32_t size() const { return size_; }

 private:
  /// Smaller tables never shrink, so that ordinary fluctuation causes no allocation.
  static constexpr std::uint32_t kMinShrinkableSlotCount = 1024;

  /// Fibonacci hashing spreads consecutive ids evenly.
  [[nodiscard]] std::uint32_t get_home_index(Id id) const {
    const std::uint64_t hash = static_cast<std::uint64_t>(id) * 0x9E37'79B9'7F4A'7C15 >> 32;
    return hash * slot_count_ >> 32;
  }

  [[nodiscard]] std::uint32_t wrap_index(std::uint32_t index) const {
    return index & (slot_count_ - 1);
  }

  /// Returns the slot of `id`, or else the empty slot in which it belongs.
  [[nodiscard]] std::uint32_t find_index(Id id) const {
    std::uint32_t index = get_home_index(id);
    while (slots_[index].id != id && slots_[index].id != Id{}) {
      index = wrap_index(index + 1);
    }
    return index;
  }

  [[gnu::noinline]] void resize_slots(std::uint32_t slot_count) {
    const auto old_slots = std::exchange(slots_, std::make_unique<Entry[]>(slot_count));
    for (const Entry& entry : std::span{old_slots.get(), std::exchange(slot_count_, slot_count)}) {
      if (entry.id != Id{}) {
        slots_[find_index(entry.id)] = entry;
      }
    }
  }

  std::uint32_t size_ = 0;
  std::uint32_t slot_count_ = InitialSlotCount;  // A power of two.
  std::unique_ptr<Entry[]> slots_ = std::make_unique<Entry[]>(slot_count_);
};

}  // namespace kestrel
