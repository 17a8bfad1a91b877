#include "checker/checker_config.h"

#include <algorithm>
#include <boost/unordered/unordered_flat_set.hpp>
#include <numeric>

namespace kestrel::history {
namespace {

std::vector<StreamEvent> list_genesis_events(const Genesis& genesis) {
  using enum EventType;
  std::vector<StreamEvent> events;
  events.reserve(genesis.instruments.size() + genesis.firms.size());
  for (const Instrument& instrument : genesis.instruments) {
    events.push_back(make_event(kInstrumentChanged, kNoAccount, instrument));
  }
  for (const Firm& firm : genesis.firms) {
    events.push_back(make_event(kFirmChanged, kNoAccount, FirmChange{firm}));
  }
  for (const GenesisAccount& account : genesis.accounts) {
    if (account.limits != AccountLimits{}) {
      events.push_back(make_event(kLimitsChanged, account.id, account.limits));
    }
    if (account.firm_id != kDefaultFirm) {
      events.push_back(
          make_event(kFirmAssigned, account.id, FirmAssignment{.firm_id = account.firm_id}));
    }
    for (const InstrumentId instrument_id : account.restricted_instruments) {
      events.push_back(make_event(kSymbolRestricted, account.id, SymbolRestriction{instrument_id}));
    }
  }
  for (const GenesisEvent& event : genesis.reference_events) {
    const auto type = static_cast<EventType>(event.type);
    if (type == kPositionLimitSet || type == kInstrumentLimitsSet || type == kNextBalanceSet ||
        type == kCreditRetained) {
      events.push_back({.account_id = kNoAccount, .type = type, .body = event.body});
    }
  }
  return events;
}

}  // namespace

AccountFilter make_account_filter(std::span<const AccountId> account_ids) {
  const std::uint32_t lowest_id = to_underlying(std::ranges::min(account_ids));
  std::uint32_t modulus = 0;
  for (const AccountId account_id : account_ids) {
    modulus = std::gcd(modulus, to_underlying(account_id) - lowest_id);
  }
  return modulus == 0 ? AccountFilter{UINT32_MAX, lowest_id}
                      : AccountFilter{modulus, lowest_id % modulus};
}

CheckerConfig make_checker_config(const Genesis& genesis, std::size_t engine_count) {
  boost::unordered_flat_set<AccountId> cancel_on_disconnect_ids;
  for (const Login& login : genesis.logins) {
    if (login.credential.cancel_on_disconnect) {
      cancel_on_disconnect_ids.insert(login.account_ids.begin(), login.account_ids.end());
    }
  }
  CheckerConfig config{.engine_count = engine_count,
                       .genesis_events = list_genesis_events(genesis),
                       .start_sequence = Sequence{get_generation_base(genesis.generation)}};
  for (const GenesisAccount& account : genesis.accounts) {
    const bool prevents_self_trades =
        account.limits.self_trade_prevention != SelfTradePrevention::kOff;
    config.accounts.push_back(
        {.id = account.id,
         .has_automatic_cancels =
             prevents_self_trades || cancel_on_disconnect_ids.contains(account.id),
         .mode = account.limits.exposure_mode,
         .balance = account.balance,
         .filled = account.filled});
  }
  for (const GenesisEvent& event : genesis.reference_events) {
    if (event.type == to_underlying(EventType::kEngineSetChanged)) {
      config.engine_sets.push_back(load_value<EngineSetChange>(event.body));
    }
  }
  return config;
}

}  // namespace kestrel::history
