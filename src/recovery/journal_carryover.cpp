#include "recovery/journal_carryover.h"

#include <algorithm>
#include <set>

#include "config/whole_file.h"
#include "recovery/file_copy.h"
#include "storage/posix_disk.h"
#include "storage/tolerant_reader.h"
#include "stream/journal/trade_journal_writer.h"
#include "stream/server/journal_catalog.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

/// Returns whether `name` is a closed file with every event of `range`, and has no damage.
bool is_whole_file(DiskReader& disk, const std::string& name, SequenceRange range) {
  const auto handle = disk.open_file(name);
  if (!handle) {
    return false;
  }
  JournalFile file{*handle, range};
  std::vector<StreamEvent> events;
  while (!range.is_empty() && file.read_events(range.after + 1, SIZE_MAX, events)) {
    range.after = events.back().sequence;
  }
  return range.is_empty() && file.has_intact_header() && file.has_intact_trailer();
}

SequenceRange get_generation_prefix(Sequence last) {
  return {get_generation_range(get_generation(last)).after, last};
}

/// The surviving events, from any source.
class JournalSources {
 public:
  /// Prefers the source at `first_index`, and then the following ones.
  static Result<JournalSources> open(const SurvivingState& state, std::size_t first_index = 0) {
    JournalSources sources{state.unjournaled_events};
    for (std::size_t count = 0; count < state.sources.size(); ++count) {
      KESTREL_RETURN_IF_ERROR(sources.add_directory(
          state.sources[(first_index + count) % state.sources.size()].directory));
    }
    return sources;
  }

  /// Reads `directory` alone, in which only events through `max_trimmed_sequence` count as trimmed.
  static Result<JournalSources> open(const fs::path& directory, Sequence max_trimmed_sequence) {
    JournalSources sources{EventSpan{}};
    KESTREL_RETURN_IF_ERROR(sources.add_directory(directory));
    sources.trimmed_sequence_ = std::min(sources.trimmed_sequence_, max_trimmed_sequence);
    return sources;
  }

  /// Returns the sequence before the first event that any source has of `range`'s generation.
  Result<Sequence> open_generation(SequenceRange range) {
    readers_.clear();
    Sequence after = std::min(range.last, find_log_hole_end(range.after + 1));
    for (const auto& disk : disks_) {
      auto reader = TradeJournalReader::open(*disk, get_generation(range.last));
      KESTREL_RETURN_IF_ERROR(reader);
      if (reader->get_first_sequence() <= reader->get_last_sequence()) {
        after = std::min(after, reader->get_first_sequence() - 1);
      }
      readers_.push_back(std::move(*reader));
    }
    return after;
  }

  /// Fails if any read has failed, so that the other methods may have missed intact data.
  [[nodiscard]] Result<> check_reads() const {
    for (const auto& disk : disks_) {
      KESTREL_RETURN_IF_ERROR(disk->check_reads());
    }
    return {};
  }

  [[nodiscard]] const std::optional<JournalLayout>& get_layout() const { return layout_; }

  /// Returns the highest sequence through which a source was trimmed on purpose.
  [[nodiscard]] Sequence get_trimmed_sequence() const { return trimmed_sequence_; }

  /// Stores the sources' day starts, and the holes that they have recorded or that write_file left.
  Result<> store_records(Disk& disk) const {
    KESTREL_RETURN_IF_ERROR(lost_ranges_.store(disk));
    return JournalCatalog::store_day_starts(
        disk, std::vector<Sequence>{day_starts_.begin(), day_starts_.end()});
  }

  void on_carried_range(SequenceRange range) { lost_ranges_.remove_range(range); }

  [[nodiscard]] std::optional<fs::path> find_whole_file(const std::string& name,
                                                        SequenceRange range,
                                                        JournalTransfer transfer) const {
    for (std::size_t index = 0; index < disks_.size(); ++index) {
      if (transfer == JournalTransfer::kLink ? is_final_file(*disks_[index], name, range)
                                             : is_whole_file(*disks_[index], name, range)) {
        return directories_[index] / name;
      }
    }
    return std::nullopt;
  }

  /// Writes the file that starts with `range`, with a hole wherever no source has the events.
  Result<> write_file(SequenceRange range, TradeJournalWriter& writer) {
    KESTREL_RETURN_IF_ERROR(writer.start_file(range.after + 1));
    while (writer.get_last_sequence() < range.last) {
      const Sequence first = writer.get_last_sequence() + 1;
      const EventSpan events = find_events(first, range.last - writer.get_last_sequence());
      if (events.empty()) {
        const Sequence hole_end = std::min(range.last, find_hole_end(first));
        lost_ranges_.add_range({first - 1, hole_end});
        KESTREL_RETURN_IF_ERROR(writer.skip_through(hole_end));
      } else {
        on_carried_range({first - 1, events.back().sequence});
        KESTREL_RETURN_IF_ERROR(writer.append_events(events));
      }
    }
    return check_reads();
  }

  /// Reads `range`, of one generation, and appends the parts that no source has or trimmed.
  Result<> find_holes(SequenceRange range, std::vector<SequenceRange>& holes) {
    KESTREL_RETURN_IF_ERROR(open_generation(range));
    for (Sequence after = std::max(range.after, trimmed_sequence_); after < range.last;) {
      if (const EventSpan events = find_events(after + 1, range.last - after); !events.empty()) {
        after = events.back().sequence;
        continue;
      }
      if (holes.empty() || holes.back().last != after) {
        holes.push_back({after, after});
      }
      after = holes.back().last = std::min(range.last, find_hole_end(after + 1));
    }
    return check_reads();
  }

 private:
  explicit JournalSources(EventSpan log_events) : log_events_{log_events} {}

  /// Returns whether the closed file `name` exists, no open one is replacing it, and the log has no
  /// event that it lacks.
  [[nodiscard]] bool is_final_file(DiskReader& disk, const std::string& name,
                                   SequenceRange range) const {
    return find_log_hole_end(range.after + 1) >= range.last && disk.open_file(name) &&
           !disk.open_file(layout_->format_name(range.last, JournalFileKind::kOpen));
  }

  Result<> add_directory(const fs::path& directory) {
    auto posix_disk = open_posix_disk_reader(directory);
    KESTREL_RETURN_IF_ERROR(posix_disk);
    posix_disks_.push_back(std::move(*posix_disk));
    DiskReader& disk = *disks_.emplace_back(std::make_unique<TolerantReader>(*posix_disks_.back()));
    const auto names = disk.list_files();
    KESTREL_RETURN_IF_ERROR(names);
    layout_ = layout_ ? layout_ : JournalLayout::from_names(*names);
    trimmed_sequence_ =
        std::max(trimmed_sequence_, JournalCatalog::load_progress(disk).trimmed_sequence);
    lost_ranges_.add_ranges(LostRanges::load(disk));
    std::ranges::copy(JournalCatalog::load_day_starts(disk),
                      std::inserter(day_starts_, day_starts_.end()));
    directories_.push_back(directory);
    return {};
  }

  [[nodiscard]] EventSpan::iterator find_log_event(Sequence min_sequence) const {
    return std::ranges::lower_bound(log_events_, min_sequence, {}, &StreamEvent::sequence);
  }

  [[nodiscard]] Sequence find_log_hole_end(Sequence sequence) const {
    const auto event = find_log_event(sequence);
    return event == log_events_.end() ? kMaxSequence : event->sequence - 1;
  }

  EventSpan find_events(Sequence first, std::size_t max_count) {
    if (find_log_hole_end(first) < first) {
      return {find_log_event(first), 1};
    }
    EventSpan events;
    for (auto reader = readers_.begin(); events.empty() && reader != readers_.end(); ++reader) {
      events = reader->find_events(first, max_count);
    }
    return events;
  }

  Sequence find_hole_end(Sequence sequence) {
    Sequence end = find_log_hole_end(sequence);
    for (TradeJournalReader& reader : readers_) {
      end = std::min(end, reader.find_hole_end(sequence));
    }
    return std::max(end, sequence);
  }

  EventSpan log_events_;
  std::optional<JournalLayout> layout_;
  Sequence trimmed_sequence_{};
  LostRanges lost_ranges_;
  std::set<Sequence> day_starts_;
  std::vector<fs::path> directories_;
  std::vector<std::unique_ptr<DiskReader>> posix_disks_;
  std::vector<std::unique_ptr<TolerantReader>> disks_;
  std::vector<TradeJournalReader> readers_;
};

/// Journals can have terabytes, so a replica's own file is linked. Any other is copied: through a
/// link, one bad block would damage several replicas, or a backup as well.
Result<> transfer_file(const fs::path& source, const fs::path& own_directory,
                       const fs::path& directory, JournalTransfer transfer) {
  std::error_code error;
  const bool should_link = transfer == JournalTransfer::kLink ||
                           fs::equivalent(source.parent_path(), own_directory, error);
  if (should_link) {
    fs::create_hard_link(source, directory / source.filename(), error);
  }
  if (!should_link || error == std::errc::cross_device_link) {
    try {
      error.clear();
      copy_regular_file(source, directory / source.filename());
    } catch (const fs::filesystem_error& copy_error) {
      error = copy_error.code();
    }
  }
  return error ? make_error("cannot copy {} to {}: {}", source.string(), directory.string(),
                            error.message())
               : Result<>{};
}

Result<> write_journals(JournalSources& sources, JournalLayout layout, const Genesis& next_genesis,
                        const fs::path& own_directory, const fs::path& directory,
                        JournalTransfer transfer) {
  const auto disk = open_posix_disk(directory, directory / "marker");
  KESTREL_RETURN_IF_ERROR(disk);
  TradeJournalWriter writer{**disk, layout};
  Sequence trimmed_sequence = sources.get_trimmed_sequence();
  for (const Sequence last : next_genesis.previous_last_sequences) {
    const auto first_after = sources.open_generation(get_generation_prefix(last));
    KESTREL_RETURN_IF_ERROR(first_after);
    for (Sequence after = *first_after; after < last;) {
      trimmed_sequence = std::min(trimmed_sequence, after);  // What one source has is kept.
      const SequenceRange range = layout.get_file_range(after + 1);
      const std::string name = layout.format_name(range.last, JournalFileKind::kClosed);
      if (const auto path =
              range.last <= last ? sources.find_whole_file(name, range, transfer) : std::nullopt) {
        KESTREL_RETURN_IF_ERROR(transfer_file(*path, own_directory, directory, transfer));
        sources.on_carried_range(range);
      } else {
        KESTREL_RETURN_IF_ERROR(
            sources.write_file({range.after, std::min(range.last, last)}, writer));
        KESTREL_RETURN_IF_ERROR(writer.close_file());
      }
      after = range.last;
    }
  }
  KESTREL_RETURN_IF_ERROR(sources.check_reads());
  KESTREL_RETURN_IF_ERROR(sources.store_records(**disk));
  return JournalCatalog::store_progress(**disk, {trimmed_sequence});
}

Result<std::vector<SequenceRange>> list_holes(Result<JournalSources> sources,
                                              const Genesis& next_genesis, Sequence after) {
  KESTREL_RETURN_IF_ERROR(sources);
  std::vector<SequenceRange> holes;
  for (const Sequence last : next_genesis.previous_last_sequences) {
    if (last > after) {
      KESTREL_RETURN_IF_ERROR(
          sources->find_holes({std::max(after, get_generation_prefix(last).after), last}, holes));
    }
  }
  return holes;
}

}  // namespace

Result<std::vector<SequenceRange>> find_journal_holes(const SurvivingState& state) {
  return list_holes(JournalSources::open(state), state.next_genesis, {});
}

Result<std::vector<SequenceRange>> find_carried_holes(const fs::path& directory,
                                                      const Genesis& next_genesis, Sequence after) {
  return list_holes(JournalSources::open(directory, next_genesis.day_start_sequence), next_genesis,
                    after);
}

Result<> carry_over_journals(const ClusterConfig& config, const SurvivingState& state,
                             const fs::path& own_directory, const fs::path& directory,
                             JournalTransfer transfer) {
  const auto own_source = std::ranges::find_if(state.sources, [&](const SourceSummary& source) {
    std::error_code ignored_error;  // `own_directory` may be lost.
    return fs::equivalent(source.directory, own_directory, ignored_error);
  });
  auto sources = JournalSources::open(state, own_source - state.sources.begin());
  KESTREL_RETURN_IF_ERROR(sources);
  const JournalLayout layout = sources->get_layout().value_or(
      JournalLayout::from_segment_size(config.replication.segment_bytes));
  KESTREL_RETURN_IF_ERROR(
      write_journals(*sources, layout, state.next_genesis, own_directory, directory, transfer));
  return sync_file_system(directory);
}

Result<> cut_journal_at_log_end(const SurvivingState& state) {
  const auto& [directory, log_position, journal_sequence] = state.sources.front();
  if (journal_sequence <= state.log_sequence) {
    return {};
  }
  auto sources = JournalSources::open(state);
  KESTREL_RETURN_IF_ERROR(sources);
  const JournalLayout layout = sources->get_layout().value();  // The journal has events.
  const Sequence after = layout.get_file_range(state.log_sequence + 1).after;
  const fs::path staging_path = directory / "cut";
  {
    const auto disk = open_posix_disk(staging_path, staging_path / "marker");
    KESTREL_RETURN_IF_ERROR(disk);
    TradeJournalWriter writer{**disk, layout};
    KESTREL_RETURN_IF_ERROR(sources->open_generation(get_generation_prefix(state.log_sequence)));
    KESTREL_RETURN_IF_ERROR(sources->write_file({after, state.log_sequence}, writer));
    KESTREL_RETURN_IF_ERROR(writer.sync());
  }
  const auto names = open_posix_disk_reader(directory).and_then(
      [](const auto& disk) { return disk->list_files(); });
  KESTREL_RETURN_IF_ERROR(names);
  for (const auto kind :
       {JournalFileKind::kClosed, JournalFileKind::kOpen, JournalFileKind::kTail}) {
    for (const Sequence first : layout.find_files(*names, kind)) {
      if (first > after) {
        fs::remove(directory / layout.format_name(first, kind));
      }
    }
  }
  fs::copy(staging_path, directory);
  fs::remove_all(staging_path);
  return {};
}

}  // namespace kestrel
