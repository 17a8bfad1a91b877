#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "core/account_index_map.h"
#include "stream/account_ledger.h"
#include "stream/event_ring.h"
#include "wire/stream_messages.h"

namespace kestrel {

/// The ledgers of the accounts that a filter selects, in the order of their creation.
class LedgerTable {
 public:
  explicit LedgerTable(const Genesis& genesis, AccountFilter accounts = {});

  [[nodiscard]] AccountFilter get_filter() const { return accounts_; }
  /// Skips the ledgers of other accounts.
  void replace_ledgers(std::span<const AccountLedger> ledgers);
  /// Skips the events of other accounts, and those that a ledger already reflects. Aborts if an
  /// account's chain is broken.
  void apply_events(EventSpan events);

  /// Returns a ledger with epoch 0 if the account does not exist.
  [[nodiscard]] AccountLedger get_ledger(AccountId account_id) const;
  [[nodiscard]] std::span<const AccountLedger> get_ledgers() const { return ledgers_; }

 private:
  /// Consecutive ids have consecutive keys in each shard, which AccountIndexMap needs for speed.
  [[nodiscard]] AccountId get_key(AccountId account_id) const {
    return AccountId{std::rotr(to_underlying(account_id), std::countr_zero(accounts_.modulus))};
  }
  void prefetch_ledger(AccountId account_id) const;
  void apply_account_event(const StreamEvent& event);
  AccountLedger& add_ledger(const GenesisAccount& account);

  std::uint8_t generation_;
  AccountFilter accounts_;
  std::vector<AccountLedger> ledgers_;
  AccountIndexMap indexes_;
};

}  // namespace kestrel
