#include "stream/server/journal_catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "storage/checksummed_file.h"

namespace kestrel {
namespace {

constexpr std::uint32_t kProgressVersion = 1;
constexpr std::size_t kMaxRemovalCount = 16;  // In one call.

}  // namespace

JournalCatalog::JournalCatalog(const NodeContext& context, Disk& disk, Sequence live_sequence)
    : disk_{disk},
      genesis_{context.genesis},
      layout_{JournalLayout::from_segment_size(context.config.replication.segment_bytes)} {
  const auto names = disk.list_files().value_or(std::vector<std::string>{});
  layout_ = JournalLayout::from_names(names).value_or(layout_);
  progress_ = load_progress(disk);
  v1_reader_ = std::make_shared<V1JournalReader>(disk, names);
  v1_files_ = v1_reader_->get_files();
  const auto oldest_v1_file = v1_files_.upper_bound(Sequence{});
  const auto closed_sequences = layout_.find_files(names, JournalFileKind::kClosed);
  if (context.config.stream.journal_retention_bytes > 0 && oldest_v1_file != v1_files_.end() &&
      closed_sequences.empty()) {
    raise_trimmed_sequence(oldest_v1_file->first - 1);  // Version 1 did not record its trimming.
  }
  for (const Sequence first : closed_sequences) {
    const auto file = disk.open_file(layout_.format_name(first, JournalFileKind::kClosed));
    add_closed_file({layout_.get_file_range(first), file ? (*file)->get_size().value_or(0) : 0});
  }
  const Sequence live_after =
      layout_.get_file_range(std::max(live_sequence, get_trimmed_sequence() + 1)).after;
  for (const Sequence last : genesis_.previous_last_sequences) {
    find_missing_files({get_generation_range(get_generation(last)).after, last});
  }
  find_missing_files({get_generation_range(genesis_.generation).after, live_after});
  for (const Sequence first : layout_.find_files(names, JournalFileKind::kOpen)) {
    if (layout_.get_file_range(first).last <= get_trimmed_sequence()) {
      disk.remove_file(layout_.format_name(first, JournalFileKind::kOpen));
      disk.remove_file(layout_.format_name(first, JournalFileKind::kTail));
    } else if (first <= live_after) {
      add_missing_files(get_valid_range(first));
    }
  }
}

void JournalCatalog::add_closed_file(const ClosedFile& file) {
  const auto [entry, is_new] = closed_sizes_.try_emplace(file.range.after + 1);
  closed_size_ += file.size - std::exchange(entry->second, file.size);
  revision_ += is_new ? 0 : 1;
}

void JournalCatalog::add_missing_files(SequenceRange range) {
  if (range.last <= get_trimmed_sequence()) {
    return;
  }
  range.after = std::max(range.after, layout_.get_file_range(get_trimmed_sequence() + 1).after);
  if (!range.is_empty()) {
    remove_missing_files(range);
    missing_ranges_.emplace(range.after, range.last);
  }
}

void JournalCatalog::remove_missing_files(SequenceRange range) {
  auto entry = missing_ranges_.lower_bound(range.last);
  while (entry != missing_ranges_.begin() && std::prev(entry)->second > range.after) {
    const auto [after, last] = *std::prev(entry);
    missing_ranges_.erase(after);
    if (last > range.last) {
      missing_ranges_.emplace(range.last, last);
    }
    if (after < range.after) {
      missing_ranges_.emplace(after, range.after);
    }
    entry = missing_ranges_.lower_bound(range.last);
  }
  ++revision_;
}

void JournalCatalog::trim_files(Sequence sequence, std::uint64_t max_size) {
  std::vector<Sequence> first_sequences;
  while (first_sequences.size() < kMaxRemovalCount && closed_size_ > max_size &&
         get_valid_range(closed_sizes_.begin()->first).last <= sequence) {
    first_sequences.push_back(closed_sizes_.begin()->first);
    closed_size_ -= closed_sizes_.extract(closed_sizes_.begin()).mapped();
  }
  if (!first_sequences.empty()) {
    raise_trimmed_sequence(layout_.get_file_range(first_sequences.back()).last);
  }
  // These follow the progress in their queue, so a removed file never counts as missing.
  for (const Sequence first : first_sequences) {
    disk_.remove_file(layout_.format_name(first, JournalFileKind::kClosed));
  }
}

void JournalCatalog::remove_migrated_files() {
  const Sequence missing_end = get_missing_end();
  for (std::size_t count = 0; count < kMaxRemovalCount && has_v1_files(); ++count) {
    const auto newest = std::prev(v1_files_.end());
    if (missing_end != Sequence{} && newest->first <= missing_end) {
      return;
    }
    disk_.remove_file(v1_files_.extract(newest).mapped());
    ++revision_;
  }
}

void JournalCatalog::raise_trimmed_sequence(Sequence sequence) {
  if (sequence > get_trimmed_sequence()) {
    progress_.trimmed_sequence = sequence;
    remove_missing_files({Sequence{}, layout_.get_file_range(sequence + 1).after});
    save_progress();
  }
}

void JournalCatalog::set_scrub_progress(Sequence verified_sequence, Sequence scrubbed_sequence) {
  if (std::pair{verified_sequence, scrubbed_sequence} !=
      std::pair{progress_.verified_sequence, progress_.scrubbed_sequence}) {
    progress_ = {get_trimmed_sequence(), verified_sequence, scrubbed_sequence};
    save_progress();
  }
}

JournalCatalog::ReaderFactory JournalCatalog::make_reader_factory() const {
  return [&disk = disk_, layout = layout_, v1_reader = has_v1_files() ? v1_reader_ : nullptr] {
    return TradeJournalReader{disk, layout, v1_reader ? std::optional{*v1_reader} : std::nullopt};
  };
}

Sequence JournalCatalog::get_generation_end(Sequence sequence) const {
  const std::uint8_t generation = get_generation(sequence);
  if (generation >= genesis_.generation) {
    return kMaxSequence;
  }
  const auto last = std::ranges::find(genesis_.previous_last_sequences, generation, get_generation);
  return last == genesis_.previous_last_sequences.end() ? get_generation_range(generation).after
                                                        : *last;
}

SequenceRange JournalCatalog::get_valid_range(Sequence sequence) const {
  const SequenceRange range = layout_.get_file_range(sequence);
  return {range.after, std::min(range.last, get_generation_end(sequence))};
}

std::optional<SequenceRange> JournalCatalog::find_next_closed_file(Sequence after) const {
  const auto entry = closed_sizes_.upper_bound(after);
  return entry == closed_sizes_.end() ? std::nullopt
                                      : std::optional{layout_.get_file_range(entry->first)};
}

std::optional<SequenceRange> JournalCatalog::find_missing_file(Sequence sequence) const {
  const auto next = missing_ranges_.lower_bound(sequence);
  if (next == missing_ranges_.begin()) {
    return std::nullopt;
  }
  return get_valid_range(std::min(std::prev(next)->second, sequence));
}

JournalCatalog::Progress JournalCatalog::load_progress(DiskReader& disk) {
  const auto file = read_checksummed_file(disk, kJournalProgressName, kProgressVersion);
  if (file && file->payload.size() == sizeof(Progress)) {
    return load_value<Progress>(file->payload);
  }
  if (!file || file->status != FileStatus::kMissing) {
    spdlog::warn("{} is unreadable: the scrub starts again", kJournalProgressName);
  }
  return {};
}

void JournalCatalog::save_progress() {
  ByteBuffer payload;
  append_value(payload, progress_);
  const auto write_file = [&disk = disk_, payload = std::move(payload)] {
    // A failure only makes the next process repeat some work.
    std::ignore = replace_checksummed_file(disk, kJournalProgressName, kProgressVersion, payload);
  };
  disk_.run_task(write_file, DiskQueue::kBulk);
}

void JournalCatalog::find_missing_files(SequenceRange range) {
  while (!range.is_empty()) {
    const auto file =
        find_next_closed_file(range.after).value_or(SequenceRange{range.last, range.last});
    add_missing_files({range.after, std::min(file.after, range.last)});
    range.after = file.last;
  }
}

}  // namespace kestrel
