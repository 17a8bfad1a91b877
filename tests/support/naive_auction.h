#pragma once

#include <algorithm>
#include <cstdint>
#include <cstdlib>
#include <tuple>
#include <vector>

namespace kestrel {

/// A second implementation of the auction's rules, which tries every price against every order.
struct NaiveAuction {
  struct Order {
    bool is_buy = false;
    bool is_market = false;
    std::int64_t limit = 0;
    std::int64_t reserve_price = 0;
    std::int64_t quantity = 0;
    // The result.
    bool is_canceled = false;
    std::int64_t executed_quantity = 0;

    [[nodiscard]] bool can_execute(std::int64_t at) const {
      return !is_canceled && (is_market || (is_buy ? at <= limit : at >= limit));
    }
  };

  struct Match {
    std::size_t sell_index = 0;
    std::size_t buy_index = 0;
    std::int64_t quantity = 0;
  };

  std::vector<Order> orders;  // Oldest first.
  std::int64_t lower_price = 0;
  std::int64_t upper_price = 0;
  std::int64_t tick_size = 1;
  std::int64_t reference_price = 0;
  // The result.
  std::int64_t price = 0;
  std::int64_t quantity = 0;
  std::vector<Match> matches;

  void run_auction() {
    price = lower_price;
    for (bool has_canceled = true; has_canceled && select_price();) {
      has_canceled = false;
      for (Order& order : orders) {
        if (!order.is_buy && !order.is_canceled && order.reserve_price < price) {
          order.is_canceled = has_canceled = true;
        }
      }
    }
    const std::vector<std::size_t> sells = list_by_priority(false);
    const std::vector<std::size_t> buys = list_by_priority(true);
    for (auto sell = sells.begin(), buy = buys.begin();
         quantity > 0 && sell != sells.end() && buy != buys.end();) {
      const auto get_remainder = [&](std::size_t index) {
        return orders[index].quantity - orders[index].executed_quantity;
      };
      const Match match = matches.emplace_back(
          Match{*sell, *buy, std::min(get_remainder(*sell), get_remainder(*buy))});
      orders[*sell].executed_quantity += match.quantity;
      orders[*buy].executed_quantity += match.quantity;
      sell += get_remainder(*sell) == 0 ? 1 : 0;
      buy += get_remainder(*buy) == 0 ? 1 : 0;
    }
  }

 private:
  struct Candidate {
    std::int64_t price = 0;
    std::int64_t imbalance = 0;
    bool is_surplus_limited = false;  // The larger side has a limit order that can execute.
  };

  [[nodiscard]] std::int64_t sum_quantities(bool is_buy, std::int64_t at,
                                            bool counts_market_orders) const {
    std::int64_t sum = 0;
    for (const Order& order : orders) {
      if (order.is_buy == is_buy && order.can_execute(at) &&
          (counts_market_orders || !order.is_market)) {
        sum += order.quantity;
      }
    }
    return sum;
  }

  /// Considers the prices from the previous one. Returns whether anything executes.
  bool select_price() {
    std::vector<Candidate> candidates;
    std::pair<std::int64_t, std::int64_t> best_score{0, 0};
    for (std::int64_t at = price; at <= upper_price; at += tick_size) {
      const std::int64_t buys = sum_quantities(true, at, true);
      const std::int64_t sells = sum_quantities(false, at, true);
      const std::pair score{std::min(buys, sells), -std::abs(buys - sells)};
      if (score > best_score) {
        best_score = score;
        candidates.clear();
      }
      if (score == best_score) {
        candidates.push_back({at, buys - sells, sum_quantities(buys > sells, at, false) > 0});
      }
    }
    quantity = best_score.first;
    if (quantity == 0) {
      return false;
    }
    if (candidates.back().imbalance > 0 && candidates.back().is_surplus_limited) {
      price = candidates.back().price;
    } else if (candidates.front().imbalance < 0 && candidates.front().is_surplus_limited) {
      price = candidates.front().price;
    } else {
      price = std::ranges::min(candidates, {}, [&](const Candidate& candidate) {
                return std::abs(candidate.price - reference_price);
              }).price;
    }
    return true;
  }

  [[nodiscard]] std::vector<std::size_t> list_by_priority(bool is_buy) const {
    std::vector<std::size_t> indexes;
    for (std::size_t index = 0; index < orders.size(); ++index) {
      if (orders[index].is_buy == is_buy && orders[index].can_execute(price)) {
        indexes.push_back(index);
      }
    }
    std::ranges::sort(indexes, {}, [&](std::size_t index) {
      const Order& order = orders[index];
      return std::pair{order.is_market ? INT64_MIN : (is_buy ? -order.limit : order.limit), index};
    });
    return indexes;
  }
};

}  // namespace kestrel
