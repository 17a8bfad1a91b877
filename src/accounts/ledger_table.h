#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "stream/account_ledger.h"
#include "stream/event_ring.h"

namespace kestrel {

/// The ledgers of all accounts, in the order of their creation.
class LedgerTable {
 public:
  explicit LedgerTable(const Genesis& genesis);

  void replace_ledgers(std::span<const AccountLedger> ledgers);
  /// Skips the events that a ledger already reflects. Aborts if an account's chain is broken.
  void apply_events(EventSpan events);

  /// Returns a ledger with epoch 0 if the account does not exist.
  [[nodiscard]] AccountLedger get_ledger(AccountId account_id) const;
  [[nodiscard]] std::span<const AccountLedger> get_ledgers() const { return ledgers_; }

 private:
  void prefetch_ledger(AccountId account_id) const;
  void apply_account_event(const StreamEvent& event);
  AccountLedger& add_ledger(const GenesisAccount& account);

  std::uint8_t generation_;
  std::vector<AccountLedger> ledgers_;
  AccountIndexMap indexes_;
};

}  // namespace kestrel
