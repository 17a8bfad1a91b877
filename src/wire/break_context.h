#pragma once

#include <array>

#include "wire/sequencer_messages.h"

// What a trade break needs besides its BreakOrder, under RuleVersion::kRelease041.

namespace kestrel {

/// What an admin node has read in the trade journal. It is the body of a second request in the
/// batch of a kBreakOrdered; see is_break_context.
struct BreakContext {
  static constexpr std::int64_t kUnknownPosition = INT64_MIN;

  /// The day's newest earlier match of the instrument that was not broken then; 0 for none.
  MatchNumber previous_number{};
  /// Of that match, or else of an earlier day's last trade if `has_earlier_price`.
  Price previous_price{};
  Flag has_earlier_price = false;
  /// The sequencer lacked the instrument's last match number, and no later match was unbroken.
  Flag is_last_match = false;
  std::uint16_t padding = 0;
  Sequence position_sequence{};
  /// Each account's net quantity of the instrument at `position_sequence`.
  std::int64_t buyer_position = kUnknownPosition;
  std::int64_t seller_position = kUnknownPosition;

  [[nodiscard]] AdminRequest make_request() const {
    return {.event = make_event(EventType::kTradeBroken, kNoAccount, *this)};
  }
};

/// The body of a kMassCancelOrdered that has no sequence. It cancels an account's buys or sells if
/// their open quantity exceeds `max_quantity`. The engine answers with CommandProgress::kFinished.
struct BreakCancel {
  InstrumentId instrument_id = kNoInstrument;  // kNoInstrument selects all.
  Flag is_buy = false;
  std::array<std::uint8_t, 5> padding{};
  Sequence sequence{};  // Of the break's last event.
  /// It counts as 0 unless `break_number` is the account's newest execution at the engine.
  std::uint64_t max_quantity = 0;
  MatchNumber break_number{};
};

}  // namespace kestrel
