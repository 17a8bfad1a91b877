#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "gateway/scheduling/hold_queue.h"

namespace kestrel::gateway {

/// The inverse of ConflictIndex: tells which held Enters and Replaces some reductions wait for.
class WaitingReductions {
 public:
  /// Adds the Cancel or Modify of a live order.
  void add_order(OrderId order_id, BookSide side, Price price) {
    order_ids_.insert(order_id);
    Price& best_price = best_prices_.try_emplace(side, price).first->second;
    best_price = side.is_buy ? std::max(best_price, price) : std::min(best_price, price);
  }
  /// A Mass Cancel waits for the orders that it would select, and for those that cross them.
  void add_mass_cancel(const ClientRequest& request) {
    mass_cancel_symbols_.insert(request.has_symbol ? request.symbol : Symbol{});
  }

  /// `held` is an indexed Enter or Replace that precedes all of the reductions.
  [[nodiscard]] bool is_blocked_by(const HeldRequest& held) const {
    if (order_ids_.contains(held.request.order_id) ||
        order_ids_.contains(held.request.original_order_id)) {
      return true;
    }
    if (held.book_side.state != HeldBookSide::State::kKnown) {
      return held.book_side.state == HeldBookSide::State::kAmbiguous &&
             !(order_ids_.empty() && mass_cancel_symbols_.empty());
    }
    const BookSide side = held.book_side.side;
    const auto opposite = best_prices_.find({side.symbol, !side.is_buy});
    return mass_cancel_symbols_.contains(side.symbol) || mass_cancel_symbols_.contains(Symbol{}) ||
           (opposite != best_prices_.end() &&
            (side.is_buy ? held.get_limit_price() >= opposite->second
                         : held.get_limit_price() <= opposite->second));
  }

 private:
  std::set<OrderId> order_ids_;
  std::map<BookSide, Price> best_prices_;
  std::set<Symbol> mass_cancel_symbols_;  // Symbol{} stands for every instrument.
};

}  // namespace kestrel::gateway
