#pragma once

#include <functional>
#include <optional>
#include <vector>

#include "stream/journal/trade_journal_reader.h"
#include "wire/stream_messages.h"

// Selects the events of a reply. Nothing here uses a replica's state, so any thread can run it.

namespace kestrel {

struct EventFilter {
  std::optional<GatewayId> partition;
  AccountFilter accounts;

  [[nodiscard]] bool selects_all() const { return !partition && accounts.selects_all(); }
};

/// Returns the `events` that pass `filter`. Unless all do, they are stored in `buffer`.
[[nodiscard]] EventSpan filter_events(EventSpan events, EventFilter filter,
                                      std::vector<StreamEvent>& buffer);

/// Returns the event with that sequence and any that follow, or an empty span.
using EventFinder = std::function<EventSpan(Sequence)>;

/// Appends about `max_count` events of `queries` to `output`, each chain newest first, and leaves
/// the remainder in `queries`. Returns the queries that failed, with `range.last` set to the
/// missing event.
[[nodiscard]] std::vector<HistoryQuery> walk_chains(std::vector<HistoryQuery>& queries,
                                                    const EventFinder& find_event,
                                                    std::size_t max_count,
                                                    std::vector<StreamEvent>& output);

[[nodiscard]] Sequence find_newest_sequence(const std::vector<HistoryQuery>& queries);

struct RangeSelection {
  SequenceRange unread_range;
  EventFilter filter;
  std::vector<StreamEvent> events;
  Sequence hole_end{};  // Set if the next event is unreadable.

  /// Stops at an unreadable event.
  void read_journal(TradeJournalReader& reader);
};

struct ChainSelection {
  std::vector<HistoryQuery> queries;
  std::vector<HistoryQuery> failed_queries;
  std::vector<StreamEvent> events;
  std::optional<Sequence> unreadable_sequence;

  /// See walk_chains.
  void read_journal(TradeJournalReader& reader, std::size_t max_count);
};

}  // namespace kestrel
