#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <memory_resource>
#include <vector>

#include "core/account_index_map.h"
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
  bool is_first_at_price = false;  // Maintained by OrderStore.
  std::uint64_t order_reference = 0;
  OrderAttributes attributes;
};

/// An engine's resting orders, indexed by price-time priority, by id and by account. An insert or
/// erase is O(log price levels) and allocates only to exceed the previous peak size.
class OrderStore {
 public:
  /// Adds `order` behind the others at its price.
  void insert_order(const Order& order);
  void erase_order(OrderIndex index);

  [[nodiscard]] Order& get_order(OrderIndex index) { return slots_[index].order; }

  /// The find functions return kNoOrder if there is none.
  [[nodiscard]] OrderIndex find_order(AccountIndex account_index, OrderId order_id) const;

  /// Finds the order with the highest priority that `taker` can execute against.
  [[nodiscard]] OrderIndex find_match(const Order& taker);

  // Each prefetch function reads the cache lines that the one above it has requested.
  void prefetch_id(AccountIndex account_index, OrderId order_id) const;
  /// Returns the order or, if there is none, the account's oldest order, to which it would link.
  [[nodiscard]] OrderIndex prefetch_order(AccountIndex account_index, OrderId order_id) const;
  void prefetch_neighbors(OrderIndex index) const;

  /// Calls `visit(OrderIndex)` on the account's orders, oldest first. It may erase that order.
  void visit_account_orders(AccountIndex account_index, auto visit) {
    if (account_index >= account_heads_.size() || account_heads_[account_index] == kNoOrder) {
      return;
    }
    OrderIndex index = account_heads_[account_index];
    const OrderIndex last = slots_[index].account_links.previous;
    while (index != last) {
      const OrderIndex next = slots_[index].account_links.next;
      visit(index);
      index = next;
    }
    visit(last);
  }

  [[nodiscard]] std::size_t get_order_count() const { return order_count_; }

  [[nodiscard]] std::size_t estimate_state_size() const {
    return slots_.size() * sizeof(Slot) +
           (free_indexes_.size() + account_heads_.size()) * sizeof(OrderIndex);
  }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);

 private:
  /// Links of a circular list.
  struct Links {
    OrderIndex previous = kNoOrder;
    OrderIndex next = kNoOrder;
  };

  struct alignas(64) Slot {
    Order order;  // `open_quantity` is 0 in a free slot.
    Links level_links;
    Links account_links;
  };
  static_assert(sizeof(Slot) == 64);

  struct IdEntry {
    std::uint64_t id = 0;  // Combines the account index and the order id.
    OrderIndex index = kNoOrder;
  };

  /// Each shard grows by itself, so a rehash moves only a small part of the entries.
  static constexpr std::size_t kIdShardCount = 256;

  /// Maps a priority key, best first, to the oldest order at that price.
  using Levels =
      absl::btree_map<std::uint32_t, OrderIndex, std::less<std::uint32_t>,
                      std::pmr::polymorphic_allocator<std::pair<const std::uint32_t, OrderIndex>>>;

  static std::size_t get_shard_index(std::uint64_t order_key);
  Levels& get_levels(InstrumentId instrument_id, bool is_bid);
  OrderIndex allocate_slot();
  void insert_id(const Order& order, OrderIndex index);
  void link_slot(OrderIndex& head, OrderIndex index, Links Slot::* links);
  /// Returns the slot that followed `index`, or kNoOrder if the list is now empty.
  OrderIndex unlink_slot(OrderIndex index, Links Slot::* links);
  void unlink_from_level(OrderIndex index);

  SnapshotVector<Slot> slots_;
  SnapshotVector<OrderIndex> free_indexes_;
  SnapshotVector<OrderIndex> account_heads_;

  // Derived from slots_.
  std::pmr::unsynchronized_pool_resource level_memory_;
  std::vector<Levels> levels_;
  std::array<ProbingTable<IdEntry, 32>, kIdShardCount> id_shards_;
  std::size_t order_count_ = 0;
};

}  // namespace kestrel
