#include "engine/auction_price.h"

#include <algorithm>
#include <cstdlib>

namespace kestrel {
namespace {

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

}  // namespace

// The vectors are reserved, because their growth would copy them in one step.
CrossPlanner::CrossPlanner(std::span<const AuctionDepth* const> depths, const AuctionTerms& terms)
    : tick_{to_underlying(terms.tick_size)},
      reference_price_{(to_underlying(terms.reference_price) + (tick_ - 1) / 2) / tick_ * tick_} {
  const PriceRange overlap = find_overlap(depths);
  const PriceRange band = terms.band.round_inward(terms.tick_size);
  segment_.prices =
      prices_ = {std::max(overlap.lower, band.lower), std::min(overlap.upper, band.upper)};
  if (prices_.lower > prices_.upper) {
    stage_ = Stage::kComplete;
    return;
  }
  for (const bool is_bid : {false, true}) {
    std::size_t level_count = 0;
    for (const AuctionDepth* const depth : depths) {
      const auto& side = depth->sides[is_bid];
      const auto begin = side.lower_bound({overlap.lower, Price{}});
      if (const auto end = side.upper_bound({overlap.upper, Price{UINT32_MAX}}); begin != end) {
        sides_[is_bid].unmerged_ranges.emplace_back(begin, end);
        level_count += side.size();
      }
    }
    sides_[is_bid].levels.reserve(level_count);
  }
  exposed_sells_.reserve(sides_[0].levels.capacity());
  segments_.reserve(sides_[0].levels.capacity() + sides_[1].levels.capacity() + 1);
}

bool CrossPlanner::advance_plan(int level_count) {
  for (; level_count > 0 && stage_ != Stage::kComplete; --level_count) {
    stage_ = visit_level();
  }
  return stage_ == Stage::kComplete;
}

CrossPlanner::Stage CrossPlanner::visit_level() {
  using enum Stage;
  switch (stage_) {
    case kMerge:
      return merge_level(false) || merge_level(true) ? kMerge : kSegments;
    case kSegments:
      return extend_segments() ? kSegments : kSearch;
    case kSearch:
      if (index_ + 1 < segments_.size() && get_imbalance(index_ + 1) >= 0) {
        ++index_;
        return kSearch;
      }
      select_price();
      return has_uncovered_sells() ? kCancel : kMargins;
    case kCancel:
      return cancel_sells() ? kCancel : kSearch;
    case kMargins:
      return plan_.quantity > 0 && (extend_margin(false) || extend_margin(true)) ? kMargins
                                                                                 : kComplete;
    case kComplete:
      break;
  }
  return kComplete;
}

bool CrossPlanner::merge_level(bool is_bid) {
  SideLevels& side = sides_[is_bid];
  const auto range = std::ranges::min_element(
      side.unmerged_ranges, {}, [](const auto& entries) { return entries.first->first.first; });
  if (range == side.unmerged_ranges.end()) {
    return false;
  }
  const auto& [key, quantity] = *range->first;
  const Level level{key.first, key.second, static_cast<std::int64_t>(quantity)};
  if (++range->first == range->second) {
    side.unmerged_ranges.erase(range);
  }
  side.levels.push_back(level);
  ++plan_.visited_level_count;
  if (level.limit == (is_bid ? kMarketBuyLimit : kMarketSellLimit)) {
    side.market_quantity += level.quantity;
  }
  if (is_bid) {
    segment_.buy_quantity += level.quantity;
  } else if (level.reserve_price < prices_.upper) {
    exposed_sells_.push_back(level);
    std::ranges::push_heap(exposed_sells_, std::greater{}, &Level::reserve_price);
  }
  return true;
}

bool CrossPlanner::extend_segments() {
  if (segment_.prices.lower > prices_.upper) {
    return false;
  }
  const auto find_next_level = [](const SideLevels& side) {
    return side.segment_count < side.levels.size() ? &side.levels[side.segment_count] : nullptr;
  };
  const Level* const sell = find_next_level(sides_[0]);
  const Level* const buy = find_next_level(sides_[1]);
  if (sell != nullptr && sell->limit <= segment_.prices.lower) {
    segment_.sell_quantity += sell->quantity;
    ++sides_[0].segment_count;
  } else if (buy != nullptr && buy->limit < segment_.prices.lower) {
    segment_.buy_quantity -= buy->quantity;
    ++sides_[1].segment_count;
  } else {
    segment_.prices.upper = std::min(
        {prices_.upper, sell == nullptr ? prices_.upper : Price{to_underlying(sell->limit) - tick_},
         buy == nullptr ? prices_.upper : buy->limit});
    segments_.push_back(segment_);
    segment_.prices.lower = Price{to_underlying(segment_.prices.upper) + tick_};
  }
  return true;
}

// Each canceled level is below the last selected price.
bool CrossPlanner::cancel_sells() {
  if (!has_uncovered_sells()) {
    return false;
  }
  canceled_quantity_ += exposed_sells_.front().quantity;
  std::ranges::pop_heap(exposed_sells_, std::greater{}, &Level::reserve_price);
  exposed_sells_.pop_back();
  return true;
}

bool CrossPlanner::extend_margin(bool is_bid) {
  SideLevels& side = sides_[is_bid];
  if (side.margin_count == side.levels.size()) {
    return false;
  }
  const Level& level =
      side.levels[is_bid ? side.levels.size() - 1 - side.margin_count : side.margin_count];
  CrossPlan::Margin& margin = plan_.margins[is_bid];
  const auto quantity = static_cast<std::int64_t>(plan_.quantity);
  if (side.margin_quantity >= quantity && level.limit != margin.limit) {
    return false;
  }
  ++side.margin_count;
  if (is_bid || level.reserve_price >= plan_.price) {
    side.margin_quantity += level.quantity;
    margin.limit = level.limit;
    margin.surplus_quantity = side.margin_quantity - quantity;
  }
  return true;
}

void CrossPlanner::select_price() {
  const std::size_t next = std::min(index_ + 1, segments_.size() - 1);
  const bool is_tie = next != index_ && get_score(next) == get_score(index_);
  const PriceRange tied_prices{segments_[index_].prices.lower, segments_[next].prices.upper};
  index_ = get_score(next) > get_score(index_) ? next : index_;
  const Price price = is_tie ? find_nearest_price(tied_prices) : break_tie(segments_[index_]);
  index_ = price > segments_[index_].prices.upper ? next : index_;
  segments_[index_].prices.lower = price;
  plan_.quantity = get_score(index_).first;
  plan_.imbalance = get_imbalance(index_);
  plan_.price = plan_.quantity > 0 ? price : plan_.price;
}

bool CrossPlanner::has_uncovered_sells() const {
  return !exposed_sells_.empty() && exposed_sells_.front().reserve_price < plan_.price;
}

std::int64_t CrossPlanner::get_sell_quantity(std::size_t index) const {
  return segments_[index].sell_quantity - canceled_quantity_;
}

std::int64_t CrossPlanner::get_imbalance(std::size_t index) const {
  return segments_[index].buy_quantity - get_sell_quantity(index);
}

std::pair<std::int64_t, std::int64_t> CrossPlanner::get_score(std::size_t index) const {
  return {std::min(segments_[index].buy_quantity, get_sell_quantity(index)),
          -std::abs(get_imbalance(index))};
}

Price CrossPlanner::find_nearest_price(PriceRange prices) const {
  return std::clamp(reference_price_, prices.lower, prices.upper);
}

// A surplus of market orders alone would drive the price to the edge of the band.
Price CrossPlanner::break_tie(const Segment& segment) const {
  const std::int64_t imbalance = get_imbalance(index_);
  if (imbalance > 0 && segment.buy_quantity > sides_[1].market_quantity) {
    return segment.prices.upper;
  }
  if (imbalance < 0 && get_sell_quantity(index_) > sides_[0].market_quantity) {
    return segment.prices.lower;
  }
  return find_nearest_price(segment.prices);
}

}  // namespace kestrel
