#pragma once

#include <deque>
#include <functional>

#include "core/cluster_config.h"
#include "core/reference_data.h"
#include "stream/journal/trade_journal_writer.h"

namespace kestrel::standby {

/// Passes the events of each block in the payload of ReplyKind::kEvents to `visit_events`. Fails at
/// a block that is corrupt or outside `range`.
[[nodiscard]] Result<> visit_blocks(Bytes blocks, SequenceRange range,
                                    const std::function<Result<>(EventSpan)>& visit_events);

/// A standby's trade journal, which it writes in ascending order: the earlier generations of the
/// genesis, and then the current one. Every method blocks. After a failure, open it again.
class JournalCopy {
 public:
  /// Continues after the intact events on `disk`, which must outlive the result.
  [[nodiscard]] static Result<JournalCopy> open(Disk& disk, const ClusterConfig& config,
                                                const Genesis& genesis);

  /// Returns the next missing events of one generation, or an empty range if the journal is
  /// complete through `last`, a sequence of the current generation.
  [[nodiscard]] SequenceRange get_missing_range(Sequence last) const;

  [[nodiscard]] JournalLayout get_layout() const { return layout_; }

  /// Ignores the events that it has.
  [[nodiscard]] Result<> append_events(EventSpan events);
  /// Appends the payload of ReplyKind::kEvents.
  [[nodiscard]] Result<> append_blocks(Bytes blocks, Sequence covered_sequence);
  /// Also ensures that the current generation has a file, which a recovery requires.
  [[nodiscard]] Result<> sync();
  /// Removes the closed files that end at or before `sequence`.
  [[nodiscard]] Result<> trim_through(Sequence sequence);
  /// As TradeJournalWriter::evict_cache.
  void evict_cache() { writer_.evict_cache(); }

 private:
  JournalCopy(Disk& disk, JournalLayout layout)
      : disk_{disk}, layout_{layout}, writer_{disk, layout} {}

  [[nodiscard]] bool is_complete(SequenceRange range) const;
  Result<> resume_generation();

  Disk& disk_;
  JournalLayout layout_;
  TradeJournalWriter writer_;
  Sequence trimmed_sequence_{};
  std::vector<Sequence> day_starts_;  // As stored for JournalCatalog, in ascending order.
  std::deque<SequenceRange> ranges_;  // Of the incomplete generations. The last is the current one.
};

}  // namespace kestrel::standby
