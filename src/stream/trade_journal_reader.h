#pragma once

#include <cstdint>
#include <memory>
#include <string>

#include "storage/journal_reader.h"
#include "stream/trade_journal_codec.h"

namespace kestrel {

/// Returns JournalOptions::name of a generation's trade journal; it includes the format version.
/// An index is a sequence, and a record holds consecutive events.
[[nodiscard]] std::string get_trade_journal_name(std::uint8_t generation);

/// Tails the trade journal of a sequencer replica, which may be running. It holds committed events
/// only. For a data directory, use open_posix_disk_reader.
class TradeJournalReader {
 public:
  [[nodiscard]] static Result<TradeJournalReader> open(DiskReader& disk, std::uint8_t generation);

  /// `reader` reads the trade journal `name` on `disk`.
  TradeJournalReader(DiskReader& disk, std::string name, std::unique_ptr<JournalReader> reader)
      : disk_{&disk}, name_{std::move(name)}, reader_{std::move(reader)} {}

  /// Returns consecutive events from `first`, valid until the next call, or an empty span if
  /// `first` is not journaled yet. A trimmed event, or a corrupt one without a patch, is an error.
  [[nodiscard]] Result<EventSpan> read_events(Sequence first);
  /// As read_events, for at most `max_count` events, and without looking for later appends.
  [[nodiscard]] Result<EventSpan> read_known_events(Sequence first, std::size_t max_count);
  /// Returns how many events from `first` one record or patch has, or 0 if that is unreadable.
  [[nodiscard]] std::size_t count_intact_events(Sequence first);

  /// Returns the oldest event in the journal when it was opened or last read to its end.
  [[nodiscard]] Sequence get_first_sequence() const { return Sequence{reader_->get_first_index()}; }
  [[nodiscard]] Sequence get_last_sequence() const { return Sequence{reader_->get_last_index()}; }

 private:
  DiskReader* disk_;
  std::string name_;
  std::unique_ptr<JournalReader> reader_;
  TradeJournalCodec codec_;
  JournalRecord record_;  // The last one read.
  std::vector<StreamEvent> patch_events_;
};

}  // namespace kestrel
