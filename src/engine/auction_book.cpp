#include "engine/auction_book.h"

#include <algorithm>
#include <boost/container/static_vector.hpp>

#include "core/serialization.h"

namespace kestrel {
namespace {

/// Returns whether `left` precedes `right`, an order of the same side.
bool has_priority(const Order& left, const Order& right) {
  const Price left_limit = AuctionBook::get_limit(left);
  const Price right_limit = AuctionBook::get_limit(right);
  if (left_limit == right_limit) {
    return left.order_reference < right.order_reference;
  }
  return (left_limit > right_limit) == is_buy(left.side);
}

}  // namespace

void AuctionBook::add_order(Order& order, OrderIndex index, Price reserve_price) {
  while (reserve_prices_.size() <= index) {
    reserve_prices_.push_back({});
  }
  reserve_prices_[index] = reserve_price;
  order.flags.set_waiting(true);
  orders_.link_order(order, index, orders_.make_lane_key(order));
  add_to_depth(order, index);
}

void AuctionBook::display_order(Order& order, OrderIndex index) {
  subtract_order(order, index, 0);
  order.flags.set_waiting(false);
  orders_.move_order(index, orders_.make_key(order));
}

void AuctionBook::start_count(InstrumentId instrument_id) {
  const auto find_first_order = [&](bool is_bid) {
    return orders_.get_levels().find_best_order(PriceLevels::get_book_index(instrument_id, is_bid));
  };
  cursors_.try_emplace(instrument_id, Cursor{find_first_order(false), find_first_order(true)});
  books_.try_emplace(instrument_id);
}

void AuctionBook::end_count(InstrumentId instrument_id) {
  cursors_.erase(instrument_id);
  if (const auto entry = books_.find(instrument_id); entry != books_.end()) {
    entry->second[to_underlying(BookLane::kDisplayed)] = {};
    if (std::ranges::all_of(entry->second, [](const AuctionDepth& depth) {
          return depth.sides[0].empty() && depth.sides[1].empty();
        })) {
      books_.erase(entry);
    }
  }
}

bool AuctionBook::count_next_order(InstrumentId instrument_id) {
  for (OrderIndex& index : cursors_.at(instrument_id)) {
    if (index != kNoOrder) {
      add_to_depth(orders_.read_order(index), index);
      index = orders_.get_levels().find_next_order(orders_.get_node(index));
      return true;
    }
  }
  return false;
}

bool AuctionBook::is_counted(InstrumentId instrument_id) const {
  return cursors_.at(instrument_id) == Cursor{kNoOrder, kNoOrder};
}

CrossPlanner AuctionBook::make_planner(InstrumentId instrument_id, std::span<const BookLane> lanes,
                                       const AuctionTerms& terms) const {
  boost::container::static_vector<const AuctionDepth*, kBookLanes.size()> depths;
  for (const BookLane lane : lanes) {
    depths.push_back(&books_.at(instrument_id)[to_underlying(lane)]);
  }
  return {{depths.data(), depths.size()}, terms};
}

OrderIndex AuctionBook::find_best_order(InstrumentId instrument_id, bool is_bid,
                                        CrossType cross) const {
  OrderIndex best_index = kNoOrder;
  for (const BookLane lane : list_lanes(cross)) {
    const OrderIndex index = orders_.get_levels().find_best_order(
        PriceLevels::get_book_index(instrument_id, is_bid, lane));
    if (index != kNoOrder &&
        (best_index == kNoOrder ||
         has_priority(orders_.read_order(index), orders_.read_order(best_index)))) {
      best_index = index;
    }
  }
  return best_index;
}

void AuctionBook::clear() {
  reserve_prices_.clear();
  cursors_.clear();
  books_.clear();
}

void AuctionBook::save_state(CheckpointWriter& checkpoint) const {
  save_fields(checkpoint, reserve_prices_, cursors_);
}

void AuctionBook::load_state(Bytes& checkpoint) {
  load_fields(checkpoint, reserve_prices_, cursors_);
}

void AuctionBook::rebuild_depths() {
  books_.clear();
  for (const auto& [instrument_id, cursor] : cursors_) {
    books_.try_emplace(instrument_id);
  }
  for (OrderIndex index = 0; !is_empty() && index < orders_.get_slot_count(); ++index) {
    if (const Order& order = orders_.read_order(index);
        order.open_quantity > 0 && is_in_depth(order)) {
      add_to_depth(order, index);
    }
  }
}

bool AuctionBook::is_in_depth(const Order& order) const {
  if (order.flags.is_waiting()) {
    return true;
  }
  const auto cursor = cursors_.find(order.instrument_id);
  if (cursor == cursors_.end()) {
    return false;
  }
  const OrderIndex next_index = cursor->second[is_buy(order.side)];
  return next_index == kNoOrder || has_priority(order, orders_.read_order(next_index));
}

AuctionDepth::Key AuctionBook::make_depth_key(const Order& order, OrderIndex index) const {
  return {get_limit(order), is_buy(order.side) ? Price{} : get_reserve_price(order, index)};
}

void AuctionBook::add_to_depth(const Order& order, OrderIndex index) {
  AuctionDepth& depth = books_[order.instrument_id][to_underlying(order.flags.get_lane())];
  depth.sides[is_buy(order.side)][make_depth_key(order, index)] += order.open_quantity;
}

void AuctionBook::subtract_order(const Order& order, OrderIndex index,
                                 Quantity remaining_quantity) {
  if (is_in_depth(order)) {
    AuctionDepth& depth = books_.at(order.instrument_id)[to_underlying(order.flags.get_lane())];
    auto& side = depth.sides[is_buy(order.side)];
    const auto level = side.find(make_depth_key(order, index));
    KESTREL_ASSERT(level != side.end(), "order {} is not in the depth", order.order_reference);
    level->second -= order.open_quantity - remaining_quantity;
    if (level->second == 0) {
      side.erase(level);
    }
  } else if (const auto cursor = cursors_.find(order.instrument_id); cursor != cursors_.end()) {
    if (OrderIndex& next_index = cursor->second[is_buy(order.side)];
        next_index == index && remaining_quantity == 0) {
      next_index = orders_.get_levels().find_next_order(orders_.get_node(index));
    }
  }
}

}  // namespace kestrel
