#include "migrate/v1/account_ledger.h"

#include <algorithm>

namespace kestrel::v1 {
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
  ledger.owner = event.owner;
  switch (event.type) {
    case EventType::kEpochGranted:
    case EventType::kAccountKilled:
      ledger.epoch = event.get_body<EpochChange>().epoch;
      ledger.is_killed = event.type == EventType::kAccountKilled;
      break;
    case EventType::kAccountReinstated:
      ledger.is_killed = false;
      break;
    case EventType::kAccountCreated:
    case EventType::kDeposit:
      ledger.balance += event.get_body<Transfer>().amount;
      break;
    case EventType::kWithdrawal:
      ledger.balance -= event.get_body<Transfer>().amount;
      break;
    case EventType::kLimitsChanged:
      ledger.limits = event.get_body<AccountLimits>();
      break;
    case EventType::kSymbolRestricted:
      apply_restriction(ledger, event.get_body<SymbolRestriction>());
      break;
    case EventType::kFilledReset:
      ledger.filled = {};
      break;
    default:
      break;
  }
}

AccountLedger make_ledger(const GenesisAccount& account, std::uint8_t generation) {
  AccountLedger ledger{.balance = account.balance,
                       .filled = account.filled,
                       .account_id = account.id,
                       .is_killed = account.is_killed,
                       .limits = account.limits,
                       .epoch = Epoch{get_generation_base(generation) + 1}};
  for (const InstrumentId instrument_id : account.restricted_instruments) {
    apply_restriction(ledger, {instrument_id});
  }
  return ledger;
}

}  // namespace kestrel::v1
