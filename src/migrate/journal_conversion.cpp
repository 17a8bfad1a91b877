#include "migrate/journal_conversion.h"

#include <algorithm>

#include "storage/crc32c.h"
#include "stream/journal/trade_journal_writer.h"
#include "stream/send_array.h"
#include "stream/server/journal_catalog.h"
#include "stream/trading_day.h"

namespace kestrel::migrate {
namespace {

void append_range(std::vector<SequenceRange>& ranges, SequenceRange range) {
  if (!ranges.empty() && ranges.back().last == range.after) {
    ranges.back().last = range.last;
  } else {
    ranges.push_back(range);
  }
}

/// Writes a journal and its records, in ascending order.
class JournalOutput {
 public:
  JournalOutput(Disk& disk, JournalLayout layout) : disk_{disk}, layout_{layout} {}

  /// `after` precedes the first event that any source has of a generation.
  Result<> start_generation(Sequence after) {
    trimmed_sequence_ = trimmed_sequence_.value_or(after);
    KESTREL_RETURN_IF_ERROR(writer_.start_file(after + 1));
    return after > writer_.get_last_sequence() ? writer_.skip_through(after) : Result<>{};
  }

  Result<> append_events(EventSpan events) {
    append_range(digest_.ranges, {events.front().sequence - 1, events.back().sequence});
    digest_.checksum = compute_crc32c(std::as_bytes(events), digest_.checksum);
    for (const StreamEvent& event : events) {
      if (is_day_start(event)) {
        day_starts_.push_back(event.sequence);
      }
    }
    return writer_.append_events(events);
  }

  /// Leaves a hole through `last`, or to the end of the current file if that is earlier.
  Result<> append_hole(Sequence last) {
    const Sequence after = get_last_sequence();
    const SequenceRange hole{after, std::min(last, layout_.get_file_range(after + 1).last)};
    append_range(digest_.holes, hole);
    return writer_.skip_through(hole.last);
  }

  Result<> end_generation(bool is_current) {
    return is_current ? writer_.sync() : writer_.close_file();
  }

  Result<JournalDigest> store_records() {
    LostRanges lost_ranges;
    std::ranges::for_each(digest_.holes, [&](SequenceRange hole) { lost_ranges.add_range(hole); });
    KESTREL_RETURN_IF_ERROR(lost_ranges.store(disk_));
    KESTREL_RETURN_IF_ERROR(JournalCatalog::store_day_starts(disk_, day_starts_));
    KESTREL_RETURN_IF_ERROR(
        JournalCatalog::store_progress(disk_, {trimmed_sequence_.value_or(Sequence{})}));
    return digest_;
  }

  [[nodiscard]] Sequence get_last_sequence() const { return writer_.get_last_sequence(); }

 private:
  Disk& disk_;
  JournalLayout layout_;
  TradeJournalWriter writer_{disk_, layout_};
  JournalDigest digest_;
  std::vector<Sequence> day_starts_;
  std::optional<Sequence> trimmed_sequence_;  // Format 1 did not record its trimming.
};

}  // namespace

JournalConversion::JournalConversion(const ClusterConfig& config, const Genesis& genesis)
    : genesis_{genesis},
      layout_{JournalLayout::from_segment_size(config.replication.segment_bytes)},
      journaled_sequence_{get_generation_range(genesis.generation).after} {}

Result<> JournalConversion::add_source(DiskReader& disk) {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  auto reader = TradeJournalReader::open(disk, genesis_.generation);
  KESTREL_RETURN_IF_ERROR(reader);
  layout_ = JournalLayout::from_names(*names).value_or(layout_);
  disks_.push_back(&disk);
  journaled_sequence_ =
      std::max({journaled_sequence_, readers_.emplace_back(std::move(*reader)).get_last_sequence(),
                v1_readers_.emplace_back(disk, *names)
                    .find_last_sequence(get_generation_range(genesis_.generation))});
  return {};
}

void JournalConversion::add_replayed_events(EventSpan events) {
  for (const StreamEvent& event : events) {
    if (uncompared_events_.empty() && event.sequence <= journaled_sequence_) {
      uncompared_events_ = find_journaled_events(event.sequence, SIZE_MAX);
    }
    if (uncompared_events_.empty()) {
      unjournaled_events_.push_back(event);
    } else if (consume_prefix(uncompared_events_, 1).front() != event && !conflict_sequence_) {
      conflict_sequence_ = event.sequence;
    }
  }
}

Result<JournalDigest> JournalConversion::write_journal(Disk& disk) {
  if (conflict_sequence_) {
    return make_error("the log replays event {} differently from the trade journal",
                      *conflict_sequence_);
  }
  std::vector<Sequence> last_sequences = genesis_.previous_last_sequences;
  last_sequences.push_back(
      std::max(journaled_sequence_,
               unjournaled_events_.empty() ? Sequence{} : unjournaled_events_.back().sequence));
  JournalOutput output{disk, layout_};
  for (const Sequence last : last_sequences) {
    const auto after =
        find_generation_start({get_generation_range(get_generation(last)).after, last});
    KESTREL_RETURN_IF_ERROR(after);
    const bool is_current = last == last_sequences.back();
    if (*after == last && !is_current) {
      continue;
    }
    KESTREL_RETURN_IF_ERROR(output.start_generation(*after));
    while (output.get_last_sequence() < last) {
      const Sequence first = output.get_last_sequence() + 1;
      const EventSpan events = find_events(first, last - output.get_last_sequence());
      KESTREL_RETURN_IF_ERROR(events.empty()
                                  ? output.append_hole(std::min(last, find_hole_end(first)))
                                  : output.append_events(events));
    }
    KESTREL_RETURN_IF_ERROR(output.end_generation(is_current));
  }
  return output.store_records();
}

/// Journals hold committed events only, so any intact copy is authoritative.
EventSpan JournalConversion::find_journaled_events(Sequence first, std::size_t max_count) {
  for (std::size_t index = 0; index < readers_.size(); ++index) {
    if (v1_readers_[index].read_events(first, max_count, v1_events_)) {
      return v1_events_;
    }
    if (const EventSpan events = readers_[index].find_events(first, max_count); !events.empty()) {
      return events;
    }
  }
  return {};
}

EventSpan JournalConversion::find_events(Sequence first, std::size_t max_count) {
  const auto event =
      std::ranges::lower_bound(unjournaled_events_, first, {}, &StreamEvent::sequence);
  return event != unjournaled_events_.end() && event->sequence == first
             ? EventSpan{&*event, 1}
             : find_journaled_events(first, max_count);
}

/// No source has `sequence`. Returns a sequence through which none has any, at least that one.
Sequence JournalConversion::find_hole_end(Sequence sequence) {
  const auto event =
      std::ranges::lower_bound(unjournaled_events_, sequence, {}, &StreamEvent::sequence);
  Sequence end = event == unjournaled_events_.end() ? kMaxSequence : event->sequence - 1;
  for (std::size_t index = 0; index < readers_.size(); ++index) {
    end = std::min({end, readers_[index].find_hole_end(sequence),
                    v1_readers_[index].find_next_sequence(sequence) - 1});
  }
  return std::max(end, sequence);
}

/// Returns the sequence before the first event of `range` that any source has, or `range.last`.
Result<Sequence> JournalConversion::find_generation_start(SequenceRange range) {
  Sequence after = range.last;
  if (!unjournaled_events_.empty()) {
    after = std::min(after, unjournaled_events_.front().sequence - 1);
  }
  for (std::size_t index = 0; index < disks_.size(); ++index) {
    const auto reader = TradeJournalReader::open(*disks_[index], get_generation(range.last));
    KESTREL_RETURN_IF_ERROR(reader);
    if (reader->get_first_sequence() <= reader->get_last_sequence()) {
      after = std::min(after, reader->get_first_sequence() - 1);
    }
    after = std::min(after, v1_readers_[index].find_next_sequence(range.after) - 1);
  }
  return after;
}

Result<> verify_journal(DiskReader& disk, const JournalDigest& digest) {
  auto reader = TradeJournalReader::open(disk, 0);
  KESTREL_RETURN_IF_ERROR(reader);
  std::uint32_t checksum = 0;
  for (SequenceRange range : digest.ranges) {
    while (!range.is_empty()) {
      const EventSpan events = reader->find_events(range.after + 1, range.get_count());
      if (events.empty()) {
        return make_error("the new trade journal lacks event {}", range.after + 1);
      }
      checksum = compute_crc32c(std::as_bytes(events), checksum);
      range.after = events.back().sequence;
    }
  }
  return checksum == digest.checksum
             ? Result<>{}
             : make_error("the new trade journal has other events than the old");
}

}  // namespace kestrel::migrate
