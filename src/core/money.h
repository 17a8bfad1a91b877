#pragma once

#include <compare>
#include <cstdint>

#include "core/assert.h"
#include "core/ids.h"

namespace kestrel {

enum class Price : std::uint32_t {};  // Units of 1/10,000 per share.
using Quantity = std::uint32_t;

/// An amount in units of 1/10,000. Input limits rule out overflow, and the operators assert that.
struct Money {
  std::int64_t units = 0;

  auto operator<=>(const Money&) const = default;

  Money& operator+=(Money other) {
    const bool has_overflow = __builtin_add_overflow(units, other.units, &units);
    KESTREL_ASSERT(!has_overflow, "adding {} overflows", other.units);
    return *this;
  }
  Money& operator-=(Money other) {
    const bool has_overflow = __builtin_sub_overflow(units, other.units, &units);
    KESTREL_ASSERT(!has_overflow, "subtracting {} overflows", other.units);
    return *this;
  }
  friend Money operator+(Money left, Money right) { return left += right; }
  friend Money operator-(Money left, Money right) { return left -= right; }
};

/// A sum that is never reset, modulo 2^64. Only the difference of two counters has a meaning.
struct MoneyCounter {
  std::uint64_t units = 0;

  bool operator==(const MoneyCounter&) const = default;

  void operator+=(MoneyCounter other) { units += other.units; }
  void operator+=(Money amount) { units += static_cast<std::uint64_t>(amount.units); }
  void operator-=(Money amount) { units -= static_cast<std::uint64_t>(amount.units); }
  friend Money operator-(MoneyCounter left, MoneyCounter right) {
    return Money{static_cast<std::int64_t>(left.units - right.units)};
  }
};

inline constexpr std::int64_t kUnitsPerCurrency = 10'000;
inline constexpr Price kMaxPrice{1'999'999'900};   // OUCH 5.0 limit.
inline constexpr Quantity kMaxQuantity = 999'999;  // OUCH 5.0 limit.
inline constexpr Money kMaxBalance{1'000'000'000'000'000'000};

/// Returns `price` * `quantity`. A validated `quantity` keeps the product below 2^52.
[[nodiscard]] inline Money compute_notional(Price price, Quantity quantity) {
  KESTREL_ASSERT(quantity <= kMaxQuantity, "quantity {} was not validated", quantity);
  return Money{std::int64_t{to_underlying(price)} * quantity};
}

}  // namespace kestrel
