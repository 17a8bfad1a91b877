#include "stream/server/reference_log.h"

#include <utility>

namespace kestrel {

void ReferenceLog::append_event(const StreamEvent& event) {
  events_.erase(std::exchange(sequences_[get_reference_key(event)], event.sequence));
  events_.emplace(event.sequence, event);
}

std::vector<StreamEvent> ReferenceLog::read_events(Sequence after, std::size_t max_count) const {
  std::vector<StreamEvent> events;
  auto entry = events_.upper_bound(after);
  for (; entry != events_.end() && events.size() < max_count; ++entry) {
    events.push_back(entry->second);
  }
  return events;
}

}  // namespace kestrel
