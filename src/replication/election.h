#pragma once

#include <array>
#include <optional>

#include "replication/host_stall_detector.h"
#include "replication/leader_timeout.h"
#include "replication/replicated_log.h"
#include "replication/restart_rule.h"

namespace kestrel::replication {

/// Decides this replica's view and role, and when it is a voter again after losing data. Replicas
/// exchange Status messages only while one of them has no leader, is not a voter or is down.
class Election {
 public:
  Election(GroupContext& group, DurableState& state, const ReplicatedLog& log)
      : group_{group}, state_{state}, log_{log}, timeout_{group.config.leader_timeout} {}

  void on_status(std::uint8_t peer_index, const Status& status);
  /// These return whether the message belongs to the current view and role.
  [[nodiscard]] bool on_leader_message(std::uint8_t peer_index, std::uint64_t view);
  [[nodiscard]] bool on_backup_message(std::uint64_t view);
  void on_handover(std::uint64_t view);
  /// Returns whether `nonce` is that of the peer's newest known process.
  bool on_peer_crashed(std::uint8_t peer_index, std::uint64_t nonce);
  void poll();

  /// Stops being the leader or candidate of the current view.
  void resign_view(const char* reason);
  /// Notifies the peers that this replica has left, so that they need not wait for a timeout.
  void leave_group();
  void rejoin_group() { set_role(ReplicaRole::kLeaderless); }
  /// A backup polls this to keep find_witness current, both its own and its leader's.
  void exchange_process_counts();
  /// Returns the Witness for a clean stop, if the peer can be one. Its `log_id` is not set.
  [[nodiscard]] std::optional<Witness> find_witness(std::uint8_t peer_index) const;

  [[nodiscard]] ReplicaRole get_role() const { return role_; }
  /// Returns whether nothing is expected but the next heartbeat or ack.
  [[nodiscard]] bool is_steady() const;
  /// Returns whether the group stays down because acknowledged entries may be lost.
  [[nodiscard]] bool is_blocked() const { return is_blocked_; }
  /// Returns whether this replica cannot vote again because exactly one peer has long been silent.
  [[nodiscard]] bool is_peer_missing() const { return is_peer_missing_; }

 private:
  struct Peer {
    std::uint64_t nonce = 0;
    ProcessCounter processes;
    MonotonicTime send_time;       // Of the last status, on the peer's clock.
    std::optional<Status> status;  // Sent after this process started.
    bool is_foreign = false;       // Its committed entries differ from this replica's.
    Duration reply_expiry_time{};  // Until then, the link counts as working in both directions.
    Duration stop_expiry_time{};   // Until then, a stop of this replica may be the whole group's.
  };

  /// A silence of at least `leader_timeout`. It was a stall if the same process answers again.
  struct LeaderSilence {
    std::uint64_t view = 0;
    std::uint64_t nonce = 0;
    Duration start_time{};
  };

  [[nodiscard]] Status make_status() const;
  [[nodiscard]] bool check_peer_history(std::uint8_t peer_index, const Status& status);
  void send_status(std::uint8_t peer_index, bool is_request);
  void broadcast_status();
  void set_role(ReplicaRole role);
  void enter_view(std::uint64_t view, ReplicaRole role);
  void adopt_view(std::uint64_t view);
  [[nodiscard]] bool is_waiting_for_disks() const;
  void check_timeout();
  void record_leader_stall();
  /// Nothing commits until all three have left view 0. Otherwise a group that then loses the other
  /// two disks would start again as a new one.
  [[nodiscard]] bool needs_every_reply() const { return log_.get_last_index() == 0; }

  [[nodiscard]] const Status* find_connected_status(std::uint8_t peer_index) const;
  [[nodiscard]] std::optional<GroupStatus> get_group_status() const;
  [[nodiscard]] bool is_preferred_to(std::uint8_t peer_index) const;
  [[nodiscard]] bool should_start_election();
  [[nodiscard]] bool is_restart_safe();
  void count_votes();
  [[nodiscard]] bool is_confirmed_by_witness() const;
  void advance_recovery();
  void check_missing_peer();
  void set_blocked(const Error& reason);

  GroupContext& group_;
  DurableState& state_;
  const ReplicatedLog& log_;
  LeaderTimeout timeout_;
  HostStallDetector host_stalls_{group_.config, group_.get_max_poll_interval()};
  ReplicaRole role_ = ReplicaRole::kLeaderless;
  std::array<Peer, kReplicaCount> peers_;
  Duration contact_time_{};  // Of the last message that sustains `role_`.
  std::optional<LeaderSilence> leader_silence_;
  Duration view_start_time_{};
  Duration next_status_time_{};
  Duration next_count_exchange_time_{};
  Duration crash_hint_expiry_time_{};  // Until then, the leader's queued messages are no contact.
  bool has_timed_out_ = false;         // Since the last contact.
  bool was_synced_ = true;
  bool is_blocked_ = false;
  bool is_peer_missing_ = false;
  std::optional<Duration> first_answer_time_;  // Of any peer, while this replica is not a voter.
  /// The leader's last position at some time after this process started, in the current view.
  std::optional<LogPosition> recovery_position_;
};

}  // namespace kestrel::replication
