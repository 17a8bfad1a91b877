#pragma once

#include <string>
#include <string_view>

#include "core/money.h"
#include "core/result.h"

namespace kestrel {

/// Parses "[-]digits[.digits]" exactly. Fails if a digit after the fourth decimal place is not 0,
/// or if the magnitude exceeds kMaxBalance.
[[nodiscard]] Result<Money> parse_money(std::string_view text);

/// As parse_money, for the range 0 to kMaxPrice.
[[nodiscard]] Result<Price> parse_price(std::string_view text);

/// Returns the amount with four decimal places, such as "-12.5000".
[[nodiscard]] std::string format_money(Money amount);
[[nodiscard]] std::string format_price(Price price);

}  // namespace kestrel
