#include "inspection/trade_inspection.h"

#include <algorithm>

#include "stream/journal/trade_journal_reader.h"
#include "stream/send_array.h"
#include "stream/server/journal_catalog.h"

namespace kestrel {
namespace {

Result<> visit_events(TradeJournalReader& reader, SequenceRange range, auto&& visit_event) {
  while (!range.is_empty()) {
    auto events = reader.read_events(range.after + 1);
    KESTREL_RETURN_IF_ERROR(events);
    for (const StreamEvent& event : consume_prefix(*events, range.get_count())) {
      KESTREL_RETURN_IF_ERROR(visit_event(event));
      range.after = event.sequence;
    }
  }
  return {};
}

/// Returns whether the file has no damage beside unreadable events, which would otherwise only
/// shorten the journal.
bool is_file_intact(const FilePointer& handle, SequenceRange range, JournalFileKind kind) {
  if (kind == JournalFileKind::kTail) {
    const ByteBuffer bytes = read_surviving_bytes(*handle, 0);
    bool is_intact = true;
    for (Bytes slots{bytes}; !slots.empty();) {
      const Bytes slot = consume_prefix(slots, kTailSlotSize);
      const bool is_unused = std::ranges::count(slot, std::byte{0}) == std::ssize(slot);
      is_intact = is_intact && (is_unused || parse_block(slot, range));
    }
    return is_intact;
  }
  const std::uint64_t size = handle->get_size().value_or(0);
  JournalFile file{handle, range};
  const auto blocks = file.list_blocks();
  const std::size_t end =
      blocks.empty() ? sizeof(JournalFileHeader) : blocks.back().offset + blocks.back().size;
  return file.has_intact_header() &&
         ((kind == JournalFileKind::kOpen && end >= size) || file.has_intact_trailer());
}

/// A rebuild keeps the damaged original under the closed name until its open replacement is full.
/// Returns whether `closed_file` is such an original, and its damage cannot shorten the journal.
bool is_superseded(DiskReader& disk, JournalLayout layout, Sequence first,
                   const FilePointer& closed_file) {
  const SequenceRange range = layout.get_file_range(first);
  const auto find_last_sequence = [&](const FilePointer& handle) {
    JournalFile file{handle, range};
    const auto blocks = file.list_blocks();
    return blocks.empty() ? range.after : blocks.back().get_last_sequence();
  };
  const auto open_file = disk.open_file(layout.format_name(first, JournalFileKind::kOpen));
  return open_file &&
         (is_file_intact(closed_file, range, JournalFileKind::kOpen) ||
          find_last_sequence(*open_file) >= std::max(first, find_last_sequence(closed_file)));
}

/// Returns the size of the generation's files. A running replica may remove one meanwhile.
Result<std::uint64_t> inspect_files(DiskReader& disk, std::uint8_t generation, bool should_verify) {
  // A concurrent write can look like damage, but not repeatedly.
  constexpr int kMaxAttemptCount = 5;
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  const auto layout = JournalLayout::from_names(*names);
  std::uint64_t size = 0;
  for (const auto kind :
       {JournalFileKind::kClosed, JournalFileKind::kOpen, JournalFileKind::kTail}) {
    for (const Sequence first :
         layout ? layout->find_files(*names, kind) : std::vector<Sequence>{}) {
      const std::string name = layout->format_name(first, kind);
      const auto file = disk.open_file(name);
      if (get_generation(first) != generation || !file) {
        continue;
      }
      size += (*file)->get_size().value_or(0);
      for (int count = 1;
           should_verify && !is_file_intact(*file, layout->get_file_range(first), kind); ++count) {
        if (kind == JournalFileKind::kClosed && is_superseded(disk, *layout, first, *file)) {
          break;
        }
        if (count == kMaxAttemptCount) {
          return make_error("{} is corrupt", name);
        }
      }
    }
  }
  return size;
}

Result<Json> summarize_generation(DiskReader& disk, std::uint8_t generation, bool should_verify) {
  auto reader = TradeJournalReader::open(disk, generation);
  KESTREL_RETURN_IF_ERROR(reader);
  const SequenceRange range{reader->get_first_sequence() - 1, reader->get_last_sequence()};
  if (should_verify) {
    const Sequence expected_after = std::max(get_generation_range(generation).after,
                                             JournalCatalog::load_progress(disk).trimmed_sequence);
    if (range.after > expected_after) {
      return make_error("the events {} to {} are missing, and were not trimmed", expected_after + 1,
                        range.after);
    }
    KESTREL_RETURN_IF_ERROR(
        visit_events(*reader, range, [](const StreamEvent&) { return Result<>{}; }));
  }
  const auto size = inspect_files(disk, generation, should_verify);
  KESTREL_RETURN_IF_ERROR(size);
  return Json{{"name", fmt::format("trades.g{}", generation)},
              {"first", range.after + 1},
              {"last", range.last},
              {"size_bytes", *size},
              {"verified", should_verify}};
}

}  // namespace

Result<Json> summarize_trade_journals(DiskReader& disk, bool should_verify) {
  const auto generations = list_journal_generations(disk);
  KESTREL_RETURN_IF_ERROR(generations);
  Json journals = Json::array();
  for (const std::uint8_t generation : *generations) {
    const auto summary = summarize_generation(disk, generation, should_verify);
    if (!summary) {
      return make_error("journal trades.g{}: {}", generation, summary.error().message);
    }
    journals.push_back(*summary);
  }
  return journals;
}

Result<TrimPoint> visit_stream_events(DiskReader& disk, const JournalSelection& selection,
                                      const RowVisitor& visit_row) {
  const auto generations = list_journal_generations(disk);
  KESTREL_RETURN_IF_ERROR(generations);
  if (generations->empty()) {
    return make_error("no trade journal found; expected the data directory of a sequencer replica");
  }
  const auto visit_selected = [&](const StreamEvent& event) {
    const bool is_selected = event.account_id == selection.account_id.value_or(event.account_id);
    return is_selected ? visit_row(describe_event(event)) : Result<>{};
  };
  std::optional<std::uint64_t> requested_first = selection.first;
  std::uint8_t generation =
      requested_first ? get_generation(Sequence{*requested_first}) : *generations->begin();
  TrimPoint trim_point;
  while (true) {
    auto reader = TradeJournalReader::open(disk, generation);
    KESTREL_RETURN_IF_ERROR(reader);
    const Sequence first{requested_first.value_or(to_underlying(reader->get_first_sequence()))};
    if (first < reader->get_first_sequence()) {
      return make_error("the journal starts at {}, after the requested {}",
                        reader->get_first_sequence(), first);
    }
    if (!requested_first && first > get_generation_range(0).after + 1) {
      trim_point = to_underlying(first);
    }
    const Sequence last = std::min(Sequence{selection.last}, reader->get_last_sequence());
    KESTREL_RETURN_IF_ERROR(visit_events(*reader, {first - 1, last}, visit_selected));
    const auto next = generations->upper_bound(generation);
    if (next == generations->end() ||
        get_generation_range(*next).after >= Sequence{selection.last}) {
      return trim_point;
    }
    generation = *next;
    requested_first = to_underlying(get_generation_range(generation).after + 1);
  }
}

}  // namespace kestrel
