#include "stream/journal/trade_journal_reader.h"

#include <algorithm>
#include <utility>

#include "stream/send_array.h"

namespace kestrel {
namespace {

constexpr std::size_t kMaxCachedFileCount = 16;
constexpr std::array kFileKinds{JournalFileKind::kClosed, JournalFileKind::kOpen};

}  // namespace

Result<std::set<std::uint8_t>> list_journal_generations(DiskReader& disk) {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  std::set<std::uint8_t> generations;
  const auto layout = JournalLayout::from_names(*names);
  for (const JournalFileKind kind : kFileKinds) {
    for (const Sequence first :
         layout ? layout->find_files(*names, kind) : std::vector<Sequence>{}) {
      generations.insert(get_generation(first));
    }
  }
  return generations;
}

Result<TradeJournalReader> TradeJournalReader::open(DiskReader& disk, std::uint8_t generation) {
  const auto names = disk.list_files();
  KESTREL_RETURN_IF_ERROR(names);
  TradeJournalReader reader{disk, JournalLayout::from_names(*names)};
  reader.find_generation_range(*names, get_generation_range(generation));
  return reader;
}

/// Returns the first block in the tail file of `sequence` whose range `is_selected`, or no bytes.
ByteBuffer TradeJournalReader::read_tail(Sequence sequence, auto&& is_selected) {
  const auto file = disk_->open_file(layout_->format_name(sequence, JournalFileKind::kTail));
  const ByteBuffer bytes = file ? read_surviving_bytes(**file, 0) : ByteBuffer{};
  for (Bytes slots{bytes}; !slots.empty();) {
    const Bytes slot = consume_prefix(slots, kTailSlotSize);
    const auto header = parse_block(slot, layout_->get_file_range(sequence));
    if (header && is_selected(header->get_range())) {
      return {slot.begin(), slot.end()};
    }
  }
  return {};
}

Result<EventSpan> TradeJournalReader::read_events(Sequence first) {
  if (!layout_) {
    layout_ = disk_->list_files().map(JournalLayout::from_names).value_or(std::nullopt);
  }
  const EventSpan events = find_events(first);
  if (events.empty() && first <= range_.last) {
    return make_error("event {} is absent or corrupt in the trade journal", first);
  }
  return events;
}

EventSpan TradeJournalReader::find_events(Sequence first, std::size_t max_count) {
  const auto read_cached_files = [&] {
    return std::ranges::any_of(get_cached_files(first), [&](std::optional<JournalFile>& file) {
      return file && file->read_events(first, max_count, events_);
    });
  };
  const auto read_file = [&](JournalFileKind kind) {
    JournalFile* file = find_file(first, kind);
    return file != nullptr && file->read_events(first, max_count, events_);
  };
  const auto read_tail_file = [&] {
    const ByteBuffer block = read_tail(first, [&](auto range) { return range.contains(first); });
    return !block.empty() && decode_block(block, first, max_count, events_);
  };
  // A concurrent writer moves events from the tail to the open file, and then renames that.
  const bool is_read =
      layout_ && (read_cached_files() || read_tail_file() || read_file(JournalFileKind::kOpen) ||
                  read_file(JournalFileKind::kClosed));
  return is_read ? EventSpan{events_} : EventSpan{};
}

Sequence TradeJournalReader::find_hole_end(Sequence sequence) {
  if (!layout_) {
    return kMaxSequence - 1;
  }
  Sequence next = layout_->get_file_range(sequence).last + 1;
  for (const JournalFileKind kind : kFileKinds) {
    if (JournalFile* file = find_file(sequence, kind)) {
      const auto blocks = file->list_blocks();
      const auto block = std::ranges::upper_bound(blocks, sequence, {}, &BlockLocation::first);
      next = block == blocks.end() ? next : std::min(next, block->first);
    }
  }
  read_tail(sequence, [&](SequenceRange range) {
    next = range.after < sequence ? next : std::min(next, range.after + 1);
    return false;
  });
  return next - 1;
}

const AccountEntries* TradeJournalReader::find_entries(AccountId account_id, Sequence sequence) {
  for (const JournalFileKind kind : kFileKinds) {
    JournalFile* file = layout_ ? find_file(sequence, kind) : nullptr;
    const AccountEntries* entries = file == nullptr ? nullptr : file->read_entries(account_id);
    if (entries != nullptr && entries->range.contains(sequence)) {
      return entries;
    }
  }
  return nullptr;
}

TradeJournalReader::FilePair& TradeJournalReader::get_cached_files(Sequence sequence) {
  const Sequence after = layout_->get_file_range(sequence).after;
  if (files_.size() == kMaxCachedFileCount && !files_.contains(after)) {
    files_.erase(files_.begin());  // The newest files are the most used, and the slowest to scan.
  }
  return files_[after];
}

JournalFile* TradeJournalReader::find_file(Sequence sequence, JournalFileKind kind) {
  std::optional<JournalFile>& file = get_cached_files(sequence)[to_underlying(kind)];
  if (!file) {
    if (auto handle = disk_->open_file(layout_->format_name(sequence, kind))) {
      file.emplace(std::move(*handle), layout_->get_file_range(sequence));
    }
  }
  return file ? &*file : nullptr;
}

/// Returns the range from the first to the last event that is stored for the file of `sequence`.
std::optional<SequenceRange> TradeJournalReader::find_stored_range(Sequence sequence) {
  std::optional<SequenceRange> stored_range;
  const auto add_range = [&](SequenceRange range) {
    const SequenceRange other = stored_range.value_or(range);
    stored_range = {std::min(other.after, range.after), std::max(other.last, range.last)};
    return false;
  };
  read_tail(sequence, add_range);
  for (const JournalFileKind kind : kFileKinds) {
    JournalFile* file = find_file(sequence, kind);
    if (file != nullptr && !file->list_blocks().empty()) {
      const auto blocks = file->list_blocks();
      add_range({blocks.front().first - 1, blocks.back().get_last_sequence()});
    }
  }
  return stored_range;
}

void TradeJournalReader::find_generation_range(const std::vector<std::string>& names,
                                               SequenceRange generation) {
  std::vector<Sequence> file_sequences;
  for (const JournalFileKind kind : kFileKinds) {
    if (layout_) {
      std::ranges::copy_if(layout_->find_files(names, kind), std::back_inserter(file_sequences),
                           [&](Sequence sequence) { return generation.contains(sequence); });
    }
  }
  range_ = {generation.last, generation.after};
  if (!file_sequences.empty()) {
    std::ranges::sort(file_sequences);
    const Sequence last = file_sequences.back();
    range_.last = std::max(range_.last,
                           find_stored_range(last).value_or(SequenceRange{.last = last - 1}).last);
  }
  for (const Sequence sequence : file_sequences) {
    if (const auto range = find_stored_range(sequence)) {
      range_.after = std::min(range_.after, range->after);
      break;
    }
  }
  range_.after = std::min(range_.after, range_.last);
}

}  // namespace kestrel
