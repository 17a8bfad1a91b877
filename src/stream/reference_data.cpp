#include "stream/reference_data.h"

#include <algorithm>

#include "wire/event_definitions.h"
#include "wire/last_unbinding.h"

namespace kestrel {
namespace {

PaddedText<16> widen_name(const Username& username) {
  return *pad_text<PaddedText<16>>(trim_text(username));
}

}  // namespace

ReferenceKey get_reference_key(const StreamEvent& event) {
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return {event.type, {}, to_underlying(event.get_body<Instrument>().id)};
    case EventType::kCredentialChanged:
      return {event.type, widen_name(event.get_body<Credential>().username), 0};
    case EventType::kAccountBound: {
      const auto binding = event.get_body<AccountBinding>();
      return {event.type, widen_name(binding.username), binding.user_ref_index};
    }
    case EventType::kPositionLimitSet: {
      const auto limit = event.get_body<PositionLimit>();
      return {event.type,
              {},
              std::uint64_t{to_underlying(limit.account_id)} << 16 |
                  to_underlying(limit.instrument_id)};
    }
    case EventType::kInstrumentLimitsSet:
      return {event.type, {}, to_underlying(event.get_body<InstrumentLimits>().instrument_id)};
    case EventType::kNextBalanceSet:
    case EventType::kCreditRetained:
      return {event.type, {}, to_underlying(event.get_body<AccountAmount>().account_id)};
    case EventType::kEngineSetChanged:
      return {event.type, {}, to_underlying(event.get_body<EngineSetChange>().account_id)};
    case EventType::kTradingAction:
      return {event.type, {}, sets_market_halt(event.get_body<TradingAction>())};
    case EventType::kInstrumentStatus:
      return {event.type, {}, to_underlying(event.get_body<InstrumentStatus>().instrument_id)};
    case EventType::kTradingRulesChanged:
      return {event.type, {}, to_underlying(event.get_body<TradingScope>().instrument_id)};
    case EventType::kFirmChanged:
      return {event.type, {}, to_underlying(event.get_body<FirmChange>().firm.id)};
    case EventType::kOperatorChanged:
      return {event.type, event.get_body<Operator>().name, 0};
    case EventType::kAccountMoved:  // No event makes one of these redundant.
    case EventType::kMoveApplied:
      return {event.type, {}, to_underlying(event.sequence)};
    case EventType::kBreakOrdered:
    case EventType::kLastPriceSet:
    case EventType::kTradeBroken:
    case EventType::kTradeReport:
    case EventType::kEpochGranted:
    case EventType::kAccountCreated:
    case EventType::kDeposit:
    case EventType::kWithdrawal:
    case EventType::kLimitsChanged:
    case EventType::kSymbolRestricted:
    case EventType::kAccountKilled:
    case EventType::kAccountReinstated:
    case EventType::kAccountClosed:
    case EventType::kMassCancelOrdered:
    case EventType::kFilledReset:
    case EventType::kKillConfirmed:
    case EventType::kLoginDisabled:
    case EventType::kSettingLinked:
    case EventType::kBalanceSet:
    case EventType::kExposureModeSet:
    case EventType::kFirmAssigned:
    case EventType::kMarketChanged:
      break;
  }
  return {event.type, {}, 0};
}

ReferenceData::ReferenceData(const Genesis& genesis)
    : generation_{genesis.generation},
      market_state_{genesis.market},
      risk_settings_{genesis.firms} {
  market_state_.engine_count = genesis.engine_count;
  for (const Instrument& instrument : genesis.instruments) {
    set_instrument(instrument);
  }
  for (const Login& login : genesis.logins) {
    Login& added = logins_[login.credential.username] = login;
    if (generation_ == 0) {
      added.creation_generation = 0;
    }
  }
  for (const GenesisEvent& event : genesis.reference_events) {
    apply_event({.type = static_cast<EventType>(event.type), .body = event.body});
  }
}

void ReferenceData::apply_event(const StreamEvent& event) {
  assert_event_scope(event, EventScope::kReference);
  switch (event.type) {
    case EventType::kInstrumentChanged:
      set_instrument(event.get_body<Instrument>());
      break;
    case EventType::kCredentialChanged: {
      const auto credential = event.get_body<Credential>();
      ensure_login(credential.username).credential = credential;
      break;
    }
    case EventType::kAccountBound:
      bind_account(event.get_body<AccountBinding>());
      if (const auto last = event.get_body<LastUnbinding>(); last.firm_id != kDefaultFirm) {
        ensure_login(last.binding.username).firm_id = last.firm_id;
      }
      break;
    case EventType::kMarketChanged:
      set_market_state(event.get_body<MarketState>());
      break;
    case EventType::kPositionLimitSet:
    case EventType::kInstrumentLimitsSet:
    case EventType::kNextBalanceSet:
    case EventType::kFirmChanged:
    case EventType::kCreditRetained:
    case EventType::kEngineSetChanged:
      risk_settings_.apply_event(event);
      break;
    case EventType::kTradingAction:
    case EventType::kInstrumentStatus:
    case EventType::kTradingRulesChanged:
      trading_data_.apply_event(event);
      break;
    case EventType::kOperatorChanged:
      operator_table_.set_operator(event.get_body<Operator>());
      break;
    case EventType::kAccountMoved:
    case EventType::kMoveApplied:
      firm_history_.apply_event(event);
      break;
    case EventType::kBreakOrdered:
    case EventType::kLastPriceSet:
    case EventType::kTradeBroken:
    case EventType::kTradeReport:
    case EventType::kEpochGranted:
    case EventType::kAccountCreated:
    case EventType::kDeposit:
    case EventType::kWithdrawal:
    case EventType::kLimitsChanged:
    case EventType::kSymbolRestricted:
    case EventType::kAccountKilled:
    case EventType::kAccountReinstated:
    case EventType::kAccountClosed:
    case EventType::kMassCancelOrdered:
    case EventType::kFilledReset:
    case EventType::kKillConfirmed:
    case EventType::kLoginDisabled:
    case EventType::kSettingLinked:
    case EventType::kBalanceSet:
    case EventType::kExposureModeSet:
    case EventType::kFirmAssigned:
      break;
  }
}

const Login* ReferenceData::find_login(Username username) const {
  const auto entry = logins_.find(username);
  return entry == logins_.end() ? nullptr : &entry->second;
}

void ReferenceData::set_instrument(const Instrument& instrument) {
  const std::size_t index = to_underlying(instrument.id);
  instruments_.resize(std::max(instruments_.size(), index + 1));
  instruments_[index] = instrument;
  const auto key = std::bit_cast<std::uint64_t>(instrument.symbol);
  if (!instrument.is_delisted()) {
    instrument_ids_[key] = instrument.id;
  } else if (find_instrument(instrument.symbol) == &instruments_[index]) {
    instrument_ids_.erase(key);  // After a compaction, a later listing can have the symbol already.
  }
}

void ReferenceData::set_market_state(MarketState market_state) {
  if (market_state.engine_count == 0) {
    market_state.engine_count = market_state_.engine_count;
  }
  market_state_ = market_state;
}

Login& ReferenceData::ensure_login(Username username) {
  return logins_.try_emplace(username, Login{.creation_generation = generation_}).first->second;
}

void ReferenceData::bind_account(const AccountBinding& binding) {
  std::vector<AccountId>& account_ids = ensure_login(binding.username).account_ids;
  const std::size_t index = binding.user_ref_index;
  account_ids.resize(std::max(account_ids.size(), index + 1), kNoAccount);
  account_ids[index] = binding.account_id;
  while (!account_ids.empty() && account_ids.back() == kNoAccount) {
    account_ids.pop_back();
  }
}

}  // namespace kestrel
