#pragma once

#include <absl/container/btree_map.h>

#include <cstdint>
#include <memory_resource>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "core/flag.h"
#include "core/probing_table.h"
#include "core/snapshot_vector.h"
#include "wire/order_messages.h"

namespace kestrel {

using OrderIndex = std::uint32_t;

inline constexpr OrderIndex kNoOrder = UINT32_MAX;

/// A resting order. It reserves `price` * `open_quantity`.
struct Order {
  AccountIndex account_index = 0;
  OrderId order_id{};
  Quantity open_quantity = 0;
  Quantity executed_quantity = 0;  // Of its replace chain.
  Price price{};
  InstrumentId instrument_id{};
  Side side{};
  Flag is_first_at_price = false;  // Maintained by OrderStore.
  std::uint64_t order_reference = 0;
  OrderAttributes attributes;
};

/// An engine's resting orders, indexed by price-time priority, by id and by account. An insert or
/// erase is O(log price levels) and allocates only to exceed the previous peak size.
class OrderStore {
 public:
  /// Allocates the id tables that insert_order would otherwise add on demand.
  void reserve_accounts(std::size_t account_count);

  /// Adds `order` behind the others at its price.
  void insert_order(const Order& order);
  void erase_order(OrderIndex index);

  [[nodiscard]] Order& get_order(OrderIndex index) { return slots_[index].order; }
  [[nodiscard]] const Order& get_order(OrderIndex index) const { return slots_[index].order; }

  /// The find functions return kNoOrder if there is none.
  [[nodiscard]] OrderIndex find_order(AccountIndex account_index, OrderId order_id) const;

  [[nodiscard]] bool is_id_available(AccountIndex account_index, OrderId order_id) const {
    return order_id != OrderId{} && find_order(account_index, order_id) == kNoOrder;
  }

  /// Finds the order with the highest priority that a taker with these terms can execute against.
  [[nodiscard]] OrderIndex find_match(InstrumentId instrument_id, Side side, Price price) const;
  [[nodiscard]] OrderIndex find_first_at_price(InstrumentId instrument_id, Side side,
                                               Price price) const;

  // Each prefetch function reads memory that is best requested by an earlier pass.
  void prefetch_account(AccountIndex account_index) const {
    if (account_index < id_tables_.size()) {
      prefetch_line(&id_tables_[account_index]);
    }
  }
  void prefetch_id(AccountIndex account_index, OrderId order_id) const {
    if (account_index < id_tables_.size()) {
      id_tables_[account_index].prefetch(order_id);
    }
  }
  void prefetch_neighbors(OrderIndex index) const {
    prefetch_line(&slots_[slots_[index].previous]);
    prefetch_line(&slots_[slots_[index].next]);
  }

  /// Calls `visit(OrderIndex)` on the account's orders, oldest first. It may erase that order.
  void visit_account_orders(AccountIndex account_index, auto visit) {
    for (const auto& [order_reference, index] : sort_account_orders(account_index)) {
      visit(index);
    }
  }

  [[nodiscard]] std::size_t get_order_count() const { return order_count_; }

  [[nodiscard]] std::size_t estimate_state_size() const {
    return slots_.size() * sizeof(Slot) + free_indexes_.size() * sizeof(OrderIndex);
  }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  struct alignas(64) Slot {
    Order order;  // `open_quantity` is 0 in a free slot.
    // The orders at one price form a circular list.
    OrderIndex previous = kNoOrder;
    OrderIndex next = kNoOrder;
    std::uint64_t padding = 0;
  };
  static_assert(sizeof(Slot) == 64);

  struct IdEntry {
    OrderId id{};
    OrderIndex index = kNoOrder;
  };

  using SortEntry = std::pair<std::uint64_t, OrderIndex>;  // The key is the order reference.

  /// Maps a priority key, best first, to the oldest order at that price.
  using Levels =
      absl::btree_map<std::uint32_t, OrderIndex, std::less<std::uint32_t>,
                      std::pmr::polymorphic_allocator<std::pair<const std::uint32_t, OrderIndex>>>;

  Levels& get_levels(InstrumentId instrument_id, bool is_bid);
  OrderIndex allocate_slot();
  void insert_id(const Order& order, OrderIndex index);
  /// The result is valid until the next call.
  std::span<const SortEntry> sort_account_orders(AccountIndex account_index);
  void link_to_level(const Order& order, OrderIndex index);
  void unlink_from_level(OrderIndex index);

  SnapshotVector<Slot> slots_;
  SnapshotVector<OrderIndex> free_indexes_;

  // Derived from slots_.
  std::pmr::unsynchronized_pool_resource level_memory_;
  std::vector<Levels> levels_;
  std::vector<ProbingTable<IdEntry>> id_tables_;  // Indexed by AccountIndex.
  std::vector<SortEntry> sort_buffer_;
  std::size_t order_count_ = 0;
};

}  // namespace kestrel
