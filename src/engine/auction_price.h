#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "core/price_range.h"

namespace kestrel {

/// The limits that stand for market orders, which precede every other order of their side.
inline constexpr Price kMarketBuyLimit{UINT32_MAX};
inline constexpr Price kMarketSellLimit{0};

/// Open quantities, so that pricing an auction visits prices instead of orders.
struct AuctionDepth {
  using Key = std::pair<Price, Price>;  // The limit, and for a sell its reserve price.

  std::array<absl::btree_map<Key, std::uint64_t>, 2> sides;  // For sells, and for buys.
};

struct AuctionTerms {
  PriceRange band;
  Price tick_size{};
  Price reference_price{};
};

/// The outcome of an auction.
struct CrossPlan {
  /// The worst limit of a side that executes. All better orders execute in full.
  struct Margin {
    std::uint64_t surplus_quantity = 0;  // At `limit`, what does not execute.
    Price limit{};
    std::uint32_t padding = 0;
  };

  std::uint64_t quantity = 0;
  std::int64_t imbalance = 0;     // At `price`, the buys less the sells.
  std::array<Margin, 2> margins;  // For sells, and for buys. Set only if `quantity` is positive.
  /// Every sell with a lower reserve price is canceled, even if `quantity` is 0 without them. 0 if
  /// no orders cross.
  Price price{};
  std::uint32_t visited_level_count = 0;  // A measure of the work.
};

/// Selects the price of the sum of `depths`, by the rules of docs/market.md, a few prices at a
/// time. No buy is above the band and no sell below it, apart from market orders. The orders that
/// remain do not cross.
///
/// The price is selected again after each cancellation of sells. It never falls, which keeps the
/// highest quantity within reach and makes all rounds together linear.
class CrossPlanner {
 public:
  /// The elements of `depths` must not change until the plan is complete.
  CrossPlanner(std::span<const AuctionDepth* const> depths, const AuctionTerms& terms);

  /// Visits at most `level_count` prices. Returns whether the plan is complete.
  bool advance_plan(int level_count);
  [[nodiscard]] const CrossPlan& get_plan() const { return plan_; }

 private:
  enum class Stage : std::uint8_t { kMerge, kSegments, kSearch, kCancel, kMargins, kComplete };

  struct Level {
    Price limit{};
    Price reserve_price{};
    std::int64_t quantity = 0;
  };

  /// The levels of one side whose limit is within the overlap of both.
  struct SideLevels {
    using Iterator = decltype(AuctionDepth::sides)::value_type::const_iterator;

    std::vector<std::pair<Iterator, Iterator>> unmerged_ranges;  // One for each depth; not empty.
    std::vector<Level> levels;                                   // Ascending by limit.
    std::int64_t market_quantity = 0;
    std::size_t segment_count = 0;  // Of the levels that `segment_` has passed.
    std::size_t margin_count = 0;   // Of those that the margin has passed, by priority.
    std::int64_t margin_quantity = 0;
  };

  /// Consecutive prices at which the same orders can execute. From one segment to the next,
  /// `buy_quantity` - `sell_quantity` strictly falls.
  struct Segment {
    PriceRange prices;
    std::int64_t buy_quantity = 0;
    std::int64_t sell_quantity = 0;
  };

  [[nodiscard]] Stage visit_level();
  // Each visits one level or segment, or else returns false.
  bool merge_level(bool is_bid);
  bool extend_segments();
  bool cancel_sells();
  bool extend_margin(bool is_bid);

  /// Sets `quantity` and `imbalance`, and `price` if the quantity is positive.
  void select_price();
  [[nodiscard]] bool has_uncovered_sells() const;
  [[nodiscard]] std::int64_t get_sell_quantity(std::size_t index) const;
  [[nodiscard]] std::int64_t get_imbalance(std::size_t index) const;
  /// The executed quantity, and then the negated size of the imbalance.
  [[nodiscard]] std::pair<std::int64_t, std::int64_t> get_score(std::size_t index) const;
  [[nodiscard]] Price find_nearest_price(PriceRange prices) const;
  [[nodiscard]] Price break_tie(const Segment& segment) const;

  std::uint32_t tick_;
  Price reference_price_;  // Rounded to the nearest tick, and then down.
  PriceRange prices_;      // The candidates.
  Stage stage_ = Stage::kMerge;
  std::array<SideLevels, 2> sides_;  // For sells, and for buys.
  /// P1: each executes only at or below its reserve price. A heap, with the lowest one first.
  std::vector<Level> exposed_sells_;
  std::vector<Segment> segments_;
  Segment segment_;        // The next one.
  std::size_t index_ = 0;  // Of the segment with the lowest remaining price.
  std::int64_t canceled_quantity_ = 0;
  CrossPlan plan_;
};

}  // namespace kestrel
