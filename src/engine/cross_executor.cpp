#include "engine/cross_executor.h"

#include <algorithm>
#include <vector>

namespace kestrel {

void CrossExecutor::start_cross(InstrumentId instrument_id, CrossType type, const CrossPlan& plan) {
  crosses_[instrument_id] = {plan, type};
}

bool CrossExecutor::advance_cross(InstrumentId instrument_id) {
  Cross& cross = crosses_.at(instrument_id);
  if (cross.plan.quantity > 0) {
    match_orders(cross, book_.find_best_order(instrument_id, false, cross.type),
                 book_.find_best_order(instrument_id, true, cross.type), kMaxQuantity);
    return true;
  }
  return remove_remainder(instrument_id, cross);
}

MatchNumber CrossExecutor::end_cross(InstrumentId instrument_id) {
  const Cross cross = crosses_.extract(instrument_id).mapped();
  const std::uint64_t newest_number = to_underlying(matcher_.get_last_match_number());
  const std::uint32_t later_count =
      static_cast<std::uint32_t>(newest_number) - cross.last_match_number;
  return MatchNumber{newest_number - (cross.has_last_match ? later_count : 0)};
}

void CrossExecutor::settle_order(OrderIndex index) {
  steps_.add_step([this, index] {
    const Order& order = orders_.read_order(index);
    const Quantity quantity = order.open_quantity > 0 ? get_due_quantity(index) : 0;
    if (quantity == 0) {
      return true;
    }
    Cross& cross = crosses_.at(order.instrument_id);
    const bool is_bid = is_buy(order.side);
    const OrderIndex other_index = book_.find_best_order(order.instrument_id, !is_bid, cross.type);
    match_orders(cross, is_bid ? other_index : index, is_bid ? index : other_index, quantity);
    return false;
  });
}

// It lists the orders first, because settling one can remove another from the account's list. No
// slot is reused within a command.
void CrossExecutor::settle_account(AccountIndex account_index,
                                   std::function<bool(const Order&)> is_selected) {
  if (rule_version_ >= RuleVersion::kRelease041) {
    return;
  }
  steps_.add_step([this, is_selected = std::move(is_selected),
                   index = orders_.get_account_orders(account_index).list.get_last(),
                   unsettled_indexes = std::vector<OrderIndex>{}]() mutable {
    if (index != kNoOrder) {
      if (is_selected(orders_.read_order(index)) && is_unsettled(index)) {
        unsettled_indexes.push_back(index);
      }
      index = orders_.get_node(index).account_links.previous;
    } else if (!unsettled_indexes.empty()) {
      settle_order(unsettled_indexes.back());
      unsettled_indexes.pop_back();
    }
    return index == kNoOrder && unsettled_indexes.empty();
  });
}

const CrossExecutor::Cross* CrossExecutor::find_cross(OrderIndex index) const {
  const Order& order = orders_.read_order(index);
  const auto entry = crosses_.find(order.instrument_id);
  if (entry == crosses_.end()) {
    return nullptr;
  }
  const Cross& cross = entry->second;
  const bool takes_part = order.flags.get_lane() <= list_lanes(cross.type).back();
  return cross.plan.quantity > 0 && takes_part && !is_uncovered(cross, index) ? &cross : nullptr;
}

Quantity CrossExecutor::get_due_quantity(OrderIndex index) const {
  const Cross* const cross = find_cross(index);
  if (cross == nullptr) {
    return 0;
  }
  const Order& order = orders_.read_order(index);
  const CrossPlan::Margin& margin = cross->plan.margins[is_buy(order.side)];
  const Price limit = AuctionBook::get_limit(order);
  if (limit == margin.limit) {
    return order.open_quantity -
           std::min<std::uint64_t>(order.open_quantity, margin.surplus_quantity);
  }
  return (limit > margin.limit) == is_buy(order.side) ? order.open_quantity : 0;
}

void CrossExecutor::reduce_surplus(OrderIndex index, Quantity remaining_quantity) {
  if (find_cross(index) == nullptr) {
    return;
  }
  const Order& order = orders_.read_order(index);
  KESTREL_ASSERT(get_due_quantity(index) == 0, "order {} is unsettled", order.order_reference);
  CrossPlan::Margin& margin = crosses_.at(order.instrument_id).plan.margins[is_buy(order.side)];
  if (AuctionBook::get_limit(order) == margin.limit) {
    margin.surplus_quantity -= order.open_quantity - remaining_quantity;
  }
}

bool CrossExecutor::is_uncovered(const Cross& cross, OrderIndex index) const {
  const Order& order = orders_.read_order(index);
  return !is_buy(order.side) && book_.get_reserve_price(order, index) < cross.plan.price;
}

void CrossExecutor::match_orders(Cross& cross, OrderIndex sell_index, OrderIndex buy_index,
                                 Quantity max_quantity) {
  KESTREL_ASSERT(sell_index != kNoOrder && buy_index != kNoOrder, "a cross lacks quantity {}",
                 cross.plan.quantity);
  if (is_uncovered(cross, sell_index)) {  // P1
    return matcher_.cancel_order(sell_index, CancelReason::kReservePrice);
  }
  const auto quantity = static_cast<Quantity>(std::min<std::uint64_t>(
      {cross.plan.quantity, max_quantity, orders_.read_order(sell_index).open_quantity,
       orders_.read_order(buy_index).open_quantity}));
  cross.plan.quantity -= quantity;
  matcher_.execute_cross(sell_index, buy_index,
                         {quantity, cross.plan.price, cross.type, time_.wall});
  if (rule_version_ >= RuleVersion::kRelease041) {
    cross.has_last_match = true;
    cross.last_match_number = static_cast<std::uint32_t>(matcher_.get_last_match_number());
  }
}

// The uncovered sells go first, so that the displayed book never crosses.
bool CrossExecutor::remove_remainder(InstrumentId instrument_id, Cross& cross) {
  for (const BookLane lane : list_lanes(cross.type).subspan(cross.is_displaying ? 1 : 0)) {
    for (const bool is_bid : {false, true}) {
      const OrderIndex index = orders_.get_levels().find_best_order(
          PriceLevels::get_book_index(instrument_id, is_bid, lane));
      if (index == kNoOrder) {
        continue;
      }
      if (is_uncovered(cross, index)) {
        matcher_.cancel_order(index, CancelReason::kReservePrice);
      } else if (lane == BookLane::kDisplayed) {
        continue;
      } else if (lane == BookLane::kHidden) {
        cross.is_displaying = true;
        matcher_.display_order(index);
      } else {
        matcher_.cancel_order(index, CancelReason::kImmediateOrCancel);
      }
      return true;
    }
  }
  return false;
}

}  // namespace kestrel
