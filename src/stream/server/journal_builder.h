#pragma once

#include <array>
#include <deque>
#include <functional>
#include <memory>
#include <optional>

#include "storage/tolerant_reader.h"
#include "stream/client/range_fetcher.h"
#include "stream/running_timer.h"
#include "stream/server/journal_catalog.h"

namespace kestrel {

/// Drives a TradeJournalWriter on a disk thread. It fills files with whatever this disk still has,
/// in any format, and fetches the rest from the other replicas. Backfill, repair and migration are
/// all this one operation. Events that no replica has become a hole, unless this disk may have them
/// in unreadable sectors: it then reads those again until that succeeds or a peer has the events.
class JournalBuilder {
 public:
  /// How long it waits for the second peer to supply events that the first has trimmed.
  static constexpr Duration kPeerTimeout = 2s;

  JournalBuilder(const NodeContext& context, Disk& disk, DiskQueue queue, JournalCatalog& catalog);
  JournalBuilder(const JournalBuilder&) = delete;
  JournalBuilder& operator=(const JournalBuilder&) = delete;

  /// Continues in the file of `sequence`, after the events that it already has.
  void start_file(Sequence sequence);
  /// Fills the journal through `last` in later polls.
  void set_fill_target(Sequence last) { target_sequence_ = last; }
  void stop_fetching();
  /// Returns false if there is no error, or a task is still pending. start_file must follow.
  bool clear_error();
  /// Submits the next task that copies from this disk. Returns false if the target is reached, a
  /// copy is pending, or only a peer has the next event.
  bool copy_local_events();
  /// `events` follow the submitted sequence. Requires !is_copying(). They are valid and constant
  /// while `owner` exists. Its last copy is released on this thread, unless the builder is gone.
  void append_events(EventSpan events, std::shared_ptr<const void> owner);
  void request_sync();
  void close_file();
  void complete_tasks();
  /// Blocks until the oldest pending task is complete. Returns false if there is none.
  bool wait_for_task();

  /// Takes any kRetransmitReply.
  void on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

  /// Returns true while a task decides the submitted sequence.
  [[nodiscard]] bool is_copying() const { return copy_task_count_ > 0; }
  [[nodiscard]] bool is_idle() const {
    return tasks_.empty() && submitted_sequence_ >= target_sequence_;
  }
  /// Returns true while the next event may be on this disk, which has failed to read it.
  [[nodiscard]] bool has_read_error() const {
    return read_error_ && submitted_sequence_ < hole_end_;
  }
  [[nodiscard]] std::size_t get_task_count() const { return tasks_.size(); }
  /// Returns how long the peers have supplied nothing, without this process's own pauses.
  [[nodiscard]] Duration get_stall_duration() const { return stall_timer_.get_elapsed(); }
  [[nodiscard]] Sequence get_submitted_sequence() const { return submitted_sequence_; }
  [[nodiscard]] Sequence get_written_sequence() const { return state_.written_sequence; }
  [[nodiscard]] Sequence get_synced_sequence() const { return state_.synced_sequence; }
  [[nodiscard]] std::uint64_t get_open_size() const { return state_.open_size; }
  /// After a failed write or sync, no task runs until clear_error.
  [[nodiscard]] const std::optional<Error>& get_error() const { return error_; }

 private:
  struct WriterState {
    Sequence written_sequence{};
    Sequence synced_sequence{};
    std::uint64_t open_size = 0;
  };
  /// Only the disk thread uses it.
  struct Worker {
    TradeJournalWriter writer;
    std::optional<TolerantReader> files;  // Those of `reader`.
    std::optional<TradeJournalReader> reader;
    Sequence hole_end{};  // This disk lacks the events from the writer's position through this.
    std::optional<Error> read_error;  // It may have caused that hole.
    Result<> result;
  };
  struct Outcome {
    Result<> result;
    WriterState state;
    Sequence hole_end{};
    std::optional<Error> read_error;
    std::vector<ClosedFile> closed_files;
  };
  struct Task {
    DiskOperation operation;
    bool is_copy = false;
    std::shared_ptr<Outcome> outcome;
    std::shared_ptr<const void> input;
  };
  struct Refusal {
    SequenceRange range;
    bool is_trimmed = false;
  };

  void submit_task(std::function<Result<>(Worker&)> run, bool is_copy = false);
  void submit_copy();
  void retry_failed_read(MonotonicTime now);
  void fetch_events(MonotonicTime now);
  void skip_unavailable_events();
  void skip_through(Sequence sequence);

  NodeContext context_;
  Disk& disk_;
  DiskQueue queue_;
  JournalCatalog& catalog_;
  std::shared_ptr<Worker> worker_;
  std::deque<Task> tasks_;
  std::size_t copy_task_count_ = 0;
  WriterState state_;
  std::optional<Error> error_;
  Sequence submitted_sequence_{};
  Sequence target_sequence_{};
  Sequence hole_end_{};
  std::optional<Error> read_error_;
  Sequence polled_sequence_{};    // The submitted sequence at the last poll.
  Sequence reported_sequence_{};  // The last one whose read error was logged.
  MonotonicTime read_retry_time_;
  std::optional<RangeFetcher> fetcher_;
  std::array<Refusal, kReplicaCount> refusals_;  // The latest of each peer.
  RunningTimer stall_timer_;
  Metric& fetched_count_;
  Metric& lost_count_;
};

}  // namespace kestrel
