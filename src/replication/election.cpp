#include "replication/election.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace kestrel::replication {
namespace {

/// A leader or candidate waits longer than its backups: its resignation always costs an election.
constexpr int kOwnerTimeoutFactor = 4;
/// Processes that are starting stall, and a new group has no traffic that a failover would help.
constexpr int kNewGroupTimeoutFactor = 20;
/// A candidate waits this long for disks. It may not hear the quorum that could elect without it.
constexpr Duration kMaxViewSyncTime = 60s;
/// Exceeds the time between the starts of a cluster's hosts.
constexpr Duration kMissingPeerTimeout = 5s;
constexpr Duration kCountExchangeInterval = 100ms;

bool is_owner_role(ReplicaRole role) {
  return role == ReplicaRole::kLeader || role == ReplicaRole::kCandidate;
}

}  // namespace

void Election::on_status(std::uint8_t peer_index, const Status& status) {
  Peer& peer = peers_[peer_index];
  peer.nonce = status.nonce;
  peer.processes.observe_nonce(status.nonce);
  peer.send_time = status.send_time;
  peer.stop_expiry_time =
      status.role == ReplicaRole::kStopped ? group_.active_time + kStoppedPeerDownTime : Duration{};
  if (!check_peer_history(peer_index, status)) {
    return;
  }
  adopt_view(status.view);
  if (status.echoed_nonce == group_.node.nonce) {
    peer.status = status;
    if (status.log_time_view != 0) {
      group_.clock.add_upper_bound(status.log_time_view, status.log_time, status.echoed_send_time);
    }
    if (!status.is_request) {
      peer.reply_expiry_time = group_.active_time + timeout_.get_duration();
      if (leader_silence_ && leader_silence_->nonce == status.nonce &&
          peer_index == get_view_owner(leader_silence_->view)) {
        record_leader_stall();
      }
    }
  }
  const bool is_from_owner =
      status.view == state_.get_view() && peer_index == get_view_owner(status.view);
  if (is_from_owner && role_ == ReplicaRole::kBackup) {
    set_role(is_owner_role(status.role) ? ReplicaRole::kBackup : ReplicaRole::kLeaderless);
  }
  if (status.role == ReplicaRole::kStopped) {
    peer.reply_expiry_time = {};
  }
  if (status.is_request) {
    send_status(peer_index, false);
  }
}

/// A peer with another history can neither vote nor lead. Of two that differ, only the one with the
/// higher commit index notices, and it cannot tell which is wrong without the third.
bool Election::check_peer_history(std::uint8_t peer_index, const Status& status) {
  Peer& peer = peers_[peer_index];
  const bool was_foreign = std::exchange(peer.is_foreign, log_.contradicts(status.commit_position));
  if (!peer.is_foreign) {
    return true;
  }
  peer.status.reset();
  peer.reply_expiry_time = {};
  if (!was_foreign) {
    spdlog::error("{}: replica {} has another history at the committed index {}", group_.name,
                  peer_index, status.commit_position.index);
  }
  if (peers_[group_.peer_indexes[0]].is_foreign && peers_[group_.peer_indexes[1]].is_foreign) {
    group_.record_divergence("the committed log differs from both peers'");
  }
  return false;
}

bool Election::on_peer_crashed(std::uint8_t peer_index, std::uint64_t nonce) {
  Peer& peer = peers_[peer_index];
  if (peer.nonce != nonce) {
    return false;
  }
  peer.reply_expiry_time = {};
  if (role_ == ReplicaRole::kBackup && peer_index == get_view_owner(state_.get_view())) {
    spdlog::warn("{}: the leader of view {} has crashed", group_.name, state_.get_view());
    set_role(ReplicaRole::kLeaderless);
    crash_hint_expiry_time_ = group_.active_time + timeout_.get_duration();
  }
  return true;
}

bool Election::on_leader_message(std::uint8_t peer_index, std::uint64_t view) {
  if (view < state_.get_view() && group_.active_time >= next_status_time_) {
    broadcast_status();  // Deposes the sender.
  }
  if (view < state_.get_view() || peer_index != get_view_owner(view)) {
    return false;
  }
  adopt_view(view);
  if (group_.active_time >= crash_hint_expiry_time_) {
    set_role(ReplicaRole::kBackup);
    has_timed_out_ = false;
    if (leader_silence_ && leader_silence_->view == view) [[unlikely]] {
      record_leader_stall();
    }
  }
  return true;
}

bool Election::on_backup_message(std::uint64_t view) {
  if (role_ != ReplicaRole::kLeader || view != state_.get_view()) {
    return false;
  }
  contact_time_ = group_.active_time;
  return true;
}

/// Any voter may become a candidate at any time: the pre-vote only avoids needless elections.
void Election::on_handover(std::uint64_t view) {
  if (role_ == ReplicaRole::kBackup && view == state_.get_view() && state_.is_voter() &&
      state_.is_synced()) {
    group_.metrics.handovers.add();
    enter_view(get_next_view(view, group_.replica_index), ReplicaRole::kCandidate);
  }
}

void Election::poll() {
  check_timeout();
  if (!state_.is_voter()) {
    advance_recovery();
  }
  if (role_ == ReplicaRole::kLeaderless && state_.is_synced() && should_start_election()) {
    enter_view(get_next_view(state_.get_view(), group_.replica_index), ReplicaRole::kCandidate);
  }
  if (role_ == ReplicaRole::kCandidate && state_.is_synced()) {
    count_votes();
  }
  const bool has_new_vote = !std::exchange(was_synced_, state_.is_synced()) && was_synced_;
  const bool is_steady_state =
      state_.is_voter() && (role_ == ReplicaRole::kLeader || role_ == ReplicaRole::kBackup);
  if (has_new_vote || (!is_steady_state && group_.active_time >= next_status_time_)) {
    broadcast_status();
  }
}

bool Election::is_steady() const {
  return state_.is_voter() && (role_ == ReplicaRole::kLeader || role_ == ReplicaRole::kBackup) &&
         group_.active_time - contact_time_ < group_.get_max_poll_interval();
}

void Election::resign_view(const char* reason) {
  spdlog::warn("{}: resigning view {}: {}", group_.name, state_.get_view(), reason);
  group_.metrics.resignations.add();
  set_role(ReplicaRole::kLeaderless);
}

void Election::leave_group() {
  set_role(ReplicaRole::kStopped);
  // Without an echoed nonce this is neither a vote nor a recovery response.
  group_.broadcast_message(Status{.role = role_, .view = state_.get_view()});
}

void Election::exchange_process_counts() {
  if (group_.active_time >= next_count_exchange_time_) {
    next_count_exchange_time_ = group_.active_time + kCountExchangeInterval;
    send_status(get_view_owner(state_.get_view()), true);
  }
}

std::optional<Witness> Election::find_witness(std::uint8_t peer_index) const {
  const auto& status = peers_[peer_index].status;
  const Peer& third = peers_[get_third_index(group_.replica_index, peer_index)];
  if (!status || status->process_count == 0 || group_.active_time < third.stop_expiry_time ||
      group_.node.versions->get_active_version() < RuleVersion::kRelease041) {
    return std::nullopt;
  }
  return Witness{
      .nonce = status->nonce, .process_count = status->process_count, .replica_index = peer_index};
}

/// A process that is not a voter withholds its vote for a group restart until both peers have
/// counted it. A later one, which a witness confirms, would not know of that vote.
Status Election::make_status() const {
  const bool is_counted =
      peers_[group_.peer_indexes[0]].status && peers_[group_.peer_indexes[1]].status;
  return {.role = role_,
          .integrity = state_.get_integrity(),
          .is_synced = state_.is_synced() && (state_.is_voter() || is_counted),
          .view = state_.get_view(),
          .nonce = group_.node.nonce,
          .voter_view = state_.get_voter_view(),
          .send_time = group_.now.monotonic,
          .log_time_view = group_.clock.get_bounded_view(),
          .log_time = group_.clock.get_bounded_time(group_.now.monotonic),
          .last_position = log_.get_last_position(),
          .commit_position = log_.get_position(log_.get_commit_index())};
}

void Election::send_status(std::uint8_t peer_index, bool is_request) {
  Status status = make_status();
  status.is_request = is_request;
  status.echoed_nonce = peers_[peer_index].nonce;
  status.process_count = peers_[peer_index].processes.get_count();
  status.echoed_send_time = peers_[peer_index].send_time;
  group_.send_message(peer_index, status);
}

void Election::broadcast_status() {
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    send_status(peer_index, true);
  }
  next_status_time_ = group_.active_time + group_.config.heartbeat_interval;
}

void Election::set_role(ReplicaRole role) {
  contact_time_ = group_.active_time;
  if (role != role_) {
    role_ = role;
    next_status_time_ = group_.active_time;
    is_blocked_ = false;
  }
}

void Election::enter_view(std::uint64_t view, ReplicaRole role) {
  // A handover, a stop or a crash is no sign that the timeout is too short.
  if (std::exchange(has_timed_out_, false)) {
    timeout_.on_view_change(group_.active_time);
  }
  state_.enter_view(view);
  was_synced_ = false;
  recovery_position_.reset();
  crash_hint_expiry_time_ = {};
  view_start_time_ = group_.active_time;
  set_role(role);
  group_.metrics.view_changes.add();
}

void Election::adopt_view(std::uint64_t view) {
  if (view > state_.get_view()) {
    // An own view that only a peer has stored was led, if at all, before this replica lost data.
    const bool is_owner = get_view_owner(view) == group_.replica_index;
    enter_view(view, is_owner ? ReplicaRole::kLeaderless : ReplicaRole::kBackup);
  }
}

/// Returns whether every quorum that this candidate hears still has to sync its view. Another view
/// would only start those syncs again.
bool Election::is_waiting_for_disks() const {
  std::size_t connected_count = 0;
  std::size_t synced_count = state_.is_synced() ? 1 : 0;
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    if (const Status* status = find_connected_status(peer_index)) {
      ++connected_count;
      synced_count += status->view == state_.get_view() && status->is_synced ? 1 : 0;
    }
  }
  return connected_count > 0 && synced_count < 2 &&
         group_.active_time - view_start_time_ < kMaxViewSyncTime;
}

void Election::check_timeout() {
  if (role_ == ReplicaRole::kCandidate && is_waiting_for_disks()) {
    contact_time_ = group_.active_time;
  }
  // A pinned node competes with few others, so its long polls are work, such as a login storm.
  if (!group_.node.is_pinned) {
    host_stalls_.poll(group_.now.monotonic);
  }
  timeout_.poll(group_.active_time, host_stalls_.is_stalling());
  group_.metrics.leader_timeout_microseconds.set(timeout_.get_duration() / 1us);
  int factor = is_owner_role(role_) ? kOwnerTimeoutFactor : 1;
  if (state_.get_view() == 1 && log_.get_commit_index() == 0) {
    factor = kNewGroupTimeoutFactor;
  }
  const Duration silence = group_.active_time - contact_time_;
  if (role_ == ReplicaRole::kBackup && silence >= group_.config.leader_timeout) {
    const std::uint64_t view = state_.get_view();
    leader_silence_ = {view, peers_[get_view_owner(view)].nonce, contact_time_};
  }
  if (role_ == ReplicaRole::kLeaderless || silence < factor * timeout_.get_duration()) {
    return;
  }
  has_timed_out_ = true;
  if (is_owner_role(role_)) {
    if (!state_.is_synced()) {
      group_.start_backoff();
    }
    resign_view("no peer answered in time");
    return;
  }
  spdlog::warn("{}: the leader of view {} was silent for {} ms", group_.name, state_.get_view(),
               silence / 1ms);
  group_.metrics.leader_timeouts.add();
  set_role(ReplicaRole::kLeaderless);
}

void Election::record_leader_stall() {
  timeout_.on_stall(group_.active_time, group_.active_time - leader_silence_->start_time);
  leader_silence_.reset();
}

const Status* Election::find_connected_status(std::uint8_t peer_index) const {
  const Peer& peer = peers_[peer_index];
  return group_.active_time < peer.reply_expiry_time ? &*peer.status : nullptr;
}

std::optional<GroupStatus> Election::get_group_status() const {
  GroupStatus statuses;
  statuses[group_.replica_index] = make_status();
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    if (!peers_[peer_index].status) {
      return std::nullopt;
    }
    statuses[peer_index] = *peers_[peer_index].status;
  }
  return statuses;
}

/// The more recent log leads, so no entries move during an election. Equal logs take turns.
bool Election::is_preferred_to(std::uint8_t peer_index) const {
  const LogPosition peer_position = peers_[peer_index].status->last_position;
  if (peer_position != log_.get_last_position()) {
    return peer_position < log_.get_last_position();
  }
  const std::uint64_t view = state_.get_view();
  return get_next_view(view, group_.replica_index) < get_next_view(view, peer_index);
}

/// The pre-vote: the view rises only if enough reachable peers have no leader either.
bool Election::should_start_election() {
  std::size_t pre_vote_count = 0;
  std::size_t voter_count = state_.is_voter() ? 1 : 0;
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    const Status* status = find_connected_status(peer_index);
    if (status != nullptr && is_owner_role(status->role) && status->view == state_.get_view()) {
      return false;
    }
    if (status == nullptr || status->role != ReplicaRole::kLeaderless || !status->is_synced) {
      continue;
    }
    const bool is_voter = status->integrity == Integrity::kIntact;
    if (is_voter && state_.is_voter() && !is_preferred_to(peer_index)) {
      return false;
    }
    ++pre_vote_count;
    voter_count += is_voter ? 1 : 0;
  }
  // A replica joins a new group only while all views are 0, so the first view waits for all.
  if (state_.get_view() == 0) {
    return voter_count == kReplicaCount;
  }
  if (voter_count >= 2) {
    return state_.is_voter() && (pre_vote_count == 2 || !needs_every_reply());
  }
  return pre_vote_count == 2 && is_restart_safe() && is_preferred_to(group_.peer_indexes[0]) &&
         is_preferred_to(group_.peer_indexes[1]);
}

bool Election::is_restart_safe() {
  const Result<> result = check_group_restart(*get_group_status());
  if (result) {
    is_blocked_ = false;
  } else {
    set_blocked(result.error());
  }
  return result.has_value();
}

/// A peer that has synced this view accepts no older entries, so its reported log is final.
void Election::count_votes() {
  std::size_t reply_count = 0;
  std::size_t vote_count = 0;
  bool has_quorum = false;
  bool has_more_recent_voter = false;
  for (const std::uint8_t peer_index : group_.peer_indexes) {
    const auto& status = peers_[peer_index].status;
    if (!status || status->view != state_.get_view() || !status->is_synced) {
      continue;
    }
    ++reply_count;
    const bool is_voter = status->integrity == Integrity::kIntact;
    if (status->last_position > log_.get_last_position()) {
      has_more_recent_voter |= is_voter;
    } else {
      ++vote_count;
      has_quorum |= is_voter && state_.is_voter();
    }
  }
  has_quorum = has_quorum && (reply_count == 2 || !needs_every_reply());
  if (!has_quorum && vote_count == 2 && is_restart_safe()) {
    group_.metrics.group_restarts.add();
    state_.become_voter();
    has_quorum = true;
  }
  if (has_quorum) {
    spdlog::info("{}: leading view {} after index {}", group_.name, state_.get_view(),
                 log_.get_last_index());
    group_.metrics.elections_won.add();
    set_role(ReplicaRole::kLeader);
  } else if (has_more_recent_voter &&
             (reply_count == 2 || group_.active_time - contact_time_ >= timeout_.get_duration())) {
    resign_view("a peer has a more recent log");
  }
}

/// With its marker, the replica knows that its disk is current, and only has to be counted.
bool Election::is_confirmed_by_witness() const {
  const std::optional<Witness>& witness = state_.get_witness();
  if (!witness) {
    return false;
  }
  const auto& status = peers_[witness->replica_index].status;
  const bool is_next_process = status && status->nonce == witness->nonce &&
                               status->process_count == witness->process_count + 1;
  return is_next_process || (status && state_.is_witness_marked());
}

/// Without a witness, both peers must answer: either may hold a vote or an ack that this replica
/// has lost.
void Election::advance_recovery() {
  if (is_confirmed_by_witness()) {
    const std::uint8_t witness_index = state_.get_witness()->replica_index;
    spdlog::info("{}: replica {} has witnessed the clean stop; now a voter", group_.name,
                 witness_index);
    // The peer that was down at the stop stays so until it answers, or until a leader's heartbeat
    // denies it. Otherwise a second stop before that heartbeat would name no witness.
    if (const std::uint8_t third_index = get_third_index(group_.replica_index, witness_index);
        !peers_[third_index].status) {
      group_.down_peer_index = third_index;
    }
    group_.metrics.witnessed_restarts.add();
    is_peer_missing_ = false;
    state_.become_voter();
    return;
  }
  const auto statuses = get_group_status();
  if (!statuses) {
    check_missing_peer();
    return;
  }
  is_peer_missing_ = false;
  const std::uint64_t view = state_.get_view();  // At least the view of each status.
  if (view == 0) {
    state_.become_voter();
    return;
  }
  const Status& leader = (*statuses)[get_view_owner(view)];
  if (!recovery_position_ && leader.role == ReplicaRole::kLeader && leader.view == view) {
    recovery_position_ = leader.last_position;
  }
  if (!recovery_position_) {
    return;
  }
  if (state_.get_integrity() == Integrity::kEmpty &&
      std::ranges::count(*statuses, Integrity::kEmpty, &Status::integrity) > 1) {
    if (role_ == ReplicaRole::kBackup && !is_blocked_) {
      set_blocked(
          {fmt::format("two replicas are empty, and may have committed entries in a view "
                       "after view {}",
                       view)});
    }
    return;
  }
  is_blocked_ = is_blocked_ && role_ == ReplicaRole::kLeaderless;
  // An entry of the current view proves that the log is a prefix of the leader's.
  const LogPosition durable_position = log_.get_position(log_.get_durable_index());
  if (durable_position >= LogPosition{view, recovery_position_->index} &&
      log_.has_position(*recovery_position_) && !log_.contradicts(*recovery_position_)) {
    spdlog::info("{}: caught up through index {} in view {}; now a voter", group_.name,
                 durable_position.index, view);
    group_.metrics.recoveries.add();
    state_.become_voter();
  }
}

/// Without a witness, no rule that asks one peer is safe: see REJOIN_WITH_ONE_PEER in
/// models/replication.pml.
void Election::check_missing_peer() {
  auto [answering_index, silent_index] = group_.peer_indexes;
  if (peers_[silent_index].status) {
    std::swap(answering_index, silent_index);
  }
  if (!peers_[answering_index].status || state_.get_view() == 0) {
    return;
  }
  first_answer_time_ = first_answer_time_.value_or(group_.active_time);
  if (group_.active_time - *first_answer_time_ >= kMissingPeerTimeout &&
      !std::exchange(is_peer_missing_, true)) {
    spdlog::error(
        "{}: cannot vote until replica {} answers: the storage is {}, so it may lack entries that "
        "only that replica has. See docs/sites.md",
        group_.name, silent_index, describe_integrity(state_.get_integrity()));
  }
}

void Election::set_blocked(const Error& reason) {
  if (!std::exchange(is_blocked_, true)) {
    spdlog::error("{}: the group stays down: {}. See docs/runbook.md, \"A blocked group\"",
                  group_.name, reason.message);
  }
}

}  // namespace kestrel::replication
