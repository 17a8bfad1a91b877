#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <optional>
#include <set>
#include <utility>
#include <vector>

#include "gateway/scheduling/hold_queue.h"

namespace kestrel::gateway {

/// Indexes an account's undecided held requests by the orders that they concern, to tell whether a
/// reduction can go ahead of them without changing an outcome. It cannot if one of them names its
/// order, could trade with it, or is a Mass Cancel that may select it. ReleaseBound and
/// PositionCheck cover the only other effect, that on the account's limits.
///
/// Most queues hold a few Enters for one round trip. Those are scanned instead of indexed.
class ConflictIndex {
 public:
  explicit ConflictIndex(HoldQueue& holds) : holds_{holds} {}

  /// Requests are added in their order, once they are in the queue. `original_side` is that of the
  /// order that a Replace names, if the order is open.
  void add_request(HeldRequest& held, std::optional<BookSide> original_side);
  /// `held` is the oldest indexed request, or the first reduction of its order.
  void remove_request(const HeldRequest& held);
  void clear();

  /// Returns whether a reduction of an open order has to wait for an Enter, Replace or Mass
  /// Cancel. It also has to follow the order's earlier reductions.
  [[nodiscard]] bool has_conflict(OrderId order_id, BookSide side, Price price) const;
  /// Returns whether an Enter or Replace has `order_id` as its id or its original's.
  [[nodiscard]] bool is_order_named(OrderId order_id) const;
  /// Returns null if no Cancel or Modify of the order is indexed.
  [[nodiscard]] HeldRequest* find_first_reduction(OrderId order_id) const;
  /// Returns whether other Mass Cancels conflict with every order that `request` selects.
  [[nodiscard]] bool is_mass_cancel_covered(const ClientRequest& request) const;
  /// Returns the symbols of the Enters and Replaces whose orders `mass_cancel` may select.
  [[nodiscard]] std::vector<Symbol> list_selected_symbols(const ClientRequest& mass_cancel);
  /// Returns whether a Replace may be for any BookSide.
  [[nodiscard]] bool has_ambiguous_request() const { return ambiguous_count_ > 0; }
  /// Returns the highest id that a request since the last clear may use up.
  [[nodiscard]] OrderId get_highest_order_id() const { return highest_order_id_; }

 private:
  struct OrderEntry {
    std::uint32_t request_count = 0;  // Enters and Replaces that name the order.
    std::uint32_t reduction_count = 0;
    RequestPosition first_reduction_position = 0;
    RequestPosition last_reduction_position = 0;
    HeldBookSide book_side;  // Of the requests that have its id.
  };

  /// Ends the scans, and indexes the Enters that are in the queue.
  void index_enters();
  /// Requires !is_indexed_.
  [[nodiscard]] bool has_enter(const auto& predicate) const;
  void add_order_request(HeldRequest& held, std::optional<BookSide> original_side);
  void remove_order_request(const HeldRequest& held);
  void erase_unused_entry(OrderId order_id);
  [[nodiscard]] bool has_mass_cancel(BookSide side) const;
  [[nodiscard]] bool has_crossing_order(BookSide side, Price price) const;

  HoldQueue& holds_;
  bool is_indexed_ = false;  // If not, the containers are empty, and only Enters have been added.
  std::uint32_t ambiguous_count_ = 0;
  OrderId highest_order_id_{};
  boost::unordered_flat_map<OrderId, OrderEntry> orders_;
  std::multiset<std::pair<BookSide, Price>> prices_;
  std::multiset<BookSide> mass_cancels_;  // Symbol{} stands for every instrument.
};

}  // namespace kestrel::gateway
