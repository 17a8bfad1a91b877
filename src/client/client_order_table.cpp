#include "client/client_order_table.h"

#include <algorithm>
#include <utility>

namespace kestrel {

void ClientOrderTable::insert_order(ClientOrder order) {
  if (order.state == ClientOrder::State::kPendingReplace) {
    OrderId& first_replace_id = orders_.at(order.original_order_id).first_replace_id;
    order.next_replace_id = std::exchange(first_replace_id, order.terms.order_id);
  }
  orders_.try_emplace(order.terms.order_id, order);
}

void ClientOrderTable::confirm_order(ClientOrder& order) {
  unlink_replace(order);
  order.state = ClientOrder::State::kOpen;
}

void ClientOrderTable::erase_order(ClientOrder& order,
                                   std::vector<ouch::EnterOrder>& failed_replaces) {
  unlink_replace(order);
  const auto erase_one_order = [&](const ClientOrder& erased_order) {
    for (OrderId replace_id = erased_order.first_replace_id; replace_id != OrderId{};) {
      const ClientOrder& replace = orders_.at(replace_id);
      failed_replaces.push_back(replace.terms);
      replace_id = replace.next_replace_id;
    }
    orders_.erase(OrderId{erased_order.terms.order_id});
  };
  std::size_t next_index = failed_replaces.size();
  erase_one_order(order);
  while (next_index < failed_replaces.size()) {
    erase_one_order(orders_.at(failed_replaces[next_index++].order_id));
  }
}

std::vector<ClientOrder*> ClientOrderTable::get_sorted_orders() {
  std::vector<ClientOrder*> sorted_orders;
  sorted_orders.reserve(orders_.size());
  for (auto& [order_id, order] : orders_) {
    sorted_orders.push_back(&order);
  }
  std::ranges::sort(sorted_orders, {}, [](const auto* order) { return order->terms.order_id; });
  return sorted_orders;
}

void ClientOrderTable::unlink_replace(ClientOrder& order) {
  if (order.state != ClientOrder::State::kPendingReplace) {
    return;
  }
  OrderId* link = &orders_.at(order.original_order_id).first_replace_id;
  while (*link != order.terms.order_id) {
    link = &orders_.at(*link).next_replace_id;
  }
  *link = order.next_replace_id;
}

}  // namespace kestrel
