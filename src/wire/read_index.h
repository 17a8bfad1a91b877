#pragma once

#include <cstdint>

#include "core/time.h"

namespace kestrel {

/// The state of a replica that believes that it leads. Another one may have replaced it already.
struct LeaderProgress {
  std::uint64_t view = 0;
  std::uint64_t last_index = 0;  // 0 if the replica does not lead.
  LogTime time;
  LogTime confirmed_time;  // The send time of the newest heartbeat that a backup has answered.
};

/// Finds a log index that covers every entry that was committed before a read began. It needs no
/// lease: a backup that answers a later heartbeat had voted for no other leader at that time.
class ReadIndex {
 public:
  /// `progress` must have been sampled after the read began.
  void add_progress(const LeaderProgress& progress) {
    if (is_confirmed_ || progress.last_index == 0) {
      return;
    }
    if (first_.last_index == 0 || progress.view > first_.view) {
      first_ = progress;
    }
    is_confirmed_ = progress.view == first_.view && progress.confirmed_time > first_.time;
  }

  [[nodiscard]] bool is_confirmed() const { return is_confirmed_; }
  /// Returns whether a replica that has applied `applied_index` may answer the read.
  [[nodiscard]] bool is_reached(std::uint64_t applied_index) const {
    return is_confirmed_ && applied_index >= first_.last_index;
  }

 private:
  LeaderProgress first_;  // Of the newest view.
  bool is_confirmed_ = false;
};

}  // namespace kestrel
