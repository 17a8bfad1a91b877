#include "stream/server/journal_catalog.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <iterator>
#include <stdexcept>

#include "storage/checksummed_file.h"
#include "storage/tolerant_reader.h"

namespace kestrel {
namespace {

constexpr std::uint32_t kProgressVersion = 1;
constexpr const char* kDayStartsName = "trades.days";
constexpr std::uint32_t kDayStartsVersion = 1;  // An array of Sequence.
constexpr std::size_t kMaxRemovalCount = 16;    // In one call.
/// About a minute. Peers and the scrub can restore the records, so a bad sector must not last.
constexpr int kMaxLoadCount = 600;

std::uint64_t get_file_size(DiskReader& disk, const std::string& name) {
  const auto file = disk.open_file(name);
  return file ? (*file)->get_size().value_or(0) : 0;
}

}  // namespace

JournalCatalog::JournalCatalog(const NodeContext& context, Disk& disk, Sequence live_sequence)
    : disk_{disk},
      genesis_{context.genesis},
      layout_{JournalLayout::from_segment_size(context.config.replication.segment_bytes)} {
  const auto listing = disk.list_files();
  if (!listing) {
    throw std::runtime_error{listing.error().message};
  }
  const std::vector<std::string>& names = *listing;
  layout_ = JournalLayout::from_names(names).value_or(layout_);
  remaining_load_count_ = load_records() ? 0 : kMaxLoadCount;
  if (genesis_.day_start_sequence != Sequence{}) {
    day_starts_.insert(genesis_.day_start_sequence);
  }
  for (const Sequence first : layout_.find_files(names, JournalFileKind::kClosed)) {
    add_closed_file({layout_.get_file_range(first),
                     get_file_size(disk, layout_.format_name(first, JournalFileKind::kClosed))});
  }
  const Sequence live_after =
      layout_.get_file_range(std::max(live_sequence, get_trimmed_sequence() + 1)).after;
  for (const Sequence last : genesis_.previous_last_sequences) {
    find_missing_files({get_generation_range(get_generation(last)).after, last});
  }
  find_missing_files({get_generation_range(genesis_.generation).after, live_after});
  for (const Sequence first : layout_.find_files(names, JournalFileKind::kOpen)) {
    const std::string open_name = layout_.format_name(first, JournalFileKind::kOpen);
    const std::string tail_name = layout_.format_name(first, JournalFileKind::kTail);
    if (layout_.get_file_range(first).last <= get_trimmed_sequence()) {
      continue;
    }
    if (get_file_size(disk, open_name) + get_file_size(disk, tail_name) >
        sizeof(JournalFileHeader)) {
      add_open_file(layout_.get_file_range(first));
    }
    if (first <= live_after) {
      add_missing_files(get_valid_range(first));
    }
  }
  remove_trimmed_open_files(kMaxSequence);
}

bool JournalCatalog::load_records() {
  TolerantReader reader{disk_};
  const Progress stored = load_progress(reader);
  lost_ranges_.add_ranges(LostRanges::load(reader));
  std::ranges::copy_if(load_day_starts(reader), std::inserter(day_starts_, day_starts_.end()),
                       [&](Sequence sequence) { return sequence <= get_generation_end(sequence); });
  if (progress_.verified_sequence == Sequence{}) {
    progress_ = {get_trimmed_sequence(), stored.verified_sequence, stored.scrubbed_sequence};
  }
  if (stored.trimmed_sequence > get_trimmed_sequence()) {
    advance_trimmed_sequence(stored.trimmed_sequence);
  }
  return !reader.get_error();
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
  std::vector<std::string> names;
  while (names.size() < kMaxRemovalCount && closed_size_ > max_size &&
         get_valid_range(closed_sizes_.begin()->first).last <= sequence) {
    const auto file = closed_sizes_.extract(closed_sizes_.begin());
    closed_size_ -= file.mapped();
    names.push_back(layout_.format_name(file.key(), JournalFileKind::kClosed));
    advance_trimmed_sequence(layout_.get_file_range(file.key()).last);
  }
  if (!names.empty()) {
    save_progress(std::move(names));
  }
}

void JournalCatalog::remove_trimmed_open_files(Sequence sequence) {
  const Sequence last =
      layout_.get_file_range(std::min(sequence, get_trimmed_sequence()) + 1).after;
  if (last <= open_files_start_) {
    return;
  }
  open_files_start_ = last;
  // It follows the write of the trimmed sequence. The next trim or start repeats a failed removal.
  const auto remove_files = [&disk = disk_, layout = layout_, last] {
    const auto names = disk.list_files().value_or(std::vector<std::string>{});
    for (const JournalFileKind kind : {JournalFileKind::kTail, JournalFileKind::kOpen}) {
      for (const Sequence first : layout.find_files(names, kind)) {
        if (const Result<> result =
                first <= last ? disk.unlink_file(layout.format_name(first, kind)) : Result<>{};
            !result) {
          spdlog::warn("{}", result.error().message);
        }
      }
    }
  };
  disk_.run_task(remove_files, DiskQueue::kBulk);
}

void JournalCatalog::raise_trimmed_sequence(Sequence sequence) {
  if (sequence > get_trimmed_sequence()) {
    advance_trimmed_sequence(sequence);
    save_progress();
  }
}

void JournalCatalog::advance_trimmed_sequence(Sequence sequence) {
  progress_.trimmed_sequence = std::max(progress_.trimmed_sequence, sequence);
  remove_missing_files({Sequence{}, layout_.get_file_range(sequence + 1).after});
  lost_ranges_.remove_range({Sequence{}, sequence});
}

std::uint64_t JournalCatalog::add_lost_range(SequenceRange range) {
  const std::uint64_t count = lost_ranges_.add_range(range);
  if (count > 0) {
    save_progress();
  }
  return count;
}

void JournalCatalog::remove_lost_range(SequenceRange range) {
  if (lost_ranges_.remove_range(range) > 0) {
    save_progress();
  }
}

void JournalCatalog::add_day_start(Sequence sequence) {
  if (day_starts_.insert(sequence).second) {
    save_progress();
  }
}

Sequence JournalCatalog::find_next_day_start(Sequence sequence) const {
  const auto next = day_starts_.upper_bound(sequence);
  return next == day_starts_.end() ? kMaxSequence : *next;
}

void JournalCatalog::retry_failed_io() {
  if (remaining_load_count_ > 0) {
    remaining_load_count_ = load_records() ? 0 : remaining_load_count_ - 1;
  }
  if (has_save_failed_->exchange(false)) {
    save_progress();
  }
}

Sequence JournalCatalog::find_retained_start() const {
  const Sequence after = layout_.get_file_range(get_trimmed_sequence() + 1).after;
  const auto closed_file = find_next_closed_file(after);
  return std::min(closed_file ? closed_file->after : kMaxSequence,
                  oldest_open_file_ >= after ? oldest_open_file_ : kMaxSequence);
}

bool JournalCatalog::can_exceed_size(Sequence sequence, std::uint64_t max_size) const {
  const SequenceRange range = layout_.get_file_range(sequence);
  std::uint64_t size = range.get_count() * sizeof(StreamEvent);
  for (auto file = closed_sizes_.upper_bound(range.last); file != closed_sizes_.end(); ++file) {
    size += file->second;
  }
  return size > max_size;
}

void JournalCatalog::set_scrub_progress(Sequence verified_sequence, Sequence scrubbed_sequence) {
  if (std::pair{verified_sequence, scrubbed_sequence} !=
      std::pair{progress_.verified_sequence, progress_.scrubbed_sequence}) {
    progress_ = {get_trimmed_sequence(), verified_sequence, scrubbed_sequence};
    save_progress();
  }
}

JournalCatalog::ReaderFactory JournalCatalog::make_reader_factory() const {
  return [&disk = disk_, layout = layout_] { return TradeJournalReader{disk, layout}; };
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

Result<> JournalCatalog::store_progress(Disk& disk, const Progress& progress) {
  return replace_checksummed_file(disk, kJournalProgressName, kProgressVersion, to_bytes(progress));
}

std::vector<Sequence> JournalCatalog::load_day_starts(DiskReader& disk) {
  const auto file = read_checksummed_file(disk, kDayStartsName, kDayStartsVersion);
  std::vector<Sequence> sequences;
  return file && decode_array(file->payload, sequences) ? sequences : std::vector<Sequence>{};
}

Result<> JournalCatalog::store_day_starts(Disk& disk, std::span<const Sequence> sequences) {
  return sequences.empty() ? Result<>{}
                           : replace_checksummed_file(disk, kDayStartsName, kDayStartsVersion,
                                                      std::as_bytes(sequences));
}

/// The progress precedes the removals, so that a removed file does not count as missing after a
/// restart. A full disk accepts it only after one of them.
void JournalCatalog::save_progress(std::vector<std::string> trimmed_names) {
  if (remaining_load_count_ > 0 && trimmed_names.empty()) {
    *has_save_failed_ = true;
    return;
  }
  auto write_files = [&disk = disk_, progress = progress_, lost_ranges = lost_ranges_,
                      day_starts = std::vector<Sequence>{day_starts_.begin(), day_starts_.end()},
                      names = std::move(trimmed_names), has_failed = has_save_failed_] {
    Result<> result = store_progress(disk, progress);
    for (const std::string& name : names) {
      if (const Result<> removal = disk.unlink_file(name); !removal) {
        spdlog::warn("{}", removal.error().message);
      }
      result = result ? result : store_progress(disk, progress);
    }
    *has_failed = !result || !lost_ranges.store(disk) || !store_day_starts(disk, day_starts);
  };
  disk_.run_task(std::move(write_files), DiskQueue::kBulk);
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
