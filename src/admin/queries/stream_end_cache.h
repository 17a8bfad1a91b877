#pragma once

#include <algorithm>
#include <mutex>

#include "core/ids.h"
#include "core/time.h"

namespace kestrel::admin {

/// Lets any number of idle followers of the trade export share one poll of the sequencer.
/// Thread-safe.
class StreamEndCache {
 public:
  /// Returns whether the caller should ask the sequencer for events above `after`, and then call
  /// set_last_sequence.
  [[nodiscard]] bool should_poll(Sequence after, MonotonicTime now) {
    constexpr Duration kPollInterval = 10ms;
    const std::scoped_lock lock{mutex_};
    if (last_sequence_ <= after && now < poll_time_) {
      return false;
    }
    poll_time_ = now + kPollInterval;
    return true;
  }

  void set_last_sequence(Sequence sequence) {
    const std::scoped_lock lock{mutex_};
    last_sequence_ = sequence;
  }

 private:
  std::mutex mutex_;
  Sequence last_sequence_{};
  MonotonicTime poll_time_;
};

}  // namespace kestrel::admin
