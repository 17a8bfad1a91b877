#pragma once

#include <algorithm>
#include <cstdint>

#include "core/time.h"
#include "gateway/scheduling/hold_queue.h"

namespace kestrel::gateway {

/// The number of unanswered requests that each session may have at one engine. A session that
/// floods thus queues in its own connection, and adds at most one window to the wait of others.
///
/// The window allows one request a microsecond over the round trip. Queueing behind this gateway's
/// own requests is deducted at the same rate, so that a flood does not widen it.
class RequestWindow {
 public:
  static constexpr std::uint32_t kMinSize = 128;
  static constexpr std::uint32_t kMaxSize = 4096;
  /// After this time without an answer, an engine delays no session's other requests any longer.
  static constexpr Duration kStallTimeout = 20ms;

  /// `pending_count` includes the request.
  void on_request_sent(std::size_t pending_count, MonotonicTime now) {
    if (sample_distance_ == 0) {
      sample_distance_ = pending_count;
      sample_start_time_ = now + static_cast<std::int64_t>(pending_count) * 1us;
      progress_time_ = pending_count == 1 ? now : progress_time_;
    }
  }

  void on_request_answered(MonotonicTime now) {
    progress_time_ = now;
    if (sample_distance_ == 1) {
      const auto sample = std::clamp<std::int64_t>((now - sample_start_time_) / 1us, 0, kMaxSize);
      smoothed_size_ += (sample - smoothed_size_) / 8;
    }
    sample_distance_ -= sample_distance_ > 0 ? 1 : 0;
  }

  /// Returns whether a session with `pending_count` requests at the engine has to wait for answers.
  [[nodiscard]] bool is_exceeded(std::uint32_t pending_count, MonotonicTime now) const {
    return pending_count > std::max<std::int64_t>(smoothed_size_, kMinSize) &&
           now - progress_time_ < kStallTimeout;
  }

  /// Returns whether a session has to wait for its held requests. An account at its limit can send
  /// faster than its releases return. Holds that do not advance must not delay its cancels.
  /// A pause also stops the session's other accounts, so the window is larger while one is active.
  [[nodiscard]] static bool is_hold_window_exceeded(const PendingCounts& counts,
                                                    const HoldTotals& totals, MonotonicTime now) {
    if (counts.held_count <= kMaxHeldCount) [[likely]] {
      return false;
    }
    const bool has_shared_window = now < counts.bystander_time + kBystanderTimeout &&
                                   counts.held_count <= kMaxSharedHeldCount &&
                                   totals.request_count <= kMaxSharedTotalCount;
    return !has_shared_window && now - counts.hold_progress_time < kStallTimeout;
  }

 private:
  static constexpr std::uint32_t kMaxHeldCount = 1024;
  // Both stay far below the limits at which a queue refuses requests.
  static constexpr std::uint32_t kMaxSharedHeldCount = kMaxHeldRequestsPerAccount / 4;
  static constexpr std::size_t kMaxSharedTotalCount = kMaxHeldRequests / 4;
  static constexpr Duration kBystanderTimeout = 1s;

  std::size_t sample_distance_ = 0;  // The answers through that of the timed request.
  MonotonicTime sample_start_time_;
  MonotonicTime progress_time_;
  std::int64_t smoothed_size_ = 0;
};

}  // namespace kestrel::gateway
