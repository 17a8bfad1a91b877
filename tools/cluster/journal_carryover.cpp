#include "cluster/journal_carryover.h"

#include <algorithm>

#include "config/whole_file.h"
#include "storage/posix_disk.h"
#include "stream/journal/trade_journal_writer.h"

namespace kestrel {
namespace {

namespace fs = std::filesystem;

/// The surviving events, from any source.
class JournalSources {
 public:
  explicit JournalSources(const SurvivingState& state) : log_events_{state.unjournaled_events} {}

  Result<> add_directory(const fs::path& directory) {
    auto disk = open_posix_disk_reader(directory);
    KESTREL_RETURN_IF_ERROR(disk);
    const auto names = (*disk)->list_files();
    KESTREL_RETURN_IF_ERROR(names);
    layout_ = layout_ ? layout_ : JournalLayout::from_names(*names);
    directories_.push_back(directory);
    disks_.push_back(std::move(*disk));
    return {};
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

  [[nodiscard]] const std::optional<JournalLayout>& get_layout() const { return layout_; }

  [[nodiscard]] std::optional<fs::path> find_file(const std::string& name) const {
    for (const fs::path& directory : directories_) {
      if (fs::exists(directory / name)) {
        return directory / name;
      }
    }
    return std::nullopt;
  }

  /// Writes the closed file of `range`, with a hole wherever no source has the events.
  Result<> write_file(SequenceRange range, TradeJournalWriter& writer) {
    KESTREL_RETURN_IF_ERROR(writer.start_file(range.last));
    while (writer.get_last_sequence() < range.last) {
      const Sequence first = writer.get_last_sequence() + 1;
      const EventSpan events = find_events(first, range.last - writer.get_last_sequence());
      KESTREL_RETURN_IF_ERROR(events.empty()
                                  ? writer.skip_through(std::min(range.last, find_hole_end(first)))
                                  : writer.append_events(events));
    }
    return writer.close_file();
  }

 private:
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
  std::vector<fs::path> directories_;
  std::vector<std::unique_ptr<DiskReader>> disks_;
  std::vector<TradeJournalReader> readers_;
};

/// Journals can have terabytes, and trading is down meanwhile. No file is changed in place.
Result<> link_file(const fs::path& source, const fs::path& directory) {
  std::error_code error;
  fs::create_hard_link(source, directory / source.filename(), error);
  if (error == std::errc::cross_device_link) {
    fs::copy_file(source, directory / source.filename(), error);
  }
  return error ? make_error("cannot copy {} to {}: {}", source.string(), directory.string(),
                            error.message())
               : Result<>{};
}

Result<> write_journals(JournalSources& sources, JournalLayout layout, const Genesis& next_genesis,
                        const fs::path& directory) {
  const auto disk = open_posix_disk(directory, directory / "marker");
  KESTREL_RETURN_IF_ERROR(disk);
  TradeJournalWriter writer{**disk, layout};
  for (const Sequence last : next_genesis.previous_last_sequences) {
    const auto first_after =
        sources.open_generation({get_generation_range(get_generation(last)).after, last});
    KESTREL_RETURN_IF_ERROR(first_after);
    for (Sequence after = *first_after; after < last;) {
      const SequenceRange range = layout.get_file_range(after + 1);
      const auto path = sources.find_file(layout.format_name(range.last, JournalFileKind::kClosed));
      KESTREL_RETURN_IF_ERROR(
          path && range.last <= last
              ? link_file(*path, directory)
              : sources.write_file({range.after, std::min(range.last, last)}, writer));
      after = range.last;
    }
  }
  // It says how far the journal was trimmed on purpose.
  const auto progress_path = sources.find_file(kJournalProgressName);
  return progress_path ? link_file(*progress_path, directory) : Result<>{};
}

}  // namespace

Result<> carry_over_journals(const ClusterConfig& config, const SurvivingState& state,
                             std::size_t source_index, const fs::path& directory) {
  JournalSources sources{state};
  for (std::size_t count = 0; count < state.sources.size(); ++count) {
    KESTREL_RETURN_IF_ERROR(sources.add_directory(
        state.sources[(source_index + count) % state.sources.size()].directory));
  }
  const JournalLayout layout = sources.get_layout().value_or(
      JournalLayout::from_segment_size(config.replication.segment_bytes));
  KESTREL_RETURN_IF_ERROR(write_journals(sources, layout, state.next_genesis, directory));
  fs::remove(directory / "marker");
  return sync_file_system(directory);
}

}  // namespace kestrel
