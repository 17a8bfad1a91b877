#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "core/money.h"
#include "core/order.h"

namespace kestrel::history {

/// Numbers the requests of one account in the order in which they were sent, from 1.
using RequestIndex = std::uint32_t;

enum class OrderState : std::uint8_t { kUnanswered, kOpen, kClosed };

/// An enter or replace request, and the order that it became.
struct alignas(64) Order {
  OrderId id{};
  OrderId original_id{};  // 0 unless the request is a replace.
  Quantity quantity = 0;  // As requested.
  Price price{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;         // Of the replace chain.
  Quantity cancel_quantity = UINT32_MAX;  // The lowest open quantity that a cancel explains.
  RequestIndex request_index = 0;
  RequestIndex cancel_request_index = 0;  // Of the cancel that set cancel_quantity.
  std::uint32_t session_index = 0;        // Of the latest sender.
  Sequence send_sequence{};               // Was committed before the request was sent.
  Epoch minimum_epoch{};                  // Had spent before the request was sent.
  Side side{};
  OrderState state = OrderState::kUnanswered;
  bool is_immediate = false;
  bool is_acked = false;
  bool is_logged = false;     // Is in an engine's log under a valid epoch.
  bool is_ambiguous = false;  // Different requests with this id were in flight together.
  bool is_refused_for_gap = false;
  bool has_replace_request = false;

  [[nodiscard]] Money get_open_value() const { return compute_notional(price, open_quantity); }
  [[nodiscard]] bool is_awaiting_log() const { return is_acked && !is_logged; }
  [[nodiscard]] bool has_pending_cancel() const { return cancel_quantity < open_quantity; }
};

/// One account's orders, sorted by id. Ids rise, so insertion appends, and most lookups are near
/// the end.
class OrderTable {
 public:
  [[nodiscard]] Order* find_order(OrderId id) {
    if (ids_.empty() || id > ids_.back()) {
      return nullptr;
    }
    // Ids are distinct, so `id` is at most `distance` entries from the end.
    const std::size_t distance = to_underlying(ids_.back()) - to_underlying(id);
    auto entry = ids_.end() - 1 - std::min(distance, ids_.size() - 1);
    if (*entry != id) {
      entry = std::lower_bound(entry, ids_.end(), id);
    }
    return *entry == id ? &orders_[entry - ids_.begin()] : nullptr;
  }

  /// Prefetches where `id` is or will be appended, if it is recent.
  [[gnu::always_inline]] void prefetch_order(OrderId id) const {
    const std::size_t index = ids_.size() - 1 + to_underlying(id) - to_underlying(last_id_);
    if (index < std::min(ids_.capacity(), orders_.capacity())) {
      __builtin_prefetch(ids_.data() + index);
      __builtin_prefetch(orders_.data() + index);
    }
  }

  /// `order.id` must be absent. Invalidates pointers to other orders.
  Order& insert_order(const Order& order);

  /// Returns true if the next insertion would allocate.
  [[nodiscard]] bool is_full() const { return orders_.size() == orders_.capacity(); }

  /// Removes the orders that no check needs any more, and leaves half of the capacity free.
  void compact_orders(bool has_engine_logs);

  /// OUCH gives no reply to a replace whose original has closed.
  [[nodiscard]] bool is_awaiting_answer(const Order& order);

  [[nodiscard]] std::span<Order> get_orders() { return orders_; }
  [[nodiscard]] std::span<const Order> get_orders() const { return orders_; }

 private:
  std::vector<OrderId> ids_;  // Parallel to orders_, so that a search reads few cache lines.
  std::vector<Order> orders_;
  OrderId last_id_{};  // Copy of ids_.back(), for prefetching.
};

}  // namespace kestrel::history
