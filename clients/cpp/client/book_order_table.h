#pragma once

#include <vector>

#include "core/money.h"
#include "core/probing_table.h"

namespace kestrel {

struct BookOrder {
  std::uint64_t id = 0;  // The order reference. At one price, the lower has priority.
  Price price{};
  Quantity quantity = 0;
  std::uint16_t locate = 0;
  bool is_buy = false;

  bool operator==(const BookOrder&) const = default;
};

/// Orders by reference. References are nearly consecutive and most orders end soon, so an order
/// has the slot of its reference's low bits, and moves to a hash table only if a later one needs
/// that. Insertion and erasure invalidate references to all orders.
class BookOrderTable {
 public:
  /// Returns null if there is no such order.
  [[nodiscard]] const BookOrder* find_order(std::uint64_t id) const {
    if (id - 1 >= max_id_) {  // Also if it is 0.
      return nullptr;
    }
    const BookOrder& slot = slots_[get_index(id)];
    return slot.id == id ? &slot : displaced_orders_.find(id);
  }
  [[nodiscard]] BookOrder* find_order(std::uint64_t id) {
    return const_cast<BookOrder*>(std::as_const(*this).find_order(id));
  }
  void prefetch_order(std::uint64_t id) const { prefetch_line(&slots_[get_index(id)]); }

  /// `order.id` is neither 0 nor in the table.
  void insert_order(const BookOrder& order) {
    max_id_ = std::max(max_id_, order.id);
    if (++size_ * kSlotsPerOrder > slots_.size() && slots_.size() < kMaxSlotCount) [[unlikely]] {
      double_slots();
    }
    BookOrder& slot = slots_[get_index(order.id)];
    if (slot.id != 0) [[unlikely]] {
      displaced_orders_.insert(slot);
    }
    slot = order;
  }

  /// `order` is a result of find_order.
  void erase_order(BookOrder& order) {
    --size_;
    if (&order == &slots_[get_index(order.id)]) [[likely]] {
      order.id = 0;
    } else {
      displaced_orders_.erase(order.id);
    }
  }

  void visit_orders(auto&& visitor) const {
    for (const BookOrder& slot : slots_) {
      if (slot.id != 0) {
        visitor(slot);
      }
    }
    displaced_orders_.visit_entries(visitor);
  }
  [[nodiscard]] std::size_t get_size() const { return size_; }

 private:
  static constexpr std::size_t kSlotsPerOrder = 4;
  static constexpr std::size_t kMaxSlotCount = 1 << 16;

  [[nodiscard]] std::size_t get_index(std::uint64_t id) const { return id & index_mask_; }

  [[gnu::noinline]] void double_slots() {
    index_mask_ = 2 * slots_.size() - 1;
    for (const BookOrder& order : std::exchange(slots_, std::vector<BookOrder>(index_mask_ + 1))) {
      if (order.id != 0) {
        slots_[get_index(order.id)] = order;
      }
    }
  }

  std::size_t index_mask_ = 15;
  std::vector<BookOrder> slots_ = std::vector<BookOrder>(index_mask_ + 1);
  ProbingTable<BookOrder> displaced_orders_;
  std::uint64_t max_id_ = 0;
  std::size_t size_ = 0;
};

}  // namespace kestrel
