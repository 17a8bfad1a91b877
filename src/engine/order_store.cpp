#include "engine/order_store.h"

#include <algorithm>
#include <utility>

#include "core/serialization.h"

namespace kestrel {
namespace {

std::size_t get_levels_index(InstrumentId instrument_id, bool is_bid) {
  return 2 * std::size_t{to_underlying(instrument_id)} + (is_bid ? 1 : 0);
}

// A lower key is a better price on either side.
std::uint32_t make_priority_key(Price price, bool is_bid) {
  return is_bid ? ~to_underlying(price) : to_underlying(price);
}

}  // namespace

void OrderStore::reserve_accounts(std::size_t account_count) {
  if (account_count > id_tables_.size()) [[unlikely]] {
    id_tables_.resize(account_count);
  }
}

void OrderStore::insert_order(const Order& order) {
  const OrderIndex index = allocate_slot();
  insert_id(order, index);
  link_to_level(order, index);
}

void OrderStore::erase_order(OrderIndex index) {
  Order& order = slots_[index].order;
  unlink_from_level(index);
  id_tables_[order.account_index].erase(order.order_id);
  --order_count_;
  order.open_quantity = 0;
  free_indexes_.push_back(index);
}

OrderIndex OrderStore::find_order(AccountIndex account_index, OrderId order_id) const {
  const IdEntry* const entry =
      account_index < id_tables_.size() ? id_tables_[account_index].find(order_id) : nullptr;
  return entry == nullptr ? kNoOrder : entry->index;
}

OrderIndex OrderStore::find_match(InstrumentId instrument_id, Side side, Price price) const {
  const bool is_bid = !is_buy(side);
  const std::size_t index = get_levels_index(instrument_id, is_bid);
  if (index >= levels_.size() || levels_[index].empty()) {
    return kNoOrder;
  }
  const auto [best_key, first_index] = *levels_[index].begin();
  return best_key <= make_priority_key(price, is_bid) ? first_index : kNoOrder;
}

OrderIndex OrderStore::find_first_at_price(InstrumentId instrument_id, Side side,
                                           Price price) const {
  const std::size_t index = get_levels_index(instrument_id, is_buy(side));
  if (index >= levels_.size()) {
    return kNoOrder;
  }
  const auto level = levels_[index].find(make_priority_key(price, is_buy(side)));
  return level == levels_[index].end() ? kNoOrder : level->second;
}

void OrderStore::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, slots_, free_indexes_);
}

void OrderStore::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, slots_, free_indexes_);
  levels_.clear();
  for (ProbingTable<IdEntry>& table : id_tables_) {
    table = {};
  }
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

OrderStore::Levels& OrderStore::get_levels(InstrumentId instrument_id, bool is_bid) {
  const std::size_t index = get_levels_index(instrument_id, is_bid);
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
  reserve_accounts(order.account_index + 1);
  id_tables_[order.account_index].insert({order.order_id, index});
  ++order_count_;
}

std::span<const OrderStore::SortEntry> OrderStore::sort_account_orders(AccountIndex account_index) {
  sort_buffer_.clear();
  if (account_index < id_tables_.size()) {
    id_tables_[account_index].visit_entries([this](const IdEntry& entry) {
      sort_buffer_.emplace_back(std::as_const(slots_)[entry.index].order.order_reference,
                                entry.index);
    });
  }
  std::ranges::sort(sort_buffer_);
  return sort_buffer_;
}

void OrderStore::link_to_level(const Order& order, OrderIndex index) {
  const bool is_bid = is_buy(order.side);
  const auto [level, is_new_level] =
      get_levels(order.instrument_id, is_bid)
          .try_emplace(make_priority_key(order.price, is_bid), index);
  Slot& slot = slots_[index];
  slot.order = order;
  slot.order.is_first_at_price = is_new_level;
  slot.next = level->second;
  slot.previous = is_new_level ? index : std::exchange(slots_[slot.next].previous, index);
  slots_[slot.previous].next = index;
}

void OrderStore::unlink_from_level(OrderIndex index) {
  const auto& [order, previous, next, padding] = slots_[index];
  slots_[previous].next = next;
  slots_[next].previous = previous;
  if (!order.is_first_at_price) {
    return;
  }
  const bool is_bid = is_buy(order.side);
  Levels& levels = get_levels(order.instrument_id, is_bid);
  const auto level = levels.find(make_priority_key(order.price, is_bid));
  if (next == index) {
    levels.erase(level);
    return;
  }
  level->second = next;
  slots_[next].order.is_first_at_price = true;
}

}  // namespace kestrel
