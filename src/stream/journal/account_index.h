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
  /// Keeps the memory, which the next file needs too.
  void clear();

  [[nodiscard]] SequenceRange get_range() const { return range_; }
  /// Appends the account's entries to `entries`, oldest first.
  void append_entries(AccountId account_id, std::vector<IndexEntry>& entries) const;
  /// Returns the entries by account, then by sequence.
  [[nodiscard]] std::vector<IndexEntry> list_entries() const;

 private:
  /// What a trade report changes, in half a cache line. The table uses linear probing, because a
  /// library's offers no prefetch, and a third of the reports miss the cache.
  struct alignas(32) Slot {
    AccountId account_id = kNoAccount;
    std::uint32_t event_count = 0;
    Sequence sequence{};
    Money filled;
    std::size_t entry_index = 0;
  };

  [[nodiscard]] std::size_t get_home_index(AccountId account_id) const;
  [[nodiscard]] std::size_t find_slot_index(AccountId account_id) const;
  void reserve_slots(std::size_t account_count);
  void add_event(const StreamEvent& event);
  [[nodiscard]] IndexEntry get_last_entry(const Slot& slot) const;
  void append_slot_entries(const Slot& slot, std::vector<IndexEntry>& entries) const;

  SequenceRange range_;
  std::vector<Slot> slots_;  // The size is a power of two.
  int hash_shift_ = 0;
  std::vector<IndexEntry> entries_;  // Each account's last, without the fields of its Slot.
  boost::unordered_flat_map<AccountId, std::vector<IndexEntry>> earlier_entries_;
};

}  // namespace kestrel
