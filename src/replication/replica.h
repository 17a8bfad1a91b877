#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>
#include <string_view>

#include "core/node_context.h"
#include "replication/backup.h"
#include "replication/election.h"
#include "replication/leader.h"
#include "replication/peer_copy_check.h"
#include "replication/state_machine.h"
#include "wire/read_index.h"

namespace kestrel {

enum class HistoryCheck : std::uint8_t {
  kContained,  // This replica has applied the entry.
  kUnknown,    // It is ahead of this replica. Inside a logged command, that too means foreign.
  kForeign,    // The log can never contain it.
};

/// One member of a group of three that applies the same commands in the same order. A command that
/// any member has applied is committed. README.md describes the protocol.
class Replica {
 public:
  /// Does not call `state_machine`: loading and replay start in the first on_poll.
  Replica(const NodeContext& context, Disk& disk, StateMachine& state_machine);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  /// Fails if the data directory is another replica's or cluster's, or has diverged. The first
  /// on_poll then fails too, and the caller must not write to it. Every call has the same result.
  [[nodiscard]] Result<> check_directory() const { return directory_check_; }
  /// True if check_directory failed on an I/O error, so that a new Replica may pass it.
  [[nodiscard]] bool is_directory_unreadable() const { return is_directory_unreadable_; }

  /// Takes the datagrams of kind kReplication. Never calls the state machine.
  void on_datagram(const Datagram& datagram, ClockReading now);
  /// Sends the proposals, and then applies committed commands.
  void on_poll(ClockReading now) {
    if (needs_poll_ || now.monotonic >= timer_time_) {
      run_poll(now);
    }
  }
  /// Sends a backup's ack. Call it after sending the responses, which are more urgent.
  void on_flush(ClockReading now) {
    if (backup_ && backup_->has_pending_ack()) {
      backup_->flush_ack(now);
    }
  }
  /// Hands over leadership, syncs the log and records a clean stop. Blocks.
  void on_stop();
  /// The process of `node_id` with `nonce` has ended. Only a hint: it replaces a timeout.
  void on_peer_crashed(NodeId node_id, std::uint64_t nonce);
  /// Another process could not read the log through `index`. A checkpoint replaces the applied
  /// part.
  void on_log_read_error(std::uint64_t index) {
    applier_.replace_log_prefix(std::min(index, get_applied_index()));
  }
  [[nodiscard]] bool has_deferred_work() const { return has_deferred_work_; }
  [[nodiscard]] MonotonicTime get_next_deadline() const;

  /// Appends `header` followed by `body` as one command. Returns false if this replica is not the
  /// leader or its window is full. Never applies a command. Only the view's end can drop it.
  [[nodiscard]] bool propose(CommandTag tag, Bytes header, Bytes body, ClockReading now,
                             replication::ProposalKind kind = replication::ProposalKind::kBulk);
  [[nodiscard]] bool propose(CommandTag tag, Bytes body, ClockReading now) {
    return propose(tag, {}, body, now);
  }
  /// Requires is_leader(). Logs the activation of `version`, unless the view ends first.
  void propose_rule_version(RuleVersion version) { leader_->propose_rule_version(version); }
  [[nodiscard]] static std::size_t get_max_command_size(const ClusterConfig& config);

  /// True once this replica leads the view and has applied every command of earlier views.
  [[nodiscard]] bool is_leader() const { return leader_ && is_serving_; }
  /// True for a leader that a backup still followed one `leader_timeout` ago. This includes its own
  /// pauses. A handover, a restarted voter or a timeout that Heartbeat::is_unanswered let run can
  /// have replaced it since, so a read needs a ReadIndex.
  [[nodiscard]] bool is_leadership_confirmed(ClockReading now) const;
  [[nodiscard]] LeaderProgress get_leader_progress(ClockReading now) const;
  /// Makes a leader send a heartbeat soon after `now`, whose answer confirms a ReadIndex.
  void request_heartbeat(ClockReading now);
  /// Requires is_leader(). Returns the send time of the newest heartbeat that a voter answered.
  [[nodiscard]] LogTime get_confirmed_time() const { return leader_->get_confirmed_time(); }
  /// True for a serving backup that has a message which its leader sent less than `leader_timeout`
  /// ago, and does not lag. This process's own pauses count.
  [[nodiscard]] bool has_recent_leader_contact(ClockReading now) const;
  /// Requires is_leader(). Returns for how long the disks have refused proposals of `kind`.
  [[nodiscard]] Duration get_refusal_time(replication::ProposalKind kind) const {
    return leader_->get_refusal_time(kind);
  }
  /// True while the group's leader cannot apply a control in time. See BlockageDetector.
  [[nodiscard]] bool is_blocked() const {
    return leader_ ? leader_->is_blocked() : backup_ && backup_->is_leader_blocked();
  }
  /// True for the leader, and for a voting backup that has caught up with it in this view.
  [[nodiscard]] bool is_serving() const { return is_serving_; }
  /// True for the one replica that sends the group's output, as of the last applied entry.
  [[nodiscard]] bool is_responder() const {
    return is_serving_ && applier_.get_cursor().context.responder_index == group_.replica_index;
  }
  /// True for a leader with fewer than two backups that keep up.
  [[nodiscard]] bool is_leading_without_standby() const {
    return is_leader() && !leader_->has_standby();
  }
  /// True once this replica has left its group until the process restarts.
  [[nodiscard]] bool has_failed() const { return group_.failure.has_value(); }
  [[nodiscard]] bool has_unapplied_entries() const {
    return get_applied_index() < log_.get_last_index();
  }
  /// Returns the end of the log if it has every entry that this replica has acknowledged.
  [[nodiscard]] std::optional<LogPosition> get_intact_position() const {
    const bool is_intact = is_open_ && state_.is_voter() && !has_failed();
    return is_intact ? std::optional{log_.get_last_position()} : std::nullopt;
  }
  /// Returns the replica that leads the current view, if any does.
  [[nodiscard]] std::uint8_t get_leader_index() const {
    return replication::get_view_owner(get_view());
  }
  [[nodiscard]] std::uint64_t get_view() const { return state_.get_view(); }
  /// Requires is_serving(). It can jump by an hour when the whole group restarts.
  [[nodiscard]] LogTime get_log_time(ClockReading now) const {
    return group_.clock.get_time(now.monotonic);
  }

  /// During a call of the state machine, these two refer to the entry that is being applied.
  [[nodiscard]] std::uint64_t get_applied_index() const { return applier_.get_cursor().index; }
  [[nodiscard]] HistoryPosition get_history_position() const {
    return {applier_.get_cursor().context.history_id, get_applied_index()};
  }
  /// Depends only on the applied entries, so a state machine may use it.
  [[nodiscard]] HistoryCheck check_history(HistoryPosition position) const;
  /// Leaves the group, applies nothing more, and refuses this data directory at every later start.
  /// A state machine may call it.
  void stop_on_divergence(std::string_view reason);
  /// Likewise, but only until the process restarts.
  void stop_on_failure(Error error);
  /// Leaves the group while the state machine's own files refuse writes, like a failing log.
  void set_write_error(std::optional<Error> error) { application_error_ = std::move(error); }
  /// While the state machine's own files are behind, the replica takes no handover. While they are
  /// also backlogged, a leader refuses bulk proposals, and resigns if both backups can lead.
  void set_application_backlog(bool is_behind, bool is_backlogged) {
    is_application_behind_ = is_behind;
    is_application_backlogged_ = is_backlogged;
  }
  /// Applies nothing while the state machine's own files are too far behind. A leader then soon
  /// refuses proposals, and resigns unless its backups have paused too.
  void set_apply_paused(bool is_paused) {
    if (is_paused != apply_pause_time_.has_value()) [[unlikely]] {
      apply_pause_time_ = is_paused ? std::optional{group_.active_time} : std::nullopt;
      timer_time_ = {};
    }
  }

  /// Makes the group sync every applied entry at once. Returns the applied index, which
  /// get_synced_index then reaches. Commits do not wait for it.
  [[nodiscard]] std::uint64_t request_sync();
  /// Two replicas have synced the log through this index.
  [[nodiscard]] std::uint64_t get_synced_index() const { return log_.get_group_synced_index(); }

  /// For inspection by the simulator, once the storage is open.
  [[nodiscard]] bool is_open() const { return is_open_; }
  [[nodiscard]] const replication::ReplicatedLog& get_log() const { return log_; }

 private:
  [[nodiscard]] bool is_stopped() const;
  [[nodiscard]] bool is_peer(NodeId node_id) const;
  [[nodiscard]] bool is_waiting_for_disk() const;
  [[nodiscard]] bool dispatch_message(std::uint8_t peer_index, Bytes message);
  void on_election_input(std::uint8_t peer_index, bool has_peer_stopped);
  [[nodiscard]] bool is_current_leader(std::uint8_t peer_index) const {
    return backup_ && peer_index == get_leader_index();
  }
  void on_append(Bytes message);
  [[nodiscard]] bool accept_leader_message(std::uint8_t peer_index, std::uint64_t view);
  void update_role();
  void update_serving();
  void run_poll(ClockReading now);
  void run_timers();
  void run_protocol();
  void apply_entries();
  void open_storage();
  [[nodiscard]] bool load_storage();
  void retry_startup(Error error, Duration delay);
  void check_digests();
  void on_failure();
  [[nodiscard]] const Error* find_disk_error() const;
  void suspend_while_disk_fails();
  [[nodiscard]] replication::Readiness assess_readiness() const;
  [[nodiscard]] std::optional<replication::Witness> find_witness() const;
  void leave_group();
  void publish_state();

  replication::GroupContext group_;
  Disk& disk_;
  const StateMachine& state_machine_;
  replication::Marker marker_{disk_};
  replication::DurableState state_{group_, disk_, marker_};
  const Result<> directory_check_ = state_.check_file();
  const bool is_directory_unreadable_ = group_.read_error.has_value();
  replication::ReplicatedLog log_{group_, disk_, marker_, state_};
  replication::DigestChecker digests_{group_};
  replication::Applier applier_;
  replication::Election election_{group_, state_, log_};
  std::optional<replication::PeerCopyCheck> copy_check_;  // Set while the load is repeated.
  std::optional<replication::Leader> leader_;
  std::optional<replication::Backup> backup_;
  std::optional<Error> application_error_;
  std::optional<Error> startup_error_;  // Of a read or write, which is repeated.
  MonotonicTime timer_time_;            // When run_timers is due.
  std::optional<Duration> apply_pause_time_;
  Duration read_retry_interval_{};
  std::uint64_t polled_offset_ = 0;  // The log's end at the last apply_entries.
  bool needs_poll_ = false;
  bool has_deferred_work_ = false;
  bool has_new_proposals_ = false;
  bool is_application_behind_ = false;
  bool is_application_backlogged_ = false;
  bool is_serving_ = false;
  bool is_loaded_ = false;
  bool is_open_ = false;
  bool is_suspended_ = false;  // Stopped until the disk works again.
  bool has_ended_ = false;     // Stopped until the process restarts.
};

}  // namespace kestrel
