#include "stream/server/trade_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <bit>
#include <stdexcept>

#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxBatchSize = 8192;
constexpr std::size_t kMaxPendingBatchCount = 32;
// The replicated log can rebuild unwritten events, so these intervals cost no durability.
constexpr Duration kWriteInterval = 4ms;
constexpr Duration kMaintenanceInterval = 100ms;
constexpr Duration kIdleMaintenanceInterval = 1s;

TradeJournalReader open_reader(Disk& disk, std::uint8_t generation) {
  auto reader = TradeJournalReader::open(disk, generation);
  if (!reader) {
    throw std::runtime_error{reader.error().message};
  }
  return std::move(*reader);
}

}  // namespace

TradeStore::TradeStore(const NodeContext& context, Disk& disk)
    : retention_bytes_{context.config.stream.journal_retention_bytes},
      last_sequence_{get_base_sequence(context.genesis)},
      checkpoint_sequence_{last_sequence_},
      capacity_{std::max<std::size_t>(
          kRetentionMultiple * context.config.stream.retention_event_count, kBlockEventCount)},
      batch_size_{std::min(kMaxBatchSize, std::bit_floor(capacity_ / 4))},
      recent_events_{disk, std::min(EventBlocks::kMaxBlockEventCount, std::bit_floor(capacity_)),
                     last_sequence_},
      replay_reader_{open_reader(disk, context.genesis.generation)},
      replay_end_{replay_reader_->get_last_sequence()},
      catalog_{context, disk, replay_end_ + 1},
      builder_{context, disk, DiskQueue::kJournal, catalog_},
      backfill_sequence_{replay_end_},
      sequence_gauge_{
          context.metrics.add_gauge("stream_last_sequence", "The newest committed event")},
      lag_gauge_{context.metrics.add_gauge("trade_journal_lag_events",
                                           "Committed events that the journal has not synced")},
      size_gauge_{context.metrics.add_gauge("trade_journal_bytes", "Size of the trade journal")} {
  live_start_ = std::max(replay_end_, catalog_.get_trimmed_sequence()) + 1;
  builder_.start_file(live_start_);
  builder_.set_fill_target(replay_end_);
  while (builder_.wait_for_task()) {
    builder_.copy_local_events();
  }
}

void TradeStore::append_events(EventSpan events) {
  KESTREL_ASSERT(events.front().sequence == last_sequence_ + 1 &&
                     events.back().sequence == last_sequence_ + events.size(),
                 "sequences {} to {} follow {}", events.front().sequence, events.back().sequence,
                 last_sequence_);
  for (std::size_t index = 0; index < events.size() && events[index].sequence <= replay_end_;
       ++index) [[unlikely]] {
    compare_event(events[index]);
  }
  last_sequence_ = events.back().sequence;
  recent_events_.append_events(events);
  if (is_at_batch_end()) [[unlikely]] {
    write_batch();
  }
}

void TradeStore::load_checkpoint(const StreamEvent& last_event) {
  const Sequence last_sequence = last_event.sequence;
  write_recent_events(SIZE_MAX);
  const std::size_t kept_count = last_event.type == EventType{} ? 0 : 1;
  recent_events_.restart_after(last_sequence - kept_count);
  recent_events_.append_events({&last_event, kept_count});
  last_sequence_ = last_sequence;
  checkpoint_sequence_ = last_sequence;
  replay_events_ = {};
  start_live_file(last_sequence + 1);
}

bool TradeStore::release_checkpoint(Sequence sequence) {
  if (!sync_through(sequence)) {
    return false;
  }
  checkpoint_sequence_ = std::max(checkpoint_sequence_, sequence);
  return true;
}

void TradeStore::backfill_through(Sequence sequence) {
  backfill_sequence_ = std::max(backfill_sequence_, sequence);
  start_live_file(sequence);
}

bool TradeStore::sync_through(Sequence sequence) {
  if (builder_.get_synced_sequence() < sequence && sync_sequence_ < sequence) {
    write_recent_events(kMaxPendingBatchCount);
    if (!builder_.is_copying() && builder_.get_submitted_sequence() >= sequence) {
      sync_sequence_ = builder_.get_submitted_sequence();
      builder_.request_sync();
    }
  }
  builder_.complete_tasks();
  return builder_.get_synced_sequence() >= sequence && !divergence_ &&
         catalog_.get_missing_end(std::min(sequence, backfill_sequence_)) <= checkpoint_sequence_;
}

void TradeStore::repair_live_file() {
  builder_.start_file(get_live_range().last);
  catalog_.invalidate_readers();
  sync_sequence_ = {};
}

void TradeStore::on_poll(MonotonicTime now) {
  if (now < write_time_ && !is_filling_) {
    return;
  }
  write_time_ = now + kWriteInterval;
  // A replay is faster than the load.
  load_.observe_sequence(std::max(last_sequence_, replay_end_), now);
  builder_.complete_tasks();
  write_recent_events(kMaxPendingBatchCount);
  const Sequence fill_target = get_fill_target();
  is_filling_ = builder_.get_submitted_sequence() < fill_target;
  builder_.set_fill_target(fill_target);
  builder_.on_poll(now);
  sequence_gauge_.set(to_underlying(last_sequence_));
  if (now >= maintenance_time_) {
    maintenance_time_ = now + kMaintenanceInterval;
    maintain_journal();
    backlog_.observe_sequences(get_retained_start(), last_sequence_, capacity_,
                               kHeldMultiple * scale_count(capacity_), now);
  }
}

void TradeStore::on_stop() {
  while (builder_.wait_for_task()) {
  }
  write_recent_events(SIZE_MAX);
  builder_.request_sync();
  while (builder_.wait_for_task()) {
  }
  if (const auto& error = builder_.get_error()) {
    spdlog::error("cannot sync the trade journal: {}", error->message);
  }
}

MonotonicTime TradeStore::get_next_deadline(MonotonicTime now) const {
  if (builder_.get_error()) {
    return now + kMaintenanceInterval;
  }
  if (!builder_.is_idle() || builder_.get_submitted_sequence() < last_sequence_) {
    return now + (is_filling_ ? 1ms : kWriteInterval);
  }
  const bool has_work = builder_.get_synced_sequence() < builder_.get_written_sequence() ||
                        lag_gauge_.get_value() > 0 || write_error_;
  return now + (has_work ? kMaintenanceInterval : kIdleMaintenanceInterval);
}

/// The journal holds committed events only, so a difference proves that the replay, the software
/// or the data directory is not the one that wrote it.
void TradeStore::compare_event(const StreamEvent& event) {
  if (replay_events_.empty()) {
    replay_events_ = replay_reader_->find_events(event.sequence);
  }
  const EventSpan stored = consume_prefix(replay_events_, 1);
  if (!stored.empty() && stored.front() != event && !divergence_) {
    divergence_ = Error{fmt::format(
        "the log replays event {} (type {}, account {}) differently from the trade journal (type "
        "{}, account {})",
        event.sequence, event.type, event.account_id, stored.front().type,
        stored.front().account_id)};
  }
}

void TradeStore::write_batch() {
  builder_.complete_tasks();
  write_recent_events(kMaxPendingBatchCount);
  release_events();
}

/// Keeps every unsynced event. A stalled disk has not written them, a failed write or sync needs
/// them again, and every replica's disk may stall or fail at once.
void TradeStore::release_events() {
  const std::uint64_t size = get_recent_range().get_count();
  // Growth beyond `capacity_` is optional, so the event loop takes no page fault for it.
  const std::uint64_t max_size =
      recent_events_.has_spare_block() ? size : size - std::min(size, batch_size_);
  const std::uint64_t kept_count = std::clamp(max_size, capacity_, scale_count(capacity_));
  const Sequence limit = last_sequence_ - std::min(kept_count, size);
  recent_events_.release_through(std::min(limit, get_retained_start()));
}

void TradeStore::write_recent_events(std::size_t max_task_count) {
  while (!builder_.is_copying() && builder_.get_task_count() < max_task_count && !divergence_) {
    const Sequence first = builder_.get_submitted_sequence() + 1;
    EventSpan events = find_recent_events(first);
    if (events.empty()) {
      return;
    }
    // A task that ends with a batch has no incomplete block to write.
    const std::size_t count = batch_size_ - (to_underlying(first) - 1) % batch_size_;
    builder_.append_events(consume_prefix(events, count), share_recent_events(first));
  }
}

/// Returns 0 while memory has the next event.
Sequence TradeStore::get_fill_target() const {
  const Sequence submitted_sequence = builder_.get_submitted_sequence();
  if (submitted_sequence < get_memory_start()) {
    return get_memory_start();
  }
  return submitted_sequence < last_sequence_ ? Sequence{} : backfill_sequence_;
}

/// The files that it skips are left to the JournalRepairer.
void TradeStore::start_live_file(Sequence sequence) {
  const SequenceRange skipped_range{get_live_range().after,
                                    catalog_.get_layout().get_file_range(sequence).after};
  if (skipped_range.is_empty() || builder_.get_submitted_sequence() >= skipped_range.last) {
    return;
  }
  if (builder_.get_written_sequence() > skipped_range.after) {
    catalog_.add_open_file(skipped_range);
  }
  live_start_ = sequence;
  builder_.start_file(sequence);
  catalog_.add_missing_files(skipped_range);
}

/// The replica applies nothing meanwhile, so memory keeps the unwritten events.
void TradeStore::retry_writes() {
  write_error_ = get_write_error();
  const Sequence next_sequence = builder_.get_written_sequence() + 1;
  if (builder_.clear_error()) {
    const JournalLayout layout = catalog_.get_layout();
    if (live_start_ > next_sequence && builder_.get_written_sequence() != Sequence{}) {
      catalog_.add_missing_files(
          {layout.get_file_range(next_sequence).after, layout.get_file_range(live_start_).after});
    }
    builder_.start_file(std::max(live_start_, next_sequence));
    catalog_.invalidate_readers();
    sync_sequence_ = {};
  } else if (!builder_.get_error() && !builder_.is_copying() &&
             builder_.get_synced_sequence() >=
                 (is_filling_ ? builder_.get_submitted_sequence() : last_sequence_)) {
    write_error_.reset();
  }
}

void TradeStore::maintain_journal() {
  if (get_write_error()) {
    retry_writes();
  }
  const Sequence synced_sequence = builder_.get_synced_sequence();
  if (synced_sequence < builder_.get_submitted_sequence() && synced_sequence >= sync_sequence_ &&
      !builder_.is_copying()) {
    sync_sequence_ = builder_.get_submitted_sequence();
    builder_.request_sync();
  }
  if (get_recent_range().get_count() > scale_count(capacity_)) {
    release_events();
  }
  catalog_.retry_failed_io();
  if (retention_bytes_ > 0) {
    catalog_.trim_files(trim_limit_, retention_bytes_);
  }
  if (!is_changing_file()) {
    catalog_.remove_trimmed_open_files(get_live_range().after);
  }
  if (last_sequence_ >= replay_end_) {
    replay_reader_.reset();
  }
  lag_gauge_.set(last_sequence_ - std::min(last_sequence_, synced_sequence));
  size_gauge_.set(catalog_.get_closed_size() + builder_.get_open_size());
}

}  // namespace kestrel
