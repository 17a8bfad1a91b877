#pragma once

#include <algorithm>
#include <cstdint>

#include "core/money.h"

namespace kestrel {

inline constexpr std::uint16_t kBasisPointsPerUnit = 10'000;

/// Both bounds are inclusive. It is empty if `lower` is above `upper`.
struct PriceRange {
  Price lower{};
  Price upper{};

  bool operator==(const PriceRange&) const = default;

  /// Returns the valid prices that differ from `center` by at most `basis_points` of it.
  [[nodiscard]] static constexpr PriceRange around(Price center, std::uint16_t basis_points) {
    const std::int64_t units = to_underlying(center);
    const std::int64_t distance = units * basis_points / kBasisPointsPerUnit;
    return {static_cast<Price>(std::max<std::int64_t>(units - distance, 1)),
            static_cast<Price>(std::min<std::int64_t>(units + distance, to_underlying(kMaxPrice)))};
  }

  /// Returns the range of its multiples of `tick_size`.
  [[nodiscard]] constexpr PriceRange round_inward(Price tick_size) const {
    const std::uint32_t tick = to_underlying(tick_size);
    return {Price{(to_underlying(lower) + tick - 1) / tick * tick},
            Price{to_underlying(upper) / tick * tick}};
  }

  [[nodiscard]] constexpr bool contains(Price price) const {
    return lower <= price && price <= upper;
  }
};

}  // namespace kestrel
