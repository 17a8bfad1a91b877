#pragma once

#include <deque>
#include <utility>

#include "gateway/ownership/ownership.h"

namespace kestrel::gateway {

/// Compares the ledgers with the account service in the background (P3). Any mismatch logs the
/// account in again. It also repeats the subscriptions of positions, which a service can lose.
class Reconciler {
 public:
  Reconciler(const AccountContext& context, const AccountTable& accounts, StreamSubscriber& stream,
             Ownership& ownership);

  /// Spreads one comparison of each account over reconcile_interval. `period` is the time since
  /// the previous call.
  void start_comparisons(Duration period);
  void compare_ledger(Account& account, const AccountLedger& ledger);
  void on_mismatch(Account& account, Sequence expected_sequence);

 private:
  void cancel_expired_comparisons();

  const AccountContext& context_;
  const AccountTable& accounts_;
  StreamSubscriber& stream_;
  Ownership& ownership_;
  MonotonicTime next_round_time_;
  std::size_t remaining_slot_count_ = 0;  // Of this round.
  std::deque<std::pair<MonotonicTime, AccountId>> comparison_deadlines_;
  Metric& comparison_count_;
  Metric& mismatch_count_;
};

}  // namespace kestrel::gateway
