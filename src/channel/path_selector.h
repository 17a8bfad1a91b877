#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <optional>

#include "channel/segment_router.h"

namespace kestrel {

/// How long a sender waits for progress before it probes, unless the round trip is longer. Earlier
/// probes from every peer, each on every path, would keep a slow group overloaded. So a long
/// round trip allows only one such early probe in each heartbeat interval, in case it has ended.
inline constexpr Duration kProbeInterval = 8ms;
/// A peer that makes no progress for this long counts as unavailable.
inline constexpr Duration kChannelStallTimeout = 1s;

/// Returns the next multiple of `interval`, so that all of an idle node's channels wake it once.
[[nodiscard]] inline MonotonicTime get_next_tick(MonotonicTime now, Duration interval) {
  return now + interval - now.time_since_epoch() % interval;
}

/// Decides when a sender probes, and keeps the shortest path that answers. This is also how it
/// finds a group's leader, to which the backups relay.
class PathSelector {
 public:
  PathSelector(const NodeContext& context, SegmentRouter& router, NodeId peer);
  PathSelector(const PathSelector&) = delete;
  PathSelector& operator=(const PathSelector&) = delete;
  ~PathSelector() { report_faulty_link(std::nullopt); }

  [[nodiscard]] const Path& get_path() const { return path_; }
  [[nodiscard]] MonotonicTime get_probe_deadline() const {
    return std::min({retry_deadline_, early_deadline_, heartbeat_deadline_});
  }
  [[nodiscard]] std::uint64_t get_probe_number() const { return probe_number_; }
  [[nodiscard]] bool is_peer_answering() const { return stalled_duration_ < kChannelStallTimeout; }

  /// Numbers and sends `probe`: on every path, unless the direct one has answered the last probe
  /// and this one is not early.
  void send_probe(Probe probe, MonotonicTime now);
  /// Probes at once, and until the peer has answered.
  void request_probe();

  /// Probes are repeated until on_progress.
  void expect_progress(MonotonicTime now) {
    retry_deadline_ = std::min(retry_deadline_, now + retry_interval_);
    early_deadline_ = std::min(early_deadline_, get_early_deadline(now));
  }
  /// The peer has confirmed more messages, or all of them if `is_complete`.
  void on_progress(bool is_complete, MonotonicTime now);

  /// Returns false, and does nothing, if `ack` is from a replaced leader.
  [[nodiscard]] bool on_ack(const Path& path, const Ack& ack, MonotonicTime now);

 private:
  static constexpr std::size_t kTimedProbeCount = 16;

  [[nodiscard]] MonotonicTime get_early_deadline(MonotonicTime now) const {
    return retry_interval_ > 2 * kProbeInterval ? std::max(now + kProbeInterval, next_early_time_)
                                                : MonotonicTime::max();
  }
  void measure_round_trip(std::uint64_t number, MonotonicTime now);
  void report_faulty_link(std::optional<NodeId> peer);

  SegmentRouter& router_;
  Metrics& metrics_;
  Duration heartbeat_interval_;
  Path path_;
  std::uint64_t view_ = 0;
  std::uint64_t probe_number_ = 0;
  std::uint64_t answered_number_ = 0;
  std::uint64_t required_number_ = 1;  // Answers to earlier probes do not satisfy request_probe.
  bool is_answered_ = false;           // Since the newest probe.
  Duration
      stalled_duration_{};  // Counts probe intervals, so a pause of this node adds one at most.
  std::array<MonotonicTime, kTimedProbeCount> probe_times_{};  // By probe number, modulo the size.
  Duration retry_interval_ = kProbeInterval;
  MonotonicTime retry_deadline_ = MonotonicTime::max();
  MonotonicTime early_deadline_ = MonotonicTime::max();
  MonotonicTime next_early_time_;
  MonotonicTime heartbeat_deadline_;
  std::optional<NodeId> faulty_peer_;
};

}  // namespace kestrel
