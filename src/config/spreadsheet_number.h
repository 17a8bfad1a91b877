#pragma once

#include <string>
#include <string_view>

#include "core/result.h"

namespace kestrel {

/// Rewrites a formatted number such as "$1,234.50" or "1.234,50" as "1234.50". Fails if it has two
/// readings, as "1,234" does. "1.234" is ambiguous only if `may_group_with_point`. The caller's
/// parser checks the digits.
[[nodiscard]] Result<std::string> normalize_number(std::string_view text,
                                                   bool may_group_with_point);

/// Returns whether `text` is a number only where the comma is the decimal separator.
[[nodiscard]] bool needs_decimal_comma(std::string_view text);

/// Matches a number with any grouping, currency, exponent or unit, such as "$10k", "USD 5000" or
/// "100/s", but no date, time or name.
[[nodiscard]] bool resembles_amount(std::string_view text);

}  // namespace kestrel
