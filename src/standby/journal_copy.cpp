#include "standby/journal_copy.h"

#include <algorithm>

#include "stream/server/journal_catalog.h"
#include "stream/trading_day.h"

namespace kestrel::standby {

Result<> visit_blocks(Bytes blocks, SequenceRange range,
                      const std::function<Result<>(EventSpan)>& visit_events) {
  std::vector<StreamEvent> events;
  while (!blocks.empty()) {
    const auto header = parse_block(blocks, range);
    if (!header) {
      return make_error("a journal block after sequence {} is invalid", range.after);
    }
    KESTREL_RETURN_IF_ERROR(decode_block(blocks, header->first, SIZE_MAX, events));
    KESTREL_RETURN_IF_ERROR(visit_events(events));
    blocks = blocks.subspan(header->get_block_size());
  }
  return {};
}

Result<JournalCopy> JournalCopy::open(Disk& disk, const ClusterConfig& config,
                                      const Genesis& genesis) {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  JournalCopy journal{disk,
                      JournalLayout::from_names(*names).value_or(
                          JournalLayout::from_segment_size(config.replication.segment_bytes))};
  journal.trimmed_sequence_ = JournalCatalog::load_progress(disk).trimmed_sequence;
  journal.day_starts_ = JournalCatalog::load_day_starts(disk);
  for (const Sequence last : genesis.previous_last_sequences) {
    if (const SequenceRange range{get_generation_range(get_generation(last)).after, last};
        !journal.is_complete(range)) {
      journal.ranges_.push_back(range);
    }
  }
  journal.ranges_.push_back(get_generation_range(genesis.generation));
  KESTREL_RETURN_IF_ERROR(journal.resume_generation());
  return journal;
}

SequenceRange JournalCopy::get_missing_range(Sequence last) const {
  return {writer_.get_last_sequence(), std::min(last, ranges_.front().last)};
}

// A day's start is stored before its event, so that a promoted cluster finds every day without a
// scrub. JournalCatalog ignores a start that the promotion has voided.
Result<> JournalCopy::append_events(EventSpan events) {
  for (const StreamEvent& event : events) {
    if (is_day_start(event) && (day_starts_.empty() || day_starts_.back() < event.sequence)) {
      day_starts_.push_back(event.sequence);
      KESTREL_RETURN_IF_ERROR(JournalCatalog::store_day_starts(disk_, day_starts_));
    }
  }
  return writer_.append_events(events);
}

Result<> JournalCopy::append_blocks(Bytes blocks, Sequence covered_sequence) {
  const SequenceRange range = get_missing_range(covered_sequence);
  KESTREL_RETURN_IF_ERROR(
      visit_blocks(blocks, range, std::bind_front(&JournalCopy::append_events, this)));
  KESTREL_RETURN_IF_ERROR(writer_.skip_through(range.last));
  if (ranges_.size() == 1 || range.last < ranges_.front().last) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(writer_.close_file());
  ranges_.pop_front();
  return resume_generation();
}

Result<> JournalCopy::sync() {
  if (const Sequence last = writer_.get_last_sequence(); writer_.get_open_size() == 0) {
    KESTREL_RETURN_IF_ERROR(writer_.start_file(last + 1));
    KESTREL_RETURN_IF_ERROR(writer_.skip_through(last));
  }
  std::ignore = writer_.take_closed_files();
  return writer_.sync();
}

// The record comes first, so that a removed file never counts as a hole.
Result<> JournalCopy::trim_through(Sequence sequence) {
  if (sequence <= trimmed_sequence_) {
    return {};
  }
  KESTREL_RETURN_IF_ERROR(JournalCatalog::store_progress(disk_, {sequence}));
  trimmed_sequence_ = sequence;
  const auto names = disk_.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  for (const Sequence first : layout_.find_files(*names, JournalFileKind::kClosed)) {
    if (layout_.get_file_range(first).last <= sequence) {
      KESTREL_RETURN_IF_ERROR(
          disk_.unlink_file(layout_.format_name(first, JournalFileKind::kClosed)));
    }
  }
  return {};
}

/// Files are closed in ascending order, so the last one shows it.
bool JournalCopy::is_complete(SequenceRange range) const {
  const auto has_file = [&](JournalFileKind kind) {
    return disk_.open_file(layout_.format_name(range.last, kind)).has_value();
  };
  return range.is_empty() || range.last <= trimmed_sequence_ ||
         (has_file(JournalFileKind::kClosed) && !has_file(JournalFileKind::kOpen));
}

/// A power loss can leave a hole in the newest file, so the writer continues before that.
Result<> JournalCopy::resume_generation() {
  for (;; ranges_.pop_front()) {
    const SequenceRange range = ranges_.front();
    const auto stored_last = TradeJournalReader::open(disk_, get_generation(range.last))
                                 .map(&TradeJournalReader::get_last_sequence);
    KESTREL_RETURN_IF_ERROR(stored_last);
    const Sequence after = std::clamp(trimmed_sequence_, range.after, range.last - 1);
    KESTREL_RETURN_IF_ERROR(writer_.start_file(std::max(*stored_last, after + 1)));
    KESTREL_RETURN_IF_ERROR(writer_.skip_through(after));
    TradeJournalReader reader{disk_, layout_};
    KESTREL_RETURN_IF_ERROR(writer_.copy_events(reader, *stored_last));
    if (ranges_.size() == 1 || writer_.get_last_sequence() < range.last) {
      return {};
    }
    KESTREL_RETURN_IF_ERROR(writer_.close_file());
  }
}

}  // namespace kestrel::standby
