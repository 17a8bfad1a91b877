#include "feed/book_json.h"

#include <fmt/chrono.h>

#include "core/decimal.h"
#include "core/time.h"

namespace kestrel::feed {
namespace {

using Json = nlohmann::ordered_json;

/// The best levels of one side, the best first.
class TopLevels {
 public:
  void add_order(const BookOrder& order, std::size_t max_count) {
    const std::int64_t price = to_underlying(order.price);
    const std::int64_t rank = order.is_buy ? -price : price;
    if (levels_.size() == max_count && (max_count == 0 || rank > levels_.rbegin()->first)) {
      return;
    }
    BookLevel& level = levels_[rank];
    level.quantity += order.quantity;
    ++level.order_count;
    if (levels_.size() > max_count) {
      levels_.erase(std::prev(levels_.end()));
    }
  }

  [[nodiscard]] Json describe_levels(const char* side) const {
    Json rows = Json::array();
    for (const auto& [rank, level] : levels_) {
      rows.push_back({{"side", side},
                      {"price", format_price(static_cast<Price>(std::abs(rank)))},
                      {"quantity", level.quantity},
                      {"order_count", level.order_count}});
    }
    return rows;
  }

 private:
  std::map<std::int64_t, BookLevel> levels_;
};

const char* get_state_name(itch::TradingState state) {
  switch (state) {
    case itch::TradingState::kTrading:
      return "trading";
    case itch::TradingState::kPaused:
      return "paused";
    case itch::TradingState::kQuotesOnly:
      return "call";
    case itch::TradingState::kHalted:
      break;
  }
  return "halted";
}

Json describe_instrument(const MarketBook& book, const BookInstrument& instrument) {
  const auto& codes = book.get_system_codes();
  const bool is_open = !codes.empty() && codes.back() == itch::SystemCode::kMarketOpen;
  return {{"symbol", trim_text(instrument.symbol)},
          {"state", is_open ? get_state_name(instrument.state) : "closed"}};
}

Json describe_trade(const BookTrade& trade) {
  const Duration time{trade.timestamp};
  return {{"time", fmt::format("{:02}:{:02}:{:02}.{:06}", time / 1h, time / 1min % 60,
                               time / 1s % 60, time % 1s / 1us)},
          {"price", format_price(trade.price)},
          {"quantity", trade.quantity},
          {"match_number", fmt::format("{}", trade.match_number)}};
}

/// An auction's row names the breaks that may be of its matches, for the admin node to subtract.
Json describe_trades(const BookInstrument& instrument) {
  const std::set<MatchNumber>& breaks = instrument.unmatched_breaks;
  Json rows = Json::array();
  for (auto trade = instrument.trades.begin(); trade != instrument.trades.end(); ++trade) {
    Json& row = rows.emplace_back(describe_trade(*trade));
    const auto previous = std::next(trade);
    for (auto entry = breaks.upper_bound(
             previous == instrument.trades.end() ? MatchNumber{} : previous->match_number);
         trade->is_auction && entry != breaks.end() && *entry <= trade->match_number; ++entry) {
      row["broken_matches"].push_back(*entry);
    }
  }
  return rows;
}

/// Adds `name` and `name`_quantity, from the first of `rows`.
void add_quote(Json& object, const std::string& name, const Json& rows) {
  object[name] = rows.empty() ? Json() : rows[0]["price"];
  object[name + "_quantity"] = rows.empty() ? Json() : rows[0]["quantity"];
}

}  // namespace

Json describe_prices(const MarketBook& book) {
  std::vector<std::array<TopLevels, 2>> sides(book.get_instruments().size());
  book.visit_orders([&](const BookOrder& order) {
    sides[order.locate][order.is_buy ? 0 : 1].add_order(order, 1);
  });
  Json rows = Json::array();
  for (const BookInstrument& instrument : book.get_instruments()) {
    if (instrument.locate != 0) {
      Json row = describe_instrument(book, instrument);
      add_quote(row, "bid", sides[instrument.locate][0].describe_levels("bid"));
      add_quote(row, "offer", sides[instrument.locate][1].describe_levels("offer"));
      add_quote(row, "last",
                instrument.trades.empty() ? Json::array()
                                          : Json::array({describe_trade(instrument.trades[0])}));
      if (!instrument.trades.empty() && instrument.trades[0].is_auction &&
          !instrument.unmatched_breaks.empty()) {
        row["trades"] = describe_trades(instrument);
      }
      rows.push_back(std::move(row));
    }
  }
  return rows;
}

Json describe_depth(const MarketBook& book, const BookInstrument& instrument,
                    std::size_t level_count) {
  TopLevels bids;
  TopLevels offers;
  book.visit_orders([&](const BookOrder& order) {
    if (order.locate == instrument.locate) {
      (order.is_buy ? bids : offers).add_order(order, level_count);
    }
  });
  Json result = describe_instrument(book, instrument);
  result["bids"] = bids.describe_levels("bid");
  result["offers"] = offers.describe_levels("offer");
  result["trades"] = describe_trades(instrument);
  return result;
}

}  // namespace kestrel::feed
