#include "migrate/v1/reference_log.h"

#include <utility>

namespace kestrel::v1 {

void ReferenceLog::append_event(const StreamEvent& event) {
  events_.erase(std::exchange(sequences_[get_key(event)], event.sequence));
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

ReferenceLog::Key ReferenceLog::get_key(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return {event.type, {}, to_underlying(event.get_body<Instrument>().id)};
    case EventType::kCredentialChanged:
      return {event.type, event.get_body<Credential>().username, 0};
    case EventType::kAccountBound: {
      const auto binding = event.get_body<AccountBinding>();
      return {event.type, binding.username, binding.user_ref_index};
    }
    default:
      return {event.type, {}, 0};
  }
}

}  // namespace kestrel::v1
