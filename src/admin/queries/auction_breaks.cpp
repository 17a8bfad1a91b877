#include "admin/queries/auction_breaks.h"

#include "admin/queries/match_search.h"
#include "core/decimal.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {

void AuctionBreaks::correct_trades(Json& trades, std::size_t max_count) {
  for (Json& trade : std::exchange(trades, Json::array())) {
    if (trades.size() == max_count) {
      break;
    }
    if (trade.contains("broken_matches")) {
      const std::optional<std::uint64_t> broken_quantity = fetch_broken_quantity(trade);
      trade.erase("broken_matches");
      if (!broken_quantity) {
        trade["quantity"] = trade["broken_quantity"] = nullptr;
      } else if (*broken_quantity > 0) {
        trade["quantity"] = trade["quantity"].get<std::uint64_t>() - *broken_quantity;
        trade["broken_quantity"] = *broken_quantity;
      }
    }
    if (trade["quantity"] != 0) {
      trades.push_back(std::move(trade));
    }
  }
}

// The oldest row's candidates include the matches of trades that the feed no longer lists.
std::optional<std::uint64_t> AuctionBreaks::fetch_broken_quantity(const Json& trade) {
  const Json& match_numbers = trade.at("broken_matches");
  search_count_ += static_cast<int>(match_numbers.size());
  const auto sequence = call_.begin_read();
  if (search_count_ > kMaxSearchCount || !sequence) {
    return std::nullopt;
  }
  const auto day = call_.get_cluster().fetch_trading_day(call_.get_reader(), *sequence);
  if (!day || !day->start_sequence) {
    return std::nullopt;
  }
  const Sequence base = get_base_sequence(call_.get_cluster().get_genesis());
  std::uint64_t quantity = 0;
  for (const Json& number : match_numbers) {
    if (get_generation(Sequence{number.get<std::uint64_t>()}) != get_generation(base)) {
      continue;
    }
    const auto terms =
        find_match(number.get<MatchNumber>(), {std::max(base, *day->start_sequence), *sequence},
                   std::bind_front(&ClusterReader::visit_range, &call_.get_reader()));
    if (!terms || !*terms) {
      return std::nullopt;
    }
    const BreakOrder& match = (*terms)->terms;
    const bool is_of_auction =
        match.buy_liquidity != Liquidity::kAdded && match.buy_liquidity != Liquidity::kRemoved;
    quantity +=
        is_of_auction && trade.at("price") == format_price(match.price) ? match.quantity : 0;
  }
  return quantity;
}

}  // namespace kestrel::admin
