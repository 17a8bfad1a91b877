#pragma once

#include <cstdint>
#include <limits>

#include "core/price_range.h"

namespace kestrel {

/// The price controls of an instrument. A `_bps` field counts basis points. A field with the
/// maximum of its type is unset.
struct TradingRules {
  std::uint32_t volatility_call_ms = UINT32_MAX;
  std::uint16_t market_collar_bps = UINT16_MAX;  // From the best opposite price at arrival.
  std::uint16_t volatility_bps = UINT16_MAX;     // From the reference price; 0 for no limit.
  /// A closing auction sets the band to this around its price; 0 leaves the band as it is.
  std::uint16_t closing_band_bps = UINT16_MAX;
  std::uint16_t padding = 0;

  bool operator==(const TradingRules&) const = default;

  /// Returns these rules with each unset field taken from `fallback`.
  [[nodiscard]] constexpr TradingRules inherit(const TradingRules& fallback) const {
    const auto select = [&]<typename Value>(Value TradingRules::* member) {
      return this->*member == std::numeric_limits<Value>::max() ? fallback.*member : this->*member;
    };
    return {select(&TradingRules::volatility_call_ms), select(&TradingRules::market_collar_bps),
            select(&TradingRules::volatility_bps), select(&TradingRules::closing_band_bps)};
  }
};

inline constexpr TradingRules kDefaultTradingRules{.volatility_call_ms = 120'000,
                                                   .market_collar_bps = 500,
                                                   .volatility_bps = 0,
                                                   .closing_band_bps = 1000};

inline constexpr std::uint32_t kMaxCallMilliseconds = 86'400'000;

}  // namespace kestrel
