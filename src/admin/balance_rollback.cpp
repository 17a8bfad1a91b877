#include "admin/balance_rollback.h"

#include <tuple>

namespace kestrel::admin {

bool BalanceRollback::visit_event(const StreamEvent& event) {
  // An empty ledger ends up with the event's effect on each amount.
  AccountLedger change{.last_sequence = event.previous_sequence};
  std::ignore = apply_event(change, event);
  const bool is_reset = event.type == EventType::kFilledReset;
  if (event.sequence > target_sequence_) {
    balance_ -= change.balance;
    filled_ -= is_recounting_ ? Money{} : change.filled;
    is_recounting_ = is_recounting_ || is_reset;
    did_account_exist_ = event.type != EventType::kAccountCreated;
    return is_recounting_ || event.previous_sequence > target_sequence_;
  }
  recounted_filled_ += change.filled;
  if (is_reset) {
    initial_filled_ = {};
  }
  return is_recounting_ && !is_reset;
}

}  // namespace kestrel::admin
