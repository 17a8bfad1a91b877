#include "engine/auction_price.h"

#include <algorithm>
#include <cstdlib>
#include <ranges>
#include <vector>

namespace kestrel {
namespace {

struct Level {
  Price limit{};
  Price reserve_price{};
  std::int64_t quantity = 0;
};

/// Ascending by limit.
using Levels = std::vector<Level>;

/// Consecutive prices at which the same orders can execute. From one segment to the next,
/// `buy_quantity` - `sell_quantity` strictly falls.
struct Segment {
  PriceRange prices;
  std::int64_t buy_quantity = 0;
  std::int64_t sell_quantity = 0;
};

/// Returns the levels of one side whose limit is in `limits`.
Levels merge_levels(std::span<const AuctionDepth* const> depths, bool is_bid, PriceRange limits) {
  Levels levels;
  for (const AuctionDepth* const depth : depths) {
    const auto& side = depth->sides[is_bid];
    Levels lane_levels;
    lane_levels.reserve(side.size());
    for (auto entry = side.lower_bound({limits.lower, Price{}});
         entry != side.end() && entry->first.first <= limits.upper; ++entry) {
      const auto [limit, reserve_price] = entry->first;
      lane_levels.push_back({limit, reserve_price, static_cast<std::int64_t>(entry->second)});
    }
    if (levels.empty()) {
      levels = std::move(lane_levels);
    } else if (!lane_levels.empty()) {
      Levels merged_levels(levels.size() + lane_levels.size());
      std::ranges::merge(levels, lane_levels, merged_levels.begin(), {}, &Level::limit,
                         &Level::limit);
      levels = std::move(merged_levels);
    }
  }
  return levels;
}

/// Returns the lowest sell limit and the highest buy limit.
PriceRange find_overlap(std::span<const AuctionDepth* const> depths) {
  PriceRange overlap{kMarketBuyLimit, kMarketSellLimit};
  for (const AuctionDepth* const depth : depths) {
    if (const auto& sells = depth->sides[0]; !sells.empty()) {
      overlap.lower = std::min(overlap.lower, sells.begin()->first.first);
    }
    if (const auto& buys = depth->sides[1]; !buys.empty()) {
      overlap.upper = std::max(overlap.upper, buys.rbegin()->first.first);
    }
  }
  return overlap;
}

std::int64_t sum_quantities(const Levels& levels, const auto& is_selected) {
  std::int64_t quantity = 0;
  for (const Level& level : levels) {
    quantity += is_selected(level) ? level.quantity : 0;
  }
  return quantity;
}

std::vector<Segment> list_segments(const Levels& sells, const Levels& buys, PriceRange prices,
                                   std::uint32_t tick) {
  std::vector<Segment> segments;
  segments.reserve(sells.size() + buys.size() + 1);
  Segment segment{.prices = prices,
                  .buy_quantity = sum_quantities(buys, [](const Level&) { return true; })};
  auto sell = sells.begin();
  auto buy = buys.begin();
  while (segment.prices.lower <= prices.upper) {
    for (; sell != sells.end() && sell->limit <= segment.prices.lower; ++sell) {
      segment.sell_quantity += sell->quantity;
    }
    for (; buy != buys.end() && buy->limit < segment.prices.lower; ++buy) {
      segment.buy_quantity -= buy->quantity;
    }
    segment.prices.upper =
        std::min({prices.upper,
                  sell == sells.end() ? prices.upper : Price{to_underlying(sell->limit) - tick},
                  buy == buys.end() ? prices.upper : buy->limit});
    segments.push_back(segment);
    segment.prices.lower = Price{to_underlying(segment.prices.upper) + tick};
  }
  return segments;
}

/// Finds the best price again after each cancellation of sells. The price never falls, which keeps
/// the highest quantity within reach and makes all rounds together linear.
class PriceSearch {
 public:
  PriceSearch(const Levels& sells, const Levels& buys, PriceRange prices, const AuctionTerms& terms)
      : segments_{list_segments(sells, buys, prices, to_underlying(terms.tick_size))},
        market_buy_quantity_{sum_quantities(
            buys, [](const Level& level) { return level.limit == kMarketBuyLimit; })},
        market_sell_quantity_{sum_quantities(
            sells, [](const Level& level) { return level.limit == kMarketSellLimit; })} {
    const std::uint32_t tick = to_underlying(terms.tick_size);
    reference_price_ = Price{(to_underlying(terms.reference_price) + (tick - 1) / 2) / tick * tick};
  }

  /// Sets `quantity` and `imbalance`, and `price` if the quantity is positive.
  void select_price(CrossPlan& plan) {
    while (index_ + 1 < segments_.size() && get_imbalance(index_ + 1) >= 0) {
      ++index_;
    }
    const std::size_t next = std::min(index_ + 1, segments_.size() - 1);
    const bool is_tie = next != index_ && get_score(next) == get_score(index_);
    const PriceRange tied_prices{segments_[index_].prices.lower, segments_[next].prices.upper};
    index_ = get_score(next) > get_score(index_) ? next : index_;
    const Price price = is_tie ? find_nearest_price(tied_prices) : break_tie(segments_[index_]);
    index_ = price > segments_[index_].prices.upper ? next : index_;
    segments_[index_].prices.lower = price;
    plan.quantity = get_score(index_).first;
    plan.imbalance = get_imbalance(index_);
    plan.price = plan.quantity > 0 ? price : plan.price;
  }

  /// `level` is below the last selected price.
  void cancel_sells(const Level& level) { canceled_quantity_ += level.quantity; }

 private:
  [[nodiscard]] std::int64_t get_sell_quantity(std::size_t index) const {
    return segments_[index].sell_quantity - canceled_quantity_;
  }
  [[nodiscard]] std::int64_t get_imbalance(std::size_t index) const {
    return segments_[index].buy_quantity - get_sell_quantity(index);
  }
  /// The executed quantity, and then the negated size of the imbalance.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> get_score(std::size_t index) const {
    return {std::min(segments_[index].buy_quantity, get_sell_quantity(index)),
            -std::abs(get_imbalance(index))};
  }
  [[nodiscard]] Price find_nearest_price(PriceRange prices) const {
    return std::clamp(reference_price_, prices.lower, prices.upper);
  }

  /// A surplus of market orders alone would drive the price to the edge of the band.
  [[nodiscard]] Price break_tie(const Segment& segment) const {
    const std::int64_t imbalance = get_imbalance(index_);
    if (imbalance > 0 && segment.buy_quantity > market_buy_quantity_) {
      return segment.prices.upper;
    }
    if (imbalance < 0 && get_sell_quantity(index_) > market_sell_quantity_) {
      return segment.prices.lower;
    }
    return find_nearest_price(segment.prices);
  }

  std::vector<Segment> segments_;
  std::int64_t market_buy_quantity_;
  std::int64_t market_sell_quantity_;
  Price reference_price_{};  // Rounded to the nearest tick, and then down.
  std::size_t index_ = 0;    // Of the segment with the lowest remaining price.
  std::int64_t canceled_quantity_ = 0;
};

/// `levels` are in the order of their priority.
CrossPlan::Margin find_margin(auto&& levels, std::int64_t quantity) {
  CrossPlan::Margin margin;
  for (const Level& level : levels) {
    if (quantity <= 0 && level.limit != margin.limit) {
      break;
    }
    margin.limit = level.limit;
    quantity -= level.quantity;
  }
  margin.surplus_quantity = -quantity;
  return margin;
}

}  // namespace

CrossPlan plan_cross(std::span<const AuctionDepth* const> depths, const AuctionTerms& terms) {
  const PriceRange overlap = find_overlap(depths);
  const PriceRange band = terms.band.round_inward(terms.tick_size);
  const PriceRange prices{std::max(overlap.lower, band.lower), std::min(overlap.upper, band.upper)};
  CrossPlan plan;
  if (prices.lower > prices.upper) {
    return plan;
  }
  Levels sells = merge_levels(depths, false, overlap);
  const Levels buys = merge_levels(depths, true, overlap);
  plan.visited_level_count = static_cast<std::uint32_t>(sells.size() + buys.size());

  Levels exposed_sells;  // P1: each executes only at or below its reserve price.
  std::ranges::copy_if(sells, std::back_inserter(exposed_sells),
                       [&](const Level& level) { return level.reserve_price < prices.upper; });
  std::ranges::sort(exposed_sells, std::greater{}, &Level::reserve_price);
  const auto is_uncovered = [&](const Level& level) { return level.reserve_price < plan.price; };
  PriceSearch search{sells, buys, prices, terms};
  search.select_price(plan);
  while (!exposed_sells.empty() && is_uncovered(exposed_sells.back())) {
    for (; !exposed_sells.empty() && is_uncovered(exposed_sells.back()); exposed_sells.pop_back()) {
      search.cancel_sells(exposed_sells.back());
    }
    search.select_price(plan);
  }
  if (plan.quantity > 0) {
    std::erase_if(sells, is_uncovered);
    const auto quantity = static_cast<std::int64_t>(plan.quantity);
    plan.margins = {find_margin(sells, quantity),
                    find_margin(buys | std::views::reverse, quantity)};
  }
  return plan;
}

}  // namespace kestrel
