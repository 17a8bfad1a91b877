#include "stream/server/subscriber_table.h"

#include <algorithm>

namespace kestrel {

Sequence SubscriberTable::get_released_sequence() const {
  Sequence sequence = kMaxSequence;
  for (std::size_t index = 0; index < service_count_; ++index) {
    const auto entry = subscribers_.find(make_account_service_node(index));
    const Subscriber service = entry == subscribers_.end() ? Subscriber{} : entry->second;
    if (timer_.get_elapsed() - service.arrival_time < kReleaseTimeout) {
      sequence = std::min(sequence, service.request.released_sequence);
    }
  }
  return sequence == kMaxSequence ? Sequence{} : sequence;
}

}  // namespace kestrel
