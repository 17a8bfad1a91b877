#pragma once

#include <deque>
#include <functional>
#include <map>
#include <memory>
#include <optional>

#include "stream/server/journal_catalog.h"

namespace kestrel {

/// Reads the trade journal on a disk thread, so that neither the disk nor decoding delays the event
/// loop. Requesters take turns.
class JournalReadQueue {
 public:
  static constexpr std::size_t kMaxQueuedCount = 64;  // For each requester.

  struct Read {
    std::function<void(TradeJournalReader&)> run;  // On the disk thread; must own its inputs.
    std::function<void()> on_completion;           // In a later on_poll.
    /// It is dropped if it has not started by then.
    MonotonicTime deadline = MonotonicTime::max();
  };

  JournalReadQueue(Metrics& metrics, Disk& disk, const JournalCatalog& catalog);

  /// Drops `read` if `requester` has kMaxQueuedCount waiting.
  void add_read(NodeId requester, Read read);
  void on_poll(MonotonicTime now);
  [[nodiscard]] bool is_idle() const { return queued_reads_.empty() && active_reads_.empty(); }

 private:
  struct ActiveRead {
    DiskOperation operation;
    std::function<void()> on_completion;
  };

  Read take_next_read();
  void start_read(Read read, MonotonicTime now);

  Disk& disk_;
  const JournalCatalog& catalog_;
  std::map<NodeId, std::deque<Read>> queued_reads_;  // No queue is empty.
  NodeId last_requester_;
  std::deque<ActiveRead> active_reads_;
  /// Only the disk thread uses it.
  std::shared_ptr<std::optional<TradeJournalReader>> reader_ =
      std::make_shared<std::optional<TradeJournalReader>>();
  bool has_reader_ = false;
  std::uint64_t reader_revision_ = 0;
  Metric& read_count_;
  Metric& dropped_count_;
};

}  // namespace kestrel
