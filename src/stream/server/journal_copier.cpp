#include "stream/server/journal_copier.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "stream/client/range_fetcher.h"
#include "stream/server/journal_scrub.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxChunkCount = 64;  // In JournalCopyRequest::chunk_mask.
/// With the log's window, it fits a socket buffer.
constexpr std::size_t kMaxWindowBytes = 1 << 20;
constexpr std::size_t kMaxPendingWriteCount = 256;
/// The disk then works during the transfer, and not only after it, when the link is idle.
constexpr std::size_t kSyncIntervalBytes = 8 << 20;
// 330 MB/s from a backup, 50 MB/s from the leader, and 12 MB/s while the log catches up.
constexpr Duration kTimePerByte = 3ns;
constexpr Duration kLeaderTimePerByte = 20ns;
constexpr Duration kYieldingTimePerByte = 80ns;
constexpr Duration kBurstDuration = 2ms;
constexpr Duration kFirstReplyTimeout = 50ms;
constexpr Duration kSilenceTimeout = 300ms;
constexpr Duration kSilentPeerDelay = 1s;

std::string format_temporary_name() { return std::string{"journal-copy"} + kTemporarySuffix; }

}  // namespace

JournalCopier::JournalCopier(const NodeContext& context, Disk& disk, JournalCatalog& catalog)
    : context_{context},
      disk_{disk},
      catalog_{catalog},
      chunk_size_{context.config.get_max_payload_size() - sizeof(JournalCopyReply)},
      max_piece_size_{chunk_size_ *
                      std::min(JournalCopyServer::kMaxRequestSize / chunk_size_, kMaxChunkCount)},
      window_{kMaxWindowBytes},
      event_count_{context.metrics.add_counter("trade_journal_backfilled_events_total",
                                               "Events copied from another replica")},
      byte_count_{context.metrics.add_counter("trade_journal_copied_bytes_total",
                                              "Bytes of closed files copied from another replica")},
      malformed_count_{add_malformed_counter(context.metrics)} {}

void JournalCopier::start_copy(SequenceRange range, MonotonicTime now) {
  range_ = range;
  has_avoided_leader_ = false;
  sources_.clear();
  for (const int distance : {1, 2}) {
    const std::uint8_t index = (context_.node_id.replica_index + distance) % kReplicaCount;
    if (now >= silence_end_times_[index]) {
      sources_.insert(index == leader_index_ ? sources_.end() : sources_.begin(), index);
    }
  }
  start_transfer(now);
}

/// The first piece tells the file's size.
void JournalCopier::start_transfer(MonotonicTime now) {
  transfer_ = {.start_time = now};
  silence_timer_.reset();
  add_piece();
}

void JournalCopier::select_next_source(MonotonicTime now) {
  sources_.pop_front();
  start_transfer(now);
}

void JournalCopier::on_reply(const Datagram& datagram, MonotonicTime now) {
  Bytes chunk = datagram.payload;
  const auto reply = consume_value<JournalCopyReply>(chunk);
  if (!reply) {
    malformed_count_.add();
    return;
  }
  if (!is_active() || sources_.empty() || transfer_.pieces.empty() ||
      datagram.source != make_sequencer_node(sources_.front()) ||
      reply->file_range != get_file_range() || reply->request_time < transfer_.start_time) {
    return;
  }
  retry_timer_.on_reply(reply->request_time, now);
  if (reply->file_size == 0 || reply->file_size != transfer_.file_size.value_or(reply->file_size)) {
    select_next_source(now);
    return;
  }
  leader_index_ = reply->is_leader ? sources_.front() : leader_index_;
  if (!transfer_.file_size && reply->is_leader && sources_.size() > 1 &&
      !std::exchange(has_avoided_leader_, true)) {
    sources_.push_back(sources_.front());
    select_next_source(now);
    return;
  }
  transfer_.file_size = reply->file_size;
  transfer_.is_from_leader = reply->is_leader;
  add_chunk(reply->offset, chunk);
}

void JournalCopier::add_chunk(std::uint64_t offset, Bytes chunk) {
  const std::size_t position = offset % max_piece_size_;
  const auto entry = transfer_.pieces.find(offset - position);
  if (entry == transfer_.pieces.end() || position % chunk_size_ != 0 ||
      offset >= *transfer_.file_size ||
      chunk.size() != std::min(chunk_size_, *transfer_.file_size - offset)) {
    return;
  }
  auto& [piece_offset, piece] = *entry;
  piece.bytes.resize(get_piece_size(piece_offset));
  std::ranges::copy(chunk, &piece.bytes[position]);
  piece.missing_mask &= get_chunk_mask(piece_offset) & ~(1ULL << position / chunk_size_);
  window_.on_progress(chunk.size());
  silence_timer_.reset();
  if (piece.missing_mask == 0) {
    submit_write(
        [offset = piece_offset, bytes = std::move(piece.bytes)](Output& output) -> Result<> {
          File& file = **output.file;
          KESTREL_RETURN_IF_ERROR(file.write(offset, bytes));
          output.unsynced_bytes += bytes.size();
          if (output.unsynced_bytes < kSyncIntervalBytes) {
            return {};
          }
          output.unsynced_bytes = 0;
          return file.sync();
        });
    transfer_.pieces.erase(entry);
  }
}

std::optional<bool> JournalCopier::poll(MonotonicTime now, bool is_log_current) {
  while (!writes_.empty() && disk_.is_complete(writes_.front())) {
    writes_.pop_front();
  }
  if (sources_.empty()) {
    range_.reset();
    if (std::exchange(has_temporary_file_, false)) {
      disk_.remove_file(format_temporary_name());
    }
    return false;
  }
  silence_timer_.advance(now);
  if (transfer_.pieces.empty()) {
    silence_timer_.reset();
  }
  if (silence_timer_.get_elapsed() >=
      (transfer_.file_size ? kSilenceTimeout : kFirstReplyTimeout)) {
    silence_end_times_[sources_.front()] = now + kSilentPeerDelay;
    select_next_source(now);
  } else if (!transfer_.pieces.empty() || transfer_.next_offset < *transfer_.file_size) {
    send_requests(now, is_log_current);
  } else if (!std::exchange(transfer_.is_installing, true)) {
    install_file();
  } else if (writes_.empty() && transfer_.output->file) {
    register_file();
    return true;
  } else if (writes_.empty()) {
    spdlog::warn("cannot copy a file of the trade journal from replica {}: {}", sources_.front(),
                 transfer_.output->file.error().message);
    select_next_source(now);
  }
  return std::nullopt;
}

void JournalCopier::add_piece() {
  transfer_.pieces[transfer_.next_offset].missing_mask = get_chunk_mask(transfer_.next_offset);
  transfer_.next_offset += max_piece_size_;
}

void JournalCopier::send_requests(MonotonicTime now, bool is_log_current) {
  const Duration peer_time_per_byte = transfer_.is_from_leader ? kLeaderTimePerByte : kTimePerByte;
  while (transfer_.next_offset < transfer_.file_size.value_or(0) && now >= send_time_ &&
         transfer_.pieces.size() * max_piece_size_ < window_.get_bytes() &&
         writes_.size() < kMaxPendingWriteCount) {
    send_time_ = std::max(send_time_, now - kBurstDuration) +
                 (is_log_current ? peer_time_per_byte : kYieldingTimePerByte) *
                     static_cast<std::int64_t>(max_piece_size_);
    add_piece();
  }
  for (auto& [offset, piece] : transfer_.pieces) {
    if (now < piece.deadline) {
      continue;
    }
    if (piece.attempt_count > 0 && now >= reduction_time_) {
      window_.on_loss();
      reduction_time_ = now + retry_timer_.get_timeout();
    }
    piece.deadline = now + retry_timer_.get_timeout(kReplicaCount * piece.attempt_count++);
    const JournalCopyRequest request{now, get_file_range(), offset, piece.missing_mask,
                                     chunk_size_};
    context_.transport.send(make_sequencer_node(sources_.front()), kJournalCopyRequestKind,
                            to_bytes(request), {});
  }
}

void JournalCopier::submit_write(std::function<Result<>(Output&)> write) {
  has_temporary_file_ = true;
  auto task = [&disk = disk_, output = transfer_.output, write = std::move(write)] {
    if (output->file == nullptr) {
      output->file = disk.open_writable_file(format_temporary_name());
    }
    if (const Result<> result = output->file ? write(*output) : Result<>{}; !result) {
      output->file = tl::unexpected{result.error()};
    }
  };
  writes_.push_back(disk_.run_task(std::move(task), DiskQueue::kBulk));
}

void JournalCopier::install_file() {
  submit_write([&disk = disk_, layout = catalog_.get_layout(), range = *range_,
                size = *transfer_.file_size](Output& output) -> Result<> {
    File& file = **output.file;
    KESTREL_RETURN_IF_ERROR(file.resize(size).and_then([&] { return file.sync(); }));
    JournalScrub scrub{layout.get_file_range(range.last), range};
    while (!scrub.is_complete()) {
      scrub.run_step(disk, format_temporary_name());
    }
    if (scrub.is_damaged) {
      return make_error("it lacks event {}", scrub.unread_range.after + 1);
    }
    output.day_starts = std::move(scrub.day_starts);
    file.evict_cache(size);
    KESTREL_RETURN_IF_ERROR(disk.rename_file(
        format_temporary_name(), layout.format_name(range.last, JournalFileKind::kClosed)));
    KESTREL_RETURN_IF_ERROR(
        disk.unlink_file(layout.format_name(range.last, JournalFileKind::kTail)));
    return disk.unlink_file(layout.format_name(range.last, JournalFileKind::kOpen));
  });
  disk_.wake_queue(DiskQueue::kBulk);
}

void JournalCopier::register_file() {
  catalog_.add_closed_file({get_file_range(), *transfer_.file_size});
  catalog_.remove_lost_range(*range_);
  for (const Sequence sequence : transfer_.output->day_starts) {
    catalog_.add_day_start(sequence);
  }
  event_count_.add(range_->get_count());
  byte_count_.add(*transfer_.file_size);
  has_temporary_file_ = false;
  transfer_ = {};
  range_.reset();
}

std::size_t JournalCopier::get_piece_size(std::uint64_t offset) const {
  return std::min(max_piece_size_, transfer_.file_size.value_or(UINT32_MAX) - offset);
}

std::uint64_t JournalCopier::get_chunk_mask(std::uint64_t offset) const {
  return UINT64_MAX >> (kMaxChunkCount - 1 - (get_piece_size(offset) - 1) / chunk_size_);
}

}  // namespace kestrel
