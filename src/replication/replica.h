#pragma once

#include <cstddef>
#include <cstdint>
#include <optional>

#include "core/node_context.h"
#include "replication/backup.h"
#include "replication/election.h"
#include "replication/leader.h"
#include "replication/state_machine.h"

namespace kestrel {

/// One member of a group of three that applies the same commands in the same order. A command that
/// any member has applied is committed. docs/replication.md describes the protocol.
class Replica {
 public:
  /// Does not call `state_machine`: loading and replay start in the first on_poll.
  Replica(const NodeContext& context, Disk& disk, StateMachine& state_machine);
  Replica(const Replica&) = delete;
  Replica& operator=(const Replica&) = delete;

  /// Takes the datagrams of kind kReplication. Never calls the state machine.
  void on_datagram(const Datagram& datagram, ClockReading now);
  /// Sends the proposals, or one ack, for all input since the last call. Then applies commands.
  void on_poll(ClockReading now);
  /// Hands over leadership, syncs the log and records a clean stop. Blocks.
  void on_stop();

  /// Proposes `header` followed by `body` as one command. Returns false if this replica is not the
  /// leader or its window is full. Never applies a command. A leader change may drop the proposal.
  [[nodiscard]] bool propose(Bytes header, Bytes body, ClockReading now);

  [[nodiscard]] static std::size_t get_max_command_size(const ClusterConfig& config);
  /// True once this replica leads the view and has applied every command of earlier views.
  [[nodiscard]] bool is_leader() const {
    return leader_ && state_.is_synced() && applier_.get_applied_view() == get_view();
  }
  /// True for the leader, and for a voting backup that has caught up with it in this view.
  [[nodiscard]] bool is_serving() const;
  [[nodiscard]] bool has_unapplied_entries() const {
    return is_leader() && applier_.get_applied_index() < log_.get_commit_index();
  }
  /// Returns the replica that leads the current view, if any does.
  [[nodiscard]] std::uint8_t get_leader_index() const {
    return replication::get_view_owner(get_view());
  }
  /// Returns the backup that gets each entry first. Requires is_leader().
  [[nodiscard]] std::uint8_t get_first_backup_index() const {
    return group_.peer_indexes[leader_->get_first_sender_index()];
  }
  [[nodiscard]] std::uint64_t get_view() const { return state_.get_view(); }
  /// For inspection by the simulator.
  [[nodiscard]] const replication::ReplicatedLog& get_log() const { return log_; }

 private:
  [[nodiscard]] bool is_stopped() const;
  [[nodiscard]] Result<> open_storage();
  [[nodiscard]] Result<> check_health();
  void advance_clock(MonotonicTime now);
  [[nodiscard]] bool dispatch_message(std::uint8_t peer_index, Bytes message);
  [[nodiscard]] bool accept_leader_message(std::uint8_t peer_index, std::uint64_t view);
  void update_role();
  void run_protocol(WallTime time);
  [[nodiscard]] std::uint64_t choose_last_applied_index() const;
  void leave_group();
  void publish_state();

  replication::GroupContext group_;
  Disk& disk_;
  const StateMachine& state_machine_;
  replication::DurableState state_{group_, disk_};
  replication::ReplicatedLog log_{group_, state_};
  replication::DigestChecker digests_{group_};
  replication::Applier applier_;
  replication::Election election_{group_, state_, log_};
  std::optional<replication::Leader> leader_;
  std::optional<replication::Backup> backup_;
  MonotonicTime last_clock_reading_;
  bool is_open_ = false;
};

}  // namespace kestrel
