#pragma once

#include <functional>

#include "admin/api_result.h"
#include "stream/account_ledger.h"
#include "stream/client/account_fetcher.h"

namespace kestrel::admin {

struct PastAmounts {
  Money balance;
  Money filled;
  bool has_events = false;  // The account has an event through the target sequence.
};

/// Answers an AccountQuery::kChange for the account.
using ChangeFetcher = std::function<ApiResult<AccountPage>(SequenceRange)>;

/// Computes an account's amounts as of `target_sequence` from its current `ledger` and the sums in
/// the journal's account index. `initial_filled` is its filled amount in the genesis.
[[nodiscard]] ApiResult<PastAmounts> roll_back_amounts(const AccountLedger& ledger,
                                                       Money initial_filled,
                                                       Sequence target_sequence,
                                                       const ChangeFetcher& fetch_change);

}  // namespace kestrel::admin
