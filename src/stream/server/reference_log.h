#pragma once

#include <cstdint>
#include <map>
#include <vector>

#include "stream/reference_data.h"

namespace kestrel {

/// The reference events since genesis, without those that a later event has replaced.
class ReferenceLog {
 public:
  void append_event(const StreamEvent& event);

  /// Returns the first `max_count` events above `after`, in ascending order.
  [[nodiscard]] std::vector<StreamEvent> read_events(Sequence after, std::size_t max_count) const;

 private:
  std::map<Sequence, StreamEvent> events_;
  std::map<ReferenceKey, Sequence> sequences_;
};

}  // namespace kestrel
