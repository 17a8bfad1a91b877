#pragma once

#include <optional>

#include "stream/load_scale.h"
#include "stream/server/event_blocks.h"
#include "stream/server/journal_backlog.h"
#include "stream/server/journal_builder.h"

namespace kestrel {

/// One replica's copy of the trade stream: the newest events in memory, and all in the journal.
///
/// The journal's live file can be ahead of the last sequence after a restart, or before a
/// checkpoint install. After an install it is behind the events in memory, and is filled from the
/// other replicas until it reaches them. The files before it are the JournalRepairer's.
class TradeStore {
 public:
  /// Memory holds this many times a gateway's retention: 3.2 s at the opening rate by default. A
  /// login with a stale snapshot, or a subscriber after a pause, then reads no file. LoadScale
  /// raises it, to at least 1.28 s at any rate.
  static constexpr std::size_t kRetentionMultiple = 16;
  /// While the disk stalls, memory holds this many times as much in addition: 25 s in all.
  static constexpr std::size_t kHeldMultiple = 7;

  /// Opens the journal. Blocks for the time that reading one file takes. Throws std::runtime_error,
  /// and writes nothing, if it cannot list the directory.
  TradeStore(const NodeContext& context, Disk& disk);
  TradeStore(const TradeStore&) = delete;
  TradeStore& operator=(const TradeStore&) = delete;

  /// `events` follow the last sequence, and end at or before the end of its batch.
  void append_events(EventSpan events);
  /// Continues after StreamState::get_last_event of a checkpoint.
  void load_checkpoint(const StreamEvent& last_event);
  /// Returns true once the log before a checkpoint at `sequence` is no longer needed.
  [[nodiscard]] bool release_checkpoint(Sequence sequence);
  /// Copies the events through `sequence`, which are committed, from the other replicas.
  void backfill_through(Sequence sequence);
  /// Requests a sync. Returns true once the events since the last checkpoint, through `sequence`,
  /// survive power loss.
  [[nodiscard]] bool sync_through(Sequence sequence);
  /// Rebuilds the live file around damage.
  void repair_live_file();
  /// The retention limit may remove the events through `sequence`.
  void set_trim_limit(Sequence sequence) { trim_limit_ = sequence; }

  void on_reply(const Datagram& datagram, MonotonicTime now) { builder_.on_reply(datagram, now); }
  void on_poll(MonotonicTime now);
  void on_stop();

  [[nodiscard]] Sequence get_last_sequence() const { return last_sequence_; }
  /// Returns how many more events the current batch takes. A batch is at most a quarter of the
  /// memory.
  [[nodiscard]] std::size_t get_batch_remainder() const {
    return batch_size_ - (to_underlying(last_sequence_) & (batch_size_ - 1));
  }
  [[nodiscard]] bool is_at_batch_end() const { return get_batch_remainder() == batch_size_; }
  /// See LoadScale.
  [[nodiscard]] std::uint64_t scale_count(std::uint64_t count) const {
    return load_.scale_count(count);
  }
  [[nodiscard]] bool exceeds_retention_limit() const {
    return retention_bytes_ > 0 && catalog_.get_closed_size() > retention_bytes_;
  }
  [[nodiscard]] Sequence get_checkpoint_sequence() const { return checkpoint_sequence_; }
  [[nodiscard]] Sequence get_written_sequence() const { return builder_.get_written_sequence(); }
  /// Returns the newest run of files and events that is complete and durable.
  [[nodiscard]] SequenceRange get_synced_range() const {
    return {catalog_.get_missing_end(), builder_.get_synced_sequence()};
  }
  [[nodiscard]] SequenceRange get_live_range() const {
    return catalog_.get_layout().get_file_range(builder_.get_submitted_sequence() + 1);
  }
  /// Returns true while the other replicas have events that neither journal nor log has here.
  [[nodiscard]] bool is_backfilling() const {
    return builder_.get_synced_sequence() < checkpoint_sequence_ ||
           catalog_.get_missing_end() != Sequence{};
  }
  /// Returns true while the live file's builder may still have an earlier file open.
  [[nodiscard]] bool is_changing_file() const {
    return builder_.get_written_sequence() < get_live_range().after;
  }
  [[nodiscard]] bool is_filling() const { return builder_.is_copying() || is_filling_; }
  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;
  /// Set from a failed write until a retry has synced every event.
  [[nodiscard]] const std::optional<Error>& get_write_error() const {
    return builder_.get_error() ? builder_.get_error() : write_error_;
  }
  /// Returns true while the unsynced events take memory beyond the capacity.
  [[nodiscard]] bool is_journal_behind() const {
    return last_sequence_ - get_retained_start() >= capacity_;
  }
  /// Returns true while the group should take no trades, because of that. See JournalBacklog.
  [[nodiscard]] bool is_backlogged() const {
    return last_sequence_ - get_retained_start() >= backlog_.get_limit();
  }
  /// Returns true while the unsynced events are at a higher limit, which only a backup reaches. The
  /// replica must then apply nothing.
  [[nodiscard]] bool is_memory_full() const {
    return get_recent_range().get_count() >= (kHeldMultiple + 1) * scale_count(capacity_);
  }
  /// Describes the first replayed event that differs from the journal's.
  [[nodiscard]] const std::optional<Error>& get_divergence() const { return divergence_; }
  [[nodiscard]] JournalCatalog& get_catalog() { return catalog_; }

  /// Returns the events in memory from `first`, valid until the next append. It can be a prefix.
  [[nodiscard]] EventSpan find_recent_events(Sequence first) const {
    return recent_events_.find_events(first);
  }
  /// See EventBlocks::share_block.
  [[nodiscard]] std::shared_ptr<const void> share_recent_events(Sequence first) const {
    return recent_events_.share_block(first);
  }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  /// Returns the sequences in memory.
  [[nodiscard]] SequenceRange get_recent_range() const { return recent_events_.get_range(); }
  /// Returns the sequence before the oldest event in memory.
  [[nodiscard]] Sequence get_memory_start() const { return get_recent_range().after; }

 private:
  void compare_event(const StreamEvent& event);
  void write_batch();
  void release_events();
  /// Returns the sequence after which memory must keep every event.
  [[nodiscard]] Sequence get_retained_start() const {
    const bool is_filled_by_peers = !get_write_error() && !builder_.has_read_error() &&
                                    builder_.get_submitted_sequence() < get_memory_start();
    return is_filled_by_peers
               ? last_sequence_
               : std::clamp(builder_.get_synced_sequence(), get_memory_start(), last_sequence_);
  }
  void write_recent_events(std::size_t max_task_count);
  [[nodiscard]] Sequence get_fill_target() const;
  void start_live_file(Sequence sequence);
  void retry_writes();
  void maintain_journal();

  std::uint64_t retention_bytes_;
  Sequence last_sequence_;
  Sequence checkpoint_sequence_;  // The log can rebuild the events after this.
  std::size_t capacity_;
  std::size_t batch_size_;  // A power of two.
  LoadScale load_;
  JournalBacklog backlog_;
  EventBlocks recent_events_;
  std::optional<TradeJournalReader> replay_reader_;
  Sequence replay_end_;  // The journal's end at the start.
  EventSpan replay_events_;
  std::optional<Error> divergence_;
  std::optional<Error> write_error_;
  JournalCatalog catalog_;
  JournalBuilder builder_;
  Sequence backfill_sequence_;  // Files through this may be missing although the log has them.
  Sequence live_start_{};       // The live file has this sequence or a later one.
  Sequence sync_sequence_{};    // A requested sync covers the events through this.
  Sequence trim_limit_{};
  bool is_filling_ = false;
  MonotonicTime write_time_;
  MonotonicTime maintenance_time_;
  Metric& sequence_gauge_;
  Metric& lag_gauge_;
  Metric& size_gauge_;
};

}  // namespace kestrel
