#include "replication/backup_sender.h"

#include <spdlog/spdlog.h>

#include <utility>

namespace kestrel::replication {
namespace {

/// A lagging backup gets the live traffic's rate plus one byte per this time (50 MB/s).
constexpr Duration kCatchUpTimePerByte = 20ns;
/// It also gets at most this much more in a round trip, which bounds the queue that it builds on a
/// slower link. The second value applies while commits may be waiting for it.
constexpr std::int64_t kCatchUpBytesPerRoundTrip = 128 << 10;
constexpr std::int64_t kUrgentBytesPerRoundTrip = 512 << 10;
/// Pacing charges this for each datagram's system call, which dominates at a small MTU.
constexpr std::int64_t kDatagramCostBytes = 4 << 10;
/// The most time that one poll converts to credit. Without a limit, long polls lengthen the next.
constexpr Duration kMaxBusyCreditTime = 400us;
constexpr Duration kMaxIdleCreditTime = 1ms;
constexpr std::int64_t kUrgentBytesPerPoll = 192 << 10;
/// Bounds one burst of retransmits.
constexpr std::size_t kMaxRetransmitBytesPerAck = 256 << 10;
constexpr Duration kMinProbeTimeout = 250us;
/// A backup that is silent this long holds back neither log trimming nor a checkpoint buffer.
constexpr Duration kSilenceTimeout = 5s;

}  // namespace

BackupSender::BackupSender(GroupContext& group, ReplicatedLog& log, Applier& applier,
                           std::uint64_t view, std::uint8_t peer_index)
    : group_{group},
      log_{log},
      applier_{applier},
      view_{view},
      peer_index_{peer_index},
      sent_number_{log.get_last_index()},
      last_poll_time_{group.active_time} {}

void BackupSender::on_ack(const Ack& ack, Bytes gaps) {
  if (ack.nonce != peer_nonce_ && ack.echoed_send_time <= newest_echoed_time_) {
    return;  // A delayed ack from the backup's previous process.
  }
  newest_echoed_time_ = std::max(newest_echoed_time_, ack.echoed_send_time);
  last_ack_time_ = group_.active_time;
  if (ack.echoed_send_time != Duration{}) {
    round_trip_time_ += (group_.active_time - ack.echoed_send_time - round_trip_time_) / 8;
  }
  // An ack stays valid if its sender then loses data: it recovers all of this log before it votes.
  peer_quorum_index_ = std::max(peer_quorum_index_, ack.quorum_index);
  if (std::exchange(peer_nonce_, ack.nonce) != ack.nonce) {
    matched_index_ = ack.matched_index;
    restart_stream(nullptr);
  }
  matched_index_ = std::max(matched_index_, ack.matched_index);
  select_stream();

  if (ack.checkpoint_index != (checkpoint_ ? checkpoint_->get_position().index : 0)) {
    return;
  }
  acknowledge_through(checkpoint_ ? ack.chunk_count : matched_index_);
  if (ack.is_probe_reply && !gaps.empty()) {
    if (ack.echoed_send_time <= last_probe_repair_time_) {
      return;  // The probe is older than the last retransmission of these gaps.
    }
    last_probe_repair_time_ = group_.active_time;
  }
  retransmit_gaps(gaps);
}

void BackupSender::on_entry_appended(std::size_t size) {
  credit_bytes_ += static_cast<std::int64_t>(size) + kDatagramCostBytes;
  has_new_entries_ = true;
}

void BackupSender::poll(bool is_urgent) {
  select_stream();
  add_catch_up_credit(is_urgent);
  send_new_data();
  send_probe_if_due();
}

std::uint64_t BackupSender::get_needed_index() const {
  if (!is_responsive()) {
    return UINT64_MAX;
  }
  return checkpoint_ ? checkpoint_->get_position().index : matched_index_;
}

bool BackupSender::is_responsive() const {
  return peer_nonce_ != 0 && group_.active_time - last_ack_time_ < kSilenceTimeout;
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
  window_.clear();
}

void BackupSender::select_stream() {
  if (checkpoint_ && (matched_index_ >= checkpoint_->get_position().index || !is_responsive())) {
    restart_stream(nullptr);
  }
  if (!checkpoint_ && matched_index_ < log_.get_base_index() && is_responsive()) {
    restart_stream(applier_.get_checkpoint());
    group_.metrics.checkpoint_transfers.add();
    spdlog::info("{}: sending the checkpoint at index {} to replica {}, which is at index {}",
                 group_.name, checkpoint_->get_position().index, peer_index_, matched_index_);
  }
}

void BackupSender::acknowledge_through(std::uint64_t number) {
  if (number > acknowledged_number_) {
    acknowledged_number_ = number;
    sent_number_ = std::max(sent_number_, number);
    window_.release_through(number);
    reset_probe_timer();
  }
}

void BackupSender::reset_probe_timer() {
  probe_timeout_ = std::max(2 * round_trip_time_, kMinProbeTimeout) +
                   2 * group_.node.config.pacing.replication_interval;
  probe_time_ = group_.active_time + probe_timeout_;
}

void BackupSender::retransmit_gaps(Bytes gaps) {
  std::size_t sent_bytes = 0;
  while (const auto gap = consume_value<Gap>(gaps)) {
    Gap range{std::max(gap->previous, acknowledged_number_), std::min(gap->last, sent_number_)};
    while (range.previous < range.last && sent_bytes < kMaxRetransmitBytesPerAck) {
      const SentDatagram sent = send_range(range);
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
  const bool is_busy = std::exchange(has_new_entries_, false);
  const Duration paced_time = std::min(elapsed, is_busy ? kMaxBusyCreditTime : kMaxIdleCreditTime);
  const std::int64_t cpu_credit =
      is_urgent ? kUrgentBytesPerPoll : paced_time / kCatchUpTimePerByte;
  const std::int64_t bytes_per_round_trip =
      is_urgent ? kUrgentBytesPerRoundTrip : kCatchUpBytesPerRoundTrip;
  const std::int64_t link_credit = bytes_per_round_trip * elapsed / (round_trip_time_ + 1ns);
  credit_bytes_ += std::min(cpu_credit, link_credit);
}

void BackupSender::send_new_data() {
  const std::uint64_t last_number = get_last_number();
  while (sent_number_ < last_number && credit_bytes_ > 0 && !window_.is_full()) {
    const SentDatagram sent = send_range({sent_number_, last_number});
    if (sent.size == 0) {
      break;
    }
    if (window_.is_empty()) {
      reset_probe_timer();
    }
    window_.add_item(sent.last_number, sent.size);
    sent_number_ = sent.last_number;
    credit_bytes_ -= static_cast<std::int64_t>(sent.size) + kDatagramCostBytes;
  }
  has_backlog_ = sent_number_ < last_number;
  // Unused credit would allow a burst, and debt must not delay a backup that has caught up.
  credit_bytes_ = has_backlog_ ? std::min<std::int64_t>(credit_bytes_, 0) : 0;
}

void BackupSender::send_probe_if_due() {
  const Duration now = group_.active_time;
  const bool has_timed_out = !window_.is_empty() && now >= probe_time_;
  const bool is_heartbeat_due = now - last_send_time_ >= group_.config.heartbeat_interval;
  // In fsync mode a backup commits only after it learns of the leader's sync.
  const bool has_new_sync =
      group_.config.durability == Durability::kFsync && !checkpoint_ &&
      std::min(log_.get_quorum_index(), sent_number_) > announced_quorum_index_;
  if (has_timed_out) {
    probe_timeout_ = std::min(2 * probe_timeout_, group_.config.heartbeat_interval);
    probe_time_ = now + probe_timeout_;
    group_.metrics.probes.add();
  } else if (!is_heartbeat_due && !has_new_sync) {
    return;
  }
  if (checkpoint_) {
    send_chunk(sent_number_, {});
  } else {
    send_prepare(std::max(sent_number_, log_.get_base_index()), 0, {});
  }
}

BackupSender::SentDatagram BackupSender::send_range(Gap range) {
  if (!checkpoint_) {
    return send_entries(range);
  }
  const Bytes remainder = Bytes{checkpoint_->bytes}.subspan(range.previous * get_chunk_size());
  const Bytes chunk = remainder.first(std::min(remainder.size(), get_chunk_size()));
  send_chunk(range.previous, chunk);
  return {range.previous + 1, chunk.size()};
}

BackupSender::SentDatagram BackupSender::send_entries(Gap range) {
  const std::size_t max_size = get_max_entry_size(group_.node.config);
  std::uint64_t last_index = range.previous + 1;
  Bytes entries = read_entry_bytes(last_index);  // A single entry is sent without a copy.
  packed_entries_.clear();
  while (!entries.empty() && last_index < range.last) {
    const Bytes next_entry = read_entry_bytes(last_index + 1);
    if (next_entry.empty()) {
      return {};
    }
    if (entries.size() + next_entry.size() > max_size) {
      break;
    }
    if (packed_entries_.empty()) {
      append_bytes(packed_entries_, entries);
    }
    append_bytes(packed_entries_, next_entry);
    entries = packed_entries_;
    ++last_index;
  }
  if (!entries.empty()) {
    send_prepare(range.previous, last_index - range.previous, entries);
  }
  return {last_index, entries.size()};
}

/// Returns no bytes if the entry is still being loaded, or if it cannot be sent and the backup gets
/// a checkpoint instead.
Bytes BackupSender::read_entry_bytes(std::uint64_t index) {
  if (index <= log_.get_base_index() || !log_.prefetch_entry(index)) {
    return {};
  }
  auto entry = log_.read_entry(index);
  if (!entry) {
    group_.metrics.corruptions.add();
  } else if (entry->bytes.size() > get_max_entry_size(group_.node.config)) {
    entry =
        make_error("log entry {} has {} bytes and does not fit mtu {}; restore the previous mtu",
                   index, entry->bytes.size(), group_.node.config.mtu);
  } else {
    return entry->bytes;
  }
  if (index <= log_.get_commit_index()) {
    applier_.replace_log_prefix(index);
  } else {
    group_.check_result(entry);
  }
  return {};
}

void BackupSender::send_prepare(std::uint64_t previous_index, std::uint32_t entry_count,
                                Bytes entries) {
  announced_quorum_index_ = log_.get_quorum_index();
  last_send_time_ = group_.active_time;
  const Prepare prepare{.entry_count = entry_count,
                        .view = view_,
                        .send_time = last_send_time_,
                        .previous = log_.get_position(previous_index),
                        .commit_index = log_.get_commit_index(),
                        .quorum_index = announced_quorum_index_};
  group_.send_message(peer_index_, prepare, entries);
}

void BackupSender::send_chunk(std::uint64_t previous_number, Bytes chunk) {
  last_send_time_ = group_.active_time;
  const Chunk header{.previous_number = static_cast<std::uint32_t>(previous_number),
                     .view = view_,
                     .send_time = last_send_time_,
                     .checkpoint = checkpoint_->get_position(),
                     .checkpoint_size = checkpoint_->bytes.size()};
  group_.send_message(peer_index_, header, chunk);
}

}  // namespace kestrel::replication
