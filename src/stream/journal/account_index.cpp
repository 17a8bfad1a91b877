#include "stream/journal/account_index.h"

#include <algorithm>
#include <bit>
#include <boost/sort/spreadsort/integer_sort.hpp>

#include "core/heap.h"

namespace kestrel {
namespace {

constexpr std::size_t kMinSlotCount = 512;

}  // namespace

void AccountIndexBuilder::add_events(EventSpan events) {
  if (events.front().sequence != range_.last + 1) {
    clear();
    range_.after = events.front().sequence - 1;
  }
  range_.last = events.back().sequence;
  reserve_slots(entries_.size() + events.size());
  for (std::size_t index = 0; index < events.size() + kPrefetchBatchSize; ++index) {
    if (index < events.size()) {
      prefetch_line(events.data() + index + kPrefetchBatchSize);  // Another core has written it.
      prefetch_line(&slots_[get_home_index(events[index].account_id)]);
    }
    if (index >= kPrefetchBatchSize &&
        events[index - kPrefetchBatchSize].account_id != kNoAccount) {
      add_event(events[index - kPrefetchBatchSize]);
    }
  }
}

void AccountIndexBuilder::clear() {
  range_ = {};
  std::ranges::fill(slots_, Slot{});
  entries_.clear();
  earlier_entries_.clear();
}

void AccountIndexBuilder::append_entries(AccountId account_id,
                                         std::vector<IndexEntry>& entries) const {
  if (!slots_.empty()) {
    append_slot_entries(slots_[find_slot_index(account_id)], entries);
  }
}

std::vector<IndexEntry> AccountIndexBuilder::list_entries() const {
  std::vector<std::uint32_t> account_ids(entries_.size());
  std::ranges::transform(entries_, account_ids.begin(),
                         [](const IndexEntry& entry) { return to_underlying(entry.account_id); });
  boost::sort::spreadsort::integer_sort(account_ids.begin(), account_ids.end());
  std::vector<IndexEntry> entries;
  entries.reserve(entries_.size() + range_.get_count() / kEventsPerIndexEntry);
  for (std::size_t index = 0; index < account_ids.size(); ++index) {
    if (index + 2 * kPrefetchBatchSize < account_ids.size()) {
      prefetch_line(
          &slots_[get_home_index(AccountId{account_ids[index + 2 * kPrefetchBatchSize]})]);
      const Slot& slot =
          slots_[find_slot_index(AccountId{account_ids[index + kPrefetchBatchSize]})];
      prefetch_object(entries_[slot.entry_index]);
    }
    append_entries(AccountId{account_ids[index]}, entries);
  }
  return entries;
}

inline std::size_t AccountIndexBuilder::get_home_index(AccountId account_id) const {
  constexpr std::uint64_t kGoldenRatio = 0x9E37'79B9'7F4A'7C15;
  return to_underlying(account_id) * kGoldenRatio >> hash_shift_;
}

/// Returns the index of the account's slot, or of the empty one that it would get.
inline std::size_t AccountIndexBuilder::find_slot_index(AccountId account_id) const {
  std::size_t index = get_home_index(account_id);
  while (slots_[index].account_id != account_id && slots_[index].account_id != kNoAccount) {
    index = (index + 1) & (slots_.size() - 1);
  }
  return index;
}

void AccountIndexBuilder::reserve_slots(std::size_t account_count) {
  const std::size_t slot_count = std::bit_ceil(std::max(account_count * 4 / 3 + 1, kMinSlotCount));
  if (slot_count <= slots_.size()) [[likely]] {
    return;
  }
  const std::vector<Slot> old_slots = std::exchange(slots_, {});
  slots_.reserve(slot_count);
  advise_huge_pages(slots_.data(), slot_count * sizeof(Slot));
  slots_.resize(slot_count);
  hash_shift_ = std::countl_zero(slot_count - 1);
  for (const Slot& slot : old_slots) {
    if (slot.account_id != kNoAccount) {
      slots_[find_slot_index(slot.account_id)] = slot;
    }
  }
}

[[gnu::always_inline]] inline void AccountIndexBuilder::add_event(const StreamEvent& event) {
  Slot& slot = slots_[find_slot_index(event.account_id)];
  if (slot.event_count == 0) {
    slot.account_id = event.account_id;
    slot.entry_index = entries_.size();
    entries_.push_back(
        {.account_id = event.account_id, .previous_sequence = event.previous_sequence});
  } else if (slot.event_count % kEventsPerIndexEntry == 0) [[unlikely]] {
    earlier_entries_[event.account_id].push_back(get_last_entry(slot));
  }
  if (event.type == EventType::kTradeReport) [[likely]] {
    add_fill(slot.filled, event.get_body<TradeReport>());
  } else {
    const AccountChange change =
        combine_changes(get_last_entry(slot).change, compute_change(event));
    entries_[slot.entry_index].change = change;
    slot.filled = change.filled;
  }
  slot.sequence = event.sequence;
  ++slot.event_count;
}

IndexEntry AccountIndexBuilder::get_last_entry(const Slot& slot) const {
  IndexEntry entry = entries_[slot.entry_index];
  entry.sequence = slot.sequence;
  entry.change.filled = slot.filled;
  return entry;
}

void AccountIndexBuilder::append_slot_entries(const Slot& slot,
                                              std::vector<IndexEntry>& entries) const {
  if (slot.event_count > kEventsPerIndexEntry) {
    const std::vector<IndexEntry>& earlier_entries = earlier_entries_.at(slot.account_id);
    entries.insert(entries.end(), earlier_entries.begin(), earlier_entries.end());
  }
  if (slot.event_count > 0) {
    entries.push_back(get_last_entry(slot));
  }
}

}  // namespace kestrel
