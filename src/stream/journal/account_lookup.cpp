#include "stream/journal/account_lookup.h"

#include <algorithm>

namespace kestrel {
namespace {

// A unit of cost is the work of decoding one event of a block that is in memory.
constexpr std::size_t kMaxCost = 1 << 16;
constexpr std::size_t kCostPerIndex = 1024;
constexpr std::size_t kCostPerBlock = 128;

/// Returns the account's event `sequence`, or nullptr.
const StreamEvent* find_event(TradeJournalReader& reader, AccountId account_id, Sequence sequence) {
  const EventSpan events = reader.find_events(sequence, 1);
  return events.empty() || events.front().account_id != account_id ||
                 events.front().previous_sequence >= sequence
             ? nullptr
             : events.data();
}

/// Advances through the account's next index entry, or to the end of the index.
bool read_indexed_events(TradeJournalReader& reader, const AccountEntries& index,
                         AccountLookup& lookup) {
  SequenceRange& range = lookup.unread_range;
  const auto entry =
      std::ranges::upper_bound(index.entries, range.after, {}, &IndexEntry::sequence);
  if (entry == index.entries.end()) {
    range.after = std::min(index.range.last, range.last);
    return true;
  }
  const Sequence last = entry->sequence;
  std::vector<StreamEvent> events;
  for (Sequence sequence = last; sequence > range.after;) {
    const StreamEvent* event = find_event(reader, lookup.account_id, sequence);
    if (event == nullptr) {
      return false;
    }
    if (sequence <= range.last) {
      events.push_back(*event);
    }
    sequence = event->previous_sequence;
  }
  lookup.events.insert(lookup.events.end(), events.rbegin(), events.rend());
  range.after = std::min(last, range.last);
  return true;
}

/// For the events that no index covers: the newest, and those of a damaged file.
bool read_unindexed_events(TradeJournalReader& reader, AccountLookup& lookup) {
  SequenceRange& range = lookup.unread_range;
  const EventSpan events = reader.find_events(range.after + 1, range.get_count());
  std::ranges::copy_if(events, std::back_inserter(lookup.events), [&](const StreamEvent& event) {
    return event.account_id == lookup.account_id;
  });
  range.after = range.after + events.size();
  return !events.empty();
}

/// Returns the entry at the end of `range` if it sums no event before `range`.
const IndexEntry* find_usable_entry(const AccountEntries& index, SequenceRange range) {
  const auto entry = std::ranges::lower_bound(index.entries, range.last, {}, &IndexEntry::sequence);
  const bool is_usable = entry != index.entries.end() && entry->sequence == range.last &&
                         entry->previous_sequence < range.last &&
                         std::max(entry->previous_sequence, index.range.after) >= range.after;
  return is_usable ? &*entry : nullptr;
}

/// Moves the end of `unread_range`, which is not one of the account's readable events, towards the
/// previous one. Returns false if an event is unreadable.
bool skip_other_events(TradeJournalReader& reader, AccountLookup& lookup) {
  Sequence& last = lookup.unread_range.last;
  const AccountEntries* index = reader.find_entries(lookup.account_id, last);
  if (index == nullptr) {
    const EventSpan events = reader.find_events(last, 1);
    const bool is_other = !events.empty() && events.front().account_id != lookup.account_id;
    last = last - (is_other ? 1 : 0);
    return is_other;
  }
  const auto entry = std::ranges::lower_bound(index->entries, last, {}, &IndexEntry::sequence);
  if (entry == index->entries.end()) {
    last = index->entries.empty() ? index->range.after : index->entries.back().sequence;
    return true;
  }
  Sequence sequence = entry->sequence;
  while (sequence >= last) {
    const StreamEvent* event = find_event(reader, lookup.account_id, sequence);
    if (event == nullptr) {
      return false;
    }
    sequence = event->previous_sequence;
  }
  last = sequence;
  return true;
}

}  // namespace

void AccountLookup::read_events(TradeJournalReader& reader) {
  for (std::size_t cost = 0; cost < kMaxCost && events.size() < kMaxEventCount &&
                             !unread_range.is_empty() && !has_read_error;) {
    const Sequence after = unread_range.after;
    const std::size_t event_count = events.size();
    const AccountEntries* index = reader.find_entries(account_id, unread_range.after + 1);
    has_read_error = (index == nullptr || !read_indexed_events(reader, *index, *this)) &&
                     !read_unindexed_events(reader, *this);
    const std::size_t max_block_count =
        std::min(events.size() - event_count, (unread_range.after - after) / kBlockEventCount);
    cost += kCostPerIndex + max_block_count * kCostPerBlock;
  }
}

void AccountLookup::read_change(TradeJournalReader& reader) {
  AccountEntries index;
  for (std::size_t cost = 0; cost < kMaxCost && !unread_range.is_empty() && !change.has_reset;) {
    const Sequence last = unread_range.last;
    if (!index.range.contains(last)) {
      const AccountEntries* entries = reader.find_entries(account_id, last);
      const SequenceRange block_range{last - std::min(to_underlying(last), kBlockEventCount), last};
      index = entries == nullptr ? AccountEntries{.range = block_range} : *entries;
      cost += kCostPerIndex;
    }
    if (const IndexEntry* entry = find_usable_entry(index, unread_range)) {
      change = combine_changes(entry->change, change);
      unread_range.last = entry->previous_sequence;
    } else if (const StreamEvent* event = find_event(reader, account_id, last)) {
      change = combine_changes(compute_change(*event), change);
      unread_range.last = event->previous_sequence;
      cost += std::min(last - unread_range.last, kCostPerBlock);
    } else if (skip_other_events(reader, *this)) {
      cost += kCostPerIndex;
    } else {
      has_read_error = true;
      return;
    }
  }
}

void AccountLookup::read_last_event(TradeJournalReader& reader) {
  for (std::size_t cost = 0; cost < kMaxCost && !unread_range.is_empty() && !has_read_error;
       cost += kCostPerIndex) {
    if (const StreamEvent* event = find_event(reader, account_id, unread_range.last)) {
      events.push_back(*event);
      unread_range.last = event->previous_sequence;
      return;
    }
    has_read_error = !skip_other_events(reader, *this);
  }
}

}  // namespace kestrel
