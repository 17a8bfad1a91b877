#pragma once

#include <optional>

#include "core/checkpoint_section.h"

// What becomes of each checkpoint section when state is copied by other means than a checkpoint. A
// new SectionTag fails to compile here until its row says so.
//
// A backup and a standby have only the sequencer's sections, and a restore or a promotion starts a
// generation from them. A handover and an added engine also get their state from the sequencer. So
// an engine's state survives only as a copy in a section of the sequencer.

namespace kestrel {

enum class Carryover : std::uint8_t {
  kCopied,      // At least in part. A test compares it before and after the procedure.
  kDropped,     // It describes only orders, sessions or messages, which do not survive.
  kUnaffected,  // The procedure neither moves nor needs it.
};

struct SectionCarryover {
  /// The section of the sequencer from which a backup has it, or std::nullopt if it has none.
  std::optional<SectionTag> backup_source;
  Carryover genesis;       // See make_genesis.
  Carryover handover;      // See AdminActions::hand_over_instrument.
  Carryover added_engine;  // See AdminActions::send_market_controls.
};

/// Returns std::nullopt if `tag` is unknown.
[[nodiscard]] constexpr std::optional<SectionCarryover> get_section_carryover(SectionTag tag) {
  using enum Carryover;
  using enum SectionTag;
  switch (tag) {
    // The sequencer's sections.
    case kExchangeState:
      return {{tag, kCopied, kCopied, kCopied}};
    case kSequencedPrices:
    case kEarlierPrices:
      return {{tag, kCopied, kCopied, kUnaffected}};
    case kLastMatches:   // Without the predecessors, which the journal has.
    case kLoginRecords:  // The last login of each account.
    case kExecutedOrderIds:
    case kUnpricedTrades:
    case kMarketCall:
    case kRequestLog:
    case kKillAuditRows:  // To the audit record.
    case kStream:         // To the trade journal.
    // The genesis completes what these await.
    case kEngineCommands:
    case kAdminActions:
    case kUsageMeasurements:
      return {{tag, kCopied, kUnaffected, kUnaffected}};
    // A generation starts without sessions, with new epochs and with counters of 0.
    case kLastLogins:
    case kClientTokens:
    case kSessionEpochs:
    case kSuspendedOwners:
    case kEarlierRuns:
    case kEngineSets:
    // It also starts without orders.
    case kBreakChecks:
    case kUsageWatches:
    case kUnfinishedCommands:
    // A request without an outcome is repeated by its sender.
    case kPendingWithdrawals:
    case kAdminBatches:
    case kAwaitedBounds:
    case kTradeBreaks:  // An admin node finds an earlier generation's breaks in the journal.
    // No time of the log, and no executing auction, continues in a generation.
    case kActionTimes:
    case kDayClock:
    case kPendingBands:
      return {{tag, kDropped, kUnaffected, kUnaffected}};

    // An engine's sections.
    case kMarket:
    case kTradingPhases:  // Without the volatility anchors, which the next order renews.
      return {{kExchangeState, kCopied, kCopied, kCopied}};
    case kAuctionBook:  // Only a call's duration. An instrument in a call cannot move.
      return {{kExchangeState, kCopied, kUnaffected, kUnaffected}};
    case kEngineAccounts:  // Only the highest order id that has executed.
      return {{kExecutedOrderIds, kCopied, kUnaffected, kUnaffected}};
    case kLastPrices:
      return {{kSequencedPrices, kCopied, kCopied, kUnaffected}};
    // The market is closed at a handover, and its open is a control for every account.
    case kStamps:
    case kInstrumentControls:
    case kCredentialSequences:
    case kEngineCounters:
    case kBreakCounts:
    case kOrders:
    case kBookJobs:
    case kInstrumentJobs:
    case kUnfinishedWork:
    case kPositionChanges:
    case kExposureWatches:
    case kScanBudgets:
    case kFeed:
    // Every group's sections.
    case kVerifiedView:
    case kChannels:
      return {{std::nullopt, kDropped, kUnaffected, kUnaffected}};
  }
  return std::nullopt;
}

/// Returns whether each procedure that copies a section has a source for it.
[[nodiscard]] constexpr bool has_carryover_source(const SectionCarryover& section) {
  const auto source =
      section.backup_source ? get_section_carryover(*section.backup_source) : std::nullopt;
  for (const auto procedure :
       {&SectionCarryover::genesis, &SectionCarryover::handover, &SectionCarryover::added_engine}) {
    if (section.*procedure == Carryover::kCopied &&
        !(source && source->backup_source == section.backup_source &&
          (*source).*procedure == Carryover::kCopied)) {
      return false;
    }
  }
  return true;
}

static_assert(
    [] {
      for (std::uint32_t value = 0; value < 1024; ++value) {
        const auto section = get_section_carryover(SectionTag{value});
        if (get_section_version(SectionTag{value}) != 0 &&
            !(section && has_carryover_source(*section))) {
          return false;
        }
      }
      return true;
    }(),
    "each SectionTag needs a row, and state that is copied needs a section of the sequencer");

}  // namespace kestrel
