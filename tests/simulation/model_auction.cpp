#include "simulation/model_auction.h"

#include <algorithm>
#include <numeric>

namespace kestrel::simulation {

ModelAuction::ModelAuction(const Checks& checks, NaiveAuction terms, std::vector<TrueOrder*> orders)
    : checks_{checks},
      auction_{std::move(terms)},
      orders_{std::move(orders)},
      executed_quantities_(orders_.size()) {
  for (const TrueOrder* const order : orders_) {
    auction_.orders.push_back({is_buy(order->side), order->policy.is_market(), order->price,
                               order->get_reserve_price(), order->open_quantity});
  }
  auction_.run_auction();
}

TrueOrder* ModelAuction::find_order(AccountId account_id, OrderId order_id) const {
  const auto entry = std::ranges::find_if(orders_, [&](const TrueOrder* order) {
    return order->account_id == account_id && order->order_id == order_id &&
           order->open_quantity > 0;
  });
  return entry == orders_.end() ? nullptr : *entry;
}

bool ModelAuction::cancels_remainder(const TrueOrder& order) const {
  return is_uncovered(order) || !order.policy.can_rest();
}

bool ModelAuction::is_uncovered(const TrueOrder& order) const {
  return auction_.orders[get_index(order)].is_canceled;
}

bool ModelAuction::try_add_match(const TrueOrder& sell, const TrueOrder& buy, Quantity quantity,
                                 std::int64_t price) {
  const std::size_t sell_index = get_index(sell);
  const std::size_t buy_index = get_index(buy);
  const auto is_next_match = [&] {
    const NaiveAuction::Match& match = auction_.matches[match_count_];
    return match.sell_index == sell_index && match.buy_index == buy_index &&
           match.quantity == quantity;
  };
  if (price != auction_.price || quantity > std::min(sell.open_quantity, buy.open_quantity) ||
      !auction_.orders[sell_index].can_execute(price) ||
      !auction_.orders[buy_index].can_execute(price) ||
      (!has_reduction_ && (match_count_ == auction_.matches.size() || !is_next_match()))) {
    return false;
  }
  ++match_count_;
  executed_quantities_[sell_index] += quantity;
  executed_quantities_[buy_index] += quantity;
  return true;
}

void ModelAuction::check_result() const {
  const std::int64_t quantity =
      std::reduce(executed_quantities_.begin(), executed_quantities_.end());
  checks_.require(quantity == 2 * auction_.quantity, Check::kExactBalance,
                  "an auction has executed {}; expected {}", quantity / 2, auction_.quantity);
  for (std::size_t index = 0; index < orders_.size(); ++index) {
    const NaiveAuction::Order& order = auction_.orders[index];
    checks_.require(executed_quantities_[index] == order.executed_quantity || is_marginal(order),
                    Check::kExactBalance, "an auction has executed {} of order {}; expected {}",
                    executed_quantities_[index], orders_[index]->order_id, order.executed_quantity);
  }
}

std::size_t ModelAuction::get_index(const TrueOrder& order) const {
  return std::ranges::find(orders_, &order) - orders_.begin();
}

bool ModelAuction::is_marginal(const NaiveAuction::Order& order) const {
  if (auction_.matches.empty()) {
    return false;
  }
  const NaiveAuction::Match& match = auction_.matches.back();
  const NaiveAuction::Order& last =
      auction_.orders[order.is_buy ? match.buy_index : match.sell_index];
  return order.is_market == last.is_market && (order.is_market || order.limit == last.limit);
}

}  // namespace kestrel::simulation
