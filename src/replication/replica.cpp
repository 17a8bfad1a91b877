#include "replication/replica.h"

#include <spdlog/spdlog.h>

namespace kestrel {

using namespace replication;

namespace {

constexpr std::uint64_t kApplyPollCount = 32;

}  // namespace

Replica::Replica(const NodeContext& context, Disk& disk, StateMachine& state_machine)
    : group_{context},
      disk_{disk},
      state_machine_{state_machine},
      applier_{group_, disk, log_, digests_, state_machine} {}

std::size_t Replica::get_max_command_size(const ClusterConfig& config) {
  return get_max_entry_size(config) - sizeof(EntryHeader) - sizeof(CommandSize);
}

bool Replica::is_serving() const {
  return is_leader() || (backup_ && backup_->has_caught_up() && state_.is_voter() &&
                         state_.is_synced() && election_.get_role() == ReplicaRole::kBackup);
}

bool Replica::is_stopped() const { return election_.get_role() == ReplicaRole::kStopped; }

bool Replica::propose(Bytes header, Bytes body, ClockReading now) {
  const std::size_t max_size = get_max_command_size(group_.node.config);
  KESTREL_ASSERT(header.size() + body.size() <= max_size, "command size {} > {}",
                 header.size() + body.size(), max_size);
  return is_leader() && leader_->propose(header, body, now.wall);
}

void Replica::on_datagram(const Datagram& datagram, ClockReading now) {
  if (!is_open_ || is_stopped() || group_.failure) {
    return;
  }
  advance_clock(now.monotonic);
  const std::uint8_t peer_index = datagram.source.replica_index;
  const bool is_peer = peer_index < kReplicaCount && peer_index != group_.replica_index &&
                       datagram.source == get_replica(group_.node.node_id, peer_index);
  if (!is_peer || datagram.payload.size() < sizeof(MessageTag) ||
      !dispatch_message(peer_index, datagram.payload)) {
    group_.metrics.malformed_datagrams.add();
  }
}

/// Returns false if `message` is too short or of an unknown type.
bool Replica::dispatch_message(std::uint8_t peer_index, Bytes message) {
  Bytes body = message;
  switch (load_value<MessageTag>(message)) {
    case MessageTag::kPrepare: {
      const auto prepare = consume_value<Prepare>(body);
      if (prepare && accept_leader_message(peer_index, prepare->view)) {
        backup_->on_prepare(message);
      }
      return prepare.has_value();
    }
    case MessageTag::kChunk: {
      const auto chunk = consume_value<Chunk>(body);
      if (chunk && accept_leader_message(peer_index, chunk->view)) {
        backup_->on_chunk(message);
      }
      return chunk.has_value();
    }
    case MessageTag::kAck: {
      const auto ack = consume_value<Ack>(body);
      if (ack && election_.on_backup_message(ack->view)) {
        leader_->on_ack(peer_index, *ack, body);
      }
      return ack.has_value();
    }
    case MessageTag::kStatus: {
      const auto status = consume_value<Status>(body);
      if (status) {
        election_.on_status(peer_index, *status);
        update_role();
      }
      return status.has_value();
    }
    case MessageTag::kHandover: {
      const auto handover = consume_value<Handover>(body);
      if (handover) {
        election_.on_handover(handover->view);
        update_role();
      }
      return handover.has_value();
    }
    case MessageTag::kDigest: {
      const auto digest = consume_value<Digest>(body);
      if (digest) {
        digests_.on_digest(peer_index, *digest);
      }
      return digest.has_value();
    }
  }
  return false;
}

bool Replica::accept_leader_message(std::uint8_t peer_index, std::uint64_t view) {
  const bool is_current = election_.on_leader_message(peer_index, view);
  update_role();
  return is_current;
}

/// A Backup outlives a leader timeout, because the same view continues if the leader returns.
void Replica::update_role() {
  const ReplicaRole role = election_.get_role();
  if (leader_ && role != ReplicaRole::kLeader) {
    leader_.reset();
  }
  if (backup_ && (backup_->get_view() != get_view() || role == ReplicaRole::kStopped)) {
    backup_.reset();
  }
  if (!leader_ && role == ReplicaRole::kLeader) {
    leader_.emplace(group_, log_, applier_, get_view());
  }
  if (!backup_ && role == ReplicaRole::kBackup) {
    backup_.emplace(group_, log_, applier_, get_view());
  }
}

void Replica::on_poll(ClockReading now) {
  if (is_stopped()) {
    return;
  }
  advance_clock(now.monotonic);
  is_open_ = is_open_ || group_.check_result(open_storage());
  if (!group_.failure && group_.check_result(check_health())) {
    run_protocol(now.wall);
  }
  if (group_.failure) {
    spdlog::error("{}: leaving the group until restarted: {}", group_.name,
                  group_.failure->message);
    group_.metrics.failures.add();
    leave_group();
  }
  publish_state();
}

/// Datagrams go out before commands are applied, so that the peers work in parallel.
void Replica::run_protocol(WallTime time) {
  state_.poll();
  if (leader_ && leader_->is_disk_stalled()) {
    election_.resign_view("the journal accepts no appends");
  }
  election_.poll();
  update_role();
  if (leader_) {
    leader_->poll(time);
  }
  log_.poll();
  if (leader_) {
    leader_->update_commit_index();
  } else if (backup_) {
    backup_->poll(is_serving() && !state_machine_.is_backfilling() &&
                  applier_.get_applied_index() == log_.get_commit_index());
  }
  applier_.poll(choose_last_applied_index());
  if (backup_) {
    backup_->on_entries_applied();
  }
  applier_.trim_log(leader_ ? leader_->get_needed_index() : UINT64_MAX);
  digests_.poll();
}

/// Paced acks commit many entries at once. A leader for which a backup responds spreads them over
/// its next polls, so that new commands do not wait.
std::uint64_t Replica::choose_last_applied_index() const {
  const PacingConfig& pacing = group_.node.config.pacing;
  if (!is_leader() || !pacing.respond_from_backup || pacing.replication_interval == Duration{}) {
    return log_.get_commit_index();
  }
  const std::uint64_t unapplied_count = log_.get_commit_index() - applier_.get_applied_index();
  return applier_.get_applied_index() + (unapplied_count + kApplyPollCount - 1) / kApplyPollCount;
}

void Replica::on_stop() {
  if (!is_open_ || is_stopped()) {
    return;
  }
  leave_group();
  if (group_.failure || !group_.check_result(check_health()) ||
      !group_.check_result(log_.close())) {
    spdlog::error("{}: no clean stop was recorded: {}", group_.name, group_.failure->message);
  }
  publish_state();
}

Result<> Replica::open_storage() {
  const auto checkpoint = applier_.load_checkpoint();
  KESTREL_RETURN_IF_ERROR(checkpoint);
  KESTREL_RETURN_IF_ERROR(log_.open(disk_, *checkpoint));
  spdlog::info("{}: storage is {}: view {}, checkpoint index {}, last index {}", group_.name,
               describe_integrity(state_.get_integrity()), get_view(), checkpoint->index,
               log_.get_last_index());
  return {};
}

Result<> Replica::check_health() {
  if (auto error = disk_.get_error()) {
    return tl::unexpected{std::move(*error)};
  }
  if (const auto index = digests_.get_diverged_index()) {
    KESTREL_RETURN_IF_ERROR(state_.record_divergence());
    return make_error("the state at index {} differs from both peers'", *index);
  }
  return {};
}

void Replica::advance_clock(MonotonicTime now) {
  if (now > last_clock_reading_) {
    group_.active_time += std::min(now - last_clock_reading_, group_.config.heartbeat_interval);
    last_clock_reading_ = now;
  }
}

void Replica::leave_group() {
  election_.leave_group();
  update_role();
}

void Replica::publish_state() {
  const bool is_backfilling = state_machine_.is_backfilling();
  const char* state = "electing";
  if (is_serving()) {
    state = leader_ ? "leader" : (is_backfilling ? "recovering" : "backup");
  } else if (is_stopped()) {
    state = group_.failure ? "failed" : "stopped";
  } else if (election_.is_blocked()) {
    state = "blocked";
  } else if (!state_.is_voter() || election_.get_role() == ReplicaRole::kBackup) {
    state = "recovering";
  }
  group_.node.metrics.set_state(state, is_serving() && !is_backfilling);
  group_.metrics.view.set(get_view());
  group_.metrics.commit_index.set(log_.get_commit_index());
}

}  // namespace kestrel
