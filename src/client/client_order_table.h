#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <vector>

#include "wire/ouch_messages.h"

namespace kestrel {

/// An open order, or a numbered request that has no reply yet and may have to be resent.
struct ClientOrder {
  enum class State : std::uint8_t { kOpen, kPendingEnter, kPendingReplace, kPendingMassCancel };

  ouch::EnterOrder terms;  // A mass cancel uses symbol and side, with Side{} for both sides.
  State state = State::kOpen;
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;         // Of the replace chain.
  Quantity cancel_quantity = UINT32_MAX;  // The lowest open quantity that a cancel has requested.
  // The pending replaces of one order form a singly linked list; OrderId{} ends it.
  OrderId original_order_id{};
  OrderId first_replace_id{};
  OrderId next_replace_id{};

  [[nodiscard]] bool has_pending_cancel() const { return cancel_quantity < open_quantity; }
};

/// Storage for the orders of all accounts of a session. The entry freed last is reused first,
/// while it is still in the cache.
struct ClientOrderPool {
  std::vector<ClientOrder> orders;
  std::vector<std::uint32_t> free_indexes;
};

/// One account's orders. An insertion into any table of the pool invalidates pointers to them.
class ClientOrderTable {
 public:
  explicit ClientOrderTable(ClientOrderPool& pool) : pool_{pool} {}

  [[nodiscard]] ClientOrder* find_order(OrderId order_id) {
    const auto entry = pool_indexes_.find(order_id);
    return entry == pool_indexes_.end() ? nullptr : &pool_.orders[entry->second];
  }

  /// Keeps an existing entry with the same id. The original of a pending replace must be present.
  void insert_order(const ClientOrder& order);

  /// Marks `order` as open, and removes it from its original order's pending replaces.
  void confirm_order(ClientOrder& order);

  /// Erases `order` and, transitively, its pending replaces, which can no longer succeed. Appends
  /// the terms of those replaces to `failed_replaces`.
  void erase_order(ClientOrder& order, std::vector<ouch::EnterOrder>& failed_replaces);

  void clear();

  [[nodiscard]] std::vector<ClientOrder*> get_sorted_orders();
  [[nodiscard]] std::size_t get_order_count() const { return pool_indexes_.size(); }
  [[nodiscard]] bool has_order(OrderId order_id) const { return pool_indexes_.contains(order_id); }
  /// Counts numbered requests without a reply, and cancels that have yet to take effect.
  [[nodiscard]] std::size_t count_unanswered_requests() const;

 private:
  ClientOrder& get_order(OrderId order_id) { return pool_.orders[pool_indexes_.at(order_id)]; }
  void unlink_replace(ClientOrder& order);

  boost::unordered_flat_map<OrderId, std::uint32_t> pool_indexes_;
  ClientOrderPool& pool_;
};

}  // namespace kestrel
