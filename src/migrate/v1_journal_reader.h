#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "storage/disk.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// Returns the generation of a version 1 segment or patch, or std::nullopt for any other file.
[[nodiscard]] std::optional<std::uint8_t> parse_v1_generation(std::string_view name);

/// Reads the segments and patches of format version 1, of every generation. They hold committed
/// events only, so every intact record counts, whatever the segment's header says.
class V1JournalReader {
 public:
  /// `names` lists the files of `disk`.
  V1JournalReader(DiskReader& disk, const std::vector<std::string>& names);

  /// See JournalFile::read_events.
  [[nodiscard]] bool read_events(Sequence first, std::size_t max_count,
                                 std::vector<StreamEvent>& events);
  /// Returns the first sequence of the first record or patch after `sequence`, or kMaxSequence.
  [[nodiscard]] Sequence find_next_sequence(Sequence sequence);
  /// Returns the last event in `range`, or `range.after`.
  [[nodiscard]] Sequence find_last_sequence(SequenceRange range);
  /// Returns each file's name by its first sequence, which is 0 if it has no event.
  [[nodiscard]] const std::multimap<Sequence, std::string>& get_files() const { return files_; }

 private:
  struct Record {
    SequenceRange range;
    Bytes payload;
  };

  Sequence read_first_sequence(const std::string& name);
  void load_file(const std::string& name);
  void load_candidate_files(Sequence sequence, auto&& should_stop);

  DiskReader* disk_;
  std::multimap<Sequence, std::string> files_;
  std::map<Sequence, std::string> segments_;  // By first sequence.
  std::map<Sequence, std::string> patches_;
  std::string loaded_name_;
  std::shared_ptr<const ByteBuffer>
      loaded_bytes_;             // Shared, so that a copy's `records_` stay valid.
  std::vector<Record> records_;  // Of the loaded file.
};

}  // namespace kestrel
