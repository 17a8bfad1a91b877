#pragma once

#include <functional>
#include <optional>
#include <span>

#include "admin/api/api_result.h"
#include "stream/account_ledger.h"
#include "stream/client/account_fetcher.h"

namespace kestrel::admin {

struct PastAmounts {
  Money balance;
  Money filled;
  bool has_events = false;  // The account has an event through the target sequence.
};

/// Answers an AccountQuery::kChange for the account. The page can have `is_trimmed`.
using ChangeFetcher = std::function<ApiResult<AccountPage>(SequenceRange)>;

/// Computes an account's amounts as of `target_sequence` from its current `ledger` and the sums in
/// the journal's account index. The sums continue through the generations that end at
/// `previous_last_sequences`. `initial_filled` is its filled amount in the oldest one's genesis, if
/// that is known. `has_events` is exact only without earlier generations.
[[nodiscard]] ApiResult<PastAmounts> roll_back_amounts(
    const AccountLedger& ledger, std::optional<Money> initial_filled, Sequence target_sequence,
    const ChangeFetcher& fetch_change, std::span<const Sequence> previous_last_sequences = {});

}  // namespace kestrel::admin
