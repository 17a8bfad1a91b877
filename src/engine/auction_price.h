#pragma once

#include <absl/container/btree_map.h>

#include <array>
#include <cstdint>
#include <span>
#include <utility>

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

/// Selects the price of the sum of `depths`, by the rules of docs/market.md. No buy is above the
/// band and no sell below it, apart from market orders. The orders that remain do not cross.
[[nodiscard]] CrossPlan plan_cross(std::span<const AuctionDepth* const> depths,
                                   const AuctionTerms& terms);

}  // namespace kestrel
