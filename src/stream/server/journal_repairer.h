#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "stream/server/journal_copier.h"
#include "stream/server/journal_scrub.h"
#include "stream/server/trade_store.h"

namespace kestrel {

/// Scrubs the trade journal, and builds its missing and damaged files, the newest first: as
/// copies of a peer's files, or else from single events.
class JournalRepairer {
 public:
  /// Precedes each pass over the journal.
  static constexpr Duration kScrubDelay = 60s;

  JournalRepairer(const NodeContext& context, Disk& disk, TradeStore& store);

  /// Reads `sequence` again, and rebuilds its file if that fails too.
  void on_read_error(Sequence sequence);
  /// Likewise, even if that file has been rebuilt in this pass of the scrub.
  void on_repair_request(Sequence sequence);
  void on_reply(const Datagram& datagram, MonotonicTime now) { builder_.on_reply(datagram, now); }
  void on_copy_reply(const Datagram& datagram, MonotonicTime now) {
    copier_.on_reply(datagram, now);
  }
  /// `is_log_current` is false while the replicated log needs the link and the CPU to catch up.
  void on_poll(MonotonicTime now, bool is_log_current);

  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;

 private:
  struct Verification {
    Sequence sequence{};
    std::shared_ptr<bool> is_readable;
    DiskOperation operation;
  };

  [[nodiscard]] bool should_be_readable(Sequence sequence) const;
  void complete_verifications();
  /// Rebuilds the file of the unreadable `sequence`, at most once in a pass of the scrub.
  void on_damage(Sequence sequence);
  /// Asks the peers again for a known hole in the file of `range`, in ever fewer passes.
  void on_hole(SequenceRange range);
  void rebuild_file(Sequence sequence);
  void start_repair(MonotonicTime now);
  void start_builder();
  void run_copy(MonotonicTime now, bool is_log_current);
  void complete_repair();
  void run_repair(MonotonicTime now);
  void run_scrub(MonotonicTime now);
  void start_scrub();
  void complete_scrub(MonotonicTime now);

  Disk& disk_;
  TradeStore& store_;
  JournalCatalog& catalog_;
  JournalCopier copier_;
  JournalBuilder builder_;
  std::optional<SequenceRange> repair_range_;
  bool is_closing_ = false;
  MonotonicTime retry_time_;               // After a failed write.
  Sequence repair_cursor_ = kMaxSequence;  // The next repair is before this.
  std::set<Sequence> repaired_files_;      // In this pass, by the sequence before their first.
  std::map<Sequence, Verification> verifications_;      // By the same key.
  std::map<Sequence, std::uint32_t> hole_pass_counts_;  // Likewise.
  std::shared_ptr<JournalScrub> scrub_;
  DiskOperation scrub_operation_;
  std::optional<MonotonicTime> scrub_time_;  // Unset before the first poll.
  Metric& read_error_count_;
  Metric& repair_count_;
  Metric& scrub_count_;
};

}  // namespace kestrel
