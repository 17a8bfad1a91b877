#pragma once

#include <atomic>
#include <cstdint>
#include <functional>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/node_context.h"
#include "stream/journal/trade_journal_writer.h"
#include "stream/server/lost_ranges.h"

namespace kestrel {

/// A replica's record of its journal files: which are closed, which are missing or damaged, and
/// which the retention limit has removed. After the constructor, no method blocks, and only
/// can_exceed_size takes time in proportion to the number of files.
class JournalCatalog {
 public:
  /// Survives a restart. Losing it costs only repeated work.
  struct Progress {
    Sequence trimmed_sequence{};   // No event through this is kept.
    Sequence verified_sequence{};  // The scrub has read every file through this once.
    Sequence scrubbed_sequence{};  // The scrub's current pass is here.
  };
  /// Callable on any thread.
  using ReaderFactory = std::function<TradeJournalReader()>;

  /// Returns the stored progress, or none if its file is absent or unreadable.
  [[nodiscard]] static Progress load_progress(DiskReader& disk);
  [[nodiscard]] static Result<> store_progress(Disk& disk, const Progress& progress);

  /// Returns none if their file is absent or unreadable.
  [[nodiscard]] static std::vector<Sequence> load_day_starts(DiskReader& disk);
  [[nodiscard]] static Result<> store_day_starts(Disk& disk, std::span<const Sequence> sequences);

  /// Lists the files before the one that contains `live_sequence`, or the first that is kept.
  /// Throws std::runtime_error if that fails.
  JournalCatalog(const NodeContext& context, Disk& disk, Sequence live_sequence);

  void add_closed_file(const ClosedFile& file);
  /// The file of `range` has events, but is not closed.
  void add_open_file(SequenceRange range) {
    oldest_open_file_ = std::min(oldest_open_file_, range.after);
  }
  /// `range` starts with a file.
  void add_missing_files(SequenceRange range);
  void remove_missing_files(SequenceRange range);
  /// Removes some files through `sequence`, while the journal exceeds `max_size`.
  void trim_files(Sequence sequence, std::uint64_t max_size);
  /// Removes the open and tail files of the trimmed ranges that end at or before `sequence`.
  void remove_trimmed_open_files(Sequence sequence);
  void raise_trimmed_sequence(Sequence sequence);
  /// Returns the number of sequences that were not known to be lost.
  std::uint64_t add_lost_range(SequenceRange range);
  void remove_lost_range(SequenceRange range);
  /// Records a market open. Only the newest one is in the replicated state.
  void add_day_start(Sequence sequence);
  /// Repeats the last read or write of the progress, the lost ranges and the day starts, if it has
  /// failed. A read blocks.
  void retry_failed_io();
  void invalidate_readers() { ++revision_; }
  void set_scrub_progress(Sequence verified_sequence, Sequence scrubbed_sequence);

  [[nodiscard]] JournalLayout get_layout() const { return layout_; }
  [[nodiscard]] const Progress& get_progress() const { return progress_; }
  [[nodiscard]] Sequence get_trimmed_sequence() const { return progress_.trimmed_sequence; }
  [[nodiscard]] const LostRanges& get_lost_ranges() const { return lost_ranges_; }
  /// Returns the first recorded day start after `sequence`, or kMaxSequence.
  [[nodiscard]] Sequence find_next_day_start(Sequence sequence) const;
  /// Returns the newest recorded day start, or 0.
  [[nodiscard]] Sequence get_last_day_start() const {
    return day_starts_.empty() ? Sequence{} : *day_starts_.rbegin();
  }
  /// Returns the sequence before the oldest file that has retained events, or kMaxSequence.
  [[nodiscard]] Sequence find_retained_start() const;
  /// Returns whether the journal from the file of `sequence` on can exceed `max_size`, once that
  /// file is complete.
  [[nodiscard]] bool can_exceed_size(Sequence sequence, std::uint64_t max_size) const;
  [[nodiscard]] std::uint64_t get_closed_size() const { return closed_size_; }
  /// Changes when a reader's cached files may be stale.
  [[nodiscard]] std::uint64_t get_revision() const { return revision_; }
  [[nodiscard]] ReaderFactory make_reader_factory() const;

  /// Returns the end of the events of `sequence`'s generation, if that is an earlier one.
  [[nodiscard]] Sequence get_generation_end(Sequence sequence) const;
  /// Returns the range of the file of `sequence`, without the sequences after its generation's end.
  [[nodiscard]] SequenceRange get_valid_range(Sequence sequence) const;
  [[nodiscard]] std::optional<SequenceRange> find_next_closed_file(Sequence after) const;
  /// Returns the newest missing file that starts before `sequence`.
  [[nodiscard]] std::optional<SequenceRange> find_missing_file(Sequence sequence) const;
  /// Returns the last sequence of the newest missing file that starts before `sequence`, or 0.
  [[nodiscard]] Sequence get_missing_end(Sequence sequence = kMaxSequence) const {
    return find_missing_file(sequence).value_or(SequenceRange{}).last;
  }

 private:
  /// Adds the stored records to those in memory. Returns false if a read has failed.
  bool load_records();
  void save_progress(std::vector<std::string> trimmed_names = {});
  void advance_trimmed_sequence(Sequence sequence);
  void find_missing_files(SequenceRange range);

  Disk& disk_;
  const Genesis& genesis_;
  JournalLayout layout_;
  Progress progress_;
  LostRanges lost_ranges_;
  int remaining_load_count_ = 0;   // While it is positive, only a trim overwrites the records.
  std::set<Sequence> day_starts_;  // The scrub adds those that this replica did not apply.
  std::shared_ptr<std::atomic<bool>> has_save_failed_ = std::make_shared<std::atomic<bool>>();
  Sequence open_files_start_{};                     // No open or tail file ends at or before this.
  Sequence oldest_open_file_ = kMaxSequence;        // The sequence before its first.
  std::map<Sequence, std::uint64_t> closed_sizes_;  // By first sequence.
  std::uint64_t closed_size_ = 0;
  std::map<Sequence, Sequence> missing_ranges_;  // Disjoint; `last` by `after`.
  std::uint64_t revision_ = 0;
};

}  // namespace kestrel
