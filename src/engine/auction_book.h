#pragma once

#include <map>
#include <span>

#include "engine/auction_price.h"
#include "engine/order_store.h"

namespace kestrel {

/// Returns the lanes whose orders take part in an auction of `cross`.
[[nodiscard]] inline std::span<const BookLane> list_lanes(CrossType cross) {
  return std::span{kBookLanes}.first(kBookLanes.size() - (cross == CrossType::kClosing ? 0 : 1));
}

/// The orders that wait for an auction, and the depth from which one is priced.
///
/// Continuous trading keeps no depth. So a call first counts the displayed orders, a few in each
/// log entry. None is added meanwhile, and each reduction adjusts the count.
class AuctionBook {
 public:
  explicit AuctionBook(OrderStore& orders) : orders_{orders} {}

  /// Makes an accepted order wait, hidden, with `reserve_price` for each share.
  void add_order(Order& order, OrderIndex index, Price reserve_price);
  /// Moves a waiting order to the displayed book, where it reserves only its limit.
  void display_order(Order& order, OrderIndex index);

  [[nodiscard]] Price get_reserve_price(const Order& order, OrderIndex index) const {
    return order.flags.is_waiting() ? reserve_prices_[index] : order.price;
  }
  [[nodiscard]] static Price get_limit(const Order& order) {
    if (order.flags.get_policy().is_market()) {
      return is_buy(order.side) ? kMarketBuyLimit : kMarketSellLimit;
    }
    return order.price;
  }

  /// Call it before a resting order's open quantity falls to `remaining_quantity`, unless the cause
  /// is a match of continuous trading.
  void on_reduction(const Order& order, OrderIndex index, Quantity remaining_quantity) {
    if (!books_.empty()) [[unlikely]] {
      subtract_order(order, index, remaining_quantity);
    }
  }

  /// No order of the instrument may become displayed between these two.
  void start_count(InstrumentId instrument_id);
  void end_count(InstrumentId instrument_id);
  /// Counts one displayed order. Returns false if all are counted.
  bool count_next_order(InstrumentId instrument_id);
  [[nodiscard]] bool is_counted(InstrumentId instrument_id) const;

  /// If `lanes` has the displayed one, its orders are all counted.
  [[nodiscard]] CrossPlanner make_planner(InstrumentId instrument_id,
                                          std::span<const BookLane> lanes,
                                          const AuctionTerms& terms) const;
  /// Returns the order with the highest priority in an auction of `cross`, or kNoOrder.
  [[nodiscard]] OrderIndex find_best_order(InstrumentId instrument_id, bool is_bid,
                                           CrossType cross) const;

  /// No order rests.
  void clear();

  [[nodiscard]] bool is_empty() const { return reserve_prices_.size() == 0 && cursors_.empty(); }
  void save_state(CheckpointWriter& checkpoint) const;
  void load_state(Bytes& checkpoint);
  /// Follows clear or load_state, once the OrderStore has its indexes.
  void rebuild_depths();

 private:
  using Book = std::array<AuctionDepth, kBookLanes.size()>;  // Indexed by BookLane.
  /// For sells and for buys, the first displayed order that is not counted, or kNoOrder.
  using Cursor = std::array<OrderIndex, 2>;

  [[nodiscard]] bool is_in_depth(const Order& order) const;
  [[nodiscard]] AuctionDepth::Key make_depth_key(const Order& order, OrderIndex index) const;
  void add_to_depth(const Order& order, OrderIndex index);
  void subtract_order(const Order& order, OrderIndex index, Quantity remaining_quantity);

  OrderStore& orders_;
  SnapshotVector<Price> reserve_prices_;    // By OrderIndex. Only those of waiting orders are read.
  std::map<InstrumentId, Cursor> cursors_;  // Of the instruments in a call.
  /// Derived. It has each instrument with a cursor or a waiting order.
  std::map<InstrumentId, Book> books_;
};

}  // namespace kestrel
