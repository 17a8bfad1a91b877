#include "stream/server/subscriber_table.h"

#include <algorithm>

namespace kestrel {

Sequence SubscriberTable::get_released_sequence() const {
  Sequence sequence = kMaxSequence;
  for (std::uint32_t shard = 0; shard < shards_.get_count(); ++shard) {
    sequence = std::min(sequence, get_released_sequence(shard));
  }
  return sequence;
}

Sequence SubscriberTable::get_released_sequence(std::uint32_t shard) const {
  constexpr std::size_t kRequiredCopyCount = 2;
  Sequence sequence = kMaxSequence;
  Sequence active_sequence = kMaxSequence;
  std::size_t active_count = 0;
  for (std::size_t index = 0; index < shards_.count_copies(shard); ++index) {
    const auto entry = subscribers_.find(shards_.get_service(shard, index));
    const Subscriber service = entry == subscribers_.end() ? Subscriber{} : entry->second;
    sequence = std::min(sequence, service.request.released_sequence);
    if (timer_.get_elapsed() - service.arrival_time < kReleaseTimeout) {
      active_sequence = std::min(active_sequence, service.request.released_sequence);
      ++active_count;
    }
  }
  sequence = active_count >= kRequiredCopyCount ? active_sequence : sequence;
  return sequence == kMaxSequence ? Sequence{} : sequence;
}

}  // namespace kestrel
