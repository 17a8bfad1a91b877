#pragma once

#include <array>
#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <vector>

#include "stream/event_ring.h"
#include "stream/journal/journal_file.h"

namespace kestrel {

/// Reads the trade journal of a sequencer replica, which may be running. It holds committed events
/// only, and can have holes. Every method blocks. For a data directory, use open_posix_disk_reader.
class TradeJournalReader {
 public:
  /// Lists the directory. `generation` selects the first and last sequences; reads reach every
  /// generation.
  [[nodiscard]] static Result<TradeJournalReader> open(DiskReader& disk, std::uint8_t generation);

  /// Reads the files of `layout` without listing the directory.
  TradeJournalReader(DiskReader& disk, std::optional<JournalLayout> layout)
      : disk_{&disk}, layout_{layout} {}

  /// Returns consecutive events from `first`, valid until the next call, or an empty span if
  /// `first` is not journaled yet. An absent or corrupt event through the last sequence is an
  /// error.
  [[nodiscard]] Result<EventSpan> read_events(Sequence first);
  /// As read_events, for at most `max_count` events. The span is empty if `first` is unreadable.
  [[nodiscard]] EventSpan find_events(Sequence first, std::size_t max_count = SIZE_MAX);
  /// Returns the end of the hole that contains the unreadable `sequence`: the sequence before the
  /// next block, and at most the last sequence of its file.
  [[nodiscard]] Sequence find_hole_end(Sequence sequence);
  /// Returns the account's index entries in the file of `sequence`, valid until the next call, or
  /// nullptr if no index covers `sequence`.
  [[nodiscard]] const AccountEntries* find_entries(AccountId account_id, Sequence sequence);

  // The generation's events when the journal was opened. Without any, the last precedes the first.
  [[nodiscard]] Sequence get_first_sequence() const { return range_.after + 1; }
  [[nodiscard]] Sequence get_last_sequence() const { return range_.last; }

 private:
  using FilePair = std::array<std::optional<JournalFile>, 2>;  // By JournalFileKind.

  FilePair& get_cached_files(Sequence sequence);
  JournalFile* find_file(Sequence sequence, JournalFileKind kind);
  ByteBuffer read_tail(Sequence sequence, auto&& is_selected);
  std::optional<SequenceRange> find_stored_range(Sequence sequence);
  void find_generation_range(const std::vector<std::string>& names, SequenceRange generation);

  DiskReader* disk_;
  std::optional<JournalLayout> layout_;  // Unset while there is no file.
  SequenceRange range_;
  std::map<Sequence, FilePair> files_;  // Recently used, by the sequence before their first.
  std::vector<StreamEvent> events_;
};

/// Returns the generations that have a journal file on `disk`.
[[nodiscard]] Result<std::set<std::uint8_t>> list_journal_generations(DiskReader& disk);

}  // namespace kestrel
