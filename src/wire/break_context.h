#pragma once

#include <array>

#include "core/position_changes.h"
#include "wire/sequencer_messages.h"

// What a trade break needs besides its BreakOrder, under RuleVersion::kRelease041.

namespace kestrel {

/// What an admin node has read in the trade journal. It is the body of a second request in the
/// batch of a kBreakOrdered; see is_break_context.
struct BreakContext {
  static constexpr std::int64_t kUnreadPosition = INT64_MIN;       // The account has no limit.
  static constexpr std::int64_t kTrimmedPosition = INT64_MIN + 1;  // No node has its executions.

  /// The day's newest earlier match of the instrument that was not broken then; 0 for none.
  MatchNumber previous_number{};
  /// Of that match, or else of an earlier day's last trade if `has_earlier_price`.
  Price previous_price{};
  Flag has_earlier_price = false;
  /// The sequencer lacked the instrument's last match number, and no later match was unbroken.
  Flag is_last_match = false;
  std::uint16_t padding = 0;
  Sequence position_sequence{};  // From the reply to make_position_count_request.
  /// Each account's net quantity of the instrument at `position_sequence`.
  std::int64_t buyer_position = kUnreadPosition;
  std::int64_t seller_position = kUnreadPosition;

  [[nodiscard]] AdminRequest make_request() const {
    return {.event = make_event(EventType::kTradeBroken, kNoAccount, *this)};
  }
};

/// The dry run of a break makes the sequencer count the changes of both accounts' positions. A kOk
/// reply has the sequence after which it counts, which is the same for each dry run of the match.
[[nodiscard]] inline AdminRequest make_position_count_request(const BreakOrder& order) {
  return {.is_dry_run = true, .event = make_event(EventType::kBreakOrdered, kNoAccount, order)};
}

/// Returns the key under which the break of `order` counts the position of one of its accounts. As
/// the body of a kBreakOrdered that has no sequence, it makes the engine count from that break to
/// the account's BreakCancel.
[[nodiscard]] inline PositionChanges::Key make_position_key(const BreakOrder& order,
                                                            AccountId account_id) {
  return {.account_id = account_id,
          .instrument_id = order.instrument_id,
          .match_number = order.match_number};
}

/// The body of a kMassCancelOrdered that has no sequence: one step of the check of an account's
/// buys or sells after a break.
struct BreakCancel {
  enum class Step : std::uint8_t {
    // These end the check. The engine answers with CommandProgress::kFinished.
    kCancel,  // Cancels the side if its open quantity exceeds `max_quantity`; see ExposureWatches.
    kKeep,
    // The engine answers these with a UsageReport for `event_sequence`, which has the account's
    // lowest counters since kStartWatch.
    kStartWatch,
    kReportWatch,
    kFinishWatch,  // Is kReportWatch and then kKeep. UsageWatches sends it for other events.
  };

  InstrumentId instrument_id = kNoInstrument;  // kNoInstrument selects all, for a net account.
  Flag is_buy = false;
  Step step{};
  std::uint32_t padding = 0;
  Sequence sequence{};        // Of the break's last event.
  Sequence event_sequence{};  // Of the account's kTradeBroken.
  /// At the break, and negative if the executions alone exceed the limit. The engine adds the
  /// change of the position that it has counted since.
  std::int64_t max_quantity = 0;
  MatchNumber match_number{};  // The broken one.
};

}  // namespace kestrel
