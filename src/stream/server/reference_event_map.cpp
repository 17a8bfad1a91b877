#include "stream/server/reference_event_map.h"

#include <algorithm>
#include <utility>

#include "core/serialization.h"

namespace kestrel {

void ReferenceEventMap::remove_event(Sequence sequence) {
  auto node = events_.extract(sequence);
  if (node && has_incomplete_snapshot() && snapshot_.range.contains(sequence)) {
    snapshot_.removed_events.insert(std::move(node));
  }
}

std::vector<StreamEvent> ReferenceEventMap::read_events(Sequence after,
                                                        std::size_t max_count) const {
  std::vector<StreamEvent> events;
  auto entry = events_.upper_bound(after);
  for (; entry != events_.end() && events.size() < max_count; ++entry) {
    events.push_back(entry->second);
  }
  return events;
}

void ReferenceEventMap::save_state(CheckpointWriter& checkpoint) const {
  KESTREL_ASSERT(!has_incomplete_snapshot(), "a snapshot lacks {} reference events",
                 snapshot_.remaining_count);
  save_field(checkpoint, std::uint64_t{events_.size()});
  snapshot_ = {.writer = &checkpoint,
               .offset = checkpoint.reserve_range(*this, events_.size() * sizeof(StreamEvent)),
               .remaining_count = events_.size(),
               .range = {Sequence{}, get_last_sequence()}};
}

bool ReferenceEventMap::copy_snapshot_part(std::size_t max_size) const {
  EventMap& removed_events = snapshot_.removed_events;
  auto entry = events_.upper_bound(snapshot_.range.after);
  for (std::size_t count = std::min(max_size / sizeof(StreamEvent) + 1, snapshot_.remaining_count);
       count > 0; --count) {
    const bool is_removed =
        !removed_events.empty() &&
        (entry == events_.end() || removed_events.begin()->first < entry->first);
    const StreamEvent event =
        is_removed ? removed_events.extract(removed_events.begin()).mapped() : (entry++)->second;
    snapshot_.writer->fill_range(snapshot_.offset, to_bytes(event));
    snapshot_.offset += sizeof(event);
    snapshot_.range.after = event.sequence;
    --snapshot_.remaining_count;
  }
  return !has_incomplete_snapshot();
}

}  // namespace kestrel
