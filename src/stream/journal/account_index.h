#pragma once

#include <boost/unordered/unordered_flat_map.hpp>
#include <cstdint>
#include <vector>

#include "stream/account_change.h"
#include "stream/event_ring.h"

namespace kestrel {

/// Locates one of an account's events in a journal file. An account has an entry for every
/// kEventsPerIndexEntry events and for its last one; its chain leads to the others.
struct IndexEntry {
  AccountId account_id{};
  std::uint32_t padding = 0;
  Sequence sequence{};
  Sequence previous_sequence{};  // The account's last event before the indexed range.
  AccountChange change;          // Of the account's events after that one, through `sequence`.
};

inline constexpr std::uint32_t kEventsPerIndexEntry = 256;

/// Builds the index of a file's events since its last hole.
class AccountIndexBuilder {
 public:
  /// `events` are consecutive, and follow the earlier ones.
  void add_events(EventSpan events);

  [[nodiscard]] SequenceRange get_range() const { return range_; }
  /// Appends the account's entries to `entries`, oldest first.
  void append_entries(AccountId account_id, std::vector<IndexEntry>& entries) const;
  /// Returns the entries by account, then by sequence.
  [[nodiscard]] std::vector<IndexEntry> list_entries() const;

 private:
  struct Account {
    IndexEntry last_entry;
    std::uint32_t event_count = 0;
  };

  SequenceRange range_;
  boost::unordered_flat_map<AccountId, Account> accounts_;
  boost::unordered_flat_map<AccountId, std::vector<IndexEntry>> earlier_entries_;
};

}  // namespace kestrel
