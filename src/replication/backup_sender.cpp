#include "replication/backup_sender.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

namespace kestrel::replication {
namespace {

/// A backup that has more than this to receive is catching up.
constexpr std::uint64_t kMaxLiveBytes = 256 << 10;
/// It gets the live traffic's rate twice, plus one byte per this time (50 MB/s).
constexpr Duration kCatchUpTimePerByte = 20ns;
/// It gets at most this much more than the live traffic in a round trip, which bounds the queue
/// that it builds on a slower link. The second value applies while commits may be waiting for it.
constexpr std::int64_t kCatchUpBytesPerRoundTrip = 128 << 10;
constexpr std::int64_t kUrgentBytesPerRoundTrip = 512 << 10;
/// The most time that one poll converts to credit. Without a limit, long polls lengthen the next.
constexpr Duration kMaxCreditTime = 1ms;
constexpr std::int64_t kUrgentBytesPerPoll = 192 << 10;
/// Credit that waited for a send interval or a file read is kept, up to this size of one burst.
constexpr std::int64_t kMaxKeptCreditBytes = 256 << 10;
/// Bounds one burst of retransmits.
constexpr std::size_t kMaxRetransmitBytesPerAck = 256 << 10;
constexpr Duration kMinProbeTimeout = 500us;
/// A backup that is silent this long holds back neither log trimming nor a checkpoint buffer.
constexpr Duration kSilenceTimeout = 5s;
/// The log is kept for a rebuild while that progresses, up to this size.
constexpr Duration kRebuildStallTimeout = 30s;
constexpr std::uint64_t kMaxRebuildBytes = 8ULL << 30;

}  // namespace

BackupSender::BackupSender(GroupContext& group, ReplicatedLog& log, Applier& applier,
                           LogPosition view_start, std::uint8_t peer_index)
    : group_{group},
      log_{log},
      applier_{applier},
      view_start_{view_start},
      peer_index_{peer_index},
      sent_number_{view_start.index - 1},
      iterator_{log.get_store()},
      repair_iterator_{log.get_store()},
      credited_offset_{log.get_tail().offset},
      last_poll_time_{group.active_time},
      lag_index_{view_start.index} {
  iterator_.seek_to(sent_number_);
  repair_iterator_.seek_to(sent_number_);
}

bool BackupSender::on_ack(const Ack& ack, Bytes gaps) {
  const bool is_new_process = ack.nonce != last_ack_.nonce;
  if (is_new_process && ack.echoed_send_time <= last_ack_.echoed_send_time) {
    return false;  // It may be a delayed ack from the backup's previous process.
  }
  if (!check_history(ack.matched)) {
    return false;
  }
  const bool is_newest = ack.echoed_send_time > last_ack_.echoed_send_time;
  if (is_newest) {
    last_round_trip_time_ = group_.get_log_time() - ack.echoed_send_time;
    round_trip_time_ += (last_round_trip_time_ - round_trip_time_) / 8;
  }
  if (ack.echoed_send_time >= last_ack_.echoed_send_time) {
    last_ack_ = ack;
  }
  last_ack_time_ = group_.active_time;
  if (ack.quorum_index > 0) {
    confirmed_time_ = std::max(confirmed_time_, ack.echoed_send_time);
  }
  // An ack stays valid if its sender then loses data: it recovers all of this log before it votes.
  peer_quorum_index_ = std::max(peer_quorum_index_, ack.quorum_index);
  if (is_new_process) {
    matched_index_ = ack.matched.index;
    restart_stream(nullptr);
    ack_loss_ = {};
  }
  ack_loss_.add_ack(ack.number, group_.active_time);
  matched_index_ = std::max(matched_index_, ack.matched.index);
  select_stream();

  if (ack.checkpoint_index != (checkpoint_ ? checkpoint_->get_position().index : 0)) {
    return true;
  }
  // A backup discards its chunks whenever it leaves the view, which it can rejoin in one process.
  if (checkpoint_ && is_newest && ack.chunk_count < acknowledged_number_) {
    restart_stream(checkpoint_);
  }
  is_rebuilding_ = is_rebuilding_ || checkpoint_;
  acknowledge_through(checkpoint_ ? std::min<std::uint64_t>(ack.chunk_count, get_last_number())
                                  : matched_index_);
  if (ack.is_heartbeat_reply && !gaps.empty()) {
    if (ack.echoed_send_time <= last_probe_repair_time_) {
      return true;  // The heartbeat is older than the last retransmission of these gaps.
    }
    last_probe_repair_time_ = group_.get_log_time();
  }
  retransmit_gaps(gaps);
  return true;
}

/// Shows a backup with another history the entry at which it differs, so that it stops.
bool BackupSender::check_history(HistoryPosition matched) {
  const std::uint64_t index = std::min(matched.index, log_.get_last_index());
  if (index == matched.index && log_.get_position(index).history_id == matched.id) {
    return true;
  }
  if (group_.active_time >= probe_time_) {
    send_heartbeat(index);
    probe_time_ = group_.active_time + group_.config.heartbeat_interval;
  }
  return false;
}

void BackupSender::poll(bool is_urgent, LeaderFlags flags) {
  flags_ = flags;
  select_stream();
  add_catch_up_credit(is_urgent);
  send_heartbeat_if_due();
  if (peer_quorum_index_ >= lag_index_) {
    lag_index_ = log_.get_commit_index();
    lag_start_time_ = group_.active_time;
    is_rebuilding_ = is_rebuilding_ && is_catching_up();
  }
}

Duration BackupSender::get_deadline() const {
  const bool can_send = sent_number_ < get_last_number() && !window_.is_full() && is_responsive();
  if (can_send) {
    return group_.active_time;
  }
  return window_.is_empty() ? heartbeat_time_ : std::min(heartbeat_time_, probe_time_);
}

LogDemand BackupSender::get_demand() const {
  if (!is_responsive()) {
    return {};
  }
  const std::uint64_t index = checkpoint_ ? checkpoint_->get_position().index : matched_index_;
  const bool is_rebuild_progressing =
      is_rebuilding_ && group_.active_time - last_progress_time_ < kRebuildStallTimeout &&
      log_.get_tail().offset -
              (checkpoint_ ? rebuild_start_offset_ : iterator_.get_cursor().offset) <
          kMaxRebuildBytes;
  return {index, is_rebuild_progressing ? index : UINT64_MAX};
}

bool BackupSender::is_responsive() const {
  return last_ack_.nonce != 0 && group_.active_time - last_ack_time_ < kSilenceTimeout;
}

bool BackupSender::is_catching_up() const {
  return checkpoint_ || log_.get_tail().offset - iterator_.get_cursor().offset > kMaxLiveBytes;
}

std::size_t BackupSender::get_chunk_size() const {
  return group_.node.config.get_max_payload_size() - sizeof(Chunk);
}

std::uint64_t BackupSender::get_last_number() const {
  return checkpoint_ ? (checkpoint_->bytes.size() - 1) / get_chunk_size() + 1
                     : log_.get_last_index();
}

void BackupSender::restart_stream(std::shared_ptr<const CheckpointImage> checkpoint) {
  checkpoint_ = std::move(checkpoint);
  acknowledged_number_ = checkpoint_ ? 0 : matched_index_;
  sent_number_ = acknowledged_number_;
  last_progress_time_ = group_.active_time;
  window_.clear();
}

void BackupSender::select_stream() {
  if (checkpoint_ && (matched_index_ >= checkpoint_->get_position().index || !is_responsive())) {
    restart_stream(nullptr);
  }
  if (!checkpoint_ && matched_index_ < log_.get_base_index() && is_responsive()) {
    restart_stream(applier_.get_checkpoint());
    rebuild_start_offset_ = log_.get_tail().offset;
    group_.metrics.checkpoint_transfers.add();
    spdlog::info("{}: sending the checkpoint at index {} to replica {}, which is at index {}",
                 group_.name, checkpoint_->get_position().index, peer_index_, matched_index_);
  }
}

void BackupSender::acknowledge_through(std::uint64_t number) {
  if (number > acknowledged_number_) {
    acknowledged_number_ = number;
    sent_number_ = std::max(sent_number_, number);
    last_progress_time_ = group_.active_time;
    window_.release_through(number);
    reset_probe_timer();
  }
}

void BackupSender::reset_probe_timer() {
  probe_timeout_ = std::max(2 * round_trip_time_, kMinProbeTimeout);
  probe_time_ = group_.active_time + probe_timeout_;
}

void BackupSender::retransmit_gaps(Bytes gaps) {
  std::size_t sent_bytes = 0;
  while (const auto gap = consume_value<Gap>(gaps)) {
    Gap range{std::max(gap->previous, acknowledged_number_), std::min(gap->last, sent_number_)};
    while (range.previous < range.last && sent_bytes < kMaxRetransmitBytesPerAck) {
      const SentDatagram sent = send_range(range, repair_iterator_);
      if (sent.size == 0) {
        return;
      }
      range.previous = sent.last_number;
      sent_bytes += sent.size;
      window_.on_loss();
      group_.metrics.retransmits.add();
    }
  }
}

void BackupSender::add_catch_up_credit(bool is_urgent) {
  const Duration elapsed = group_.active_time - std::exchange(last_poll_time_, group_.active_time);
  const std::uint64_t end_offset = log_.get_tail().offset;
  const auto live_credit =
      static_cast<std::int64_t>(end_offset - std::exchange(credited_offset_, end_offset));
  const std::int64_t cpu_credit =
      is_urgent ? kUrgentBytesPerPoll
                : live_credit + std::min(elapsed, kMaxCreditTime) / kCatchUpTimePerByte;
  const std::int64_t bytes_per_round_trip =
      is_urgent ? kUrgentBytesPerRoundTrip : kCatchUpBytesPerRoundTrip;
  // The average shows a growing queue too late.
  const Duration round_trip_time = std::max(round_trip_time_, last_round_trip_time_);
  const std::int64_t link_credit = bytes_per_round_trip * elapsed / (round_trip_time + 1ns);
  // Credit that a full window left unused shows a slow link or backup, which a burst would harm.
  // Debt must not outlast the catch-up.
  credit_bytes_ =
      is_catching_up() ? std::min(credit_bytes_, is_waiting_locally_ ? kMaxKeptCreditBytes : 0) : 0;
  credit_bytes_ += live_credit + std::min(cpu_credit, link_credit);
}

bool BackupSender::send_new_data(Urgency urgency) {
  const std::uint64_t last_number = get_last_number();
  const bool is_limited = is_catching_up();
  const auto can_send = [&] {
    return sent_number_ < last_number && !window_.is_full() && (!is_limited || credit_bytes_ > 0);
  };
  is_waiting_locally_ = can_send();
  if (!is_waiting_locally_) {
    return true;
  }
  if (!group_.is_link_ready(peer_index_, urgency)) {
    return false;
  }
  do {
    const SentDatagram sent = send_range({sent_number_, last_number}, iterator_);
    if (sent.size == 0) {
      return true;
    }
    if (window_.is_empty()) {
      reset_probe_timer();
    }
    window_.add_item(sent.last_number, sent.size);
    sent_number_ = sent.last_number;
    credit_bytes_ -= static_cast<std::int64_t>(sent.size);
  } while (can_send());
  is_waiting_locally_ = false;
  return true;
}

void BackupSender::announce_progress() {
  // In fsync mode a backup commits after the leader's sync, or else after the other backup's.
  const Heartbeat& last = last_heartbeat_;
  const std::uint64_t durable_index = std::max(log_.get_quorum_index(), log_.get_commit_index());
  const std::uint64_t requested_index = log_.get_requested_sync_index();
  const bool has_news =
      group_.is_fsync()
          ? std::min(durable_index, sent_number_) > std::max(last.quorum_index, last.commit_index)
          : requested_index > last.requested_sync_index ||
                std::min(log_.get_group_synced_index(), requested_index) > last.group_synced_index;
  if (has_news && !checkpoint_) {
    send_heartbeat(sent_number_);
  }
}

void BackupSender::send_heartbeat_if_due() {
  const Duration now = group_.active_time;
  if (!window_.is_empty() && now >= probe_time_) {
    probe_timeout_ = std::min(2 * probe_timeout_, group_.config.heartbeat_interval);
    probe_time_ = now + probe_timeout_;
    group_.metrics.probes.add();
  } else if (now < heartbeat_time_) {
    return;
  }
  // Both senders use the same times, so that an idle leader wakes once for both.
  const Duration interval = group_.config.heartbeat_interval;
  heartbeat_time_ = now - now % interval + interval;
  if (checkpoint_) {
    send_chunk(sent_number_, {});
  } else {
    send_heartbeat(std::max(sent_number_, log_.get_base_index()));
  }
}

BackupSender::SentDatagram BackupSender::send_range(Gap range, LogIterator& iterator) {
  if (!checkpoint_) {
    return send_entries(range, iterator);
  }
  const Bytes remainder = Bytes{checkpoint_->bytes}.subspan(range.previous * get_chunk_size());
  const Bytes chunk = remainder.first(std::min(remainder.size(), get_chunk_size()));
  send_chunk(range.previous, chunk);
  return {range.previous + 1, chunk.size()};
}

BackupSender::SentDatagram BackupSender::send_entries(Gap range, LogIterator& iterator) {
  if (range.previous < log_.get_base_index()) [[unlikely]] {
    return {};
  }
  if (iterator.get_index() != range.previous) [[unlikely]] {
    iterator.seek_to(range.previous);
  }
  const Bytes available = iterator.read_entries();
  const LogCursor& cursor = iterator.get_cursor();
  const LogPosition previous = cursor.get_position();
  const std::uint64_t start_offset = cursor.offset;
  Bytes remainder =
      available.first(std::min(available.size(), get_max_entry_size(group_.node.config)));
  while (cursor.index < range.last) {
    const auto entry = consume_entry(remainder);
    if (!entry) {
      break;
    }
    iterator.advance(*entry);
  }
  const Bytes entries = available.first(cursor.offset - start_offset);
  if (entries.empty()) [[unlikely]] {
    if (auto error = iterator.take_error()) {
      group_.metrics.corruptions.add();
      if (!replace_committed_entry(range.previous + 1)) {
        log_.record_read_error(range.previous, std::move(*error));
      }
    } else if (!available.empty() && !replace_committed_entry(range.previous + 1)) {
      group_.failure = {fmt::format("log entry {} does not fit mtu {}; restore the previous mtu",
                                    range.previous + 1, group_.node.config.mtu)};
    }
    return {};
  }
  const bool is_durable = log_.get_quorum_index() >= cursor.index;
  if (previous.view == view_start_.view) [[likely]] {
    group_.send_message(peer_index_, Append{is_durable, previous.index}, entries);
  } else {
    const Prepare prepare{
        .is_leader_durable = is_durable, .view = view_start_.view, .previous = previous};
    group_.send_message(peer_index_, prepare, entries);
  }
  return {cursor.index, entries.size()};
}

/// The backup gets a checkpoint instead of the entry. Returns false if `index` is not committed.
bool BackupSender::replace_committed_entry(std::uint64_t index) {
  if (index > log_.get_commit_index()) {
    return false;
  }
  applier_.replace_log_prefix(index);
  return true;
}

void BackupSender::send_heartbeat(std::uint64_t last_sent_index) {
  last_heartbeat_ = {.requests_ping = flags_.requests_ping,
                     .is_unanswered = flags_.is_unanswered,
                     .is_blocked = flags_.is_blocked,
                     .is_only_backup = flags_.is_only_backup,
                     .view = view_start_.view,
                     .history_id = view_start_.history_id,
                     .send_time = group_.get_log_time(),
                     .last_sent = log_.get_position(last_sent_index),
                     .commit_index = log_.get_commit_index(),
                     .quorum_index = log_.get_quorum_index(),
                     .requested_sync_index = log_.get_requested_sync_index(),
                     .group_synced_index = log_.get_group_synced_index(),
                     .echoed_nonce = last_ack_.nonce,
                     .echoed_ack_time = last_ack_.send_time};
  group_.send_message(peer_index_, last_heartbeat_);
}

void BackupSender::send_chunk(std::uint64_t previous_number, Bytes chunk) {
  const Chunk header{.previous_number = static_cast<std::uint32_t>(previous_number),
                     .view = view_start_.view,
                     .send_time = group_.get_log_time(),
                     .checkpoint = checkpoint_->get_position(),
                     .checkpoint_size = checkpoint_->bytes.size()};
  group_.send_message(peer_index_, header, chunk);
}

}  // namespace kestrel::replication
