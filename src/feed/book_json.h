#pragma once

#include <nlohmann/json.hpp>

#include "client/market_book.h"

// A book as the admin API shows it. Each function takes time in proportion to all its orders.

namespace kestrel::feed {

/// Returns each instrument's state, best prices and last trade.
[[nodiscard]] nlohmann::ordered_json describe_prices(const MarketBook& book);
/// Returns the best `level_count` levels of each side of `instrument`, and its recent trades.
[[nodiscard]] nlohmann::ordered_json describe_depth(const MarketBook& book,
                                                    const BookInstrument& instrument,
                                                    std::size_t level_count);

}  // namespace kestrel::feed
