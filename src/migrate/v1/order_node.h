#pragma once

#include <cstdint>

#include "core/account_index_map.h"
#include "core/stable_vector.h"

namespace kestrel::v1 {

using OrderIndex = std::uint32_t;
using LevelIndex = std::uint32_t;

/// Index 0 is a sentinel that may be read and written, so that list updates need no branch.
inline constexpr OrderIndex kNoOrder = 0;

struct OrderLinks {
  OrderIndex previous = kNoOrder;
  OrderIndex next = kNoOrder;
};

/// A resting order's position in each index. Nodes are derived state: no checkpoint has them.
struct OrderNode {
  AccountIndex account_index = 0;
  OrderId order_id{};
  OrderIndex next_in_bucket = kNoOrder;
  LevelIndex level_index = 0;
  OrderLinks level_links;
  OrderLinks account_links;
};

using OrderNodes = StableVector<OrderNode>;  // Indexed by OrderIndex.

/// A doubly linked list of orders, oldest first. An update only stores to the adjacent nodes, so it
/// does not wait for their cache misses.
template <OrderLinks OrderNode::* Links>
class OrderList {
 public:
  [[nodiscard]] OrderIndex get_first() const { return first_; }

  void append_order(OrderNodes& nodes, OrderNode& node, OrderIndex index) {
    const OrderIndex previous = last_;
    node.*Links = {previous, kNoOrder};
    (nodes[previous].*Links).next = index;
    assign_if(previous == kNoOrder, first_, index);
    last_ = index;
  }

  void remove_order(OrderNodes& nodes, const OrderNode& node) {
    const auto [previous, next] = node.*Links;
    (nodes[previous].*Links).next = next;
    (nodes[next].*Links).previous = previous;
    assign_if(previous == kNoOrder, first_, next);
    assign_if(next == kNoOrder, last_, previous);
  }

 private:
  /// Uses a mask, because `condition` is unpredictable and GCC compiles `?:` to a branch.
  static void assign_if(bool condition, OrderIndex& target, OrderIndex value) {
    target ^= (target ^ value) & -OrderIndex{condition};
  }

  OrderIndex first_ = kNoOrder;
  OrderIndex last_ = kNoOrder;
};

}  // namespace kestrel::v1
