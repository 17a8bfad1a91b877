#pragma once

#include <optional>
#include <span>

#include "admin/api/call.h"
#include "admin/queries/match_search.h"

namespace kestrel::admin {

/// The feed has an auction as one trade, and a break without its quantity. This subtracts breaks
/// from such rows, with the terms that the trade journal has.
class AuctionBreaks {
 public:
  explicit AuctionBreaks(Call& call) : call_{call} {}

  /// `trades` are a feed's rows, the newest first. Keeps at most `max_count`, and removes an
  /// auction of which nothing remains. A row that has lost shares gets `broken_quantity`. Its
  /// `quantity` is null if the journal does not supply every break within the limits of one query.
  void correct_trades(Json& trades, std::size_t max_count = SIZE_MAX);

 private:
  [[nodiscard]] std::optional<std::uint64_t> fetch_broken_quantity(const Json& trade,
                                                                   bool is_oldest);
  /// Returns the last match of the auction that has `match`.
  [[nodiscard]] std::optional<MatchNumber> fetch_auction_end(const FoundMatch& match);
  [[nodiscard]] ApiResult<> visit_range(SequenceRange range,
                                        const std::function<void(EventSpan)>& visit);
  /// Returns the current day's sequences in this generation. Only the first call reads them.
  [[nodiscard]] std::optional<SequenceRange> fetch_day_range();
  /// Caches the terms of the first of `match_numbers`, which ascend, and of those close after it.
  void load_matches(std::span<const MatchNumber> match_numbers);

  Call& call_;
  std::optional<SequenceRange> day_range_;
  std::optional<Duration> max_call_age_;  // No read starts after it. Set by the first read.
};

}  // namespace kestrel::admin
