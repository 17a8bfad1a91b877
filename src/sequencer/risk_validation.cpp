#include "sequencer/risk_validation.h"

#include <algorithm>

#include "sequencer/retained_credits.h"

namespace kestrel {
namespace {

using enum RequestStatus;

bool is_valid_amount(Money amount) { return amount >= Money{} && amount <= kMaxBalance; }

Money compute_credit(const AccountLedger& ledger, const ExchangeState& state) {
  return state.get_risk_settings().compute_credit(ledger.account_id, ledger.balance);
}

/// Returns by how much the account's credit rises if it has to cover `amount`.
Money compute_increase(const AccountLedger& ledger, Money amount, const ExchangeState& state) {
  return std::max(amount - compute_credit(ledger, state), Money{});
}

/// A firm can be above a lowered limit, so only an increase is refused.
RequestStatus check_firm_limit(FirmId firm_id, CreditSum increase, const ExchangeState& state) {
  if (firm_id == kDefaultFirm || increase <= 0) {
    return kOk;
  }
  const RiskSettings& settings = state.get_risk_settings();
  const Money limit = settings.get_firm(firm_id).limit;
  if (limit == Money{}) {
    return kOk;
  }
  const LedgerStore& ledgers = state.get_ledgers();
  CreditSum credit = increase;
  for (const AccountIndex index : ledgers.list_firm_accounts(firm_id)) {
    credit +=
        settings.compute_credit(ledgers.get_account_id(index), ledgers.get_balance(index)).units;
  }
  return credit > limit.units ? kFirmLimitExceeded : kOk;
}

RequestStatus check_new_balance(const AccountLedger& ledger, Money balance,
                                const ExchangeState& state) {
  return check_firm_limit(ledger.firm_id, compute_increase(ledger, balance, state).units, state);
}

RequestStatus complete_opening(StreamEvent& event, const ExchangeState& state) {
  const auto [transfer, firm_name] = event.get_body<AccountOpeningRequest>();
  if (firm_name == FirmName{}) {
    return kOk;
  }
  const Firm* const firm = state.get_risk_settings().find_firm(firm_name);
  if (firm == nullptr) {
    return kUnknownFirm;
  }
  event.set_body(AccountOpening{transfer, firm->id});
  return check_firm_limit(firm->id, transfer.amount.units, state);
}

RequestStatus complete_new_firm(Firm& firm, const RiskSettings& settings) {
  if (trim_text(firm.name).empty()) {
    return kInvalidArgument;
  }
  if (settings.get_firms().size() >= UINT16_MAX) {  // A genesis has a 16-bit count.
    return kCapacityExceeded;
  }
  firm = {.name = firm.name,
          .limit = firm.limit,
          .id = static_cast<FirmId>(settings.get_firms().size()),
          .warning_percent = firm.warning_percent};
  return kOk;
}

RequestStatus apply_firm_action(Firm& firm, const FirmChange& request) {
  switch (request.action) {
    case FirmAction::kCreate:
      return kFirmExists;
    case FirmAction::kSetLimit:
      firm.limit = request.firm.limit;
      return firm.id == kDefaultFirm && firm.limit != Money{} ? kDefaultFirmLimit : kOk;
    case FirmAction::kSetWarning:
      firm.warning_percent = request.firm.warning_percent;
      return kOk;
    case FirmAction::kSuspend:
      firm.is_suspended = true;
      return kOk;
    case FirmAction::kKill:
      firm.is_kill_pending = firm.is_kill_pending || !firm.is_killed;
      firm.is_killed = true;
      return kOk;
    case FirmAction::kReinstate:
      firm.is_killed = firm.is_suspended = firm.is_blocked_by_venue = false;
      return kOk;
    case FirmAction::kConfirmKill:
      break;
  }
  return kInvalidArgument;
}

}  // namespace

RequestStatus complete_transfer(StreamEvent& event, const AdminRequest& request,
                                const AccountLedger& ledger, const ExchangeState& state) {
  const Money amount = event.get_body<Transfer>().amount;
  if (!is_valid_amount(amount) || (amount == Money{} && event.type != EventType::kAccountCreated)) {
    return kInvalidArgument;
  }
  event.set_body(Transfer{request.request_id, amount, request.request_id_high});
  if (event.type == EventType::kWithdrawal) {
    return check_credit_move(event, state);
  }
  if (event.type == EventType::kAccountCreated) {
    return complete_opening(event, state);
  }
  const Money balance = ledger.balance + amount;
  return balance > kMaxBalance ? kBalanceTooLarge : check_new_balance(ledger, balance, state);
}

RequestStatus check_credit_move(const StreamEvent& event, const ExchangeState& state) {
  const auto move = event.get_body<CreditMove>();
  if (!move.has_recipient) {
    return kOk;
  }
  const AccountLedger donor = *state.find_ledger(event.account_id);
  const auto recipient = state.find_ledger(move.recipient_id);
  if (!recipient || recipient->account_id == donor.account_id) {
    return recipient ? kInvalidArgument : kUnknownAccount;
  }
  if (recipient->is_closed) {
    return kAccountClosed;
  }
  if (recipient->firm_id != donor.firm_id) {
    return kFirmMismatch;
  }
  const Money amount = move.transfer.amount;
  if (recipient->balance + amount > kMaxBalance) {
    return kBalanceTooLarge;
  }
  // A withdrawal commits only if the use fits the remaining balance, so it ends a retained credit.
  const Money kept_credit =
      std::max(donor.balance - amount, state.get_risk_settings()
                                           .find_next_balance(donor.account_id)
                                           .value_or(donor.balance - amount));
  const Money increase = compute_increase(*recipient, recipient->balance + amount, state) -
                         (compute_credit(donor, state) - kept_credit);
  return check_firm_limit(donor.firm_id, increase.units, state);
}

RequestStatus complete_balance_change(StreamEvent& event, const AccountLedger& ledger,
                                      const ExchangeState& state) {
  const Money balance = event.get_body<BalanceChange>().balance;
  if (!is_valid_amount(balance)) {
    return kInvalidArgument;
  }
  event.set_body(BalanceChange{balance, balance - ledger.balance});
  return check_new_balance(ledger, balance, state);
}

RequestStatus check_mode_change(ExposureMode mode, const AccountLedger& ledger,
                                const ExchangeState& state) {
  if (mode == ExposureMode::kNet) {
    return state.supports_net_mode() ? kOk : kGenerationTooOld;
  }
  if (mode != ExposureMode::kGross) {
    return kInvalidArgument;
  }
  const Money increase = compute_increase(ledger, compute_max_use(ledger, mode, state), state);
  return check_firm_limit(ledger.firm_id, increase.units, state);
}

RequestStatus complete_next_balance(StreamEvent& event, const ExchangeState& state) {
  const auto next = event.get_body<AccountAmount>();
  const auto ledger = state.find_ledger(next.account_id);
  if (!ledger) {
    return kUnknownAccount;
  }
  if (ledger->is_closed) {
    return kAccountClosed;
  }
  if (!is_valid_amount(next.amount)) {
    return kInvalidArgument;
  }
  return next.has_amount ? check_new_balance(*ledger, next.amount, state) : kOk;
}

RequestStatus complete_position_limit(StreamEvent& event, const ExchangeState& state) {
  auto limit = event.get_body<PositionLimit>();
  const auto ledger = state.find_ledger(limit.account_id);
  if (!ledger) {
    return kUnknownAccount;
  }
  if (ledger->is_closed && state.get_rule_version() >= RuleVersion::kRelease041) {
    return kAccountClosed;
  }
  const Instrument* const instrument = state.get_reference_data().find_instrument(limit.symbol);
  if (instrument == nullptr && limit.symbol != Symbol{}) {
    return kUnknownInstrument;
  }
  limit.instrument_id = instrument == nullptr ? kNoInstrument : instrument->id;
  event.set_body(limit);
  return kOk;
}

RequestStatus complete_instrument_limits(StreamEvent& event, KeptFields kept_fields,
                                         const ExchangeState& state) {
  auto limits = event.get_body<InstrumentLimits>();
  const Instrument* const instrument = state.get_reference_data().find_instrument(limits.symbol);
  if (instrument == nullptr) {
    return kUnknownInstrument;
  }
  limits.instrument_id = instrument->id;
  const InstrumentLimits current = state.get_risk_settings().get_instrument_limits(instrument->id);
  if ((kept_fields.mask & KeptFields::kMaxOrderQuantity) != 0) {
    limits.max_order_quantity = current.max_order_quantity;
  }
  if ((kept_fields.mask & KeptFields::kMaxOrderNotional) != 0) {
    limits.max_order_notional = current.max_order_notional;
  }
  event.set_body(limits);
  return is_valid_amount(limits.max_order_notional) ? kOk : kInvalidArgument;
}

RequestStatus complete_firm_change(StreamEvent& event, const ExchangeState& state) {
  const auto request = event.get_body<FirmChange>();
  if (!is_valid_amount(request.firm.limit) || request.firm.warning_percent > 100) {
    return kInvalidArgument;
  }
  const Firm* const existing = state.get_risk_settings().find_firm(request.firm.name);
  if (existing == nullptr && request.action != FirmAction::kCreate) {
    return kUnknownFirm;
  }
  Firm firm = existing == nullptr ? request.firm : *existing;
  const RequestStatus status = existing == nullptr
                                   ? complete_new_firm(firm, state.get_risk_settings())
                                   : apply_firm_action(firm, request);
  event.set_body(FirmChange{firm, request.action});
  return status;
}

RequestStatus complete_firm_assignment(StreamEvent& event, const AccountLedger& ledger,
                                       const ExchangeState& state) {
  const RiskSettings& settings = state.get_risk_settings();
  const Firm* const firm = settings.find_firm(event.get_body<FirmAssignment>().firm_name);
  if (firm == nullptr) {
    return kUnknownFirm;
  }
  event.set_body(FirmAssignment{firm->name, firm->id});
  if (firm->id == ledger.firm_id) {
    return kOk;
  }
  if (firm->is_blocked() || settings.get_firm(ledger.firm_id).is_blocked()) {
    return kFirmBlocked;
  }
  CreditSum credit = compute_credit(ledger, state).units;
  for (const AccountId account_id : list_linked_accounts(ledger.account_id, state)) {
    credit += compute_credit(*state.find_ledger(account_id), state).units;
  }
  return check_firm_limit(firm->id, credit, state);
}

std::vector<AccountId> list_linked_accounts(AccountId account_id, const ExchangeState& state) {
  return state.get_account_links().list_linked_accounts(account_id, state.get_reference_data());
}

}  // namespace kestrel
