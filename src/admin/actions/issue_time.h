#pragma once

#include <future>
#include <optional>
#include <string>

#include "admin/cluster_access.h"

// An action's issue time orders it among the other actions on its setting; see ActionTimes.

namespace kestrel::admin {

/// A reading of the action clock is late by up to its round trip, so a slower one is repeated, up
/// to kMaxIssueTimeQueryCount in all. The console has the same values.
inline constexpr Duration kMaxIssueTimeRoundTrip = 250ms;
inline constexpr int kMaxIssueTimeQueryCount = 3;

/// Converts a past instant of this host's monotonic clock to the sequencer's action clock. The
/// result is never earlier than that instant, so no action that had completed then supersedes it.
class IssueTimeQuery {
 public:
  IssueTimeQuery(ClusterAccess& cluster, MonotonicTime issue_instant, Duration timeout);

  /// Returns std::nullopt while the sequencer's reply is outstanding.
  [[nodiscard]] std::optional<ApiResult<WallTime>> poll_result();

 private:
  void send_request();

  ClusterAccess& cluster_;
  MonotonicTime issue_instant_;
  MonotonicTime deadline_;
  MonotonicTime send_time_;
  int reply_count_ = 0;
  std::future<std::optional<WallTime>> reply_;
};

/// Returns the value of the parameter `issue_time`.
[[nodiscard]] std::string format_issue_time(std::uint8_t generation, WallTime time);
/// A time of another `generation` precedes every action of this one.
[[nodiscard]] ApiResult<WallTime> parse_issue_time(std::string_view text, std::uint8_t generation);

}  // namespace kestrel::admin
