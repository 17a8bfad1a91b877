#pragma once

#include "admin/api/call.h"
#include "admin/queries/match_search.h"
#include "wire/break_context.h"

namespace kestrel::admin {

/// Reads what the break of one match needs from the current day's trade journal.
class DayMatches {
 public:
  /// `day` has a known start, and is that of `sequence` or later. `call` has begun to read.
  DayMatches(Call& call, const TradingDay& day, Sequence sequence)
      : call_{call}, day_{day}, day_range_{*day.start_sequence, sequence} {}

  /// Returns the terms of a match of the day, with the `day_number` that its request needs.
  [[nodiscard]] ApiResult<std::optional<FoundMatch>> find_day_match(MatchNumber match_number);
  /// Requires rule version 4.
  [[nodiscard]] ApiResult<BreakContext> fetch_context(const FoundMatch& match);

 private:
  /// Returns the parts of the day that can have the match.
  ApiResult<std::vector<SequenceRange>> list_match_ranges(MatchNumber match_number);
  /// Returns the instrument's newest unbroken match in `range`, which is a part of `day_range`. A
  /// trimmed trade counts as none.
  ApiResult<std::optional<FoundMatch>> find_unbroken_match(InstrumentId instrument_id,
                                                           SequenceRange range,
                                                           SequenceRange day_range);
  ApiResult<bool> is_broken(const FoundMatch& match, SequenceRange day_range);
  /// Reads only the breaks in `range`.
  ApiResult<bool> has_break(const FoundMatch& match, SequenceRange range);
  /// Returns the price of the newest unbroken trade before the day, or 0.
  ApiResult<Price> fetch_earlier_price(InstrumentId instrument_id);
  ApiResult<> fetch_positions(const BreakOrder& order, BreakContext& context);
  /// Returns the net quantity at `sequence`.
  ApiResult<std::int64_t> fetch_position(AccountId account_id, InstrumentId instrument_id,
                                         Sequence sequence);
  ApiResult<> visit_account_events(AccountId account_id, SequenceRange range,
                                   const std::function<void(const StreamEvent&)>& visit);
  ApiResult<TradeLookupReply> look_up(const TradeLookup& lookup) {
    return call_.get_reader().look_up_trades(lookup, day_range_.last);
  }

  Call& call_;
  const Genesis& genesis_ = call_.get_cluster().get_genesis();
  const RangeVisitor visit_range_ =
      std::bind_front(&ClusterReader::visit_range, &call_.get_reader());
  TradingDay day_;
  SequenceRange day_range_;
  Sequence min_match_sequence_ = kMaxSequence;  // Of the day's matches that a search has passed.
};

}  // namespace kestrel::admin
