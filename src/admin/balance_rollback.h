#pragma once

#include "stream/account_ledger.h"

namespace kestrel::admin {

/// Computes an account's amounts as of an earlier sequence from its current ledger and its events,
/// newest first. The cost grows with the account's own events since then, not with the stream.
class BalanceRollback {
 public:
  /// `initial_filled` is the account's filled amount in the genesis.
  BalanceRollback(const AccountLedger& ledger, Money initial_filled, Sequence target_sequence)
      : balance_{ledger.balance},
        filled_{ledger.filled},
        initial_filled_{initial_filled},
        target_sequence_{target_sequence} {}

  /// Returns whether the account's previous event is needed too.
  bool visit_event(const StreamEvent& event);

  [[nodiscard]] bool did_account_exist() const { return did_account_exist_; }
  [[nodiscard]] Money get_balance() const { return balance_; }
  [[nodiscard]] Money get_filled() const {
    return is_recounting_ ? initial_filled_ + recounted_filled_ : filled_;
  }

 private:
  Money balance_;
  Money filled_;
  Money initial_filled_;
  Sequence target_sequence_;
  // A day roll cannot be undone, so the trades of the target's day are summed instead.
  bool is_recounting_ = false;
  Money recounted_filled_;
  bool did_account_exist_ = true;
};

}  // namespace kestrel::admin
