#pragma once

#include "core/money.h"
#include "stream/account_ledger.h"

namespace kestrel {

/// The reservations of one account under one epoch.
///
/// Approvals and engine responses change this object; only the trade stream changes the ledger.
/// The two sets of counters commute, so delivery order is irrelevant, and lag on either input can
/// only overstate the exposure. See journal/exposure-counters.md.
class Exposure {
 public:
  /// Adds what earlier epochs reserved at one engine.
  void add_fence_reply(MoneyCounter net_reserved) { net_reserved_ += net_reserved; }

  void reserve(Money amount) { net_reserved_ += amount; }
  /// `amount` must come from a committed engine response. A timeout releases nothing.
  void release(Money amount) { net_reserved_ -= amount; }

  void reserve_withdrawal(Money amount) { pending_withdrawals_ += amount; }
  void release_withdrawal(Money amount) { pending_withdrawals_ -= amount; }

  [[nodiscard]] Money get_pending_withdrawals() const { return pending_withdrawals_; }

  /// Valid once every engine's fence reply has been added.
  [[nodiscard]] Money get_reserved(const AccountLedger& ledger) const {
    return (net_reserved_ - ledger.consumed) + pending_withdrawals_;
  }

  /// Returns what the account may still reserve. Lag can make it negative.
  [[nodiscard]] Money get_available(const AccountLedger& ledger) const {
    return ledger.balance - ledger.filled - get_reserved(ledger);
  }

 private:
  MoneyCounter net_reserved_;
  Money pending_withdrawals_;
};

}  // namespace kestrel
