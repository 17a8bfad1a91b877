#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "core/snapshot_vector.h"
#include "engine/order_id_index.h"
#include "engine/price_levels.h"
#include "wire/order_messages.h"

namespace kestrel {

/// The flags of an accepted order, in one stored byte.
class OrderFlags {
 public:
  constexpr OrderFlags() = default;
  explicit constexpr OrderFlags(ExecutionPolicy policy, bool reports_chain = false)
      : bits_{static_cast<std::uint8_t>(policy.get_bits() << 1 | (reports_chain ? 1 : 0))} {}

  /// It has inherited executions; see TradeReport::chain_quantity.
  [[nodiscard]] bool reports_chain() const { return (bits_ & 1) != 0; }
  [[nodiscard]] ExecutionPolicy get_policy() const {
    return ExecutionPolicy::from_bits((bits_ & ~kWaiting) >> 1);
  }

  /// A waiting order rests for an auction. It is hidden, and the AuctionBook has its reserve price.
  [[nodiscard]] bool is_waiting() const { return (bits_ & kWaiting) != 0; }
  void set_waiting(bool is_waiting) { bits_ = is_waiting ? bits_ | kWaiting : bits_ & ~kWaiting; }
  [[nodiscard]] BookLane get_lane() const {
    if (!is_waiting()) {
      return BookLane::kDisplayed;
    }
    if (get_policy().get_cross() == CrossType::kClosing) {
      return BookLane::kOnClose;
    }
    return get_policy().can_rest() ? BookLane::kHidden : BookLane::kAuctionOnly;
  }

 private:
  static constexpr std::uint8_t kWaiting = 1 << 3;  // The top bit of the policy's lifetime.

  std::uint8_t bits_ = 0;
};

/// A displayed order reserves `price` * `open_quantity`.
struct Order {
  AccountIndex account_index = 0;
  OrderId order_id{};
  Quantity open_quantity = 0;      // 0 in a free slot.
  Quantity executed_quantity = 0;  // Of its replace chain.
  Price price{};
  InstrumentId instrument_id{};
  Side side{};
  OrderFlags flags;
  /// Also its time priority. In a free slot, it is the index of the next free one.
  std::uint64_t order_reference = 0;
  OrderAttributes attributes;
};

/// An account's resting orders, in the order of their references.
struct alignas(16) AccountOrders {
  OrderList<&OrderNode::account_links> list;
  std::uint32_t count = 0;
};

/// An engine's orders, indexed by price-time priority, by id and by account. It allocates only to
/// exceed its previous peak size.
///
/// An order is built and matched in its slot: a block copy of a struct that was just written
/// cannot use store forwarding, and would wait for the cache misses of all earlier stores.
class OrderStore {
 public:
  explicit OrderStore(std::uint64_t hash_seed);

  /// Every resting order has an account index below `account_count`.
  void reserve_accounts(std::size_t account_count);
  void add_instrument(InstrumentId instrument_id, Price tick_size) {
    levels_.add_instrument(instrument_id, tick_size);
  }

  /// Returns a slot whose order is in no index.
  [[nodiscard]] OrderIndex allocate_slot() {
    if (first_free_index_ == kNoOrder) [[unlikely]] {
      return add_slot();
    }
    const auto next_index = std::as_const(orders_)[first_free_index_].order_reference;
    return std::exchange(first_free_index_, static_cast<OrderIndex>(next_index));
  }

  // Where a function takes both, `order` is the result of get_order(index).

  /// The order is in no index.
  void free_slot(Order& order, OrderIndex index) {
    order.open_quantity = 0;
    order.order_reference = std::exchange(first_free_index_, index);
  }

  /// Makes the order rest, behind the others at `key`. It is the newest resting order.
  void link_order(const Order& order, OrderIndex index, PriceLevels::Key key) {
    OrderNode& node = nodes_[index];
    node.account_index = order.account_index;
    node.order_id = order.order_id;
    ids_.insert_order(node, index);
    levels_.insert_order(node, index, key);
    AccountOrders& account_orders = account_orders_[order.account_index];
    account_orders.list.append_order(nodes_, node, index);
    ++account_orders.count;
    ++order_count_;
  }

  /// Removes a resting order from the indexes, and keeps its slot.
  void unlink_order(OrderIndex index) {
    const OrderNode& node = nodes_[index];
    ids_.erase_order(node, index);
    AccountOrders& account_orders = account_orders_[node.account_index];
    account_orders.list.remove_order(nodes_, node);
    --account_orders.count;
    levels_.erase_order(node);
    --order_count_;
  }

  /// Puts a resting order behind the others at `key`.
  void move_order(OrderIndex index, PriceLevels::Key key) {
    levels_.erase_order(nodes_[index]);
    levels_.insert_order(nodes_[index], index, key);
  }

  void erase_order(Order& order, OrderIndex index) {
    unlink_order(index);
    free_slot(order, index);
  }

  /// The order keeps its priority, unless `remaining_quantity` is 0.
  void reduce_order(Order& order, OrderIndex index, Quantity remaining_quantity) {
    order.open_quantity = remaining_quantity;
    if (remaining_quantity == 0) {
      erase_order(order, index);
    }
  }

  /// Drops the free slots, so that checkpoints omit them. No order rests.
  void clear_slots();

  [[nodiscard]] Order& get_order(OrderIndex index) { return orders_[index]; }
  /// Unlike get_order, it never copies the order into a checkpoint.
  [[nodiscard]] const Order& read_order(OrderIndex index) const { return orders_[index]; }
  [[nodiscard]] const OrderNode& get_node(OrderIndex index) const { return nodes_[index]; }
  [[nodiscard]] const OrderIdIndex& get_ids() const { return ids_; }
  [[nodiscard]] const PriceLevels& get_levels() const { return levels_; }

  [[nodiscard]] PriceLevels::Key make_key(const Order& order) const {
    return levels_.make_key(order.instrument_id, is_buy(order.side), order.price);
  }

  /// As make_key, but in the order's own lane, where a market order has the best rank.
  [[nodiscard]] PriceLevels::Key make_lane_key(const Order& order) const {
    return {PriceLevels::get_book_index(order.instrument_id, is_buy(order.side),
                                        order.flags.get_lane()),
            order.flags.get_policy().is_market() ? 0 : make_key(order).rank};
  }

  void prefetch_account(AccountIndex account_index) const {
    prefetch_line(&account_orders_[account_index]);
  }

  void prefetch_order(OrderIndex index) const {
    prefetch_line(&nodes_[index]);
    prefetch_line(&orders_[index]);
    prefetch_line(&orders_[index].order_reference);
  }

  /// Prefetches the level of a new order at `key`, and the two nodes that link_order appends it to.
  void prefetch_insertion(AccountIndex account_index, PriceLevels::Key key) const {
    levels_.prefetch_insertion(key);
    prefetch_line(&nodes_[account_orders_[account_index].list.get_last()]);
  }

  /// Prefetches what erase_order changes besides the order itself, and the level's next order.
  void prefetch_removal(const OrderNode& node) const {
    prefetch_account(node.account_index);
    ids_.prefetch_bucket(node.account_index, node.order_id);
    prefetch_order(node.level_links.next);
    prefetch_adjacent_nodes(node);
  }

  /// Prefetches the level of `node`, and the nodes that it links to.
  void prefetch_adjacent_nodes(const OrderNode& node) const {
    levels_.prefetch_level(node.level_index);
    prefetch_line(&nodes_[node.level_links.next]);
    prefetch_line(&nodes_[node.level_links.previous]);
    prefetch_line(&nodes_[node.account_links.previous]);
    prefetch_line(&nodes_[node.account_links.next]);
    prefetch_order(node.next_in_bucket);
  }

  [[nodiscard]] const AccountOrders& get_account_orders(AccountIndex account_index) const {
    return account_orders_[account_index];
  }

  /// Returns the orders that have an open quantity, in no particular order.
  [[nodiscard]] std::vector<const Order*> list_orders() const;
  [[nodiscard]] std::size_t get_slot_count() const { return orders_.size(); }
  [[nodiscard]] std::size_t get_order_count() const { return order_count_; }

  [[nodiscard]] std::size_t estimate_state_size() const { return orders_.size() * sizeof(Order); }
  void save_state(CheckpointWriter& checkpoint) const;
  /// Removes the instruments and accounts. Add them again, and then call rebuild_indexes.
  void load_state(Bytes& checkpoint);
  void rebuild_indexes();

 private:
  OrderIndex add_slot();

  SnapshotVector<Order> orders_;
  OrderIndex first_free_index_ = kNoOrder;

  // Derived from orders_.
  OrderNodes nodes_;
  OrderIdIndex ids_;
  PriceLevels levels_{nodes_};
  StableVector<AccountOrders> account_orders_;  // Indexed by AccountIndex.
  std::size_t order_count_ = 0;
};

}  // namespace kestrel
