#pragma once

#include <cstdint>
#include <deque>
#include <optional>

#include "core/node_id.h"
#include "replication/log_entry.h"

namespace kestrel {

/// The ActionTimeRequests that a leader has proposed in its view. A reading depends only on the
/// time of its entry, so the leader can answer a committed one that waits behind a long command.
/// The control that follows the reading then reaches the log without that delay.
class PendingClockReadings {
 public:
  struct Reading {
    NodeId peer;
    std::uint64_t tag = 0;
    std::uint64_t entry_index = 0;
    LogTime entry_time;
  };

  /// `messages` are those of the admin node `peer` in the log entry at `cursor`.
  void add_requests(NodeId peer, Bytes messages, const LogCursor& cursor);
  /// Drops the readings through `finished_index`, which the application has answered. Then removes
  /// and returns the oldest one through `commit_index`.
  [[nodiscard]] std::optional<Reading> take_unapplied_reading(std::uint64_t finished_index,
                                                              std::uint64_t commit_index);

 private:
  std::deque<Reading> readings_;  // Bounded by the uncommitted part of the log.
};

}  // namespace kestrel
