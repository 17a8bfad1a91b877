#include "engine/order_store.h"

#include "core/serialization.h"

namespace kestrel {
namespace {

// Never 0, which marks an empty slot of a ProbingTable.
std::uint64_t make_order_key(AccountIndex account_index, OrderId order_id) {
  return (std::uint64_t{account_index + 1} << 32) | to_underlying(order_id);
}

// A lower key is a better price on either side.
std::uint32_t make_priority_key(Price price, bool is_bid) {
  return is_bid ? ~to_underlying(price) : to_underlying(price);
}

}  // namespace

void OrderStore::insert_order(const Order& order) {
  const OrderIndex index = allocate_slot();
  const bool is_bid = is_buy(order.side);
  const auto [level, is_new_level] =
      get_levels(order.instrument_id, is_bid)
          .try_emplace(make_priority_key(order.price, is_bid), kNoOrder);
  slots_[index].order = order;
  slots_[index].order.is_first_at_price = is_new_level;
  link_slot(level->second, index, &Slot::level_links);
  while (order.account_index >= account_heads_.size()) {
    account_heads_.push_back(kNoOrder);
  }
  link_slot(account_heads_[order.account_index], index, &Slot::account_links);
  insert_id(order, index);
}

void OrderStore::erase_order(OrderIndex index) {
  Order& order = slots_[index].order;
  unlink_from_level(index);
  const OrderIndex next = unlink_slot(index, &Slot::account_links);
  if (account_heads_[order.account_index] == index) {
    account_heads_[order.account_index] = next;
  }
  const std::uint64_t key = make_order_key(order.account_index, order.order_id);
  id_shards_[get_shard_index(key)].erase(key);
  --order_count_;
  order.open_quantity = 0;
  free_indexes_.push_back(index);
}

OrderIndex OrderStore::find_order(AccountIndex account_index, OrderId order_id) const {
  const std::uint64_t key = make_order_key(account_index, order_id);
  const IdEntry* const entry = id_shards_[get_shard_index(key)].find(key);
  return entry == nullptr ? kNoOrder : entry->index;
}

void OrderStore::prefetch_id(AccountIndex account_index, OrderId order_id) const {
  const std::uint64_t key = make_order_key(account_index, order_id);
  id_shards_[get_shard_index(key)].prefetch(key);
  if (account_index < account_heads_.size()) {
    prefetch_line(&account_heads_[account_index]);
  }
}

OrderIndex OrderStore::prefetch_order(AccountIndex account_index, OrderId order_id) const {
  OrderIndex index = find_order(account_index, order_id);
  if (index == kNoOrder && account_index < account_heads_.size()) {
    index = account_heads_[account_index];
  }
  if (index != kNoOrder) {
    prefetch_line(&slots_[index]);
  }
  return index;
}

void OrderStore::prefetch_neighbors(OrderIndex index) const {
  const Slot& slot = slots_[index];
  for (const Links links : {slot.level_links, slot.account_links}) {
    prefetch_line(&slots_[links.previous]);
    prefetch_line(&slots_[links.next]);
  }
}

OrderIndex OrderStore::find_match(const Order& taker) {
  const bool is_bid = !is_buy(taker.side);
  const Levels& levels = get_levels(taker.instrument_id, is_bid);
  if (levels.empty() || levels.begin()->first > make_priority_key(taker.price, is_bid)) {
    return kNoOrder;
  }
  return levels.begin()->second;
}

void OrderStore::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, slots_, free_indexes_, account_heads_);
}

void OrderStore::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, slots_, free_indexes_, account_heads_);
  levels_.clear();
  id_shards_ = {};
  order_count_ = 0;
  for (OrderIndex index = 0; index < slots_.size(); ++index) {
    const Order& order = slots_[index].order;
    if (order.open_quantity == 0) {
      continue;
    }
    insert_id(order, index);
    if (order.is_first_at_price) {
      const bool is_bid = is_buy(order.side);
      get_levels(order.instrument_id, is_bid)
          .try_emplace(make_priority_key(order.price, is_bid), index);
    }
  }
}

// The multiplier differs from ProbingTable's, so that a shard's keys still spread over its slots.
std::size_t OrderStore::get_shard_index(std::uint64_t order_key) {
  return (order_key * 0xBF58'476D'1CE4'E5B9 >> 32) * kIdShardCount >> 32;
}

OrderStore::Levels& OrderStore::get_levels(InstrumentId instrument_id, bool is_bid) {
  const std::size_t index = 2 * std::size_t{to_underlying(instrument_id)} + (is_bid ? 1 : 0);
  while (index >= levels_.size()) [[unlikely]] {
    levels_.emplace_back(&level_memory_);
  }
  return levels_[index];
}

OrderIndex OrderStore::allocate_slot() {
  if (free_indexes_.empty()) {
    slots_.push_back({});
    return static_cast<OrderIndex>(slots_.size() - 1);
  }
  const OrderIndex index = free_indexes_.back();
  free_indexes_.pop_back();
  return index;
}

void OrderStore::insert_id(const Order& order, OrderIndex index) {
  const std::uint64_t key = make_order_key(order.account_index, order.order_id);
  id_shards_[get_shard_index(key)].insert({key, index});
  ++order_count_;
}

void OrderStore::link_slot(OrderIndex& head, OrderIndex index, Links Slot::* links) {
  if (head == kNoOrder) {
    head = index;
    slots_[index].*links = {index, index};
    return;
  }
  const OrderIndex tail = (slots_[head].*links).previous;
  slots_[index].*links = {tail, head};
  (slots_[tail].*links).next = index;
  (slots_[head].*links).previous = index;
}

OrderIndex OrderStore::unlink_slot(OrderIndex index, Links Slot::* links) {
  const auto [previous, next] = slots_[index].*links;
  (slots_[previous].*links).next = next;
  (slots_[next].*links).previous = previous;
  return next == index ? kNoOrder : next;
}

void OrderStore::unlink_from_level(OrderIndex index) {
  const Order& order = slots_[index].order;
  const OrderIndex next = unlink_slot(index, &Slot::level_links);
  if (!order.is_first_at_price) {
    return;
  }
  const bool is_bid = is_buy(order.side);
  Levels& levels = get_levels(order.instrument_id, is_bid);
  const auto level = levels.find(make_priority_key(order.price, is_bid));
  if (next == kNoOrder) {
    levels.erase(level);
    return;
  }
  level->second = next;
  slots_[next].order.is_first_at_price = true;
}

}  // namespace kestrel
