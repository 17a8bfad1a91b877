#pragma once

#include <algorithm>
#include <cstdint>

#include "replication/index_follower.h"
#include "replication/messages.h"

namespace kestrel::replication {

/// Decides that a leader's own link or disk has been the group's limit for a second. Each is
/// compared with the backups', so load that slows all replicas alike causes no handover.
class SlowLeaderDetector {
 public:
  struct Progress {
    std::uint64_t last_index = 0;
    std::uint64_t delivered_index = 0;  // The faster backup has received the log this far.
    std::uint64_t synced_index = 0;
    std::uint64_t backups_synced_index = 0;  // Of the slower backup.
    bool can_backups_sync_a_view = true;     // Before a candidate gives up.
    bool is_any_backup_disk_fast = true;     // By the same measure.
    std::uint64_t appended_bytes = 0;
    LinkSample backup_link;
  };

  explicit SlowLeaderDetector(Duration now) : link_{now}, disk_{now}, backup_sync_time_{now} {}

  void poll(Duration now, const Progress& progress) {
    const Duration link_tolerance =
        kLinkTolerance + kRoundTripCount * progress.backup_link.round_trip;
    link_.poll(now, progress.last_index, progress.delivered_index, link_tolerance);
    disk_.poll(now, progress.backups_synced_index, progress.synced_index, kDiskTolerance);
    // An election waits for the backups' disks, while no order waits for the leader's.
    // After a stall that all share, the backlogs drain at different speeds for about as long again.
    if (progress.can_backups_sync_a_view) {
      backup_sync_time_ = now;
    } else {
      grace_end_time_ =
          std::max(grace_end_time_, now + std::min(now - backup_sync_time_, kMaxGraceTime));
    }
    disk_.on_time = now <= grace_end_time_ ? now : disk_.on_time;
    if (now - disk_.on_time < kSlowTime) {
      probe_index_ = 0;
    } else if (probe_index_ == 0) {
      probe_index_ = progress.last_index + 1;
    }
    is_disk_slow_ = probe_index_ != 0 && progress.backups_synced_index >= probe_index_;
    // A backup whose ring is full appends nothing, however fast the link is.
    link_.on_time = progress.is_any_backup_disk_fast ? link_.on_time : now;
    if (link_.on_time == now) {
      on_time_bytes_ = progress.appended_bytes;
    }
    // An idle link of the same speed would also have a short round trip.
    const double train_count =
        static_cast<double>(progress.appended_bytes - on_time_bytes_) / kPingTrainBytes;
    is_backup_link_faster_ =
        progress.backup_link.round_trip > Duration{} &&
        kSpeedFactor * train_count * progress.backup_link.train_time <= now - link_.on_time;
  }

  /// Returns whether the backups should measure their link.
  [[nodiscard]] bool is_link_suspect(Duration now) const {
    return now - link_.on_time >= kSuspicionTime;
  }

  /// Returns the slow part, or null.
  [[nodiscard]] const char* find_slow_part(Duration now) const {
    if (is_backup_link_faster_ && now - link_.on_time >= kSlowTime) {
      return "link";
    }
    return is_disk_slow_ ? "disk" : nullptr;
  }

  /// Returns the entry that the backups should sync at once, or 0. Their reported sync times show a
  /// stall only late, and an election would wait for it. So a slow disk counts only once both have
  /// synced an entry that was appended after it proved slow.
  [[nodiscard]] std::uint64_t get_probe_index() const { return probe_index_; }

 private:
  static constexpr Duration kLinkTolerance = 20ms;
  static constexpr int kRoundTripCount = 4;
  static constexpr int kSpeedFactor = 4;  // A leader sends each entry twice.
  static constexpr Duration kDiskTolerance = 150ms;
  static constexpr Duration kSuspicionTime = 100ms;
  static constexpr Duration kSlowTime = 1s;
  static constexpr Duration kMaxGraceTime = 30s;

  IndexFollower link_;
  IndexFollower disk_;
  Duration backup_sync_time_;  // When the backups could last sync a view.
  Duration grace_end_time_{};
  std::uint64_t on_time_bytes_ = 0;
  std::uint64_t probe_index_ = 0;
  bool is_disk_slow_ = false;
  bool is_backup_link_faster_ = false;
};

}  // namespace kestrel::replication
