#include "sequencer/admin_validation.h"

#include <algorithm>

#include "sequencer/engine_sets.h"
#include "sequencer/operator_validation.h"
#include "sequencer/risk_validation.h"
#include "sequencer/trading_validation.h"
#include "wire/event_definitions.h"

namespace kestrel {
namespace {

using enum RequestStatus;

RequestStatus check_limits(const AccountLimits& limits) {
  const bool is_valid = limits.max_order_notional >= Money{} &&
                        limits.self_trade_prevention <= SelfTradePrevention::kCancelOldest;
  return is_valid ? kOk : kInvalidArgument;
}

RequestStatus check_instrument_id(InstrumentId instrument_id, const ExchangeState& state) {
  return to_underlying(instrument_id) < state.get_reference_data().get_instruments().size()
             ? kOk
             : kUnknownInstrument;
}

RequestStatus check_restriction(SymbolRestriction restriction, const AccountLedger& ledger,
                                const ExchangeState& state) {
  if (restriction.is_restricted && !ledger.is_restricted(restriction.instrument_id) &&
      ledger.restricted_count == kMaxRestrictedInstruments) {
    return kCapacityExceeded;
  }
  return check_instrument_id(restriction.instrument_id, state);
}

AccountLimits merge_limits(AccountLimits limits, const AccountLimits& current, KeptFields kept) {
  const auto keep_field = [&](std::uint8_t field, auto member) {
    limits.*member = (kept.mask & field) != 0 ? current.*member : limits.*member;
  };
  keep_field(KeptFields::kMaxOrderNotional, &AccountLimits::max_order_notional);
  keep_field(KeptFields::kMaxOrderQuantity, &AccountLimits::max_order_quantity);
  keep_field(KeptFields::kMaxOpenOrders, &AccountLimits::max_open_orders);
  keep_field(KeptFields::kMaxMessagesPerSecond, &AccountLimits::max_messages_per_second);
  keep_field(KeptFields::kSelfTradePrevention, &AccountLimits::self_trade_prevention);
  limits.exposure_mode = current.exposure_mode;
  limits.padding = {};
  return limits;
}

RequestStatus complete_account_event(StreamEvent& event, const AdminRequest& request,
                                     const ExchangeState& state) {
  const auto ledger = state.find_ledger(event.account_id);
  if (!ledger) {
    return event.type == EventType::kAccountCreated ? complete_transfer(event, request, {}, state)
                                                    : kUnknownAccount;
  }
  if (ledger->is_closed && event.type != EventType::kAccountKilled) {
    return kAccountClosed;
  }
  switch (event.type) {
    case EventType::kAccountClosed:
      return ledger->is_kill_confirmed() ? kOk : kAccountNotKilled;
    case EventType::kAccountCreated:
      return kAccountExists;
    case EventType::kDeposit:
    case EventType::kWithdrawal:
      return complete_transfer(event, request, *ledger, state);
    case EventType::kBalanceSet:
      return complete_balance_change(event, *ledger, state);
    case EventType::kExposureModeSet:
      return check_mode_change(event.get_body<ExposureMode>(), *ledger, state);
    case EventType::kFirmAssigned:
      return complete_firm_assignment(event, *ledger, state);
    case EventType::kLimitsChanged: {
      const auto limits = event.get_body<AccountLimits>();
      event.set_body(merge_limits(limits, ledger->limits, request.kept_fields));
      return check_limits(limits);
    }
    case EventType::kSymbolRestricted:
      return check_restriction(event.get_body<SymbolRestriction>(), *ledger, state);
    case EventType::kMassCancelOrdered: {
      const InstrumentId instrument_id = event.get_body<MassCancelOrder>().instrument_id;
      return instrument_id == kNoInstrument ? kOk : check_instrument_id(instrument_id, state);
    }
    case EventType::kAccountKilled:
      event.set_body(
          EpochChange{Epoch{to_underlying(ledger->epoch) + 1}, ledger->owner, !ledger->is_killed});
      return kOk;
    case EventType::kAccountReinstated:
      return kOk;
    case EventType::kBreakOrdered:
    case EventType::kTradeBroken:
    case EventType::kTradeReport:
    case EventType::kEpochGranted:
    case EventType::kFilledReset:
    case EventType::kKillConfirmed:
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
    case EventType::kCreditRetained:
    case EventType::kOperatorChanged:
    case EventType::kEngineSetChanged:
      break;
  }
  return kInvalidArgument;
}

bool is_valid_instrument(const Instrument& instrument, std::size_t engine_count) {
  return !trim_text(instrument.symbol).empty() &&
         to_underlying(instrument.engine_id) < engine_count && instrument.tick_size > Price{} &&
         instrument.lower_band > Price{} && instrument.lower_band <= instrument.upper_band &&
         instrument.upper_band <= kMaxPrice;
}

/// Returns whether the band contains a multiple of the tick.
bool has_valid_price(const Instrument& instrument) {
  const std::uint32_t tick = to_underlying(instrument.tick_size);
  return tick != 0 &&
         to_underlying(instrument.upper_band) / tick * tick >= to_underlying(instrument.lower_band);
}

Instrument merge_instrument(Instrument existing, const Instrument& requested,
                            InstrumentChange change) {
  if (change == InstrumentChange::kSetHalted) {
    existing.is_halted = requested.is_halted;
  } else if (change == InstrumentChange::kSetTickSize) {
    existing.tick_size = requested.tick_size;
  } else if (change == InstrumentChange::kDelist) {
    existing.lower_band = existing.upper_band = existing.highest_upper_band = Price{};
  } else if (change == InstrumentChange::kSetEngine) {
    existing.engine_id = requested.engine_id;
  } else {
    existing.lower_band = requested.lower_band;
    existing.upper_band = requested.upper_band;
    existing.highest_upper_band = std::max(existing.highest_upper_band, requested.upper_band);
  }
  return existing;
}

// While the market is closed, no order rests, and the open refuses each one that was checked
// earlier.
RequestStatus check_listing_change(const Instrument& instrument, const ExchangeState& state) {
  if (state.get_market().phase != MarketPhase::kClosed) {
    return kWrongMarketPhase;
  }
  return instrument.is_delisted() || has_valid_price(instrument) ? kOk : kInvalidArgument;
}

RequestStatus complete_instrument(StreamEvent& event, InstrumentChange change,
                                  const ExchangeState& state) {
  if (change > InstrumentChange::kSetEngine) {
    return kInvalidArgument;
  }
  auto instrument = event.get_body<Instrument>();
  const Instrument* existing = state.get_reference_data().find_instrument(instrument.symbol);
  if ((existing == nullptr) != (change == InstrumentChange::kAdd)) {
    return existing == nullptr ? kUnknownInstrument : kInstrumentExists;
  }
  if (existing == nullptr) {
    instrument.id = static_cast<InstrumentId>(state.get_reference_data().get_instruments().size());
    instrument.highest_upper_band = instrument.upper_band;
  } else {
    instrument = merge_instrument(*existing, instrument, change);
  }
  // Only then is the book empty, with each of its trades in the stream and no timer.
  if (change == InstrumentChange::kSetEngine &&
      (state.get_market().phase != MarketPhase::kClosed ||
       state.get_reference_data().get_trading_data().is_in_call(instrument.id))) {
    return kWrongMarketPhase;
  }
  if (instrument.id == kNoInstrument) {
    return kCapacityExceeded;
  }
  event.set_body(instrument);
  if (change == InstrumentChange::kSetTickSize || change == InstrumentChange::kDelist) {
    return check_listing_change(instrument, state);
  }
  // An instrument that has such a band from an earlier release can still be halted or moved.
  if ((change == InstrumentChange::kAdd || change == InstrumentChange::kSetBands) &&
      state.get_rule_version() >= RuleVersion::kRelease041 && !has_valid_price(instrument)) {
    return kInvalidArgument;
  }
  return is_valid_instrument(instrument, state.get_market().engine_count) ? kOk : kInvalidArgument;
}

RequestStatus complete_credential(StreamEvent& event, const AdminRequest& request,
                                  const ExchangeState& state) {
  auto credential = event.get_body<Credential>();
  if (trim_text(credential.username).empty()) {
    return kInvalidArgument;
  }
  const Login* login = state.get_reference_data().find_login(credential.username);
  if (login == nullptr) {
    return request.kept_fields.mask == 0 && request.removal == Removal::kNone ? kOk : kUnknownLogin;
  }
  if (login->is_deleted()) {
    return request.is_new_login ? kLoginDeleted : kUnknownLogin;
  }
  if (request.removal != Removal::kNone) {
    event.set_body(Credential{.username = credential.username, .is_enabled = false});
    return kOk;
  }
  const auto keep_field = [&](std::uint8_t field, auto member) {
    if ((request.kept_fields.mask & field) != 0) {
      credential.*member = login->credential.*member;
    }
  };
  keep_field(KeptFields::kIsEnabled, &Credential::is_enabled);
  keep_field(KeptFields::kCancelOnDisconnect, &Credential::cancel_on_disconnect);
  keep_field(KeptFields::kPasswordHash, &Credential::password_hash);
  event.set_body(credential);
  return request.is_new_login ? kLoginExists : kOk;
}

/// The login is disabled, so no session knows the old indexes.
RequestStatus check_unbinding(const Login& login, AccountId account_id, Removal removal) {
  if (std::ranges::count(login.account_ids, account_id) == 0) {
    return kAccountNotBound;
  }
  if (login.account_ids.size() == 1) {
    return kOnlyAccountOfLogin;
  }
  if (login.credential.is_enabled) {
    return kLoginEnabled;
  }
  return login.account_ids.back() == account_id || removal == Removal::kRemoveAndRenumber
             ? kOk
             : kIndexesWouldChange;
}

RequestStatus complete_binding(StreamEvent& event, Removal removal, const ExchangeState& state) {
  auto binding = event.get_body<AccountBinding>();
  const Login* login = state.get_reference_data().find_login(binding.username);
  if (login == nullptr || login->is_deleted()) {
    return kUnknownLogin;
  }
  const auto ledger = state.find_ledger(binding.account_id);
  if (!ledger) {
    return kUnknownAccount;
  }
  if (removal != Removal::kNone) {
    return check_unbinding(*login, binding.account_id, removal);
  }
  if (ledger->is_closed) {
    return kAccountClosed;
  }
  if (!login->account_ids.empty() &&
      state.find_ledger(login->account_ids.front())->firm_id != ledger->firm_id) {
    return kFirmMismatch;
  }
  if (std::ranges::count(login->account_ids, binding.account_id) != 0) {
    return kAccountAlreadyBound;
  }
  binding.user_ref_index = static_cast<std::uint16_t>(login->account_ids.size());
  event.set_body(binding);
  return login->account_ids.size() < kMaxAccountsPerLogin ? kOk : kCapacityExceeded;
}

bool is_unnamed_start(const AdminRequest& request) {
  return is_market_open(request.event) && !request.has_day_number && request.request_date != Date{};
}

RequestStatus complete_market_change(StreamEvent& event, const AdminRequest& request,
                                     const ExchangeState& state) {
  const MarketPhase phase = event.get_body<MarketState>().phase;
  MarketState market = state.get_market();
  if (phase == MarketPhase::kOpen && market.phase == MarketPhase::kClosed) {
    if (state.are_sequences_exhausted()) {
      return kSequencesExhausted;
    }
    ++market.day_number;
    market.engine_count = std::max(market.engine_count, request.engine_count);
  } else if (phase != MarketPhase::kClosing || market.phase != MarketPhase::kOpen) {
    return kWrongMarketPhase;
  }
  if (request.has_day_number && market.day_number != event.get_body<MarketState>().day_number) {
    return kWrongMarketPhase;
  }
  // An operator completes an interrupted roll by number, and the scheduler may then rerun it.
  if (is_unnamed_start(request) || (is_market_open(request.event) && request.has_day_number)) {
    market.unnamed_start_hour = request.request_hour;
  }
  market.phase = phase;
  event.set_body(market);
  return market.engine_count <= kMaxEngineCount ? kOk : kInvalidArgument;
}

RequestStatus complete_event(StreamEvent& event, const AdminRequest& request,
                             const ExchangeState& state) {
  if (event.account_id != kNoAccount) {
    return complete_account_event(event, request, state);
  }
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return complete_instrument(event, request.instrument_change, state);
    case EventType::kCredentialChanged:
      return complete_credential(event, request, state);
    case EventType::kAccountBound:
      return complete_binding(event, request.removal, state);
    case EventType::kMarketChanged:
      return complete_market_change(event, request, state);
    case EventType::kPositionLimitSet:
      return complete_position_limit(event, state);
    case EventType::kInstrumentLimitsSet:
      return complete_instrument_limits(event, request.kept_fields, state);
    case EventType::kNextBalanceSet:
      return complete_next_balance(event, state);
    case EventType::kFirmChanged:
      return complete_firm_change(event, state);
    case EventType::kTradingAction:
      return complete_trading_action(event, state);
    case EventType::kTradingRulesChanged:
      return complete_rules_change(event, state);
    case EventType::kOperatorChanged:
      return complete_operator_change(event, request, state);
    case EventType::kEngineSetChanged:
      return complete_engine_set(event, state);
    case EventType::kBreakOrdered:
      return check_break_order(event.get_body<BreakOrder>(), state);
    case EventType::kInstrumentStatus:
    case EventType::kLastPriceSet:
    case EventType::kAccountMoved:
    case EventType::kMoveApplied:
    case EventType::kCreditRetained:
    case EventType::kBalanceSet:
    case EventType::kExposureModeSet:
    case EventType::kFirmAssigned:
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
      break;
  }
  return kInvalidArgument;
}

}  // namespace

tl::expected<StreamEvent, RequestStatus> validate_admin_request(const AdminRequest& request,
                                                                const ExchangeState& state,
                                                                FirmId repeated_firm_id) {
  const Operator* const requester = find_requester(request, state);
  if (requester == nullptr) {
    return tl::unexpected{kOperatorRevoked};
  }
  if (request.reserved != decltype(request.reserved){} ||
      request.removal > Removal::kRemoveAndRenumber) {
    return tl::unexpected{kInvalidArgument};
  }
  StreamEvent event = request.event;
  RequestStatus status = check_firm_scope(*requester, request, state);
  status = status == kOk ? complete_event(event, request, state) : status;
  if (status != kOk) {
    return tl::unexpected{status};
  }
  const Operator firm_operator{.firm_id = repeated_firm_id};
  const bool is_firms_request =
      to_underlying(repeated_firm_id) < state.get_risk_settings().get_firms().size() &&
      check_firm_scope(firm_operator, request, state) == kOk;
  record_blocking_party(event, is_firms_request ? firm_operator : *requester, state);
  return event;
}

bool is_repeated_start(const AdminRequest& request, const MarketState& market) {
  return is_unnamed_start(request) && market.unnamed_start_hour != CyclicHour{} &&
         get_hour_distance(market.unnamed_start_hour, request.request_hour) <=
             kDayStartRepeatWindow;
}

}  // namespace kestrel
