#pragma once

#include <array>
#include <memory>
#include <optional>
#include <vector>

#include "storage/journal.h"
#include "stream/client/range_fetcher.h"
#include "stream/trade_journal_reader.h"

namespace kestrel {

/// One replica's copy of the trade stream: the newest events in memory, and all in the journal.
///
/// The journal is always a contiguous run of committed events. After a restart, or before a
/// checkpoint install, it can be ahead of the last sequence. After a checkpoint install it is
/// behind the events in memory, and is filled from the other replicas until it reaches them.
class TradeStore {
 public:
  /// How long a backfill waits for the second peer to supply events that the first has trimmed.
  static constexpr Duration kPeerTimeout = 2s;

  /// Opens the journal, and aborts if the disk fails.
  TradeStore(const NodeContext& context, Disk& disk);
  TradeStore(const TradeStore&) = delete;
  TradeStore& operator=(const TradeStore&) = delete;

  void append_event(const StreamEvent& event) {
    KESTREL_ASSERT(event.sequence == last_sequence_ + 1, "sequence {} follows {}", event.sequence,
                   last_sequence_);
    last_sequence_ = event.sequence;
    recent_events_.append_event(event);
    if (to_underlying(last_sequence_) % kMaxRecordEventCount == 0) [[unlikely]] {
      write_recent_events();
    }
  }
  /// Continues after `last_sequence`, which a checkpoint reflects.
  void set_last_sequence(Sequence last_sequence);
  /// Copies the events through `sequence`, which are committed, from the other replicas.
  void backfill_through(Sequence sequence) { backfill_.extend_range(sequence); }
  /// Records that an account service needs no event through `sequence`.
  void set_checkpoint_sequence(std::size_t service_index, Sequence sequence);
  /// Requests a sync. Returns true once the events through `sequence` survive power loss.
  [[nodiscard]] bool sync_through(Sequence sequence);

  void on_backfill_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);
  void on_stop();

  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  /// Returns true until the journal durably reaches the last loaded checkpoint. The replicated log
  /// cannot rebuild the events before that, so until then only the other replicas have them.
  [[nodiscard]] bool is_backfilling() const {
    return journal_->get_synced_index() < to_underlying(loaded_sequence_);
  }

  /// Returns the sequence before the journal's first.
  [[nodiscard]] Sequence get_trimmed_sequence() const {
    return Sequence{journal_->get_first_index() - 1};
  }
  /// Returns the sequence before the first that the journal or its patches should have. Without a
  /// retention limit, only corruption removes a segment.
  [[nodiscard]] Sequence get_released_sequence() const {
    return retention_bytes_ == 0 ? base_sequence_ : get_trimmed_sequence();
  }
  [[nodiscard]] Sequence get_journaled_sequence() const {
    return Sequence{journal_->get_last_index()};
  }
  [[nodiscard]] Sequence get_synced_sequence() const {
    return Sequence{journal_->get_synced_index()};
  }
  [[nodiscard]] bool is_journaled(Sequence sequence) const {
    return sequence > get_released_sequence() && sequence <= get_journaled_sequence();
  }

  /// Returns the events in memory from `first`, valid until the next append. It can be a prefix.
  [[nodiscard]] EventSpan find_recent_events(Sequence first) const {
    return recent_events_.find_events(first);
  }
  /// Returns a prefix of `range`, valid until the next call. It is empty if the first event is
  /// trimmed, corrupt or not backfilled yet. Can block, so no request of another node may cause it.
  [[nodiscard]] EventSpan read_events(SequenceRange range);
  /// Returns a reader of the events journaled so far, for use on another thread.
  [[nodiscard]] TradeJournalReader make_snapshot_reader() const;

 private:
  static constexpr std::size_t kMaxRecordEventCount = 256;

  EventSpan read_journal(Sequence first, std::size_t max_count);
  void write_recent_events();
  void write_backfilled_events(EventSpan events);
  bool write_events(EventSpan events);
  void run_backfill(MonotonicTime now);
  void maintain_journal();

  Disk& disk_;
  std::string journal_name_;
  std::uint64_t retention_bytes_;
  Sequence base_sequence_;
  Sequence last_sequence_;
  Sequence loaded_sequence_{};  // The argument of the last set_last_sequence.
  EventRing recent_events_;
  std::unique_ptr<Journal> journal_;
  TradeJournalCodec codec_;
  RangeFetcher backfill_;
  std::array<Sequence, kReplicaCount> peer_trimmed_sequences_{};
  MonotonicTime second_peer_deadline_;
  std::vector<Sequence> checkpoint_sequences_;  // By account service.
  MonotonicTime write_time_;
  MonotonicTime maintenance_time_;
  Sequence maintained_sequence_{};
  Sequence sync_sequence_{};  // A requested sync covers the events through this.
  Metric& backfilled_count_;
  Metric& stall_count_;
  Metric& sequence_gauge_;
  Metric& lag_gauge_;
  Metric& size_gauge_;
};

}  // namespace kestrel
