#pragma once

#include <algorithm>
#include <boost/circular_buffer.hpp>
#include <boost/container_hash/hash.hpp>
#include <optional>
#include <utility>
#include <vector>

#include "core/ids.h"
#include "core/time.h"
#include "wire/soup.h"

// What a SessionServer remembers in order to decide later logins.

namespace kestrel::gateway {

/// The stream was applied through `sequence` at `time`.
struct AppliedPosition {
  MonotonicTime time;
  Sequence sequence{};
};

/// The newest samples of a gateway's stream position.
class AppliedPositions {
 public:
  void add_sample(AppliedPosition sample) { samples_.push_back(sample); }

  /// Returns a sequence that had been applied at `time`; 0 if no sample is that old.
  [[nodiscard]] Sequence find_sequence(MonotonicTime time) const {
    const auto next = std::ranges::upper_bound(samples_, time, {}, &AppliedPosition::time);
    return next == samples_.begin() ? Sequence{} : std::prev(next)->sequence;
  }

  /// Returns the start of the oldest pause of this process that ended after `min_end_time`. The
  /// time before the first sample counts as a pause, because the listener is already open.
  [[nodiscard]] std::optional<MonotonicTime> find_pause_start(MonotonicTime min_end_time,
                                                              MonotonicTime now) const {
    std::optional<MonotonicTime> start_time;
    MonotonicTime end_time = now;
    for (auto sample = samples_.rbegin(); sample != samples_.rend() && end_time > min_end_time;
         ++sample) {
      start_time = end_time - sample->time > kMaxSampleInterval ? sample->time : start_time;
      end_time = sample->time;
    }
    return end_time > min_end_time && !samples_.full() ? MonotonicTime::min() : start_time;
  }

 private:
  static constexpr Duration kMaxSampleInterval = 100ms;  // Twice that of an idle gateway.

  boost::circular_buffer<AppliedPosition> samples_{256};
};

/// Detects forward steps of the wall clock. A slew changes the monotonic clock equally.
class ClockSteps {
 public:
  static constexpr Duration kMinStep = 5ms;  // A smaller step is not detected.

  void add_reading(const ClockReading& now) {
    const Duration offset = now.wall.time_since_epoch() - now.monotonic.time_since_epoch();
    if (offset_ && offset - *offset_ >= kMinStep) {
      last_step_time_ = now.monotonic;
    }
    offset_ = offset;
  }

  /// Returns the time of the first reading after the newest step, or MonotonicTime::min().
  [[nodiscard]] MonotonicTime get_last_step_time() const { return last_step_time_; }

 private:
  std::optional<Duration> offset_;
  MonotonicTime last_step_time_ = MonotonicTime::min();
};

/// Recently rejected pairs of username and password. A pair replaces the one with the same hash.
class FailedLogins {
 public:
  void add_request(const soup::LoginRequest& request) {
    entries_[get_index(request)].emplace(request.username, request.password);
  }
  [[nodiscard]] bool has_request(const soup::LoginRequest& request) const {
    return entries_[get_index(request)] == Entry{request.username, request.password};
  }

 private:
  using Entry = std::pair<Username, Password>;

  [[nodiscard]] std::size_t get_index(const soup::LoginRequest& request) const {
    return boost::hash<Entry>{}({request.username, request.password}) % entries_.size();
  }

  std::vector<std::optional<Entry>> entries_{16'381};
};

}  // namespace kestrel::gateway
