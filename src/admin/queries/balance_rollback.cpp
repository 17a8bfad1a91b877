#include "admin/queries/balance_rollback.h"

#include "stream/account_change.h"

namespace kestrel::admin {
namespace {

struct ChangeSum {
  AccountChange change;
  SequenceRange unread_range;
  std::optional<Sequence>
      next_day_start;  // Set if the journal lacks the next event; see AccountPage.
};

/// Sums the events from the end of `range`.
ApiResult<ChangeSum> sum_changes(SequenceRange range, bool should_stop_at_reset,
                                 const ChangeFetcher& fetch_change,
                                 std::span<const Sequence> last_sequences) {
  AccountChange change;
  while (!range.is_empty() && !(should_stop_at_reset && change.has_reset)) {
    const Sequence base = get_generation_range(get_generation(range.last)).after;
    if (range.last > base) {
      const auto page = fetch_change({std::max(range.after, base), range.last});
      KESTREL_RETURN_IF_ERROR(page);
      if (page->is_trimmed) {
        return ChangeSum{change, range, page->next_day_start};
      }
      change = combine_changes(page->change, change);
      range.last = page->unread_range.last;
    }
    if (range.last <= base) {
      const auto next = std::ranges::lower_bound(last_sequences, base);
      range.last = next == last_sequences.begin() ? Sequence{} : *std::prev(next);
    }
  }
  return ChangeSum{change, range};
}

}  // namespace

ApiResult<PastAmounts> roll_back_amounts(const AccountLedger& ledger,
                                         std::optional<Money> initial_filled,
                                         Sequence target_sequence,
                                         const ChangeFetcher& fetch_change,
                                         std::span<const Sequence> previous_last_sequences) {
  const auto make_retention_error = [&] {
    return make_api_error(kNotRetained,
                          "the trade journal no longer has the required events of account {}",
                          ledger.account_id);
  };
  const auto later =
      sum_changes({target_sequence, ledger.last_sequence}, /*should_stop_at_reset=*/false,
                  fetch_change, previous_last_sequences);
  KESTREL_RETURN_IF_ERROR(later);
  if (later->next_day_start) {
    return make_retention_error();
  }
  PastAmounts amounts{ledger.balance - later->change.balance, ledger.filled - later->change.filled,
                      later->unread_range.last != Sequence{}};
  // Neither a day roll nor saturation can be undone, so the target's day is summed instead.
  if (later->change.has_reset || ledger.filled == kMaxFilled) {
    const auto day = sum_changes({.last = later->unread_range.last}, /*should_stop_at_reset=*/true,
                                 fetch_change, previous_last_sequences);
    KESTREL_RETURN_IF_ERROR(day);
    if (day->next_day_start) {
      // A day starts without a reset only if `filled` is 0 already.
      initial_filled =
          *day->next_day_start <= target_sequence ? std::optional{Money{}} : std::nullopt;
    }
    if (!initial_filled && !day->change.has_reset) {
      return make_retention_error();
    }
    amounts.filled =
        combine_changes({.filled = initial_filled.value_or(Money{})}, day->change).filled;
  }
  return amounts;
}

}  // namespace kestrel::admin
