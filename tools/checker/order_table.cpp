#include "checker/order_table.h"

namespace kestrel::history {

Order& OrderTable::insert_order(const Order& order) {
  if (ids_.empty() || order.id > last_id_) {
    last_id_ = order.id;
    ids_.push_back(order.id);
    return orders_.emplace_back(order);
  }
  const auto index = std::ranges::lower_bound(ids_, order.id) - ids_.begin();
  ids_.insert(ids_.begin() + index, order.id);
  return *orders_.insert(orders_.begin() + index, order);
}

void OrderTable::compact_orders(bool has_engine_logs) {
  for (Order& order : orders_) {
    if (order.state == OrderState::kUnanswered && !is_awaiting_answer(order)) {
      order.state = OrderState::kClosed;
    }
  }
  std::erase_if(orders_, [&](const Order& order) {
    return order.state == OrderState::kClosed && !(has_engine_logs && order.is_awaiting_log());
  });
  constexpr std::size_t kMinimumCapacity = 8;
  if (orders_.capacity() <= 2 * orders_.size()) {
    orders_.reserve(std::max(kMinimumCapacity, orders_.size() * 5 / 2));
    ids_.reserve(orders_.capacity());
  }
  ids_.resize(orders_.size());
  std::ranges::transform(orders_, ids_.begin(), &Order::id);
  last_id_ = ids_.empty() ? OrderId{} : ids_.back();
}

bool OrderTable::is_awaiting_answer(const Order& order) {
  if (order.state != OrderState::kUnanswered) {
    return false;
  }
  if (order.original_id == OrderId{} || order.is_ambiguous) {
    return true;
  }
  const Order* original = find_order(order.original_id);
  return original != nullptr && original->state != OrderState::kClosed;
}

bool OrderTable::has_unanswered_replace(const Order& order) const {
  return order.has_replace_request &&
         std::ranges::any_of(get_orders().subspan(find_index(order.id)), [&](const Order& other) {
           return other.state == OrderState::kUnanswered &&
                  (other.original_id == order.id || other.is_ambiguous);
         });
}

}  // namespace kestrel::history
