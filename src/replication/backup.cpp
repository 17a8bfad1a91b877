#include "replication/backup.h"

#include <algorithm>
#include <utility>

namespace kestrel::replication {

void Backup::on_prepare(Bytes message) {
  const auto prepare = load_value<Prepare>(message);
  const std::uint64_t previous_index = prepare.previous.index;
  leader_commit_index_ = std::max(leader_commit_index_, prepare.commit_index);
  leader_quorum_index_ = std::max(leader_quorum_index_, prepare.quorum_index);
  Ack& ack = schedule_ack(prepare.send_time, 0);

  if (log_.has_position(prepare.previous)) {
    append_entries(message);
    while (const auto buffered = prepares_.take_ready_message(get_matched_index())) {
      append_entries(*buffered);
    }
  } else if (prepare.entry_count > 0) {
    group_.metrics.reordered_datagrams.add();
    prepares_.insert_message(get_matched_index(), previous_index,
                             previous_index + prepare.entry_count, message);
  }
  if (prepare.entry_count == 0) {
    ack.is_probe_reply = true;
    prepares_.request_all_gaps(get_matched_index(), previous_index);
  }
}

/// Committed entries need no comparison: every later leader has them.
std::uint64_t Backup::get_matched_index() const {
  return std::max(verified_index_, log_.get_commit_index());
}

/// The log matches the leader's through the index before the first entry of `message`.
void Backup::append_entries(Bytes message) {
  std::uint64_t index = consume_value<Prepare>(message)->previous.index;
  while (const auto entry = consume_entry(message)) {
    if (!store_entry(*entry, index + 1)) {
      break;  // The leader retransmits the remainder.
    }
    ++index;
  }
  verified_index_ = std::max(verified_index_, index);
}

bool Backup::store_entry(const LogEntry& entry, std::uint64_t index) {
  if (log_.has_position({entry.header.view, index})) {
    return true;
  }
  if (index <= log_.get_last_index()) {
    group_.check_result(log_.truncate_suffix(index - 1));
  }
  return !group_.failure && log_.append_entry(entry);
}

void Backup::on_chunk(Bytes message) {
  const auto chunk = load_value<Chunk>(message);
  if (log_.has_position(chunk.checkpoint)) {
    log_.advance_commit_index(chunk.checkpoint.index);
    schedule_ack(chunk.send_time, 0);
    return;
  }
  if (!transfer_ || chunk.checkpoint.index > transfer_->checkpoint.index) {
    transfer_ = Transfer{.checkpoint = chunk.checkpoint, .size = chunk.checkpoint_size};
    transfer_->bytes.reserve(chunk.checkpoint_size);
  }
  if (chunk.checkpoint != transfer_->checkpoint) {
    return;
  }
  Ack& ack = schedule_ack(chunk.send_time, chunk.checkpoint.index);
  ReorderBuffer& chunks = transfer_->chunks;
  if (message.size() == sizeof(Chunk)) {
    ack.is_probe_reply = true;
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
  append_bytes(transfer_->bytes, message.subspan(sizeof(Chunk)));
  ++transfer_->chunk_count;
}

void Backup::poll(bool can_lead) {
  const std::uint64_t matched_index = get_matched_index();
  const std::uint64_t quorum_index = std::min(matched_index, log_.get_quorum_index());
  if ((pending_ack_ || quorum_index > acknowledged_quorum_index_) &&
      ack_pacer_.try_send(MonotonicTime{group_.active_time})) {
    send_ack(quorum_index, can_lead);
  }
  // This copy and the leader's are a quorum, so the commit needs no message from the leader.
  log_.on_quorum(std::min(quorum_index, leader_quorum_index_));
  log_.advance_commit_index(std::min(matched_index, leader_commit_index_));
  if (transfer_) {
    advance_transfer();
  }
}

void Backup::on_entries_applied() {
  has_caught_up_ |=
      applier_.get_applied_view() == view_ && applier_.get_applied_index() >= leader_commit_index_;
}

void Backup::advance_transfer() {
  if (log_.has_position(transfer_->checkpoint)) {
    transfer_.reset();
  } else if (transfer_->bytes.size() == transfer_->size &&
             applier_.can_install_checkpoint(transfer_->bytes)) {
    applier_.install_checkpoint(std::exchange(transfer_->bytes, {}));
  }
}

Ack& Backup::schedule_ack(Duration send_time, std::uint64_t checkpoint_index) {
  if (!pending_ack_) {
    pending_ack_.emplace();
  }
  pending_ack_->echoed_send_time = send_time;
  pending_ack_->checkpoint_index = checkpoint_index;
  return *pending_ack_;
}

void Backup::send_ack(std::uint64_t quorum_index, bool can_lead) {
  Ack ack = std::exchange(pending_ack_, std::nullopt).value_or(Ack{});
  ack.checkpoint_index = transfer_ ? ack.checkpoint_index : 0;  // It may have ended while paced.
  const bool is_chunk_ack = ack.checkpoint_index != 0;
  ack.requests_leadership =
      can_lead && group_.replica_index == 0 && group_.config.prefer_first_replica;
  ack.view = view_;
  ack.nonce = group_.node.nonce;
  ack.matched_index = get_matched_index();
  ack.quorum_index = quorum_index;
  ack.chunk_count = is_chunk_ack ? transfer_->chunk_count : 0;
  ReorderBuffer& buffer = is_chunk_ack ? transfer_->chunks : prepares_;
  group_.send_message(get_view_owner(view_), ack,
                      std::as_bytes(std::span{buffer.get_requested_gaps()}));
  buffer.clear_requested_gaps();
  acknowledged_quorum_index_ = quorum_index;
}

}  // namespace kestrel::replication
