#include "stream/server/event_selection.h"

#include <algorithm>
#include <iterator>

namespace kestrel {

EventSpan filter_events(EventSpan events, EventFilter filter, std::vector<StreamEvent>& buffer) {
  if (filter.selects_all()) {
    return events;
  }
  buffer.resize(std::max(buffer.size(), events.size()));
  StreamEvent* end = buffer.data();
  for (const StreamEvent& event : events) {
    if (!filter.partition || is_in_partition(event, *filter.partition)) {
      *end = event;  // A branch on the account's shard would be unpredictable.
      end += filter.accounts.selects(event.account_id) ? 1 : 0;
    }
  }
  return {buffer.data(), end};
}

/// The chains advance in turns, so that their cache misses overlap.
std::vector<HistoryQuery> walk_chains(std::vector<HistoryQuery>& queries,
                                      const EventFinder& find_event, std::size_t max_count,
                                      std::vector<StreamEvent>& output) {
  const auto is_complete = [](const HistoryQuery& query) {
    return query.max_event_count == 0 || query.range.is_empty();
  };
  std::vector<HistoryQuery> failed_queries;
  std::erase_if(queries, is_complete);
  while (!queries.empty() && output.size() < max_count) {
    for (HistoryQuery& query : queries) {
      const EventSpan events = find_event(query.range.last);
      if (events.empty() || events.front().account_id != query.account_id) {
        failed_queries.push_back(query);
        query.max_event_count = 0;
        continue;
      }
      output.push_back(events.front());
      query.range.last = events.front().previous_sequence;
      --query.max_event_count;
    }
    std::erase_if(queries, is_complete);
  }
  return failed_queries;
}

Sequence find_newest_sequence(const std::vector<HistoryQuery>& queries) {
  Sequence sequence{};
  for (const HistoryQuery& query : queries) {
    sequence = std::max(sequence, query.range.last);
  }
  return sequence;
}

void RangeSelection::read_journal(TradeJournalReader& reader) {
  std::vector<StreamEvent> buffer;
  while (!unread_range.is_empty()) {
    const EventSpan part = reader.find_events(unread_range.after + 1, unread_range.get_count());
    if (part.empty()) {
      hole_end = reader.find_hole_end(unread_range.after + 1);
      return;
    }
    std::ranges::copy(filter_events(part, filter, buffer), std::back_inserter(events));
    unread_range.after = unread_range.after + part.size();
  }
}

void ChainSelection::read_journal(TradeJournalReader& reader, std::size_t max_count) {
  const auto find_event = [&](Sequence sequence) {
    const EventSpan part = reader.find_events(sequence, 1);
    if (part.empty()) {
      unreadable_sequence = sequence;
    }
    return part;
  };
  failed_queries = walk_chains(queries, find_event, max_count, events);
}

}  // namespace kestrel
