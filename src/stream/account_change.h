#pragma once

#include <algorithm>
#include <tuple>

#include "stream/account_ledger.h"
#include "wire/stream_messages.h"

namespace kestrel {

[[nodiscard]] inline AccountChange compute_change(const StreamEvent& event) {
  // An empty ledger ends up with the event's effect on each amount.
  AccountLedger ledger{.last_sequence = event.previous_sequence};
  std::ignore = apply_event(ledger, event);
  return {ledger.balance, ledger.filled, event.type == EventType::kFilledReset};
}

/// Returns the change of two adjacent runs of an account's events.
[[nodiscard]] inline AccountChange combine_changes(const AccountChange& earlier,
                                                   const AccountChange& later) {
  return {earlier.balance + later.balance,
          later.has_reset ? later.filled : add_saturating(earlier.filled, later.filled),
          earlier.has_reset || later.has_reset};
}

}  // namespace kestrel
