#pragma once

#include <map>
#include <memory>
#include <optional>
#include <set>
#include <vector>

#include "stream/server/trade_store.h"

namespace kestrel {

/// Scrubs the trade journal, and builds its missing and damaged files, the newest first.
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
  void on_poll(MonotonicTime now);

  [[nodiscard]] MonotonicTime get_next_deadline(MonotonicTime now) const;

 private:
  /// The verification of one file, which a disk thread advances in steps.
  struct Scrub {
    SequenceRange file_range;
    SequenceRange unread_range;
    JournalFileKind kind{};
    LostRanges lost_ranges;
    std::optional<JournalFile> file;
    bool is_damaged = false;
    bool has_hole = false;  // In `lost_ranges`, which is no damage.
    std::vector<Sequence> day_starts;

    void run_step(DiskReader& disk, JournalLayout layout);
  };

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
  void start_repair();
  void run_repair(MonotonicTime now);
  void run_scrub(MonotonicTime now);
  void start_scrub();
  void complete_scrub(MonotonicTime now);

  Disk& disk_;
  TradeStore& store_;
  JournalCatalog& catalog_;
  JournalBuilder builder_;
  std::optional<SequenceRange> repair_range_;
  bool is_closing_ = false;
  MonotonicTime retry_time_;               // After a failed write.
  Sequence repair_cursor_ = kMaxSequence;  // The next repair is before this.
  std::set<Sequence> repaired_files_;      // In this pass, by the sequence before their first.
  std::map<Sequence, Verification> verifications_;      // By the same key.
  std::map<Sequence, std::uint32_t> hole_pass_counts_;  // Likewise.
  std::shared_ptr<Scrub> scrub_;
  DiskOperation scrub_operation_;
  std::optional<MonotonicTime> scrub_time_;  // Unset before the first poll.
  Metric& read_error_count_;
  Metric& repair_count_;
  Metric& scrub_count_;
};

}  // namespace kestrel
