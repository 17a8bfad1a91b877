#pragma once

#include <algorithm>
#include <boost/align/aligned_allocator.hpp>
#include <cstddef>
#include <functional>
#include <span>
#include <vector>

#include "core/prefetch.h"
#include "wire/stream_event.h"

namespace kestrel {

using EventSpan = std::span<const StreamEvent>;

/// Returns the suffix of the ascending `events` whose sequences are above `after`.
[[nodiscard]] EventSpan get_events_after(EventSpan events, Sequence after);

/// The newest `capacity` events, in ascending order. Sequences need not be consecutive.
class EventRing {
 public:
  explicit EventRing(std::size_t capacity);

  void append_events(EventSpan events);
  void clear();
  /// Takes the page faults of an empty ring now, instead of during its first appends.
  void prefault_memory();

  /// Returns the event `sequence` and those that follow it in memory, or an empty span. Takes
  /// constant time if the sequences are consecutive, and logarithmic time otherwise.
  [[nodiscard]] EventSpan find_events(Sequence sequence) const;
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }

 private:
  void advance_oldest_index(std::size_t count) {
    oldest_index_ = oldest_index_ + count == capacity_ ? 0 : oldest_index_ + count;
  }

  std::size_t capacity_;
  std::size_t oldest_index_ = 0;
  /// An event is one cache line.
  std::vector<StreamEvent, boost::alignment::aligned_allocator<StreamEvent, sizeof(StreamEvent)>>
      events_;
};

}  // namespace kestrel
