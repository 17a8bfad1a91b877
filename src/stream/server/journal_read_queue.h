#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>

#include "stream/server/trade_store.h"

namespace kestrel {

/// Reads the trade journal on a disk thread, so that neither the disk nor decoding delays the event
/// loop. Requesters take turns.
class JournalReadQueue {
 public:
  static constexpr std::size_t kMaxQueuedCount = 64;  // For each requester.

  struct Read {
    Sequence last{};                               // The newest journaled event that it needs.
    std::function<void(TradeJournalReader&)> run;  // On the disk thread; must own its inputs.
    std::function<void()> on_completion;           // In a later on_poll.
    /// It is dropped if it has not started by then.
    MonotonicTime deadline = MonotonicTime::max();
  };

  JournalReadQueue(Metrics& metrics, Disk& disk, const TradeStore& store);

  /// Drops `read` if `requester` has kMaxQueuedCount waiting.
  void add_read(NodeId requester, Read read);
  void on_poll(MonotonicTime now);

 private:
  struct ActiveRead {
    DiskOperation operation;
    std::function<void()> on_completion;
  };

  Read take_next_read();
  void start_read(Read read, MonotonicTime now);
  void release_reader();

  Disk& disk_;
  const TradeStore& store_;
  std::map<NodeId, std::deque<Read>> queued_reads_;  // No queue is empty.
  NodeId last_requester_;
  std::deque<ActiveRead> active_reads_;
  std::shared_ptr<TradeJournalReader> reader_;  // Only the disk thread calls it.
  Sequence reader_sequence_{};                  // Its last event.
  MonotonicTime reader_deadline_;
  Metric& read_count_;
  Metric& dropped_count_;
};

}  // namespace kestrel
