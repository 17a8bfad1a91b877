#pragma once

#include <cstdint>
#include <map>
#include <tuple>
#include <vector>

#include "migrate/v1/stream_event.h"

namespace kestrel::v1 {

/// The reference events since genesis, without those that a later event has replaced.
class ReferenceLog {
 public:
  void append_event(const StreamEvent& event);

  /// Returns the first `max_count` events above `after`, in ascending order.
  [[nodiscard]] std::vector<StreamEvent> read_events(Sequence after, std::size_t max_count) const;

 private:
  using Key = std::tuple<EventType, Username, std::uint16_t>;  // What an event sets.

  static Key get_key(const StreamEvent& event);

  std::map<Sequence, StreamEvent> events_;
  std::map<Key, Sequence> sequences_;
};

}  // namespace kestrel::v1
