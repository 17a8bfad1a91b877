#include "admin/queries/match_search.h"

#include <algorithm>

namespace kestrel::admin {
namespace {

constexpr std::uint64_t kFirstPageSize = 256;
constexpr std::uint64_t kMaxPageSize = 65'536;

/// Returns the first maker's report of `engine_id` in `range`.
ApiResult<std::optional<StreamEvent>> find_first_match(EngineId engine_id, SequenceRange range,
                                                       const RangeVisitor& visit_range) {
  std::optional<StreamEvent> result;
  const auto search_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      const auto report = event.get_body<TradeReport>();
      if (!result && event.type == EventType::kTradeReport &&
          get_engine_id(report.match_number) == engine_id && is_maker_report(report.liquidity)) {
        result = event;
      }
    }
  };
  for (std::uint64_t size = kFirstPageSize; !result && !range.is_empty();
       size = std::min(2 * size, kMaxPageSize)) {
    const Sequence last = std::min(range.last, range.after + size);
    KESTREL_RETURN_IF_ERROR(visit_range({range.after, last}, search_events));
    range.after = last;
  }
  return result;
}

/// The taker's report directly follows `maker`.
ApiResult<std::optional<FoundMatch>> complete_match(const StreamEvent& maker,
                                                    const RangeVisitor& visit_range) {
  StreamEvent taker;
  KESTREL_RETURN_IF_ERROR(visit_range({maker.sequence, maker.sequence + 1},
                                      [&](EventSpan events) { taker = events.front(); }));
  return FoundMatch{make_break_order(maker, taker), maker.sequence};
}

}  // namespace

ApiResult<std::optional<FoundMatch>> find_match(MatchNumber match_number, SequenceRange range,
                                                const RangeVisitor& visit_range) {
  const Sequence end = range.last;
  while (!range.is_empty()) {
    const Sequence middle = range.after + (range.last - range.after) / 2;
    const auto found =
        find_first_match(get_engine_id(match_number), {middle, range.last}, visit_range);
    KESTREL_RETURN_IF_ERROR(found);
    const std::optional<StreamEvent>& maker = *found;
    if (!maker || maker->get_body<TradeReport>().match_number > match_number) {
      range.last = middle;
    } else if (maker->get_body<TradeReport>().match_number < match_number) {
      range.after = maker->sequence;
    } else if (maker->sequence == end) {
      return std::nullopt;  // Its taker's report, which follows directly, is not in `range`.
    } else {
      return complete_match(*maker, visit_range);
    }
  }
  return std::nullopt;
}

ApiResult<std::optional<FoundMatch>> find_last_match(InstrumentId instrument_id,
                                                     SequenceRange range,
                                                     const RangeVisitor& visit_range) {
  std::optional<StreamEvent> maker;
  const auto search_events = [&](EventSpan events) {
    for (const StreamEvent& event : events) {
      const auto report = event.get_body<TradeReport>();
      if (event.type == EventType::kTradeReport && report.instrument_id == instrument_id &&
          is_maker_report(report.liquidity)) {
        maker = event;
      }
    }
  };
  for (std::uint64_t size = kFirstPageSize; !maker && !range.is_empty();
       size = std::min(2 * size, kMaxPageSize)) {
    const std::uint64_t count = range.last - range.after;
    const Sequence after = range.after + (count - std::min(count, size));
    KESTREL_RETURN_IF_ERROR(visit_range({after, range.last}, search_events));
    range.last = after;
  }
  return maker ? complete_match(*maker, visit_range) : std::nullopt;
}

}  // namespace kestrel::admin
