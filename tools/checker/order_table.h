#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "checker/band_history.h"
#include "checker/command_history.h"
#include "core/money.h"
#include "core/order.h"
#include "core/prefetch.h"
#include "wire/ouch_messages.h"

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
  SymbolHash symbol_hash{};               // Set by its ack or restatement.
  CommandIndex command_index{};           // The last one that its engine had logged before it.
  std::uint8_t id_series = 0;             // See AccountState::get_id_series.
  Side side{};
  OrderState state = OrderState::kUnanswered;
  bool is_immediate : 1 = false;
  bool is_acked : 1 = false;
  bool is_logged : 1 = false;     // Is in an engine's log under a valid epoch.
  bool is_ambiguous : 1 = false;  // Different requests with this id were in flight together.
  bool is_refused_for_gap : 1 = false;
  bool is_resent : 1 = false;
  bool has_replace_request : 1 = false;
  bool is_post_only : 1 = false;

  /// A market order has the price 0: a history does not show the band at which it was reserved.
  [[nodiscard]] bool is_market() const { return price == Price{}; }
  [[nodiscard]] Money get_open_value() const { return compute_notional(price, open_quantity); }
  [[nodiscard]] bool is_awaiting_log() const { return is_acked && !is_logged; }
  [[nodiscard]] bool has_pending_cancel() const { return cancel_quantity < open_quantity; }
};
static_assert(sizeof(Order) == 64);

/// Returns the Order::price for an OUCH price.
[[nodiscard]] inline Price convert_price(ouch::RawPrice price) {
  return ouch::is_market_price(price)
             ? Price{}
             : static_cast<Price>(std::min<ouch::RawPrice>(price, UINT32_MAX));
}

/// Returns whether the engine may cancel the order of an OUCH request or ack on its arrival, or in
/// an auction.
[[nodiscard]] bool is_immediate_order(const auto& terms) {
  if constexpr (requires { terms.cross; }) {
    if (terms.cross != 'N') {
      return true;
    }
  }
  return terms.time_in_force == TimeInForce::kImmediateOrCancel ||
         ouch::is_market_price(terms.price);
}

/// One account's orders, sorted by id. Ids rise, so insertion appends, and most lookups are near
/// the end.
class OrderTable {
 public:
  [[nodiscard]] Order* find_order(OrderId id) {
    const std::size_t index = find_index(id);
    return index < ids_.size() && ids_[index] == id ? &orders_[index] : nullptr;
  }

  [[nodiscard]] const Order* find_order(OrderId id) const {
    return const_cast<OrderTable*>(this)->find_order(id);
  }

  /// Prefetches the start of the search for `id`.
  void prefetch_id(OrderId id) const { prefetch_line(ids_.data() + get_lowest_index(id)); }
  /// Prefetches where `id` is or will be inserted. Best called some time after prefetch_id.
  void prefetch_order(OrderId id) const {
    // The ids between last_id_ and `id` will probably be appended first.
    const std::size_t skipped_count =
        id > last_id_ ? to_underlying(id) - to_underlying(last_id_) - 1 : 0;
    prefetch_line(orders_.data() + std::min(find_index(id) + skipped_count, orders_.capacity()));
  }

  /// `order.id` must be absent. Invalidates pointers to other orders.
  Order& insert_order(const Order& order);

  /// Returns true if the next insertion would allocate.
  [[nodiscard]] bool is_full() const { return orders_.size() == orders_.capacity(); }

  /// Removes the orders that no check needs any more, and leaves half of the capacity free.
  void compact_orders(bool has_engine_logs);

  /// OUCH gives no reply to a replace whose original has closed.
  [[nodiscard]] bool is_awaiting_answer(const Order& order);

  /// Returns whether a replace of `order` may have taken effect without a report.
  [[nodiscard]] bool has_unanswered_replace(const Order& order) const;

  [[nodiscard]] std::span<Order> get_orders() { return orders_; }
  [[nodiscard]] std::span<const Order> get_orders() const { return orders_; }

 private:
  /// Ids are distinct, so the distance of `id` from the end is at most its distance from last_id_.
  [[nodiscard]] std::size_t get_lowest_index(OrderId id) const {
    const std::int64_t distance = std::int64_t{to_underlying(last_id_)} - to_underlying(id);
    return std::clamp<std::int64_t>(std::ssize(ids_) - 1 - distance, 0, std::ssize(ids_));
  }

  /// Returns the index of the first id that is not below `id`. Unlike std::lower_bound, the search
  /// does not branch on comparisons, which are unpredictable.
  [[nodiscard]] std::size_t find_index(OrderId id) const {
    std::size_t index = get_lowest_index(id);
    if (index == ids_.size() || ids_[index] >= id) {
      return index;
    }
    // Likewise, its distance from `index` is at most that from the id there.
    const std::size_t max_count = to_underlying(id) - to_underlying(ids_[index]);
    for (std::size_t count = std::min(ids_.size() - index, max_count); count > 1;
         count -= count / 2) {
      index += count / 2 * static_cast<std::size_t>(ids_[index + count / 2] < id);
    }
    return index + 1;
  }

  std::vector<OrderId> ids_;  // Parallel to orders_, so that a search reads few cache lines.
  std::vector<Order> orders_;
  OrderId last_id_{};  // Copy of ids_.back(), which saves a cache miss; 0 if there is none.
};

}  // namespace kestrel::history
