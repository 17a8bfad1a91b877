#include "replication/leader.h"

#include <spdlog/spdlog.h>

#include <algorithm>

namespace kestrel::replication {
namespace {

constexpr Duration kDiskStallTimeout = 500ms;
/// A responder is replaced if it lags by this plus some round trips. It exceeds a time slice that
/// another process takes from its CPU, and the difference between two disks' syncs.
constexpr Duration kLagTolerance = 25ms;
constexpr int kLagRoundTripCount = 2;
/// A leader responds once both backups have lacked CPU time for this long. It exceeds the span of a
/// StallShare, so a former responder's stalls no longer count.
constexpr Duration kBackupsStarvedTime = 1s;
/// It then does so for at least this long.
constexpr Duration kMinLeaderResponseTime = 5s;
/// Below this share, a leader hands over only after that time. A shared CPU that loses 10% causes
/// such shares briefly.
constexpr int kSevereStallPercent = 50;
constexpr Duration kModerateStarvationTime = 2s;
/// How long a slow leader refuses proposals for a backup to get its whole log, plus a round trip.
constexpr Duration kMaxYieldTime = 1s;
/// After this time and two heartbeat intervals without two consecutive acks, the backups' timeouts
/// start to run. Only they can tell a leader that receives nothing from their own stall.
constexpr Duration kAckLossTimeout = 200ms;
/// So they do after this many heartbeat intervals without any ack, once acks have arrived.
constexpr int kMaxSilentHeartbeatCount = 3;
/// A candidate waits four leader timeouts, for its own sync and then a voter's.
constexpr int kMaxSyncTimeoutFactor = 2;

}  // namespace

Leader::Leader(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view)
    : group_{group},
      log_{log},
      applier_{applier},
      writer_{group, log, applier, view},
      senders_{BackupSender{group, log, applier, writer_.get_view_start(), group.peer_indexes[0]},
               BackupSender{group, log, applier, writer_.get_view_start(), group.peer_indexes[1]}} {
}

bool Leader::propose(CommandTag tag, Bytes header, Bytes body, ProposalKind kind) {
  if (is_handing_over()) [[unlikely]] {
    return false;
  }
  const bool must_wait_for_disks = is_backlogged_ && kind == ProposalKind::kBulk;
  if (must_wait_for_disks || applier_.get_unapplied_bytes() >= max_unapplied_bytes_ ||
      !writer_.append_command(tag, header, body)) [[unlikely]] {
    group_.metrics.refused_proposals.add();
    group_.metrics.append_stalls.add(must_wait_for_disks ? 1 : 0);
    return false;
  }
  if (kind == ProposalKind::kUrgent) [[unlikely]] {
    blockage_.add_urgent_entry(log_.get_last_index(), group_.now.monotonic.time_since_epoch());
  }
  return true;
}

void Leader::on_ack(std::uint8_t peer_index, const Ack& ack, Bytes gaps) {
  const std::size_t backup_number = get_backup_number(peer_index);
  if (group_.down_peer_index == peer_index) [[unlikely]] {
    group_.down_peer_index.reset();
  }
  // The few acks that pass a lossy link must not keep this leader in its role.
  if (ack.number == senders_[backup_number].get_last_ack().number + 1) {
    last_ack_time_ = group_.active_time;
  }
  if (!senders_[backup_number].on_ack(ack, gaps)) {
    return;
  }
  log_.request_sync(ack.requested_sync_index);
  update_commit_index();
  if (ack.is_heartbeat_reply) {
    writer_.add_clock_sample(backup_number, ack);
  }
  if (ack.readiness.can_lead) {
    offer_handover(peer_index, ack);
  }
}

/// A backup wins the election only with the whole log, and only one may stand.
void Leader::offer_handover(std::uint8_t peer_index, const Ack& ack) {
  const bool is_preferred = peer_index == 0 && group_.config.prefer_first_replica &&
                            !senders_[get_backup_number(0)].get_stall_share().is_starved_beside(
                                group_.stall_meter.get_share());
  // In an idle group, a replica keeps up however slow its link is.
  if (is_preferred && group_.get_log_time() - ack.echoed_send_time <
                          group_.config.leader_timeout + group_.config.heartbeat_interval) {
    handover_.on_ready_ack(ack.quorum_index);
  }
  const bool is_due = yield_end_time_ ? offered_peer_index_.value_or(peer_index) == peer_index
                                      : is_preferred && handover_.is_active();
  if (is_due && ack.matched.index == log_.get_last_index()) {
    offered_peer_index_ = peer_index;
    group_.send_message(peer_index, Handover{.view = writer_.get_view_start().view});
  }
}

bool Leader::can_sync_a_view(const BackupSender& sender) const {
  return sender.get_last_ack().sync_duration < kMaxSyncTimeoutFactor * group_.config.leader_timeout;
}

/// Both backups must work, or the next leader's commits would still wait for this replica.
bool Leader::are_backups_serving() const {
  return std::ranges::all_of(senders_, [](const BackupSender& sender) {
    return sender.get_readiness().can_respond && sender.get_silence_time() < kMaxYieldTime;
  });
}

/// Returns a backup that can lead and has far more CPU time than this replica.
std::optional<std::uint8_t> Leader::find_faster_peer() const {
  for (std::size_t number = 0; number < senders_.size(); ++number) {
    if (group_.stall_meter.get_share().is_starved_beside(senders_[number].get_stall_share()) &&
        senders_[number].get_readiness().can_lead && can_backups_sync_a_view()) {
      return group_.peer_indexes[number];
    }
  }
  return std::nullopt;
}

void Leader::check_own_speed() {
  const Duration now = group_.active_time;
  if (yield_end_time_) {
    if (now >= *yield_end_time_) {
      yield_end_time_.reset();
      slowness_ = SlowLeaderDetector{now};
    }
    return;
  }
  const Ack& first = senders_[0].get_last_ack();
  const Ack& second = senders_[1].get_last_ack();
  const bool is_measured =
      std::min(first.backup_link.round_trip, second.backup_link.round_trip) > 0ns;
  const LinkSample link{std::max(first.backup_link.round_trip, second.backup_link.round_trip),
                        std::max(first.backup_link.train_time, second.backup_link.train_time)};
  slowness_.poll(
      now, {.last_index = log_.get_last_index(),
            .delivered_index = std::max(first.matched.index, second.matched.index),
            .synced_index = log_.get_synced_index(),
            .backups_synced_index = std::min(first.synced_index, second.synced_index),
            .can_backups_sync_a_view = can_backups_sync_a_view(),
            .is_any_backup_disk_fast = can_sync_a_view(senders_[0]) || can_sync_a_view(senders_[1]),
            .appended_bytes = log_.get_tail().offset,
            .backup_link = is_measured ? link : LinkSample{}});
  if (slowness_.get_probe_index() <= log_.get_last_index()) {
    log_.request_sync(slowness_.get_probe_index());
  }
  std::optional<std::uint8_t> faster_peer_index = find_faster_peer();
  if (!faster_peer_index) {
    unstarved_time_ = now;
  } else if (group_.stall_meter.get_share().median_percent < kSevereStallPercent &&
             now - unstarved_time_ < kModerateStarvationTime) {
    faster_peer_index.reset();
  }
  const char* const slow_part = std::ranges::all_of(senders_, &BackupSender::are_acks_lost)
                                    ? "lossy link"
                                    : (faster_peer_index ? "CPU" : slowness_.find_slow_part(now));
  if (slow_part == nullptr || !are_backups_serving() ||
      !(first.readiness.can_lead || second.readiness.can_lead)) {
    return;
  }
  // A successor would serve nobody until it had finished the same command.
  if (applier_.is_command_unfinished()) {
    return;
  }
  spdlog::warn("{}: handing over, because its {} is slower than the backups'", group_.name,
               slow_part);
  yield_end_time_ = now + kMaxYieldTime + get_min_round_trip_time();
  offered_peer_index_ = faster_peer_index;
  group_.start_backoff();
}

bool Leader::send_entries() {
  const std::size_t first = responding_backup_.value_or(0);
  const bool is_first_sent = senders_[first].send_new_data(Urgency::kCritical);
  const bool is_second_sent = senders_[1 - first].send_new_data(
      responding_backup_ && !group_.is_fsync() ? Urgency::kBackground : Urgency::kCritical);
  return is_first_sent && is_second_sent;
}

void Leader::update_commit_index() {
  const auto [lower, higher] =
      std::minmax({senders_[0].get_quorum_index(), senders_[1].get_quorum_index()});
  const std::uint64_t previous_commit_index = log_.get_commit_index();
  log_.on_quorum(std::clamp(log_.get_quorum_index(), lower, higher));  // The median of the three.
  if (log_.get_commit_index() > previous_commit_index) {
    last_commit_time_ = group_.active_time;
  }
  const auto [less_synced, more_synced] = std::minmax(
      {senders_[0].get_last_ack().synced_index, senders_[1].get_last_ack().synced_index});
  log_.on_group_synced(std::min(std::clamp(log_.get_synced_index(), less_synced, more_synced),
                                log_.get_commit_index()));
  for (BackupSender& sender : senders_) {
    sender.announce_progress();
  }
}

bool Leader::are_acks_missing() const {
  const Duration interval = group_.config.heartbeat_interval;
  const Duration silence_time =
      std::min(senders_[0].get_silence_time(), senders_[1].get_silence_time());
  const bool has_acks = std::max(senders_[0].get_last_ack().echoed_send_time,
                                 senders_[1].get_last_ack().echoed_send_time) != LogTime{};
  return group_.active_time - last_ack_time_ >= kAckLossTimeout + 2 * interval ||
         (silence_time >= kMaxSilentHeartbeatCount * interval && has_acks);
}

/// The last view's result lasts until that peer answers.
void Leader::check_down_peer() {
  const auto is_down = [this](const BackupSender& sender) {
    return std::min(sender.get_silence_time(), group_.active_time - start_time_) >= kPeerDownTime;
  };
  if (is_down(senders_[0]) != is_down(senders_[1])) {
    group_.down_peer_index = group_.peer_indexes[is_down(senders_[0]) ? 0 : 1];
  }
}

/// Two replicas' rings stop growing only when this stops the orders, which leaves them their spare
/// slots for controls.
void Leader::check_backlog(bool is_application_backlogged) {
  const bool has_own_backlog = log_.has_excessive_backlog(log_.get_synced_index());
  is_backlogged_ = has_own_backlog || is_application_backlogged ||
                   log_.has_excessive_backlog(log_.get_group_synced_index());
  no_own_backlog_time_ = has_own_backlog ? no_own_backlog_time_ : group_.active_time;
  no_backlog_time_ = is_backlogged_ ? no_backlog_time_ : group_.active_time;
}

void Leader::poll(Duration apply_stall_time, bool is_application_backlogged) {
  check_backlog(is_application_backlogged);
  blockage_.poll(
      group_.now.monotonic.time_since_epoch(),
      {.last_index = log_.get_last_index(),
       .commit_index = log_.get_commit_index(),
       .finished_index = applier_.get_cursor().index - (applier_.is_command_unfinished() ? 1 : 0),
       .stall_time = std::max(writer_.get_stall_time(), apply_stall_time)});
  handover_.poll(group_.active_time, log_.get_last_index());
  check_own_speed();
  check_down_peer();
  if (!can_backups_sync_a_view() || !are_backups_serving()) {
    backups_unfit_time_ = group_.active_time;
  }
  const bool is_committing =
      group_.active_time - last_commit_time_ < group_.config.heartbeat_interval;
  const bool is_unanswered = are_acks_missing();
  for (std::size_t number = 0; number < senders_.size(); ++number) {
    senders_[number].poll(
        responding_backup_ == number || !is_committing,
        {.requests_ping = slowness_.is_link_suspect(group_.active_time),
         .is_unanswered = is_unanswered,
         .is_blocked = is_blocked(),
         .is_only_backup = group_.down_peer_index == group_.peer_indexes[1 - number]});
  }
  if (!is_handing_over()) {
    writer_.poll(select_responder());
  }
}

std::uint8_t Leader::select_responder() {
  const Duration tolerance = std::max(kLagTolerance, 2 * group_.config.heartbeat_interval) +
                             kLagRoundTripCount * get_min_round_trip_time();
  const auto is_starved = [this](const BackupSender& sender) {
    return sender.get_stall_share().is_starved_beside(group_.stall_meter.get_share());
  };
  if (!std::ranges::all_of(senders_, is_starved)) {
    unstarved_backup_time_ = group_.active_time;
  } else if (group_.active_time - unstarved_backup_time_ >= kBackupsStarvedTime) {
    backups_starved_end_time_ = group_.active_time + kMinLeaderResponseTime;
  }
  const auto is_fit = [&](const BackupSender& sender) {
    return sender.get_readiness().can_respond && sender.get_lag_time() < tolerance &&
           group_.active_time >= backups_starved_end_time_;
  };
  has_standby_ = std::ranges::all_of(senders_, is_fit);
  // Only the successor can count as starved, so that its growing stable period limits the changes.
  const bool is_successor_starved = has_standby_ && senders_[0].get_stall_share().is_starved_beside(
                                                        senders_[1].get_stall_share());
  const auto backup_number = responder_selector_.select_backup(
      {is_fit(senders_[0]) && !is_successor_starved, is_fit(senders_[1])}, group_.active_time);
  if (backup_number != responding_backup_) {
    responding_backup_ = backup_number;
    group_.metrics.responder_changes.add();
  }
  return backup_number ? group_.peer_indexes[*backup_number] : group_.replica_index;
}

LogDemand Leader::get_demand() const {
  const LogDemand first = senders_[0].get_demand();
  const LogDemand second = senders_[1].get_demand();
  return {std::min(first.needed_index, second.needed_index),
          std::min(first.rebuild_index, second.rebuild_index)};
}

bool Leader::is_disk_stalled(Duration apply_stall_time) const {
  return std::min(std::max({writer_.get_stall_time(), apply_stall_time,
                            group_.active_time - no_own_backlog_time_}),
                  group_.active_time - backups_unfit_time_) >= kDiskStallTimeout;
}

}  // namespace kestrel::replication
