#pragma once

#include <vector>

#include "stream/journal/trade_journal_reader.h"

// Queries of one account whose work follows the answer's size, not the journal's. Each call does a
// bounded amount of work, and the caller continues from the range that it covered.

namespace kestrel {

struct AccountLookup {
  /// read_events stops at the first index entry from this count. Each call costs its caller a round
  /// trip, and its result is one burst of datagrams.
  static constexpr std::size_t kMaxEventCount = 4096;

  AccountId account_id{};
  SequenceRange unread_range;
  std::vector<StreamEvent> events;  // Oldest first.
  AccountChange change;
  bool has_read_error = false;  // The next event of `unread_range` is unreadable.

  /// Collects the account's events from the start of `unread_range`.
  void read_events(TradeJournalReader& reader);
  /// Sums the account's events from the end of `unread_range` backwards. It
  /// stops once `change` has a reset.
  void read_change(TradeJournalReader& reader);
  /// Collects the account's newest event in `unread_range`.
  void read_last_event(TradeJournalReader& reader);
};

}  // namespace kestrel
