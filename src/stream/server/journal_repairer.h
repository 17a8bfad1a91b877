#pragma once

#include <optional>
#include <string>
#include <vector>

#include "stream/server/journal_read_queue.h"

namespace kestrel {

/// Scrubs the trade journal, and replaces the events that are unreadable with a patch from the
/// other replicas. It repairs one patch at a time.
class JournalRepairer {
 public:
  /// Precedes each pass over the journal.
  static constexpr Duration kScrubDelay = 60s;

  JournalRepairer(const NodeContext& context, Disk& disk, const TradeStore& store,
                  JournalReadQueue& reads);

  /// Starts a repair, unless one is in progress or the event is not in the journal.
  void on_read_error(Sequence sequence);
  /// Takes a kRetransmitReply. Returns false if it is not for the repair in progress.
  [[nodiscard]] bool on_reply(const Datagram& datagram, MonotonicTime now);
  void on_poll(MonotonicTime now);

 private:
  void add_events(EventSpan events);
  void run_repair();
  void scrub_next_range();
  void on_range_scrubbed(SequenceRange unreadable_range);
  void remove_trimmed_patches();

  NodeContext context_;
  Disk& disk_;
  const TradeStore& store_;
  JournalReadQueue& reads_;
  std::string journal_name_;
  MonotonicTime poll_time_;
  std::vector<std::uint64_t> patch_numbers_;
  std::optional<RangeFetcher> fetcher_;  // Set during a repair.
  SequenceRange repair_range_;
  std::vector<StreamEvent> repair_events_;
  MonotonicTime repair_deadline_;
  DiskOperation patch_write_;
  std::optional<MonotonicTime> scrub_time_;  // Unset before the first poll.
  Sequence scrubbed_sequence_{};             // 0 between passes.
  Sequence scrub_end_sequence_{};
  Metric& read_error_count_;
  Metric& repair_count_;
  Metric& scrub_count_;
};

}  // namespace kestrel
