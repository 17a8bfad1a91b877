#pragma once

#include <concepts>
#include <cstdint>

#include "wire/account_move.h"
#include "wire/operator.h"
#include "wire/stream_event.h"
#include "wire/trade_break.h"
#include "wire/trading_events.h"

// The table of stream events. A new EventType fails to compile here, and then in each switch or
// overload set that has to handle it. A switch over EventType therefore has no default label.

namespace kestrel {

enum class EventScope : std::uint8_t {
  kUnknown,    // This build lacks the type.
  kAccount,    // It is in its account's chain and ledger.
  kReference,  // It has no account, and every subscriber gets it.
};

/// The engines to which the sequencer forwards an event.
enum class EngineRouting : std::uint8_t {
  kNone,
  kInstrumentEngine,
  kScopeEngines,    // Those of the TradingScope with which the body starts.
  kMatchEngine,     // That of the MatchNumber with which the body starts.
  kRemovedEngines,  // Those that it removes from an account's engine set.
  kEveryEngine,
  kControl,  // All engines. It invalidates the account's earlier approvals and withdrawal
             // decisions.
};

enum class EventOrigin : std::uint8_t {
  kSequencer,   // No AdminRequest may ask for it.
  kAdmin,       // Only in a batch of one request.
  kAdminBatch,  // Its validation depends only on what ExchangeState::copy_subjects copies.
};

struct EventTraits {
  const char* name = "unknown";  // In the API and in the output of tools.
  EventScope scope = EventScope::kUnknown;
  EngineRouting routing = EngineRouting::kNone;
  EventOrigin origin = EventOrigin::kSequencer;
};

struct NoBody {};

template <typename EventBody>
struct EventDefinition : EventTraits {
  using Body = EventBody;
  static_assert(sizeof(Body) <= sizeof(StreamEvent::body));
};

/// Returns the result of `visitor` for the EventDefinition of `type`.
constexpr auto visit_event_definition(EventType type, auto visitor) {
  using enum EventScope;
  using enum EngineRouting;
  using enum EventOrigin;
  switch (type) {
    case EventType::kTradeReport:
      return visitor(EventDefinition<TradeReport>{{"trade_report", kAccount, kNone, kSequencer}});
    case EventType::kEpochGranted:
      return visitor(EventDefinition<EpochChange>{{"epoch_granted", kAccount, kNone, kSequencer}});
    case EventType::kAccountCreated:
      return visitor(EventDefinition<Transfer>{{"account_created", kAccount, kNone, kAdminBatch}});
    case EventType::kDeposit:
      return visitor(EventDefinition<Transfer>{{"deposit", kAccount, kNone, kAdmin}});
    case EventType::kWithdrawal:
      return visitor(EventDefinition<Transfer>{{"withdrawal", kAccount, kNone, kAdmin}});
    case EventType::kLimitsChanged:
      return visitor(
          EventDefinition<AccountLimits>{{"limits_changed", kAccount, kControl, kAdminBatch}});
    case EventType::kSymbolRestricted:
      return visitor(
          EventDefinition<SymbolRestriction>{{"symbol_restricted", kAccount, kControl, kAdmin}});
    case EventType::kAccountKilled:
      return visitor(
          EventDefinition<EpochChange>{{"account_killed", kAccount, kEveryEngine, kAdmin}});
    case EventType::kAccountReinstated:
      return visitor(EventDefinition<NoBody>{{"account_reinstated", kAccount, kNone, kAdmin}});
    case EventType::kMassCancelOrdered:
      return visitor(EventDefinition<MassCancelOrder>{
          {"mass_cancel_ordered", kAccount, kEveryEngine, kAdmin}});
    case EventType::kFilledReset:
      return visitor(EventDefinition<FilledReset>{{"filled_reset", kAccount, kNone, kSequencer}});
    case EventType::kKillConfirmed:
      return visitor(EventDefinition<NoBody>{{"kill_confirmed", kAccount, kNone, kSequencer}});
    case EventType::kLoginDisabled:
      return visitor(EventDefinition<Username>{{"login_disabled", kAccount, kControl, kSequencer}});
    case EventType::kInstrumentChanged:
      return visitor(EventDefinition<Instrument>{
          {"instrument_changed", kReference, kInstrumentEngine, kAdminBatch}});
    case EventType::kCredentialChanged:
      return visitor(EventDefinition<Credential>{
          {"credential_changed", kReference, kEveryEngine, kAdminBatch}});
    case EventType::kAccountBound:
      return visitor(
          EventDefinition<AccountBinding>{{"account_bound", kReference, kNone, kAdminBatch}});
    case EventType::kMarketChanged:
      return visitor(
          EventDefinition<MarketState>{{"market_changed", kReference, kEveryEngine, kAdmin}});
    case EventType::kTradingAction:
      return visitor(
          EventDefinition<TradingAction>{{"trading_action", kReference, kScopeEngines, kAdmin}});
    case EventType::kInstrumentStatus:
      return visitor(
          EventDefinition<InstrumentStatus>{{"instrument_status", kReference, kNone, kSequencer}});
    case EventType::kTradingRulesChanged:
      return visitor(EventDefinition<TradingRulesChange>{
          {"trading_rules_changed", kReference, kScopeEngines, kAdmin}});
    case EventType::kBalanceSet:
      return visitor(EventDefinition<BalanceChange>{{"balance_set", kAccount, kControl, kAdmin}});
    case EventType::kExposureModeSet:
      return visitor(EventDefinition<ExposureMode>{{"mode_set", kAccount, kControl, kAdmin}});
    case EventType::kAccountClosed:
      return visitor(EventDefinition<NoBody>{{"account_closed", kAccount, kNone, kAdmin}});
    case EventType::kFirmAssigned:
      return visitor(EventDefinition<FirmAssignment>{{"firm_assigned", kAccount, kNone, kAdmin}});
    case EventType::kSettingLinked:
      return visitor(EventDefinition<SettingLink>{{"setting_linked", kAccount, kNone, kSequencer}});
    case EventType::kPositionLimitSet:
      return visitor(
          EventDefinition<PositionLimit>{{"position_limit_set", kReference, kEveryEngine, kAdmin}});
    case EventType::kInstrumentLimitsSet:
      return visitor(EventDefinition<InstrumentLimits>{
          {"instrument_limits_set", kReference, kEveryEngine, kAdmin}});
    case EventType::kNextBalanceSet:
      return visitor(
          EventDefinition<AccountAmount>{{"next_balance_set", kReference, kNone, kAdmin}});
    case EventType::kFirmChanged:
      return visitor(
          EventDefinition<FirmChange>{{"firm_changed", kReference, kEveryEngine, kAdmin}});
    case EventType::kBreakOrdered:
      return visitor(
          EventDefinition<BreakOrder>{{"break_ordered", kReference, kMatchEngine, kAdmin}});
    case EventType::kLastPriceSet:
      return visitor(EventDefinition<LastPriceChange>{
          {"last_price_set", kReference, kScopeEngines, kSequencer}});
    case EventType::kTradeBroken:
      return visitor(EventDefinition<TradeBreak>{{"trade_broken", kAccount, kControl, kSequencer}});
    case EventType::kCreditRetained:
      return visitor(
          EventDefinition<AccountAmount>{{"credit_retained", kReference, kNone, kSequencer}});
    case EventType::kOperatorChanged:
      return visitor(EventDefinition<Operator>{{"operator_changed", kReference, kNone, kAdmin}});
    case EventType::kAccountMoved:
      return visitor(
          EventDefinition<AccountMove>{{"account_moved", kReference, kEveryEngine, kSequencer}});
    case EventType::kMoveApplied:
      return visitor(
          EventDefinition<MoveBoundary>{{"move_applied", kReference, kNone, kSequencer}});
    case EventType::kEngineSetChanged:
      return visitor(EventDefinition<EngineSetChange>{
          {"engine_set_changed", kReference, kRemovedEngines, kAdmin}});
  }
  return visitor(EventDefinition<NoBody>{});
}

[[nodiscard]] constexpr EventTraits get_event_traits(EventType type) {
  return visit_event_definition(type, [](EventTraits traits) { return traits; });
}

/// Returns the result of `visitor` for the body of `event`.
auto visit_event_body(const StreamEvent& event, auto visitor) {
  return visit_event_definition(event.type, [&]<typename Body>(EventDefinition<Body>) {
    if constexpr (std::same_as<Body, NoBody>) {
      return visitor(NoBody{});
    } else {
      return visitor(event.get_body<Body>());
    }
  });
}

/// Reads only the type's range, because it is on the path of every event.
[[nodiscard]] constexpr bool is_reference_event(const StreamEvent& event) {
  return event.type >= EventType::kInstrumentChanged;
}

static_assert(
    [] {
      for (int value = 0; value <= UINT8_MAX; ++value) {
        const StreamEvent event{.type = static_cast<EventType>(value)};
        const EventScope scope = get_event_traits(event.type).scope;
        if (scope == (is_reference_event(event) ? EventScope::kAccount : EventScope::kReference)) {
          return false;
        }
      }
      return true;
    }(),
    "an event's scope must agree with the range of its type");

[[nodiscard]] inline bool is_firm_action(const StreamEvent& event, FirmAction action) {
  return event.type == EventType::kFirmChanged && event.get_body<FirmChange>().action == action;
}

/// A kill, of an account or a firm, is never refused for capacity or as superseded.
[[nodiscard]] inline bool is_kill(const StreamEvent& event) {
  return event.type == EventType::kAccountKilled || is_firm_action(event, FirmAction::kKill);
}

/// Stops the process unless this build knows `event` as one of `scope`. A node that skipped it
/// would continue with a wrong state.
inline void assert_event_scope(const StreamEvent& event, EventScope scope) {
  KESTREL_ASSERT(get_event_traits(event.type).scope == scope,
                 "stream event {} has type {}, which this release cannot apply; upgrade this node",
                 event.sequence, event.type);
}

}  // namespace kestrel
