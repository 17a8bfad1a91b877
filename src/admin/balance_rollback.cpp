#include "admin/balance_rollback.h"

#include "stream/account_change.h"

namespace kestrel::admin {
namespace {

/// Sums the events from the end of `range`, and leaves the rest in it.
ApiResult<AccountChange> sum_changes(SequenceRange& range, bool should_stop_at_reset,
                                     const ChangeFetcher& fetch_change) {
  AccountChange change;
  while (!range.is_empty() && !(should_stop_at_reset && change.has_reset)) {
    const auto page = fetch_change(range);
    KESTREL_RETURN_IF_ERROR(page);
    change = combine_changes(page->change, change);
    range = page->unread_range;
  }
  return change;
}

}  // namespace

ApiResult<PastAmounts> roll_back_amounts(const AccountLedger& ledger, Money initial_filled,
                                         Sequence target_sequence,
                                         const ChangeFetcher& fetch_change) {
  SequenceRange range{target_sequence, ledger.last_sequence};
  const auto later = sum_changes(range, /*should_stop_at_reset=*/false, fetch_change);
  KESTREL_RETURN_IF_ERROR(later);
  PastAmounts amounts{ledger.balance - later->balance, ledger.filled - later->filled,
                      range.last != Sequence{}};
  // Neither a day roll nor saturation can be undone, so the target's day is summed instead.
  if (later->has_reset || ledger.filled == kMaxFilled) {
    range.after = {};
    const auto day = sum_changes(range, /*should_stop_at_reset=*/true, fetch_change);
    KESTREL_RETURN_IF_ERROR(day);
    amounts.filled = combine_changes({.filled = initial_filled}, *day).filled;
  }
  return amounts;
}

}  // namespace kestrel::admin
