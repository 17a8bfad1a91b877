#include "engine/order_store.h"

#include <algorithm>

#include "core/serialization.h"

namespace kestrel {

OrderStore::OrderStore(std::uint64_t hash_seed) : ids_{nodes_, hash_seed} {
  add_slot();  // kNoOrder.
}

void OrderStore::reserve_accounts(std::size_t account_count) {
  while (account_orders_.size() < account_count) {
    account_orders_.push_back({});
  }
}

void OrderStore::clear_slots() {
  KESTREL_ASSERT(order_count_ == 0, "{} orders rest", order_count_);
  orders_.clear();
  first_free_index_ = kNoOrder;
  ids_.clear();
  add_slot();  // kNoOrder.
}

std::vector<const Order*> OrderStore::list_orders() const {
  std::vector<const Order*> orders;
  orders.reserve(order_count_);
  for (OrderIndex index = 0; index < orders_.size(); ++index) {
    if (const Order& order = read_order(index); order.open_quantity > 0) {
      orders.push_back(&order);
    }
  }
  return orders;
}

void OrderStore::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, orders_, first_free_index_);
}

void OrderStore::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, orders_, first_free_index_);
  ids_.clear();
  levels_.clear();
  account_orders_.clear();
  order_count_ = 0;
}

void OrderStore::rebuild_indexes() {
  while (nodes_.size() < orders_.size()) {
    nodes_.push_back({});
  }
  ids_.grow_to(orders_.size());
  std::vector<std::pair<std::uint64_t, OrderIndex>> priorities;
  for (OrderIndex index = 0; index < orders_.size(); ++index) {
    if (const Order& order = read_order(index); order.open_quantity > 0) {
      priorities.emplace_back(order.order_reference, index);
    }
  }
  std::ranges::sort(priorities);
  for (const auto& [order_reference, index] : priorities) {
    const Order& order = read_order(index);
    KESTREL_ASSERT(
        order.account_index < account_orders_.size() && levels_.has_instrument(order.instrument_id),
        "order {} has account index {} and instrument {}", order_reference, order.account_index,
        order.instrument_id);
    link_order(order, index, make_lane_key(order));
  }
}

OrderIndex OrderStore::add_slot() {
  orders_.push_back({});
  if (nodes_.size() < orders_.size()) {
    nodes_.push_back({});
  }
  ids_.grow_to(orders_.size());
  return static_cast<OrderIndex>(orders_.size() - 1);
}

}  // namespace kestrel
