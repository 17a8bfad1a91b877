#include "stream/account_ledger.h"

#include <algorithm>

#include "wire/event_definitions.h"

namespace kestrel {
namespace {

void apply_restriction(AccountLedger& ledger, SymbolRestriction restriction) {
  if (restriction.is_restricted == ledger.is_restricted(restriction.instrument_id)) {
    return;
  }
  auto& instruments = ledger.restricted_instruments;
  if (restriction.is_restricted) {
    instruments.at(ledger.restricted_count++) = restriction.instrument_id;
    return;
  }
  --ledger.restricted_count;
  *std::ranges::find(instruments, restriction.instrument_id) = instruments[ledger.restricted_count];
  instruments[ledger.restricted_count] = {};
}

}  // namespace

void apply_control_event(AccountLedger& ledger, const StreamEvent& event) {
  assert_event_scope(event, EventScope::kAccount);
  ledger.owner = event.owner;
  switch (event.type) {
    case EventType::kEpochGranted:
    case EventType::kAccountKilled:
      ledger.epoch = event.get_body<EpochChange>().epoch;
      ledger.is_killed = event.type == EventType::kAccountKilled;
      ledger.is_killed_by_firm = event.get_body<EpochChange>().is_killed_by_firm;
      if (event.get_body<EpochChange>().is_confirmation_due) {
        ledger.is_kill_pending = true;
      }
      break;
    case EventType::kKillConfirmed:
      ledger.is_kill_pending = false;
      break;
    case EventType::kAccountReinstated:
      ledger.is_killed = false;
      break;
    case EventType::kAccountClosed:
      ledger.is_closed = true;
      break;
    case EventType::kAccountCreated:
      ledger.firm_id = event.get_body<AccountOpening>().firm_id;
      [[fallthrough]];
    case EventType::kDeposit:
      ledger.balance += event.get_body<Transfer>().amount;
      break;
    case EventType::kWithdrawal:
      ledger.balance -= event.get_body<Transfer>().amount;
      break;
    case EventType::kBalanceSet:  // The journal's account index sums differences.
      ledger.balance += event.get_body<BalanceChange>().difference;
      break;
    case EventType::kExposureModeSet:
      ledger.limits.exposure_mode = event.get_body<ExposureMode>();
      break;
    case EventType::kFirmAssigned:
      ledger.firm_id = event.get_body<FirmAssignment>().firm_id;
      break;
    case EventType::kLimitsChanged:
      ledger.limits = event.get_body<AccountLimits>();
      break;
    case EventType::kSymbolRestricted:
      apply_restriction(ledger, event.get_body<SymbolRestriction>());
      break;
    case EventType::kFilledReset:
      ledger.filled = {};
      ledger.carried_position = event.get_body<FilledReset>().carried_position;
      break;
    case EventType::kTradeBroken:  // `consumed` stays, because the order is not reinstated.
      ledger.filled =
          add_saturating(ledger.filled, Money{} - event.get_body<TradeBreak>().get_value());
      ++ledger.break_count;
      break;
    case EventType::kTradeReport:
    case EventType::kMassCancelOrdered:
    case EventType::kLoginDisabled:
    case EventType::kSettingLinked:
    case EventType::kInstrumentChanged:
    case EventType::kCredentialChanged:
    case EventType::kAccountBound:
    case EventType::kMarketChanged:
    case EventType::kTradingAction:
    case EventType::kInstrumentStatus:
    case EventType::kLastPriceSet:
    case EventType::kAccountMoved:
    case EventType::kMoveApplied:
    case EventType::kTradingRulesChanged:
    case EventType::kPositionLimitSet:
    case EventType::kInstrumentLimitsSet:
    case EventType::kNextBalanceSet:
    case EventType::kFirmChanged:
    case EventType::kBreakOrdered:
    case EventType::kCreditRetained:
    case EventType::kOperatorChanged:
    case EventType::kEngineSetChanged:
      break;
  }
}

AccountLedger make_ledger(const GenesisAccount& account, std::uint8_t generation) {
  AccountLedger ledger{.balance = account.balance,
                       .filled = account.filled,
                       .account_id = account.id,
                       .is_killed = account.is_killed,
                       .limits = account.limits,
                       .epoch = Epoch{get_generation_base(generation) + 1},
                       .firm_id = account.firm_id,
                       .is_closed = account.is_closed};
  ledger.is_killed_by_firm = account.is_killed_by_firm;
  // The generation's counters start at 0, so this makes the day's position `net_filled`.
  ledger.carried_position -= account.net_filled;
  for (const InstrumentId instrument_id : account.restricted_instruments) {
    apply_restriction(ledger, {instrument_id});
  }
  return ledger;
}

}  // namespace kestrel
