#pragma once

#include <vector>

#include "core/cluster_config.h"
#include "core/reference_data.h"
#include "migrate/v1_journal_reader.h"
#include "stream/journal/trade_journal_reader.h"
#include "stream/server/lost_ranges.h"

namespace kestrel::migrate {

/// What a journal must contain.
struct JournalDigest {
  std::vector<SequenceRange> ranges;  // Of its events, ascending.
  std::vector<SequenceRange> holes;   // Neither trimmed nor in any source.
  std::uint32_t checksum = 0;         // Of all events.
};

/// Merges the trade journals of a sequencer's replicas, of both formats, into a current one.
class JournalConversion {
 public:
  JournalConversion(const ClusterConfig& config, const Genesis& genesis);

  /// `disk` must outlive the conversion.
  [[nodiscard]] Result<> add_source(DiskReader& disk);
  /// Takes the events of the log's replay, in order, after every source.
  void add_replayed_events(EventSpan events);
  /// Returns the last sequence of the current generation in any source.
  [[nodiscard]] Sequence get_journaled_sequence() const { return journaled_sequence_; }

  /// Fills the empty `disk`. Fails if the replay has contradicted a source.
  [[nodiscard]] Result<JournalDigest> write_journal(Disk& disk);

 private:
  [[nodiscard]] EventSpan find_journaled_events(Sequence first, std::size_t max_count);
  [[nodiscard]] EventSpan find_events(Sequence first, std::size_t max_count);
  [[nodiscard]] Sequence find_hole_end(Sequence sequence);
  [[nodiscard]] Result<Sequence> find_generation_start(SequenceRange range);

  const Genesis& genesis_;
  JournalLayout layout_;
  std::vector<DiskReader*> disks_;
  std::vector<TradeJournalReader> readers_;
  std::vector<V1JournalReader> v1_readers_;
  std::vector<StreamEvent> v1_events_;           // Of the last read.
  EventSpan uncompared_events_;                  // Likewise, during the replay.
  std::vector<StreamEvent> unjournaled_events_;  // Those that only the replay has.
  Sequence journaled_sequence_{};
  std::optional<Sequence> conflict_sequence_;
};

/// Reads the journal on `disk` as a replica would, and fails unless it has the events of `digest`.
[[nodiscard]] Result<> verify_journal(DiskReader& disk, const JournalDigest& digest);

}  // namespace kestrel::migrate
