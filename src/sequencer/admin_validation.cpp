#include "sequencer/admin_validation.h"

#include <algorithm>

namespace kestrel {
namespace {

using enum RequestStatus;

RequestStatus check_transfer(const StreamEvent& event, const AccountLedger& ledger) {
  const Money amount = event.get_body<Transfer>().amount;
  const Money minimum{event.type == EventType::kAccountCreated ? 0 : 1};
  if (amount < minimum || amount > kMaxBalance) {
    return kInvalidArgument;
  }
  if (event.type != EventType::kWithdrawal) {
    return ledger.balance + amount > kMaxBalance ? kBalanceTooLarge : kOk;
  }
  return ledger.is_killed ? kAccountKilled : kOk;
}

RequestStatus check_limits(const AccountLimits& limits) {
  const bool is_valid = limits.max_order_notional >= Money{} &&
                        limits.self_trade_prevention <= SelfTradePrevention::kCancelOldest;
  return is_valid ? kOk : kInvalidArgument;
}

RequestStatus check_instrument_id(InstrumentId instrument_id, const ExchangeState& state) {
  return to_underlying(instrument_id) < state.get_instruments().size() ? kOk : kUnknownInstrument;
}

RequestStatus check_restriction(SymbolRestriction restriction, const AccountLedger& ledger,
                                const ExchangeState& state) {
  if (restriction.is_restricted && !ledger.is_restricted(restriction.instrument_id) &&
      ledger.restricted_count == kMaxRestrictedInstruments) {
    return kCapacityExceeded;
  }
  return check_instrument_id(restriction.instrument_id, state);
}

RequestStatus check_account_event(const StreamEvent& event, const ExchangeState& state) {
  const AccountLedger* ledger = state.find_ledger(event.account_id);
  if (ledger == nullptr) {
    return event.type == EventType::kAccountCreated ? check_transfer(event, {}) : kUnknownAccount;
  }
  switch (event.type) {
    case EventType::kAccountCreated:
      return kAccountExists;
    case EventType::kDeposit:
    case EventType::kWithdrawal:
      return check_transfer(event, *ledger);
    case EventType::kLimitsChanged:
      return check_limits(event.get_body<AccountLimits>());
    case EventType::kSymbolRestricted:
      return check_restriction(event.get_body<SymbolRestriction>(), *ledger, state);
    case EventType::kMassCancelOrdered: {
      const InstrumentId instrument_id = event.get_body<MassCancelOrder>().instrument_id;
      return instrument_id == kNoInstrument ? kOk : check_instrument_id(instrument_id, state);
    }
    case EventType::kAccountKilled:
    case EventType::kAccountReinstated:
      return kOk;
    default:
      return kInvalidArgument;
  }
}

RequestStatus complete_account_event(StreamEvent& event, RequestId request_id,
                                     const ExchangeState& state) {
  if (const RequestStatus status = check_account_event(event, state); status != kOk) {
    return status;
  }
  if (event.type == EventType::kAccountKilled) {
    const AccountLedger& ledger = *state.find_ledger(event.account_id);
    event.set_body(EpochChange{Epoch{to_underlying(ledger.epoch) + 1}, ledger.owner});
  } else if (event.type == EventType::kAccountCreated || event.type == EventType::kDeposit ||
             event.type == EventType::kWithdrawal) {
    event.set_body(Transfer{request_id, event.get_body<Transfer>().amount});
  }
  return kOk;
}

bool is_valid_instrument(const Instrument& instrument, std::size_t engine_count) {
  return !trim_text(instrument.symbol).empty() &&
         to_underlying(instrument.engine_id) < engine_count && instrument.tick_size > Price{} &&
         instrument.lower_band > Price{} && instrument.lower_band <= instrument.upper_band &&
         instrument.upper_band <= kMaxPrice;
}

Instrument merge_instrument(Instrument existing, const Instrument& requested,
                            InstrumentChange change) {
  if (change == InstrumentChange::kSetHalted) {
    existing.is_halted = requested.is_halted;
  } else {
    existing.lower_band = requested.lower_band;
    existing.upper_band = requested.upper_band;
    existing.highest_upper_band = std::max(existing.highest_upper_band, requested.upper_band);
  }
  return existing;
}

RequestStatus complete_instrument(StreamEvent& event, InstrumentChange change,
                                  const ExchangeState& state, std::size_t engine_count) {
  auto instrument = event.get_body<Instrument>();
  const Instrument* existing = state.find_instrument(instrument.symbol);
  if ((existing == nullptr) != (change == InstrumentChange::kAdd)) {
    return existing == nullptr ? kUnknownInstrument : kInstrumentExists;
  }
  if (existing == nullptr) {
    instrument.id = static_cast<InstrumentId>(state.get_instruments().size());
    instrument.highest_upper_band = instrument.upper_band;
  } else {
    instrument = merge_instrument(*existing, instrument, change);
  }
  if (instrument.id == kNoInstrument) {
    return kCapacityExceeded;
  }
  event.set_body(instrument);
  return is_valid_instrument(instrument, engine_count) ? kOk : kInvalidArgument;
}

RequestStatus complete_binding(StreamEvent& event, const ExchangeState& state) {
  auto binding = event.get_body<AccountBinding>();
  const std::vector<AccountId>* account_ids = state.find_login_accounts(binding.username);
  if (account_ids == nullptr) {
    return kUnknownLogin;
  }
  if (state.find_ledger(binding.account_id) == nullptr) {
    return kUnknownAccount;
  }
  if (std::ranges::count(*account_ids, binding.account_id) != 0) {
    return kAccountExists;
  }
  binding.user_ref_index = static_cast<std::uint16_t>(account_ids->size());
  event.set_body(binding);
  return account_ids->size() < kMaxAccountsPerLogin ? kOk : kCapacityExceeded;
}

RequestStatus complete_market_change(StreamEvent& event, MarketState market) {
  const MarketPhase phase = event.get_body<MarketState>().phase;
  if (phase == MarketPhase::kClosing && market.phase == MarketPhase::kOpen) {
    event.set_body(MarketState{market.day_number, phase});
    return kOk;
  }
  if (phase == MarketPhase::kOpen && market.phase == MarketPhase::kClosed) {
    event.set_body(MarketState{market.day_number + 1, phase});
    return kOk;
  }
  return kWrongMarketPhase;
}

RequestStatus complete_event(StreamEvent& event, const AdminRequest& request,
                             const ExchangeState& state, std::size_t engine_count) {
  if (event.account_id != kNoAccount) {
    return complete_account_event(event, request.request_id, state);
  }
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return complete_instrument(event, request.instrument_change, state, engine_count);
    case EventType::kCredentialChanged:
      return trim_text(event.get_body<Credential>().username).empty() ? kInvalidArgument : kOk;
    case EventType::kAccountBound:
      return complete_binding(event, state);
    case EventType::kMarketChanged:
      return complete_market_change(event, state.get_market());
    default:
      return kInvalidArgument;
  }
}

}  // namespace

tl::expected<StreamEvent, RequestStatus> validate_admin_request(const AdminRequest& request,
                                                                const ExchangeState& state,
                                                                std::size_t engine_count) {
  StreamEvent event{.account_id = request.event.account_id,
                    .type = request.event.type,
                    .body = request.event.body};
  const RequestStatus status = complete_event(event, request, state, engine_count);
  if (status != kOk) {
    return tl::unexpected{status};
  }
  return event;
}

}  // namespace kestrel
