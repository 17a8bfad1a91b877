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

  /// Returns consecutive events from `first`, valid until the next call, or an empty span if
  /// `first` is not journaled yet. A trimmed or corrupt event is an error.
  [[nodiscard]] Result<EventSpan> read_events(Sequence first);

  /// Returns the oldest event in the journal when it was opened or last read to its end.
  [[nodiscard]] Sequence get_first_sequence() const { return Sequence{reader_->get_first_index()}; }
  [[nodiscard]] Sequence get_last_sequence() const { return Sequence{reader_->get_last_index()}; }

 private:
  explicit TradeJournalReader(std::unique_ptr<JournalReader> reader) : reader_{std::move(reader)} {}

  std::unique_ptr<JournalReader> reader_;
  TradeJournalCodec codec_;
};

}  // namespace kestrel
