#include "client/client_order_table.h"

#include <algorithm>
#include <utility>

namespace kestrel {

void ClientOrderTable::insert_order(const ClientOrder& order) {
  if (order.terms.order_id == OrderId{} || has_order(order.terms.order_id)) {
    return;
  }
  if (pool_.free_indexes.empty()) {
    pool_.free_indexes.push_back(pool_.orders.size());
    pool_.orders.emplace_back();
  }
  const std::uint32_t index = pool_.free_indexes.back();
  entries_.insert({order.terms.order_id, index});
  pool_.free_indexes.pop_back();
  pool_.orders[index] = order;
  // For the next insertion.
  prefetch_id(OrderId{to_underlying(order.terms.order_id) + 1});
  if (!pool_.free_indexes.empty()) {
    prefetch_object(pool_.orders[pool_.free_indexes.back()]);
  }
  if (order.state == ClientOrder::State::kPendingReplace) {
    OrderId& first_replace_id = get_order(order.original_order_id).first_replace_id;
    pool_.orders[index].next_replace_id = std::exchange(first_replace_id, order.terms.order_id);
  }
}

void ClientOrderTable::confirm_order(ClientOrder& order) {
  unlink_replace(order);
  order.state = ClientOrder::State::kOpen;
  order.may_precede_open = false;
}

void ClientOrderTable::erase_order(ClientOrder& order,
                                   std::vector<ouch::EnterOrder>& failed_replaces) {
  unlink_replace(order);
  const auto erase_one_order = [&](const ClientOrder& erased_order) {
    for (OrderId replace_id = erased_order.first_replace_id; replace_id != OrderId{};) {
      const ClientOrder& replace = get_order(replace_id);
      failed_replaces.push_back(replace.terms);
      replace_id = replace.next_replace_id;
    }
    entries_.erase(erased_order.terms.order_id);
    pool_.free_indexes.push_back(&erased_order - pool_.orders.data());
  };
  std::size_t next_index = failed_replaces.size();
  erase_one_order(order);
  while (next_index < failed_replaces.size()) {
    erase_one_order(get_order(failed_replaces[next_index++].order_id));
  }
}

void ClientOrderTable::clear() {
  entries_.visit_entries(
      [&](const Entry& entry) { pool_.free_indexes.push_back(entry.pool_index); });
  entries_ = {};
}

std::vector<ClientOrder*> ClientOrderTable::get_sorted_orders() {
  std::vector<ClientOrder*> sorted_orders;
  sorted_orders.reserve(entries_.size());
  entries_.visit_entries(
      [&](const Entry& entry) { sorted_orders.push_back(&pool_.orders[entry.pool_index]); });
  std::ranges::sort(sorted_orders, {}, [](const auto* order) { return order->terms.order_id; });
  return sorted_orders;
}

std::vector<OrderId> ClientOrderTable::list_unanswered_ids() const {
  std::vector<OrderId> order_ids;
  entries_.visit_entries([&](const Entry& entry) {
    const ClientOrder& order = pool_.orders[entry.pool_index];
    if (order.state != ClientOrder::State::kOpen || order.has_pending_reduction()) {
      order_ids.push_back(entry.id);
    }
  });
  return order_ids;
}

std::size_t ClientOrderTable::count_unanswered_requests() const {
  std::size_t count = 0;
  entries_.visit_entries([&](const Entry& entry) {
    const ClientOrder& order = pool_.orders[entry.pool_index];
    count += order.state != ClientOrder::State::kOpen ? 1 : 0;
    count += order.has_pending_reduction() ? 1 : 0;
  });
  return count;
}

bool ClientOrderTable::has_pending_reductions() const {
  bool is_found = false;
  entries_.visit_entries([&](const Entry& entry) {
    is_found = is_found || pool_.orders[entry.pool_index].has_pending_reduction();
  });
  return is_found;
}

bool ClientOrderTable::has_previous_day_entries() const {
  bool is_found = false;
  entries_.visit_entries(
      [&](const Entry& entry) { is_found |= pool_.orders[entry.pool_index].may_precede_open; });
  return is_found;
}

bool ClientOrderTable::has_order_dependent_requests() const {
  bool has_side_change = false;
  bool has_dependent_request = false;
  bool has_multiple_side_changes = false;
  entries_.visit_entries([&](const Entry& entry) {
    const ClientOrder& order = pool_.orders[entry.pool_index];
    has_side_change |= order.get_final_side() != order.terms.side ||
                       order.has_overlapping_modifies || order.unanswered_side_change_count > 0;
    has_dependent_request |= order.state == ClientOrder::State::kPendingReplace ||
                             order.state == ClientOrder::State::kPendingMassCancel;
    has_multiple_side_changes |= order.unanswered_side_change_count > 1;
  });
  return (has_side_change && has_dependent_request) || has_multiple_side_changes;
}

ClientOrder& ClientOrderTable::get_order(OrderId order_id) {
  ClientOrder* const order = find_order(order_id);
  KESTREL_ASSERT(order != nullptr, "order {} is not in the table", order_id);
  return *order;
}

void ClientOrderTable::unlink_replace(ClientOrder& order) {
  if (order.state != ClientOrder::State::kPendingReplace) {
    return;
  }
  OrderId* link = &get_order(order.original_order_id).first_replace_id;
  while (*link != order.terms.order_id) {
    link = &get_order(*link).next_replace_id;
  }
  *link = order.next_replace_id;
}

}  // namespace kestrel
