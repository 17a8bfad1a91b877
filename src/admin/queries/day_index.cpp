#include "admin/queries/day_index.h"

#include "admin/queries/account_history.h"
#include "stream/positions.h"

namespace kestrel::admin {

ApiResult<SequenceRange> DayIndex::find_day_range(ClusterReader& reader, std::uint32_t day_number,
                                                  const TradingDay& current_day) {
  if (day_number == 0 || day_number > current_day.day_number) {
    return make_api_error(kInvalidArgument, "day_number: {} is not from 1 to the current day, {}",
                          day_number, current_day.day_number);
  }
  const auto start = find_day_start(reader, day_number, current_day);
  KESTREL_RETURN_IF_ERROR(start);
  if (day_number == current_day.day_number) {
    return SequenceRange{*start, kMaxSequence};
  }
  return find_day_start(reader, day_number + 1, current_day).map([&](Sequence end) {
    return SequenceRange{*start, end};
  });
}

// A journal's catalog has the starts without their numbers, and may lack some. So this walks them
// from the nearest known day, and reads each one's event.
ApiResult<Sequence> DayIndex::find_day_start(ClusterReader& reader, std::uint32_t day_number,
                                             const TradingDay& current_day) {
  if (day_number == current_day.day_number && current_day.start_sequence &&
      !current_day.is_start_omitted()) {
    return *current_day.start_sequence;
  }
  const std::lock_guard lock{mutex_};
  Sequence sequence = std::prev(day_starts_.upper_bound(day_number))->second;
  if (sequence <= get_oldest_sequence(genesis_)) {
    sequence = split_by_generation({sequence, kMaxSequence}, genesis_).front().after + 1;
  }
  for (std::uint32_t found_number = 0; !day_starts_.contains(day_number) &&
                                       found_number < day_number && sequence != kMaxSequence;) {
    const SequenceRange range{sequence - 1, sequence};
    // Every account's page has the next start.
    const auto page =
        reader.try_fetch_account_page({range, AccountId{1}, AccountQuery::kLastEvent});
    KESTREL_RETURN_IF_ERROR(page);
    if (!page->is_trimmed) {
      KESTREL_RETURN_IF_ERROR(reader.visit_range(range, [&](EventSpan events) {
        if (is_day_start(events.front())) {
          found_number = events.front().get_body<MarketState>().day_number;
          day_starts_.emplace(found_number, sequence);
        }
      }));
    }
    sequence = page->next_day_start;
  }
  if (!day_starts_.contains(day_number)) {
    return make_api_error(kNotRetained, "the trade journal does not have the start of day {}",
                          day_number);
  }
  return day_starts_.at(day_number);
}

}  // namespace kestrel::admin
