#include "admin/queries/auction_breaks.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "admin/queries/match_search.h"
#include "core/decimal.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kSearchTimeout = std::chrono::seconds{3};  // For all rows of one query.
constexpr std::uint64_t kPageSize = 4096;

/// The terms of broken matches. A process serves one generation, in which they never change.
class MatchCache {
 public:
  void add_terms(const BreakOrder& terms) {
    const std::lock_guard lock{mutex_};
    if (terms_.size() == kMaxMatchCount) {
      terms_.clear();
    }
    terms_.emplace(terms.match_number, terms);
  }
  [[nodiscard]] std::optional<BreakOrder> find_terms(MatchNumber match_number) {
    const std::lock_guard lock{mutex_};
    const auto entry = terms_.find(match_number);
    return entry == terms_.end() ? std::nullopt : std::optional{entry->second};
  }

 private:
  static constexpr std::size_t kMaxMatchCount = 131'072;

  std::mutex mutex_;
  std::map<MatchNumber, BreakOrder> terms_;
};

MatchCache& get_match_cache() {
  static MatchCache cache;
  return cache;
}

}  // namespace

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

std::optional<SequenceRange> AuctionBreaks::fetch_day_range() {
  if (max_call_age_) {
    return day_range_;
  }
  max_call_age_ = call_.get_age() + kSearchTimeout;
  const auto sequence = call_.begin_read();
  if (!sequence) {
    return std::nullopt;
  }
  const auto day = call_.get_cluster().fetch_trading_day(call_.get_reader(), *sequence);
  if (day && day->start_sequence) {
    const Sequence base = get_base_sequence(call_.get_cluster().get_genesis());
    day_range_ = SequenceRange{std::max(base, *day->start_sequence), *sequence};
  }
  return day_range_;
}

void AuctionBreaks::load_matches(std::span<const MatchNumber> match_numbers) {
  const std::optional<SequenceRange> range = fetch_day_range();
  if (!range) {
    return;
  }
  const RangeVisitor visit_range = [&](SequenceRange page, const auto& visit) -> ApiResult<> {
    if (call_.get_age() > *max_call_age_) {
      return make_api_error(kUnavailable, "the search for broken matches has timed out");
    }
    return call_.get_reader().visit_range(page, visit);
  };
  const auto first = find_match(match_numbers.front(), *range, visit_range);
  if (!first || !*first) {
    return;
  }
  get_match_cache().add_terms((*first)->terms);
  // An auction's reports are close together, and a taker's report directly follows its maker's.
  const Sequence after = (*first)->sequence + 1;
  StreamEvent maker{};
  const auto cache_matches = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      const auto report = event.get_body<TradeReport>();
      if (event.type != EventType::kTradeReport ||
          !std::ranges::binary_search(match_numbers, report.match_number)) {
        continue;
      }
      if (is_maker_report(report.liquidity)) {
        maker = event;
      } else if (maker.sequence + 1 == event.sequence) {
        get_match_cache().add_terms(make_break_order(maker, event));
      }
    }
  };
  if (match_numbers.size() > 1 && after < range->last) {
    // A match that this does not supply gets a search of its own.
    std::ignore = visit_range({after, std::min(range->last, after + kPageSize)}, cache_matches);
  }
}

// The oldest row's candidates include the matches of trades that the feed no longer lists.
std::optional<std::uint64_t> AuctionBreaks::fetch_broken_quantity(const Json& trade) {
  const auto match_numbers = trade.at("broken_matches").get<std::vector<MatchNumber>>();
  std::uint64_t quantity = 0;
  for (std::size_t index = 0; index < match_numbers.size(); ++index) {
    const MatchNumber number = match_numbers[index];
    if (get_generation(Sequence{to_underlying(number)}) !=
        call_.get_cluster().get_genesis().generation) {
      continue;
    }
    if (!get_match_cache().find_terms(number)) {
      load_matches(std::span{match_numbers}.subspan(index));
    }
    const std::optional<BreakOrder> match = get_match_cache().find_terms(number);
    if (!match) {
      return std::nullopt;
    }
    const bool is_of_auction =
        match->buy_liquidity != Liquidity::kAdded && match->buy_liquidity != Liquidity::kRemoved;
    quantity +=
        is_of_auction && trade.at("price") == format_price(match->price) ? match->quantity : 0;
  }
  return quantity;
}

}  // namespace kestrel::admin
