#include "admin/queries/auction_breaks.h"

#include <algorithm>
#include <map>
#include <mutex>

#include "core/decimal.h"
#include "stream/client/range_fetcher.h"

namespace kestrel::admin {
namespace {

constexpr Duration kSearchTimeout = std::chrono::seconds{3};  // For all rows of one query.
constexpr std::uint64_t kPageSize = 4096;

/// What is known of broken matches. A process serves one generation, in which it never changes.
template <typename Value>
class MatchCache {
 public:
  void add_value(MatchNumber match_number, const Value& value) {
    const std::lock_guard lock{mutex_};
    if (values_.size() == kMaxMatchCount) {
      values_.clear();
    }
    values_.emplace(match_number, value);
  }
  [[nodiscard]] std::optional<Value> find_value(MatchNumber match_number) {
    const std::lock_guard lock{mutex_};
    const auto entry = values_.find(match_number);
    return entry == values_.end() ? std::nullopt : std::optional{entry->second};
  }

 private:
  static constexpr std::size_t kMaxMatchCount = 131'072;

  std::mutex mutex_;
  std::map<MatchNumber, Value> values_;
};

MatchCache<FoundMatch>& get_match_cache() {
  static MatchCache<FoundMatch> cache;
  return cache;
}

}  // namespace

void AuctionBreaks::correct_trades(Json& trades, std::size_t max_count) {
  Json rows = std::exchange(trades, Json::array());
  for (Json& trade : rows) {
    if (trades.size() == max_count) {
      break;
    }
    if (trade.contains("broken_matches")) {
      const std::optional<std::uint64_t> broken_quantity =
          fetch_broken_quantity(trade, /*is_oldest=*/&trade == &rows.back());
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

ApiResult<> AuctionBreaks::visit_range(SequenceRange range,
                                       const std::function<void(EventSpan)>& visit) {
  if (call_.get_age() > *max_call_age_) {
    return make_api_error(kUnavailable, "the search for broken matches has timed out");
  }
  return call_.get_reader().visit_range(range, visit);
}

// The status that ends an auction follows its last trade.
std::optional<MatchNumber> AuctionBreaks::fetch_auction_end(const FoundMatch& match) {
  static MatchCache<MatchNumber> cache;
  MatchNumber last_number = match.terms.match_number;
  if (const auto end = cache.find_value(last_number)) {
    return end;
  }
  bool has_ended = false;
  const auto follow_auction = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      const auto status = event.get_body<InstrumentStatus>();
      has_ended |= event.type == EventType::kInstrumentStatus &&
                   status.instrument_id == match.terms.instrument_id &&
                   status.phase != TradingPhase::kCrossing;
      if (const auto report = event.get_body<TradeReport>();
          !has_ended && event.type == EventType::kTradeReport &&
          report.instrument_id == match.terms.instrument_id) {
        last_number = report.match_number;
      }
    }
  };
  const std::optional<SequenceRange> range = fetch_day_range();
  for (Sequence after = match.sequence; !has_ended; after = after + kPageSize) {
    if (!range || after >= range->last ||
        !visit_range({after, std::min(range->last, after + kPageSize)}, follow_auction)) {
      return std::nullopt;
    }
  }
  cache.add_value(match.terms.match_number, last_number);
  return last_number;
}

void AuctionBreaks::load_matches(std::span<const MatchNumber> match_numbers) {
  const std::optional<SequenceRange> range = fetch_day_range();
  if (!range) {
    return;
  }
  const auto first =
      find_match(match_numbers.front(), *range, std::bind_front(&AuctionBreaks::visit_range, this));
  if (!first || !*first) {
    return;
  }
  get_match_cache().add_value(match_numbers.front(), **first);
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
        get_match_cache().add_value(report.match_number,
                                    {make_break_order(maker, event), maker.sequence});
      }
    }
  };
  if (match_numbers.size() > 1 && after < range->last) {
    // A match that this does not supply gets a search of its own.
    std::ignore = visit_range({after, std::min(range->last, after + kPageSize)}, cache_matches);
  }
}

// The oldest row's candidates include the matches of trades that the feed no longer lists.
std::optional<std::uint64_t> AuctionBreaks::fetch_broken_quantity(const Json& trade,
                                                                  bool is_oldest) {
  const auto match_numbers = trade.at("broken_matches").get<std::vector<MatchNumber>>();
  std::uint64_t quantity = 0;
  std::optional<MatchNumber> auction_end;  // Of the newest candidate, if `is_oldest`.
  for (std::size_t index = 0; index < match_numbers.size(); ++index) {
    const MatchNumber number = match_numbers[index];
    if (get_generation(Sequence{to_underlying(number)}) !=
        call_.get_cluster().get_genesis().generation) {
      continue;
    }
    if (!get_match_cache().find_value(number)) {
      load_matches(std::span{match_numbers}.subspan(index));
    }
    const std::optional<FoundMatch> match = get_match_cache().find_value(number);
    if (!match) {
      return std::nullopt;
    }
    const BreakOrder& terms = match->terms;
    if (terms.buy_liquidity == Liquidity::kAdded || terms.buy_liquidity == Liquidity::kRemoved ||
        trade.at("price") != format_price(terms.price)) {
      continue;
    }
    if (is_oldest && auction_end < number) {
      auction_end = fetch_auction_end(*match);
      if (!auction_end) {
        return std::nullopt;
      }
    }
    if (!is_oldest || trade.at("match_number") == fmt::format("{}", *auction_end)) {
      quantity += terms.quantity;
    }
  }
  return quantity;
}

}  // namespace kestrel::admin
