#include "stream/server/trade_store.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "stream/send_array.h"

namespace kestrel {
namespace {

// Memory holds several times a gateway's retention, so logins with stale snapshots read no file.
constexpr std::size_t kRetentionMultiple = 4;
// The replicated log can rebuild unwritten events, so these intervals cost no durability.
constexpr Duration kWriteInterval = 1ms;
constexpr Duration kMaintenanceInterval = 100ms;

std::unique_ptr<Journal> open_journal(const NodeContext& context, Disk& disk) {
  auto journal =
      Journal::open(disk, {.name = get_trade_journal_name(context.genesis.generation),
                           .segment_bytes = context.config.replication.segment_bytes,
                           .initial_index = to_underlying(get_base_sequence(context.genesis) + 1),
                           .cached_bytes = context.config.replication.segment_bytes / 2});
  KESTREL_ASSERT(journal, "cannot open the trade journal: {}", journal.error().message);
  return std::move(*journal);
}

}  // namespace

TradeStore::TradeStore(const NodeContext& context, Disk& disk)
    : disk_{disk},
      journal_name_{get_trade_journal_name(context.genesis.generation)},
      retention_bytes_{context.config.stream.journal_retention_bytes},
      base_sequence_{get_base_sequence(context.genesis)},
      last_sequence_{base_sequence_},
      recent_events_{std::max<std::size_t>(
          kRetentionMultiple * context.config.stream.retention_event_count, kMaxRecordEventCount)},
      journal_{open_journal(context, disk)},
      backfill_{context, last_sequence_,
                [this](EventSpan events, Sequence) { write_backfilled_events(events); }},
      checkpoint_sequences_(context.config.account_service_count),
      backfilled_count_{context.metrics.add_counter("trade_journal_backfilled_events_total",
                                                    "Events copied from another replica")},
      stall_count_{context.metrics.add_counter("trade_journal_stalls_total",
                                               "Writes that waited for a segment allocation")},
      sequence_gauge_{
          context.metrics.add_gauge("stream_last_sequence", "The newest committed event")},
      lag_gauge_{context.metrics.add_gauge("trade_journal_lag_events",
                                           "Committed events that the journal has not synced")},
      size_gauge_{context.metrics.add_gauge("trade_journal_bytes", "Size of the trade journal")} {}

void TradeStore::set_last_sequence(Sequence last_sequence) {
  write_recent_events();
  recent_events_.clear();
  last_sequence_ = last_sequence;
  loaded_sequence_ = last_sequence;
}

void TradeStore::set_checkpoint_sequence(std::size_t service_index, Sequence sequence) {
  if (service_index < checkpoint_sequences_.size()) {
    checkpoint_sequences_[service_index] = sequence;
  }
}

bool TradeStore::sync_through(Sequence sequence) {
  if (sync_sequence_ < sequence) {
    write_recent_events();
    if (get_journaled_sequence() < sequence) {
      return false;
    }
    sync_sequence_ = get_journaled_sequence();
    journal_->request_sync();
  }
  journal_->poll();
  return journal_->get_synced_index() >= to_underlying(sequence);
}

void TradeStore::on_backfill_reply(const Datagram& datagram, MonotonicTime now) {
  const auto header = backfill_.on_datagram(datagram, now);
  if (!header || datagram.source.replica_index >= kReplicaCount) {
    return;
  }
  if (header->status == RangeStatus::kOk ||
      std::ranges::max(peer_trimmed_sequences_) <= get_journaled_sequence()) {
    second_peer_deadline_ = now + kPeerTimeout;
  }
  if (header->status == RangeStatus::kTrimmed) {
    peer_trimmed_sequences_[datagram.source.replica_index] = header->range.last;
  }
}

void TradeStore::on_poll(MonotonicTime now) {
  if (now >= write_time_) {
    write_time_ = now + kWriteInterval;
    write_recent_events();
    journal_->poll();
    sequence_gauge_.set(to_underlying(last_sequence_));
    if (get_journaled_sequence() < last_sequence_) {
      backfill_.extend_range(last_sequence_);
    }
  }
  if (backfill_.has_gap()) [[unlikely]] {
    run_backfill(now);
  }
  if (now >= maintenance_time_) {
    maintenance_time_ = now + kMaintenanceInterval;
    maintain_journal();
  }
}

void TradeStore::on_stop() {
  write_recent_events();
  if (const Result<> result = journal_->sync_and_wait(); !result) {
    spdlog::error("cannot sync the trade journal: {}", result.error().message);
  }
}

EventSpan TradeStore::read_events(SequenceRange range) {
  const Sequence first = range.after + 1;
  EventSpan events = recent_events_.find_events(first);
  if (events.empty() && first > get_trimmed_sequence() && first <= get_journaled_sequence()) {
    events = read_journal(first, range.get_count());
  }
  return consume_prefix(events, range.get_count());
}

EventSpan TradeStore::read_journal(Sequence first, std::size_t max_count) {
  const auto events = journal_->read(to_underlying(first)).and_then([&](JournalRecord record) {
    return codec_.decode_events(record, first, max_count);
  });
  return events.value_or(EventSpan{});
}

TradeJournalReader TradeStore::make_snapshot_reader() const {
  return {disk_, journal_name_, journal_->make_snapshot_reader()};
}

void TradeStore::write_recent_events() {
  while (get_journaled_sequence() < last_sequence_) {
    const EventSpan events = recent_events_.find_events(get_journaled_sequence() + 1);
    if (events.empty() || !write_events(events)) {
      return;
    }
  }
}

void TradeStore::write_backfilled_events(EventSpan events) {
  events = get_events_after(events, get_journaled_sequence());
  if (!events.empty() && events.front().sequence == get_journaled_sequence() + 1 &&
      write_events(events)) {
    backfilled_count_.add(events.size());
  }
}

/// A slow disk blocks the replica, which is back-pressure. Returns false if the disk has failed;
/// Disk::get_error then stops the node.
bool TradeStore::write_events(EventSpan events) {
  while (!events.empty()) {
    const EventSpan record = consume_prefix(events, kMaxRecordEventCount);
    const Bytes payload = codec_.encode_events(record);
    while (!journal_->append(payload, record.size())) {
      stall_count_.add();
      if (!journal_->wait_for_space(payload.size())) {
        return false;
      }
    }
  }
  return true;
}

void TradeStore::run_backfill(MonotonicTime now) {
  // A peer also reports a corrupt first segment as trimmed, so the other peer may have the events.
  // With a retention limit one report suffices in the end, because the other peer may be down.
  const bool is_one_report_sufficient = retention_bytes_ > 0 && now >= second_peer_deadline_;
  auto trimmed_sequences = peer_trimmed_sequences_;
  std::ranges::sort(trimmed_sequences, std::greater{});
  const Sequence trimmed_sequence = trimmed_sequences[is_one_report_sufficient ? 0 : 1];
  if (trimmed_sequence > get_journaled_sequence() &&
      !journal_->reset(to_underlying(trimmed_sequence + 1))) {
    return;
  }
  backfill_.skip_through(get_journaled_sequence());
  backfill_.on_poll(now);
}

void TradeStore::maintain_journal() {
  const Sequence journaled_sequence = get_journaled_sequence();
  if (std::exchange(maintained_sequence_, journaled_sequence) != journaled_sequence) {
    journal_->request_background_sync();
  } else if (!journal_->is_synced()) {
    journal_->request_sync();
  }
  const Sequence synced_sequence = get_synced_sequence();
  if (retention_bytes_ > 0) {
    // Keeps the segment of `synced_sequence`. A later segment may have no durable header, so power
    // loss would leave an empty journal that backfills events which every replica has trimmed.
    const Sequence first_kept_sequence =
        std::min(std::ranges::min(checkpoint_sequences_) + 1, synced_sequence);
    journal_->drop_prefix(to_underlying(first_kept_sequence), retention_bytes_);
  }
  lag_gauge_.set(last_sequence_ - std::min(last_sequence_, synced_sequence));
  size_gauge_.set(journal_->get_size_bytes());
}

}  // namespace kestrel
