#include "sequencer/operator_validation.h"

#include "wire/event_definitions.h"

namespace kestrel {
namespace {

using enum RequestStatus;

constexpr Operator kAdminTokenHolder;

/// Checks the subjects of a request of one firm's operator.
struct FirmScope {
  [[nodiscard]] RequestStatus check_account(AccountId account_id) const {
    const auto ledger = state.find_ledger(account_id);
    return ledger && ledger->firm_id == firm_id ? kOk : kUnknownAccount;
  }

  [[nodiscard]] RequestStatus check_login(const Username& username) const {
    const Login* const login = state.get_reference_data().find_login(username);
    return login != nullptr && !login->account_ids.empty() &&
                   check_account(login->account_ids.front()) == kOk
               ? kOk
               : kUnknownLogin;
  }

  [[nodiscard]] RequestStatus check_account_event(const StreamEvent& event) const {
    if (event.type == EventType::kAccountCreated || event.type == EventType::kFirmAssigned ||
        event.type == EventType::kAccountClosed) {
      return kVenueOnly;
    }
    if (check_account(event.account_id) != kOk) {
      return kUnknownAccount;
    }
    if (const auto move = event.get_body<CreditMove>();
        event.type == EventType::kWithdrawal && move.has_recipient) {
      return check_account(move.recipient_id);
    }
    const AccountLedger ledger = *state.find_ledger(event.account_id);
    return event.type == EventType::kAccountReinstated && ledger.is_killed &&
                   !ledger.is_killed_by_firm
               ? kBlockedByVenue
               : kOk;
  }

  [[nodiscard]] RequestStatus check_firm_change(const FirmChange& change) const {
    const Firm& firm = state.get_risk_settings().get_firm(firm_id);
    if (change.firm.name != firm.name) {
      return kUnknownFirm;
    }
    if (change.action == FirmAction::kSetLimit && firm.limit != Money{} &&
        (change.firm.limit == Money{} || change.firm.limit > firm.limit)) {
      return kFirmLimitRaised;
    }
    return change.action == FirmAction::kReinstate && firm.is_blocked_by_venue ? kBlockedByVenue
                                                                               : kOk;
  }

  [[nodiscard]] RequestStatus check_operator_change(const Operator& change) const {
    if (!change.is_revoked) {
      return kVenueOnly;
    }
    const Operator* const existing =
        state.get_reference_data().get_operator_table().find_operator(change.name);
    return existing != nullptr && existing->firm_id == firm_id ? kOk : kUnknownOperator;
  }

  /// Refuses each type that it does not list.
  [[nodiscard]] RequestStatus check_reference_event(const StreamEvent& event) const {
    if (event.type == EventType::kCredentialChanged) {
      return check_login(event.get_body<Credential>().username);
    }
    if (event.type == EventType::kAccountBound) {
      const auto binding = event.get_body<AccountBinding>();
      return check_login(binding.username) == kOk ? check_account(binding.account_id)
                                                  : kUnknownLogin;
    }
    if (event.type == EventType::kPositionLimitSet) {
      return check_account(event.get_body<PositionLimit>().account_id);
    }
    if (event.type == EventType::kNextBalanceSet) {
      return check_account(event.get_body<AccountAmount>().account_id);
    }
    if (event.type == EventType::kFirmChanged) {
      return check_firm_change(event.get_body<FirmChange>());
    }
    return event.type == EventType::kOperatorChanged
               ? check_operator_change(event.get_body<Operator>())
               : kVenueOnly;
  }

  FirmId firm_id;
  const ExchangeState& state;
};

}  // namespace

const Operator* find_requester(const AdminRequest& request, const ExchangeState& state) {
  return request.operator_id == OperatorId{}
             ? &kAdminTokenHolder
             : state.get_reference_data().get_operator_table().find_active_operator(
                   request.operator_id);
}

RequestStatus check_firm_scope(const Operator& requester, const AdminRequest& request,
                               const ExchangeState& state) {
  if (!requester.has_firm()) {
    return kOk;
  }
  const FirmScope scope{requester.firm_id, state};
  return get_event_traits(request.event.type).scope == EventScope::kAccount
             ? scope.check_account_event(request.event)
             : scope.check_reference_event(request.event);
}

void record_blocking_party(StreamEvent& event, const Operator& requester,
                           const ExchangeState& state) {
  if (event.type == EventType::kAccountKilled) {
    const AccountLedger ledger = *state.find_ledger(event.account_id);
    auto change = event.get_body<EpochChange>();
    change.is_killed_by_firm =
        requester.has_firm() && (!ledger.is_killed || ledger.is_killed_by_firm);
    event.set_body(change);
  } else if (!requester.has_firm() && (is_firm_action(event, FirmAction::kKill) ||
                                       is_firm_action(event, FirmAction::kSuspend))) {
    auto change = event.get_body<FirmChange>();
    change.firm.is_blocked_by_venue = true;
    event.set_body(change);
  }
}

RequestStatus complete_operator_change(StreamEvent& event, const AdminRequest& request,
                                       const ExchangeState& state) {
  const auto requested = event.get_body<Operator>();
  const OperatorTable& table = state.get_reference_data().get_operator_table();
  const Operator* const existing = table.find_operator(requested.name);
  const bool is_active = existing != nullptr && !existing->is_revoked;
  Operator result = requested;
  if (request.is_new_login) {
    if (trim_text(requested.name).empty() || requested.role > OperatorRole::kAdmin) {
      return kInvalidArgument;
    }
    if (requested.has_firm() &&
        to_underlying(requested.firm_id) >= state.get_risk_settings().get_firms().size()) {
      return kUnknownFirm;
    }
    if (is_active) {
      return kOperatorExists;
    }
  } else if (requested.is_revoked ? existing == nullptr : !is_active) {
    return kUnknownOperator;
  } else {
    result = *existing;
    result.is_revoked = requested.is_revoked;
  }
  if (!requested.is_revoked) {
    result.id = table.get_next_id();
    result.token_hash = requested.token_hash;
  }
  event.set_body(result);
  return kOk;
}

}  // namespace kestrel
