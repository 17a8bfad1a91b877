#pragma once

#include <cstddef>
#include <span>
#include <vector>

#include "wire/stream_event.h"

namespace kestrel {

using EventSpan = std::span<const StreamEvent>;

/// The newest `capacity` events, in ascending order. Sequences need not be consecutive.
class EventRing {
 public:
  explicit EventRing(std::size_t capacity);

  void append_event(const StreamEvent& event) {
    if (events_.size() < capacity_) [[unlikely]] {
      events_.push_back(event);
      return;
    }
    events_[oldest_index_] = event;
    oldest_index_ = wrap_index(oldest_index_ + 1);
  }
  void append_events(EventSpan events);
  void clear();

  /// Returns the event `sequence` and those that follow it in memory, or an empty span. Takes
  /// constant time if the sequences are consecutive, and a binary search otherwise.
  [[nodiscard]] EventSpan find_events(Sequence sequence) const;

 private:
  [[nodiscard]] std::size_t wrap_index(std::size_t index) const {
    return index < capacity_ ? index : index - capacity_;
  }
  [[nodiscard]] Sequence get_sequence(std::size_t offset) const {
    return events_[wrap_index(oldest_index_ + offset)].sequence;
  }

  std::size_t capacity_;
  std::size_t oldest_index_ = 0;
  std::vector<StreamEvent> events_;
};

}  // namespace kestrel
