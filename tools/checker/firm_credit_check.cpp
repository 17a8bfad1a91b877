#include "checker/firm_credit_check.h"

#include "core/decimal.h"

namespace kestrel::history {

FirmCreditCheck::FirmCreditCheck(const CheckerConfig& config) {
  for (const AccountConfig& account : config.accounts) {
    accounts_[account.id].balance = account.balance.units;
    firms_[kDefaultFirm].credit += account.balance.units;
  }
  for (const StreamEvent& event : config.genesis_events) {
    apply_event(event);
  }
}

void FirmCreditCheck::on_event(const StreamEvent& event, CheckResult& result) {
  Change change = apply_event(event);
  // A retention precedes a change of mode, and its end the two transfers of a credit move.
  const bool is_move =
      event.type == EventType::kWithdrawal && event.get_body<CreditMove>().has_recipient;
  if (previous_change_.sequence + 1 == event.sequence &&
      previous_change_.account_id == change.account_id &&
      (event.type == EventType::kExposureModeSet || previous_change_.increase < 0)) {
    change.increase += previous_change_.increase;
  }
  if (is_move) {
    previous_change_ = {event.sequence, event.get_body<CreditMove>().recipient_id, change.increase};
  } else if (event.type == EventType::kCreditRetained) {
    previous_change_ = change;  // That of a break may exceed the limit.
  } else if (change.increase > 0) {
    const FirmId firm_id = accounts_[change.account_id].firm_id;
    if (const FirmTotal& firm = firms_[firm_id];
        firm.limit != Money{} && firm.credit > firm.limit.units) {
      result.add_violation(Promise::kExposure, change.account_id, {},
                           "sequence {} raises the credit of firm {} above its limit {}",
                           event.sequence, firm_id, format_money(firm.limit));
    }
  }
}

FirmCreditCheck::Change FirmCreditCheck::apply_event(const StreamEvent& event) {
  if (event.type == EventType::kFirmChanged) {
    const Firm firm = event.get_body<FirmChange>().firm;
    firms_[firm.id].limit = firm.limit;
  }
  const bool is_amount =
      event.type == EventType::kNextBalanceSet || event.type == EventType::kCreditRetained;
  const AccountId account_id =
      is_amount ? event.get_body<AccountAmount>().account_id : event.account_id;
  if (account_id == kNoAccount) {
    return {};
  }
  Account& account = accounts_[account_id];
  const Account previous = account;
  if (is_amount) {
    const auto amount = event.get_body<AccountAmount>();
    (event.type == EventType::kNextBalanceSet ? account.next_balance : account.retained_credit) =
        amount.has_amount ? amount.amount : Money{};
  } else if (event.type == EventType::kAccountCreated) {
    const auto opening = event.get_body<AccountOpening>();
    account = {opening.firm_id, opening.transfer.amount.units};
  } else if (event.type == EventType::kDeposit) {
    account.balance += event.get_body<Transfer>().amount.units;
  } else if (event.type == EventType::kWithdrawal) {
    account.balance -= event.get_body<Transfer>().amount.units;
  } else if (event.type == EventType::kBalanceSet) {
    account.balance = event.get_body<BalanceChange>().balance.units;
  } else if (event.type == EventType::kFirmAssigned) {
    account.firm_id = event.get_body<FirmAssignment>().firm_id;
  }
  firms_[previous.firm_id].credit -= previous.get_credit();
  firms_[account.firm_id].credit += account.get_credit();
  return {event.sequence, account_id,
          account.get_credit() - (account.firm_id == previous.firm_id ? previous.get_credit() : 0)};
}

}  // namespace kestrel::history
