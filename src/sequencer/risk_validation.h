#pragma once

#include <vector>

#include "sequencer/exchange_state.h"

// The parts of validate_admin_request for balances, firms and the limits in RiskSettings. Each
// complete_ function checks a requested event, and fills in what only the sequencer knows.

namespace kestrel {

__extension__ using CreditSum = __int128;  // In the units of Money.

/// For kAccountCreated, kDeposit and kWithdrawal. Only the first has an empty `ledger`.
[[nodiscard]] RequestStatus complete_transfer(StreamEvent& event, const AdminRequest& request,
                                              const AccountLedger& ledger,
                                              const ExchangeState& state);
/// Checks the recipient of a kWithdrawal, if it has one. The state can change while a gateway
/// reserves the amount, so the commit checks again.
[[nodiscard]] RequestStatus check_credit_move(const StreamEvent& event, const ExchangeState& state);

[[nodiscard]] RequestStatus complete_balance_change(StreamEvent& event, const AccountLedger& ledger,
                                                    const ExchangeState& state);
/// Refuses a `mode` unless the account's use in it is known to fit the firm's limit.
[[nodiscard]] RequestStatus check_mode_change(ExposureMode mode, const AccountLedger& ledger,
                                              const ExchangeState& state);
[[nodiscard]] RequestStatus complete_next_balance(StreamEvent& event, const ExchangeState& state);
[[nodiscard]] RequestStatus complete_position_limit(StreamEvent& event, const ExchangeState& state);
[[nodiscard]] RequestStatus complete_instrument_limits(StreamEvent& event, KeptFields kept_fields,
                                                       const ExchangeState& state);
[[nodiscard]] RequestStatus complete_firm_change(StreamEvent& event, const ExchangeState& state);
[[nodiscard]] RequestStatus complete_firm_assignment(StreamEvent& event,
                                                     const AccountLedger& ledger,
                                                     const ExchangeState& state);

/// Returns the other accounts that logins link to `account_id`, directly or not, in ascending
/// order. A login has one firm, so they change firms with it.
[[nodiscard]] std::vector<AccountId> list_linked_accounts(AccountId account_id,
                                                          const ExchangeState& state);

}  // namespace kestrel
