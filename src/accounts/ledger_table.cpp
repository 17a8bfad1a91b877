#include "accounts/ledger_table.h"

namespace kestrel {

LedgerTable::LedgerTable(const Genesis& genesis, AccountFilter accounts)
    : generation_{genesis.generation}, accounts_{accounts} {
  ledgers_.reserve(genesis.accounts.size() / accounts.modulus + 1);
  for (const GenesisAccount& account : genesis.accounts) {
    if (accounts.selects(account.id)) {
      add_ledger(account);
    }
  }
}

void LedgerTable::replace_ledgers(std::span<const AccountLedger> ledgers) {
  ledgers_.clear();  // Keeps the table on its huge pages.
  indexes_ = {};
  for (const AccountLedger& ledger : ledgers) {
    if (accounts_.selects(ledger.account_id)) {
      indexes_.add_account(get_key(ledger.account_id));
      ledgers_.push_back(ledger);
    }
  }
}

void LedgerTable::apply_events(EventSpan events) {
  for (std::size_t index = 0; index < events.size() + kPrefetchBatchSize; ++index) {
    if (index < events.size()) {
      prefetch_ledger(events[index].account_id);
    }
    if (index >= kPrefetchBatchSize && !is_reference_event(events[index - kPrefetchBatchSize])) {
      apply_account_event(events[index - kPrefetchBatchSize]);
    }
  }
}

inline void LedgerTable::prefetch_ledger(AccountId account_id) const {
  if (const AccountIndex index = indexes_.find_index(get_key(account_id));
      index != kNoAccountIndex) {
    ledgers_[index].prefetch_fields();
  }
}

[[gnu::always_inline]] inline void LedgerTable::apply_account_event(const StreamEvent& event) {
  const AccountIndex index = indexes_.find_index(get_key(event.account_id));
  const bool exists = index != kNoAccountIndex;
  if (!exists && !accounts_.selects(event.account_id)) {
    return;
  }
  KESTREL_ASSERT(exists || event.type == EventType::kAccountCreated,
                 "event {} is for unknown account {}", event.sequence, event.account_id);
  AccountLedger& ledger = exists ? ledgers_[index] : add_ledger({event.account_id});
  const bool is_applied = event.sequence <= ledger.last_sequence || apply_event(ledger, event);
  KESTREL_ASSERT(is_applied, "event {} of account {} follows {}, but its ledger is at {}",
                 event.sequence, event.account_id, event.previous_sequence, ledger.last_sequence);
}

AccountLedger LedgerTable::get_ledger(AccountId account_id) const {
  const AccountIndex index = indexes_.find_index(get_key(account_id));
  return index == kNoAccountIndex ? AccountLedger{.account_id = account_id} : ledgers_[index];
}

AccountLedger& LedgerTable::add_ledger(const GenesisAccount& account) {
  indexes_.add_account(get_key(account.id));
  return ledgers_.emplace_back(make_ledger(account, generation_));
}

}  // namespace kestrel
