#pragma once

#include <future>
#include <optional>
#include <string>

#include "admin/cluster_access.h"

// An action's issue time orders it among the other actions on its setting; see ActionTimes.

namespace kestrel::admin {

/// The value of the parameter `issue_time`. The fields are as in OrderedAdminRequest.
struct IssueTime {
  std::uint64_t generation = 0;
  LogTime time;
  std::uint32_t uncertainty_ms = 0;
};

/// Bounds an issue time by readings of the action clock, each of which is late by up to its round
/// trip. IssueTime::time is at most kMaxError late, so the action undoes no later one. With its
/// uncertainty it is never early, so no earlier one undoes it. The console has the same algorithm.
class IssueTimeEstimate {
 public:
  static constexpr Duration kMaxError = 250ms;
  static constexpr int kMaxReadingCount = 3;

  /// The action's age is already subtracted from `reading`. `corrected_duration` is the part of
  /// `round_trip` that its uncertainty covers. Returns std::nullopt if another reading is due.
  [[nodiscard]] std::optional<IssueTime> add_reading(IssueTime reading, Duration round_trip,
                                                     Duration corrected_duration = {});

 private:
  std::uint64_t generation_ = UINT64_MAX;  // The action precedes every later one.
  LogTime earliest_time_;
  LogTime latest_time_ = LogTime::max();
  int reading_count_ = 0;
};

/// Converts a past instant of this host's monotonic clock to the sequencer's action clock.
class IssueTimeQuery {
 public:
  IssueTimeQuery(ClusterAccess& cluster, MonotonicTime issue_instant, Duration timeout);

  /// Returns std::nullopt while the sequencer's reply is outstanding.
  [[nodiscard]] std::optional<ApiResult<IssueTime>> poll_result();

 private:
  void send_request();

  ClusterAccess& cluster_;
  MonotonicTime issue_instant_;
  MonotonicTime deadline_;
  MonotonicTime send_time_;
  IssueTimeEstimate estimate_;
  std::future<std::optional<LogTime>> reply_;
};

[[nodiscard]] std::string format_issue_time(IssueTime issue_time);
[[nodiscard]] ApiResult<IssueTime> parse_issue_time(const std::string& text);

}  // namespace kestrel::admin
