#pragma once

#include <iterator>
#include <map>

#include "wire/stream_messages.h"

namespace kestrel {

/// The changes of one account's epoch in a contiguous part of its chain, read in either direction.
class EpochHistory {
 public:
  void add_event(const StreamEvent& event) {
    if (event.type == EventType::kEpochGranted || event.type == EventType::kAccountKilled) {
      epochs_[event.sequence] = event.get_body<EpochChange>().epoch;
    }
  }

  /// Adds the end of a generation's chain, for a part that is read backwards from `last_sequence`.
  void add_chain_end(Sequence last_sequence, Epoch last_epoch) {
    epochs_[last_sequence + 1] = Epoch{to_underlying(last_epoch) + 1};  // As if a change followed.
  }

  /// Returns the epoch at `sequence`, or Epoch{} if no change of its generation was added.
  [[nodiscard]] Epoch find_epoch(Sequence sequence) const {
    const SequenceRange generation = get_generation_range(get_generation(sequence));
    const auto next = epochs_.upper_bound(sequence);
    if (next != epochs_.end() && next->first <= generation.last) {
      return Epoch{to_underlying(next->second) - 1};  // Each change adds 1.
    }
    return next != epochs_.begin() && std::prev(next)->first > generation.after
               ? std::prev(next)->second
               : Epoch{};
  }

 private:
  std::map<Sequence, Epoch> epochs_;
};

}  // namespace kestrel
