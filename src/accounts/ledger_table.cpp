#include "accounts/ledger_table.h"

#include "stream/send_array.h"
#include "wire/stream_messages.h"

namespace kestrel {

LedgerTable::LedgerTable(const Genesis& genesis) : generation_{genesis.generation} {
  for (const GenesisAccount& account : genesis.accounts) {
    add_ledger(account);
  }
}

void LedgerTable::replace_ledgers(std::vector<AccountLedger> ledgers) {
  ledgers_ = std::move(ledgers);
  indexes_.clear();
  for (const AccountLedger& ledger : ledgers_) {
    indexes_.emplace(ledger.account_id, indexes_.size());
  }
}

void LedgerTable::apply_events(EventSpan events) {
  while (!events.empty()) {
    const EventSpan batch = consume_prefix(events, kPrefetchBatchSize);
    for (const StreamEvent& event : batch) {
      if (const auto entry = indexes_.find(event.account_id); entry != indexes_.end()) {
        ledgers_[entry->second].prefetch_fields();
      }
    }
    for (const StreamEvent& event : batch) {
      if (!is_reference_event(event)) [[likely]] {
        apply_account_event(event);
      }
    }
  }
}

void LedgerTable::apply_account_event(const StreamEvent& event) {
  const auto entry = indexes_.find(event.account_id);
  const bool exists = entry != indexes_.end();
  KESTREL_ASSERT(exists || event.type == EventType::kAccountCreated,
                 "event {} is for unknown account {}", event.sequence, event.account_id);
  AccountLedger& ledger = exists ? ledgers_[entry->second] : add_ledger({event.account_id});
  const bool is_applied = event.sequence <= ledger.last_sequence || apply_event(ledger, event);
  KESTREL_ASSERT(is_applied, "event {} of account {} follows {}, but its ledger is at {}",
                 event.sequence, event.account_id, event.previous_sequence, ledger.last_sequence);
}

AccountLedger LedgerTable::get_ledger(AccountId account_id) const {
  const auto entry = indexes_.find(account_id);
  return entry == indexes_.end() ? AccountLedger{.account_id = account_id}
                                 : ledgers_[entry->second];
}

AccountLedger& LedgerTable::add_ledger(const GenesisAccount& account) {
  indexes_.emplace(account.id, ledgers_.size());
  return ledgers_.emplace_back(make_ledger(account, generation_));
}

}  // namespace kestrel
