#pragma once

#include <array>

#include "core/node.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// A sequencer replica of release 0.4.0 ignores it, so send it only under rule version 4.
inline constexpr MessageKind kTradeLookupKind{246};
inline constexpr MessageKind kTradeLookupReplyKind{247};

/// Asks a sequencer replica where to search the current day's trade journal.
struct TradeLookup {
  std::uint64_t tag = 0;  // Echoed.
  MatchNumber match_number{};
  Sequence max_sequence{};
  InstrumentId instrument_id = kNoInstrument;
  std::array<std::uint8_t, 6> padding{};
};

struct TradeLookupReply {
  std::uint64_t tag = 0;
  Sequence last_sequence{};   // Of the replica's state.
  SequenceRange match_range;  // If the day has the match, and it is not broken, it is in here.
  /// No unbroken trade of the instrument is after it and at or before `max_sequence`.
  SequenceRange instrument_range;
  MatchNumber last_match_number{};  // Of the instrument. 0 if the day has none, or it is unknown.
  Sequence activation_sequence{};   // The last before rule version 4, if it is of this day; or 0.
  Sequence unpriced_sequence{};     // See UnpricedTrades.
  Flag is_broken = false;           // This generation has ordered the break of the match.
  std::array<std::uint8_t, 7> padding{};
};

}  // namespace kestrel
