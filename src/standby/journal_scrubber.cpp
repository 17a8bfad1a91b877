#include "standby/journal_scrubber.h"

#include <algorithm>

#include "standby/journal_copy.h"
#include "storage/tolerant_reader.h"
#include "stream/server/journal_catalog.h"
#include "stream/server/journal_scrub.h"

namespace kestrel::standby {
namespace {

constexpr std::uint64_t kMaxReplySize = 1 << 20;  // The follower's requests wait behind it.
constexpr std::size_t kStepBlockCount = 256;

}  // namespace

Result<JournalScrubber::Outcome> JournalScrubber::scrub_next_file(Sequence& position,
                                                                  Sequence synced_sequence) {
  std::vector<Sequence> last_sequences = genesis_.previous_last_sequences;
  last_sequences.push_back(synced_sequence);
  const auto load_trimmed_sequence = [&] {
    return JournalCatalog::load_progress(disk_).trimmed_sequence;
  };
  position = std::max(position, load_trimmed_sequence());
  for (const Sequence last : last_sequences) {
    const Sequence after = std::max(position, get_generation_range(get_generation(last)).after);
    if (after >= last) {
      continue;
    }
    const Sequence file_end = layout_.get_file_range(after + 1).last;
    const SequenceRange range{after, std::min(file_end, last)};
    const bool is_open = last == synced_sequence && file_end > last;
    position = file_end;
    const LostRanges lost_ranges = LostRanges::load(disk_);
    const auto is_intact =
        is_open ? verify_open_file(range) : verify_closed_file(range, lost_ranges);
    KESTREL_RETURN_IF_ERROR(is_intact);
    if (*is_intact || load_trimmed_sequence() >= range.last) {
      return Outcome::kIntact;
    }
    return is_open ? Outcome::kOpenFileDamaged
                   : rebuild_file(range, lost_ranges).map([] { return Outcome::kRebuilt; });
  }
  position = {};
  return Outcome::kPassComplete;
}

Result<bool> JournalScrubber::verify_closed_file(SequenceRange range,
                                                 const LostRanges& lost_ranges) {
  if (lost_ranges.find_range(range.after + 1).value_or(SequenceRange{}).last >= range.last) {
    return true;  // It has no file.
  }
  JournalScrub scrub{.file_range = layout_.get_file_range(range.last),
                     .unread_range = range,
                     .lost_ranges = lost_ranges};
  while (!scrub.is_complete()) {
    KESTREL_RETURN_IF_ERROR(callbacks_.wait_for_step());
    scrub.run_step(disk_, layout_.format_name(range.last, JournalFileKind::kClosed));
  }
  return !scrub.is_damaged;
}

// Unlike JournalScrub, a reader also has the tail file, and follows a concurrent writer.
Result<bool> JournalScrubber::verify_open_file(SequenceRange range) {
  TolerantReader files{disk_};
  TradeJournalReader reader{files, layout_};
  for (std::size_t block_count = 0; !range.is_empty(); ++block_count) {
    if (block_count % kStepBlockCount == 0) {
      KESTREL_RETURN_IF_ERROR(callbacks_.wait_for_step());
    }
    const EventSpan events = reader.find_events(range.after + 1, range.get_count());
    if (events.empty()) {  // An unreadable block is replaced only once its file is closed.
      return files.check_reads().map([] { return false; });
    }
    range.after = events.back().sequence;
  }
  return true;
}

Result<> JournalScrubber::rebuild_file(SequenceRange range, const LostRanges& lost_ranges) {
  Result<> result = write_replacement(range, lost_ranges);
  if (!result) {  // The next attempt would also continue a file that stays.
    std::ignore = disk_.unlink_file(layout_.format_name(range.last, JournalFileKind::kOpen));
  }
  return result;
}

/// The damaged file stays until its replacement is complete. It also stays if a replica omits an
/// event after a read has failed, because it may have the only copy.
Result<> JournalScrubber::write_replacement(SequenceRange range, LostRanges lost_ranges) {
  TolerantReader files{disk_};
  TradeJournalReader reader{files, layout_};
  TradeJournalWriter writer{disk_, layout_};
  const auto append_events = [&](EventSpan events) {
    lost_ranges.remove_range({events.front().sequence - 1, events.back().sequence});
    return writer.append_events(events);
  };
  KESTREL_RETURN_IF_ERROR(writer.start_file(range.last));
  KESTREL_RETURN_IF_ERROR(writer.skip_through(range.after));
  KESTREL_RETURN_IF_ERROR(writer.copy_events(reader, range.last));
  while (writer.get_last_sequence() < range.last) {
    const Sequence first = writer.get_last_sequence() + 1;
    SequenceRange hole{first - 1, std::clamp(reader.find_hole_end(first), first, range.last)};
    const auto reply = callbacks_.send_request(
        {.genesis_id = genesis_.id, .journal_range = hole, .max_size = kMaxReplySize});
    KESTREL_RETURN_IF_ERROR(reply);
    Bytes payload = *reply;
    const auto header = consume_value<ReplyHeader>(payload);
    if (!header || header->kind != ReplyKind::kEvents || !hole.contains(header->covered_sequence)) {
      return make_error("the reply does not have the events after sequence {}", hole.after);
    }
    hole.last = header->covered_sequence;
    std::uint64_t received_count = 0;
    KESTREL_RETURN_IF_ERROR(visit_blocks(payload, hole, [&](EventSpan events) {
      received_count += events.size();
      return Result<>{};
    }));
    if (received_count < hole.get_count()) {
      KESTREL_RETURN_IF_ERROR(files.check_reads());
    }
    lost_ranges.add_range(hole);
    KESTREL_RETURN_IF_ERROR(visit_blocks(payload, hole, append_events));
    KESTREL_RETURN_IF_ERROR(writer.skip_through(hole.last));
    KESTREL_RETURN_IF_ERROR(writer.copy_events(reader, range.last));
  }
  KESTREL_RETURN_IF_ERROR(writer.close_file());
  return lost_ranges.store(disk_);
}

}  // namespace kestrel::standby
