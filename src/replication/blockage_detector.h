#pragma once

#include <algorithm>
#include <cstdint>
#include <deque>

#include "replication/index_follower.h"

namespace kestrel::replication {

/// Decides that a leader is blocked: a control would not take effect in time, or has not. The
/// sequencer then stops the trading that such a control could have been meant to stop. Its clock
/// includes the leader's own stalls, because they delay a control too.
class BlockageDetector {
 public:
  struct Progress {
    std::uint64_t last_index = 0;
    std::uint64_t commit_index = 0;
    std::uint64_t finished_index = 0;  // A control can share its entry with a long command.
    Duration stall_time{};  // For which the log has refused appends, or the application has paused.
  };

  /// A link that elections tolerate is not a blockage.
  BlockageDetector(Duration now, Duration leader_timeout)
      : max_delay_{std::max(kMaxDelay, leader_timeout)},
        max_urgent_delay_{std::max(kMaxUrgentDelay, leader_timeout)},
        commits_{now} {}

  /// A control is the entry `index`, or will be sent once that is applied.
  void add_urgent_entry(std::uint64_t index, Duration now) {
    urgent_entries_.push_back({index, now});
  }

  void poll(Duration now, const Progress& progress) {
    commits_.poll(now, progress.last_index, progress.commit_index, max_delay_);
    while (!urgent_entries_.empty() && urgent_entries_.front().index <= progress.finished_index) {
      urgent_entries_.pop_front();
    }
    if (now - commits_.on_time >= max_delay_ ||
        (!urgent_entries_.empty() && now - urgent_entries_.front().time >= max_urgent_delay_)) {
      end_time_ = std::max(end_time_, now + kSubmissionTime);
    }
    // A slow disk frees one slot at a time, which is no reason to resume.
    if (progress.stall_time >= max_delay_) {
      end_time_ = now + 2 * max_delay_;
    }
    is_blocked_ = now < end_time_;
  }

  [[nodiscard]] bool is_blocked() const { return is_blocked_; }

 private:
  /// Leaves the rest of a second for the gateways to learn of it.
  static constexpr Duration kMaxDelay = 500ms;
  /// Also for the upload of an import, behind which a control may have waited in its channel.
  static constexpr Duration kMaxUrgentDelay = 300ms;
  /// For a control that has waited for a reading of the clock, or for a query.
  static constexpr Duration kSubmissionTime = 500ms;

  struct UrgentEntry {
    std::uint64_t index = 0;
    Duration time{};
  };

  Duration max_delay_;
  Duration max_urgent_delay_;
  IndexFollower commits_;
  std::deque<UrgentEntry> urgent_entries_;  // At most one for each unapplied entry.
  Duration end_time_{};
  bool is_blocked_ = false;
};

}  // namespace kestrel::replication
