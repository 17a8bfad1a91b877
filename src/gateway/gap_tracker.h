#pragma once

#include <boost/circular_buffer.hpp>
#include <optional>
#include <utility>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel::gateway {

/// Records when the gateway learned of each event that it has yet to apply. Under steady loss gaps
/// overlap, so a request waits only for those that were known when it arrived.
class GapTracker {
 public:
  struct StreamStatus {
    Sequence applied_sequence{};
    Sequence known_sequence{};
    bool is_live = false;  // Otherwise events may exist beyond `known_sequence`.
  };

  /// Returns the time since which some event has been, or may have been, missing.
  [[nodiscard]] std::optional<MonotonicTime> update_status(StreamStatus status, MonotonicTime now) {
    const bool was_live = std::exchange(is_live_, status.is_live);
    if (!was_live) [[unlikely]] {
      gaps_.erase_end(gaps_.size() - 1);  // After silence, every request waits for every event.
      gaps_.back().last_sequence = status.known_sequence;
    } else if (!is_live_ || status.known_sequence > status.applied_sequence) [[unlikely]] {
      record_gap({status.known_sequence, now});
    }
    while (is_live_ && !gaps_.empty() && gaps_.front().last_sequence <= status.applied_sequence) {
      gaps_.pop_front();
    }
    return gaps_.empty() ? std::nullopt : std::optional{gaps_.front().start_time};
  }

 private:
  static constexpr std::size_t kCapacity = 4096;

  struct Gap {
    Sequence last_sequence{};
    MonotonicTime start_time;
  };

  void record_gap(Gap gap) {
    if (gaps_.full()) {
      gaps_.back().last_sequence = gap.last_sequence;  // The earlier time only prolongs holds.
    } else if (gaps_.empty() || gap.last_sequence > gaps_.back().last_sequence) {
      gaps_.push_back(gap);
    }
  }

  boost::circular_buffer<Gap> gaps_{kCapacity};  // Not empty unless `is_live_`.
  bool is_live_ = true;
};

}  // namespace kestrel::gateway
