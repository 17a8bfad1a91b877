#pragma once

#include <algorithm>
#include <array>
#include <optional>

#include "replication/backup_sender.h"
#include "replication/blockage_detector.h"
#include "replication/entry_writer.h"
#include "replication/handover_timer.h"
#include "replication/responder_selector.h"
#include "replication/slow_leader_detector.h"

namespace kestrel::replication {

/// A refused proposal is sent again, which wastes the leader's link when that is already the limit.
/// So the channels' windows, not this, normally bound the backlog.
[[nodiscard]] inline std::size_t get_max_unapplied_bytes(const ClusterConfig& config) {
  return std::clamp<std::size_t>(32 * config.channel.window_bytes, kWindowBytes, 64 << 20);
}

enum class ProposalKind : std::uint8_t {
  kBulk,     // Orders and trades. They wait while the disks are behind.
  kControl,  // It may use the rest of the rings.
  kUrgent,   // Likewise, and the leader is blocked while it is overdue.
};

/// The leader's work in one view: appends proposals, sends and commits them.
class Leader {
 public:
  Leader(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view);

  /// Returns false if the unapplied log is at its limit, the disk is behind or a handover is in
  /// progress.
  [[nodiscard]] bool propose(CommandTag tag, Bytes header, Bytes body, ProposalKind kind);
  void propose_rule_version(RuleVersion version) { writer_.propose_rule_version(version); }
  void on_ack(std::uint8_t peer_index, const Ack& ack, Bytes gaps);
  void on_peer_stopped(std::uint8_t peer_index) {
    senders_[get_backup_number(peer_index)].on_peer_stopped();
  }
  void on_stall_report(std::uint8_t peer_index, const StallReport& report) {
    senders_[get_backup_number(peer_index)].on_stall_report(report);
  }
  /// Sends new entries, first to the responder. Returns false if a link was not ready.
  [[nodiscard]] bool send_entries();
  /// Follows an ack or a sync.
  void update_commit_index();
  void request_heartbeat() { std::ranges::for_each(senders_, &BackupSender::request_heartbeat); }
  /// Runs the timers. `apply_stall_time` is how long the application has paused.
  void poll(Duration apply_stall_time, bool is_application_backlogged);

  /// Returns when poll is next needed, in active time.
  [[nodiscard]] Duration get_deadline() const {
    return std::min(senders_[0].get_deadline(), senders_[1].get_deadline());
  }
  /// Returns the send time of the newest heartbeat that a voter has answered.
  [[nodiscard]] LogTime get_confirmed_time() const {
    return std::max(senders_[0].get_confirmed_time(), senders_[1].get_confirmed_time());
  }
  [[nodiscard]] LogDemand get_demand() const;
  /// Returns whether both backups keep up, so that one of them is not the responder.
  [[nodiscard]] bool has_standby() const { return has_standby_; }
  /// Returns whether this replica's disk has stopped commits for so long that a peer should lead,
  /// and the backups' disks have not.
  [[nodiscard]] bool is_disk_stalled(Duration apply_stall_time) const;
  /// Returns for how long the disks have kept proposals of `kind` out of the log.
  [[nodiscard]] Duration get_refusal_time(ProposalKind kind) const {
    const bool is_refused = kind == ProposalKind::kBulk && is_backlogged_;
    return std::max(writer_.get_stall_time(),
                    is_refused ? group_.active_time - no_backlog_time_ : Duration{});
  }
  [[nodiscard]] bool can_both_backups_lead() const {
    return are_backups_serving() && can_backups_sync_a_view() &&
           senders_[0].get_readiness().can_lead && senders_[1].get_readiness().can_lead;
  }
  [[nodiscard]] bool is_blocked() const { return blockage_.is_blocked(); }

 private:
  [[nodiscard]] std::size_t get_backup_number(std::uint8_t peer_index) const {
    return peer_index == group_.peer_indexes[0] ? 0 : 1;
  }
  [[nodiscard]] bool is_handing_over() const { return handover_.is_active() || yield_end_time_; }
  [[nodiscard]] Duration get_min_round_trip_time() const {
    return std::min(senders_[0].get_round_trip_time(), senders_[1].get_round_trip_time());
  }
  [[nodiscard]] bool can_sync_a_view(const BackupSender& sender) const;
  [[nodiscard]] bool can_backups_sync_a_view() const {
    return can_sync_a_view(senders_[0]) && can_sync_a_view(senders_[1]);
  }
  [[nodiscard]] bool are_backups_serving() const;
  [[nodiscard]] bool are_acks_missing() const;
  void offer_handover(std::uint8_t peer_index, const Ack& ack);
  [[nodiscard]] std::optional<std::uint8_t> find_faster_peer() const;
  void check_own_speed();
  void check_down_peer();
  void check_backlog(bool is_application_backlogged);
  [[nodiscard]] std::uint8_t select_responder();

  GroupContext& group_;
  ReplicatedLog& log_;
  const Applier& applier_;
  std::size_t max_unapplied_bytes_ = get_max_unapplied_bytes(group_.node.config);
  EntryWriter writer_;
  std::array<BackupSender, 2> senders_;  // In the order of GroupContext::peer_indexes.
  HandoverTimer handover_{group_.config.leader_timeout};
  SlowLeaderDetector slowness_{group_.active_time};
  BlockageDetector blockage_{group_.now.monotonic.time_since_epoch(), group_.config.leader_timeout};
  std::optional<Duration> yield_end_time_;  // Set while a slow leader offers its role.
  std::optional<std::uint8_t> offered_peer_index_;
  ResponderSelector responder_selector_;
  std::optional<std::size_t> responding_backup_;
  bool has_standby_ = false;
  bool is_backlogged_ = false;                         // Bulk proposals are refused.
  Duration no_backlog_time_ = group_.active_time;      // When it last was not.
  Duration no_own_backlog_time_ = group_.active_time;  // Likewise, for this replica's log alone.
  Duration unstarved_time_ = group_.active_time;       // When it last had no faster peer.
  Duration unstarved_backup_time_{};                   // When a backup last had enough CPU time.
  Duration backups_starved_end_time_{};                // Until then, this replica responds.
  Duration start_time_ = group_.active_time;
  Duration last_commit_time_{};
  Duration backups_unfit_time_{};  // When the backups could last not continue without this replica.
  /// When either backup's ack last followed the previous one without a loss.
  Duration last_ack_time_ = group_.active_time;
};

}  // namespace kestrel::replication
