#pragma once

#include <optional>

#include "stream/server/held_events.h"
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
  /// login with a stale snapshot, or a subscriber after a pause, then reads no file.
  static constexpr std::size_t kRetentionMultiple = 16;
  /// While the disk stalls, memory holds this many times as much in addition: 25 s in all.
  static constexpr std::size_t kHeldMultiple = 7;

  /// Opens the journal. Blocks for the time that reading one file takes.
  TradeStore(const NodeContext& context, Disk& disk);
  TradeStore(const TradeStore&) = delete;
  TradeStore& operator=(const TradeStore&) = delete;

  void append_event(const StreamEvent& event) {
    KESTREL_ASSERT(event.sequence == last_sequence_ + 1, "sequence {} follows {}", event.sequence,
                   last_sequence_);
    if (event.sequence <= replay_end_) [[unlikely]] {
      compare_event(event);
    }
    last_sequence_ = event.sequence;
    recent_events_.append_event(event);
    if (is_at_batch_end()) [[unlikely]] {
      write_batch();
    }
  }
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
  /// A batch is at most a quarter of the memory.
  [[nodiscard]] bool is_at_batch_end() const {
    return (to_underlying(last_sequence_) & (batch_size_ - 1)) == 0;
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
  /// Returns true while the unsynced events are at their limit. The replica must then apply
  /// nothing.
  [[nodiscard]] bool is_memory_full() const {
    return held_events_.get_range().get_count() >= kHeldMultiple * capacity_;
  }
  /// Describes the first replayed event that differs from the journal's.
  [[nodiscard]] const std::optional<Error>& get_divergence() const { return divergence_; }
  [[nodiscard]] JournalCatalog& get_catalog() { return catalog_; }

  /// Returns the events in memory from `first`, valid until the next append. It can be a prefix.
  [[nodiscard]] EventSpan find_recent_events(Sequence first) const {
    const EventSpan events = recent_events_.find_events(first);
    return events.empty() ? held_events_.find_events(first) : events;
  }
  [[nodiscard]] std::size_t get_capacity() const { return capacity_; }
  /// Returns the sequences in the ring.
  [[nodiscard]] SequenceRange get_recent_range() const {
    return {last_sequence_ - recent_events_.get_size(), last_sequence_};
  }
  /// Returns the sequence before the oldest event in memory.
  [[nodiscard]] Sequence get_memory_start() const;

 private:
  void compare_event(const StreamEvent& event);
  void prefault_memory();
  void write_batch();
  void hold_unsynced_events();
  void write_recent_events(std::size_t max_task_count);
  [[nodiscard]] Sequence get_fill_target() const;
  void start_live_file(Sequence sequence);
  void retry_writes();
  void maintain_journal();

  Disk& disk_;
  std::uint64_t retention_bytes_;
  Sequence last_sequence_;
  Sequence checkpoint_sequence_;  // The log can rebuild the events after this.
  std::size_t capacity_;
  std::size_t batch_size_;  // A power of two.
  EventRing recent_events_;
  HeldEvents held_events_;  // The unsynced events that precede or start the ring.
  std::size_t prefaulted_count_ = 0;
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
