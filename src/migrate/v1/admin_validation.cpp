#include "migrate/v1/admin_validation.h"

#include <algorithm>

namespace kestrel::v1 {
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
  const auto ledger = state.find_ledger(event.account_id);
  if (!ledger) {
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

AccountLimits merge_limits(AccountLimits limits, const AccountLimits& current, KeptFields kept) {
  const auto keep_field = [&](std::uint8_t field, auto member) {
    limits.*member = (kept.mask & field) != 0 ? current.*member : limits.*member;
  };
  keep_field(KeptFields::kMaxOrderNotional, &AccountLimits::max_order_notional);
  keep_field(KeptFields::kMaxOrderQuantity, &AccountLimits::max_order_quantity);
  keep_field(KeptFields::kMaxOpenOrders, &AccountLimits::max_open_orders);
  keep_field(KeptFields::kMaxMessagesPerSecond, &AccountLimits::max_messages_per_second);
  keep_field(KeptFields::kSelfTradePrevention, &AccountLimits::self_trade_prevention);
  return limits;
}

RequestStatus complete_account_event(StreamEvent& event, const AdminRequest& request,
                                     const ExchangeState& state) {
  if (const RequestStatus status = check_account_event(event, state); status != kOk) {
    return status;
  }
  if (event.type == EventType::kLimitsChanged) {
    event.set_body(merge_limits(event.get_body<AccountLimits>(),
                                state.find_ledger(event.account_id)->limits, request.kept_fields));
  } else if (event.type == EventType::kAccountKilled) {
    const AccountLedger ledger = *state.find_ledger(event.account_id);
    event.set_body(EpochChange{Epoch{to_underlying(ledger.epoch) + 1}, ledger.owner});
  } else if (event.type == EventType::kAccountCreated || event.type == EventType::kDeposit ||
             event.type == EventType::kWithdrawal) {
    event.set_body(Transfer{request.request_id, event.get_body<Transfer>().amount});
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

RequestStatus complete_credential(StreamEvent& event, const AdminRequest& request,
                                  const ExchangeState& state) {
  auto credential = event.get_body<Credential>();
  if (trim_text(credential.username).empty()) {
    return kInvalidArgument;
  }
  const Login* login = state.find_login(credential.username);
  if (login == nullptr) {
    return request.kept_fields.mask == 0 ? kOk : kUnknownLogin;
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

RequestStatus complete_binding(StreamEvent& event, const ExchangeState& state) {
  auto binding = event.get_body<AccountBinding>();
  const Login* login = state.find_login(binding.username);
  if (login == nullptr) {
    return kUnknownLogin;
  }
  if (!state.find_ledger(binding.account_id)) {
    return kUnknownAccount;
  }
  if (std::ranges::count(login->account_ids, binding.account_id) != 0) {
    return kAccountAlreadyBound;
  }
  binding.user_ref_index = static_cast<std::uint16_t>(login->account_ids.size());
  event.set_body(binding);
  return login->account_ids.size() < kMaxAccountsPerLogin ? kOk : kCapacityExceeded;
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
    return complete_account_event(event, request, state);
  }
  switch (event.type) {
    case EventType::kInstrumentChanged:
      return complete_instrument(event, request.instrument_change, state, engine_count);
    case EventType::kCredentialChanged:
      return complete_credential(event, request, state);
    case EventType::kAccountBound:
      return complete_binding(event, state);
    case EventType::kMarketChanged:
      return complete_market_change(event, state.get_market());
    default:
      return kInvalidArgument;
  }
}

// Publishing one of these events is all that its request does to the state.
bool is_batchable(EventType type) {
  return type == EventType::kAccountCreated || type == EventType::kLimitsChanged ||
         type == EventType::kInstrumentChanged || type == EventType::kCredentialChanged ||
         type == EventType::kAccountBound;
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

std::optional<BatchRefusal> validate_admin_batch(std::span<const AdminRequest> batch,
                                                 const ExchangeState& state,
                                                 std::size_t engine_count) {
  ExchangeState copy = state.copy_for_dry_run(batch);
  for (std::uint32_t index = 0; index < batch.size(); ++index) {
    if (!is_batchable(batch[index].event.type) || index == kMaxAdminBatchSize) {
      return BatchRefusal{kInvalidArgument, index};
    }
    const auto event = validate_admin_request(batch[index], copy, engine_count);
    if (!event) {
      return BatchRefusal{event.error(), index};
    }
    copy.publish_event(*event);
  }
  return std::nullopt;
}

}  // namespace kestrel::v1
