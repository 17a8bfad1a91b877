#include "simulation/control_checker.h"

#include <algorithm>
#include <span>

#include "simulation/ground_truth.h"
#include "wire/event_definitions.h"

namespace kestrel::simulation {
namespace {

bool permits_order(const TrueLedger& ledger, const TrueOrder& order) {
  const auto is_within = [](std::int64_t value, std::int64_t limit) {
    return limit == 0 || value <= limit;
  };
  return !ledger.is_killed && !ledger.is_firm_blocked &&
         !ledger.restricted_instruments.contains(order.instrument_id) &&
         is_within(order.accepted_quantity, ledger.limits.max_order_quantity) &&
         is_within(order.accepted_quantity * order.price, ledger.limits.max_order_notional.units);
}

void raise_sequence(Sequence& sequence, Sequence minimum) {
  sequence = std::max(sequence, minimum);
}

}  // namespace

void ControlChecker::on_confirmation(const StreamEvent& event, Sequence sequence) {
  using enum EventType;
  if (event.type == kLimitsChanged || event.type == kSymbolRestricted ||
      event.type == kAccountKilled) {
    raise_sequence(confirmed_account_sequences_[event.account_id], sequence);
  } else if (is_firm_action(event, FirmAction::kKill) ||
             is_firm_action(event, FirmAction::kSuspend)) {
    for (const auto& [account_id, account] : truth_.accounts) {
      if (truth_.firms.at(to_underlying(account.get_ledger().firm_id)).name ==
          event.get_body<FirmChange>().firm.name) {
        raise_sequence(confirmed_account_sequences_[account_id], sequence);
      }
    }
  } else if (event.type == kCredentialChanged) {
    raise_sequence(confirmed_login_sequences_[event.get_body<Credential>().username], sequence);
  }
}

void ControlChecker::check_acceptance(const TrueOrder& order) const {
  // A change that the ground truth does not have yet may permit the order.
  if (truth_.committed_sequence <= truth_.get_last_sequence()) {
    check_limits(order);
    check_logins(order);
  }
}

bool ControlChecker::is_confirmed_disabled(const Username& username) const {
  const auto confirmed = confirmed_login_sequences_.find(username);
  return !truth_.credentials.at(username).is_enabled &&
         confirmed != confirmed_login_sequences_.end() &&
         confirmed->second >= credential_sequences_.at(username);
}

void ControlChecker::check_limits(const TrueOrder& order) const {
  const auto confirmed = confirmed_account_sequences_.find(order.account_id);
  if (confirmed == confirmed_account_sequences_.end()) {
    return;
  }
  const TrueAccount& account = truth_.accounts.at(order.account_id);
  const std::span ledgers{&account.find_ledger_at(confirmed->second), &account.get_ledger() + 1};
  ++truth_.environment.coverage["sim_acceptances_after_control"];
  truth_.environment.checks.require(
      std::ranges::any_of(ledgers,
                          [&](const TrueLedger& ledger) { return permits_order(ledger, order); }),
      Check::kAccountLimit, "order {} of account {} was accepted although control {} was confirmed",
      order.order_id, order.account_id, confirmed->second);
}

void ControlChecker::check_logins(const TrueOrder& order) const {
  if (confirmed_login_sequences_.empty()) {
    return;
  }
  const auto may_trade_account = [&](const auto& login) {
    return std::ranges::count(login.second, order.account_id) != 0 &&
           !is_confirmed_disabled(login.first);
  };
  truth_.environment.checks.require(
      std::ranges::any_of(truth_.login_accounts, may_trade_account), Check::kAccountLimit,
      "order {} of account {} was accepted although all its logins are disabled", order.order_id,
      order.account_id);
}

}  // namespace kestrel::simulation
