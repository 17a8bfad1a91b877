#pragma once

#include <optional>
#include <vector>

#include "stream/journal/journal_file.h"
#include "stream/journal/journal_layout.h"
#include "stream/server/lost_ranges.h"

namespace kestrel {

/// The verification of one journal file, which a disk thread advances in steps.
struct JournalScrub {
  SequenceRange file_range;
  SequenceRange unread_range;
  JournalFileKind kind = JournalFileKind::kClosed;
  LostRanges lost_ranges;
  std::optional<JournalFile> file;
  bool is_damaged = false;
  bool has_hole = false;  // In `lost_ranges`, which is no damage.
  std::vector<Sequence> day_starts;

  [[nodiscard]] bool is_complete() const { return is_damaged || unread_range.is_empty(); }
  /// Blocks.
  void run_step(DiskReader& disk, const std::string& file_name);
};

}  // namespace kestrel
