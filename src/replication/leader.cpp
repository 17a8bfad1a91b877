#include "replication/leader.h"

#include <algorithm>
#include <cstring>

namespace kestrel::replication {
namespace {

constexpr Duration kDiskStallTimeout = 500ms;
/// How long a backup may take, beyond its pacing, to acknowledge an entry that is committed.
constexpr Duration kLagTolerance = 500us;
/// Added in fsync mode, where the backups' syncs of one entry end milliseconds apart.
constexpr Duration kSyncLagTolerance = 20ms;
// A change of the first backup resends every unconfirmed response, so network jitter must not
// cause one. These scale the tolerance, and the time before changing back, with the round trip.
constexpr int kLagRoundTripCount = 4;
constexpr int kReturnRoundTripCount = 100;

}  // namespace

Leader::Leader(GroupContext& group, ReplicatedLog& log, Applier& applier, std::uint64_t view)
    : group_{group},
      log_{log},
      view_{view},
      senders_{BackupSender{group, log, applier, view, group.peer_indexes[0]},
               BackupSender{group, log, applier, view, group.peer_indexes[1]}},
      unrecorded_index_{log.get_last_index()},
      second_backup_pacer_{group.node.config.pacing.replication_interval,
                           group.node.node_id.index + 1U},
      lag_threshold_index_{log.get_last_index() + 1} {
  open_entry_.reserve(get_max_entry_size(group.node.config));
  start_entry({});  // Entries of earlier views commit only together with one of this view.
}

bool Leader::propose(Bytes header, Bytes body, WallTime time) {
  if (handover_.is_active()) [[unlikely]] {
    return false;
  }
  const auto command_size = static_cast<CommandSize>(header.size() + body.size());
  const std::size_t entry_size = open_entry_.size() + sizeof(CommandSize) + command_size;
  if (entry_size > get_max_entry_size(group_.node.config) && !append_open_entry()) {
    group_.metrics.refused_proposals.add();
    return false;
  }
  if (open_entry_.size() <= sizeof(EntryHeader)) {
    start_entry(time);
  }
  append_value(open_entry_, command_size);
  append_bytes(open_entry_, header);
  append_bytes(open_entry_, body);
  return true;
}

void Leader::on_ack(std::uint8_t peer_index, const Ack& ack, Bytes gaps) {
  senders_[peer_index == group_.peer_indexes[0] ? 0 : 1].on_ack(ack, gaps);
  if (!ack.requests_leadership) {
    return;
  }
  handover_.on_ready_ack(ack.quorum_index);
  if (handover_.is_active() && ack.matched_index == log_.get_last_index()) {
    group_.send_message(peer_index, Handover{.view = view_});
  }
}

void Leader::poll(WallTime time) {
  handover_.poll(group_.active_time, log_.get_last_index());
  // When traffic stops, an entry without commands records the last commit for journal readers.
  if (open_entry_.empty() && !handover_.is_active() && unrecorded_index_ &&
      *unrecorded_index_ <= log_.get_commit_index() &&
      group_.active_time - last_append_time_ >= group_.config.heartbeat_interval) {
    start_entry(time);
  }
  if (!open_entry_.empty()) {
    append_open_entry();
  }
  select_first_sender();
  const std::size_t first = get_first_sender_index();
  const bool is_committing =
      group_.active_time - last_commit_time_ < group_.config.heartbeat_interval;
  senders_[first].poll(true);  // Commits wait for it.
  // A backlog fills its datagrams without batching, and its credit accrues per poll.
  if (senders_[1 - first].has_backlog() ||
      second_backup_pacer_.try_send(MonotonicTime{group_.active_time})) {
    senders_[1 - first].poll(!is_committing);
  }
}

void Leader::select_first_sender() {
  const Duration pacing_delay = 2 * group_.node.config.pacing.replication_interval;
  const Duration round_trip_time =
      std::min(senders_[0].get_round_trip_time(), senders_[1].get_round_trip_time());
  const Duration network_delay = std::max(round_trip_time - kLagTolerance, Duration{});
  const Duration sync_delay =
      group_.config.durability == Durability::kFsync ? kSyncLagTolerance : Duration{};
  if (group_.active_time >= lag_threshold_deadline_) {
    lag_threshold_index_ = std::max(lag_threshold_index_, next_lag_threshold_index_);
    next_lag_threshold_index_ = log_.get_commit_index();
    lag_threshold_deadline_ = group_.active_time + kLagTolerance + pacing_delay + sync_delay +
                              kLagRoundTripCount * network_delay;
  }
  if (senders_[0].get_quorum_index() < lag_threshold_index_) {
    first_sender_index_ = 1;
    successor_lag_time_ = group_.active_time;
  } else if (senders_[1].get_quorum_index() < lag_threshold_index_ ||
             group_.active_time - successor_lag_time_ >= kReturnRoundTripCount * network_delay) {
    first_sender_index_ = 0;
  }
}

void Leader::update_commit_index() {
  const auto [lower, higher] =
      std::minmax({senders_[0].get_quorum_index(), senders_[1].get_quorum_index()});
  const std::uint64_t previous_commit_index = log_.get_commit_index();
  log_.on_quorum(std::clamp(log_.get_quorum_index(), lower, higher));  // The median of the three.
  if (log_.get_commit_index() > previous_commit_index) {
    last_commit_time_ = group_.active_time;
  }
}

std::uint64_t Leader::get_needed_index() const {
  return std::min(senders_[0].get_needed_index(), senders_[1].get_needed_index());
}

bool Leader::is_disk_stalled() const {
  return stall_start_time_ && group_.active_time - *stall_start_time_ >= kDiskStallTimeout;
}

void Leader::start_entry(WallTime time) {
  open_entry_.clear();
  append_value(open_entry_, EntryHeader{.view = view_, .time = time});
}

bool Leader::append_open_entry() {
  uncommitted_entries_.release_through(log_.get_commit_index());
  if (uncommitted_entries_.is_full()) {
    return false;
  }
  auto header = load_value<EntryHeader>(open_entry_);
  header.commit_index = log_.get_commit_index();
  header.size = open_entry_.size();
  std::memcpy(open_entry_.data(), &header, sizeof(header));
  if (!log_.append_entry({header, open_entry_})) {
    stall_start_time_ = stall_start_time_.value_or(group_.active_time);
    return false;
  }
  if (header.size > sizeof(EntryHeader)) {
    unrecorded_index_ = log_.get_last_index();
  } else if (unrecorded_index_ <= header.commit_index) {
    unrecorded_index_.reset();
  }
  uncommitted_entries_.add_item(log_.get_last_index(), header.size);
  for (BackupSender& sender : senders_) {
    sender.on_entry_appended(header.size);
  }
  last_append_time_ = group_.active_time;
  stall_start_time_.reset();
  open_entry_.clear();
  return true;
}

}  // namespace kestrel::replication
