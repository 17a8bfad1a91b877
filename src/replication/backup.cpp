#include "replication/backup.h"

#include <algorithm>
#include <utility>

namespace kestrel::replication {
namespace {

/// Nothing on an order's path waits for an ack, and one for each entry would cost both replicas
/// about as much as the entry.
constexpr Duration kMinAckInterval = 20us;

}  // namespace

bool Backup::on_append(Bytes message) { return history_id_ && receive_batch(message); }

void Backup::on_prepare(Bytes message) {
  if (check_history(load_value<Prepare>(message).previous)) {
    std::ignore = receive_batch(message);
  }
}

void Backup::on_heartbeat(const Heartbeat& heartbeat) {
  if (!check_history(heartbeat.last_sent)) {
    return;
  }
  history_id_ = heartbeat.history_id;
  is_leader_unanswered_ = heartbeat.is_unanswered;
  is_leader_blocked_ = heartbeat.is_blocked;
  const std::uint8_t third_index = get_third_index(group_.replica_index, get_view_owner(view_));
  group_.down_peer_index = heartbeat.is_only_backup ? std::optional{third_index} : std::nullopt;
  is_stall_report_accepted_ = heartbeat.accepts_stall_reports;
  on_leader_time(heartbeat.send_time);
  if (heartbeat.echoed_nonce == group_.node.nonce) {
    confirmed_ack_time_ = std::max(confirmed_ack_time_, heartbeat.echoed_ack_time);
    group_.clock.on_leader_round_trip(
        view_, heartbeat.send_time, group_.clock.find_earliest_instant(heartbeat.echoed_ack_time));
  }
  leader_commit_index_ = std::max(leader_commit_index_, heartbeat.commit_index);
  leader_quorum_index_ = std::max(leader_quorum_index_, heartbeat.quorum_index);
  log_.request_sync(heartbeat.requested_sync_index);
  log_.on_group_synced(heartbeat.group_synced_index);
  if (log_.has_position(heartbeat.last_sent)) {
    verified_index_ = std::max(verified_index_, heartbeat.last_sent.index);
  }
  batches_.request_all_gaps(get_matched_index(), heartbeat.last_sent.index);
  ack_.checkpoint_index = 0;
  ack_.is_heartbeat_reply = true;
  if (heartbeat.requests_ping) {
    link_probe_.send_train_if_due();
  }
}

void Backup::on_leader_time(LogTime send_time) {
  group_.clock.on_leader_time(send_time, group_.now.monotonic);
  ack_.echoed_send_time = std::max(ack_.echoed_send_time, send_time);
  is_ack_pending_ = true;
}

/// Every leader has all committed entries, so a difference means that this log is not its group's.
bool Backup::check_history(const LogPosition& position) {
  if (log_.contradicts(position)) {
    group_.record_divergence(
        fmt::format("the committed entry {} belongs to another history than that of the leader of "
                    "view {}",
                    position.index, view_));
  }
  return !group_.failure;
}

/// Committed entries need no comparison: every later leader has them.
std::uint64_t Backup::get_matched_index() const {
  return std::max(verified_index_, log_.get_commit_index());
}

Backup::EntryBatch Backup::decode_batch(Bytes message) const {
  if (load_value<MessageTag>(message) == MessageTag::kPrepare) [[unlikely]] {
    const auto prepare = load_value<Prepare>(message);
    return {prepare.previous, message.subspan(sizeof(Prepare)), prepare.is_leader_durable};
  }
  const auto append = load_value<Append>(message);
  return {{view_, append.get_previous_index(get_matched_index()), *history_id_},
          message.subspan(sizeof(Append)),
          append.is_leader_durable()};
}

/// Returns whether the first entry is intact, which proves the view of an Append.
bool Backup::receive_batch(Bytes message) {
  const EntryBatch batch = decode_batch(message);
  if (!(log_.has_position(batch.previous) ? append_batch(batch) : buffer_batch(batch, message))) {
    return false;
  }
  while (const auto buffered = batches_.take_ready_message(get_matched_index())) {
    if (const EntryBatch next = decode_batch(*buffered); log_.has_position(next.previous)) {
      append_batch(next);
    }
  }
  is_ack_pending_ = true;
  return true;
}

bool Backup::buffer_batch(const EntryBatch& batch, Bytes message) {
  Bytes entries = batch.entries;
  const auto first_entry = consume_entry(entries);
  if (!first_entry || !verify_entry(batch.previous, *first_entry)) {
    return false;
  }
  std::uint64_t last_index = batch.previous.index + 1;
  while (consume_entry(entries)) {
    ++last_index;
  }
  group_.metrics.reordered_datagrams.add();
  batches_.insert_message(get_matched_index(), batch.previous.index, last_index, message);
  return true;
}

/// The log matches the leader's through `batch.previous`. Returns whether an entry was intact.
bool Backup::append_batch(EntryBatch batch) {
  LogPosition position = batch.previous;
  bool is_intact = false;
  while (const auto entry = consume_entry(batch.entries)) {
    const auto next_position = verify_entry(position, *entry);
    is_intact |= next_position.has_value();
    if (!next_position || !store_entry(*entry, *next_position)) {
      break;  // The leader retransmits the remainder.
    }
    position = *next_position;
  }
  if (is_intact && !group_.failure) {
    verified_index_ = std::max(verified_index_, position.index);
    leader_quorum_index_ =
        std::max(leader_quorum_index_, batch.is_leader_durable ? position.index : 0);
  }
  return is_intact;
}

bool Backup::store_entry(const StoredEntry& entry, const LogPosition& position) {
  if (position.index <= log_.get_last_index()) [[unlikely]] {
    if (log_.has_position(position)) {
      return check_history(position);
    }
    if (!log_.truncate_suffix(position.index - 1)) {
      return false;
    }
  }
  return log_.append_entry(entry);
}

void Backup::on_chunk(Bytes message) {
  const auto chunk = load_value<Chunk>(message);
  if (!check_history(chunk.checkpoint)) {
    return;
  }
  on_leader_time(chunk.send_time);
  if (log_.has_position(chunk.checkpoint)) {
    log_.advance_commit_index(chunk.checkpoint.index);
    return;
  }
  if (!transfer_ || chunk.checkpoint.index > transfer_->checkpoint.index) {
    transfer_ = Transfer{.checkpoint = chunk.checkpoint, .size = chunk.checkpoint_size};
    transfer_->image.bytes.reserve(chunk.checkpoint_size);
  }
  if (chunk.checkpoint != transfer_->checkpoint) {
    return;
  }
  ack_.checkpoint_index = chunk.checkpoint.index;
  ReorderBuffer& chunks = transfer_->chunks;
  if (message.size() == sizeof(Chunk)) {
    ack_.is_heartbeat_reply = true;
    chunks.request_all_gaps(transfer_->chunk_count, chunk.previous_number);
  } else if (chunk.previous_number > transfer_->chunk_count) {
    group_.metrics.reordered_datagrams.add();
    chunks.insert_message(transfer_->chunk_count, chunk.previous_number, chunk.previous_number + 1,
                          message);
  } else if (chunk.previous_number == transfer_->chunk_count) {
    append_chunk(message);
    while (const auto buffered = chunks.take_ready_message(transfer_->chunk_count)) {
      append_chunk(*buffered);
    }
  }
}

void Backup::append_chunk(Bytes message) {
  append_bytes(transfer_->image.bytes, message.subspan(sizeof(Chunk)));
  ++transfer_->chunk_count;
}

/// This copy and the leader's are a quorum, so the commit needs no message from the leader.
void Backup::update_commit_index() {
  const std::uint64_t matched_index = get_matched_index();
  log_.on_quorum(std::min({matched_index, log_.get_quorum_index(), leader_quorum_index_}));
  log_.advance_commit_index(std::min(matched_index, leader_commit_index_));
}

void Backup::poll(Readiness readiness) {
  const std::uint64_t matched_index = get_matched_index();
  const std::uint64_t requested_index = log_.get_requested_sync_index();
  is_ack_pending_ |=
      std::min(matched_index, log_.get_quorum_index()) > ack_.quorum_index ||
      std::min({matched_index, log_.get_synced_index(), requested_index}) > ack_.synced_index ||
      requested_index > ack_.requested_sync_index ||
      readiness.can_respond != ack_.readiness.can_respond;
  ack_.readiness = readiness;
  if (transfer_) {
    advance_transfer();
  }
  measure_lag();
  report_stalls();
}

void Backup::report_stalls() {
  const StallMeter& meter = group_.stall_meter;
  if (meter.is_busy() && is_stall_report_accepted_ &&
      std::exchange(reported_period_count_, meter.get_period_count()) != meter.get_period_count()) {
    group_.send_message(get_view_owner(view_), StallReport{.share = meter.get_share()});
  }
}

/// The time of a long command does not count, because it delays every replica alike.
void Backup::measure_lag() {
  const Duration elapsed = group_.active_time - std::exchange(lag_poll_time_, group_.active_time);
  lag_sample_age_ += applier_.is_command_unfinished() ? Duration{} : elapsed;
  const bool is_late = lag_sample_age_ > kLagTimeoutCount * group_.config.leader_timeout;
  const bool is_applied = applier_.get_cursor().index >= lag_sample_index_;
  is_lagging_ = is_late || (is_lagging_ && !is_applied);
  if (is_applied) {
    lag_sample_index_ = leader_commit_index_;
    lag_sample_age_ = {};
  }
}

bool Backup::check_caught_up() {
  const LogCursor& applied = applier_.get_cursor();
  has_caught_up_ |=
      applied.context.history_id == history_id_ && applied.index >= leader_commit_index_;
  return has_caught_up_;
}

void Backup::advance_transfer() {
  if (log_.has_position(transfer_->checkpoint)) {
    transfer_.reset();
  } else if (transfer_->image.bytes.size() == transfer_->size &&
             applier_.can_install_checkpoint(transfer_->image)) {
    applier_.install_checkpoint(std::exchange(transfer_->image, {}));
  }
}

void Backup::flush_ack(ClockReading now) {
  const std::uint8_t leader_index = get_view_owner(view_);
  const bool does_commit_wait =
      group_.is_fsync() || log_.get_tail().context.responder_index == leader_index;
  if (now.monotonic < next_ack_time_ ||
      !group_.is_link_ready(leader_index,
                            does_commit_wait ? Urgency::kCritical : Urgency::kBackground)) {
    return;
  }
  const LogPosition matched = log_.get_position(get_matched_index());
  ack_.checkpoint_index = transfer_ ? ack_.checkpoint_index : 0;
  const bool is_chunk_ack = ack_.checkpoint_index != 0;
  ack_.chunk_count = is_chunk_ack ? transfer_->chunk_count : 0;
  ack_.view = view_;
  ack_.nonce = group_.node.nonce;
  ack_.number = ++group_.sent_ack_count;
  ack_.send_time = group_.get_log_time();
  ack_.wall_time = now.wall;
  ack_.backup_link = link_probe_.get_sample();
  ack_.matched = {matched.history_id, matched.index};
  ack_.quorum_index = std::min(matched.index, log_.get_quorum_index());
  ack_.synced_index = std::min(matched.index, log_.get_synced_index());
  ack_.sync_duration = log_.get_store().get_sync_duration();
  ack_.requested_sync_index = log_.get_requested_sync_index();
  ReorderBuffer& buffer = is_chunk_ack ? transfer_->chunks : batches_;
  group_.send_message(leader_index, ack_, std::as_bytes(std::span{buffer.get_requested_gaps()}));
  buffer.clear_requested_gaps();
  ack_.is_heartbeat_reply = false;
  is_ack_pending_ = false;
  next_ack_time_ = now.monotonic + kMinAckInterval;
}

}  // namespace kestrel::replication
