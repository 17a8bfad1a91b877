#include "stream/journal/account_index.h"

#include <algorithm>

namespace kestrel {

void AccountIndexBuilder::add_events(EventSpan events) {
  if (events.front().sequence != range_.last + 1) {
    *this = {};
    range_.after = events.front().sequence - 1;
  }
  range_.last = events.back().sequence;
  // Lookups that depend on no update overlap their cache misses.
  for (const StreamEvent& event : events) {
    if (const auto account = accounts_.find(event.account_id); account != accounts_.end()) {
      __builtin_prefetch(&account->second.event_count, 1);
    }
  }
  for (const StreamEvent& event : events) {
    if (event.account_id == kNoAccount) {
      continue;
    }
    auto& [entry, event_count] = accounts_[event.account_id];
    if (event_count == 0) {
      entry = {.account_id = event.account_id, .previous_sequence = event.previous_sequence};
    } else if (event_count % kEventsPerIndexEntry == 0) {
      earlier_entries_[event.account_id].push_back(entry);
    }
    entry.sequence = event.sequence;
    if (event.type == EventType::kTradeReport) [[likely]] {
      add_fill(entry.change.filled, event.get_body<TradeReport>());
    } else {
      entry.change = combine_changes(entry.change, compute_change(event));
    }
    ++event_count;
  }
}

void AccountIndexBuilder::append_entries(AccountId account_id,
                                         std::vector<IndexEntry>& entries) const {
  if (const auto earlier = earlier_entries_.find(account_id); earlier != earlier_entries_.end()) {
    entries.insert(entries.end(), earlier->second.begin(), earlier->second.end());
  }
  if (const auto account = accounts_.find(account_id); account != accounts_.end()) {
    entries.push_back(account->second.last_entry);
  }
}

std::vector<IndexEntry> AccountIndexBuilder::list_entries() const {
  std::vector<AccountId> account_ids;
  account_ids.reserve(accounts_.size());
  for (const auto& [account_id, account] : accounts_) {
    account_ids.push_back(account_id);
  }
  std::ranges::sort(account_ids);
  std::vector<IndexEntry> entries;
  for (const AccountId account_id : account_ids) {
    append_entries(account_id, entries);
  }
  return entries;
}

}  // namespace kestrel
