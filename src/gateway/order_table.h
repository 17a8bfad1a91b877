#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>

#include "gateway/prefetch.h"
#include "wire/order_messages.h"

namespace kestrel::gateway {

/// An order that is open at an engine or on its way there.
struct Order {
  OrderId id{};  // 0 marks an empty slot of an OrderTable.
  InstrumentId instrument_id{};
  EngineId engine_id{};
  Side side{};
  TimeInForce time_in_force = TimeInForce::kDay;
  bool has_pending_cancel = false;
  bool has_unsent_cancel = false;  // To be sent when the pending cancel is answered.
  Price price{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;           // Of the whole replace chain.
  Quantity cancel_quantity = kMaxQuantity;  // The lowest open quantity that a cancel requested.
  OrderAttributes attributes;
  std::uint32_t arrival_time_us = 0;  // Monotonic, modulo 2^32; only for the latency metric.

  /// Returns an upper bound on the open quantity once the requested cancels have applied.
  [[nodiscard]] Quantity get_uncanceled_quantity() const {
    return std::min(open_quantity, cancel_quantity);
  }
};

/// One account's orders by id: a hash table with linear probing. Unlike a library table, it has no
/// separate metadata array, so a lookup costs one cache miss, and that miss can be prefetched.
/// Insertion and erasure invalidate references to all orders.
class OrderTable {
 public:
  /// Returns null if there is no such order.
  [[nodiscard]] Order* find_order(OrderId order_id) {
    Order& slot = find_slot(order_id);
    return slot.id == OrderId{} ? nullptr : &slot;
  }

  void prefetch_order(OrderId order_id) const {
    const Order* const slot = &slots_[get_home_index(order_id)];
    prefetch_line(slot);
    prefetch_line(slot + 1);  // Slots straddle cache lines, and erasure reads the next one.
  }

  /// `order.id` is neither 0 nor in the table.
  void insert_order(const Order& order) {
    if (++order_count_ > slot_count_ / 2) [[unlikely]] {
      resize_slots(2 * slot_count_);
    }
    Order& slot = find_slot(order.id);
    KESTREL_ASSERT(slot.id != order.id, "order id {} is 0 or in use", order.id);
    slot = order;
  }

  /// `order_id` is in the table.
  void erase_order(OrderId order_id);

  /// `visitor` must not insert or erase.
  void visit_orders(auto&& visitor) {
    for (std::uint32_t index = 0; index < slot_count_; ++index) {
      if (slots_[index].id != OrderId{}) {
        visitor(slots_[index]);
      }
    }
  }

  [[nodiscard]] std::uint32_t get_order_count() const { return order_count_; }

 private:
  /// Fibonacci hashing spreads consecutive ids evenly.
  [[nodiscard]] std::uint32_t get_home_index(OrderId order_id) const {
    const std::uint64_t hash = to_underlying(order_id) * 0x9E37'79B9'7F4A'7C15 >> 32;
    return hash * slot_count_ >> 32;
  }

  [[nodiscard]] std::uint32_t wrap_index(std::uint32_t index) const {
    return index & (slot_count_ - 1);
  }

  /// Returns the slot of `order_id`, or else the empty slot in which it belongs.
  [[nodiscard]] Order& find_slot(OrderId order_id) {
    std::uint32_t index = get_home_index(order_id);
    while (slots_[index].id != order_id && slots_[index].id != OrderId{}) {
      index = wrap_index(index + 1);
    }
    return slots_[index];
  }

  void resize_slots(std::uint32_t slot_count);

  std::uint32_t order_count_ = 0;
  std::uint32_t slot_count_ = 8;  // A power of two.
  std::unique_ptr<Order[]> slots_ = std::make_unique<Order[]>(slot_count_);
};

}  // namespace kestrel::gateway
